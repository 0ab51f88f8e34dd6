package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// refusesSpace reports whether some primary would answer a create with ENOSPC.
func (s story) refusesSpace() bool {
	return slices.ContainsFunc(s.nodes[:W], func(n *node) bool { return n.process != nil && n.availability().Full })
}

// settlesWith waits until just these servers are in sync, and sees that it lasts.
func (s story) settlesWith(t *testing.T, members ...membership.ID) {
	t.Helper()
	settled := func() bool { return slices.Equal(slices.Collect(membership.InSync(s.Membership()).All()), members) }
	if !s.Until(2*site, settled) {
		t.Fatalf("in sync are %b, want %v", s.Membership().InSync, members)
	}
	s.Run(time.Second)
	version := s.Membership().Version
	if s.Run(10 * time.Second); s.Membership().Version != version {
		t.Fatalf("the membership goes on changing: %v", s.Membership().Events)
	}
}

func TestAServerWithAFullDiskStepsAsideAndNobodyIsRefused(t *testing.T) {
	for member := range membership.Servers.All() {
		t.Run(names[member], func(t *testing.T) {
			tell(t, func(s story) {
				s.FillDisks(true, member)
				if s.Until(server, s.refusesSpace) {
					t.Fatal("new files were refused")
				}
				s.settlesWith(t, slices.Collect(membership.Servers.Without(member).All())...)
				s.saves(south, server, wire.BothSites)
				s.FillDisks(false, member)
				s.recovers()
			})
		})
	}
}

func TestFullDisksNeverCostASite(t *testing.T) {
	tell(t, func(s story) {
		for _, member := range []membership.ID{S1, N1, S2, N2} {
			s.FillDisks(true, member)
			if s.Until(2*site, func() bool { return membership.InSync(s.Membership()).Sites() != wire.BothSites }) {
				t.Fatalf("a site was dropped once %s was full", names[member])
			}
			if refused, want := s.refusesSpace(), member == S2 || member == N2; refused != want {
				t.Fatalf("once %s was full, refusing is %v", names[member], refused)
			}
		}
		s.settlesWith(t, N1, N2, S1, S2)
		s.saves(south, server, wire.BothSites) // they stand for deletions here
	})
}

func TestAFullServerReturnsWhenItsSiteNeedsIt(t *testing.T) {
	tell(t, func(s story) {
		s.FillDisks(true, N2)
		s.settlesWith(t, N1, S1, S2)
		s.Kill(S1, S2)
		s.settlesWith(t, N1, N2)
		if !s.refusesSpace() {
			t.Fatal("new files are taken")
		}
	})
}

func TestChaosWithDisksThatFill(t *testing.T) {
	for seed := range max(*seeds, 20) {
		_, err := runChaos(*first+seed, nil, func(c *chaos) {
			disk := c.nodes[c.random.IntN(int(W))].disk
			disk.full, disk.suspect = c.chance(0.6), c.chance(0.2)
		})
		if err != nil {
			t.Fatalf("seed %d: %v", *first+seed, err)
		}
	}
}

// A server that has resigned over its disk lets others stand first for a while. If it did so when
// it is named as the successor, the full primary would win again, resign again, and so on.
func TestAFullPrimaryHandsOverToAServerWhoseDiskHungLately(t *testing.T) {
	tell(t, func(s story) {
		s.StallDisks(true, N1)
		s.saves(south, server, wire.BothSites)
		s.primaryIs(N2)
		s.StallDisks(false, N1)
		s.recovers()
		epoch := s.Membership().Epoch
		s.FillDisks(true, N2)
		s.Run(server)
		s.primaryIs(N1)
		s.expect(s.Membership().Epoch == epoch+1, "one election")
	})
}

// A full server is likely to stop, and commits would then have to wait out any read lease that it had.
func TestX2171AFullServerThatIsAboutToBeDroppedGetsNoReadLease(t *testing.T) {
	tell(t, func(s story) {
		primary, _ := s.Primary()
		full := primary.Neighbour()
		s.Pause(primary) // so that it puts the drop off, and beats meanwhile
		s.FillDisks(true, full)
		s.Run(membership.Lease / 2)
		s.Resume(primary)
		s.Run(membership.Lease + 2*membership.Beat)
		s.expect(s.Role(full) != wire.Availability_FOLLOWER, "no read lease since it was known to be full")
		s.settlesWith(t, slices.Collect(membership.Servers.Without(full).All())...)
	})
}
