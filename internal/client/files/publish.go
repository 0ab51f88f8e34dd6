package files

import (
	"context"
	"errors"
	"slices"

	"github.com/twinfs/twinfs/internal/client/files/mmap"
	"github.com/twinfs/twinfs/internal/client/files/work"
)

// Publish saves all that must be saved before a lock lets others in. A program may lock one file to guard
// others, and its saves go on after it has been killed. So that includes what its user has left behind in any file.
func (f lockedFile) Publish(ctx context.Context, guards Guards) (kept, err error) {
	ofPart := func(g *Guard) bool { return g.OfPart }
	_ = f.saveGuarded(ctx, slices.DeleteFunc(slices.Clone(guards), func(g *Guard) bool { return !ofPart(g) })) // their writers hear of a failure
	guards = slices.DeleteFunc(slices.Clone(guards), ofPart)
	guarded := f.saveGuarded(ctx, guards)
	err = errors.Join(f.saveOwnAndLeftBehind(ctx, guards), guarded)
	if ctx.Err() != nil {
		f.CallerLeft()
	}
	if setback, is := errors.AsType[*setback](err); is {
		kept = setback
	}
	return kept, err
}

// saveGuarded saves what the user has written to other files under a lock.
func (f lockedFile) saveGuarded(ctx context.Context, guards Guards) (err error) {
	var saves []pendingSave
	for _, g := range guards {
		for other := range g.Writers.Range {
			other := other.(*writer)
			other.vnode.mu.Lock()
			if d := other.last; other.vnode != f.vnode && other.user() == f.user() && d != nil && d.state != dirtyFinished {
				saves = append(saves, other.vnode.ask(d))
			}
			other.vnode.mu.Unlock()
		}
	}
	for _, pending := range saves {
		err = errors.Join(err, pending.wait(ctx))
	}
	return err
}

func (f lockedFile) saveOwnAndLeftBehind(ctx context.Context, guards Guards) error {
	h, v, e := f.Handle, f.vnode, f.vnode.engine
	// A dying program's pages are written back before any of its files is closed.
	keptStores := e.mappings.Publish(ctx, mmap.Unlock{Ino: v.ino, Writes: h.flags.writes(), User: h.user(), Guards: guards})
	if ctx.Err() != nil {
		return work.Interrupted(ctx)
	}
	for d, uid := range e.unawaited.Range {
		if uid == h.user() {
			if err := work.Await(ctx, d.(*dirtySet).done); err != nil {
				return err
			}
		}
	}
	v.mu.Lock()
	v.want(h.last)
	v.mu.Unlock()
	err := v.sync(ctx)
	if keptStores != nil {
		return errors.Join(&setback{cause: keptStores}, err)
	}
	return err
}
