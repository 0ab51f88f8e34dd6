package files

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/client/files/locks"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A vnode is an open inode: a file as some handles see it. All of a mount's handles of one inode
// share a vnode; a private one has a single handle, and moves only when asked.
type vnode struct {
	engine  *Engine
	private bool
	serial  uint64 // among the engine's vnodes

	writing sync.Mutex // held through each edit, so that a save cannot split one

	mu        sync.Mutex
	ino       uint64    // changes only while creation is set
	creation  *creation // of a Put, until its save has made the file
	deferred  *Creation // of a file that was made under a hold, until that is decided
	base      base
	newest    uint64 // a later generation than the base's that has been seen to exist
	epoch     uint64 // the primary's, when the base was last known to be current
	moves     uint64
	doubts    uint64 // how many possibly stale answers it has been given
	saving    *dirtySet
	open      *dirtySet
	everSaved bool // a dirty set has been taken for saving
	saverRuns bool // a goroutine is saving dirty sets
	writers   []*Handle
	users     []user
	opener    *access // the last that came with a grant, which proves to the primary that the file was opened
	locks     locks.Table
	setbacks  setbacks

	unfinished bool          // no writer asked for its last save, nor has closed or synced since
	queued     time.Duration // how long that save waited at the primary
	statted    bool          // a stat has had to save its appends

	onlyWrites bool // it is private, and its handle reads nothing of the base

	confirmed     confirmation
	copiesInDoubt bool // a primary has since been asked for another, and has not given it

	lease    *lease
	leasing  chan struct{} // nil unless a call is asking for more of a lease; closed when it is done
	recalled time.Time     // when a lease last was
}

// unsaved returns the edits that lie on the base.
func (v *vnode) unsaved() stack {
	switch {
	case v.saving == nil && v.open == nil:
		return nil
	case v.saving == nil:
		return v.open.layers
	case v.open == nil:
		return v.saving.layers
	}
	return slices.Concat(v.saving.layers, v.open.layers)
}

func (v *vnode) size() int64 { return v.unsaved().size(v.base.size()) }

// An openReply is a server's account of the file.
type openReply struct {
	attr   *wire.Attr
	layout *wire.Layout
	from   int64
	asked  time.Time // if known
	stale  bool
}

func openReplyOf(reply *wire.Reply, from int64) openReply {
	return openReply{attr: reply.Attr, layout: reply.Layout, from: from, stale: reply.Stale}
}

func (s openReply) askedAt(t time.Time) openReply {
	s.asked = t
	return s
}

// catchUp brings the vnode up to a reply that has just arrived.
func (v *vnode) catchUp(ctx context.Context, s openReply) error {
	v.mu.Lock()
	mayBeNewer := s.attr.GetGeneration() > v.base.generation() || v.base.unsure && !s.stale
	if d := v.saving; d != nil && d.state == dirtySent && mayBeNewer {
		// The reply may include the dirty set, and only the dirty set's own reply can tell.
		pending := v.watch(d)
		v.mu.Unlock()
		// A setback other than Unknown says that nothing was saved.
		if err := pending.waitFor(ctx, d.done); err != nil && (!isSetback(err) || errors.Is(err, wire.Unknown)) {
			return err
		}
		v.mu.Lock()
	}
	defer v.mu.Unlock()
	if s.stale {
		v.doubts++
	}
	before := v.base.attr
	v.adopt(s)
	if before != nil && before.Generation != v.base.generation() {
		v.moves++
	}
	return nil
}

// adopt takes from a reply whatever is not older than the base.
func (v *vnode) adopt(s openReply) {
	b := &v.base
	generation := s.attr.GetGeneration()
	// A current answer to a later question cannot be older, unless an operator has
	// promoted a stale site, or the base was never committed. Then it is from a history
	// that was given up.
	doubted := generation < b.generation() || generation == b.generation() && b.unsure && !v.private
	rival := v.isRival(s.attr, s.stale) // it replaces the base or is ignored: the two must not be mixed
	rewound := s.asked.After(b.adopted) && (rival || doubted && !s.stale)
	if rewound {
		v.moves++
	}
	if b.attr == nil || !s.stale && (rewound || generation >= b.generation() && !rival) {
		v.epoch = v.engine.router.Epoch()
	}
	switch {
	case b.attr == nil || generation > b.generation() || rewound:
		*b = base{attr: s.attr, held: b.held, seen: b.seen, adopted: time.Now(), unsure: s.stale}
	case generation < b.generation() || rival:
		return
	default:
		v.adoptAttr(s.attr)
		if s.layout.GetVersion() < b.held {
			return
		}
		if s.layout.GetVersion() > b.held && !v.private {
			b.pages = nil // so that the old blobs are no longer held
		}
	}
	if s.layout != nil {
		b.add(s.from, s.layout)
	}
}

// isRival is base.isRival, and also holds if an operator has chosen a history since the base was known to be
// current: the one that was given up may have had the same numbers. The epoch tells, since not all attributes have
// an era. A file that has never been saved is empty in both.
func (v *vnode) isRival(a *wire.Attr, stale bool) bool {
	same := a.GetGeneration() == v.base.generation() && a.GetGeneration() > 0
	return v.base.isRival(a, stale) || same && !stale && v.engine.leaptSince(v.epoch)
}

// adoptAttr takes attributes that came without a layout.
func (v *vnode) adoptAttr(a *wire.Attr) {
	switch {
	case a.Generation > v.base.generation():
		v.newest = max(v.newest, a.Generation)
	case a.Generation == v.base.generation() && !v.isRival(a, false): // ctime is no guide: clocks may step
		v.base.attr = a
	}
}

// Refresh brings the vnode up to the last close on any machine.
func (h *Handle) Refresh(ctx context.Context) error {
	v := h.vnode
	v.mu.Lock()
	newest := v.newest
	v.mu.Unlock()
	s, err := h.access.reopen(ctx, 0)
	if err != nil {
		return err
	}
	if err := h.moveTo(ctx, s); err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.base.outdated = false
	if v.newest == newest {
		v.newest = 0 // even if a stale server could not show it: do not ask at every read
	}
	return nil
}

// completeLayout follows a private reader's save, whose reply has only the start of the layout. See moveTo.
func (h *Handle) completeLayout(ctx context.Context) {
	v := h.vnode
	if !v.private || !h.access.read {
		return
	}
	v.mu.Lock()
	_, lacks := v.base.firstGap()
	v.mu.Unlock()
	if lacks {
		_ = h.Refresh(ctx) // the save is safe, and whoever reads will meet the failure
	}
}

// maxChases bounds how often a call starts again because the file changed under it.
const maxChases = 64

var errChangingTooFast = wire.Errorf(wire.Unreachable, "the file changes faster than its layout can be fetched")

// moveTo is catchUp, and for a private reader also fetches the whole layout:
// servers keep only the newest, so later would be too late. If the file changes meanwhile, it asks for all in one reply.
func (h *Handle) moveTo(ctx context.Context, s openReply) error {
	v := h.vnode
	for chases := 0; chases < maxChases; {
		if err := v.catchUp(ctx, s); err != nil || !v.private || !h.access.read {
			return err
		}
		v.mu.Lock()
		gap, found := v.base.firstGap()
		v.mu.Unlock()
		if !found {
			return nil
		}
		last, had := s, base{attr: s.attr, unsure: s.stale}
		var err error
		if s, err = h.access.fetchLayout(ctx, gap, chases > 0); err != nil {
			return err
		}
		if s.attr.GetGeneration() != had.generation() || had.isRival(s.attr, s.stale) || gap == last.from {
			chases++
		}
	}
	return errChangingTooFast
}

// relocate asks again where the bytes from an offset on are. A private vnode keeps
// its generation, and a shared one moves to the newest.
func (h *Handle) relocate(ctx context.Context, from int64) error {
	s, err := h.access.reopen(ctx, from)
	if err != nil {
		return err
	}
	v := h.vnode
	if !v.private {
		return v.catchUp(ctx, s)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if s.attr.GetGeneration() == v.base.generation() && !v.isRival(s.attr, s.stale) {
		v.adopt(s)
		return nil
	}
	if _, known := v.base.pageAt(from); !known {
		return wire.Errorf(wire.Gone, "generation %d has been replaced", v.base.generation())
	}
	v.base.learnCopies(s.layout)
	return nil
}
