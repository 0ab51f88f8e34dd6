package files

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// draft is the work that one save will commit. It is guarded by view.mu, and no
// longer edited once it is view.saving.
type draft struct {
	layers  stack
	logs    []*log
	writers []*Handle
	written time.Time // of the last edit

	lease       *lease // under which it was written; nil in a private view
	beginsLease bool   // its save does

	expect *wire.Expect // the save's condition
	// guarded makes the save fail with Changed unless the ranges that it writes are
	// still as the view's base has them.
	guarded bool
	mapping *wire.RangeLease // under which its bytes were stored, if they were

	wanted bool          // someone waits for it to be saved
	sent   bool          // a primary may have it
	lost   bool          // it was written under locks that have been lost
	frozen chan struct{} // closed when it stops taking edits
	done   chan struct{} // closed when it has been saved, or has failed
	made   *wire.Made    // what it saved, if the answer showed something later
	err    error

	confirmed time.Time    // when the file was last known to be at both sites with this work
	clock     stages.Clock // of its save
}

// draftFor returns the open draft, with the handle noted as one of its writers.
func (v *view) draftFor(h *Handle) *draft {
	if v.open == nil {
		v.open = &draft{lease: v.lease, frozen: make(chan struct{}), done: make(chan struct{})}
	}
	if h.last != v.open {
		h.last = v.open
		v.open.writers = append(v.open.writers, h)
	}
	return v.open
}

// top returns the layer that takes the next edit.
func (d *draft) top(appending bool) *layer {
	if n := len(d.layers); n == 0 || !appending && len(d.layers[n-1].appends) > 0 {
		d.layers = append(d.layers, newLayer())
	}
	d.written = time.Now()
	return d.layers[len(d.layers)-1]
}

func (d *draft) full(l limits) bool {
	return len(d.layers) >= l.layers || len(d.logs) >= l.logs || d.layers.count() >= l.edits
}

// truncates reports whether the draft sets the size, whatever it was before.
func (d *draft) truncates() bool {
	return slices.ContainsFunc(d.layers, func(l *layer) bool { return l.keep != keepAll })
}

// finish records the outcome, and lets go of everything else: handles keep a
// pointer to their last draft.
func (d *draft) finish(err error) {
	for _, l := range d.logs {
		l.drop()
	}
	for _, h := range d.writers {
		if h.failed == nil {
			h.failed = err
		}
	}
	if d.beginsLease && err != nil {
		d.lease.failToBegin()
	}
	d.layers, d.logs, d.writers, d.lease, d.err = nil, nil, nil, nil, err
	close(d.done)
}

// failOpen drops the open draft, if there is one.
func (v *view) failOpen(err error) {
	if d := v.open; d != nil {
		v.open = nil
		v.moves++
		close(d.frozen)
		d.finish(err)
	}
}

func (v *view) abandon(err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.failOpen(err)
	if l := v.lease; l != nil {
		l.ended = true
		l.End()
	}
}

// failWriters is for written bytes that are lost, when there is no telling whose they were.
func (v *view) failWriters(err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.moves++
	for _, h := range v.writers {
		h.failed = cmp.Or(h.failed, err)
	}
}
