package files

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/client/files/fetch"
	"github.com/twinfs/twinfs/internal/client/files/locks"
	"github.com/twinfs/twinfs/internal/client/leases"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Flags say how a file is opened.
type Flags struct {
	Read, Write, Execute bool
	Truncate             bool // committed before the open returns
	Exclusive            bool // for Create
	// Private gives the handle a vnode of its own. That stays at one generation,
	// under the handle's own writes, until it saves, refreshes or takes a lock.
	Private bool
	// Frozen, for a private handle, lets the open be answered from the cache. The file must
	// be a snapshot's, and the opener must not ask the handle where its copies are.
	Frozen bool
	// Unnoted keeps its reads from moving the atime.
	Unnoted bool
	// Replace, for a private handle, starts it with an empty file. Others see the old
	// contents until its first save, which takes the place of whatever is there then.
	Replace bool
	// Version, for a private handle that only reads, names an earlier version to read instead.
	Version int64
	Stale   bool // the look-up that found the file possibly was
	// Under are the locks on other files that its opener relies on. It saves nothing while one is lost.
	Under Guards
}

func (f Flags) writes() bool { return f.Write || f.Truncate || f.Replace }

// NewFile describes a regular file to be made.
type NewFile struct {
	Dir         *wire.Ref
	Name        []byte
	Mode, Umask uint32 // permission bits
	Under       Guards // for Make: as in Flags
}

// Handle is one opening of a regular file. It is safe for concurrent use. It is a writer, which is a reader, and
// adds what concerns the opening as a whole: its close and fsync, its locks and its mappings.
type Handle struct {
	writer
	made   *Creation // if the file was made for it, by Make
	losses leases.Mark
}

// A reader is the part of a handle that sees the file.
type reader struct {
	vnode      *vnode
	access     *access
	flags      Flags
	doubts     uint64 // the vnode's count when it was opened; guarded by vnode.mu
	joined     int64  // the file's Attr.Joined, if a stale server opened it; see joined.go
	readStreak fetch.Streak
	readTrail  fetch.Trail
	notedAt    atomic.Int64 // see noteRead
	locks      locks.Holder
}

// A writer is the part of a handle that edits the file, and has its edits saved.
type writer struct {
	reader
	created bool
	written atomic.Int64 // bytes, ever

	// Guarded by vnode.mu.
	last     *dirtySet // the newest that has work of this handle's
	savedIn  uint64    // the epoch of its first save since its last fsync, or zero
	failed   error     // why it can never save again
	reported bool      // a flush has returned that
	flushed  bool      // some copy of its descriptor has been closed, which may have been the last
	// closedWork says that such a close has had work to save.
	closedWork bool
	closed     bool
	pattern    pattern
	under      Guards // that its writers have relied on, besides those of its flags
}

func (v *vnode) newHandle(access *access, f Flags) *Handle {
	h := new(Handle)
	h.vnode, h.access, h.flags = v, access, f
	h.locks = locks.NewHolder(v.engine.router, v.engine.workers, &v.locks, &v.engine.standIns, v.ino, lockedFile{h})
	return h
}

var errHandleClosed = wire.Errorf(wire.Invalid, "the file is closed")

// Open opens a regular file, and brings its shared vnode up to date.
func (e *Engine) Open(ctx context.Context, caller *wire.Caller, file *wire.Ref, f Flags) (*Handle, error) {
	write := f.writes()
	// Joining the vnode first keeps it alive, so that a save which ends while the
	// reply is on its way cannot be missing from both.
	v := e.vnodes.acquire(file.GetIno(), f.Private)
	asked := e.clock.Now()
	open := openRequest(caller, &wire.Open{File: file, Read: f.Read, Write: write, Execute: f.Execute}, f.Version)
	ask := e.router.Do
	if f.Private && !f.Frozen { // it shows where its generation is, and could not find that again from an old layout
		ask = e.router.DoAfresh
	}
	reply, err := ask(ctx, open)
	if reply.GetBeingWritten() && !reply.Stale && !f.Truncate && !f.Replace && e.router.AskWriters(ctx, reply.Grant) {
		reply, err = ask(ctx, open)
	}
	if e.siteLacks(reply, err) && !f.Stale && !write {
		err = errFoundWhileCurrent
	}
	if write && (err == nil || errors.Is(err, wire.StaleRefused)) {
		err = cmp.Or(e.router.AwaitWritable(ctx), e.router.Leases().CheckWritable(caller, file.GetIno()), err)
	}
	if err == nil && reply.Attr.GetMode()&syscall.S_IFMT == syscall.S_IFDIR {
		err = wire.IsDirectory
	}
	if err != nil {
		e.vnodes.release(v)
		return nil, err
	}
	h, err := v.join(ctx, caller, reply, asked, f)
	if err == nil {
		e.announce(ctx, reply, f)
	}
	return h, err
}

// announce follows an open, so that what the handle is to read is kept even if the client falls silent at once.
func (e *Engine) announce(ctx context.Context, opened *wire.Reply, f Flags) {
	switch {
	case !f.Read && !f.Execute || opened.Stale || isSelfContained(opened.Layout):
	case f.Private:
		e.router.AnnouncePinnedOpen(ctx)
	case !e.rootIsOpen || e.router.Writable() != nil:
		e.router.AnnounceOpen(ctx)
	}
}

// isSelfContained reports whether a layout has all its file's bytes, so that no server need keep them.
func isSelfContained(l *wire.Layout) bool {
	return l.GetMoreFrom() == 0 && !slices.ContainsFunc(l.GetBlobs(), func(b *wire.Blob) bool { return len(b.Inline) == 0 })
}

// siteLacks reports whether a stale server's answer to an open shows that the file has not reached this site.
func (e *Engine) siteLacks(reply *wire.Reply, err error) bool {
	if err != nil {
		return errors.Is(err, metaclient.ErrUnknownWhileStale)
	}
	return reply.Stale && reply.Layout != nil && !wire.Sites(reply.Layout.Sites|reply.Layout.Pathless).Has(e.blobs.Site())
}

// errFoundWhileCurrent is ESTALE, so that the caller looks the name up again. The site was cut
// off between the look-up and the open, and may have only an older file of that name.
var errFoundWhileCurrent = wire.Errorf(wire.Gone, "the file was found before its site was cut off")

// Create opens the named file, making it if there is none.
func (e *Engine) Create(ctx context.Context, caller *wire.Caller, n NewFile, f Flags) (*Handle, error) {
	if err := e.vnodes.checkRoom(caller); err != nil {
		return nil, err
	}
	create := &wire.Create{
		Dir: n.Dir, Name: n.Name, Mode: syscall.S_IFREG | n.Mode&0o7777, Umask: n.Umask,
		Exclusive: f.Exclusive, Read: f.Read, Write: f.writes(),
	}
	asked := e.clock.Now()
	reply, err := e.router.Do(ctx, &wire.Request{Caller: caller, Op: &wire.Request_Create{Create: create}})
	if err != nil {
		return nil, err
	}
	h, err := e.vnodes.acquire(reply.Attr.GetIno(), f.Private).join(ctx, caller, reply, asked, f)
	if err == nil && !f.Replace && !f.Truncate {
		e.announce(ctx, reply, f)
	}
	return h, err
}

// join makes a handle from the reply that opened the file. The handle takes
// over the caller's use of the vnode.
func (v *vnode) join(ctx context.Context, caller *wire.Caller, opened *wire.Reply, asked time.Time, f Flags) (*Handle, error) {
	if e := v.engine; opened.Stale && !f.writes() && v.isBeyondReach(opened.Attr) {
		e.vnodes.release(v)
		v = e.vnodes.acquire(opened.Attr.GetIno(), true)
	}
	if err := v.engine.vnodes.open(v, caller, false); err != nil {
		v.engine.vnodes.release(v)
		return nil, err
	}
	readable := opened.Grant.GetRead() || opened.Grant != nil && opened.Grant.Ino == 0 // a session's grant covers what it makes
	h := v.newHandle(v.engine.newAccess(caller, readable), f)
	h.created, h.access.version = opened.Created, f.Version
	h.access.bind(opened)
	if opened.Stale {
		h.joined = opened.Attr.GetJoined()
	}
	v.mu.Lock()
	v.noteGivenUp() // first, as that happened before this handle was open
	h.doubts, h.losses = v.doubts, v.engine.losses.Mark()
	v.onlyWrites = v.private && f.writes() && !f.Read
	v.users.add(h)
	v.confirmByOpen(opened, asked)
	v.mu.Unlock()
	err := h.moveTo(ctx, openReplyOf(opened, 0).askedAt(asked))
	if err == nil && f.writes() {
		err = h.beginWriting()
	}
	switch {
	case err != nil:
	case f.Replace:
		err = h.edit(ctx, edit{record: truncation(0)})
	case f.Truncate && !h.created:
		if err = v.checkRefillable(); err == nil {
			err = h.Truncate(ctx, 0)
		}
	}
	if err != nil {
		h.Discard()
		return nil, err
	}
	if (!f.Private || f.Frozen) && !h.created {
		h.noteRead()
	}
	return h, nil
}

// checkRefillable fails if the file has bytes to lose, and no save could put others in their place.
func (v *vnode) checkRefillable() error {
	v.mu.Lock()
	empty := v.size() == 0
	v.mu.Unlock()
	if empty {
		return nil
	}
	return v.engine.router.HasRoom()
}

// isBeyondReach reports whether the vnode has moved past what a site that is cut off
// can serve. That site learned of the vnode's generation, but never got its contents.
func (v *vnode) isBeyondReach(served *wire.Attr) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.base.generation() > served.GetGeneration() && v.base.sites != wire.BothSites
}

func (h *writer) beginWriting() error {
	v := h.vnode
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.checkLocks(); err != nil {
		return err
	}
	v.writers = append(v.writers, h)
	return nil
}

// Failure returns why the handle can never save again, if it cannot.
func (h *writer) Failure() error {
	h.vnode.mu.Lock()
	defer h.vnode.mu.Unlock()
	return h.failed
}

// Created reports whether opening the handle made the file.
func (h *writer) Created() bool { return h.created }

// Attr returns the vnode's attributes, with its unsaved work.
func (h *reader) Attr() *wire.Attr {
	h.vnode.mu.Lock()
	defer h.vnode.mu.Unlock()
	return h.vnode.show(h.vnode.base.attr)
}

// Stale reports whether anything that the handle has shown may be older than the last
// close. Once that is so, it stays so.
func (h *reader) Stale() bool {
	h.vnode.mu.Lock()
	defer h.vnode.mu.Unlock()
	return h.flags.Stale || h.vnode.doubts > h.doubts
}

// CheckStandIns fails if the file has changed under a lock that the handle was given while its site was cut off.
func (h *reader) CheckStandIns() error { return h.locks.CheckStandIns() }

// BeyondReach is for a call on an open file. If that is flagged and no longer exists, it may
// never have been committed, or have been deleted long before it was opened. That is EIO, where ESTALE
// would say that it had been replaced.
func BeyondReach(err error, flagged bool) error {
	if flagged && errors.Is(err, wire.Gone) {
		return wire.Errorf(wire.Unreachable, "a file that was opened while stale does not exist")
	}
	return err
}

// Sites returns the sites that hold the vnode's generation.
func (h *reader) Sites() wire.Sites {
	h.vnode.mu.Lock()
	defer h.vnode.mu.Unlock()
	return h.vnode.base.sites
}

// A View names what a handle reads. It changes whenever the bytes do, other than by the writes of
// the vnode's own handles. No view is zero.
type View struct{ Vnode, Moves uint64 }

// View returns the handle's view just now. A cache of bytes is void when that changes.
func (h *reader) View() View {
	h.vnode.mu.Lock()
	defer h.vnode.mu.Unlock()
	return View{h.vnode.serial, h.vnode.moves}
}

// Close saves the handle's work, drops its locks and releases it, even on failure.
func (h *Handle) Close(ctx context.Context) error {
	return h.close(ctx, func() error { return h.Flush(ctx) })
}

// Release is Close for when nobody waits, so that there is nobody to vouch to.
func (h *Handle) Release(ctx context.Context) error {
	return h.close(ctx, func() error { return h.flush(ctx, true) })
}

func (h *Handle) close(ctx context.Context, save func() error) error {
	defer h.Discard()
	return h.locks.Close(ctx, save)
}

// Discard releases the handle without saving. Its work is dropped, unless
// another handle of the vnode saves it. Its locks are dropped in the background.
func (h *Handle) Discard() {
	v := h.vnode
	v.mu.Lock()
	closed := h.closed
	h.closed = true
	if !closed {
		v.users.drop(h)
		v.noteGivenUp() // a close that failed for another reason may not have
	}
	v.writers = slices.DeleteFunc(v.writers, func(w *writer) bool { return w == &h.writer })
	for _, g := range h.under {
		g.Writers.Delete(&h.writer)
	}
	v.mu.Unlock()
	if closed {
		return
	}
	v.kind.withdrawSaves()
	h.locks.Discard()
	v.engine.vnodes.release(v)
}

// LastSave returns the clock of the save that has this handle's latest work, or nil if it has done none.
func (h *writer) LastSave() *stages.Clock {
	h.vnode.mu.Lock()
	defer h.vnode.mu.Unlock()
	if h.last == nil {
		return nil
	}
	return &h.last.clock
}
