package files

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/client/files/saveplan"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A sharedFile is a file as all of a mount's handles see it. It follows other machines' saves, buffers edits
// only under a range lease (lease.go), and may be saved with no writer asking (saver.go).
// Its fields are guarded by vnode.mu.
type sharedFile struct {
	vnode
	deferred *Creation // of a file that was made under a hold, until that is decided

	lease    *lease
	leasing  chan struct{} // nil unless a call is asking for more of a lease; closed when it is done
	recalled time.Time     // when a lease last was
	statted  bool          // a stat has had to save its appends
	queued   time.Duration // how long its last save waited at the primary
}

func (v *sharedFile) arrive(ctx context.Context, _ *reader, s openReply) error {
	return v.catchUp(ctx, s)
}

func (v *sharedFile) relocated(ctx context.Context, s openReply) error { return v.catchUp(ctx, s) }

// mustRefresh holds once a newer generation has been heard of. That may be
// the file's own save, as yet unanswered, but only the answer can tell.
func (v *sharedFile) mustRefresh() (must, mayBeGivenUp bool) {
	if v.hasUncheckedBase() {
		return true, true
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	mayBeGivenUp = v.engine.leaptSince(v.epoch)
	return mayBeGivenUp || v.newest > v.base.generation(), mayBeGivenUp
}

func (v *sharedFile) admit(e edit) error {
	switch {
	case e.granted != nil && e.granted.state != leaseEnded, v.lease.allows(e.need):
	case e.appends && v.lease.isInRecord():
		v.handOver(v.lease)
	default:
		return errNotLeased
	}
	return nil
}

func (v *sharedFile) edited(d *dirtySet, e edit) {
	l := v.lease
	d.continuesRecord = d.continuesRecord || e.appends && l.fence != nil && l.inRecord != d
	l.fence, l.inRecord = e.fence, d
	v.saveSoon(d)
}

func (v *sharedFile) resize(ctx context.Context, h *writer, record func(*dirtySet, []piece)) error {
	if err := v.clearForResize(ctx, h); err != nil {
		return err
	}
	var dirty *dirtySet
	err := v.edit(ctx, h, edit{need: everything, record: func(d *dirtySet, pieces []piece) {
		dirty = d
		record(d, pieces)
	}})
	if err != nil {
		return err
	}
	if err = h.flush(ctx, false); err != nil && ctx.Err() != nil {
		v.withdrawResize(dirty)
	}
	return err
}

// clearForResize saves the bytes that a change of size could not take along, or that another handle wrote: a failure
// of the change must not drop those. But bytes that have no room are dropped, since the change may be meant to make some.
func (v *sharedFile) clearForResize(ctx context.Context, h *writer) error {
	v.mu.Lock()
	d := v.latest()
	if d == nil || v.saving == nil && v.lease.allows(everything) && slices.Equal(d.writers, []*writer{h}) {
		v.mu.Unlock()
		return nil
	}
	pending := v.ask(d)
	v.mu.Unlock()
	err := pending.waitFor(ctx, d.done)
	if !saveplan.LacksRoom(err) {
		return err
	}
	v.mu.Lock()
	v.want(d)
	v.mu.Unlock()
	return work.Await(ctx, d.done)
}

func (v *sharedFile) making() (*creation, *Creation) { return nil, v.deferred }

func (v *sharedFile) beginSave(s *save) {
	d := s.dirty
	s.lease = &wire.RangeLease{Id: d.lease.ID(), First: d.beginsLease, Whole: d.beginsLease && v.seemsAlone(), Last: d.lease.state == leaseEnded}
	s.lease.ContinuesRecord = d.continuesRecord
	s.deferred, s.ctx = v.deferred, metaclient.WithOutlast(s.ctx, s.outlast)
}

// addressSave asks for no layout, which can be fetched when someone comes to read.
func (v *sharedFile) addressSave(s *save, _ *wire.Request, body *wire.Save) error {
	body.Brief = true
	s.dirty.attrs.addTo(body, s.deferred == nil)
	return nil
}

func (v *sharedFile) endSave(s *save, reply *wire.Reply, err error) {
	d, l, e := s.dirty, s.dirty.lease, v.engine
	switch {
	case err != nil:
		l.state = leaseEnded
		return
	case s.lease.Last:
		l.Forget()
	case reply.Leased == nil && l.isInRecord(): // it has lapsed, but only it can show whether the record is still whole
		l.term = metaclient.Term{}
		v.handOver(l)
	case s.lease.First, reply.Leased == nil: // otherwise a request for more may have overtaken this
		l.confirm(s.term, reply.Leased)
	}
	if s.lease.First {
		close(l.begun)
	}
	for _, h := range d.writers { // see noteGivenUp
		h.savedIn = cmp.Or(h.savedIn, e.router.Epoch())
	}
	v.queued = time.Duration(reply.SequencedIn - reply.AwaitedReceipts)
	e.primaryClock.note(reply, s.asked, e.clock.Now())
	if reply.Attr.GetSize() == 0 && d.truncates() {
		e.losses.Supersede(v.ino)
	}
}

// dropped remembers a loss. A dirty set with only a truncation or the like had a caller waiting.
func (v *sharedFile) dropped(d *dirtySet, err error) {
	if len(d.buffers) > 0 || d.attrs != nil {
		var only *uint32
		if errors.Is(err, wire.Unauthorized) { // nobody else vouches for the work of a user who is no longer admitted
			only = new(d.writers[0].user())
		}
		v.engine.losses.AddFor(only, v.ino, err)
		d.under.NoteDropped(err)
	}
}

func (v *sharedFile) loss(h *Handle, fsync bool) error {
	switch losses := v.engine.losses; {
	case losses.Spares(h.user(), v.ino):
		return nil
	case fsync:
		return losses.Report(v.ino, &h.losses)
	default:
		return losses.Since(v.ino, &h.losses)
	}
}

// callerLeft lists the save until it ends, for its user's next unlock to wait for.
func (v *sharedFile) callerLeft(h *writer, d *dirtySet) {
	e := v.engine
	if _, listed := e.unawaited.LoadOrStore(d, h.user()); !listed {
		e.workers.SpawnAlways(func() {
			_ = work.Await(e.workers.Context(), d.done) // or the Engine is closing
			e.unawaited.Delete(d)
		})
	}
}

func (v *sharedFile) abandoned() {
	v.layoutWatch.stop()
	v.engine.router.Leases().ForgetUnseen(v.ino)
	if l := v.lease; l != nil {
		l.state = leaseEnded
		l.End()
	}
}

// Its lease keeps every save in order, and its saves need no preparing.

func (v *sharedFile) withdrawSaves()                            {}
func (v *sharedFile) beforeSave(context.Context, *writer) error { return nil }
func (v *sharedFile) afterSave(context.Context, *reader)        {}
