package mount

import (
	"cmp"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An undo is a truncation that the kernel asks for by itself, after a write that failed. Package pagecache has the race.

// errNoUndo is ignored by the kernel, if it was the kernel that asked.
var errNoUndo = wire.Errorf(wire.Unknown, "the file may have changed size elsewhere, and this truncation may only be the kernel's, after a failed write")

// errNoTouch is for a descriptor that has outlived its caller's right to write. Nobody has been made to save.
var errNoTouch = wire.Errorf(wire.Unknown, "the caller may no longer write the file, so others' unsaved bytes cannot be ruled out")

// mayUndoWrite reports whether a plain truncation through the file may be an undo.
func (f *openFile) mayUndoWrite(c *call, size uint64) bool {
	suspect := f.MayUndoTo(size)
	in := c.systemCall()
	return in.Writes() || in.Number != unix.SYS_FTRUNCATE && suspect
}

// answerUndo changes no size. It succeeds if the file surely has that size already, since the truncation may be
// real after all: an unseen program's, or that of the core file of one that was killed in a write.
func (f *openFile) answerUndo(c *call, change attrChange) error {
	if err := c.fs.router.Writable(); err != nil {
		return err
	}
	if err := f.requireSize(c, *change.Size); err != nil {
		return err
	}
	unseen := !c.systemCall().Writes()
	if unseen {
		// The touch has other machines save what they have written, which a real truncation would cut off.
		if err := f.touch(c); err != nil {
			return err
		}
		if err := f.requireSize(c, *change.Size); err != nil {
			return err
		}
	}
	// A failed write clears these bits on a local disk too.
	if unseen && (c.from.Uid != 0 || change.clearsSetID) && f.MayBeSetID() {
		return cmp.Or(f.clearSetID(c), f.Refresh(c))
	}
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
