package files

import (
	"context"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// SQLite and HDF5 take a shared lock before they read, and only a primary can give one. At a site that is
// cut off, a reader is given a stand-in. That keeps no writer out, so it keeps the reader from seeing one instead:
// its reads fail once the file has moved on. See journal/bugs/F17-shared-locks-while-cut-off.md.

var errStandInOutdated = wire.Errorf(wire.Unknown, "the file has changed under a lock that was given while its site was cut off")

// A standIn is the ranges that an owner has been given, and the vnode as it was at the first.
type standIn struct {
	over  ranges.Set
	since vnodeState
}

func rangeOf(l *wire.Lock) ranges.Set {
	if coversEverything(l) {
		return ranges.New(ranges.All)
	}
	return ranges.New(ranges.Of(l.Start, l.End-l.Start+1))
}

// standIn grants a shared lock on this client alone, if the handle only reads, answers are flagged,
// and the file was not locked against it when the site last heard. It flags the handle.
func (h *Handle) standIn(ctx context.Context, l *wire.Lock) bool {
	v := h.vnode
	if l.Kind != wire.Lock_SHARED || h.flags.writes() {
		return false
	}
	s, err := h.access.reopen(ctx, 0)
	if err != nil || !s.stale {
		return false
	}
	if conflict, err := h.TestLock(ctx, l); conflict != nil || err != nil { // its holder may have saved half of its work
		return false
	}
	if h.moveTo(ctx, s) != nil {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if h.standIns == nil {
		h.standIns = map[lockOwner]standIn{}
	}
	given, has := h.standIns[ownerOf(l)]
	if !has {
		given.since = v.state()
	}
	given.over = given.over.Union(rangeOf(l))
	h.standIns[ownerOf(l)] = given
	return true
}

// dropStandIn follows a lock or an unlock, which takes its range out of a stand-in.
func (h *Handle) dropStandIn(l *wire.Lock) {
	h.vnode.mu.Lock()
	defer h.vnode.mu.Unlock()
	given := h.standIns[ownerOf(l)]
	if given.over = given.over.Without(rangeOf(l)); len(given.over) > 0 {
		h.standIns[ownerOf(l)] = given
	} else {
		delete(h.standIns, ownerOf(l))
	}
}

// checkStandIns fails if the vnode has changed under one.
func (h *Handle) checkStandIns() error {
	v := h.vnode
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, given := range h.standIns {
		if given.since != v.state() {
			return errStandInOutdated
		}
	}
	return nil
}

// A vnodeState differs from an earlier one if the vnode's bytes may. A flagged generation may be of a history
// that is then given up, and its number used again, which the size and time show.
type vnodeState struct {
	generation, size uint64
	modified         int64
	dirty            bool
}

func (v *vnode) state() vnodeState {
	a := v.base.attr
	return vnodeState{a.GetGeneration(), a.GetSize(), a.GetMtime(), v.open != nil || v.saving != nil}
}
