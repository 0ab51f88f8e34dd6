package files

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// maxRounds bounds how often one save is amended and sent again.
const maxRounds = 8

// flush returns nil once all that this handle has written has been saved, whoever's save took
// it along. If the file's only writer is closing, its save also ends the lease.
func (h *Handle) flush(ctx context.Context, closing bool) error {
	if err := h.joinGathered(ctx); err != nil {
		return err
	}
	v := h.vnode
	v.mu.Lock()
	v.forfeitLocks()
	h.flushed = h.flushed || closing
	d, err := h.last, h.failed
	if err == nil && d != nil {
		if closing && d == v.open && d.lease != nil && len(v.writers) <= 1 {
			d.lease.state = leaseEnded
		}
		v.want(d)
	}
	deferred := v.deferred // read with h.failed, which is where its failure goes once it is decided
	v.mu.Unlock()
	if err == nil {
		err = d.outcome(ctx)
		h.noteUnawaited(d)
	}
	if deferred != nil {
		_, made := deferred.Wait(ctx)
		err = cmp.Or(err, made)
	}
	if err != nil {
		v.mu.Lock()
		h.reported = h.failed != nil
		v.mu.Unlock()
	}
	return err
}

// Save saves the work of every handle of the vnode.
func (h *Handle) Save(ctx context.Context) error {
	if err := h.joinGathered(ctx); err != nil {
		return err
	}
	if err := h.vnode.sync(ctx); err != nil {
		return cmp.Or(h.flush(ctx, false), err)
	}
	return h.flush(ctx, false)
}

func (h *Handle) hasUnreportedFailure() bool { return h.failed != nil && !h.reported }

// SaveBeforeChange saves what this client has written to a file, ahead of a change to its
// names or attributes. It fails if written bytes have been lost and their writer has yet
// to hear of it: a rename would then publish half a file.
func (e *Engine) SaveBeforeChange(ctx context.Context, ino uint64) error {
	v := e.vnodes.find(ino)
	if v == nil {
		return nil
	}
	if err := v.sync(ctx); err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, h := range v.writers {
		if h.hasUnreportedFailure() {
			return h.failed
		}
	}
	return nil
}

func (v *vnode) sync(ctx context.Context) error {
	v.mu.Lock()
	d := cmp.Or(v.open, v.saving) // if the earlier one fails, so does the later
	if d != nil {
		v.want(d)
	}
	v.mu.Unlock()
	if err := d.outcome(ctx); err != nil {
		return err
	}
	return v.commitCreation(ctx)
}

func (d *dirtySet) outcome(ctx context.Context) error {
	if d == nil {
		return nil
	}
	if !isClosed(d.done) {
		if err := await(ctx, d.done); err != nil {
			if d.unawaited != nil {
				d.unawaited()
			}
			return err
		}
	}
	return d.err
}

// want asks for a dirty set to be saved, if it is still open.
func (v *vnode) want(d *dirtySet) {
	if d != v.open {
		return
	}
	d.state = dirtyWanted
	if v.saverRuns {
		return
	}
	v.saverRuns = v.engine.vnodes.retain(v) // unless its last user has left
	if v.saverRuns {
		v.engine.workers.spawn(v.saveWanted)
	}
}

// saveWanted saves dirty sets in turn for as long as they are wanted. Callers that
// arrive during one save share the next.
func (v *vnode) saveWanted() {
	defer v.engine.vnodes.release(v)
	for s := v.freeze(); s != nil; s = v.freeze() {
		reply, err := s.commit(stages.With(s.ctx, &s.dirty.clock))
		v.conclude(s, reply, err)
	}
}

// save is a dirty set on its way to being committed.
type save struct {
	ctx     context.Context // ends if it is withdrawn
	vnode   *vnode
	dirty   *dirtySet
	author  *Handle
	edits   []*wire.Edit
	buffers []*writeBuffer // that the edits use
	// deferred is the file's creation, if that was undecided when the save began.
	deferred *Creation
	lease    *wire.RangeLease // nil for a private vnode's, unless that merges pages
	term     metaclient.Term  // of the last request

	hurried bool // the last request did not wait for the stores
	refused bool // the primary had no room for its bytes, or no receipts for them in time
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
	v.saving, v.open, v.everSaved, d.state = d, nil, true, dirtyPreparing
	close(d.frozen)
	for _, buf := range d.buffers {
		buf.seal(bufferSealed)
	}
	s := &save{vnode: v, dirty: d, author: d.writers[len(d.writers)-1], deferred: v.deferred, lease: d.mapping}
	s.ctx = d.context(v.engine.workers.ctx)
	s.edits, s.buffers = d.layers.edits()
	if l := d.lease; l != nil {
		s.lease = &wire.RangeLease{Id: l.ID(), First: d.beginsLease, Whole: d.beginsLease && v.seemsAlone(), Last: l.state == leaseEnded}
	}
	if d.guarded {
		v.base.guard(s.edits)
	}
	return s
}

// conclude replaces the dirty set that was being saved with its outcome.
func (v *vnode) conclude(s *save, reply *wire.Reply, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.saving = nil
	s.concludeLease(reply, err)
	if err != nil {
		if !errors.Is(err, wire.Changed) && !s.dirty.withdrawn {
			v.engine.log.Warn("a save failed", "ino", v.ino, "error", err)
		}
		v.moves++
		v.noteLoss(s.dirty, err)
		v.failOpen(err)
	} else {
		s.dirty.made = reply.Made
		for _, writer := range s.dirty.writers {
			writer.noteSaved()
		}
		if len(s.buffers) > 0 { // any other save may have changed nothing, and so checked nothing
			v.confirmed, v.copiesInDoubt = confirmationIn(reply), false
		}
		if !v.private && reply.Attr.GetSize() == 0 && s.dirty.truncates() {
			v.engine.losses.supersede(v.ino)
		}
		// Only a save of bytes is sure to make a generation. After any other, the next one may be another's.
		if reply.Attr.GetGeneration() != v.base.generation()+1 || v.base.unsure || reply.Made != nil || len(s.buffers) == 0 {
			v.moves++
		}
		if v.creation != nil {
			v.creation = nil
			s.author.access.bind(reply)
		}
		v.adopt(s.author.access.amend(reply).askedAt(time.Now())) // the base cannot be newer
	}
	s.dirty.finish(err)
	v.forgetUnseen()
}

func (s *save) concludeLease(reply *wire.Reply, err error) {
	l := s.dirty.lease
	switch {
	case l == nil:
		return
	case err != nil:
		l.state = leaseEnded
		return
	case s.lease.Last:
		l.Forget()
	case s.lease.First, reply.Leased == nil: // otherwise a request for more may have overtaken this
		l.confirm(s.term, reply.Leased)
	}
	if s.lease.First {
		close(l.begun)
	}
}

// commit brings the buffers to the stores and the edits to the primary. A round
// that ends in one of the errors handled here has changed nothing.
func (s *save) commit(ctx context.Context) (reply *wire.Reply, err error) {
	var doubt metaclient.Doubt
	defer func() { err = doubt.Outcome(err) }()
	for round := range maxRounds {
		var uploads []*upload
		reply, uploads, err = s.round(ctx)
		doubt.Note(err)
		switch {
		case errors.Is(err, wire.SessionExpired), errors.Is(err, wire.LocksExpired):
		case errors.Is(err, wire.NeedsCopy) && s.hurried:
			s.refused = true
		case errors.Is(err, wire.NeedsCopy), errors.Is(err, wire.NeedsRepair):
			// The pause also lets news of a change of mode arrive.
			if !wait.Sleep(ctx, 10*time.Millisecond<<round) {
				return nil, interrupted(ctx)
			}
			if errors.Is(err, wire.NeedsCopy) {
				s.topUp(uploads)
			}
		default:
			return reply, err
		}
	}
	return nil, err
}

func (s *save) round(ctx context.Context) (*wire.Reply, []*upload, error) {
	v, e := s.vnode, s.vnode.engine
	if err := e.router.Writable(); err != nil {
		return nil, nil, err
	}
	session, err := e.router.Session(ctx)
	if err != nil {
		return nil, nil, err
	}
	uploads, err := s.prepareUploads(ctx, session)
	if err != nil {
		return nil, nil, err
	}
	req, err := s.request(session, uploads)
	if err != nil {
		return nil, nil, err
	}
	reply, err := s.send(ctx, req)
	if err != nil {
		v.mu.Lock()
		s.dirty.state = dirtyPreparing
		v.mu.Unlock()
	}
	return reply, uploads, err
}

// send commits the save. What has been answered already goes with it, or else ahead of it.
func (s *save) send(ctx context.Context, req *wire.Request) (*wire.Reply, error) {
	body := req.GetSave()
	reply, err := s.sendTogether(ctx, req)
	if !errors.Is(err, metaclient.ErrBacklog) {
		return reply, err
	}
	if err := s.commitAttrsFirst(ctx); err != nil {
		return nil, err
	}
	req.Op, body.IfCtime = &wire.Request_Save{Save: body}, nil
	s.dirty.attrs.addTo(body, true)
	return s.sendTogether(ctx, req)
}

// sendTogether commits the save, and with it the file's creation if that has waited for this.
func (s *save) sendTogether(ctx context.Context, req *wire.Request) (*wire.Reply, error) {
	router := s.vnode.engine.router
	if s.deferred == nil {
		return router.Do(ctx, req)
	}
	if both := s.deferred.joinSave(req.GetSave()); both != nil {
		req.Op = &wire.Request_Create{Create: both}
		s.deferred.beginTerm()
		reply, err := router.Do(ctx, req)
		if err == nil {
			s.deferred.decide(reply, nil)
		} else {
			s.deferred.leaveSave()
		}
		if errors.Is(err, wire.Exists) || errors.Is(err, wire.AccessDenied) || errors.Is(err, wire.NotFound) {
			_, made := s.deferred.Wait(ctx) // which says it better
			err = cmp.Or(made, err)
		}
		return reply, err
	}
	if _, err := s.deferred.Wait(ctx); err != nil {
		return nil, err
	}
	req.GetSave().File, req.GetSave().Grant = s.author.access.ref(), s.author.access.held()
	s.dirty.attrs.addTo(req.GetSave(), true)
	return router.Do(ctx, req)
}

// prepareUploads makes the buffers ready to be committed under the given session. Unless the
// save can be hurried, it waits until they are on the stores.
func (s *save) prepareUploads(ctx context.Context, session *metaclient.Session) ([]*upload, error) {
	v, e := s.vnode, s.vnode.engine
	v.mu.Lock()
	v.numberFor(session)
	t := v.target(s.author)
	v.mu.Unlock()

	small := s.hurry(session, t)
	s.hurried = small != nil
	if small.GetInline() == nil {
		if err := s.commitAttrsFirst(ctx); err != nil {
			return nil, err
		}
	}
	if s.hurried {
		return []*upload{{result: small}}, nil
	}
	uploads := make([]*upload, len(s.buffers))
	for i, buf := range s.buffers {
		uploads[i] = e.uploads.uploading(buf, t)
	}
	for _, u := range uploads {
		if err := e.uploads.finished(ctx, u); err != nil {
			return nil, err
		}
		if u.session != session {
			return nil, wire.SessionExpired
		}
	}
	for i, buf := range s.buffers { // the first may have been moved during the wait for the last
		uploads[i] = buf.latest(uploads[i])
	}
	return uploads, nil
}

// hurry returns an upload that can be named in a request at once, or nil. Its bytes either go inline
// in the request, or are on their way to the stores, which send the primary their receipts.
func (s *save) hurry(session *metaclient.Session, t target) *wire.Upload {
	if len(s.buffers) != 1 || s.refused {
		return nil
	}
	e, buf := s.vnode.engine, s.buffers[0]
	if small := buf.offer(session, e.router.InlineLimit()); small != nil {
		return small
	}
	// Later changes may pass a save that waits for receipts. A shared vnode holds those back
	// by itself, but the caller of a private one may give up, and save something newer.
	// Beside the primary there is no time to gain: the receipts pass the client on their way.
	if s.vnode.private || e.router.Sites() != wire.BothSites || !e.router.PrimaryIsFar() {
		return nil
	}
	small := buf.offer(session, storeclient.SmallBlob)
	if small != nil {
		small.Inline, small.ReceiptsFollow = nil, true
		e.uploads.uploadBesideSave(buf, t)
	}
	return small
}

// request builds the commit. It is bound to the lock epoch, so that the primary
// refuses it if locks have been lost that the client does not yet know of.
func (s *save) request(session *metaclient.Session, uploads []*upload) (*wire.Request, error) {
	v, d := s.vnode, s.dirty
	v.mu.Lock()
	defer v.mu.Unlock()
	epoch := session.LockEpoch()
	v.forfeitLocks()
	if d.lost || d.unguarded() || v.private && v.engine.CheckLocks(v.ino) != nil {
		return nil, errLocksLost
	}
	d.state = dirtySent
	// Any other vnode can fetch the layout when it comes to read.
	pinned := v.private && s.author.flags.Read
	body := &wire.Save{Edits: s.edits, Brief: !pinned, Lease: s.lease, KeepMtime: d.keepsMtime}
	d.attrs.addTo(body, s.deferred == nil)
	s.term = v.engine.router.BeginTerm()
	for _, u := range uploads {
		body.Uploads = append(body.Uploads, u.result)
	}
	req := &wire.Request{Session: session.ID(), LockEpoch: epoch.Number, Caller: s.author.access.caller, Expect: d.expect}
	if v.creation != nil {
		req.Op = &wire.Request_Create{Create: v.creation.request(v.ino, body)}
	} else {
		body.File, body.Grant = s.author.access.ref(), s.author.access.held()
		req.Op = &wire.Request_Save{Save: body}
	}
	return req, nil
}

// topUp starts more copies of the uploads that were made for another mode. If
// none was, a store has lost one of them, and there is no telling which.
func (s *save) topUp(uploads []*upload) {
	v, e := s.vnode, s.vnode.engine
	v.mu.Lock()
	t := v.target(s.author)
	v.mu.Unlock()
	sites := e.router.Sites()
	outdated := func(u *upload) bool { return u.sites != sites }
	some := slices.ContainsFunc(uploads, outdated)
	for i, u := range uploads {
		if !some || outdated(u) {
			e.uploads.topUp(s.buffers[i], t, u)
		}
	}
}
