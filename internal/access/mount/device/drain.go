package device

import (
	"context"
	"math"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

// A ReleaseWatcher is a file system that must know of releases in the kernel's order.
type ReleaseWatcher interface {
	// Releasing is called before any later request is read, and must not wait.
	Releasing(handle uint64)
}

// note sees each request before the next is read.
func (d *Device) note(request []byte) {
	d.background.begin(request)
	switch in := header(request); in.Opcode {
	case opRelease:
		if d.releasing != nil {
			d.releasing(native.Uint64(request[unsafe.Sizeof(fuse.InHeader{}):]))
		}
	case opNotifyReply:
		if done, ok := d.drains.LoadAndDelete(in.Unique); ok {
			done.(chan uint32) <- native.Uint32(request[unsafe.Offsetof(fuse.NotifyRetrieveIn{}.Size):])
		}
	}
}

// Drain waits until every request that the kernel has queued so far has been read. To mark
// the end of the queue, it asks the kernel for none of a regular file's cached bytes, and the
// answer joins the queue like any request. It reports false if the kernel lacks the node.
func (d *Device) Drain(ctx context.Context, node uint64) bool {
	_, known := d.retrieve(ctx, node, 0, 0)
	return known
}

// Cached returns how many bytes from the start of a range the kernel has pages for, or fewer but not none. If it cannot tell, that is all.
func (d *Device) Cached(ctx context.Context, node uint64, r ranges.Range) uint64 {
	length, _ := d.retrieve(ctx, node, r.From, uint32(min(r.To-r.From, math.MaxInt32)))
	return uint64(length)
}

// retrieve asks for cached bytes, and returns how many came. They are of no use, as they may be of a page that has yet to be filled.
func (d *Device) retrieve(ctx context.Context, node, offset uint64, length uint32) (_ uint32, known bool) {
	const retrieve, size = 5, 48
	number, done := d.lastDrain.Add(1), make(chan uint32, 1)
	d.drains.Store(number, done)
	defer d.drains.Delete(number)
	var message [size]byte
	native.PutUint32(message[0:], size)
	native.PutUint32(message[4:], retrieve)
	native.PutUint64(message[16:], number)
	native.PutUint64(message[24:], node)
	native.PutUint64(message[32:], offset)
	native.PutUint32(message[40:], length)
	if !d.send(message[:]) {
		return 0, false
	}
	select {
	case length = <-done:
	case <-d.ended:
	case <-ctx.Done():
	}
	return length, true
}
