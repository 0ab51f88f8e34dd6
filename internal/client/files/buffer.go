package files

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	memoryBuffer = 4 << 20  // a longer buffer moves to the spool
	longSpool    = 16 << 20 // a longer one is freed in the background
	spoolLimit   = 4 << 30  // with more spooled than this, buffers are sealed early
)

// space accounts for the memory and disk that all buffers use.
type space struct {
	disk        *spool.Spool
	memoryLimit int64
	memory      atomic.Int64
	spooled     atomic.Int64
	closing     sync.WaitGroup
	spools      atomic.Int64
	shares      shares
}

func (s *space) reserve(n int64) bool {
	if s.memory.Add(n) > s.memoryLimit {
		s.memory.Add(-n)
		return false
	}
	return true
}

// discard frees a buffer's part of the spool. No program should wait for a long one's.
func (s *space) discard(b *spool.Buffer, size int64) {
	s.spooled.Add(-size)
	if size < longSpool {
		b.Free()
	} else {
		s.closing.Go(b.Free)
	}
}

// errFreed means that a buffer's bytes are no longer on this machine.
var errFreed = wire.Errorf(wire.Unreachable, "the written data is no longer kept on this machine")

// bufferState says what is to become of a buffer's bytes:
//
//	growing ──▶ sealed ──── its save ends ──────▶ freed
//	   └──────▶ evicting ── the stores have it ──▶─┘
//
// Dropping it frees it from any.
type bufferState int

const (
	bufferGrowing bufferState = iota
	bufferSealed
	bufferEvicting
	bufferFreed
)

// A writeBuffer holds written bytes in the order that they came, and becomes one blob.
// One goroutine at a time appends; any may read.
type writeBuffer struct {
	space  *space
	writer *writer // that began it
	user   uint32  // the writer's
	charge charge

	mu       sync.Mutex
	memory   []byte
	spool    *spool.Buffer
	size     int64
	checksum uint32 // of all of it, until it is longer than storeclient.MiddlingBlob
	taken    int64  // how far an upload has read
	sealAt   int64  // if its upload waits for it to be whole: the size at which it is
	state    bufferState
	changed  chan struct{} // closed at the next change, if someone waits for one
	offered  *wire.BlobID  // its name in a save that did not wait for the stores
	upload   *upload       // the latest attempt
	// reliesOn is the last upload that succeeded, once the bytes have been freed for that.
	reliesOn *wire.Upload
}

func (buf *writeBuffer) notify() {
	if buf.changed != nil {
		close(buf.changed)
		buf.changed = nil
	}
}

func (buf *writeBuffer) nextChange() <-chan struct{} {
	if buf.changed == nil {
		buf.changed = make(chan struct{})
	}
	return buf.changed
}

// append adds p whole or not at all, and returns where it went.
func (buf *writeBuffer) append(p []byte) (piece, error) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.state == bufferFreed {
		return piece{}, errFreed
	}
	inMemory := buf.spool == nil
	if inMemory {
		inMemory = buf.grow(len(p))
	}
	if inMemory {
		buf.memory = append(buf.memory, p...)
	} else if err := buf.spill(p); err != nil {
		return piece{}, err
	}
	at := buf.size
	if buf.size += int64(len(p)); buf.size <= storeclient.MiddlingBlob {
		buf.checksum = wire.Checksum(buf.checksum, p)
	}
	if buf.sealAt != 0 && buf.size >= buf.sealAt && buf.state == bufferGrowing {
		buf.state = bufferEvicting
	}
	buf.notify()
	return piece{length: int64(len(p)), buffer: buf, at: at}, nil
}

// grow makes room in memory for n more bytes, if the budget allows.
func (buf *writeBuffer) grow(n int) bool {
	need, have := len(buf.memory)+n, cap(buf.memory)
	if need <= have {
		return true
	}
	want := min(max(need, 2*have), memoryBuffer)
	if need > want {
		return false
	}
	reserved := buf.space.reserve(int64(want - have))
	if reserved {
		buf.memory = append(make([]byte, 0, want), buf.memory...)
	}
	return reserved
}

// spill writes p to the spool, without keeping readers waiting meanwhile.
func (buf *writeBuffer) spill(p []byte) error {
	if buf.spool == nil {
		b, err := buf.space.disk.NewBuffer()
		if err != nil {
			return spool.Error(err)
		}
		if err := b.WriteAt(buf.memory, 0); err != nil {
			b.Free()
			return spool.Error(err)
		}
		buf.space.spooled.Add(buf.size)
		buf.space.shares.add(buf, buf.size)
		buf.space.spools.Add(1)
		buf.space.memory.Add(-int64(cap(buf.memory)))
		buf.spool, buf.memory = b, nil
	}
	b, at := buf.spool, buf.size
	buf.mu.Unlock()
	err := b.WriteAt(p, at)
	buf.mu.Lock()
	switch {
	case buf.state == bufferFreed:
		return errFreed
	case err != nil:
		return spool.Error(err)
	}
	buf.space.spooled.Add(int64(len(p)))
	buf.space.shares.add(buf, int64(len(p)))
	return nil
}

// seal ends the buffer.
func (buf *writeBuffer) seal(next bufferState) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.state == bufferGrowing {
		buf.state = next
		buf.notify()
	}
}

// length returns the buffer's length, and whether that is final.
func (buf *writeBuffer) length() (size int64, sealed bool) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.size, buf.state != bufferGrowing
}

// unsent returns the size of a sealed buffer, or zero if it is on its way to the stores.
func (buf *writeBuffer) unsent() int64 {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.upload != nil || buf.state == bufferFreed {
		return 0
	}
	return buf.size
}

// offer returns a small, unsent buffer as an inline upload.
func (buf *writeBuffer) offer(session *metaclient.Session) (*wire.Upload, error) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.upload != nil || buf.state == bufferFreed { // a writer that waits for the stores has sent it since the plan was made
		return nil, wire.NeedsCopy
	}
	data := buf.memory
	if buf.spool != nil { // others' files had taken all the memory, which should not slow this save
		data = make([]byte, buf.size)
		if err := buf.spool.ReadAt(data, 0); err != nil {
			return nil, spool.Error(err)
		}
	}
	buf.offered = session.NewBlob()
	return &wire.Upload{Id: buf.offered, Size: uint64(buf.size), Checksum: buf.checksum, Inline: data}, nil
}

// awaited returns a sealed buffer as an upload whose receipts follow, or nil unless its stores are at work and will tell the primary.
// One that has ended is left to its own receipts, which may be from other stores than the primary has heard of.
func (buf *writeBuffer) awaited() *wire.Upload {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if u := buf.upload; u != nil && u.awaited && buf.state == bufferSealed && !work.IsClosed(u.done) {
		return &wire.Upload{Id: u.offered, Size: uint64(buf.size), Checksum: buf.checksum, ReceiptsFollow: true}
	}
	return nil
}

// postpone notes that none of the buffer will be sent until it is sealed, which a write that
// takes it to the given size then does.
func (buf *writeBuffer) postpone(sealAt int64) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	buf.sealAt = sealAt
	buf.notify()
}

// free gives up the bytes. The caller holds l.mu.
func (buf *writeBuffer) free() {
	buf.space.memory.Add(-int64(cap(buf.memory)))
	if buf.spool != nil {
		buf.space.discard(buf.spool, buf.size)
		buf.space.shares.remove(buf)
		buf.space.spools.Add(-1)
	}
	buf.memory, buf.spool, buf.state = nil, nil, bufferFreed
	buf.notify()
}

// drop gives up the bytes and the upload.
func (buf *writeBuffer) drop() {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	buf.free()
	if buf.upload != nil {
		buf.upload.cancel()
		buf.upload = nil
	}
}

// read fills p from a range that has been appended.
func (buf *writeBuffer) read(p []byte, at int64) error {
	buf.mu.Lock()
	memory, b, freed := buf.memory, buf.spool, buf.state == bufferFreed
	buf.mu.Unlock()
	switch {
	case freed:
		return errFreed
	case b == nil:
		copy(p, memory[at:])
		return nil
	}
	err := b.ReadAt(p, at)
	switch {
	case errors.Is(err, os.ErrClosed):
		return errFreed
	case err != nil:
		return spool.Error(err)
	}
	return nil
}

// bufferSource is a buffer as an upload reads it.
type bufferSource struct{ *writeBuffer }

func (s bufferSource) ReadAt(p []byte, at int64) (int, error) {
	size, _ := s.length()
	n := min(int64(len(p)), size-at)
	if n < 0 {
		return 0, io.EOF
	}
	if err := s.read(p[:n], at); err != nil {
		return 0, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken = max(s.taken, at+n)
	s.notify()
	if n < int64(len(p)) {
		return int(n), io.EOF
	}
	return len(p), nil
}

func (s bufferSource) Wait(ctx context.Context, have int64) (size int64, final bool, err error) {
	for {
		s.mu.Lock()
		if s.size > have || s.state != bufferGrowing {
			defer s.mu.Unlock()
			return s.size, s.state != bufferGrowing, nil
		}
		changed := s.nextChange()
		s.mu.Unlock()
		if err := work.Await(ctx, changed); err != nil {
			return 0, false, err
		}
	}
}
