package files

import (
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A handle counts as reading its file when it is read. The kernel can answer a mount's reads by itself, so
// there an open to read counts too, on each day that the file stays open. See package reads.

// noteRead does nothing for most reads, since a handle's first of the day has done it.
func (h *reader) noteRead() {
	now := time.Now().UnixNano()
	if f := h.flags; f.Unnoted || f.Version != 0 || !f.Read && !f.Execute || !wire.OnEarlierDay(h.notedAt.Load(), now) {
		return
	}
	h.notedAt.Store(now)
	v := h.vnode
	v.mu.Lock()
	a := v.base.attr
	if !v.private {
		v.lastReader = h.access
	}
	v.mu.Unlock()
	// A mount counts all of a snapshot as read. But after a thaw, a file with several names may be asked about by one outside.
	if !h.flags.Frozen || a.GetNlink() > 1 {
		v.engine.noteRead(a, h.access)
	}
}

func (e *Engine) noteRead(a *wire.Attr, by *access) {
	if e.NotesReads() {
		e.router.Reads().Read(a, by.held().GetOpenProof())
	}
}

// NotesReads reports whether the client is to, and the grid does yet.
func (e *Engine) NotesReads() bool { return !e.unnoted && e.dialer.Cred.Gate().Retired() }

func (e *Engine) noteOpenFiles() {
	for _, v := range e.vnodes.all() {
		v.mu.Lock()
		a, by := v.base.attr, v.lastReader
		v.mu.Unlock()
		if by != nil {
			e.noteRead(a, by)
		}
	}
}
