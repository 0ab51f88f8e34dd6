package meta

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A virtual machine can be paused so that none of its clocks shows it. A server would then wake with the rest of a lease that
// ended long ago. So it reads a client's requests only once another machine's clock has shown that its own has lost no time:
// the other site's for the first on a stream, since a whole site can be paused, and after that the client's own.
// See journal/387-hidden-pauses.md.

const (
	// clockSlack is how much another clock may gain unnoticed. Twice that is within what a lease's holder gives up of it.
	clockSlack = 40 * time.Millisecond
	// leadLasts is how long a client's lead is good for, as clocks drift.
	leadLasts = time.Minute

	readingsKept = 64
	readingsLast = 10 * time.Second
	askLimit     = 2 * membership.Beat
)

// A pauseGuard finds out whether the server's lease is as young as its clock says.
type pauseGuard struct {
	id  membership.ID
	now func() time.Duration
	// leaseEnd is in the past if the server has no lease.
	leaseEnd func() time.Duration
	ask      func(context.Context, membership.ID) (*wire.VoterClock, error)

	// soleSite reports whether this site alone is in sync, so that the other cannot have taken over.
	soleSite func() bool

	// A routine check only bounds the drift of a client's clock, for which the neighbour will do.
	routine, thorough checkQueue

	mu    sync.Mutex
	peers [membership.Witness]peerClock
}

// A checkQueue lets all who wait share the next check.
type checkQueue struct {
	turn       chan struct{} // holds one element while a check is under way
	checkedFor time.Duration // when the last check began; it needs the turn
}

func newPauseGuard(id membership.ID, now, leaseEnd func() time.Duration, soleSite func() bool) *pauseGuard {
	g := &pauseGuard{id: id, now: now, leaseEnd: leaseEnd, soleSite: soleSite}
	g.routine.turn, g.thorough.turn = make(chan struct{}, 1), make(chan struct{}, 1)
	return g
}

type peerClock struct {
	boot     uint64
	readings []clockLead // oldest first
}

// A clockLead is how far another clock was ahead of this server's, less the time that word of it took.
type clockLead struct{ at, lead time.Duration }

// hear takes the clock in a peer's gossip.
func (g *pauseGuard) hear(m *wire.PeerMessage) {
	if m.Gossip == nil || int(m.From) >= len(g.peers) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	now, p := g.now(), &g.peers[m.From]
	if p.boot != m.Boot {
		*p = peerClock{boot: m.Boot}
	}
	if n := len(p.readings); n == 0 || now-p.readings[n-1].at >= membership.Beat/2 {
		p.readings = append(p.readings[max(n+1-readingsKept, 0):], clockLead{now, time.Duration(m.Gossip.Sent) - now})
	}
}

// admit returns once a batch may be answered under the lease. It is given the client's clock, which is zero
// if that is of the last release, and the stream's lead at its last check.
func (g *pauseGuard) admit(ctx context.Context, checked *clockLead, clock time.Duration) error {
	now := g.now()
	inStep := checked.at != 0 && clock-now <= checked.lead+clockSlack
	if inStep && now-checked.at < leadLasts {
		return nil
	}
	queue, witnesses := &g.thorough, slices.Collect(membership.AtSite(1-g.id.Site()).All())
	if inStep && now-checked.at < 2*leadLasts || g.soleSite() {
		queue, witnesses = &g.routine, slices.Insert(witnesses, 0, g.id.Neighbour())
	}
	*checked = clockLead{now, clock - now}
	select {
	case queue.turn <- struct{}{}:
		defer func() { <-queue.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if queue.checkedFor > now {
		return nil
	}
	began := g.now()
	for !g.leaseIsSound(ctx, began, witnesses) {
		if !wait.Sleep(ctx, membership.Tick) {
			return ctx.Err()
		}
	}
	queue.checkedFor = began
	return nil
}

// leaseIsSound reports whether there is no lease, or it was asked for after a given time, or a peer's clock has not gained since.
func (g *pauseGuard) leaseIsSound(ctx context.Context, after time.Duration, witnesses []membership.ID) bool {
	end := g.leaseEnd()
	asked := end - membership.Lease // or later
	if end <= g.now() || asked > after {
		return true
	}
	member, boot, lead, ok := g.witness(witnesses, asked)
	if !ok {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, askLimit)
	defer cancel()
	clock, err := g.ask(ctx, member)
	if err != nil || clock.Boot != boot {
		return false
	}
	return time.Duration(clock.Now)-g.now() <= lead+clockSlack
}

// witness returns the first of some servers that has just been heard, and its greatest lead up to a given time.
func (g *pauseGuard) witness(among []membership.ID, upTo time.Duration) (member membership.ID, boot uint64, lead time.Duration, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.now()
	for _, member := range among {
		p := &g.peers[member]
		if n := len(p.readings); n == 0 || now-p.readings[n-1].at > askLimit {
			continue
		}
		for _, r := range p.readings {
			if r.at <= upTo && now-r.at < readingsLast && (!ok || r.lead > lead) {
				lead, ok = r.lead, true
			}
		}
		if ok {
			return member, p.boot, lead, true
		}
	}
	return 0, 0, 0, false
}
