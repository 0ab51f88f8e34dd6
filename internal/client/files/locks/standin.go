package locks

import (
	"context"
	"sync"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// SQLite and HDF5 take a shared lock before they read, and only a primary can give one. At a site that is
// cut off, a reader is given a stand-in. That keeps no writer out, so it keeps the reader from seeing one instead:
// its reads fail once the file has moved on. See journal/bugs/F17-shared-locks-while-cut-off.md.

var errStandInOutdated = wire.Errorf(wire.Unknown, "the file has changed under a lock that was given while its site was cut off")

// A standIn is the ranges that an owner has been given, and the file as it was at the first.
type standIn struct {
	over  ranges.Set
	since State
}

// A State differs from an earlier one if a file's bytes may. A flagged generation may be of a history
// that is then given up, and its number used again, which the size and time show.
type State struct {
	Generation, Size uint64
	Modified         int64
	Dirty            bool
}

// StandIns are those of one opening of a file.
type StandIns struct {
	Of interface{ State() State }

	mu      sync.Mutex // comes before the file's own lock
	byOwner map[lockOwner]standIn
}

func rangeOf(l *wire.Lock) ranges.Set {
	if coversEverything(l) {
		return ranges.New(ranges.All)
	}
	return ranges.New(ranges.Of(l.Start, l.End-l.Start+1))
}

// standIn grants a shared lock on this client alone, if the handle only reads, answers are flagged,
// and the file was not locked against it when the site last heard. It flags the handle.
func (h *Holder) standIn(ctx context.Context, l *wire.Lock) bool {
	free := func() bool {
		conflict, err := h.TestLock(ctx, l)
		return conflict == nil && err == nil // or its holder may have saved half of its work
	}
	if l.Kind != wire.Lock_SHARED || !h.file.ShowStale(ctx, free) {
		return false
	}
	s := h.standIns
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byOwner == nil {
		s.byOwner = map[lockOwner]standIn{}
	}
	given, has := s.byOwner[ownerOf(l)]
	if !has {
		given.since = s.Of.State()
	}
	given.over = given.over.Union(rangeOf(l))
	s.byOwner[ownerOf(l)] = given
	return true
}

// drop follows a lock or an unlock, which takes its range out of a stand-in.
func (s *StandIns) drop(l *wire.Lock) {
	s.mu.Lock()
	defer s.mu.Unlock()
	given := s.byOwner[ownerOf(l)]
	if given.over = given.over.Without(rangeOf(l)); len(given.over) > 0 {
		s.byOwner[ownerOf(l)] = given
	} else {
		delete(s.byOwner, ownerOf(l))
	}
}

// Check fails if the file has changed under a stand-in.
func (s *StandIns) Check() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, given := range s.byOwner {
		if given.since != s.Of.State() {
			return errStandInOutdated
		}
	}
	return nil
}
