package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

// mostCopied bounds one request, during which the kernel keeps the file's other writers waiting.
const mostCopied = 256 << 20

// errCopyByHand has the kernel make this one copy by reads and writes.
const errCopyByHand = errno(unix.EOPNOTSUPP)

// CopyFileRange may copy fewer bytes than were asked for, as the system call may.
func (h *handlers) CopyFileRange(cancel <-chan struct{}, in *fuse.CopyFileRangeIn) (copied uint32, _ fuse.Status) {
	c, _ := h.begin(cancel, &in.InHeader, untilKilled)
	defer c.end()
	from, _ := h.file(in.FhIn).(*openFile)
	to, _ := h.file(in.FhOut).(*openFile)
	if from == nil || to == nil || in.Flags != 0 || to.writesThrough {
		return 0, h.status(errCopyByHand)
	}
	length, err := to.copyFrom(c, from, int64(in.OffIn), min(int64(in.Len&ranges.End), mostCopied), in.OffOut)
	return uint32(length), h.status(err)
}

// copyFrom is a direct write, of bytes that the stores have copied.
func (f *openFile) copyFrom(c *call, from *openFile, off, length int64, at uint64) (int64, error) {
	if !c.inKernel(f.node).MayCopyFrom(c.inKernel(from.node)) {
		return 0, errCopyByHand
	}
	copied := f.CopyFrom(c, from.Handle, off, length)
	if copied == nil {
		return 0, errCopyByHand
	}
	defer copied.Close()
	written, t := ranges.Of(at, uint64(copied.Length)), transfer{Offset: at, ClearsSetID: c.from.Uid != 0} // the kernel has no flag for that here
	w := c.inKernel(f.node).BeginCopy(&f.File, t, uint64(copied.Length))
	err := f.writeBytes(c, w, t, func() (ranges.Range, error) { return written, copied.WriteAt(c, int64(at)) })
	f.node.writtenBy.Store(c.from.Pid)
	if w.End(err); err != nil {
		return 0, err
	}
	return copied.Length, nil
}
