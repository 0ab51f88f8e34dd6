package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// When an asynchronous write beyond the kernel's idea of the end fails, the kernel tidies up by truncating the file to
// that size, in a request that is just like ftruncate's. Other machines may have written beyond it.
// See journal/bugs/X551-a-failed-write-truncates.md.

// errNoUndo is ignored by the kernel, if it was the kernel that asked.
var errNoUndo = wire.Errorf(wire.Unknown, "the file has changed size elsewhere, and this truncation may only be the kernel's, after a failed write")

// mayUndoWrite reports whether a plain truncation through the file may be of that kind.
func (f *openFile) mayUndoWrite(c *call, size uint64) bool {
	refusedTo := f.refusedTo.Swap(0)
	if in := c.systemCall(); in != unknownCall {
		return in.writes()
	}
	return refusedTo > size && f.node.cache.mayBe(size)
}

// answerUndo changes nothing. It succeeds if there is nothing to change, since a program may have asked after all.
func (f *openFile) answerUndo(c *call, size uint64, out *fuse.AttrOut) error {
	if c.systemCall().writes() {
		return errNoUndo
	}
	if err := f.Refresh(c); err != nil {
		return err
	}
	attr := f.Attr()
	if attr.Size != size {
		return errNoUndo
	}
	c.fs.convertAttr(&out.Attr, c.impose(f.node, attr))
	f.node.cache.truncated(out.Size)
	return nil
}
