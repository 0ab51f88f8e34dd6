package locks

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// SQLite and HDF5 take a shared lock before they read, and only a primary can give one. At a site that is
// cut off, a reader is given a stand-in. That keeps no other client's writer out, so it keeps the reader from seeing one instead:
// its reads fail once the file has moved on. See journal/bugs/F17-shared-locks-while-cut-off.md.
//
// That check cannot hide a writer on the reader's own mount:
//
//  1. The cut heals, and the writer takes an exclusive lock, as the primary knows nothing of the stand-in.
//  2. The writer stores through a mapping, to a page that the kernel shares with the reader.
//  3. The reader reads that page. Neither the store nor the read reaches the mount.
//
// So within one client a stand-in is a real lock: it and a conflicting exclusive lock exclude each other. A stand-in is noted
// before it looks in the Table, and an exclusive lock looks for stand-ins and is noted under the Table's mutex. So of two that race, one is refused.

var (
	errStandInOutdated = wire.Errorf(wire.Unknown, "the file has changed under a lock that was given while its site was cut off")
	errStandInHolds    = wire.Errorf(wire.Locked, "the file has a lock that was given while its site was cut off")
)

// A standIn is the ranges that an owner has been given through one opening, and the file as it was at the first.
type standIn struct {
	holder *Holder
	owner  lockOwner
	pid    uint32
	over   ranges.Set
	since  State
}

// A State differs from an earlier one if a file's bytes may. A flagged generation may be of a history
// that is then given up, and its number used again, which the size and time show.
type State struct {
	Generation, Size uint64
	Modified         int64
	Dirty            bool
}

// StandIns are all of one client's. The zero value is ready for use.
type StandIns struct {
	mu     sync.Mutex // no other lock is taken under it
	byFile map[uint64][]standIn
	any    atomic.Bool // spares reads the mutex
}

// on returns a file's stand-ins, which the caller must not change.
func (s *StandIns) on(ino uint64) []standIn {
	if !s.any.Load() {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byFile[ino]
}

// update lets change edit a copy of a file's stand-ins, and keeps those that still have a range.
func (s *StandIns) update(ino uint64, change func([]standIn) []standIn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byFile == nil {
		s.byFile = map[uint64][]standIn{}
	}
	s.byFile[ino] = slices.DeleteFunc(change(slices.Clone(s.byFile[ino])), func(given standIn) bool { return len(given.over) == 0 })
	if len(s.byFile[ino]) == 0 {
		delete(s.byFile, ino)
	}
	s.any.Store(len(s.byFile) > 0)
}

func spanOf(l *wire.Lock) ranges.Range {
	if coversEverything(l) {
		return ranges.All
	}
	return ranges.Of(l.Start, l.End-l.Start+1)
}

// RangeOf returns the bytes that a lock covers.
func RangeOf(l *wire.Lock) ranges.Set { return ranges.New(spanOf(l)) }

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
	now := h.file.State()
	h.standIns.update(h.ino, func(all []standIn) []standIn {
		i := slices.IndexFunc(all, func(given standIn) bool { return given.holder == h && given.owner == ownerOf(l) })
		if i < 0 {
			return append(all, standIn{h, ownerOf(l), l.Pid, RangeOf(l), now})
		}
		all[i].over = all[i].over.Union(RangeOf(l))
		return all
	})
	if h.file.SharedTable().excludes(l) { // the site may not have heard of this client's own lock
		h.dropStandIns(l)
		return false
	}
	return true
}

// standInAgainst returns a stand-in that conflicts with a lock, or nil.
func (h *Holder) standInAgainst(l *wire.Lock) *wire.Lock {
	for _, given := range h.standIns.on(h.ino) {
		if l.Kind != wire.Lock_EXCLUSIVE || !given.owner.contendsWith(ownerOf(l)) {
			continue
		}
		for _, r := range given.over {
			if RangeOf(l).Overlaps(ranges.Set{r}) {
				return &wire.Lock{Kind: wire.Lock_SHARED, Flock: l.Flock, Owner: given.owner.id, Pid: given.pid, Start: r.From, End: min(r.To-1, math.MaxInt64)}
			}
		}
	}
	return nil
}

// dropStandIns follows a lock or an unlock, which takes its range out of its owner's stand-ins, whichever opening they came through.
func (h *Holder) dropStandIns(l *wire.Lock) {
	h.trimStandIns(RangeOf(l), func(given standIn) bool { return given.owner == ownerOf(l) })
}

// closeStandIns follows the end of the opening.
func (h *Holder) closeStandIns() {
	h.trimStandIns(ranges.Set{ranges.All}, func(given standIn) bool { return given.holder == h })
}

func (h *Holder) trimStandIns(gone ranges.Set, which func(standIn) bool) {
	if !h.standIns.any.Load() {
		return
	}
	h.standIns.update(h.ino, func(all []standIn) []standIn {
		for i, given := range all {
			if which(given) {
				all[i].over = given.over.Without(gone)
			}
		}
		return all
	})
}

// CheckStandIns fails if the file has changed under a stand-in of this opening's.
func (h *Holder) CheckStandIns() error {
	for _, given := range h.standIns.on(h.ino) {
		if given.holder == h && given.since != h.file.State() {
			return errStandInOutdated
		}
	}
	return nil
}
