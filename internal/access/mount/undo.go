package mount

import (
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// When an asynchronous write beyond the kernel's idea of the end fails, the kernel tidies up by truncating the file to
// that size, in a request that is just like ftruncate's. Other machines may have written beyond it.
// See journal/bugs/X551-a-failed-write-truncates.md.

// errNoUndo is ignored by the kernel, if it was the kernel that asked.
var errNoUndo = wire.Errorf(wire.Unknown, "the file may have changed size elsewhere, and this truncation may only be the kernel's, after a failed write")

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

// mayUndoTo reports whether the kernel may have had a size when a write failed of which the mount never heard,
// as one from a bad buffer does. That is its size now, or one that a stat has replaced since.
func (k *kernelCache) mayUndoTo(size uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.undoable.has(size)
}

// undoArrives is how long the kernel is given, from when it chose the size, to bring its own truncation here.
const undoArrives = 100 * time.Millisecond

// noteCapabilityQuestion is for the question that the kernel asks before a program's truncation, and not before its own.
// It asks only for the length. So may a program, at any time, so one that cannot be seen waits for what may be on its way.
func (c *call) noteCapabilityQuestion(n *node) {
	n.cache.expectTruncation(func() {
		if c.systemCall() == unknownCall {
			c.stepAside()
			time.Sleep(undoArrives)
		}
	})
}

// expectTruncation clears the sizes before the present one of suspicion, once settle has returned.
func (k *kernelCache) expectTruncation(settle func()) {
	k.mu.Lock()
	present := exactly(k.likely)
	earlier := k.undoable != present
	k.mu.Unlock()
	if earlier {
		settle()
		k.mu.Lock()
		defer k.mu.Unlock()
		k.undoable = present.or(exactly(k.likely))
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

// answerUndo changes no byte. It succeeds if there is surely nothing to change, since the truncation may be
// real after all: an unseen program's, or that of the core file of one that was killed in a write.
func (f *openFile) answerUndo(c *call, size uint64, out *fuse.AttrOut) error {
	if err := c.fs.router.Writable(); err != nil {
		return err
	}
	if err := f.requireSize(c, size); err != nil {
		return err
	}
	if c.systemCall() == unknownCall {
		if err := f.touch(c); err != nil {
			return err
		}
		// That has had other machines save what they had written, which a real truncation would cut off.
		if err := f.requireSize(c, size); err != nil {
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
	if f.Attr().Mode&(unix.S_ISUID|unix.S_ISGID) != 0 && c.from.Uid != 0 { // it would clear those too
		return errNoUndo
	}
	if err := f.guardWriter(c); err != nil {
		return err
	}
	_, err := c.fs.engine.SetAttr(c, c.caller(), f.node.ref(), files.AttrUpdate{Change: &wire.AttrChange{MtimeNow: true}})
	if errors.Is(err, wire.NotPermitted) { // the descriptor has outlived the caller's right to write, and nobody has been made to save
		return errNoUndo
	}
	return err
}
