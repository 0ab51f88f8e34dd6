package files

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files/locks"
	"github.com/twinfs/twinfs/internal/client/files/saveplan"
	"github.com/twinfs/twinfs/internal/client/files/unsaved"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// flush returns nil once all that this handle has written has been saved, whoever's save took
// it along. If the file's only writer is closing, its save also ends the lease, unless it has
// written since an earlier close. Its descriptor then has copies, as a job's log has in each child.
func (h *writer) flush(ctx context.Context, closing bool) error {
	if err := h.vnode.kind.beforeSave(ctx, h); err != nil {
		return err
	}
	v := h.vnode
	v.mu.Lock()
	v.forfeitLocks()
	h.flushed = h.flushed || closing
	d, err := h.last, h.failed
	_, deferred := v.kind.making() // read with h.failed, which is where its failure goes once it is decided
	if deferred != nil && h == &deferred.handle.writer {
		deferred.wanted.Store(true)
	}
	if err == nil && d != nil {
		if closing && d == v.open && d.lease != nil && len(v.writers) <= 1 && !d.lease.isInRecord() && !h.closedWork {
			d.lease.state = leaseEnded
		}
		h.closedWork = h.closedWork || closing
		v.want(d)
	}
	v.mu.Unlock()
	if err == nil {
		err = d.outcome(ctx)
		if d != nil && !work.IsClosed(d.done) {
			v.kind.callerLeft(h, d)
		}
	}
	if deferred != nil {
		_, made := deferred.Wait(ctx)
		err = cmp.Or(err, made)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if err != nil {
		h.reported = h.failed != nil
	} else if d != nil {
		v.unfinished = false
	}
	return err
}

// Save saves the work of every handle of the vnode.
func (h *writer) Save(ctx context.Context) error {
	if err := h.vnode.kind.beforeSave(ctx, h); err != nil {
		return err
	}
	v := h.vnode
	v.mu.Lock()
	v.want(h.last)
	all, anothers := v.ask(v.latest()), h.othersWork() != nil
	v.mu.Unlock()
	return cmp.Or(h.flush(ctx, false), unlessTurnedAway(anothers, all.wait(ctx)))
}

func (h *writer) hasUnreportedFailure() bool { return h.failed != nil && !h.reported }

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

func (d *dirtySet) outcome(ctx context.Context) error {
	if d == nil {
		return nil
	}
	if !work.IsClosed(d.done) {
		if err := work.Await(ctx, d.done); err != nil {
			return err
		}
	}
	return d.err
}

// save is a dirty set on its way to being committed.
type save struct {
	ctx     context.Context // ends if it is withdrawn
	vnode   *vnode
	dirty   *dirtySet
	author  *writer
	edits   []*wire.Edit
	buffers []*unsaved.Buffer // that the edits use
	// deferred is the file's creation, if that was undecided when the save began.
	deferred *Creation
	lease    *wire.RangeLease // nil for a private vnode's, unless that merges pages

	demand     saveplan.Demand // when the present attempt began
	term       metaclient.Term // of the last request
	asked      time.Time       // likewise
	asksStores bool            // likewise
	doubt      metaclient.Doubt
	// tried says that a round has begun. A later one could meet, at the primary, the receipt of a store that has long since died.
	tried bool
}

// takeReply moves the vnode to what the save has made. The caller holds vnode.mu.
func (s *save) takeReply(reply *wire.Reply) {
	v, d := s.vnode, s.dirty
	d.made = reply.Made
	v.unfinished = d.demanded() < saveplan.Writer
	switch {
	case len(s.buffers) == 0: // it may have changed nothing, and so checked nothing
	case s.demand == saveplan.Background || v.unfinished || v.unasked != 0 && !s.asksStores:
		v.unasked = reply.Attr.GetGeneration()
	default:
		v.confirmed, v.copiesInDoubt, v.unasked = confirmationIn(reply, v.engine.clock.Now()), false, 0
	}
	// Only a save of bytes is sure to make a generation. After any other, the next one may be another's.
	if reply.Attr.GetGeneration() != v.base.generation()+1 || v.base.unsure || reply.Made != nil || len(s.buffers) == 0 {
		v.moves++
	}
	v.adopt(openReplyOf(reply, 0).askedAt(v.engine.clock.Now())) // the base cannot be newer
}

// attempt brings the buffers to the stores and the edits to the primary, in as many rounds as saveplan asks for.
func (s *save) attempt(ctx context.Context) (*wire.Reply, error) {
	s.demand = s.dirty.demanded()
	s.vnode.engine.crowd.Enter()
	defer s.vnode.engine.crowd.Leave()
	var history saveplan.History
	for {
		facts, began := s.facts(), s.vnode.engine.clock.Now()
		plan := saveplan.Make(facts, history)
		s.tried = true
		reply, uploads, err := s.round(ctx, plan)
		s.doubt.Note(err)
		if facts.IsMiddling() && !errors.Is(err, metaclient.ErrBacklog) {
			s.vnode.engine.pace.Note(began, s.vnode.engine.clock.Now(), err)
		}
		if creations, is := errors.AsType[*setback](err); is { // whether the bytes are kept too has yet to be judged
			err = creations.cause
		}
		err = metaclient.Refusal(err)
		var step saveplan.Step
		if step, history = saveplan.Next(plan, history, s.demand, err); !step.Again {
			return reply, err
		}
		if step.Pause > 0 && !wait.Sleep(ctx, step.Pause) {
			return nil, work.Interrupted(ctx)
		}
		if step.TopUp {
			s.vnode.engine.buffers.TopUp(ctx, s.target(), s.buffers, uploads)
		}
	}
}

// isCrowded gives saveplan.Facts.Crowded.
func (e *Engine) isCrowded() bool { return e.crowd.Crowded() && e.router.IsAtFarSite() }

func (s *save) facts() saveplan.Facts {
	router := s.vnode.engine.router
	f := saveplan.Facts{
		Buffers: len(s.buffers), Attrs: s.dirty.attrs != nil, Crowded: s.vnode.engine.isCrowded(),
		InlineLimit: router.InlineLimit(), BothSites: router.Sites() == wire.BothSites, Protocol8: s.vnode.engine.dialer.Retired(),
	}
	if len(s.buffers) == 1 {
		f.Unsent = s.buffers[0].Unsent()
	}
	for _, buf := range s.buffers {
		if !s.tried || f.Unsent > 0 {
			f.Nameable = max(f.Nameable, buf.Nameable())
		}
	}
	if f.Nameable > 0 && (f.Unsent == 0 || f.Unsent > f.InlineLimit) { // asking takes the router's lock
		f.PrimaryFar, _ = router.WherePrimaryIs()
		f.MiddlingLimit = s.middlingLimit()
	}
	return f
}

// round carries out one plan.
func (s *save) round(ctx context.Context, plan saveplan.Plan) (*wire.Reply, []*unsaved.Upload, error) {
	v, e := s.vnode, s.vnode.engine
	if err := e.router.Writable(); err != nil {
		return nil, nil, err
	}
	session, err := e.router.Session(ctx)
	if err != nil {
		return nil, nil, err
	}
	named, uploads, err := s.prepareUploads(ctx, session, plan)
	if err != nil {
		return nil, nil, err
	}
	req, err := s.request(session, named)
	if err != nil {
		return nil, nil, err
	}
	reply, err := s.sendTogether(ctx, req)
	if err != nil {
		v.mu.Lock()
		s.dirty.state = dirtyPreparing
		v.mu.Unlock()
	}
	return reply, uploads, err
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

// prepareUploads makes the buffers ready to be committed under the given session. It returns
// what the request is to say of them, and the uploads that it has waited for.
func (s *save) prepareUploads(ctx context.Context, session *metaclient.Session, plan saveplan.Plan) ([]*wire.Upload, []*unsaved.Upload, error) {
	v := s.vnode
	v.mu.Lock()
	if put, _ := v.kind.making(); put != nil && !session.Numbered(v.ino) {
		v.ino = session.NewIno() // a new file's number must be of the session that makes it
	}
	t := v.target(s.author)
	v.mu.Unlock()

	if plan.Route == saveplan.Named {
		for _, buf := range s.buffers {
			buf.UploadToBeNamed(session, t)
		}
	}
	if plan.AttrsFirst {
		if err := s.commitAttrsFirst(ctx); err != nil {
			return nil, nil, err
		}
	}
	if plan.Route == saveplan.Inline {
		inline, err := s.buffers[0].Offer(session)
		return []*wire.Upload{inline}, nil, err
	}
	attrsSent := s.commitAttrsIfSlow(ctx)
	if plan.Route == saveplan.Named {
		named, err := unsaved.Name(ctx, session, t, s.buffers)
		return named, nil, cmp.Or(attrsSent(), err)
	}
	uploads, err := unsaved.Await(ctx, session, t, s.buffers)
	return unsaved.Results(uploads), uploads, cmp.Or(attrsSent(), err)
}

// request builds the commit. It is bound to the lock epoch, so that the primary
// refuses it if locks have been lost that the client does not yet know of.
func (s *save) request(session *metaclient.Session, uploads []*wire.Upload) (*wire.Request, error) {
	v, d := s.vnode, s.dirty
	v.mu.Lock()
	defer v.mu.Unlock()
	epoch := session.LockEpoch()
	v.forfeitLocks()
	if d.lost || d.unguarded() {
		return nil, locks.ErrLost
	}
	body := &wire.Save{Uploads: uploads, Edits: s.edits, Lease: s.lease, KeepMtime: d.keepsMtime}
	if err := cutInline(body, session); err != nil {
		return nil, err
	}
	body.Background, body.Continues = s.demand == saveplan.Background, v.unfinished
	s.asksStores = v.unasked != 0 && len(uploads) > 0 && d.demanded() == saveplan.Writer
	body.AskStores = s.asksStores
	body.ShownMtime, body.ShownCtime = cmp.Or(d.shown.mtime, v.timeOfWrite(d)), d.shown.ctime
	s.term, s.asked = v.engine.router.BeginTerm(), v.engine.clock.Now()
	req := &wire.Request{Session: session.ID(), LockEpoch: epoch.Number, Caller: s.author.access.caller, Expect: d.expect}
	body.File, body.Grant, req.Op = s.author.access.ref(), s.author.access.held(), &wire.Request_Save{Save: body}
	if err := v.kind.addressSave(s, req, body); err != nil {
		return nil, err
	}
	d.state = dirtySent
	return req, nil
}

func (s *save) target() unsaved.Target {
	s.vnode.mu.Lock()
	defer s.vnode.mu.Unlock()
	return s.vnode.target(s.author)
}
