package nodes

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/base/wait"
)

// A Set is some of a mount's open files. It is safe for concurrent use, and takes no lock while it is empty.
type Set[F comparable] struct {
	mu    wait.Latch
	files map[F]struct{}
	size  atomic.Int32
}

// Add adds a file.
func (s *Set[F]) Add(f F) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files == nil {
		s.files = map[F]struct{}{}
	}
	s.files[f] = struct{}{}
	s.size.Store(int32(len(s.files)))
}

// Remove takes a file out.
func (s *Set[F]) Remove(f F) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.files, f)
	s.size.Store(int32(len(s.files)))
	if len(s.files) == 0 {
		s.files = nil
	}
}

// Empty reports whether there are no files.
func (s *Set[F]) Empty() bool { return s.size.Load() == 0 }

// List returns the files, in no order.
func (s *Set[F]) List() []F {
	if s.Empty() {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Keys(s.files))
}
