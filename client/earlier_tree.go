package client

import (
	"context"
	"errors"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/twinfs/twinfs/internal/base/parallel"
	"github.com/twinfs/twinfs/internal/client/history"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// RestoreEarlierTree is [Dir.RestoreEarlier], but a deleted directory comes back with what it had. Unlike [Dir.Restore],
// it is open to a token with scopes. It counts as left the files that are others' to restore, or that have not been kept,
// and the journals and locks that may or may not be spent.
func (d *Dir) RestoreEarlierTree(ctx context.Context, labelled string) (done Restored, err error) {
	dir, found, err := d.toChange().findEarlier(ctx, labelled)
	if err == nil && !fileMode(found.Attr.GetMode()).IsDir() {
		if err = d.RestoreEarlier(ctx, labelled); err == nil {
			done.Files = 1
		}
		return done, err
	}
	defer d.describe(ctx, &err, "restore", labelled)
	if err != nil {
		return done, err
	}
	work, fail, outcome := inSteps(ctx)
	defer fail(nil)
	u := &undeletion{workers: parallel.New(), fail: fail}
	if err := u.tree(work, dir, found.File); err != nil {
		fail(err)
	}
	return Restored{Files: u.files.Load(), Left: u.left.Load(), Partial: u.partial.Load()}, outcome()
}

// An undeletion is one call of RestoreEarlierTree.
type undeletion struct {
	workers     *parallel.Group
	fail        context.CancelCauseFunc
	files, left atomic.Int64
	partial     atomic.Bool
}

func (u *undeletion) tree(ctx context.Context, into *Dir, f history.File) error {
	inside, err := u.contentsOf(ctx, into, f)
	if err != nil {
		return err
	}
	if err := into.undelete(ctx, f, nil); err != nil {
		return err
	}
	u.files.Add(1)
	dir := &into.Entry(&Info{name: f.Name(), attr: f.Attr}).at.Dir
	var children sync.WaitGroup
	defer children.Wait()
	for _, child := range inside {
		restore := func() {
			if err := u.tree(ctx, dir, child); errors.Is(err, fs.ErrPermission) || errors.Is(err, wire.Exists) || vanished(err) {
				u.left.Add(1)
			} else if err != nil {
				u.fail(err)
			}
		}
		switch {
		case child.Attr == nil: // it stands in for those that contentsOf has noted
		case !child.Deleted(): // only one of its names was
			u.left.Add(1)
		case fileMode(child.Attr.Mode).IsDir():
			u.workers.Branch(&children, restore)
		default:
			u.workers.Leaf(ctx, &children, 1, restore)
		}
	}
	return nil
}

// contentsOf returns what went with a deleted file if it is a directory, and notes what cannot be named.
func (u *undeletion) contentsOf(ctx context.Context, from *Dir, f history.File) ([]history.File, error) {
	if f.Attr.Mode&syscall.S_IFMT != syscall.S_IFDIR {
		return nil, nil
	}
	past, err := history.Read(ctx, from.read, f.Attr.Ref(), "", 0)
	if err != nil {
		return nil, err
	}
	for _, e := range past.Entries {
		if e.Removed && e.Attr == nil {
			u.left.Add(1)
		}
	}
	if past.Partial {
		u.partial.Store(true)
	}
	wanted, doubtful := history.RemovedWith(f, past.LastRemoved())
	u.left.Add(doubtful)
	return wanted, nil
}
