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

// These are the stories of journal/135-the-stores-remember.md. Most make the stores deaf to
// heartbeats, which would otherwise tell them within a moment what a broken rule had not.

var (
	northStores, southStores = allStores[:storesPerSite], allStores[storesPerSite:]
	northSpares              = []int{6, 7, 8, 9}
	everyStore               = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13}
)

// committedWithout reports whether the last commit is on none of the given servers.
func (w *World) committedWithout(servers membership.Set) bool {
	r := &w.referee
	seq := uint64(len(r.commits))
	return seq > 0 && r.syncedOn[[2]uint64{r.commits[seq-1], seq}]&servers == 0
}

// powerCutAtTheStores restarts those that are running.
func (w *World) powerCutAtTheStores() {
	running := slices.DeleteFunc(slices.Clone(everyStore), func(i int) bool { return w.keeper(i).boot == 0 })
	w.KillStores(running...)
	w.StartStores(running...)
}

func (s story) statusSays(phrase string) {
	s.t.Helper()
	r := s.report()
	said := strings.Join(slices.Concat(r.Why, r.ToDo), " ")
	s.expect(strings.Contains(said, phrase) && !strings.Contains(said, "by themselves"), fmt.Sprintf("the status to say %q, not %q", phrase, said))
}

// keepersAre waits until the given number are named, and the former ones have let go.
func (s story) keepersAre(count int) {
	s.t.Helper()
	s.expect(s.Until(site, func() bool { return len(s.Membership().Keepers) == count && s.Membership().FormerKeepers == nil }), fmt.Sprint(count, " keepers"))
}

// rejoinIsProposed reports whether some voter's disk has a two-site membership.
func (w *World) rejoinIsProposed() bool {
	return slices.ContainsFunc(w.nodes[:], func(n *node) bool {
		return slices.ContainsFunc(append(slices.Clone(n.disk.membership.GetTail()), n.disk.membership.GetBase()), func(e *wire.MembershipEntry) bool {
			return membership.InSync(e.Membership).Sites() == wire.BothSites && e.Membership.Version >= w.Membership().Version
		})
	})
}

func TestAFormerSoleSiteAndTheWitnessOnOldDisksTakeNoWrites(t *testing.T) {
	tell(t, func(s story) {
		s.soleSiteReturnsFromBackup(func() {})
		s.RollBack(W)
		s.Start(S1, S2, W)
		s.staysReadOnly()
		s.flagsReads(S1, S2)
		s.statusSays("a later history")
		s.Heal()
		s.recovers()
	})
}

// Southmere's stores are as old as its servers. Northgate's are not needed, but are given the time to answer.
func TestTheOtherSitesStoresObjectIfTheyAreInReach(t *testing.T) {
	tell(t, func(s story) {
		s.soleSiteReturnsFromBackup(func() {})
		s.RollBack(W)
		s.storesForget(southStores...)
		s.Kill(N1, N2)
		s.Heal()
		s.Start(S1, S2, W)
		s.staysReadOnly()
	})
}

func TestASiteOfTwoStoresRestartsWithOneOfThemEmpty(t *testing.T) {
	tell(t, func(s story) {
		s.ListStores(false, 2)
		s.keepersAre(storeCount - 1)
		s.Kill(all...)
		s.WipeStores(0)
		s.Start(all...)
		s.staysReadOnly()
		s.StartStores(0)
		s.recovers()
	})
}

func TestX1663ASiteOfTwoStoresRestartsWithoutOneThatWasGivenUp(t *testing.T) {
	tell(t, func(s story) {
		s.ListStores(false, 2)
		s.keepersAre(storeCount - 1)
		s.KillStores(0)
		s.Run(goneAfter + site)
		s.Kill(all...)
		s.powerCutAtTheStores()
		s.Start(all...)
		s.expect(s.writesWithin(site), "a primary")
		s.StartStores(0)
		s.keepersAre(storeCount - 1)
	})
}

// Southmere's stores never hear that the rejoin was committed, nor of anything later.
func TestOldDisksFindOutOfARejoinThatTheirStoresNeverSawCommitted(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(N1, N2)
		s.saves(south, site, southOnly)
		s.Run(time.Second)
		s.deafStores = true
		s.Backup(S1, S2, W)
		s.Start(N1, N2)
		s.expect(s.Until(site, s.rejoinIsProposed), "a rejoin")
		s.KillStores(southStores...)
		s.recovers()
		s.Kill(S1, S2)
		s.saves(north, site, northOnly)

		s.RollBack(S1, S2, W)
		s.Cut(Northgate, Southmere|Witness)
		s.StartStores(southStores...)
		s.Start(S1, S2, W)
		s.Run(site)
		// The commit that came with the warning would be enough, had any been made since the backups.
		s.expect(s.nodes[S1].recovering() && s.nodes[S2].recovering() && s.nodes[W].recovering(), "none of the three to vote")
		s.statusSays("store1, store2 and store3")
	})
}

func TestASoleSiteRestartsAloneAfterARejoinThatCameToNothing(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(N1, N2)
		s.saves(south, site, southOnly)
		s.SlowStores(3*time.Second, southStores...)
		s.Start(N1, N2)
		s.expect(s.Until(2*site, func() bool { return s.stores[3].latest.Rejoining }), "the warning")
		s.Kill(N1, N2)
		s.KillStores(northStores...)
		s.SlowStores(0, southStores...)
		s.Run(2 * site)
		s.Kill(all...)
		s.Start(S1, S2, W)
		s.saves(south, site, southOnly)
	})
}

// Nothing is dropped, and the voters that come back on old disks have each other's word.
func TestAnEpochCommitsNothingBeforeTheStoresHaveIt(t *testing.T) {
	tell(t, func(s story) {
		s.deafStores = true
		s.SlowStores(time.Second, allStores...)
		s.Backup(all...)
		epoch := s.Membership().Epoch
		s.Switchover(south)
		s.expect(s.Until(site, func() bool { return slices.Max(s.referee.commits) > epoch }), "a commit in the next epoch")
		s.RollBack(all...)
		s.powerCutAtTheStores()
		s.Start(all...)
		s.staysReadOnly()
	})
}

func TestFiveOldDisksOfOneMembershipAreFoundOutByTheLastCommit(t *testing.T) {
	tell(t, func(s story) {
		s.Backup(all...)
		s.keepsMembership(time.Second)
		s.RollBack(all...)
		s.powerCutAtTheStores()
		s.Start(all...)
		s.staysReadOnly()
		s.flagsReads(N1, N2, S1, S2)
		s.statusSays("twinfs promote")
	})
}

// Two of Northgate's three stores recorded that it was alone. Some are then lost, one way or another.
func TestOldDisksHearMostOfASitesStores(t *testing.T) {
	for name, lose := range map[string]func(story){
		"one is silent":   func(s story) { s.KillStores(0) },
		"both are silent": func(s story) { s.KillStores(0, 1) },
		"both are empty":  func(s story) { s.WipeStores(0, 1); s.StartStores(0, 1) },
		"one is empty":    func(s story) { s.WipeStores(0); s.StartStores(0); s.KillStores(1) },
		"one is old":      func(s story) { s.RollBackStores(0); s.StartStores(0) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				s.deafStores = true
				s.BackupStores(allStores...)
				s.HangStores(true, 2)
				s.northgateForgets(southmereIsCutOff, 0)
				s.powerCutAtTheStores()
				lose(s)
				s.Start(all...)
				s.staysReadOnly()
				s.expect(s.nodes[N1].recovering(), "N1 not to vote")
			})
		})
	}
}

// N2 has been waiting for the others since before Southmere went on alone.
func TestWhatTheStoresSaidBeforeAVoterRestartedDoesNotCount(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(N2)
		s.saves(north, server, wire.BothSites)
		s.Run(time.Second)
		s.deafStores = true
		s.Backup(all...)
		s.BackupStores(allStores...)
		s.Kill(all...)
		s.KillStores(0, 1)
		s.Start(all...)
		s.Run(time.Second) // all but two stores have answered
		s.Pause(N2)
		s.StartStores(0, 1)
		s.saves(south, site, wire.BothSites)
		s.Cut(Northgate, Southmere|Witness)
		s.saves(south, 2*site, southOnly)
		s.RollBack(N1, S1, S2, W)
		s.KillStores(southStores...)
		s.storesForget(northStores...) // they had heard of the first election, which is beside the point
		s.Heal()
		s.Resume(N2)
		s.Start(all...)
		s.Run(site)
		s.expect(s.nodes[N2].recovering(), "N2 not to vote")
	})
}

// The backups name three keepers at Northgate. Those are cut off from the primary as four more are named.
func TestOldDisksAreFoundOutThoughStoresWereAddedOrRemoved(t *testing.T) {
	for name, removed := range map[string][]int{"added": nil, "added and removed": northStores} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				s.Kill(S1, S2)
				s.saves(north, site, northOnly)
				s.Run(time.Second)
				s.deafStores = true
				s.Backup(N1, N2, W)
				s.HangStores(true, northStores...)
				s.StartStores(northSpares...)
				s.ListStores(true, northSpares...)
				s.ListStores(false, removed...)
				s.Run(site)
				s.expect(len(membership.KeepersAt(s.Membership().Keepers, north)) == 7-len(removed), "the new keepers")
				epoch := s.Membership().Epoch
				s.Kill(N1)
				s.Start(N1)
				s.Run(site)
				s.expect(slices.Max(s.referee.commits) == epoch, "no commit in an epoch that the old keepers lack")

				s.HangStores(false, northStores...)
				s.saves(north, 2*site, northOnly)
				s.RollBack(N1, N2, W)
				s.Start(N1, N2, W)
				s.staysReadOnly()
			})
		})
	}
}

// The configuration still lists the first six, which are gone.
func TestAGridWhoseStoresWereAllReplacedRestarts(t *testing.T) {
	tell(t, func(s story) {
		spares := everyStore[storeCount:]
		s.StartStores(spares...)
		s.ListStores(true, spares...)
		s.keepersAre(len(everyStore))
		s.ListStores(false, allStores...)
		s.keepersAre(len(spares))
		s.KillStores(allStores...)
		s.Kill(all...)
		s.powerCutAtTheStores()
		s.Start(all...)
		s.expect(s.writesWithin(site), "a primary")
	})
}

func TestAMinorityOfStoresHoldsNothingUp(t *testing.T) {
	for name, impair := range map[string]func(story){
		"dead":  func(s story) { s.KillStores(0, 3) },
		"hung":  func(s story) { s.HangStores(true, 0, 3) },
		"slow":  func(s story) { s.SlowStores(10*time.Second, 0, 3) },
		"empty": func(s story) { s.WipeStores(0); s.StartStores(0); s.HangStores(true, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				impair(s)
				s.Kill(N1)
				s.saves(south, server, wire.BothSites)
				s.Start(N1)
				s.recovers()
				s.Kill(N1, N2)
				s.saves(south, site, southOnly)
				s.Start(N1, N2)
				s.recovers()
				s.Kill(all...)
				s.Start(all...)
				s.saves(south, site, wire.BothSites)
			})
		})
	}
}

// The stores' write overlaps one of the primary's.
func TestStoresAsSlowAsTheVotersCostAFailoverNoTime(t *testing.T) {
	const write = 150 * time.Millisecond
	for name, dying := range map[string][]membership.ID{"a follower": {S2}, "the primary": {N1}, "its site": {N1, N2}, "the other site": {S1, S2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var took [2]time.Duration
			const seeds = 8
			for i := range took {
				for seed := range uint64(seeds) {
					s := story{New(seed, nil), t}
					s.noKeepers = i == 0
					s.recovers()
					s.Run(time.Second)
					s.SlowDisks(write, all...)
					s.SlowStores(write, allStores...)
					s.Kill(dying...)
					began := s.Now()
					s.expect(s.Until(time.Minute, func() bool { return s.committedWithout(membership.Set(0).With(dying[0])) }), "a commit")
					took[i] += (s.Now() - began) / seeds
				}
			}
			if t.Logf("%v with no keepers, %v with", took[0], took[1]); took[1] > took[0]+write/3 {
				t.Error("the stores' write was waited for")
			}
		})
	}
}

// That covers the naming of the first keepers, and a rejoin.
func TestAPowerCutAtAnyMomentNeedsNoOperator(t *testing.T) {
	for name, before := range map[string]func(story){
		"a new grid": func(story) {},
		"a rejoin":   func(s story) { s.recovers(); s.Kill(N1, N2); s.saves(south, site, southOnly); s.Start(N1, N2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for delay := time.Duration(0); delay < 1500*time.Millisecond; delay += 20 * time.Millisecond {
				s := story{New(uint64(delay), nil), t}
				s.SlowStores(30*time.Millisecond, allStores...)
				before(s)
				s.Run(delay)
				s.Kill(all...)
				s.powerCutAtTheStores()
				s.Start(all...)
				s.expect(s.writesWithin(site), fmt.Sprint("a primary after a power cut at ", delay))
			}
		})
	}
}

func TestAfterAPowerCutMostOfEachSitesStoresMustAnswer(t *testing.T) {
	for name, cure := range map[string]func(story){
		"a store is started": func(s story) { s.StartStores(4) },
		"an operator":        func(s story) { s.expect(s.Force(N1) == nil, "the operator's order to be taken") },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				s.Kill(all...)
				s.KillStores(3, 4)
				s.Start(all...)
				s.staysReadOnly()
				s.flagsReads(N1, N2, S1, S2)
				s.statusSays("store4 and store5")
				cure(s)
				s.expect(s.writesWithin(site), "a primary")
			})
		})
	}
}

func TestASiteWithTooFewStoresIsNotLeftAlone(t *testing.T) {
	for name, cure := range map[string]func(story){
		"the other site returns": func(s story) { s.Start(S1, S2) },
		"a store is started":     func(s story) { s.StartStores(0) },
		"an operator":            func(s story) { s.expect(s.Force(N1) == nil, "the operator's order to be taken") },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, func(s story) {
				s.KillStores(0, 1)
				s.Kill(S1, S2)
				s.KillStores(southStores...)
				s.Run(5 * site)
				s.staysReadOnly()
				s.expect(membership.InSync(s.Membership()).Sites() == wire.BothSites, "both sites to be listed still")
				s.statusSays("store1 and store2")
				s.StartStores(southStores...)
				cure(s)
				s.expect(s.savesWithin(2*site), "a save")
			})
		})
	}
}

func TestInACutTheSiteThatHasItsStoresGoesOn(t *testing.T) {
	tell(t, func(s story) {
		s.KillStores(0, 1)
		s.Cut(Northgate, Southmere)
		s.saves(south, 5*site, southOnly)
	})
}

// Faults strike the voters and the keepers until a membership has taken effect that the backups lack. Then any of the voters
// go back to those, or lose their disks. No server may answer as current without knowing of it, and the true disks must mend the grid.
func TestAnyDisksAgainstAnyKeepers(t *testing.T) {
	eachSeed(t, func(c *chaos) error {
		c.crowded = c.chance(0.3)
		c.Until(10*time.Second, func() bool { return c.Healthy() && len(c.Membership().Keepers) == storeCount })
		for range c.random.IntN(6) {
			c.faultThatKeepsDisks()
		}
		c.Backup(all...)
		commits := len(c.referee.commits)
		var newest uint64 // the backups may have records that are committed later
		for _, n := range c.nodes {
			newest = max(newest, n.backup.end())
		}
		c.deafStores = true
		c.mendKeepers()
		// Nothing can tell of the very last commits. But the next membership's milestone must tell of these, as no heartbeat will.
		if !c.Until(time.Minute, func() bool { return uint64(len(c.referee.commits)) > max(newest, uint64(commits))+10 }) {
			return errors.New("nothing is committed")
		}
		backedUp := c.Membership()
		tookEffect := func() bool {
			if slices.Max(c.referee.commits) > backedUp.Epoch {
				return true
			}
			return slices.ContainsFunc(all[:W], func(member membership.ID) bool {
				return membership.InSync(backedUp).Has(member) && c.committedWithout(membership.Set(0).With(member))
			})
		}
		for took := false; !took || c.chance(0.5); {
			c.strike()
			took = c.Until(c.oneOf(300*time.Millisecond, 3*time.Second, 5*time.Second), func() bool { return !took && tookEffect() }) || took
			if c.Err() != nil || c.Now() > 10*time.Minute {
				return errors.New("no membership takes effect")
			}
		}
		return c.loseAnyDisks(newest + 1)
	})
}

// lastInEffect returns the last membership that the newest commit shows to have taken effect:
// the first of the commit's epoch, or one that dropped a server which has not synced the commit.
func (w *World) lastInEffect() (last *wire.Membership) {
	epoch := w.referee.commits[len(w.referee.commits)-1]
	var before *wire.Membership
	var counted membership.Set // a later drop of the same server may have come after the commit
	for _, m := range w.referee.memberships {
		if m.GetEpoch() != epoch {
			continue
		}
		dropped := membership.InSync(before) &^ membership.InSync(m) &^ counted
		if before == nil || dropped != 0 && w.committedWithout(dropped) {
			last = m
		}
		before, counted = m, counted|dropped
	}
	return last
}

// loseAnyDisks expects the given record to survive, and the last membership that took effect.
func (c *chaos) loseAnyDisks(seq uint64) error {
	epoch, inEffect := c.referee.commits[seq-1], membership.MilestoneOf(c.lastInEffect())
	c.referee.amnesia = true
	var own [membership.Voters]*disk
	for _, n := range c.nodes {
		if dice := c.random.IntN(10); dice < 8 {
			c.Kill(n.member)
			if own[n.member] = n.disk; dice < 7 {
				c.RollBack(n.member)
			} else {
				c.Wipe(n.member)
			}
		}
	}
	c.powerCutAtTheStores()
	c.BackupStores(everyStore...)
	stale := func() bool {
		return slices.ContainsFunc(c.nodes[:W], func(n *node) bool {
			return n.availability().Current(n.clock()) && (!n.disk.has(epoch, seq) || membership.Foreign(n.process.replica.Membership(), inEffect))
		})
	}
	wentOn, version := false, c.Membership().Version
	for range 4 {
		c.Heal()
		c.Resume(all...)
		if c.chance(0.5) {
			c.Cut(c.place(), c.place())
		}
		c.Start(all...)
		c.keeperFault()
		if c.Until(site, stale) {
			return errors.New("a server answers as current though it has forgotten what the stores were told")
		}
		_, writable := c.Primary()
		wentOn = wentOn || writable || c.Membership().Version != version || slices.ContainsFunc(c.nodes[:], func(n *node) bool {
			return own[n.member] != nil && !n.recovering() // it may have voted since
		})
	}
	if wentOn {
		return nil
	}
	for _, n := range c.nodes {
		if own[n.member] != nil {
			n.process, n.disk = nil, own[n.member]
		}
	}
	c.RollBackStores(everyStore[storeCount:]...)
	c.deafStores = false
	c.mendKeepers()
	return c.becomesHealthy(time.Minute)
}

func (c *chaos) mendKeepers() {
	c.mend()
	c.StartStores(everyStore...)
	c.HangStores(false, everyStore...)
}

func (c *chaos) faultThatKeepsDisks() {
	c.strike()
	c.Run(c.oneOf(300*time.Millisecond, 3*time.Second, 5*time.Second))
}

func (c *chaos) strike() {
	one, servers := all[c.random.IntN(len(all))], membership.AtSite(c.random.IntN(2))
	switch dice := c.random.IntN(10); {
	case dice < 3:
		c.Kill(c.some(one, servers)...)
	case dice < 5:
		c.Cut(c.place(), c.place())
	case dice < 6:
		c.Switchover(c.random.IntN(2))
	case dice < 8:
		c.Heal()
		c.Start(all...)
	default:
		c.mendKeepers()
	}
	for range c.random.IntN(4) {
		c.keeperFault()
	}
}

// keeperFault spares the disks of the first six stores, which have the copies.
func (c *chaos) keeperFault() {
	one, spare := c.random.IntN(len(everyStore)), storeCount+c.random.IntN(2*sparesPerSite)
	switch dice := c.random.IntN(100); {
	case dice < 20:
		c.KillStores(one)
	case dice < 35:
		c.HangStores(true, one)
	case dice < 50:
		c.SlowStores(c.oneOf(100*time.Millisecond, 2*time.Second), one)
	case dice < 75:
		c.StartStores(spare)
		c.ListStores(true, spare)
	case dice < 90:
		c.ListStores(false, one)
	case c.referee.amnesia:
		c.WipeStores(spare)
		c.StartStores(spare)
	}
}

// The same faults, with no disk lost, must break no promise and need no operator.
func TestKeepersAmongFaults(t *testing.T) {
	eachSeed(t, func(c *chaos) error {
		c.crowded = c.chance(0.3)
		c.Weather = Weather{Loss: 0.05 * c.random.Float64(), Repeat: 0.02, Straggle: 0.01 * c.random.Float64()}
		for range 6 + c.random.IntN(20) {
			c.faultThatKeepsDisks()
		}
		c.Weather = Weather{}
		c.mendKeepers()
		return c.becomesHealthy(time.Minute)
	})
}
