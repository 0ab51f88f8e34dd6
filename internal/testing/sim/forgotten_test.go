package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// northgateForgets has Northgate go on alone. Then its servers and the witness
// are left stopped, on empty disks or else on those that they had before.
func (s story) northgateForgets(away func(story), empty membership.Set) {
	s.t.Helper()
	s.Backup(N1, N2, W)
	away(s)
	s.saves(north, site, northOnly)
	s.RollBack(N1, N2, W)
	s.Wipe(slices.Collect(empty.All())...)
	s.Heal()
}

func southmereDies(s story)     { s.Kill(S1, S2) }
func southmereIsCutOff(s story) { s.Cut(Southmere, Northgate|Witness) }

func TestX960EmptyAndOldDisksElectNobodyAgainstTheStoresWord(t *testing.T) {
	for empty := membership.Set(1); empty < Northgate|Witness; empty++ {
		for name, away := range map[string]func(story){"down": southmereDies, "cut off": southmereIsCutOff} {
			if empty&Southmere != 0 {
				continue
			}
			t.Run(fmt.Sprintf("%05b empty, %s", empty, name), func(t *testing.T) {
				tell(t, func(s story) {
					s.northgateForgets(away, empty)
					s.Start(all...)
					s.expect(!s.writesWithin(2*site), "no primary")
					s.flagsReads(S1, S2)
					s.expect(strings.Contains(strings.Join(s.report().ToDo, " "), "promote"), "the status to speak of a promotion")

					s.referee.amnesia = true
					s.expect(s.Force(S1) == nil, "the operator's order to be taken")
					s.expect(s.writesWithin(2*site), "a primary")
					s.expect(s.Membership().ForcedEpoch != 0, "a promotion")
					s.expect(catalog.Kept(s.nodes[S1].disk.view(), north), "the stores to keep what was given up")
				})
			})
		}
	}
}

// To the voters this is only a power cut.
func TestX960TheStoresKeepWhatThreeOldDisksHaveForgotten(t *testing.T) {
	tell(t, func(s story) {
		s.northgateForgets(southmereDies, 0)
		s.referee.amnesia = true
		s.Start(all...)
		s.expect(s.writesWithin(2*site), "a primary")
		s.Run(site)
		s.expect(catalog.Kept(s.nodes[S1].disk.view(), north), "the stores to keep what it does not know")
	})
}

func TestX1000EmptyAndOldDisksElectNobodyWhileTheirStoresAreAway(t *testing.T) {
	knownbug.Open(t, "X1000")
	tell(t, func(s story) {
		s.northgateForgets(southmereIsCutOff, Northgate) // or Southmere's stores would have heard, and would object
		s.KillStores(allStores[:storesPerSite]...)
		s.referee.amnesia = true
		s.Start(all...)
		s.staysReadOnly()
	})
}

// Northgate's stores can be reached by its clients, but have not heard from the primary that the site is alone.
func TestX1001FilesAreKeptThoughNoStoreHeardThatTheSitesHadParted(t *testing.T) {
	knownbug.Open(t, "X1001")
	tell(t, func(s story) {
		before := s.stores[0].milestone
		s.northgateForgets(southmereDies, Northgate)
		for _, store := range s.stores {
			store.milestone = before
		}
		s.referee.amnesia = true
		s.Start(all...)
		s.expect(!s.writesWithin(2*site) || catalog.Kept(s.nodes[S1].disk.view(), north), "no primary, or the stores to keep what it does not know")
	})
}

// Only N1's journal has survived the sites' time apart. Its membership is as old as the other disks.
func TestX1002AServerDoesNotBidBelowItsJournalsEpoch(t *testing.T) {
	tell(t, func(s story) {
		s.Backup(N2, W)
		old := s.nodes[N1].disk.membership
		s.Kill(S1, S2)
		s.saves(north, site, northOnly)
		for range 2 {
			s.Kill(N1, N2)
			s.Start(N1, N2)
			s.saves(north, 2*site, northOnly)
		}
		s.Kill(N1)
		s.RollBack(N2, W)
		s.nodes[N1].disk.membership = old
		reached, _ := s.nodes[N1].disk.Last()
		s.referee.amnesia = true
		s.Start(all...)
		s.staysReadOnly()
		s.expect(s.Force(N1) == nil, "the operator's order to be taken")
		s.expect(s.writesWithin(2*site) && s.nodes[N1].availability().Epoch > reached, "a primary in a new epoch")
	})
}
