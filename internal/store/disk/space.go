package disk

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/diskhealth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// The reserve is the part of the disk that new copies may not use. It is for
	// the index, deletions, and copies on their way out of a half-dead pack.
	minReserve = 16 << 20
	maxReserve = 1 << 30

	// Half of the ballast is for logging deletions, and the rest for the flush that lets their packs go.
	ballastBytes = 2 << 20

	// flushRoom is the least room in which the index is flushed.
	flushRoom = 256 << 10

	fullBelow = 64 << 10
	unbounded = math.MaxInt64 / 4
)

var errFull = wire.Errorf(wire.NoSpace, "the store is full")

// Space is how much a disk can hold.
type Space struct {
	Capacity, Free int64
	Full           bool
}

// space shares out a volume's room.
type space struct {
	folder   *folder
	ballast  *diskhealth.Ballast
	capacity *atomic.Int64 // a limit on the sum of the copies' sizes, or zero
	used     func() int64  // that sum

	unwritten atomic.Int64 // reserved for copies, but not yet on the disk, which therefore measures as free

	mu      sync.Mutex
	pending int64 // promised to copies that are being written
	total   int64 // of the disk
	reserve int64
	free    int64 // on the disk, less the reserve and what was promised since it was measured
}

// room returns what is left on the disk, the reserve included.
func (s *space) room() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.free + s.reserve + s.unwritten.Load()
}

func (s *space) reserved() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reserve
}

func (s *space) report() Space {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := Space{Capacity: s.total, Free: s.freeLocked()}
	if capacity := s.capacity.Load(); capacity > 0 {
		r.Capacity = min(r.Capacity, capacity)
	}
	r.Full = r.Free < fullBelow
	return r
}

func (s *space) freeLocked() int64 {
	free := s.free
	if capacity := s.capacity.Load(); capacity > 0 {
		free = min(free, capacity-s.used()-s.pending)
	}
	return max(free, 0)
}

// promise sets room aside for a copy, until it is released. It fails unless that leaves spare bytes free.
func (s *space) promise(bytes, spare int64) error {
	if s.tryPromise(bytes, spare) {
		return nil
	}
	s.measure() // space may have come back since the last look
	if s.tryPromise(bytes, spare) {
		return nil
	}
	return errFull
}

func (s *space) tryPromise(bytes, spare int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if bytes+spare > s.freeLocked() {
		return false
	}
	s.pending += bytes
	s.free -= bytes
	return true
}

func (s *space) release(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending -= bytes
}

// measure looks at the disk's free space, and fills the ballast.
func (s *space) measure() {
	total, free, reserve := int64(unbounded), int64(unbounded), int64(maxReserve)
	if usage, err := s.folder.FS.GetDiskUsage(s.folder.Dir); err == nil {
		total = int64(usage.TotalBytes)
		reserve = min(max(total/50, minReserve), maxReserve)
		free = int64(usage.AvailBytes) - reserve - s.unwritten.Load()
		if s.ballast.Held() >= ballastBytes || s.folder.present() == nil {
			_ = s.ballast.Take(ballastBytes, usage.AvailBytes > minReserve/2) // the probe tells of a disk that fails
		}
	} else if s.reserved() != 0 && !errors.Is(err, vfs.ErrUnsupported) {
		return // the last figures are better than none
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.total, s.free, s.reserve = total, free, reserve
}

// roomFor is for the disk's own needs, which may use the reserve.
func (s *space) roomFor(bytes int64) error {
	s.measure()
	if s.room() < bytes {
		return fmt.Errorf("even the reserve is used up; free a few MiB: %w", syscall.ENOSPC)
	}
	return nil
}
