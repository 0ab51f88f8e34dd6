package fileio

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/route"
	"github.com/twinfs/twinfs/internal/wire"
)

const (
	// announceAfter is how long a new file waits for a save to take its creation
	// along. After that it is created by itself, for other machines to see.
	announceAfter = 10 * time.Millisecond
	// announceBy is how long it waits for a save that has begun.
	announceBy = 100 * time.Millisecond
)

// birth is the creation of a file that the servers do not know of yet. The view's
// first save carries it.
type birth struct {
	NewFile
	handle   *Handle
	put      *wire.Create // of a Put
	replaces *wire.Ref    // the file that a Put found under its name, whose room it may count on
	*early                // nil for a Put, whose file must not appear before its contents
}

// early is the state of a creation that the program has been told is done. It is
// committed with the first save or by itself, whichever comes first. If the name
// has been taken meanwhile, the handle opens that file, as O_CREAT would have.
type early struct {
	began time.Time
	timer *time.Timer // guarded by view.mu
	once  sync.Once
	turn  chan struct{} // full while a request that would create the file is in flight

	done chan struct{} // closed when the file exists, or never will
	err  error
}

// request is exclusive even if the caller is not, because the uploads were made
// for this inode and no other.
func (b *birth) request(ino uint64, body *wire.Save) *wire.Create {
	create := b.NewFile.request(b.handle.flags)
	create.Ino, create.Exclusive, create.Save = ino, true, body
	create.Replace, create.Change, create.Xattrs = b.put.GetReplace(), b.put.GetChange(), b.put.GetXattrs()
	return create
}

// mayBeEarly reports whether a creation can be answered before it is committed.
// A program that means to read what it finds is let into no race: databases, for
// one, compare the inode's number with the name's.
func (n NewFile) mayBeEarly(f Flags) bool {
	return n.Vacancy != nil && n.Mode&setID == 0 && !f.Exclusive && !f.Private && f.Write && (f.Truncate || !f.Read)
}

// foresee returns the attributes that the primary will give the new file.
func (n NewFile) foresee(ino uint64, now time.Time) *wire.Attr {
	denied := n.Umask
	if n.Vacancy.DefaultMode != nil {
		denied = ^*n.Vacancy.DefaultMode
	}
	return &wire.Attr{
		Ino: ino, Mode: syscall.S_IFREG | n.Mode&0o7777&^(denied&0o777), Uid: n.Vacancy.Uid, Gid: n.Vacancy.Gid, Nlink: 1,
		Atime: now.UnixNano(), Mtime: now.UnixNano(), Ctime: now.UnixNano(), HasXattrs: n.Vacancy.HasAcl, Unsaved: true,
	}
}

// createEarly opens a new file without waiting for the link. It returns no handle
// if a commit cannot be expected, since then open is the call to say why.
func (e *Engine) createEarly(ctx context.Context, n NewFile, f Flags) (*Handle, error) {
	session, err := e.router.Session(ctx)
	if err != nil {
		return nil, err
	}
	if !e.router.Ready() {
		if err := e.router.Renew(ctx, session); errors.Is(err, wire.ReadOnly) {
			return nil, err
		} else if err != nil || !e.router.Ready() {
			return nil, nil
		}
	}
	v := e.acquire(session.NewIno(), false)
	v.mu.Lock()
	defer v.mu.Unlock()
	b := &birth{NewFile: n, early: &early{began: time.Now(), turn: make(chan struct{}, 1), done: make(chan struct{})}}
	attr := n.foresee(v.ino, b.began)
	b.handle = &Handle{view: v, access: newAccess(e.router, n.Vacancy.Caller, f.Read), flags: f, created: true, birth: b}
	v.birth, v.writers, v.latest = b, []*Handle{b.handle}, b.handle
	v.adopt(sighting{attr: attr, layout: &wire.Layout{Sites: uint32(e.router.Sites())}})
	e.retain(v) // until the birth is over, even if the handle goes first
	e.nursery.add(b)
	b.timer = time.AfterFunc(announceAfter, b.due)
	return b.handle, nil
}

func (b *birth) due() {
	v := b.handle.view
	v.mu.Lock()
	defer v.mu.Unlock()
	if isClosed(b.done) {
		return
	}
	if v.saverRuns && time.Since(b.began) < announceBy {
		b.timer.Reset(announceAfter)
	} else {
		b.hurry()
	}
}

func (b *birth) hurry() { b.once.Do(func() { b.handle.view.engine.spawn(b.announce) }) }

// await commits the creation now, and returns its outcome. There may be none.
func (b *birth) await(ctx context.Context) error {
	if b == nil {
		return nil
	}
	if !isClosed(b.done) {
		b.hurry()
		if err := await(ctx, b.done); err != nil {
			return err
		}
	}
	return b.err
}

// announce creates the file by itself, unless a save has done so.
func (b *birth) announce() {
	b.turn <- struct{}{}
	defer func() { <-b.turn }()
	if isClosed(b.done) {
		return
	}
	v := b.handle.view
	v.engine.retain(v)
	defer v.engine.release(v)
	reply, err := b.send()
	if errors.Is(err, wire.SessionExpired) {
		reply, err = b.send()
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if err != nil {
		v.stillborn(err)
		return
	}
	v.born(reply)
	v.base = base{}
	v.adopt(sightingOf(reply, 0))
	if !reply.Created {
		v.moves++
		if h := b.handle; h.flags.Truncate && h.refusal() == nil {
			v.truncateFirst(h, reply.Attr.Joinable)
		}
	}
}

func (b *birth) send() (*wire.Reply, error) {
	v, e := b.handle.view, b.handle.view.engine
	session, err := e.router.Session(e.ctx)
	if err != nil {
		return nil, err
	}
	create := b.NewFile.request(b.handle.flags)
	v.mu.Lock()
	v.numberFor(session)
	create.Ino = v.ino
	v.mu.Unlock()
	return e.router.Do(e.ctx, &wire.Request{Session: session.ID(), Caller: b.handle.access.caller, Op: &wire.Request_Create{Create: create}})
}

// numberFor gives a file that is yet to be created a number of the session's.
func (v *view) numberFor(session *route.Session) {
	if v.birth != nil && !session.Numbered(v.ino) {
		v.ino = session.NewIno()
	}
}

// born ends the view's birth. The reply is for the file that the name now has.
func (v *view) born(reply *wire.Reply) {
	b := v.birth
	v.ino, v.birth = reply.Attr.GetIno(), nil
	b.handle.access.bind(reply)
	if b.early != nil {
		v.engine.alias(v, v.ino)
		b.finish(nil)
	}
}

// stillborn fails the handle of a file that could not be created.
func (v *view) stillborn(err error) {
	b := v.birth
	if errors.Is(err, wire.Gone) {
		err = wire.Errorf(wire.NotFound, "the directory was removed as the file was being created")
	}
	v.engine.log.Warn("a file was not created", "ino", v.ino, "error", err)
	if v.failOpen(err); b.handle.failed == nil {
		b.handle.failed = err
	}
	b.finish(err)
}

func (b *birth) finish(err error) {
	b.timer.Stop()
	b.handle.view.engine.nursery.remove(b)
	b.err = err
	close(b.done)
	b.handle.view.engine.release(b.handle.view) // never the last user: the caller is one
}

// truncateFirst carries out the O_TRUNC of a creation that found its name taken,
// under all the unsaved work. A joinable file may have been opened after this one
// was, so the ranges saved in it must survive, as they would for its maker. Any
// other, such as one renamed into place, is emptied. A save that has begun cannot
// have sent its request, as the caller has the birth's turn.
func (v *view) truncateFirst(h *Handle, joinable bool) {
	d := v.saving
	if d == nil {
		d = v.draftFor(h)
	}
	if joinable {
		d.supersedes = true
		return
	}
	if len(d.layers) == 0 {
		d.top(false)
	}
	d.layers[0].keep, d.amended = 0, true
}
