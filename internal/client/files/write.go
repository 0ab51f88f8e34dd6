package files

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/files/saveplan"
	"github.com/twinfs/twinfs/internal/client/files/unsaved"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// WriteAt writes all of p at an offset, or none of it. It waits while the
// stores are too far behind.
func (h *writer) WriteAt(ctx context.Context, p []byte, off int64) error {
	if err := checkRange(off, int64(len(p))); err != nil || len(p) == 0 {
		return err
	}
	return h.vnode.kind.edit(ctx, h, h.write(p, off))
}

// ErrOverUnseen is for a write that may have been meant as an append.
var ErrOverUnseen = wire.Errorf(wire.Unknown, "another machine has written past what this one took for the end of the file")

var errNotAtEnd = errors.New("the file goes on past the edit's offset")

// WriteAtEnd is WriteAt, at what the caller takes for the end of a shared file. It fails with ErrOverUnseen rather than replace any byte.
func (h *writer) WriteAtEnd(ctx context.Context, p []byte, off int64) error {
	if err := checkRange(off, int64(len(p))); err != nil || len(p) == 0 {
		return err
	}
	e := h.write(p, off)
	e.atEnd = true
	if err := h.vnode.kind.edit(ctx, h, e); err != errNotAtEnd {
		return err
	}
	if err := h.Refresh(ctx); err != nil {
		return err
	}
	if data, err := h.SeekData(ctx, off); err != nil || data >= 0 && data < off+int64(len(p)) {
		return cmp.Or[error](err, ErrOverUnseen)
	}
	return h.WriteAt(ctx, p, off) // into a hole, as a rank of a parallel job does
}

// goesPast reports whether the file is longer than an offset, with what its lease has shown. The caller holds v.mu.
func (v *sharedFile) goesPast(off uint64) bool {
	found := v.lease.found
	return uint64(v.size()) > off || found.GetGeneration() > v.base.generation() && found.GetSize() > off
}

func (h *writer) write(p []byte, off int64) edit {
	e := h.writeOver(ranges.Of(uint64(off), uint64(len(p))))
	e.data = p
	return e
}

// writeOver returns an edit that has yet to be given its bytes.
func (h *writer) writeOver(written ranges.Range) edit {
	off := int64(written.From)
	return edit{need: need{Range: written}, record: func(d *dirtySet, pieces []piece) {
		h.pattern = h.pattern.after(written)
		at, before := off, d.layers.count()
		for _, p := range pieces {
			p.off = at
			d.top(false).put(p)
			at = p.end()
		}
		h.vnode.noteScatter(d, off, at-off, d.layers.count()-before)
	}}
}

// Append writes p at the end of the file as it will be when the write is saved.
func (h *writer) Append(ctx context.Context, p []byte) error {
	return h.append(ctx, p, need{appends: true}, nil)
}

func (h *writer) append(ctx context.Context, p []byte, n need, fence Fence) error {
	h.vnode.mu.Lock()
	size := h.vnode.size()
	h.vnode.mu.Unlock()
	if err := checkRange(size, int64(len(p))); err != nil || len(p) == 0 {
		return err
	}
	return h.vnode.kind.edit(ctx, h, edit{need: n, fence: fence, data: p, record: func(d *dirtySet, pieces []piece) {
		for _, p := range pieces {
			d.top(true).append(p)
		}
	}})
}

// Truncate sets the size, and saves. Left for a later save, it would erase what other
// machines had saved meanwhile.
func (h *writer) Truncate(ctx context.Context, size int64) error {
	if err := checkRange(size, 0); err != nil {
		return err
	}
	if err := h.awaitRefillable(ctx); err != nil { // whatever the size, since another machine may have lengthened the file
		return err
	}
	err := h.vnode.kind.resize(ctx, h, truncation(size))
	if err == nil {
		h.vnode.kind.afterSave(ctx, &h.reader)
	}
	return err
}

// awaitRefillable keeps bytes from being erased while no save could put others in their place.
func (h *writer) awaitRefillable(ctx context.Context) error {
	if !h.flags.writes() {
		return nil // the edit will be refused
	}
	err := h.vnode.engine.router.AwaitRefillable(ctx)
	if err != nil && ctx.Err() != nil {
		return work.Interrupted(ctx)
	}
	return err
}

// Allocate is fallocate(2), and saves. It makes a range a hole if zero is set, and makes
// the file long enough to have the range if extend is.
func (h *writer) Allocate(ctx context.Context, off, length int64, zero, extend bool) error {
	if err := checkRange(off, length); err != nil || length == 0 || !zero && !extend {
		return err
	}
	if zero {
		if err := h.awaitRefillable(ctx); err != nil {
			return err
		}
	}
	return h.vnode.kind.resize(ctx, h, func(d *dirtySet, _ []piece) {
		if zero {
			h.vnode.rewrites++
			d.top(false).put(piece{off: off, length: length})
		}
		if extend {
			d.top(false).extend(off + length)
		}
	})
}

func truncation(size int64) func(*dirtySet, []piece) {
	return func(d *dirtySet, _ []piece) {
		if size == keepAll {
			d.top(false).extend(size)
		} else {
			d.top(false).truncate(size)
		}
	}
}

func checkRange(off, length int64) error {
	switch {
	case off < 0 || length < 0:
		return wire.Errorf(wire.Invalid, "a negative offset or length")
	case length > math.MaxInt64-off:
		return wire.TooLarge
	}
	return nil
}

// An edit is one call's change to a file. Its data is logged, and then record adds it to the open dirty set.
type edit struct {
	need
	data   []byte
	copied *Copy // in place of data
	record func(*dirtySet, []piece)
	// granted is a lease that covered the edit at some moment of this very call. The edit
	// counts as made then, however long ago that was.
	granted *lease
	atEnd   bool  // see WriteAtEnd
	fence   Fence // of an append that may have more to come
}

func (e edit) length() int {
	if e.copied != nil {
		return int(e.copied.Length)
	}
	return len(e.data)
}

// edit makes an edit, or returns errNotLeased.
func (h *writer) edit(ctx context.Context, e edit) error {
	if !h.flags.writes() {
		return wire.Errorf(wire.AccessDenied, "the file is not open for writing")
	}
	if err := h.vnode.engine.router.Writable(); err != nil {
		return err
	}
	if err := h.checkQuota(ctx, e.length()); err != nil {
		return err
	}
	if err := h.vnode.engine.buffers.AwaitShare(ctx, h.user()); err != nil {
		return err
	}
	if err := h.vnode.limitBehindAttrs(ctx, e.length()); err != nil {
		return err
	}
	for emptied := false; ; {
		if err := h.awaitOthersWork(ctx); err != nil {
			return err
		}
		if err := h.awaitRoom(ctx); err != nil {
			return err
		}
		err := h.tryEdit(e)
		switch {
		case err == errDirtySetFull:
		case errors.Is(err, wire.NoSpace) && !emptied:
			emptied = true
			if err := h.emptySpool(ctx); err != nil {
				return err
			}
		default:
			return err
		}
	}
}

var errDirtySetFull = errors.New("other writers filled the dirty set first")

func (h *writer) tryEdit(e edit) error {
	v := h.vnode
	v.writing.Lock()
	defer v.writing.Unlock()
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := h.refusal(); err != nil {
		return err
	}
	if err := v.kind.admit(e); err != nil {
		return err
	}
	if e.atEnd && v.shared().goesPast(e.From) {
		return errNotAtEnd
	}
	if h.othersWork() != nil {
		return errDirtySetFull
	}
	d := v.dirtySetFor(h)
	d.beginsLease = d.beginsLease || e.granted != nil && e.need == everything
	if h.isFull(d) {
		return errDirtySetFull
	}
	pieces := make([]piece, 0, 1)
	if e.copied != nil {
		pieces = append(pieces, e.copied.joinLocked(d))
	}
	for data := e.data; len(data) > 0; {
		n := min(int64(len(data)), v.engine.buffers.Blob)
		buf, t := v.writeBuffer(h, d, n), v.target(h)
		v.mu.Unlock()
		at, err := buf.Append(data[:n])
		buf.UploadEarly(t)
		v.mu.Lock()
		if v.open != d {
			return d.err
		}
		if err != nil {
			return err
		}
		pieces, data = append(pieces, piece{length: n, buffer: buf, at: at}), data[n:]
	}
	d.noteEdit(v.engine.clock.Now())
	before := v.size()
	e.record(d, pieces)
	if e.length() == 0 && v.size() < before || e.length() > 0 && !e.appends && e.From < uint64(before) {
		v.rewrites++
	}
	v.kind.edited(d, e)
	return nil
}

// refusal returns why the handle takes no more edits, if it does not.
func (h *writer) refusal() error {
	if h.closed {
		return errHandleClosed
	}
	return cmp.Or(h.failed, h.checkGuards())
}

func (v *vnode) target(h *writer) unsaved.Target {
	if put, deferred := v.kind.making(); put != nil || deferred != nil {
		return unsaved.Target{Ino: v.ino, User: h.access.caller.GetUid()}
	}
	return unsaved.Target{Ino: v.ino, Access: h.access, User: h.user()}
}

// writeBuffer returns a buffer of the dirty set's with room for n more bytes.
func (v *vnode) writeBuffer(h *writer, d *dirtySet, n int64) *unsaved.Buffer {
	if len(d.buffers) > 0 {
		buf := d.buffers[len(d.buffers)-1]
		if buf.Takes(n) {
			return buf
		}
		buf.Evict()
	}
	buf := v.engine.buffers.NewBuffer(h.user(), h.evict)
	d.buffers = append(d.buffers, buf)
	return buf
}

// othersWork returns the newest dirty set, if it is another user's. The caller holds vnode.mu.
func (h *writer) othersWork() *dirtySet {
	if d := h.vnode.latest(); d != nil && d.writers[0].user() != h.user() {
		return d
	}
	return nil
}

// awaitOthersWork has that saved or dropped first. A save is made as one user, whose rights must not decide another's bytes.
func (h *writer) awaitOthersWork(ctx context.Context) error {
	v := h.vnode
	v.mu.Lock()
	pending := v.ask(h.othersWork())
	v.mu.Unlock()
	if pending.dirty == nil {
		return nil
	}
	if err := pending.waitFor(ctx, pending.dirty.done); !errors.Is(err, wire.Unauthorized) {
		return err
	}
	v.mu.Lock()
	v.want(pending.dirty) // so that it is dropped: a user who is no longer admitted must not hold up the others
	v.mu.Unlock()
	return work.Await(ctx, pending.dirty.done)
}

// awaitRoom is the back-pressure on writers. It waits for a full dirty set to be
// taken for saving, and for the stores to keep up with the buffers.
func (h *writer) awaitRoom(ctx context.Context) error {
	v, e := h.vnode, h.vnode.engine
	v.mu.Lock()
	d := v.open
	if err := h.refusal(); err != nil || d == nil {
		v.mu.Unlock()
		return err
	}
	if h.isFull(d) {
		if !h.savesUnasked() {
			unsure := d.scatter >= maxScatter && !v.base.counted
			v.mu.Unlock()
			if unsure {
				return h.countExtents(ctx) // tryEdit then judges afresh
			}
			return errTooScattered
		}
		pending := v.ask(d)
		v.mu.Unlock()
		return pending.waitFor(ctx, d.frozen)
	}
	buffers, t := d.buffers, v.target(h)
	v.mu.Unlock()

	n := len(buffers)
	if n == 0 {
		return nil
	}
	err := buffers[n-1].KeepPace(ctx, t)
	// The tail of one buffer may overlap with the start of the next, but no more.
	if size, _ := buffers[n-1].Length(); err == nil && n > 1 && size > e.buffers.Lead/2 {
		err = buffers[n-2].Upload(t).Wait(ctx)
	}
	return h.uploadFailed(ctx, d, err)
}

// emptySpool frees the disk space of the open dirty set by finishing its uploads.
func (h *writer) emptySpool(ctx context.Context) error {
	v := h.vnode
	v.writing.Lock()
	v.mu.Lock()
	d, t := v.open, v.target(h)
	var buffers []*unsaved.Buffer
	if d != nil {
		buffers = d.buffers
	}
	for _, buf := range buffers {
		buf.Evict()
	}
	v.mu.Unlock()
	v.writing.Unlock()
	for _, buf := range buffers {
		if size, _ := buf.Length(); size > 0 {
			if err := buf.Upload(t).Wait(ctx); err != nil {
				return h.uploadFailed(ctx, d, err)
			}
		}
	}
	return nil
}

// evict is the unsaved.Owner of the buffers that the handle begins.
func (h *writer) evict(buf *unsaved.Buffer) (*unsaved.Upload, error) {
	v := h.vnode
	v.writing.Lock()
	defer v.writing.Unlock()
	v.mu.Lock()
	defer v.mu.Unlock()
	if d := v.saving; d != nil && slices.Contains(d.buffers, buf) {
		refused := d.retry != nil && d.demanded() > saveplan.Background // a timer's save is refused for less
		if v.ask(d); refused {
			return nil, d.refusal
		}
		return nil, nil
	}
	if size, _ := buf.Length(); size == 0 || v.open == nil || !slices.Contains(v.open.buffers, buf) {
		return nil, nil
	}
	buf.Evict()
	return buf.Upload(v.target(h)), nil
}

// uploadFailed fails a dirty set whose upload a writer has waited for in vain. If
// the dirty set has been taken for saving meanwhile, that will judge it.
func (h *writer) uploadFailed(ctx context.Context, d *dirtySet, err error) error {
	if err == nil || ctx.Err() != nil {
		return err
	}
	v := h.vnode
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.open != d {
		return nil
	}
	v.failOpen(err)
	return err
}
