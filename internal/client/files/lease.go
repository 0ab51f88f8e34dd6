package files

import (
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A shared vnode takes an edit only under a range lease that covers it. Another client's change
// to those bytes has the lease recalled, and the vnode then saves. So the file's bytes are in
// the order of the calls that wrote them, whoever closes last. A private vnode needs no lease:
// its edits take effect together, at its save. See journal/090-range-leases.md.

// sharedFor is how long after a recall a vnode does not ask for the whole file.
const sharedFor = 10 * time.Second

// A need is what an edit must have a lease on.
type need struct {
	ranges.Range
	appends bool
}

// everything is needed to change the size, or to make a hole.
var everything = need{Range: ranges.All}

// leaseState goes one way: unsent ──▶ active ──▶ ended. Most leases begin as active.
type leaseState int

const (
	leaseActive leaseState = iota
	leaseUnsent            // its file's creation is, so nobody can want it
	leaseEnded             // it takes no more edits
)

// A lease is a vnode's range lease. A vnode has one at a time, and all its dirty sets were written
// under that one. But for vnode and begun, it is guarded by vnode.mu.
type lease struct {
	*metaclient.RangeLease
	vnode atomic.Pointer[sharedFile] // nil until a new file has been opened
	// begun is closed once the call that began the lease has made its edit. A recall waits for
	// that, or writers that contend might take the lease from each other for ever.
	begun chan struct{}

	ranges  ranges.Set
	appends bool
	term    metaclient.Term
	state   leaseState
	// found is the file as it was when the lease last grew. A change that adds a set-ID bit recalls the lease.
	found *wire.Attr

	fence    Fence         // nil unless the last edit was an append that may have more to come
	inRecord *dirtySet     // which has that append
	fenced   chan struct{} // nil until handOver; closed when the fence has returned
}

func (e *Engine) newLease(ino uint64) *lease {
	l := &lease{begun: make(chan struct{})}
	l.RangeLease = e.router.NewRangeLease(ino, false, func() { e.workers.SpawnAlways(func() { e.answerRecall(l) }) })
	return l
}

// newFileLease returns the lease that a file's creation is to begin.
func (e *Engine) newFileLease(ino uint64) *lease {
	l := e.newLease(ino)
	l.ranges, l.appends = ranges.Set{ranges.All}, true
	close(l.begun)
	return l
}

func (v *sharedFile) setLease(l *lease) {
	v.lease = l
	l.vnode.Store(v)
}

// confirm takes in what a change has shown of the lease.
func (l *lease) confirm(term metaclient.Term, leased *wire.LeasedRanges) {
	if leased == nil {
		l.state = leaseEnded
	} else {
		l.term, l.ranges, l.appends = term, ranges.FromBounds(leased.Bounds), leased.Appends
	}
}

func (l *lease) covers(n need) bool { return l.ranges.Covers(n.Range) && (l.appends || !n.appends) }

// allows reports whether an edit may be buffered just now.
func (l *lease) allows(n need) bool {
	return l != nil && l.state != leaseEnded && l.covers(n) && (l.state == leaseUnsent || l.Holds(l.term))
}

var errNotLeased = errors.New("the vnode has no lease for the edit")

// edit takes a lease first, if need be.
func (v *sharedFile) edit(ctx context.Context, h *writer, e edit) error {
	err := h.edit(ctx, e)
	if err != errNotLeased {
		return err
	}
	if err := v.beginLeasing(ctx); err != nil {
		return err
	}
	defer v.endLeasing()
	for err = h.edit(ctx, e); err == errNotLeased; {
		if e.need == everything {
			err = v.beginLeaseWithSave(ctx, h, e)
		} else {
			err = v.leaseAndEdit(ctx, h, e)
		}
	}
	return err
}

// beginLeasing waits for the vnode's turn to ask the primary, and for the answer to the last question.
func (v *sharedFile) beginLeasing(ctx context.Context) error {
	if err := v.commitCreation(ctx); err != nil {
		return err
	}
	for {
		v.mu.Lock()
		busy := v.leasing
		if l := v.lease; busy == nil && l != nil && !work.IsClosed(l.begun) {
			busy = l.begun
		}
		if busy == nil {
			v.leasing = make(chan struct{})
			v.mu.Unlock()
			return nil
		}
		v.mu.Unlock()
		if err := work.Await(ctx, busy); err != nil {
			return err
		}
	}
}

func (v *sharedFile) endLeasing() {
	v.mu.Lock()
	defer v.mu.Unlock()
	close(v.leasing)
	v.leasing = nil
}

// leaseFor returns the vnode's lease if that may go on, and otherwise a new one, whose begun the caller must close.
func (v *sharedFile) leaseFor(ctx context.Context, goOn bool) (l *lease, first bool, err error) {
	v.mu.Lock()
	l = v.lease
	goOn = goOn && l != nil && l.state != leaseEnded && !l.Recalled()
	v.mu.Unlock()
	if goOn {
		return l, false, nil
	}
	if l != nil {
		if err := v.endLease(ctx, l); err != nil {
			return nil, false, err
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.setLease(v.engine.newLease(v.ino))
	return v.lease, true, nil
}

func (v *sharedFile) leaseAndEdit(ctx context.Context, h *writer, e edit) error {
	l, first, err := v.leaseFor(ctx, true)
	if err != nil {
		return err
	}
	if first {
		defer close(l.begun)
	}
	if err := v.extendLease(ctx, h, l, first, e.need); err != nil {
		return err
	}
	e.granted = l
	return h.edit(ctx, e)
}

// A Foreseer is the context of a write, and knows of others to the same file that are queued behind that one.
type Foreseer interface{ NextWrites() ranges.Set }

// extendLease asks for what is needed, and for what the handle and the mount's other writers are likely to write next.
func (v *sharedFile) extendLease(ctx context.Context, h *writer, l *lease, first bool, n need) error {
	router := v.engine.router
	ask := &wire.RangeLease{Id: l.ID(), First: first}
	var others ranges.Set
	if f, is := ctx.(Foreseer); is && !n.appends {
		others = f.NextWrites()
	}
	v.mu.Lock()
	if n.appends { // appenders are in nobody's way unless they have more than they need
		ask.Whole = v.statted && v.seemsAlone()
	} else {
		ask.Whole, ask.Ahead = v.seemsAlone(), h.pattern.after(n.Range).ahead(len(v.writers)).Union(others).Bounds()
	}
	v.mu.Unlock()
	take := &wire.TakeRanges{File: h.access.ref(), Grant: h.access.held(), Lease: ask, Offset: n.From, Length: n.To - n.From, Append: n.appends}
	term, asked := router.BeginTerm(), v.engine.clock.Now()
	reply, err := router.Do(ctx, &wire.Request{Caller: h.access.caller, Op: &wire.Request_TakeRanges{TakeRanges: take}})
	v.engine.primaryClock.note(reply, asked, v.engine.clock.Now())

	v.mu.Lock()
	defer v.mu.Unlock()
	if err == nil || first {
		l.confirm(term, reply.GetLeased())
		l.found = reply.GetAttr()
		if !l.covers(n) {
			l.state = leaseEnded
		}
	}
	return err
}

// MayBeSetID reports whether the file may have had a set-ID bit at the last write. It is for a mount's writer, and asks no server.
func (h *reader) MayBeSetID() bool {
	v := h.vnode.shared()
	v.mu.Lock()
	defer v.mu.Unlock()
	mode := v.base.attr.GetMode()
	if l := v.lease; l != nil && (v.base.unsure || l.found.GetGeneration() >= v.base.generation()) {
		mode |= l.found.GetMode()
	}
	return mode&(syscall.S_ISUID|syscall.S_ISGID) != 0
}

// beginLeaseWithSave makes an edit that is to be saved at once. That save can wait for other
// writers itself, which spares a round trip, as long as it has nothing that they wait for.
func (v *sharedFile) beginLeaseWithSave(ctx context.Context, h *writer, e edit) error {
	l, _, err := v.leaseFor(ctx, false)
	if err != nil {
		return err
	}
	e.granted = l
	err = h.edit(ctx, e)
	v.mu.Lock()
	defer v.mu.Unlock()
	if d := v.open; d != nil {
		v.want(d) // its outcome closes begun
	} else if v.saving == nil {
		l.failToBegin()
	}
	return err
}

// failToBegin is for a lease that a save was to begin.
func (l *lease) failToBegin() {
	if !work.IsClosed(l.begun) {
		l.state = leaseEnded
		close(l.begun)
	}
}

func (v *sharedFile) seemsAlone() bool {
	return v.recalled.IsZero() || v.engine.clock.Now().Sub(v.recalled) > sharedFor
}

// endLease saves what was written under a lease, and gives it back. Whoever wrote hears if the bytes are dropped.
// After a setback the lease takes no more edits, but has not been given back.
func (v *sharedFile) endLease(ctx context.Context, l *lease) error {
	v.mu.Lock()
	l.state = leaseEnded
	var pending pendingSave
	if d := v.latest(); d != nil && d.lease == l {
		pending = v.ask(d)
	}
	v.mu.Unlock()
	if d := pending.dirty; d != nil {
		if err := pending.waitFor(ctx, d.done); err != nil {
			return err
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if l.Recalled() {
		v.recalled = v.engine.clock.Now()
	}
	l.End()
	if v.lease == l {
		v.lease = nil
	}
	return nil
}

func (e *Engine) answerRecall(l *lease) {
	ctx, v := e.workers.Context(), l.vnode.Load()
	if v == nil {
		l.End()
		return
	}
	if work.Await(ctx, l.begun) != nil || v.awaitRecordsEnd(ctx, l) != nil {
		return // the Engine is closing
	}
	for isSetback(v.endLease(ctx, l)) {
		l.Lapse() // the other machine goes ahead, and the kept bytes can be saved where it changes nothing
		v.mu.Lock()
		d := v.latest()
		v.mu.Unlock()
		if d != nil {
			select {
			case <-d.done:
			case <-ctx.Done():
			case <-time.After(lapseAgainAfter):
			}
		}
	}
}

// lapseAgainAfter is how often the primary is told of a lease whose bytes are kept, since a message may be lost.
const lapseAgainAfter = 10 * time.Second
