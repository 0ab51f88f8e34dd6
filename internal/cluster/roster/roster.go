// Package roster decides who is primary and which metadata servers are in sync.
//
// Five voters, the four metadata servers and the witness, keep one small value,
// the roster, in a Raft log, and lend the primary that it names a write lease.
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
//     from voters enough to relearn all that it may have helped to commit.
//   - While the roster is single-site, the other site has one voice at most. So
//     every commit is on two of the home site's servers and the witness, and those
//     three can recover one another with the other site gone, unless the witness's
//     disk is empty.
//   - A voter that has seen two committed rosters contradict each other, or has been
//     told so, grants no lease until an operator has chosen between their histories.
package roster

import (
	"iter"
	"math/bits"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Seat is a voter's fixed place. Seats 0 and 1 are the first site's metadata
// servers, and 2 and 3 the second's.
type Seat int

const (
	// Witness is the third site's seat.
	Witness Seat = 4
	// Voters is the number of seats.
	Voters = 5

	majority      = 3
	nobody   Seat = -1
)

// Site returns the index of the seat's site. The witness's is 2.
func (s Seat) Site() int { return int(s) / 2 }

// Seats is a set of seats.
type Seats uint32

const (
	// Servers is the set of the four metadata servers.
	Servers Seats = 0b01111

	everyone Seats = 0b11111
)

// AtSite returns the seats of a site's metadata servers.
func AtSite(site int) Seats { return 0b11 << (2 * site) }

// Has reports whether seat is in the set.
func (s Seats) Has(seat Seat) bool { return s&(1<<seat) != 0 }

// With returns the set with seat added.
func (s Seats) With(seat Seat) Seats { return s | 1<<seat }

// Without returns the set with seat removed.
func (s Seats) Without(seat Seat) Seats { return s &^ (1 << seat) }

// Count returns the size of the set.
func (s Seats) Count() int { return bits.OnesCount32(uint32(s)) }

// All visits the seats in order.
func (s Seats) All() iter.Seq[Seat] {
	return func(yield func(Seat) bool) {
		for seat := range Seat(Voters) {
			if s.Has(seat) && !yield(seat) {
				return
			}
		}
	}
}

// Sites returns the storage sites at which the set has a seat.
func (s Seats) Sites() wire.Sites {
	var sites wire.Sites
	for seat := range (s & Servers).All() {
		sites |= wire.SiteSet(seat.Site())
	}
	return sites
}

// InSync returns the servers that a roster counts in sync.
func InSync(r *wire.Roster) Seats { return Seats(r.GetInSync()) & Servers }

// home returns a single-site roster's two servers and the witness, or nothing
// for a two-site roster.
func home(r *wire.Roster) Seats {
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
