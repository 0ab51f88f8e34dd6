package files

import (
	"context"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// SQLite and HDF5 take a shared lock before they read, and only a primary can give one. At a site that is
// cut off, a reader is given a stand-in. That keeps no writer out, so it keeps the reader from seeing one instead:
// its reads fail once the file has moved on. See journal/bugs/F17-shared-locks-while-cut-off.md.

var errStandInOutdated = wire.Errorf(wire.Unknown, "the file has changed under a lock that was given while its site was cut off")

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
		h.standIns = map[lockOwner]vnodeState{}
	}
	if _, has := h.standIns[ownerOf(l)]; !has {
		h.standIns[ownerOf(l)] = v.state()
	}
	return true
}

// dropStandIn follows a lock or an unlock, which replaces a stand-in only if it is of the whole file.
func (h *Handle) dropStandIn(l *wire.Lock) {
	if coversEverything(l) {
		h.vnode.mu.Lock()
		defer h.vnode.mu.Unlock()
		delete(h.standIns, ownerOf(l))
	}
}

// checkStandIns fails if the vnode has changed under one.
func (h *Handle) checkStandIns() error {
	v := h.vnode
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, then := range h.standIns {
		if then != v.state() {
			return errStandInOutdated
		}
	}
	return nil
}

// A vnodeState differs from an earlier one if the vnode's bytes may.
type vnodeState struct {
	generation, moves uint64
	dirty             bool
}

func (v *vnode) state() vnodeState {
	return vnodeState{v.base.generation(), v.moves, v.open != nil || v.saving != nil}
}
