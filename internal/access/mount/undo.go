package mount

import (
	"cmp"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// When an asynchronous write beyond the kernel's idea of the end fails, the kernel tidies up by truncating the file to
// that size, in a request that is just like ftruncate's. Other machines may have written beyond it.
// See journal/bugs/X551-a-failed-write-truncates.md.

// errNoUndo is ignored by the kernel, if it was the kernel that asked.
var errNoUndo = wire.Errorf(wire.Unknown, "the file may have changed size elsewhere, and this truncation may only be the kernel's, after a failed write")

// errNoTouch is for a descriptor that has outlived its caller's right to write. Nobody has been made to save.
var errNoTouch = wire.Errorf(wire.Unknown, "the caller may no longer write the file, so others' unsaved bytes cannot be ruled out")

// sizeBounds are the least and the most that the kernel's size may be.
type sizeBounds struct{ floor, ceiling uint64 }

func exactly(size uint64) sizeBounds { return sizeBounds{size, size} }

func (b sizeBounds) or(other sizeBounds) sizeBounds {
	return sizeBounds{min(b.floor, other.floor), max(b.ceiling, other.ceiling)}
}

func (b sizeBounds) has(size uint64) bool { return b.floor <= size && size <= b.ceiling }

// noteWrite ends a write that began with the given bounds. Where it ends is no guide, since it may be only the
// first part of the caller's. The kernel keeps other writes out until it has tidied up, so one ends the suspicion.
func (f *openFile) noteWrite(before sizeBounds, err error) {
	if err == nil {
		f.refused.Store(nil)
		return
	}
	f.refused.Store(new(before.or(f.node.cache.bounds())))
}

// followsRefusal reports, once, whether the last write failed and the kernel may have had the size since
// that began. Another caller's stat can change it while the truncation is on its way.
func (f *openFile) followsRefusal(size uint64) bool {
	then := f.refused.Swap(nil)
	return then != nil && then.or(f.node.cache.bounds()).has(size)
}

// undoSizes has every size that such a truncation may name, even after a write of which the mount never heard, as one
// from a bad buffer. The kernel holds the inode's lock from before it chooses the size until it is answered. So a size
// is cleared only by a request that is sent under that lock too, and never by the clock. See journal/bugs/X983-a-late-undo.md.
type undoSizes struct {
	sizeBounds
	zero     bool // zero is among them too
	emptying int  // truncating opens that may not have returned
}

func (u *undoSizes) fallsTo(size uint64) { u.floor = min(u.floor, size) }

// atLeast is for a request that has the inode's lock, and leaves the kernel with that size or more.
func (u *undoSizes) atLeast(size uint64) { u.floor, u.zero = max(u.floor, size), u.emptying > 0 }

func (k *kernelCache) mayUndoTo(size uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.undo.has(size) || size == 0 && k.undo.zero
}

// endWrite ends a write or an allocation that began with the given bounds. The kernel takes its end only if it succeeds.
func (k *kernelCache) endWrite(before sizeBounds, end uint64, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if err == nil {
		k.undo.atLeast(end)
	} else {
		k.floor = min(k.floor, before.floor)
	}
}

// noteUse is for any request that names the file, and so shows that its open has returned.
func (f *openFile) noteUse() {
	if k := &f.node.cache; f.emptying.Load() && f.emptying.Swap(false) {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.undo.emptying--
	}
}

// mayUndoWrite reports whether a plain truncation through the file may be of that kind.
func (f *openFile) mayUndoWrite(c *call, size uint64) bool {
	suspect := f.followsRefusal(size)
	if in := c.systemCall(); in != unknownCall {
		return in.writes()
	}
	return suspect || f.node.cache.mayUndoTo(size)
}

// answerUndo changes no size. It succeeds if the file surely has that size already, since the truncation may be
// real after all: an unseen program's, or that of the core file of one that was killed in a write.
func (f *openFile) answerUndo(c *call, in *fuse.SetAttrIn, out *fuse.AttrOut) error {
	if err := c.fs.router.Writable(); err != nil {
		return err
	}
	if err := f.requireSize(c, in.Size); err != nil {
		return err
	}
	unseen := c.systemCall() == unknownCall
	if unseen {
		// The touch has other machines save what they have written, which a real truncation would cut off.
		if err := f.touch(c); err != nil {
			return err
		}
		if err := f.requireSize(c, in.Size); err != nil {
			return err
		}
	}
	// A failed write clears these bits on a local disk too.
	if unseen && (c.from.Uid != 0 || in.Valid&fuse.FATTR_KILL_SUIDGID != 0) && f.MayBeSetID() {
		if err := cmp.Or(f.clearSetID(c), f.Refresh(c)); err != nil {
			return err
		}
	}
	c.fs.convertAttr(&out.Attr, c.impose(f.node, f.Attr()))
	f.node.cache.truncated(out.Size)
	return nil
}

func (f *openFile) requireSize(c *call, size uint64) error {
	err := f.Refresh(c)
	if err == nil && (f.Attr().Size != size || f.Stale()) {
		return errNoUndo
	}
	return err
}

// touch sets the time of modification, as even a truncation to the same size does.
func (f *openFile) touch(c *call) error {
	if err := f.guardWriter(c); err != nil {
		return err
	}
	_, err := c.fs.engine.SetAttr(c, c.caller(), f.node.ref(), files.AttrUpdate{Change: &wire.AttrChange{MtimeNow: true}})
	if errors.Is(err, wire.NotPermitted) {
		return errNoTouch
	}
	return err
}
