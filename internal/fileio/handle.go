package fileio

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/wire"
)

// Flags say how a file is opened.
type Flags struct {
	Read, Write, Execute bool
	Truncate             bool // as a pending edit, which commits with the first save
	Exclusive            bool // for Create
	// Private gives the handle a view of its own. That stays at one generation,
	// under the handle's own writes, until it saves, refreshes or takes a lock.
	Private bool
	Stale   bool   // the look-up that found the file possibly was
	Pid     uint32 // who opened it, if the caller knows; see Engine.SetAttr
}

// NewFile describes a regular file to be made.
type NewFile struct {
	Dir         *wire.Ref
	Name        []byte
	Mode, Umask uint32 // permission bits

	// Vacancy, from a current look-up of the name just now, lets Create answer
	// without waiting for the link. All requests must then go through Engine.Do.
	Vacancy   *wire.Vacancy
	DirParent uint64 // goes with Vacancy: the directory that Dir is in
}

func (n NewFile) request(f Flags) *wire.Create {
	return &wire.Create{
		Dir: n.Dir, Name: n.Name, Mode: syscall.S_IFREG | n.Mode&0o7777, Umask: n.Umask,
		Exclusive: f.Exclusive, Read: f.Read, Write: f.Write || f.Truncate, Joinable: !f.Exclusive && !f.Truncate,
	}
}

// Handle is one opening of a regular file. It is safe for concurrent use.
type Handle struct {
	view    *view
	access  *access
	flags   Flags
	created bool
	birth   *birth // if it created its file early
	streak  streak
	written atomic.Int64 // bytes, ever
	next    atomic.Int64 // where its last read ended

	// Guarded by view.mu.
	last    *draft // the newest that has work of this handle's
	failed  error  // why it can never save again
	flushed bool   // ever
	closed  bool
}

var errHandleClosed = wire.Errorf(wire.Invalid, "the file is closed")

// Open opens a regular file, and brings its shared view up to date.
func (e *Engine) Open(ctx context.Context, caller *wire.Caller, file *wire.Ref, f Flags) (*Handle, error) {
	if err := e.SaveAttrs(ctx, file.GetIno()); err != nil {
		return nil, err
	}
	file, err := e.resolve(ctx, file)
	if err != nil {
		return nil, err
	}
	write := f.Write || f.Truncate
	// Joining the view first keeps it alive, so that a save which ends while the
	// reply is on its way cannot be missing from both.
	v := e.acquire(file.GetIno(), f.Private)
	asked := time.Now()
	open := &wire.Open{File: file, Read: f.Read, Write: write, Execute: f.Execute}
	reply, err := e.router.Do(ctx, &wire.Request{Caller: caller, Op: &wire.Request_Open{Open: open}})
	if write && (err == nil || errors.Is(err, wire.StaleRefused)) {
		if readOnly := e.router.Writable(); readOnly != nil {
			err = readOnly
		}
	}
	if err == nil && reply.Attr.GetMode()&syscall.S_IFMT == syscall.S_IFDIR {
		err = wire.IsDirectory
	}
	if err != nil {
		e.release(v)
		return nil, err
	}
	return v.join(ctx, caller, reply, asked, f)
}

// OpenAs is Open for reading, with a reply that the caller already has: it was
// asked for at the given time, and this client has saved nothing to the file since.
func (e *Engine) OpenAs(ctx context.Context, caller *wire.Caller, opened *wire.Reply, asked time.Time, f Flags) (*Handle, error) {
	if e.find(opened.Attr.GetIno()) != nil { // it may have unsaved work, or be saving
		return e.Open(ctx, caller, opened.Attr.Ref(), f)
	}
	return e.acquire(opened.Attr.GetIno(), f.Private).join(ctx, caller, opened, asked, f)
}

// Create opens the named file, making it if there is none.
func (e *Engine) Create(ctx context.Context, caller *wire.Caller, n NewFile, f Flags) (*Handle, error) {
	if n.mayBeEarly(f) && len(e.nursery.named(n.Dir, n.Name)) == 0 {
		if h, err := e.createEarly(ctx, n, f); h != nil || err != nil {
			return h, err
		}
	}
	asked := time.Now()
	reply, err := e.Do(ctx, &wire.Request{Caller: caller, Op: &wire.Request_Create{Create: n.request(f)}})
	if err != nil {
		return nil, err
	}
	return e.acquire(reply.Attr.GetIno(), f.Private).join(ctx, caller, reply, asked, f)
}

// join makes a handle from the reply that opened the file. The handle takes
// over the caller's use of the view.
func (v *view) join(ctx context.Context, caller *wire.Caller, opened *wire.Reply, asked time.Time, f Flags) (*Handle, error) {
	h := &Handle{view: v, access: newAccess(v.engine.router, caller, opened.Grant.GetRead()), flags: f, created: opened.Created}
	h.access.bind(opened)
	err := h.moveTo(ctx, sightingOf(opened, 0).askedAt(asked))
	if err == nil && !v.private && h.access.read && !h.mayWrite() {
		h.tryWholeLayout(ctx)
	}
	v.mu.Lock()
	v.latest, v.stale = h, v.stale || f.Stale
	v.mu.Unlock()
	if err == nil && h.mayWrite() {
		v.mu.Lock()
		v.forfeitLocks() // before this handle can be blamed for them
		v.writers = append(v.writers, h)
		v.mu.Unlock()
	}
	if err == nil && f.Truncate && !h.created {
		err = h.Truncate(ctx, 0)
	}
	if err != nil {
		h.Discard()
		return nil, err
	}
	return h, nil
}

func (h *Handle) failure() error {
	h.view.mu.Lock()
	defer h.view.mu.Unlock()
	return h.failed
}

func (h *Handle) mayWrite() bool { return h.flags.Write || h.flags.Truncate }

// madeWithTruncate is true of a writer that means to supply the whole file, but
// had nothing to truncate.
func (h *Handle) madeWithTruncate() bool { return h.created && h.flags.Truncate }

// Created reports whether opening the handle made the file.
func (h *Handle) Created() bool { return h.created }

// Early reports whether that was answered before it was committed.
func (h *Handle) Early() bool { return h.birth != nil }

// Attr returns the view's attributes, with its unsaved work.
func (h *Handle) Attr() *wire.Attr {
	h.view.mu.Lock()
	defer h.view.mu.Unlock()
	return h.view.show(h.view.base.attr)
}

// Stale reports whether the view may be older than the last close. Once it is,
// it stays so until all its handles have closed.
func (h *Handle) Stale() bool {
	h.view.mu.Lock()
	defer h.view.mu.Unlock()
	return h.view.stale
}

// Sites returns the sites that hold the view's generation.
func (h *Handle) Sites() wire.Sites {
	h.view.mu.Lock()
	defer h.view.mu.Unlock()
	return h.view.base.sites
}

// Moves counts the times that the view's bytes have changed other than by its
// own handles' writes. A cache of those bytes is void when the count rises.
func (h *Handle) Moves() uint64 {
	h.view.mu.Lock()
	defer h.view.mu.Unlock()
	return h.view.moves
}

// Close saves the handle's work, drops its locks and releases it, even on failure.
func (h *Handle) Close(ctx context.Context) error {
	defer h.Discard()
	locks := h.leaveLocks()
	err := h.Flush(ctx)
	for owner, held := range locks {
		if unlocked := h.unlock(ctx, held, owner.everything()); err == nil {
			err = unlocked
		}
	}
	return err
}

// Discard releases the handle without saving. Its work is dropped, unless
// another handle of the view saves it. Its locks are dropped in the background.
func (h *Handle) Discard() {
	v := h.view
	v.mu.Lock()
	closed := h.closed
	h.closed = true
	v.writers = slices.DeleteFunc(v.writers, func(w *Handle) bool { return w == h })
	v.mu.Unlock()
	if closed {
		return
	}
	for owner, held := range h.leaveLocks() {
		h.startUnlock(held, owner.everything(), false)
	}
	v.engine.release(v)
}
