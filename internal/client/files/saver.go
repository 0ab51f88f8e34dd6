package files

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files/saveplan"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file says when a vnode's dirty sets are saved, and who hears of a failure.
//
// Only a writer's own call may drop its bytes. A save that a timer or a bystander began must not:
//  1. A job writes to its log, and the write succeeds.
//  2. Another program reads the log, which begins a save, and the site is cut off.
//  3. The cut heals, and the job closes the log. Had step 2 dropped the bytes, the close would
//     fail for a fault that the job never met.
//
// So such a save stays as vnode.saving when it fails, those who wait are told of a setback, and the save is tried again.
// If its outcome is unknown, its request stays with the router, and is sent again under the same number.
// See journal/149-only-a-writer-drops-its-bytes.md.

// A setback is an attempt at a save that has failed, and whose bytes have been kept.
type setback struct {
	happened chan struct{} // closed once cause is set
	cause    error
}

func (s *setback) Error() string { return s.cause.Error() }
func (s *setback) Unwrap() error { return s.cause }

// isSetback reports whether a save's error has left its bytes as they were.
func isSetback(err error) bool {
	_, is := errors.AsType[*setback](err)
	return is
}

// setbacks hands a vnode's next setback to those who wait for it. It takes no lock, as the router reports some.
type setbacks struct{ watched atomic.Pointer[setback] }

func (s *setbacks) next() *setback {
	for {
		if watched := s.watched.Load(); watched != nil {
			return watched
		}
		s.watched.CompareAndSwap(nil, &setback{happened: make(chan struct{})})
	}
}

func (s *setbacks) report(cause error) {
	if watched := s.watched.Swap(nil); watched != nil {
		watched.cause = cause
		close(watched.happened)
	}
}

// A pendingSave is a bystander's view of a save. The zero pendingSave has nothing to wait for.
type pendingSave struct {
	dirty   *dirtySet
	setback *setback
}

// wait returns the save's outcome, or its next setback.
func (p pendingSave) wait(ctx context.Context) error {
	if p.dirty == nil {
		return nil
	}
	if err := p.waitFor(ctx, p.dirty.done); err != nil {
		return err
	}
	return p.dirty.err
}

// waitFor returns nil once the save has reached a stage, unless a setback comes first.
func (p pendingSave) waitFor(ctx context.Context, stage <-chan struct{}) error {
	if work.IsClosed(stage) {
		return nil
	}
	select {
	case <-stage:
		return nil
	case <-p.setback.happened:
		return p.setback
	case <-ctx.Done():
		return work.Interrupted(ctx)
	}
}

// watch follows the save of a dirty set, which may be nil, without asking for it. The caller holds v.mu.
func (v *vnode) watch(d *dirtySet) pendingSave {
	if d == nil {
		return pendingSave{}
	}
	return pendingSave{d, v.setbacks.next()}
}

// ask has a dirty set, which may be nil, saved for a bystander. The caller holds v.mu.
func (v *vnode) ask(d *dirtySet) pendingSave {
	v.demand(d, saveplan.Bystander)
	return v.watch(d)
}

// sendFor is ask, for work that a lease on a directory has let a dirty set put off.
func (v *vnode) sendFor(d *dirtySet) leases.Attempt {
	v.mu.Lock()
	defer v.mu.Unlock()
	return leases.Attempt{Done: d.done, SetBack: v.ask(d).setback.happened}
}

// want has a dirty set saved for one of its writers, and dropped if that fails. The caller holds v.mu.
func (v *vnode) want(d *dirtySet) { v.demand(d, saveplan.Writer) }

// demand raises the demand for a dirty set, and for the one that must be saved before it.
func (v *vnode) demand(d *dirtySet, demand saveplan.Demand) {
	if d == nil || d.state == dirtyFinished {
		return
	}
	d.raise(demand)
	if earlier := v.saving; earlier != nil && demand > saveplan.Background {
		earlier.raise(demand)
		if earlier.retry != nil {
			earlier.retry.Reset(0)
		}
	}
	if d != v.open {
		return
	}
	d.state = dirtyWanted
	if v.saverRuns {
		return
	}
	v.saverRuns = v.engine.vnodes.retain(v) // unless its last user has left
	if v.saverRuns {
		v.engine.workers.SpawnAlways(v.saveWanted)
	}
}

// latest returns the newest dirty set, or nil. If an earlier one fails, so does that. The caller holds v.mu.
func (v *vnode) latest() *dirtySet { return cmp.Or(v.open, v.saving) }

// sync saves all of the vnode's work for a bystander.
func (v *vnode) sync(ctx context.Context) error {
	v.mu.Lock()
	pending := v.ask(v.latest())
	v.mu.Unlock()
	return v.finishSync(ctx, pending)
}

func (v *vnode) finishSync(ctx context.Context, pending pendingSave) error {
	if err := pending.wait(ctx); err != nil {
		return err
	}
	return v.commitCreation(ctx)
}

// saveWanted saves dirty sets in turn for as long as they are wanted. Callers that
// arrive during one save share the next.
func (v *vnode) saveWanted() {
	defer v.engine.vnodes.release(v)
	for s := v.freeze(); s != nil; s = v.freeze() {
		ctx := stages.With(s.ctx, &s.dirty.clock)
		reply, err := s.attempt(ctx)
		for failures := 1; err != nil && s.awaitRetry(err, failures); failures++ {
			reply, err = s.attempt(ctx)
		}
		v.conclude(s, reply, s.doubt.Outcome(err))
	}
}

// outlast is the save's metaclient.Outlast.
func (s *save) outlast(unknown error) (keep bool) {
	if keep = s.dirty.demanded() < saveplan.Writer; keep {
		s.vnode.setbacks.report(unknown)
		if s.deferred != nil { // the save may have taken the creation along
			s.deferred.outlast(unknown)
		}
	}
	return keep
}

// awaitRetry follows an attempt that has failed. It returns when the next is due, or false if the bytes are to be dropped.
func (s *save) awaitRetry(err error, failures int) bool {
	v, d := s.vnode, s.dirty
	if saveplan.LacksRoom(err) && d.demanded() < saveplan.Writer {
		// Others are about to be let in, and must find the mode that the file was given. If this fails, the next attempt takes the attributes along.
		_ = s.commitAttrsFirst(s.ctx)
	}
	v.mu.Lock()
	fate := saveplan.Judge(err, s.demand, d.demanded())
	if !slices.ContainsFunc(d.writers, func(h *writer) bool { return !h.closed && h.failed == nil }) {
		fate = saveplan.Drop // no close is to come that could succeed
	}
	if fate != saveplan.Keep {
		v.mu.Unlock()
		return fate == saveplan.Repeat
	}
	due := wait.NewNotifier()
	d.retry, d.refusal = v.engine.clock.AfterFunc(saveplan.RetryDelay(err, failures), due.Notify), err
	v.setbacks.report(err)
	v.mu.Unlock()
	if failures == 1 && !errors.Is(err, wire.Changed) {
		v.engine.log.Warn("a save is put off", "ino", v.ino, "error", err)
	}
	select {
	case <-due:
	case <-s.ctx.Done():
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	d.retry = nil
	return s.ctx.Err() == nil
}

// saveSoon follows a write to a shared vnode. Bytes that extend a file, as a running job's log
// does, are then saved with nobody asking. See journal/151-background-saves.md. The caller holds v.mu.
func (v *sharedFile) saveSoon(d *dirtySet) {
	if d.background != nil || !v.engine.savesInBackground() {
		return
	}
	d.background = v.engine.clock.AfterFunc(saveplan.BackgroundDelay(v.queued), func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		if d == v.open {
			v.demand(d, saveplan.Background)
		}
	})
}

// suitsBackground reports whether a timer may have the open dirty set saved just now. Bytes that overwrite
// others wait for their writer, so that a crash leaves the old contents. The caller holds v.mu.
func (v *sharedFile) suitsBackground(edits []*wire.Edit) bool {
	if !wire.OnlyExtends(edits, uint64(v.base.size())) {
		return false
	}
	if l := v.open.lease; l.isInRecord() {
		v.handOver(l)
		return work.IsClosed(l.fenced) // no end can be found
	}
	return true
}

// freeze takes the open dirty set for saving, or returns nil if it is not wanted.
func (v *vnode) freeze() *save {
	v.writing.Lock()
	defer v.writing.Unlock()
	v.mu.Lock()
	defer v.mu.Unlock()
	d := v.open
	if d == nil || d.state != dirtyWanted {
		v.saverRuns = false
		return nil
	}
	edits, buffers := d.layers.edits()
	if d.demanded() == saveplan.Background && !v.shared().suitsBackground(edits) {
		d.state, v.saverRuns = dirtyTaking, false
		return nil
	}
	v.saving, v.open, v.everSaved, d.state = d, nil, true, dirtyPreparing
	d.began = time.Now()
	close(d.frozen)
	for _, buf := range d.buffers {
		buf.Seal()
	}
	s := &save{
		ctx: d.context(v.engine.workers.Context()), vnode: v, dirty: d, author: d.writers[len(d.writers)-1],
		edits: edits, buffers: buffers,
	}
	v.kind.beginSave(s)
	return s
}

// conclude replaces the dirty set that was being saved with its outcome.
func (v *vnode) conclude(s *save, reply *wire.Reply, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.saving = nil
	v.kind.endSave(s, reply, err)
	if err != nil {
		if !errors.Is(err, wire.Changed) && !s.dirty.withdrawn {
			v.engine.log.Warn("a save failed", "ino", v.ino, "error", err)
		}
		v.moves++
		v.kind.dropped(s.dirty, err)
		v.failOpen(err)
	} else {
		s.takeReply(reply)
	}
	s.dirty.finish(err)
	if !v.private {
		v.engine.router.Leases().ForgetUnseen(v.ino)
	}
}
