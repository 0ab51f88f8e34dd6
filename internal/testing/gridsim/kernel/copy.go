package kernel

import (
	"cmp"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

// CopyFrom is copy_file_range(2). Where Linux would go on to copy by reading and writing, it fails with EOPNOTSUPP.
func (f *File) CopyFrom(t *Thread, from *File, fromOffset, offset, length int64) (copied int64, err error) {
	k, n := t.kernel, f.inode
	err = f.use(t, unix.SYS_COPY_FILE_RANGE, func() error {
		if from.closed || from.flags&unix.O_ACCMODE == unix.O_WRONLY || f.flags&unix.O_ACCMODE == unix.O_RDONLY || f.flags&unix.O_APPEND != 0 {
			return syscall.EBADF
		}
		if length = min(length, int64(from.inode.attr.Size)-fromOffset); length <= 0 { // it does not ask for the size again
			return nil
		}
		from.inode.lock.Lock()
		err := k.writeBack(from.inode)
		from.inode.lock.Unlock()
		n.lock.Lock()
		defer n.lock.Unlock()
		if err := cmp.Or(err, k.writeBack(n)); err != nil {
			return err
		}
		in := &fuse.CopyFileRangeIn{
			InHeader: t.header(from.inode), FhIn: from.handle, OffIn: uint64(fromOffset),
			NodeIdOut: t.header(n).NodeId, FhOut: f.handle, OffOut: uint64(offset), Len: uint64(length),
		}
		var count uint32
		if err := t.send(func(fs fuse.RawFileSystem, c <-chan struct{}) (status fuse.Status) {
			count, status = fs.CopyFileRange(c, in)
			return status
		}); err != nil {
			return err
		}
		copied = int64(count)
		k.dropRange(n, ranges.Of(uint64(offset), uint64(copied)))
		k.resize(n, max(n.attr.Size, uint64(offset+copied)))
		return nil
	})
	return copied, err
}
