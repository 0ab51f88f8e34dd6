package files

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/client/files/saveplan"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// deferFor is how long a file that was made under a hold, or a change to its attributes, may wait
// for its first save to commit it. It bounds what a fault can catch uncommitted, and is far longer than the
// life of the small files that gain by it.
const deferFor = 100 * time.Millisecond

// creationState is how far a new file has got:
//
//	unsent ──▶ sentAlone ──────▶ decided
//	  ▲  └───▶ sentWithSave ──▶────┘
//	  └─── the save fails ─┘
//
// A deferred creation that was sent alone is also unsent again after a setback.
type creationState int

const (
	unsent creationState = iota
	sentAlone
	sentWithSave
	decided
)

// A Creation is the making of an empty regular file, which has its number before it is
// committed. So a mount can answer the kernel, and free the directory's lock, and let the
// program's open wait for the commit. Under a hold on the directory even that need not wait.
type Creation struct {
	engine  *Engine
	session *metaclient.Session
	caller  *wire.Caller
	create  *wire.Create
	under   Guards
	job     leases.Job
	attr    *wire.Attr // as it is expected to be
	handle  *Handle    // nil unless it has been deferred
	timer   Timer
	lease   *lease // on the whole file
	// withdraw is nil if it has been deferred, since its caller has then been answered.
	withdraw context.CancelFunc

	mu       sync.Mutex // comes before vnode.mu
	state    creationState
	failures int // of the attempts that it has been kept after
	doubt    metaclient.Doubt

	// A deferred creation is kept when it fails, as its file's bytes are (saver.go), until its maker has wanted it.
	wanted   atomic.Bool
	setbacks setbacks

	done  chan struct{} // closed when it is decided, after the next three are set
	reply *wire.Reply
	asked time.Time
	err   error
}

// Make begins to create a file, whose name must be free. If it is for a plain open to write,
// with the given flags, the creation may be deferred. Open or Abandon must follow.
func (e *Engine) Make(ctx context.Context, caller *wire.Caller, n NewFile, plain *Flags) (*Creation, error) {
	if err := cmp.Or(e.router.AwaitWritable(ctx), e.vnodes.checkRoom(caller)); err != nil {
		return nil, err
	}
	session, err := e.router.Session(ctx)
	if err != nil {
		return nil, err
	}
	c := &Creation{engine: e, session: session, caller: caller, under: n.Under, job: leases.JobOf(ctx), done: make(chan struct{}), asked: e.clock.Now()}
	c.create = &wire.Create{
		Dir: n.Dir, Name: n.Name, Ino: session.NewIno(), Mode: syscall.S_IFREG | n.Mode&0o7777, Umask: n.Umask, Exclusive: true,
	}
	c.lease = e.newFileLease(c.create.Ino)
	c.create.RangeLease = c.lease.ID()
	c.mu.Lock() // it can be sent as soon as the leases know of it
	defer c.mu.Unlock()
	if example := e.router.Leases().BeginCreate(caller, c.create, c, plain != nil && plain.Write); example != nil {
		c.openDeferred(example, *plain)
		return c, nil
	}
	c.expect(&wire.Attr{Mode: c.create.Mode &^ (n.Umask & 0o777), Uid: caller.GetUid(), Gid: caller.GetGid()})
	c.state, c.lease.term = sentAlone, e.router.BeginTerm()
	wanted, withdraw := context.WithCancel(e.workers.Context())
	c.withdraw = withdraw
	e.workers.SpawnAlways(func() {
		defer withdraw()
		c.decide(e.router.Leases().Create(c.under.Bind(c.job.Bind(wanted)), session, caller, c.create))
	})
	return c, nil
}

func (c *Creation) expect(like *wire.Attr) {
	now, _ := c.engine.primaryClock.at(c.engine.clock.Now())
	c.attr = &wire.Attr{
		Ino: c.create.Ino, Mode: like.Mode, Uid: like.Uid, Gid: like.Gid, HasXattrs: like.HasXattrs,
		Nlink: 1, Atime: now, Mtime: now, Ctime: now,
	}
}

// openDeferred opens the file before it exists, as a hold allows.
func (c *Creation) openDeferred(example *wire.Attr, f Flags) {
	e := c.engine
	c.expect(example)
	c.create.ShownTime = c.attr.Ctime
	c.create.Answered = true
	v := e.vnodes.acquire(c.create.Ino, false).shared()
	e.vnodes.retain(&v.vnode)                   // for the creation itself
	_ = e.vnodes.open(&v.vnode, c.caller, true) // which cannot fail
	c.handle = v.newHandle(e.newAccess(c.caller, true), f)
	c.handle.created, c.handle.made, c.handle.losses = true, c, e.losses.Mark()
	c.handle.access.bind(&wire.Reply{Attr: c.attr, Grant: c.session.Grant()})
	v.mu.Lock()
	defer v.mu.Unlock()
	v.deferred, v.writers, v.base = c, []*writer{&c.handle.writer}, base{attr: c.attr, adopted: c.asked}
	v.users.add(c.handle)
	c.lease.state = leaseUnsent
	v.setLease(c.lease)
	c.timer = c.engine.clock.AfterFunc(deferFor, func() { c.Send() })
}

// Attr returns what the file is expected to be like.
func (c *Creation) Attr() *wire.Attr { return c.attr }

// Deferred reports whether the file can be opened before it is committed.
func (c *Creation) Deferred() bool { return c.handle != nil }

// Send implements leases.Work. It does not wait for the file's bytes, which
// may have to queue for the link.
func (c *Creation) Send() leases.Attempt {
	return leases.Attempt{Done: c.done, SetBack: c.send().happened}
}

// send returns the creation's next setback.
func (c *Creation) send() *setback {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state == unsent {
		c.state = sentAlone
		c.engine.workers.SpawnAlways(c.attempt)
	}
	return c.setbacks.next()
}

// attempt sends a deferred creation by itself.
func (c *Creation) attempt() {
	c.beginTerm()
	ctx := c.under.Bind(metaclient.WithOutlast(c.job.Bind(c.engine.workers.Context()), c.outlast))
	reply, err := c.engine.router.Do(ctx, &wire.Request{Caller: c.caller, Op: &wire.Request_Create{Create: c.create}})
	if c.doubt.Note(err); err == nil || !c.keep(metaclient.Refusal(err)) {
		c.decide(reply, c.doubt.Outcome(err))
	}
}

// outlast is the metaclient.Outlast of a deferred creation. Those who wait have sent nothing of their own, so they are told of no doubt.
func (c *Creation) outlast(unknown error) (keep bool) {
	if keep = !c.wanted.Load(); keep {
		c.setbacks.report(wire.Errorf(wire.ReadOnly, "the file has yet to be made: %v", unknown))
	}
	return keep
}

// keep reports whether a deferred creation that has failed is to be tried again, and sees to that.
func (c *Creation) keep(err error) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	h := c.handle
	h.vnode.mu.Lock()
	mayYetClose := !h.closed && h.failed == nil
	h.vnode.mu.Unlock()
	if !saveplan.MayPass(err) || c.wanted.Load() || !mayYetClose || c.engine.workers.Context().Err() != nil {
		return false
	}
	c.state = unsent
	c.failures++
	c.timer.Reset(saveplan.RetryDelay(err, c.failures))
	c.setbacks.report(err)
	return true
}

// beginTerm comes before a deferred creation is sent, after which its lease can be recalled.
func (c *Creation) beginTerm() {
	v := c.handle.vnode
	v.mu.Lock()
	defer v.mu.Unlock()
	if c.lease.state == leaseUnsent {
		c.lease.state, c.lease.term = leaseActive, c.engine.router.BeginTerm()
	}
}

// joinSave returns the request that makes the file and saves it at once, or nil if it is too late for that.
func (c *Creation) joinSave(body *wire.Save) *wire.Create {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state != unsent {
		return nil
	}
	c.state = sentWithSave
	made := c.create
	both := &wire.Create{Dir: made.Dir, Name: made.Name, Ino: made.Ino, Mode: made.Mode, Umask: made.Umask, Exclusive: true, Save: body}
	both.ShownTime, both.Answered = made.ShownTime, true
	if !body.Lease.GetLast() {
		both.RangeLease = made.RangeLease
	}
	return both
}

// leaveSave follows a save that failed. The file is to exist all the same.
func (c *Creation) leaveSave() {
	c.mu.Lock()
	c.state = unsent
	c.mu.Unlock()
	c.Send()
}

func (c *Creation) decide(reply *wire.Reply, err error) {
	c.engine.primaryClock.note(reply, c.asked, c.engine.clock.Now())
	c.mu.Lock()
	withSave := c.state == sentWithSave
	c.state, c.reply, c.err = decided, reply, err
	c.mu.Unlock()
	if h := c.handle; h != nil {
		c.timer.Stop()
		c.tellHandle(withSave)
		defer c.engine.vnodes.release(h.vnode)
	} else if reply.GetLeased() == nil {
		c.lease.state = leaseEnded // no vnode has it yet
		c.lease.End()
	}
	c.engine.router.Leases().EndCreate(c.create.Ino, err)
	close(c.done)
}

// tellHandle tells a deferred file's handle of the outcome.
func (c *Creation) tellHandle(withSave bool) {
	h, v := c.handle, c.handle.vnode.shared()
	v.mu.Lock()
	defer v.mu.Unlock()
	v.deferred = nil
	if c.reply.GetLeased() == nil {
		c.lease.state = leaseEnded
	}
	switch {
	case c.err != nil:
		if kind := wire.KindOf(c.err); kind != wire.OverQuota && kind != wire.NoSpace && kind != wire.ReadOnly {
			// To a program, close would seem to say that a name exists, or that a right is lacking.
			c.err = wire.Errorf(wire.Unknown, "the file could not be made after all: %v", c.err)
		}
		c.engine.log.Warn("a new file is lost", "directory", c.create.Dir.GetIno(), "name", string(c.create.Name), "error", c.err)
		h.failed = c.err
		c.engine.losses.Add(c.create.Dir.GetIno(), c.err)
		v.failOpen(c.err)
		v.want(v.saving) // so that it is dropped, and not kept
	case withSave: // which brings the vnode up to date by itself
		h.access.bind(c.reply)
	default:
		h.access.bind(c.reply)
		v.adopt(openReplyOf(c.reply, 0))
	}
}

// Wait returns once the file is committed. ErrTryAgain means that it was not, but that another
// attempt might work. If ctx ends, a creation that was not deferred is withdrawn. One that was may fail with a setback.
func (c *Creation) Wait(ctx context.Context) (*wire.Attr, error) {
	for !work.IsClosed(c.done) {
		switch err := (pendingSave{setback: c.send()}).waitFor(ctx, c.done); {
		case isSetback(err) && !c.wanted.Load():
			return nil, err
		case err != nil && !isSetback(err):
			c.leave()
			return nil, err
		}
	}
	if c.handle == nil && errors.Is(c.err, wire.Unauthorized) && c.session.Ended() {
		return nil, ErrTryAgain
	}
	return c.reply.GetAttr(), c.err
}

// leave is for a caller who has gone before the outcome.
func (c *Creation) leave() {
	c.engine.router.Abandon(c.caller, c.done)
	if c.withdraw != nil {
		c.withdraw()
	}
}

// ErrTryAgain means that a file's number turned out to be of a session that had ended.
var ErrTryAgain = wire.Errorf(wire.Gone, "the session ended while a file was being made")

// Open opens the file for whoever made it, whatever its mode. Unless the creation was deferred,
// it waits for the commit.
func (c *Creation) Open(ctx context.Context, f Flags) (*Handle, error) {
	if c.handle != nil {
		return c.handle, nil
	}
	if _, err := c.Wait(ctx); err != nil {
		c.Abandon()
		return nil, err
	}
	v := c.engine.vnodes.acquire(c.create.Ino, false).shared()
	v.mu.Lock()
	if v.lease == nil && !c.lease.Recalled() { // another opening of the file may have come first
		v.setLease(c.lease)
	}
	v.mu.Unlock()
	h, err := v.join(ctx, c.caller, c.reply, c.asked, f)
	if err == nil {
		h.made = c
	}
	return h, err
}

// Abandon says that the file will not be opened. A creation that was not deferred is withdrawn, unless it is too late.
func (c *Creation) Abandon() {
	if c.handle != nil {
		c.handle.Discard()
		return
	}
	if !work.IsClosed(c.done) {
		c.leave()
	}
	c.lease.End()
	c.engine.router.Leases().ForgetUnseen(c.create.Ino)
}

// Unseen returns the attributes of a new file of which no server knows more than this client, or else nil.
func (e *Engine) Unseen(ino uint64) *wire.Attr {
	v := e.vnodes.find(ino)
	if v == nil {
		return nil
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.deferred == nil && !(v.isAsMade() && e.router.Leases().IsUnseen(ino)) {
		return nil
	}
	return v.show(v.base.attr)
}

// commitCreation returns once the vnode's file exists on the servers.
func (v *vnode) commitCreation(ctx context.Context) error {
	v.mu.Lock()
	_, c := v.kind.making()
	v.mu.Unlock()
	if c == nil {
		return nil
	}
	_, err := c.Wait(ctx)
	return err
}
