package sim

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Each story here needs one guard that random faults too seldom put to the test.

func (s story) membershipChanges(within time.Duration) {
	s.t.Helper()
	version := s.Membership().Version
	s.expect(s.Until(within, func() bool { return s.Membership().Version > version }), "a new membership")
}

func TestAMembershipSurvivesAPowerCutAsItIsCommitted(t *testing.T) {
	tell(t, func(s story) {
		s.Switchover(south)
		s.membershipChanges(time.Second)
		s.Kill(all...)
		s.Wipe(S1) // the only one that knows of the commit
		s.Start(all...)
		s.saves(north, site, wire.BothSites)
	})
}

func TestTheAbsentSiteHasOneVoice(t *testing.T) {
	tell(t, func(s story) {
		s.Cut(Northgate, Southmere)
		s.saves(north, site, northOnly)
		s.Backup(N1)
		// A rejoin that only N1 and Southmere knew of would be forgotten below.
		s.Heal()
		s.Cut(Witness.With(N2), Southmere.With(N1))
		s.keepsMembership(site)
		s.RollBack(N1)
		s.Heal()
		s.Cut(Southmere, Northgate|Witness)
		s.Start(N1)
		s.saves(north, 2*site, northOnly)
	})
}

func TestADroppedServersReadLeaseIsWaitedOut(t *testing.T) {
	tell(t, func(s story) {
		s.StallDisks(true, S2)
		s.membershipChanges(2 * site)
		s.Cut(membership.Set(0).With(S2), membership.Servers|Witness)
		s.saves(north, server, wire.BothSites)
	})
}

func TestAPrimaryWhoseDiskStallsHandsOver(t *testing.T) {
	tell(t, func(s story) {
		s.StallDisks(true, N1)
		s.saves(south, 4*site, wire.BothSites)
		s.primaryIs(N2)
	})
}

func TestADiskThatHangsAloneCostsAShortPause(t *testing.T) {
	for _, member := range []membership.ID{N1, N2, S1, S2} {
		t.Run(names[member], func(t *testing.T) {
			tell(t, func(s story) {
				s.StallDisks(true, member)
				s.saves(south, server, wire.BothSites)
				s.StallDisks(false, member)
				s.recovers()
			})
		})
	}
}

func TestAServerThatHangsInWritingTheMembershipCostsNoSecondWait(t *testing.T) {
	for _, member := range []membership.ID{N1, N2, S1, S2} {
		t.Run(names[member], func(t *testing.T) {
			tell(t, func(s story) {
				s.HangDisks(true, member)
				s.saves(south, server-500*time.Millisecond, wire.BothSites)
				s.HangDisks(false, member)
				s.recovers()
			})
		})
	}
}

func TestDisksThatAreBusyTogetherCauseNoFailover(t *testing.T) {
	tell(t, func(s story) {
		version := s.Membership().Version
		for _, first := range []membership.ID{N1, N2, S1, S2} {
			// One is caught first, as the others finish a sync, and is let go last.
			// By then every writer is waiting, so only the primary can try the others.
			s.StallDisks(true, first)
			s.Run(700 * time.Millisecond)
			s.StallDisks(true, N1, N2, S1, S2)
			s.Run(3 * time.Second)
			for member := range membership.Servers.Without(first).All() {
				s.StallDisks(false, member)
			}
			s.Run(2 * time.Second)
			s.StallDisks(false, first)
			s.Run(6 * time.Second)
		}
		s.expect(s.Membership().Version == version, "the same membership")
	})
}

// Such a server is not dropped until the others have been calm for 5 s. By then its read lease must be over.
func TestADiskThatHangsAfterAllWereBusyCostsNoSecondWait(t *testing.T) {
	tell(t, func(s story) {
		s.StallDisks(true, N1, N2, S1, S2)
		s.Run(time.Second)
		s.StallDisks(false, N1, N2, S1, S2)
		s.Run(2500 * time.Millisecond)
		s.StallDisks(true, N2)
		s.saves(south, server, wire.BothSites)
	})
}

func TestASitesLastServerIsGivenLongerForItsDisk(t *testing.T) {
	tell(t, func(s story) {
		s.Kill(S2)
		s.saves(north, server, wire.BothSites)
		s.Run(6 * time.Second)
		s.StallDisks(true, S1)
		s.keepsMembership(6 * time.Second)
		s.saves(north, site, northOnly)
	})
}

func TestAPrimaryHandsOverThoughAFarDiskHangsWithItsOwn(t *testing.T) {
	tell(t, func(s story) {
		s.HangDisks(true, N1, S1)
		s.saves(south, 3*site, wire.BothSites)
	})
}

func TestAPrimaryThatHangsInAReadHandsOver(t *testing.T) {
	tell(t, func(s story) {
		s.HangInRead(N1)
		s.saves(south, server, wire.BothSites)
		s.primaryIs(N2)
	})
}

func TestDisksThatAllHangMakeTheGridReadOnly(t *testing.T) {
	refusesWithin := func(s story, limit time.Duration, members ...membership.ID) {
		s.StallDisks(true, members...)
		s.expect(s.Until(limit, func() bool { return !s.nodes[N1].availability().Writable }), "changes to be refused")
		s.StallDisks(false, members...)
	}
	tell(t, func(s story) {
		refusesWithin(s, 4*site, N1, N2, S1, S2)
		s.saves(north, server, wire.BothSites)
		s.Kill(S1, S2)
		s.saves(north, site, northOnly)
		refusesWithin(s, 4*time.Second, N1, N2)
		s.saves(north, server, northOnly)
	})
}

func TestNothingIsCutForAForcedPrimaryBeforeTheMembershipNamesIt(t *testing.T) {
	tell(t, func(s story) {
		s.Cut(Northgate, Southmere|Witness)
		primary := s.nodes[N1].process
		primary.run(func() { // the clients may all be waiting for the stores
			primary.upkeep.commit(func(tx kv.Txn, _ catalog.Env) error { return catalog.SetLinkPolicy(tx, &wire.LinkPolicy{}) })
		})
		s.Run(100 * time.Millisecond)
		follower, d := s.nodes[N2].process, s.nodes[N2].disk
		s.expect(d.end() > d.committed, "a record that is not known to be committed")
		tail, seq := d.records[d.committed], d.committed+1
		early := &wire.Append{Epoch: 2000, Prev: &wire.Position{Epoch: tail.Epoch, Seq: seq - 1}, Records: []*wire.Record{{Epoch: 2000, Seq: seq}}}
		follower.run(func() {
			follower.step(&wire.PeerMessage{From: uint32(S1), Boot: s.nodes[S1].process.replica.Boot, ToBoot: follower.replica.Boot, Append: early})
		})
		s.expect(d.has(tail.Epoch, seq), "the record to be kept")
	})
}

func TestAFollowerRefusesADeposedPrimary(t *testing.T) {
	tell(t, func(s story) {
		// The old primary's last record is held up until the new one has committed.
		old := s.nodes[N1].process
		s.Cut(membership.Set(0).With(N1), membership.Servers|Witness)
		s.saves(south, server, wire.BothSites)
		epochs := s.nodes[S1].disk.epochs
		epoch, seq := epochs[0].Epoch, epochs[1].Seq
		late := &wire.Append{Epoch: epoch, Prev: &wire.Position{Epoch: epoch, Seq: seq - 1}, Records: []*wire.Record{{Epoch: epoch, Seq: seq}}}
		follower := s.nodes[S1].process
		follower.run(func() {
			follower.step(&wire.PeerMessage{From: uint32(N1), Boot: old.replica.Boot, ToBoot: follower.replica.Boot, Append: late})
		})
		s.saves(south, time.Second, wire.BothSites)
	})
}

// The swap may come before, in the middle of, or after Northgate's drop of Southmere. Once
// the witness has logged that drop Southmere may not take over, and so it must come back.
func TestTheWitnessChangesSidesInMidCut(t *testing.T) {
	tell(t, func(s story) {
		for delay := membership.Lease - 2*membership.Beat; delay < membership.Lease+membership.Beat; delay += membership.Tick {
			s.Cut(Southmere, Northgate|Witness)
			s.Run(delay)
			s.Heal()
			s.Cut(Northgate, Southmere|Witness)
			s.Run(membership.Beat)
			if membership.InSync(s.nodes[W].process.voter.Latest()).Sites() == wire.BothSites {
				s.saves(south, site-membership.Beat, southOnly)
			} else {
				s.Run(site)
				s.flagsReads(N1, N2, S1, S2)
				s.Heal()
				s.Cut(Southmere, Northgate|Witness)
				s.saves(north, site, northOnly)
			}
			s.Heal()
			s.recovers()
			s.Switchover(north)
			s.Run(time.Second)
			s.recovers()
		}
	})
}

// The far site's last server in sync dies, and cannot be dropped. Its neighbour keeps the lease alive with its vote.
func TestX121ReadsDoNotWaitForACommitThatNeedsADeadServer(t *testing.T) {
	tell(t, func(s story) {
		s.StallDisks(true, S2)
		s.saves(north, server, wire.BothSites)
		s.Kill(W)
		s.Run(server)
		s.Kill(S1)
		s.expect(s.Until(site, func() bool { return !s.nodes[N1].availability().Current(s.nodes[N1].process.clock()) }), "flagged answers")
		s.Start(S1)
		s.saves(north, site, wire.BothSites)
	})
}

func TestX124ASiteWhoseDisksStillHangIsNotWaitedForAgain(t *testing.T) {
	tell(t, func(s story) {
		s.StallDisks(true, S1, S2)
		s.saves(north, 3*site, northOnly)
		for range 10 {
			s.Run(time.Second)
			s.saves(north, server, northOnly)
		}
		s.StallDisks(false, S1, S2)
		s.recovers()
	})
}
