package client

import (
	"context"
	"errors"
	"path"

	"github.com/twinfs/twinfs/internal/client/history"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (t Trashed) deletion() history.Deletion {
	if t.Mode.IsDir() {
		return history.Deletion{Deleted: t.Deleted.UnixNano()}
	}
	return history.Deletion{Written: t.written, Deleted: t.Deleted.UnixNano()}
}

// leaveEarlier strikes off what programs had deleted from a tree before the tree itself was removed.
func (r *restoration) leaveEarlier(ctx context.Context, from *Dir, top Trashed) error {
	trees := []Trashed{top}
	for parent := range r.outermost() {
		for _, t := range r.inside[parent] {
			if parent != top.Inode {
				trees = append(trees, t)
			}
		}
	}
	for _, tree := range trees {
		deletions := []history.Deletion{tree.deletion()}
		r.eachBelow(tree, func(t Trashed) { deletions = append(deletions, t.deletion()) })
		began := history.RemovalBegan(deletions)
		r.eachBelow(tree, func(t Trashed) {
			if t.Deleted.UnixNano() < began {
				r.strikeOff(t)
			}
		})
	}
	var spent []Trashed
	for _, names := range r.inside {
		for _, t := range names {
			if is, err := r.isSpent(ctx, from, t); err != nil {
				return err
			} else if is {
				spent = append(spent, t)
			}
		}
	}
	for _, t := range spent {
		r.strikeOff(t)
	}
	return nil
}

// eachBelow visits each directory after its files.
func (r *restoration) eachBelow(dir Trashed, visit func(Trashed)) {
	for _, t := range r.inside[dir.Inode] {
		r.eachBelow(t, visit)
		visit(t)
	}
}

func (r *restoration) strikeOff(t Trashed) {
	delete(r.inside[t.parent], path.Base(t.Path))
	r.earlier++
}

// isSpent reports whether a file is a journal or a lock that its program had finished with.
func (r *restoration) isSpent(ctx context.Context, from *Dir, t Trashed) (bool, error) {
	name := history.GuardedBy(path.Base(t.Path))
	if !wire.PlainName([]byte(name)) || !t.Mode.IsRegular() {
		return false, nil
	}
	if guarded, deleted := r.inside[t.parent][name]; deleted {
		return t.deletion().Ends(guarded.deletion()), nil
	}
	at, err := from.walk(ctx, path.Join(path.Dir(t.Path), name), false)
	if absent(err) || errors.Is(err, wire.NotDirectory) || errors.Is(err, wire.AccessDenied) {
		return false, nil
	}
	return err == nil && t.deletion().Ends(history.Deletion{Written: at.attr.GetMtime(), Deleted: history.NotDeleted}), err
}
