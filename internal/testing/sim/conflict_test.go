package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// soleSiteReturnsFromBackup leaves Southmere stopped and out of Northgate's reach, on disks
// that say it is the only site in sync. Northgate has rejoined and saved since. The witness
// is stopped too, and has a backup that is as old.
func (s story) soleSiteReturnsFromBackup(afterBackup func()) {
	s.t.Helper()
	s.Kill(N1, N2)
	s.saves(south, site, southOnly)
	s.Backup(S1, S2, W)
	s.BackupStores(allStores...)
	afterBackup()
	s.Start(N1, N2)
	s.recovers()
	s.saves(north, site, wire.BothSites)
	s.Kill(W)
	s.RollBack(S1, S2)
	s.Cut(Northgate, Southmere|Witness)
}

// siteIsGivenUp leaves Northgate running, and unaware that Southmere was promoted over it.
// The witness is stopped, and has a backup from before.
func (s story) siteIsGivenUp() {
	s.t.Helper()
	s.Cut(Northgate, Southmere)
	s.saves(north, site, northOnly)
	s.Backup(W)
	s.Cut(Northgate, Witness)
	s.staysReadOnly()
	s.expect(s.Force(S1) == nil, "the operator's order to be taken")
	s.saves(south, site, southOnly)
	s.Kill(W)
	s.Heal()
	s.Cut(Southmere, Northgate|Witness)
}

// storesForget gives stores the milestones of their backups, as if they had been restored along with the servers.
// Nothing less lets old disks begin a second history, unless an operator has given the first up.
func (w *World) storesForget(indexes ...int) {
	w.eachStore("put back the milestone of", indexes, func(store *store) {
		store.milestone, store.latest, store.writing, store.waiting = store.backup.milestone, store.backup.milestone, false, nil
		store.run++
	})
}

// oldMajorityGoesOn starts a witness from its backup, and lets the given site take changes with it.
func (s story) oldMajorityGoesOn(at int) {
	s.t.Helper()
	s.referee.amnesia = true
	s.RollBack(W)
	s.Start(all...)
	s.expect(s.Until(site, func() bool { member, ok := s.Primary(); return ok && member.Site() == at }), "a second history")
	s.Run(time.Second)
}

func (s story) journals() (records [W][]*wire.Record) {
	for member := range W {
		records[member] = s.nodes[member].disk.records
	}
	return records
}

func (d *disk) last() *wire.Position {
	epoch, seq := d.Last()
	return &wire.Position{Epoch: epoch, Seq: seq}
}

func startsWith(records, prefix []*wire.Record) bool {
	return len(records) >= len(prefix) && slices.Equal(records[:len(prefix)], prefix)
}

// keepsBothHistories heals the grid, and expects it to stop with every journal intact, even
// if all then restart and the sites lose sight of each other again.
func (s story) keepsBothHistories() {
	s.t.Helper()
	var before [W][]*wire.Record
	for member, records := range s.journals() {
		before[member] = records[:s.nodes[member].disk.committed]
	}
	s.Heal()
	s.Run(time.Second)
	s.Kill(all...)
	s.Cut(Northgate, Southmere)
	s.Start(all...)
	s.staysReadOnly()
	s.Heal()
	s.staysReadOnly()
	s.flagsReads(N1, N2, S1, S2)
	for member, records := range s.journals() {
		s.expect(s.nodes[member].process.replica.InConflict(), names[member]+" to tell of the conflict")
		s.expect(startsWith(records, before[member]), names[member]+" to keep its journal")
	}
}

// chooses expects all four servers to come to hold exactly the history that the given one has.
func (s story) chooses(member membership.ID) {
	s.t.Helper()
	chosen := s.journals()[member]
	s.expect(s.Force(member) == nil, "the operator's choice to be taken")
	s.expect(s.Until(4*site, func() bool {
		return !slices.ContainsFunc(s.nodes[:W], func(n *node) bool { return !n.availability().Current(n.clock()) })
	}), "all four to serve")
	for other, records := range s.journals() {
		s.expect(startsWith(records, chosen), names[other]+" to have the chosen history")
	}
}

func TestAnEmptyWitnessDoesNotVouchForAFormerSoleSite(t *testing.T) {
	tell(t, func(s story) {
		s.soleSiteReturnsFromBackup(func() {})
		s.Wipe(W)
		s.Start(S1, S2, W)
		s.staysReadOnly()
		s.flagsReads(S1, S2)
		s.Heal()
		s.recovers()
	})
}

func TestAnEmptyWitnessDoesNotVouchForASiteThatWasGivenUp(t *testing.T) {
	tell(t, func(s story) {
		s.siteIsGivenUp()
		s.Wipe(W)
		s.Start(W)
		s.staysReadOnly()
		s.Kill(N1, N2)
		s.Start(N1, N2)
		s.staysReadOnly()
		s.Heal()
		s.recovers()
	})
}

func TestASoleSiteGoesOnWithAnEmptyWitnessOnAnOperatorsWord(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(N1, N2)
		s.saves(south, site, southOnly)
		s.Wipe(W)
		s.Start(W)
		s.staysReadOnly()
		s.expect(s.Force(S1) == nil, "the operator's order to be taken")
		s.saves(south, site, southOnly)
		s.Start(N1, N2)
		s.recovers()
	})
}

func TestASiteGivenUpWithAnEmptyWitnessIsNotAskedAboutAgain(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(S1, S2)
		s.saves(north, site, northOnly)
		s.Kill(N1, N2)
		s.Wipe(W)
		s.Start(S1, S2, W)
		s.staysReadOnly()
		s.expect(s.Force(S1) == nil, "the operator's order to be taken")
		s.saves(south, site, southOnly)
		s.Start(N1, N2)
		s.recovers()
	})
}

func TestTwoHistoriesAreKeptUntilAnOperatorChooses(t *testing.T) {
	for name, part := range map[string]func(story){
		"a site and the witness from backups": func(s story) {
			s.soleSiteReturnsFromBackup(func() {})
			s.storesForget(southStores...)
			s.oldMajorityGoesOn(south)
		},
		// Both histories then have an epoch of one number, which begins at the same record.
		"backups taken while stopped": func(s story) {
			s.soleSiteReturnsFromBackup(func() {
				s.Kill(S1, S2)
				s.Backup(S1, S2)
				s.Start(S1, S2)
			})
			s.storesForget(southStores...)
			s.oldMajorityGoesOn(south)
		},
		"a site that was given up": func(s story) {
			s.siteIsGivenUp()
			s.oldMajorityGoesOn(north)
		},
	} {
		for _, choice := range []membership.ID{N1, S1} {
			t.Run(name+"/"+names[choice], func(t *testing.T) {
				tell(t, func(s story) {
					part(s)
					s.keepsBothHistories()
					s.chooses(choice)
				})
			})
		}
	}
}

// Both histories have an epoch of one number, which begins at the same record. N2 comes back on
// an empty disk before N1 does, and so takes Southmere's.
func TestX950ThePromotedServersNeighbourGivesUpTheOtherHistory(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(N1, N2)
		s.saves(south, site, southOnly)
		s.Kill(S1, S2, W)
		s.Backup(S1, S2, W)
		s.BackupStores(allStores...)
		s.Start(all...)
		s.recovers()
		s.Run(4 * site)
		s.Kill(all...)
		s.referee.amnesia = true
		s.Wipe(N2)
		s.RollBack(S1, S2, W)
		s.storesForget(allStores...)
		s.Start(S1, S2, W)
		s.expect(s.writesWithin(site), "a second history")
		s.Start(N2)
		s.expect(s.Until(site, func() bool { return s.nodes[N2].disk.whole }), "N2 to take it")
		s.Start(N1)
		s.Run(time.Second)
		s.expect(s.nodes[N1].process.replica.InConflict(), "a conflict")
		s.chooses(N1)
	})
}

// The histories have not met when Southmere is promoted, so the promotion says nothing of a conflict.
func TestX953AHistoryThatWasOverruledUnseenIsNotSpliced(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(N1, N2)
		s.saves(south, site, southOnly)
		s.Kill(S1, S2, W)
		s.Backup(S1, S2, W)
		s.BackupStores(allStores...)
		s.Start(all...)
		s.recovers()
		s.Kill(all...)
		s.referee.amnesia = true
		s.RollBack(S1, S2, W)
		s.storesForget(allStores...)
		s.Start(S1, S2, W)
		s.expect(s.writesWithin(site), "a second history")
		s.expect(s.Until(20*site, func() bool { return s.nodes[S1].disk.end() > s.nodes[N1].disk.end() }), "it to be the longer")
		s.Wipe(W)
		s.Start(W)
		s.staysReadOnly()
		s.expect(s.Force(S1) == nil, "the operator's order to be taken")
		s.expect(s.writesWithin(2*site), "a primary")
		chosen := s.journals()[S1]
		s.Start(N1, N2)
		s.expect(s.Until(4*site, s.Healthy), "Northgate to rejoin")
		s.expect(startsWith(s.journals()[N1], chosen) && startsWith(s.journals()[N2], chosen), "it to have the chosen history")
	})
}

// The memberships agree here: only the journals show that the sole site has gone back in time.
func TestCommitsThatOnlyAJoinerHasStopTheGrid(t *testing.T) {
	tell(t, func(s story) {
		s.ForceSingleSite(southOnly)
		s.expect(s.Until(2*site, func() bool { return membership.InSync(s.Membership()) == Southmere }), "Southmere alone")
		s.saves(south, site, southOnly)
		s.Backup(S1, S2, W)
		s.BackupStores(allStores...)
		s.Run(time.Second) // Northgate follows, though it is left out
		s.Cut(Northgate, Southmere|Witness)
		s.RollBack(S1, S2)
		s.storesForget(southStores...)
		s.oldMajorityGoesOn(south)
		s.keepsBothHistories()
		s.chooses(N1)
	})
}

// A site, its stores' milestones and the witness go back to a backup, again and again. Whatever comes of that, no
// server may give up a commit unasked, and one order at most must mend the grid.
func TestAnyDisksFromBackups(t *testing.T) { restoreAnyDisks(t, true) }

// The same must hold if the stores stay as they are.
func TestAnyVotersDisksFromBackups(t *testing.T) { restoreAnyDisks(t, false) }

func restoreAnyDisks(t *testing.T, storesToo bool) {
	eachSeed(t, func(c *chaos) error {
		c.referee.amnesia = true
		c.Until(10*time.Second, c.Healthy)
		backUp := func() { c.Backup(all...); c.BackupStores(allStores...) }
		backUp()
		for range 6 + c.random.IntN(20) {
			lower := membership.ID(2 * c.random.IntN(2))
			switch dice := c.random.IntN(100); {
			case dice < 25:
				c.Cut(membership.AtSite(lower.Site()), membership.AtSite(1-lower.Site())|Witness)
			case dice < 50:
				c.Heal()
			case dice < 65:
				backUp()
			case dice < 75:
				c.Kill(lower, lower+1)
				c.Start(lower, lower+1)
			default:
				c.RollBack(lower, lower+1, W)
				if storesToo {
					c.storesForget(allStores[lower.Site()*storesPerSite:][:storesPerSite]...)
				}
				c.Heal()
				c.Cut(membership.AtSite(1-lower.Site()), membership.AtSite(lower.Site())|Witness)
				c.Start(all...)
			}
			c.Run(c.oneOf(time.Second, 5*time.Second, 8*time.Second))
		}
		c.mend()
		c.Run(10 * time.Second)
		if _, ok := c.Primary(); !ok {
			choice := all[c.random.IntN(int(W))]
			for member := range W {
				// With no conflict, a sole site has lost its own commits, and the newest journal is best.
				if n := c.nodes[member]; !n.process.replica.InConflict() && n.disk.last().Compare(c.nodes[choice].disk.last()) > 0 {
					choice = member
				}
			}
			if err := c.Force(choice); err != nil {
				return err
			}
		}
		current := func() bool {
			return !slices.ContainsFunc(c.nodes[:W], func(n *node) bool { return !n.availability().Current(n.clock()) })
		}
		if !c.Until(30*time.Second, current) {
			return errors.New("the grid did not recover")
		}
		for _, n := range c.nodes[:W] {
			if ours := c.nodes[N1].disk; !startsWith(n.disk.records, ours.records[:ours.committed]) {
				return fmt.Errorf("%s and N1 serve different histories", names[n.member])
			}
		}
		return nil
	})
}

// Each site is promoted in turn, and the witness loses its disk in between. Clients tell that a history
// was given up by the leap in the epoch, and stores obey only the newest.
func TestX800APromotionLeapsPastOneThatTheVotersHaveForgotten(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(N1, N2)
		s.saves(south, site, southOnly)
		s.Kill(S1, S2)
		s.Start(N1, N2)
		s.Run(site)
		s.expect(s.Force(N1) == nil, "the operator's order to be taken")
		s.expect(s.writesWithin(2*site), "a primary")
		forgotten := s.nodes[N1].disk.last().Epoch
		s.Kill(N1, N2)
		s.referee.amnesia = true
		s.Wipe(W)
		s.Start(S1, S2, W)
		s.Run(site)
		s.expect(s.Force(S1) == nil, "the operator's order to be taken")
		s.expect(s.writesWithin(2*site), "a primary")
		s.expect(s.nodes[S1].disk.last().Epoch >= forgotten+wire.ForcedEpochs, "a leap in the epoch")
	})
}

// orderFindsSouthmereWaiting leaves Southmere on backups from its time alone, and the witness empty.
func (s story) orderFindsSouthmereWaiting() {
	s.t.Helper()
	s.soleSiteReturnsFromBackup(func() {})
	s.Kill(N1, N2)
	s.Wipe(W)
	s.Start(S1, S2, W)
	s.Run(site)
}

// An ordinary election would keep no orphans, and give out the lost history's numbers again.
func TestX801AnOrderToPromoteElectsNobodyUnforced(t *testing.T) {
	for member := range Southmere.All() {
		t.Run(names[member], func(t *testing.T) {
			tell(t, func(s story) {
				s.orderFindsSouthmereWaiting()
				s.expect(s.Force(member) == nil, "the operator's order to be taken")
				s.expect(s.writesWithin(2*site), "a primary")
				s.expect(s.Membership().ForcedEpoch != 0, "a forced epoch")
			})
		})
	}
}

// The witness here has caught up, so no excuse holds it back.
func TestX961ThePromotedServersNeighbourDoesNotStandUnforced(t *testing.T) {
	for member := range Southmere.All() {
		t.Run(names[member], func(t *testing.T) {
			tell(t, func(s story) {
				s.Cut(Witness, Northgate|Southmere)
				s.Kill(N1, N2)
				s.Run(site)
				s.expect(s.Force(member) == nil, "the operator's order to be taken")
				s.Heal()
				s.expect(s.writesWithin(2*site), "a primary")
				s.expect(s.Membership().ForcedEpoch != 0, "a forced epoch")
			})
		})
	}
}

func TestX801VotersWaitAgainIfThePromotedServerDies(t *testing.T) {
	for name, dying := range map[string][]membership.ID{"alone": {S1}, "with the rest": {S1, S2, W}} {
		for delay := time.Duration(0); delay < 100*time.Millisecond; delay += 10 * time.Millisecond {
			t.Run(fmt.Sprint(name, " after ", delay), func(t *testing.T) {
				tell(t, func(s story) {
					s.orderFindsSouthmereWaiting()
					s.expect(s.Force(S1) == nil, "the operator's order to be taken")
					s.Run(delay)
					s.Kill(dying...)
					s.Start(dying...)
					if !s.writesWithin(2 * site) {
						s.expect(strings.Contains(strings.Join(s.report().ToDo, " "), "twinfs promote"), "the status to advise a promotion")
						s.expect(s.Force(S1) == nil, "the order to be taken again")
						s.expect(s.writesWithin(2*site), "a primary")
					}
					s.expect(s.Membership().ForcedEpoch != 0, "a forced epoch")
				})
			})
		}
	}
}
