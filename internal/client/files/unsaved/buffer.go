package unsaved

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// ErrFreed means that a buffer's bytes are no longer on this machine.
var ErrFreed = wire.Errorf(wire.Unreachable, "the written data is no longer kept on this machine")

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

// A Buffer holds written bytes in the order that they came, and becomes one blob.
// One goroutine at a time appends; any may read.
type Buffer struct {
	pool   *Pool
	owner  Owner
	user   uint32 // who began it
	charge charge
	copied *storeclient.Copied // nil unless it is from Copy, and so never has bytes of its own

	mu       sync.Mutex
	memory   memory
	spool    *spool.Buffer
	spooled  int64 // how many of the first bytes that has
	size     int64
	checksum uint32 // of the bytes as they were appended, and so before the spool had them
	taken    int64  // how far an upload has read
	sealAt   int64  // if its upload waits for it to be whole: the size at which it is
	state    bufferState
	changed  chan struct{} // closed at the next change, if someone waits for one
	offered  *wire.BlobID  // its name in a save that did not wait for the stores
	upload   *Upload       // the latest attempt
	// reliesOn is the last upload that succeeded, once the bytes have been freed for that.
	reliesOn *wire.Upload

	spooling     bool // a write to the spool is under way
	spoolsBehind bool // a goroutine is making those
	spoolFailed  bool // the last one did, so the next is left to an append
}

// An Owner is asked to give a buffer up when its user has too much of the spool. Unless a save has taken the buffer,
// and will free it anyway, it evicts the buffer and returns its upload. It fails if that save has had a setback.
type Owner func(*Buffer) (*Upload, error)

// NewBuffer returns an empty buffer, which counts against a user. It must be dropped.
func (pool *Pool) NewBuffer(user uint32, owner Owner) *Buffer {
	return &Buffer{pool: pool, owner: owner, user: user}
}

// Takes reports whether n more bytes should go into this buffer, and not begin another.
func (buf *Buffer) Takes(n int64) bool {
	size, sealed := buf.Length()
	crowded := size > buf.pool.Lead && buf.pool.spooled.Load() > sizes.CrowdedSpool
	return !sealed && !crowded && size+n <= buf.pool.Blob
}

func (buf *Buffer) notify() {
	if buf.changed != nil {
		close(buf.changed)
		buf.changed = nil
	}
}

func (buf *Buffer) nextChange() <-chan struct{} {
	if buf.changed == nil {
		buf.changed = make(chan struct{})
	}
	return buf.changed
}

// Append adds p whole or not at all, and returns where it went.
func (buf *Buffer) Append(p []byte) (at int64, err error) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	inMemory, err := buf.makeRoom(len(p))
	if err != nil {
		return 0, err
	}
	if inMemory {
		buf.memory.append(p)
	} else if err := buf.writeSpool(p); err != nil {
		return 0, err
	} else {
		buf.memory.start = buf.spooled
	}
	at = buf.size
	buf.size, buf.checksum = at+int64(len(p)), wire.Checksum(buf.checksum, p)
	if buf.sealAt != 0 && buf.size >= buf.sealAt && buf.state == bufferGrowing {
		buf.state = bufferEvicting
	}
	buf.spoolBehind()
	buf.notify()
	return at, nil
}

// Seal ends the buffer, and keeps its bytes for its save.
func (buf *Buffer) Seal() { buf.seal(bufferSealed) }

// Evict ends the buffer, whose bytes are freed once an upload has succeeded. It does nothing to one that has ended.
func (buf *Buffer) Evict() { buf.seal(bufferEvicting) }

func (buf *Buffer) seal(next bufferState) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.state == bufferGrowing {
		buf.state = next
		buf.notify()
	}
}

// Length returns the buffer's length, and whether that is final.
func (buf *Buffer) Length() (size int64, sealed bool) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.size, buf.state != bufferGrowing
}

// Unsent returns the size of a sealed buffer, or zero if it is on its way to the stores.
func (buf *Buffer) Unsent() int64 {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.upload != nil || buf.state == bufferFreed {
		return 0
	}
	return buf.size
}

// Offer returns a small, unsent buffer as an inline upload.
func (buf *Buffer) Offer(session *metaclient.Session) (*wire.Upload, error) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.upload != nil || buf.state == bufferFreed { // a writer that waits for the stores has sent it since the plan was made
		return nil, wire.NeedsCopy
	}
	data := buf.memory.short
	if int64(len(data)) != buf.size {
		data = make([]byte, buf.size)
		if rest := buf.memory.readEnd(data, 0); len(rest) > 0 { // others' files had taken all the memory, which should not slow this save
			if err := buf.spool.ReadAt(rest, 0); err != nil {
				return nil, spool.Error(err)
			}
		}
	}
	buf.offered = session.NewBlob()
	return &wire.Upload{Id: buf.offered, Size: uint64(buf.size), Checksum: buf.checksum, Inline: data}, nil
}

// ErrRotten means that a buffer's bytes no longer have the checksum of those that were appended.
var ErrRotten = wire.Errorf(wire.Damaged, "written bytes changed on this machine before they were stored; check its memory, and the spool's disk")

// check fails if the stores were sent other bytes than were appended.
func (buf *Buffer) check(stored *wire.Upload) error {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if stored.Size != uint64(buf.size) || stored.Checksum != buf.checksum && buf.copied == nil {
		return ErrRotten
	}
	return nil
}

// postpone notes that none of the buffer will be sent until it is sealed, which a write that
// takes it to the given size then does.
func (buf *Buffer) postpone(sealAt int64) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	buf.sealAt = sealAt
	buf.notify()
}

// free gives up the bytes. The caller holds buf.mu.
func (buf *Buffer) free() {
	buf.pool.memory.Add(-buf.memory.free())
	if buf.spool != nil {
		buf.pool.discard(buf.spool, buf.spooled)
		buf.pool.shares.remove(buf)
		buf.pool.spools.Add(-1)
	}
	buf.spool, buf.state = nil, bufferFreed
	buf.notify()
}

// Drop gives up the bytes and the upload.
func (buf *Buffer) Drop() {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	buf.free()
	if buf.upload != nil {
		buf.upload.cancel()
		buf.upload = nil
	}
}

// Read fills p from a range that has been appended.
func (buf *Buffer) Read(p []byte, at int64) error {
	buf.mu.Lock()
	b, freed := buf.spool, buf.state == bufferFreed
	if !freed {
		p = buf.memory.readEnd(p, at)
	}
	buf.mu.Unlock()
	switch {
	case freed:
		return ErrFreed
	case len(p) == 0:
		return nil
	}
	err := b.ReadAt(p, at)
	switch {
	case errors.Is(err, os.ErrClosed):
		return ErrFreed
	case err != nil:
		return spool.Error(err)
	}
	return nil
}

// bufferSource is a buffer as an upload reads it.
type bufferSource struct{ *Buffer }

func (s bufferSource) ReadAt(p []byte, at int64) (int, error) {
	size, _ := s.Length()
	n := min(int64(len(p)), size-at)
	if n < 0 {
		return 0, io.EOF
	}
	if err := s.Read(p[:n], at); err != nil {
		return 0, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken = max(s.taken, at+n)
	s.dropSent()
	s.notify()
	if n < int64(len(p)) {
		return int(n), io.EOF
	}
	return len(p), nil
}

func (s bufferSource) Lend(at, most int64) transport.Buffer {
	s.mu.Lock()
	defer s.mu.Unlock()
	bytes := s.memory.lend(at, most)
	if bytes != nil {
		s.taken = max(s.taken, at+int64(bytes.Len()))
		s.dropSent()
		s.notify()
	}
	return bytes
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
