package mount

import (
	"bytes"
	"os"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// The kernel cuts a write after 256 pages, and each part of a writev takes at least one. A save between
// two requests would tear an appended record. So the mount takes the whole record from the caller's memory
// at the first request, and the others find their work done.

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
		if whole, next.left = c.gather(in.Offset, data); whole != nil {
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

// gather returns how many bytes of the caller's writev follow its first request, and if it can, the whole record.
func (c *call) gather(offset uint64, first []byte) (record []byte, left uint64) {
	in, t, page := c.systemCall(), thread(c.from.Pid), uint64(os.Getpagesize())
	if in.number != unix.SYS_WRITEV && in.number != unix.SYS_PWRITEV && in.number != unix.SYS_PWRITEV2 {
		return nil, 0
	}
	if mostPages := uint64(len(first))/page + 2*in.args[2]; mostPages < maxTransfer/page {
		return nil, 0
	}
	c.stepAside() // the memory may have to be paged in
	parts, length := t.vector(in.args[1], in.args[2]), uint64(0)
	for _, part := range parts {
		length += min(part.To-part.From, maxTransfer+1)
	}
	if length <= uint64(len(first)) || length > maxTransfer {
		return nil, 0
	}
	var limit unix.Rlimit // at which the kernel cuts a write for good
	limited := unix.Prlimit(int(t), unix.RLIMIT_FSIZE, nil, &limit) == nil && offset+length > limit.Cur
	if record = make([]byte, length); limited || !t.copyMemory(record, parts...) || !bytes.HasPrefix(record, first) {
		record = nil
	}
	return record, length - uint64(len(first))
}
