package mmap

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The kernel does not tell of a store through a mapping, but it must read the page first. So
// it is given pages only under a mapping lease. Another client's write has that recalled, and
// the pages are then taken back and saved. See journal/094-mapping-leases.md.

const (
	// maxGiven bounds the ranges that a lease remembers. Beyond it they become one.
	maxGiven = 256
	// firstUse is how long a recall leaves a new lease's first page with the kernel. Otherwise a
	// busy writer could have it taken back each time before the program had touched it.
	firstUse = 2 * time.Millisecond
	// These are how long a recall may get nowhere while this client's truncation, or its write, waits.
	stallAfter = 100 * time.Millisecond
	lapseAfter = time.Second
	// askAgainAfter is how often a lease that was refused is thought of again.
	askAgainAfter = time.Second
	// maxHeldReads is how many reads, over all files, may wait for as long as a lease takes to end. Reading ahead
	// shares the kernel's 1,024 background requests with writing back, without which no lease can end.
	maxHeldReads = 256
	// crowdedAfter is how long the others wait, at first.
	crowdedAfter = 50 * time.Millisecond
)

// mapLeases has the one mapping lease that Pages have at a time, and the reads that wait for it.
// Its lock comes after Pages.mu, and is not held while waiting.
type mapLeases struct {
	opener atomic.Pointer[File] // the latest, which lends its vnode and its right to write

	mu      sync.Mutex
	current *mapLease
	waiting map[*ranges.Range]struct{}
	drops   map[*drop]struct{}
	watches map[*watch]struct{}
	reads   []chan struct{} // that have been admitted; each is closed once its pages have their twins
	closed  bool
}

// A drop is some pages that the kernel is being asked to forget.
type drop struct {
	of  ranges.Set
	met wait.Notifier // a read of some of them has begun to wait
}

// A watch collects the parts of a range that are given to the kernel.
type watch struct{ of, given ranges.Set }

// A mapLease is guarded by mapLeases.mu.
type mapLease struct {
	*metaclient.RangeLease
	begun chan struct{} // closed once the read that asked for it has its answer
	over  chan struct{} // closed once its pages have been dropped and saved

	asking    chan struct{} // nil unless the primary is being asked; closed when it has answered
	yielding  chan struct{} // nil unless part of it is being yielded; closed when that is over
	term      metaclient.Term
	held      ranges.Set // what it has not yielded
	regaining ranges.Set // what the primary is being asked to give back
	given     ranges.Set // includes every page that the kernel has
	// refused says that the primary did not grant it, as when the grid is read-only. Pages are
	// given all the same, since programs may only be reading, but their stores cannot be saved.
	refused bool
	// failure is why it did not begin. The primary may have granted it all the same, but its
	// pages can lack the writes that it had saved, and a store of their old value would be missed.
	failure error
	// lapsed says that it lets others go ahead, and lasts only because its stores are kept.
	lapsed  bool
	retired bool // no more pages are given under it, unless reads are crowding out its write-back
	// crowdedAt is when waiting reads count as crowding out the write-back. It is zero unless pages are being taken back.
	crowdedAt time.Time
	late      ranges.Set // given so, since the taking back last began
}

func (m *mapLeases) file() File { return *m.opener.Load() }

func (m *mapLeases) get() *mapLease {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.current
}

// forSave names the lease under which the stores are to be saved, or says why they cannot be.
func (m *mapLeases) forSave() (*wire.RangeLease, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if l := m.current; l != nil && l.failure != nil {
		return nil, wire.Errorf(wire.Overwritten, "the pages were mapped without a lease: %v", l.failure)
	}
	return m.current.name(), nil
}

func (m *mapLeases) close() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.closed = true
	if l := m.current; l != nil && !l.retired {
		l.retired = true
		l.End()
		close(l.over)
	}
}

// name is how a change names the lease, which may be nil.
func (l *mapLease) name() *wire.RangeLease {
	if l == nil {
		return nil
	}
	return &wire.RangeLease{Id: l.ID(), Maps: true}
}

// Watch is for a write through the page cache. The kernel puts the bytes in its pages before it
// sends them, and a recall may drop those while the write waits. The function ends the watch,
// and returns what has been read again meanwhile, and so may lack the bytes.
func (p *Pages) Watch(written ranges.Range) (end func() ranges.Set) {
	m, w := &p.leases, &watch{of: ranges.New(written)}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.watches[w] = struct{}{}
	return func() ranges.Set {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.watches, w)
		return w.of.Without(w.of.Without(w.given))
	}
}

func (m *mapLeases) noteRead(r ranges.Range) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for w := range m.watches {
		if w.of.Overlaps(ranges.Set{r}) {
			w.given = w.given.Union(ranges.Set{r})
		}
	}
}

func (l *mapLease) give(r ranges.Range) { l.given = including(l.given, r) }

func including(set ranges.Set, r ranges.Range) ranges.Set {
	if set = set.Union(ranges.Set{r}); len(set) > maxGiven {
		return ranges.Set{{From: set[0].From, To: set.Limit()}}
	}
	return set
}

// admit returns once some pages may be given to the kernel, which has them locked meanwhile.
func (p *Pages) admit(ctx context.Context, pages ranges.Range) error {
	m := &p.leases
	m.mu.Lock()
	defer m.mu.Unlock()
	defer delete(m.waiting, &pages)
	excess := p.heldReads.Add(1) > maxHeldReads
	defer p.heldReads.Add(-1)
	var own *mapLease // that this read has asked for
	for !m.closed {
		var next <-chan struct{}
		switch l := m.current; {
		case l == nil:
			own = p.newLease()
			m.current, next = own, p.ask(own, false)
		case l.lapsed && l.forbids() != nil:
			return l.forbids()
		case l.forbids() != nil: // the tree may have been thawed since
			p.retireLocked(l)
			next = l.over
		case !l.retired && l.held.Covers(pages) && work.IsClosed(l.begun) && l.Holds(l.term):
			l.give(pages)
			return nil
		case excess && !l.crowdedAt.IsZero() && time.Now().After(l.crowdedAt):
			// Refusing it would be SIGBUS, unless it is read ahead, and FUSE does not say which it is.
			l.late = including(l.late, pages)
			return nil
		case l.retired:
			next = l.over
		case l.asking != nil:
			next = l.asking
		case l.yielding != nil:
			next = l.yielding
		case l.refused || l.lapsed:
			l.give(pages)
			return nil
		case l.Recalled():
			p.retireLocked(l) // nobody else will, if it was another node's lease that took its place
			next = l.over
		default:
			next = p.ask(l, !l.held.Covers(pages))
		}
		l, first := m.current, !work.IsClosed(m.current.begun)
		if _, known := m.waiting[&pages]; !known && !first {
			for d := range m.drops {
				if d.of.Overlaps(ranges.Set{pages}) {
					d.met.Notify()
				}
			}
		}
		m.waiting[&pages] = struct{}{}
		if first {
			// A recall may overtake the grant, and must not keep the reads that began the lease
			// waiting. So they count as served, and the drop waits for them.
			delete(m.waiting, &pages)
			l.give(pages)
			next = l.begun
		}
		m.mu.Unlock()
		err := awaitOrLookAgain(ctx, next, excess && !first)
		m.mu.Lock()
		if _, waits := m.waiting[&pages]; err != nil || !waits && (l == own || l.forbids() == nil) {
			return cmp.Or(err, l.forbids())
		}
	}
	return nil
}

// forbids returns an error if the lease was refused because the file is in an immutable tree. That does not pass as
// an outage does, and a program that has closed its descriptor could be told of its lost stores in no other way.
func (l *mapLease) forbids() error {
	if errors.Is(l.failure, wire.Immutable) {
		return l.failure
	}
	return nil
}

// awaitOrLookAgain is await, which may also end after a moment.
func awaitOrLookAgain(ctx context.Context, done <-chan struct{}, soon bool) error {
	if !soon {
		return work.Await(ctx, done)
	}
	select {
	case <-done:
	case <-time.After(crowdedAfter):
	case <-ctx.Done():
		return work.Interrupted(ctx)
	}
	return nil
}

func (p *Pages) newLease() *mapLease {
	l := &mapLease{begun: make(chan struct{}), over: make(chan struct{}), held: ranges.Set{ranges.All}}
	l.RangeLease = p.router.NewMappingLease(p.leases.file().Ino(),
		func() { p.workers.SpawnAlways(func() { p.retire(l) }) },
		func(recall *wire.RangeLeaseName) { p.workers.SpawnAlways(func() { p.yield(l, recall) }) })
	return l
}

// ask has the primary begin a lease, or show that it is still live, or give back what it has yielded. The caller holds mapLeases.mu.
func (p *Pages) ask(l *mapLease, regain bool) (answered <-chan struct{}) {
	m, first, name := &p.leases, !work.IsClosed(l.begun), l.name()
	if name.First = first; regain {
		l.regaining = ranges.Set{ranges.All}.Without(l.held)
		name.Ahead = l.regaining.Bounds()
	}
	l.asking = make(chan struct{})
	p.workers.SpawnAlways(func() {
		term, live, err := m.file().TakeLease(p.workers.Context(), name)
		m.mu.Lock()
		l.term, l.refused = term, err != nil
		if first {
			l.failure = err
			close(l.begun)
		}
		if err == nil && !live || err != nil && regain {
			p.retireLocked(l)
		} else if regain && !l.retired {
			m.regained(l)
		}
		close(l.asking)
		l.asking, l.regaining = nil, nil
		m.mu.Unlock()
		if err != nil {
			p.retireOnceWritable(l)
		}
	})
	return l.asking
}

// retireOnceWritable takes back the pages of a lease that was refused, when another may be granted.
func (p *Pages) retireOnceWritable(l *mapLease) {
	for wait.Sleep(p.workers.Context(), askAgainAfter) && !work.IsClosed(l.over) {
		if p.router.Writable() == nil {
			p.retire(l)
			return
		}
	}
}

// retire starts to end a lease, if there is one.
func (p *Pages) retire(l *mapLease) {
	p.leases.mu.Lock()
	defer p.leases.mu.Unlock()
	p.retireLocked(l)
}

func (p *Pages) retireLocked(l *mapLease) {
	if l == nil || l.retired {
		return
	}
	l.retired = true
	yielding := l.yielding
	p.workers.SpawnAlways(func() { p.giveWayIfStuck(l, l.over) })
	p.workers.SpawnAlways(func() {
		ctx, m := p.workers.Context(), &p.leases
		if !work.IsClosed(l.begun) && work.Await(ctx, l.begun) == nil {
			wait.Sleep(ctx, firstUse)
		}
		if yielding != nil {
			_ = work.Await(ctx, yielding) // if ctx has ended, so does the rest
		}
		m.mu.Lock()
		l.held = nil
		m.mu.Unlock()
		p.takeBack(ctx, l)
		_ = p.Save(ctx) // the file's writers hear of a failure
		p.mu.Lock()
		defer p.mu.Unlock()
		m.mu.Lock()
		defer m.mu.Unlock()
		defer close(l.over)
		if p.kept == 0 {
			l.End()
			m.current = nil
			return
		}
		// A new lease would replace the primary's record of what others have written since the stores were made.
		l.Lapse()
		m.current = &mapLease{RangeLease: l.RangeLease, begun: l.begun, over: make(chan struct{}), failure: l.failure, lapsed: true}
	})
}

// lapseAgain tells the primary again of a lease that has lapsed, since a message may be lost.
func (m *mapLeases) lapseAgain() {
	if l := m.get(); l != nil && l.lapsed {
		l.Lapse()
	}
}

// takeBack has the kernel write back and forget the pages that a lease no longer holds, and then
// those that it was given meanwhile. Clean pages need no request, so reads are held longer each time, until none gets by.
func (p *Pages) takeBack(ctx context.Context, l *mapLease) {
	m := &p.leases
	m.mu.Lock()
	defer m.mu.Unlock()
	for patience := crowdedAfter; len(l.given.Without(l.held)) > 0 && ctx.Err() == nil; patience = min(2*patience, lapseAfter) {
		l.crowdedAt = time.Now().Add(patience)
		given := l.given.Without(l.held)
		m.mu.Unlock()
		p.Drop(ctx, given)
		m.mu.Lock()
		l.given, l.late = l.given.Without(l.given.Without(l.held)).Union(l.late), nil
	}
	l.crowdedAt = time.Time{}
}

// Drop has the kernel write back and forget some pages.
//
// It leaves out those whose read is waiting for the next lease. They hold nothing, will be filled after this call
// began, and are locked until then. If the kernel meets one that was not yet known of, that attempt is left to finish
// by itself, and another starts. A recall must not wait for such a page, and nor must a write through the page cache:
//
//  1. The kernel fills some whole pages and part of another, keeps that last page locked, and sends the write.
//  2. The lease is recalled. Its whole pages are taken back, and a read locks them again and waits.
//  3. The recall waits for the last page, the write for the whole pages, and the read for the recall.
func (p *Pages) Drop(ctx context.Context, pages ranges.Set) {
	if len(pages) == 0 {
		return
	}
	m, d := &p.leases, &drop{of: pages, met: wait.NewNotifier()}
	defer func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.drops, d)
	}()
	for {
		m.mu.Lock()
		m.drops[d] = struct{}{}
		locked := make([]ranges.Range, 0, len(m.waiting))
		for r := range m.waiting {
			locked = append(locked, *r)
		}
		m.mu.Unlock()

		dropped := make(chan struct{})
		p.workers.SpawnAlways(func() {
			defer close(dropped)
			for _, r := range pages.Without(ranges.New(locked...)) {
				p.kernel.Drop(r)
			}
		})
		select {
		case <-d.met:
		case <-dropped:
			return
		case <-ctx.Done():
			return
		}
	}
}

// giveWayIfStuck breaks a cycle between two mappers, each of which has a call that waits for the
// other's recall. The kernel writes no page back while it truncates, and it keeps a page that it
// lacks locked while it writes part of that through the cache.
func (p *Pages) giveWayIfStuck(l *mapLease, answered <-chan struct{}) {
	var stuck time.Duration
	for stalled := false; ; {
		before := p.writtenBack.Load()
		select {
		case <-answered:
			return
		case <-p.workers.Context().Done():
			return
		case <-time.After(stallAfter / 2):
		}
		write, resize := p.leases.file().WaitingCall()
		stuck += stallAfter / 2
		switch {
		case !write && !resize, p.writtenBack.Load() != before, p.merging.Load(), !l.Wanted():
			stuck = 0
		case resize && !stalled && stuck >= stallAfter:
			l.Stall() // the primary then takes no yield
			stalled, stuck = true, 0
		case !resize && stuck >= lapseAfter:
			l.Lapse()
			return
		}
	}
}
