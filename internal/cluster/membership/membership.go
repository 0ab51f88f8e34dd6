// Package membership decides who is primary and which metadata servers are in sync.
//
// Five voters, the four metadata servers and the witness, keep one small value,
// the membership, in a Raft log, and lend the primary that it names a write lease.
// A Voter does no I/O of its own and reads no clock: messages and the time come
// in, and a Host saves and sends what comes out.
//
// Raft is never ticked. A voter stands only when it has a change to propose,
// and every proposal starts with an election, so there is no standing leader to
// lose, and the witness never leads.
//
// Invariants:
//   - A voter that has promised the lease to one primary takes no part in
//     another server's election or proposal until the promise has run out. So by
//     the time that a new epoch is committed, the old lease is over.
//   - A voter cannot tell whether its disk is old. After every start it is
//     recovering: it neither votes, acknowledges nor grants until it has heard
//     from voters enough to relearn all that it may have helped to commit. Two that
//     are both recovering cannot vouch for each other, and three empty disks need an operator.
//   - Voters that have only one another's word catch up only once most of each listed site's
//     stores have answered, and none remembers a membership that the voters do not.
//   - While the membership is single-site, the other site has one voice at most. So
//     every commit is on two of the home site's servers and the witness, and those
//     three can recover one another with the other site gone, unless the witness's
//     disk is empty.
//   - Only an operator makes or changes a single-site membership without the witness. So the
//     witness's disk shows whether a sole site's two have gone back in time.
//   - A voter that has seen two committed memberships contradict each other, or has been
//     told so, grants no lease until an operator has chosen between their histories.
//
// Why it is built this way:
//   - journal/008-membership-on-raft.md
//   - journal/029-replacing-a-voter.md
//   - journal/088-elections-on-slow-disks.md
//   - journal/135-the-stores-remember.md
package membership

import (
	"iter"
	"math/bits"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// An ID is a voter's fixed place. IDs 0 and 1 are the first site's metadata
// servers, and 2 and 3 the second's.
type ID int

const (
	// Witness is the third site's voter.
	Witness ID = 4
	// Voters is the number of voters.
	Voters = 5

	majority    = 3
	nobody   ID = -1
)

// Site returns the index of the voter's site. The witness's is 2.
func (s ID) Site() int { return int(s) / 2 }

// Neighbour returns the other metadata server at the same site. The witness has none.
func (s ID) Neighbour() ID { return s ^ 1 }

// Set is a set of voters.
type Set uint32

const (
	// Servers is the set of the four metadata servers.
	Servers Set = 0b01111

	everyone Set = 0b11111
)

// AtSite returns a site's metadata servers.
func AtSite(site int) Set { return 0b11 << (2 * site) }

// Has reports whether member is in the set.
func (s Set) Has(member ID) bool { return s&(1<<member) != 0 }

// With returns the set with member added.
func (s Set) With(member ID) Set { return s | 1<<member }

// Without returns the set with member removed.
func (s Set) Without(member ID) Set { return s &^ (1 << member) }

// Count returns the size of the set.
func (s Set) Count() int { return bits.OnesCount32(uint32(s)) }

// All visits the members in order.
func (s Set) All() iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for member := range ID(Voters) {
			if s.Has(member) && !yield(member) {
				return
			}
		}
	}
}

// Sites returns the storage sites at which the set has a member.
func (s Set) Sites() wire.Sites {
	var sites wire.Sites
	for member := range (s & Servers).All() {
		sites |= wire.SiteSet(member.Site())
	}
	return sites
}

// InSync returns the servers that a membership counts in sync.
func InSync(r *wire.Membership) Set { return Set(r.GetInSync()) & Servers }

// home returns a single-site membership's two servers and the witness, or nothing
// for a two-site membership.
func home(r *wire.Membership) Set {
	for site := range 2 {
		if InSync(r).Sites() == wire.SiteSet(site) {
			return AtSite(site).With(Witness)
		}
	}
	return 0
}

const (
	// Lease is how long a voter's promise to a primary lasts, and how long a peer
	// may be silent before it counts as gone. It is long enough to ride out three
	// TCP time-outs in a row, and short enough for a failover within 3 s.
	Lease = 1600 * time.Millisecond
	// Beat is the time between rounds of gossip.
	Beat = 100 * time.Millisecond
	// Tick is how often a host should tell a voter the time.
	Tick = 20 * time.Millisecond
)

// Shorten returns the part of a lease that its holder may use. The rest allows
// for clocks whose rates differ by up to 5%.
func Shorten(lease time.Duration) time.Duration { return lease - lease/16 }
