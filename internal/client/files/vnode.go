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

// A vnode is an open inode: a file as some handles see it. It is the common part of a sharedFile and a pinnedFile.
type vnode struct {
	engine  *Engine
	kind    fileKind
	private bool   // it is a pinnedFile's
	serial  uint64 // among the engine's vnodes

	writing sync.Mutex // held through each edit, so that a save cannot split one

	mu         sync.Mutex
	ino        uint64 // changes only while a pinnedFile has a creation
	base       base
	newest     uint64 // a later generation than the base's that has been seen to exist
	epoch      uint64 // the primary's, when the base was last known to be current
	moves      uint64
	rewrites   uint64 // edits that did more than add bytes at the end
	doubts     uint64 // how many possibly stale answers it has been given
	saving     *dirtySet
	open       *dirtySet
	everSaved  bool // a dirty set has been taken for saving
	saverRuns  bool // a goroutine is saving dirty sets
	unfinished bool // no writer asked for the last save, nor has closed or synced since
	writers    []*writer
	users      users
	opener     *access // the last that came with a grant, which proves to the primary that the file was opened
	lastReader *access // whose read was last noted, or nil
	locks      locks.Table
	setbacks   setbacks

	layoutWatch layoutWatch

	onlyWrites bool // it is private, and its handle reads nothing of the base

	confirmed     confirmation
	copiesInDoubt bool // a primary has since been asked for another, and has not given it
	// unasked is the newest generation with bytes that no writer asked to have saved, until its stores have been asked.
	unasked uint64
	heard   time.Time // when a current server last showed the base
}

// A fileKind is all that a sharedFile and a pinnedFile do differently.
type fileKind interface {
	// arrive brings the file up to a reply that has opened or refreshed it.
	arrive(context.Context, *reader, openReply) error
	// relocated takes a reply that says where the bytes from some offset on are now.
	relocated(context.Context, openReply) error
	// mustRefresh reports whether a read must ask a server first, and whether that is because
	// the base may be of a history that was given up.
	mustRefresh() (must, mayBeGivenUp bool)
	// edit makes one call's edit. It comes to the writer's edit, once the file is ready for that.
	edit(context.Context, *writer, edit) error
	// resize is edit and save, for a change of size or a hole.
	resize(ctx context.Context, h *writer, record func(*dirtySet, []piece)) error
	// beforeSave comes before a writer asks for a save, and afterSave when that save has succeeded.
	beforeSave(context.Context, *writer) error
	afterSave(context.Context, *reader)
	// callerLeft is for a writer who has stopped waiting for the save of a dirty set.
	callerLeft(*writer, *dirtySet)
	// withdrawSaves is for a handle whose user can no longer be told of any save.
	withdrawSaves()
	// loss fails if written bytes have been dropped since a handle's mark. An fsync has each loss reported only once.
	loss(h *Handle, fsync bool) error

	// The rest are called with vnode.mu held.

	// admit returns errNotLeased unless the edit may be buffered just now, and edited follows an edit.
	admit(edit) error
	edited(*dirtySet, edit)
	// making returns what has yet to make the file, if anything: a Put's one save, or a creation that was answered early.
	making() (*creation, *Creation)
	// beginSave completes a save that has just been frozen, and addressSave each of its requests.
	beginSave(*save)
	addressSave(*save, *wire.Request, *wire.Save) error
	// endSave takes a save's outcome, before the base moves.
	endSave(*save, *wire.Reply, error)
	// dropped is for a dirty set that has failed, and abandoned for a file that nobody uses any more.
	dropped(*dirtySet, error)
	abandoned()
}

func (e *Engine) newVnode(ino uint64, private bool) *vnode {
	if private {
		f := &pinnedFile{vnode: vnode{engine: e, ino: ino, private: true}}
		f.kind = f
		return &f.vnode
	}
	f := &sharedFile{vnode: vnode{engine: e, ino: ino}}
	f.kind = f
	return &f.vnode
}

// shared returns the file of a vnode that is known not to be private.
func (v *vnode) shared() *sharedFile { return v.kind.(*sharedFile) }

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
		if !s.stale {
			v.heard = v.engine.clock.Now()
		}
		v.epoch = v.engine.router.Epoch()
	}
	switch {
	case b.attr == nil || generation > b.generation() || rewound:
		*b = base{attr: s.attr, held: b.held, seen: b.seen, adopted: v.engine.clock.Now(), unsure: s.stale}
		v.watchLayout()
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
func (h *reader) Refresh(ctx context.Context) error {
	v := h.vnode
	v.mu.Lock()
	newest := v.newest
	v.mu.Unlock()
	s, err := h.access.reopen(ctx, 0)
	if err == nil {
		err = h.CheckSameFile(s.attr)
	}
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

// maxChases bounds how often a call starts again because the file changed under it.
const maxChases = 64

var errChangingTooFast = wire.Errorf(wire.Unreachable, "the file changes faster than its layout can be fetched")

// moveTo brings the vnode up to a reply that has opened or refreshed the file.
func (h *reader) moveTo(ctx context.Context, s openReply) error {
	return h.vnode.kind.arrive(ctx, h, s)
}

// relocate asks again where the bytes from an offset on are.
func (h *reader) relocate(ctx context.Context, from int64) error { return h.askWhere(ctx, from, false) }

// askWhere is relocate, for one page or for as much as a reply can hold.
func (h *reader) askWhere(ctx context.Context, from int64, whole bool) error {
	s, err := h.access.fetchLayout(ctx, from, whole)
	if err != nil {
		return err
	}
	return h.vnode.kind.relocated(ctx, s)
}
