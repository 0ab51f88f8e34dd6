package mount

import (
	"bytes"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/wait"
)

// The kernel cuts a write after 256 pages, and each part of a writev takes at least one. Through the page cache
// it may cut one at any page. A save between two requests would tear an appended record. So the mount takes the
// whole record from the caller's memory at the first request, and the others find their work done.
// If the record cannot be had, other machines' appends are kept out until the call has ended: see fence.go.

// gatherWithin bounds that for a write through the page cache, whose source may be a mapping of the page that it has locked.
const gatherWithin = 10 * time.Second

// longestWrite is more than the kernel takes in one call.
const longestWrite = 1 << 31

// A gatheredRecord is what is still to come of an append that the kernel has cut.
type gatheredRecord struct {
	thread uint32
	offset uint64 // that the kernel will give the next request
	left   uint64
	rest   []byte // which is appended already; nil if it could not be had
}

// append is one request of an append. The kernel sends one at a time for a file.
func (f *openFile) append(c *call, t transfer, data []byte) (err error) {
	length, record, seen := uint64(len(data)), data, true
	next := gatheredRecord{thread: c.from.Pid, offset: t.Offset + length}
	switch last := f.gathered.Swap(nil); {
	case last == nil || last.thread != c.from.Pid || last.offset != t.Offset || last.left < length:
		var parts []ranges.Range
		parts, seen = cutParts(c, data, t.Cached)
		var whole []byte
		if whole, next.left = gather(c, t.Offset, data, parts, t.Cached); whole != nil {
			record, next.rest = whole, whole[length:]
		}
	case bytes.HasPrefix(last.rest, data):
		record, next.left, next.rest = nil, last.left-length, last.rest[length:]
	default:
		next.left = last.left - length
	}
	if unfinished := !seen || next.left > 0 && next.rest == nil; unfinished {
		err = f.AppendPart(c, record, c.fs.fenceOf(f.node))
	} else {
		err = f.Append(c, record)
	}
	if err == nil && next.left > 0 {
		f.gathered.Store(new(next))
	}
	return err
}

// cutParts returns the memory of the caller's write, if the kernel may have cut that. It reports false
// if the kernel may have, and the call cannot be seen.
func cutParts(c *call, first []byte, cached bool) (parts []ranges.Range, seen bool) {
	page := uint64(os.Getpagesize())
	if !cached && uint64(len(first)) < maxTransfer/page { // each page holds at least a byte
		return nil, true
	}
	switch in := c.systemCall(); in.Number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		return []ranges.Range{ranges.Of(in.Args[1], min(in.Args[2], longestWrite))}, true
	case unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2:
		if mostPages := uint64(len(first))/page + 2*in.Args[2]; !cached && mostPages < maxTransfer/page {
			return nil, true
		}
		c.stepAside() // the memory may have to be paged in
		parts = c.thread().Vector(in)
		return parts, parts != nil
	}
	return nil, false
}

// gather returns how many bytes of the caller's write follow its first request, and if it can, the whole record.
func gather(c *call, offset uint64, first []byte, parts []ranges.Range, cached bool) (record []byte, left uint64) {
	threads, tid, length := c.fs.threads, c.from.Pid, uint64(0)
	for _, part := range parts {
		length += min(part.To-part.From, longestWrite)
	}
	if left = length - min(length, uint64(len(first))); left == 0 || length > maxTransfer {
		return nil, left
	}
	c.stepAside()
	whole := make([]byte, length)
	take := func() bool { return threads.Memory(tid, whole, parts...) }
	if threads.MayWriteTo(tid, offset+length) && (cached && wait.InTime(gatherWithin, take) || !cached && take()) && bytes.HasPrefix(whole, first) {
		record = whole
	}
	return record, left
}
