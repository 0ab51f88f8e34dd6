package device

import (
	"context"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A ReleaseWatcher is a file system that must know of releases in the kernel's order.
type ReleaseWatcher interface {
	// Releasing is called before any later request is read, and must not wait.
	Releasing(handle uint64)
}

// note sees each request before the next is read.
func (d *Device) note(request []byte) {
	switch in := header(request); in.Opcode {
	case opRelease:
		if d.releasing != nil {
			d.releasing(native.Uint64(request[unsafe.Sizeof(fuse.InHeader{}):]))
		}
	case opNotifyReply:
		if done, ok := d.drains.LoadAndDelete(in.Unique); ok {
			close(done.(chan struct{}))
		}
	}
}

// Drain waits until every request that the kernel has queued so far has been read. To mark
// the end of the queue, it asks the kernel for none of a regular file's cached bytes, and the
// answer joins the queue like any request. It reports false if the kernel lacks the node.
func (d *Device) Drain(ctx context.Context, node uint64) bool {
	const retrieve, size = 5, 48
	number, done := d.lastDrain.Add(1), make(chan struct{})
	d.drains.Store(number, done)
	defer d.drains.Delete(number)
	var message [size]byte
	native.PutUint32(message[0:], size)
	native.PutUint32(message[4:], retrieve)
	native.PutUint64(message[16:], number)
	native.PutUint64(message[24:], node)
	if !d.send(message[:]) {
		return false
	}
	select {
	case <-done:
	case <-d.ended:
	case <-ctx.Done():
	}
	return true
}
