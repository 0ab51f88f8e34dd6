package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/catalog"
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
	for empty := membership.Set(0); empty < Northgate|Witness; empty++ {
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

// To the voters this is only a power cut. The one store that has not been put back too is late.
func TestX960TheStoresKeepWhatThreeOldDisksHaveForgotten(t *testing.T) {
	tell(t, func(s story) {
		s.BackupStores(allStores...)
		s.northgateForgets(southmereDies, 0)
		s.storesForget(allStores[1:]...)
		s.KillStores(0)
		s.referee.amnesia = true
		s.Start(all...)
		s.expect(s.writesWithin(2*site), "a primary")
		s.StartStores(0)
		s.Run(site)
		s.expect(catalog.Kept(s.nodes[S1].disk.view(), north), "the stores to keep what it does not know")
	})
}

func TestX1000EmptyAndOldDisksElectNobodyWhileTheirStoresAreAway(t *testing.T) {
	for _, empty := range []membership.Set{0, Northgate} {
		t.Run(fmt.Sprintf("%05b empty", empty), func(t *testing.T) {
			tell(t, func(s story) {
				s.northgateForgets(southmereIsCutOff, empty) // or Southmere's stores would have heard, and would object
				s.KillStores(northStores...)
				s.Start(all...)
				s.staysReadOnly()
				s.flagsReads(S1, S2)
				s.statusSays("store1, store2 and store3")
				s.StartStores(northStores...)
				s.staysReadOnly()
				s.statusSays("a later history")
			})
		})
	}
}

// The voters lose their disks at the very moment of the first single-site commit. The stores hear nothing in the background.
func TestX1001NothingIsSavedBeforeTheStoresHaveHeardThatTheSitesParted(t *testing.T) {
	tell(t, func(s story) {
		s.deafStores = true
		s.SlowStores(time.Second, allStores...)
		s.Backup(N1, N2, W)
		southmereIsCutOff(s)
		s.expect(s.Until(2*site, func() bool { return s.committedWithout(Southmere) }), "a single-site commit")
		s.Wipe(N1, N2)
		s.RollBack(W)
		s.powerCutAtTheStores()
		s.Heal()
		s.Start(all...)
		s.staysReadOnly()

		// The names were on Northgate's two disks alone. Their contents stay, for an operator to salvage.
		s.referee.amnesia, s.deafStores = true, false
		s.expect(s.Force(S1) == nil, "the operator's order to be taken")
		s.expect(s.writesWithin(2*site), "a primary")
		s.expect(catalog.Kept(s.nodes[S1].disk.view(), north), "the stores to keep what it does not know")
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
