package files

import (
	"context"
	"sync"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A pinnedFile is a file as one handle sees it, usually a Go client's. It stays at one generation, under the handle's
// own writes, until the handle saves, refreshes or takes a lock. It needs no lease: its edits take effect together, at its save.
type pinnedFile struct {
	vnode
	creation *creation    // of a Put, until its save has made the file; guarded by vnode.mu
	joining  sync.RWMutex // keeps edits out of beforeSave
}

// arrive fetches a reader's whole layout: servers keep only the newest, so later would
// be too late. If the file changes meanwhile, it asks for all in one reply.
func (v *pinnedFile) arrive(ctx context.Context, h *reader, s openReply) error {
	for chases := 0; chases < maxChases; {
		if err := v.catchUp(ctx, s); err != nil || !h.access.read {
			return err
		}
		gap, found := v.firstGap()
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

func (v *pinnedFile) firstGap() (off int64, found bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.base.firstGap()
}

// afterSave completes a reader's layout, of which the save's reply has only the start.
func (v *pinnedFile) afterSave(ctx context.Context, h *reader) {
	if _, lacks := v.firstGap(); lacks && h.access.read {
		_ = h.Refresh(ctx) // the save is safe, and whoever reads will meet the failure
	}
}

// relocated keeps the generation.
func (v *pinnedFile) relocated(_ context.Context, s openReply) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if s.attr.GetGeneration() == v.base.generation() && !v.isRival(s.attr, s.stale) {
		v.adopt(s)
		return nil
	}
	if _, known := v.base.pageAt(s.from); !known {
		return wire.Errorf(wire.Gone, "generation %d has been replaced", v.base.generation())
	}
	v.base.learnCopies(s.layout)
	return nil
}

func (v *pinnedFile) edit(ctx context.Context, h *writer, e edit) error {
	v.joining.RLock()
	defer v.joining.RUnlock()
	return h.edit(ctx, e)
}

func (v *pinnedFile) resize(ctx context.Context, h *writer, record func(*dirtySet, []piece)) error {
	if err := v.edit(ctx, h, edit{record: record}); err != nil {
		return err
	}
	return h.flush(ctx, false)
}

func (v *pinnedFile) making() (*creation, *Creation) { return v.creation, nil }

func (v *pinnedFile) beginSave(s *save) {
	if s.lease = s.dirty.mapping; s.dirty.guarded {
		v.base.guard(s.edits)
	}
}

func (v *pinnedFile) addressSave(s *save, req *wire.Request, body *wire.Save) error {
	if body.Brief = !s.author.flags.Read; v.creation != nil {
		req.Op = &wire.Request_Create{Create: v.creation.request(v.ino, body)}
	}
	return v.engine.CheckLocks(v.ino) // a merge of stores relies on the shared file's
}

func (v *pinnedFile) endSave(s *save, reply *wire.Reply, err error) {
	if err == nil && v.creation != nil {
		v.creation = nil
		s.author.access.bind(reply)
	}
}

func (v *pinnedFile) callerLeft(*writer, *dirtySet) { v.withdrawSaves() }

// It follows nobody, has no lease, and only its own handle can lose bytes, which then stays failed.

func (v *pinnedFile) mustRefresh() (must, mayBeGivenUp bool) { return false, false }
func (v *pinnedFile) admit(edit) error                       { return nil }
func (v *pinnedFile) edited(*dirtySet, edit)                 {}
func (v *pinnedFile) abandoned()                             {}
func (v *pinnedFile) dropped(*dirtySet, error)               {}
func (v *pinnedFile) loss(*Handle, bool) error               { return nil }
