package mount

import (
	"bytes"
	"os"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

// The kernel cuts a write after 256 pages, and each part of a writev takes at least one. Through the page cache
// it may cut one at any page. A save between two requests would tear an appended record. So the mount takes the
// whole record from the caller's memory at the first request, and the others find their work done.

// gatherWithin bounds that for a write through the page cache, whose source may be a mapping of the page that it has locked.
const gatherWithin = 10 * time.Second

// A gatheredRecord is what is still to come of an append that the kernel has cut.
type gatheredRecord struct {
	thread uint32
	offset uint64 // that the kernel will give the next request
	left   uint64
	rest   []byte // which is appended already; nil if it could not be had
}

// append is one request of an append. The kernel sends one at a time for a file.
func (f *openFile) append(c *call, in *fuse.WriteIn, data []byte) error {
	length, record := uint64(len(data)), data
	next := gatheredRecord{thread: in.Pid, offset: in.Offset + length}
	switch last := f.gathered.Swap(nil); {
	case last == nil || last.thread != in.Pid || last.offset != in.Offset || last.left < length:
		var whole []byte
		if whole, next.left = c.gather(in.Offset, data, in.WriteFlags&fuse.WRITE_LOCKOWNER == 0); whole != nil {
			record, next.rest = whole, whole[length:]
		}
	case bytes.HasPrefix(last.rest, data):
		record, next.left, next.rest = nil, last.left-length, last.rest[length:]
	default:
		next.left = last.left - length
	}
	err := f.Append(c, record)
	if err == nil && next.left > 0 {
		f.gathered.Store(new(next))
	}
	return err
}

// cutParts returns the memory of the caller's write, if the kernel may have cut that.
func (c *call) cutParts(first []byte, cached bool) []ranges.Range {
	switch in, page := c.systemCall(), uint64(os.Getpagesize()); in.number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		if cached {
			return []ranges.Range{ranges.Of(in.args[1], min(in.args[2], maxTransfer+1))}
		}
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		if mostPages := uint64(len(first))/page + 2*in.args[2]; cached || mostPages >= maxTransfer/page {
			c.stepAside() // the memory may have to be paged in
			return c.thread().vector(in.args[1], in.args[2])
		}
	}
	return nil
}

// gather returns how many bytes of the caller's write follow its first request, and if it can, the whole record.
func (c *call) gather(offset uint64, first []byte, cached bool) (record []byte, left uint64) {
	t, parts, length := c.thread(), c.cutParts(first, cached), uint64(0)
	for _, part := range parts {
		length += min(part.To-part.From, maxTransfer+1)
	}
	if length <= uint64(len(first)) || length > maxTransfer {
		return nil, 0
	}
	c.stepAside()
	var limit unix.Rlimit // at which the kernel cuts a write for good
	limited := unix.Prlimit(int(t), unix.RLIMIT_FSIZE, nil, &limit) == nil && offset+length > limit.Cur
	whole := make([]byte, length)
	take := func() bool { return t.copyMemory(whole, parts...) }
	if !limited && (cached && inTime(gatherWithin, take) || !cached && take()) && bytes.HasPrefix(whole, first) {
		record = whole
	}
	return record, length - uint64(len(first))
}
