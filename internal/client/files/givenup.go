package files

import (
	"errors"

	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A forced promotion or a restore gives up the end of the grid's history, and generations go back. A client
// knows of one by the leap in the epoch. See journal/bugs/X553-an-fsync-vouches-for-what-was-given-up.md.

var errGivenUp = errors.New("it was saved before a forced promotion or a restore, which may have given it up")

func (e *Engine) leaptSince(epoch uint64) bool { return wire.EpochLeapt(epoch, e.router.Epoch()) }

// MayBeGivenUp reports whether the handle must be refreshed before what it shows can be believed.
func (h *reader) MayBeGivenUp() bool {
	_, may := h.vnode.kind.mustRefresh()
	return may
}

// hasUncheckedBase reports whether a shared vnode's base came from a stale server, and a current one could now
// say whether it was committed. Until then its generation cannot be compared with that server's.
// So too if a stale one has shown that it is outdated.
func (v *sharedFile) hasUncheckedBase() bool {
	v.mu.Lock()
	unsure, outdated := v.base.unsure, v.base.outdated
	v.mu.Unlock()
	return unsure && (outdated || v.engine.router.Current())
}

// outlastsFile reports whether a flagged reader may go on with its unchecked base, after a refresh has failed.
// It may if the file was removed where nobody knew of this open. Nothing else has then been shown that the
// base could be mixed with, and nothing can be saved on top of it.
func (h *reader) outlastsFile(refresh error) bool {
	removed := errors.Is(refresh, wire.Gone) || errors.Is(refresh, metaclient.ErrUnknownWhileStale)
	if !removed || !h.Stale() {
		return false
	}
	v := h.vnode
	v.mu.Lock()
	defer v.mu.Unlock()
	overtaken := v.base.outdated || v.newest > v.base.generation() || v.engine.leaptSince(v.epoch)
	return v.base.unsure && !overtaken && len(v.writers) == 0 && len(v.unsaved()) == 0
}

// noteGivenUp counts as lost whatever an open handle saved before a leap, and since its last fsync.
// The caller holds the vnode's lock.
func (v *vnode) noteGivenUp() {
	for _, h := range v.writers {
		if h.savedIn != 0 && v.engine.leaptSince(h.savedIn) {
			h.savedIn = 0
			v.engine.losses.Add(v.ino, errGivenUp)
		}
	}
}

// checkHistory ends a close or an fsync, which vouch for the other handles' work too.
func (h *Handle) checkHistory(synced bool) error {
	v := h.vnode
	v.mu.Lock()
	defer v.mu.Unlock()
	v.noteGivenUp()
	if synced {
		h.savedIn = 0
	}
	return v.kind.loss(h, synced)
}
