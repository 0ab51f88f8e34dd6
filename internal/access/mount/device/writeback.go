package device

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/base/wait"
)

// background follows the requests that the kernel may have sent with nobody waiting. It sends only so many of
// those at a time, and keeps the rest where Drain does not reach.
type background struct {
	limit          uint64 // well below the kernel's
	read, answered atomic.Uint64
	transfers      sync.Map // of transfer, by request
}

// A transfer is a read or a write-back of pages.
type transfer struct {
	read     bool
	node     uint64
	answered chan struct{}
}

func mayBeBackground(request []byte) bool {
	op := header(request).Opcode
	return op == opRead || op == opWrite || op == opRelease
}

func isTransfer(request []byte) bool {
	switch header(request).Opcode {
	case opRead:
		return native.Uint32(request[unsafe.Offsetof(fuse.ReadIn{}.ReadFlags):])&fuse.READ_LOCKOWNER == 0
	case opWrite:
		return native.Uint32(request[unsafe.Offsetof(fuse.WriteIn{}.WriteFlags):])&fuse.WRITE_CACHE != 0
	}
	return false
}

func (b *background) begin(request []byte) {
	if mayBeBackground(request) {
		b.read.Add(1)
	}
	if isTransfer(request) {
		b.transfers.Store(header(request).Unique, transfer{header(request).Opcode == opRead, header(request).NodeId, make(chan struct{})})
	}
}

func (b *background) end(request []byte) {
	if mayBeBackground(request) {
		b.answered.Add(1)
	}
	if isTransfer(request) {
		if w, ok := b.transfers.LoadAndDelete(header(request).Unique); ok {
			close(w.(transfer).answered)
		}
	}
}

// AwaitPages returns once all the write-backs of a node's pages that the kernel has queued so far have been
// answered, and perhaps the reads too, or ctx has ended.
func (d *Device) AwaitPages(ctx context.Context, node uint64, reads bool) {
	b := &d.background
	for range 2 { // a page's second write is queued only when its first is answered
		for {
			before := b.answered.Load()
			if !d.Drain(ctx, node) || b.read.Load()-before < b.limit || !wait.Sleep(ctx, time.Millisecond) {
				break
			}
		}
		for _, w := range b.transfers.Range {
			if w := w.(transfer); w.node == node && (reads || !w.read) {
				select {
				case <-w.answered:
				case <-ctx.Done():
				}
			}
		}
	}
}
