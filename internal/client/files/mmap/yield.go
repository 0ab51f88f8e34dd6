package mmap

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Another client's write recalls only the part of a mapping lease that it needs. The lease yields those pages, and
// all that the kernel was never given, and the kernel keeps the rest: changed.go says why. A read of a
// page that has been yielded has the lease regain all that it lacks.
//
// A request to regain may wait at the primary behind the very write for which a yield is needed. So the two can be
// on their way together, and arrive in either order. They never name the same page, so the order does not matter.
// If the outcome of either is unknown, the whole lease ends.

// regainedWithin bounds the wait for the answer to a request that a recall seems to have overtaken.
const regainedWithin = 10 * time.Second

// yield answers a recall of part of a lease.
func (p *Pages) yield(l *mapLease, recall *wire.RangeLeaseName) {
	ctx, m := p.workers.Context(), &p.leases
	yielded, done := p.beginYield(ctx, l, wholePages(ranges.FromBounds(recall.Part)))
	if done == nil {
		return
	}
	p.workers.SpawnAlways(func() { p.giveWayIfStuck(l, done) })
	p.takeBack(ctx, l)
	if len(recall.Part) == 0 {
		p.kernel.WriteBack(ctx)
	}
	err := p.Save(ctx)
	m.mu.Lock()
	retired := l.retired
	m.mu.Unlock()
	if err == nil && !retired {
		err = p.router.Yield(ctx, l.RangeLease, recall.Recall, yielded)
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	close(done)
	l.yielding = nil
	if err != nil {
		p.retireLocked(l)
	} else if !l.retired && l.asking == nil && (len(m.waiting) > 0 || len(l.held) > 2*maxGiven) {
		p.ask(l, true) // now, or a stream of recalls could keep the reads waiting
	}
}

// beginYield waits for its turn, and takes from the lease what it is to yield. It returns no channel if the whole lease is ending.
func (p *Pages) beginYield(ctx context.Context, l *mapLease, wanted ranges.Set) (yielded ranges.Set, done chan struct{}) {
	m := &p.leases
	m.mu.Lock()
	defer m.mu.Unlock()
	for !l.retired {
		var err error
		switch earlier, asking := l.yielding, l.asking; {
		case earlier != nil:
			m.mu.Unlock()
			err = work.Await(ctx, earlier)
		case !work.IsClosed(l.begun) || l.regaining.Overlaps(wanted):
			m.mu.Unlock()
			patience, stop := context.WithTimeout(ctx, regainedWithin)
			err = work.Await(patience, asking)
			stop()
			wait.Sleep(ctx, firstUse)
		case l.failure != nil || len(l.given.Without(wanted)) == 0:
			p.retireLocked(l)
			return nil, nil
		default:
			yielded = wanted.Union(l.held.Without(wholePages(l.given)))
			l.held, l.yielding = l.held.Without(yielded), make(chan struct{})
			return yielded, l.yielding
		}
		if m.mu.Lock(); err != nil {
			p.retireLocked(l)
		}
	}
	return nil, nil
}

// regained serves the reads that have waited, before a recall can take their pages away again. The caller holds m.mu.
func (m *mapLeases) regained(l *mapLease) {
	l.held = l.held.Union(l.regaining)
	for pages := range m.waiting {
		if l.held.Covers(*pages) {
			l.give(*pages)
			delete(m.waiting, pages)
		}
	}
}
