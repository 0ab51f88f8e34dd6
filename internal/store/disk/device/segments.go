package device

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// SegmentSize is that of a huge page.
	SegmentSize = 2 << 20
	// MaxSegments bounds the memory.
	MaxSegments = 32
)

// Segments is the memory from which uploads are written directly. It is mapped apart
// from the heap so that it can be in huge pages: a disk takes one contiguous buffer
// much faster than 512 scattered pages.
type Segments struct {
	mu     sync.Mutex
	mapped []byte // nil until it is needed
	free   [][]byte
}

// Take returns nil if there is none to be had.
func (s *Segments) Take() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mapped == nil {
		s.mapLocked()
	}
	if len(s.free) == 0 {
		return nil
	}
	segment := s.free[len(s.free)-1] // the last used, so that the rest stay untouched
	s.free = s.free[:len(s.free)-1]
	return segment
}

func (s *Segments) mapLocked() {
	mapped, err := unix.Mmap(-1, 0, (MaxSegments+1)*SegmentSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return
	}
	_ = unix.Madvise(mapped, unix.MADV_HUGEPAGE) // small pages are only slower
	s.mapped = mapped
	aligned := mapped[-uintptr(unsafe.Pointer(&mapped[0]))%SegmentSize:]
	for i := range MaxSegments {
		s.free = append(s.free, aligned[i*SegmentSize:][:SegmentSize])
	}
}

func (s *Segments) release(segment []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free = append(s.free, segment)
}

// unmap comes after every release.
func (s *Segments) unmap() error {
	if s.mapped == nil {
		return nil
	}
	return unix.Munmap(s.mapped)
}
