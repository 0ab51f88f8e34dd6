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
	writeBacks     sync.Map // of writeBack, by request
}

type writeBack struct {
	node     uint64
	answered chan struct{}
}

func mayBeBackground(request []byte) bool {
	op := header(request).Opcode
	return op == opRead || op == opWrite || op == opRelease
}

func isWriteBack(request []byte) bool {
	return header(request).Opcode == opWrite && native.Uint32(request[unsafe.Offsetof(fuse.WriteIn{}.WriteFlags):])&fuse.WRITE_CACHE != 0
}

func (b *background) begin(request []byte) {
	if mayBeBackground(request) {
		b.read.Add(1)
	}
	if isWriteBack(request) {
		b.writeBacks.Store(header(request).Unique, writeBack{header(request).NodeId, make(chan struct{})})
	}
}

func (b *background) end(request []byte) {
	if mayBeBackground(request) {
		b.answered.Add(1)
	}
	if isWriteBack(request) {
		if w, ok := b.writeBacks.LoadAndDelete(header(request).Unique); ok {
			close(w.(writeBack).answered)
		}
	}
}

// AwaitWriteBacks returns once the handlers have had all of a node's pages that the kernel has queued so far, or ctx has ended.
func (d *Device) AwaitWriteBacks(ctx context.Context, node uint64) {
	b := &d.background
	for range 2 { // a page's second write is queued only when its first is answered
		for {
			before := b.answered.Load()
			if !d.Drain(ctx, node) || b.read.Load()-before < b.limit || !wait.Sleep(ctx, time.Millisecond) {
				break
			}
		}
		for _, w := range b.writeBacks.Range {
			if w := w.(writeBack); w.node == node {
				select {
				case <-w.answered:
				case <-ctx.Done():
				}
			}
		}
	}
}
