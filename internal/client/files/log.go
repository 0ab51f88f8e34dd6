package files

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	memoryLog  = 4 << 20  // a longer log moves to the spool
	longSpool  = 16 << 20 // a longer one is freed in the background
	spoolLimit = 4 << 30  // with more spooled than this, logs are sealed early
)

// space accounts for the memory and disk that all logs use.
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

// discard frees a log's part of the spool. No program should wait for a long one's.
func (s *space) discard(b *spool.Buffer, size int64) {
	s.spooled.Add(-size)
	if size < longSpool {
		b.Free()
	} else {
		s.closing.Go(b.Free)
	}
}

// errFreed means that a log's bytes are no longer on this machine.
var errFreed = wire.Errorf(wire.Unreachable, "the written data is no longer kept on this machine")

// log holds written bytes in the order that they came, and becomes one blob.
// One goroutine at a time appends; any may read.
type log struct {
	space  *space
	writer *Handle // that began it
	user   uint32  // the writer's
	charge charge

	mu      sync.Mutex
	memory  []byte
	spool   *spool.Buffer
	size    int64
	taken   int64 // how far an upload has read
	sealAt  int64 // if its upload waits for it to be whole: the size at which it is
	sealed  bool
	passing bool // its bytes are freed once they are on the stores, not once they are saved
	freed   bool
	changed chan struct{} // closed at the next change, if someone waits for one
	offered *wire.BlobID  // its name in a save that did not wait for the stores
	upload  *upload       // the latest attempt
}

func (l *log) notify() {
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}

func (l *log) nextChange() <-chan struct{} {
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	return l.changed
}

// append adds p whole or not at all, and returns where it went.
func (l *log) append(p []byte) (piece, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.freed {
		return piece{}, errFreed
	}
	if l.spool == nil && l.grow(len(p)) {
		l.memory = append(l.memory, p...)
	} else if err := l.spill(p); err != nil {
		return piece{}, err
	}
	at := l.size
	l.size += int64(len(p))
	if l.sealAt != 0 && l.size >= l.sealAt && !l.sealed {
		l.sealed, l.passing = true, true
	}
	l.notify()
	return piece{length: int64(len(p)), log: l, at: at}, nil
}

// grow makes room in memory for n more bytes, if the budget allows.
func (l *log) grow(n int) bool {
	need, have := len(l.memory)+n, cap(l.memory)
	if need <= have {
		return true
	}
	want := min(max(need, 2*have), memoryLog)
	if need > want || !l.space.reserve(int64(want-have)) {
		return false
	}
	l.memory = append(make([]byte, 0, want), l.memory...)
	return true
}

// spill writes p to the spool, without keeping readers waiting meanwhile.
func (l *log) spill(p []byte) error {
	if l.spool == nil {
		b, err := l.space.disk.NewBuffer()
		if err != nil {
			return spoolError(err)
		}
		if err := b.WriteAt(l.memory, 0); err != nil {
			b.Free()
			return spoolError(err)
		}
		l.space.spooled.Add(l.size)
		l.space.shares.add(l, l.size)
		l.space.spools.Add(1)
		l.space.memory.Add(-int64(cap(l.memory)))
		l.spool, l.memory = b, nil
	}
	b, at := l.spool, l.size
	l.mu.Unlock()
	err := b.WriteAt(p, at)
	l.mu.Lock()
	switch {
	case l.freed:
		return errFreed
	case err != nil:
		return spoolError(err)
	}
	l.space.spooled.Add(int64(len(p)))
	l.space.shares.add(l, int64(len(p)))
	return nil
}

func spoolError(err error) error {
	return wire.Errorf(wire.KindOf(err), "cannot spool written data on this machine: %v", err)
}

// seal ends the log.
func (l *log) seal(passing bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.sealed {
		l.sealed, l.passing = true, passing
		l.notify()
	}
}

// state returns the log's length, and whether that is final.
func (l *log) state() (size int64, sealed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.size, l.sealed
}

// offer returns a sealed log as an inline upload, or nil if it is over the limit or
// on its way to the stores.
func (l *log) offer(session *metaclient.Session, limit int64) *wire.Upload {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.upload != nil || l.freed || l.size == 0 || l.size > limit {
		return nil
	}
	data := l.memory
	if l.spool != nil { // others' files had taken all the memory, which should not slow this save
		data = make([]byte, l.size)
		if l.spool.ReadAt(data, 0) != nil {
			return nil
		}
	}
	l.offered = session.NewBlob()
	return &wire.Upload{Id: l.offered, Size: uint64(l.size), Checksum: wire.Checksum(0, data), Inline: data}
}

// postpone notes that none of the log will be sent until it is sealed, which a write that
// takes it to the given size then does.
func (l *log) postpone(sealAt int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sealAt = sealAt
	l.notify()
}

// free gives up the bytes. The caller holds l.mu.
func (l *log) free() {
	l.space.memory.Add(-int64(cap(l.memory)))
	if l.spool != nil {
		l.space.discard(l.spool, l.size)
		l.space.shares.remove(l)
		l.space.spools.Add(-1)
	}
	l.memory, l.spool, l.freed = nil, nil, true
	l.notify()
}

// drop gives up the bytes and the upload.
func (l *log) drop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.free()
	if l.upload != nil {
		l.upload.cancel()
		l.upload = nil
	}
}

// read fills p from a range that has been appended.
func (l *log) read(p []byte, at int64) error {
	l.mu.Lock()
	memory, b, freed := l.memory, l.spool, l.freed
	l.mu.Unlock()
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
		return spoolError(err)
	}
	return nil
}

// logSource is a log as an upload reads it.
type logSource struct{ *log }

func (s logSource) ReadAt(p []byte, at int64) (int, error) {
	size, _ := s.state()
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

func (s logSource) Wait(ctx context.Context, have int64) (size int64, final bool, err error) {
	for {
		s.mu.Lock()
		if s.size > have || s.sealed {
			defer s.mu.Unlock()
			return s.size, s.sealed, nil
		}
		changed := s.nextChange()
		s.mu.Unlock()
		if err := await(ctx, changed); err != nil {
			return 0, false, err
		}
	}
}
