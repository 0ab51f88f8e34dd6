package files

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/client/files/saveplan"
	"github.com/twinfs/twinfs/internal/client/files/unsaved"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// dirtyState is how far a dirty set has got:
//
//	taking ──▶ wanted ──▶ preparing ──▶ sent ──▶ finished
//	                          ▲── refused ─┘
//
// It takes edits in the first two, and a failure finishes it from any.
type dirtyState int

const (
	dirtyTaking    dirtyState = iota
	dirtyWanted               // someone waits for it to be saved
	dirtyPreparing            // its bytes are on their way to the stores
	dirtySent                 // a primary may have it
	dirtyFinished
)

// A dirtySet is the work that one save will commit. It is guarded by vnode.mu, and no
// longer edited once it is vnode.saving.
type dirtySet struct {
	layers     stack
	buffers    []*unsaved.Buffer
	writers    []*writer
	under      Guards         // the locks, on other files, that it was written under, even if they have been let go
	scatter    int            // see maxScatter
	written    time.Time      // of the last edit
	keepsMtime bool           // that has been set since
	attrs      *deferredAttrs // nil unless some have been put off
	shown      shownTimes
	missed     bool // another client has opened the file since the last edit, so no stat may date it

	demand     atomic.Int32 // a saveplan.Demand; the router reads it without the lock
	background Timer        // see saveSoon
	retry      Timer        // nil unless its save has had a setback, and waits for the next attempt
	refusal    error        // the cause of the last setback

	lease       *lease // under which it was written; nil in a private vnode
	beginsLease bool   // its save does
	// continuesRecord says that its first append may belong to the same call as the last one of an earlier dirty set.
	continuesRecord bool

	expect *wire.Expect // the save's condition
	// guarded makes the save fail with Changed unless the ranges that it writes are
	// still as the vnode's base has them.
	guarded bool
	mapping *wire.RangeLease // under which its bytes were stored, if they were

	cancel    context.CancelFunc // ends its save, once that has begun
	withdrawn bool               // its save is not to be made

	state  dirtyState
	began  time.Time     // when it was frozen
	lost   bool          // it was written under locks that have been lost
	frozen chan struct{} // closed when it stops taking edits
	done   chan struct{} // closed when it has been saved, or has failed
	made   *wire.Made    // what it saved, if the answer showed something later
	err    error

	clock stages.Clock // of its save
}

func (v *vnode) newDirtySet() *dirtySet {
	d := &dirtySet{frozen: make(chan struct{}), done: make(chan struct{})}
	if shared, is := v.kind.(*sharedFile); is {
		d.lease = shared.lease
	}
	return d
}

// dirtySetFor returns the open dirty set, with the handle noted as one of its writers.
func (v *vnode) dirtySetFor(h *writer) *dirtySet {
	if v.open == nil {
		v.open = v.newDirtySet()
	}
	if h.last != v.open {
		h.last = v.open
		v.open.writers = append(v.open.writers, h)
	}
	v.open.under = v.open.under.Keep(h.flags.Under).Keep(h.under)
	return v.open
}

func (d *dirtySet) demanded() saveplan.Demand { return saveplan.Demand(d.demand.Load()) }

func (d *dirtySet) raise(demand saveplan.Demand) { d.demand.Store(int32(max(demand, d.demanded()))) }

// top returns the layer that takes the next edit.
func (d *dirtySet) top(appending bool) *layer {
	if n := len(d.layers); n == 0 || !appending && len(d.layers[n-1].appends) > 0 {
		d.layers = append(d.layers, newLayer())
	}
	return d.layers[len(d.layers)-1]
}

// noteEdit forgets the times that an edit makes obsolete.
func (d *dirtySet) noteEdit(now time.Time) {
	d.written, d.keepsMtime = now, false
	d.shown.mtime, d.shown.ctime, d.missed = 0, 0, false
	if d.attrs != nil {
		d.attrs.change.Mtime = nil
	}
}

// buffered returns how many bytes have been written.
func (d *dirtySet) buffered() (bytes int64) {
	for _, buf := range d.buffers {
		size, _ := buf.Length()
		bytes += size
	}
	return bytes
}

func (d *dirtySet) full(l limits) bool {
	return len(d.layers) >= l.layers || len(d.buffers) >= l.buffers || d.layers.count() >= l.edits
}

// truncates reports whether the dirty set sets the size, whatever it was before.
func (d *dirtySet) truncates() bool {
	return slices.ContainsFunc(d.layers, func(l *layer) bool { return l.keep != keepAll })
}

// finish records the outcome, and lets go of everything else: handles keep a
// pointer to their last dirty set.
func (d *dirtySet) finish(err error) {
	if d.cancel != nil {
		d.cancel()
	}
	if d.beginsLease && err != nil {
		d.lease.failToBegin()
		if d.withdrawn {
			err = nil // see withdrawResize
		}
	}
	for _, buf := range d.buffers {
		buf.Drop()
	}
	for _, h := range d.writers {
		if h.failed == nil {
			h.failed = err
		}
	}
	if d.attrs != nil {
		d.attrs.timer.Stop()
	}
	for _, timer := range [...]Timer{d.background, d.shown.timer} {
		if timer != nil {
			timer.Stop()
		}
	}
	d.layers, d.buffers, d.writers, d.lease, d.attrs, d.err = nil, nil, nil, nil, nil, err
	d.state = dirtyFinished
	close(d.done)
}

// failOpen drops the open dirty set, if there is one.
func (v *vnode) failOpen(err error) {
	if d := v.open; d != nil {
		v.open = nil
		v.moves++
		close(d.frozen)
		v.kind.dropped(d, err)
		d.finish(err)
	}
}

func (v *vnode) abandon(err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.failOpen(err)
	v.kind.abandoned()
}
