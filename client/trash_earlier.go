package client

import (
	"cmp"
	"context"
	"errors"
	"path"
	"syscall"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/client/history"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (t Trashed) deletion() history.Deletion {
	if t.Mode.IsDir() {
		return history.Deletion{Deleted: t.Deleted.UnixNano()}
	}
	return history.Deletion{Written: t.written, Deleted: t.Deleted.UnixNano(), Empty: t.Size == 0}
}

// leaveSpent strikes off the journals and locks that programs had finished with. If one is in doubt, the restore will fail.
func (r *restoration) leaveSpent(ctx context.Context, from *Dir, inPlace bool) error {
	var spent []Trashed
	for _, names := range r.inside {
		for _, t := range names {
			guard, is := history.GuardNamed(path.Base(t.Path))
			if !is || !t.Mode.IsRegular() {
				continue
			}
			verdict, err := r.judge(ctx, from, guard, t, inPlace)
			if err != nil {
				return err
			}
			verdict = guard.Confirm(verdict, uint64(t.Size), t.committed)
			if verdict != history.Wanted {
				spent = append(spent, t)
			}
			if verdict == history.Doubtful {
				r.incomplete.Store(new(wire.Errorf(wire.Invalid, "%s stays in the trash, as its program may have finished with it just before the removal; "+
					"if that had not, restore it by its own path", t.Path)))
			}
		}
	}
	for _, t := range spent {
		delete(r.inside[t.parent], path.Base(t.Path))
	}
	r.spent = int64(len(spent))
	return nil
}

func (r *restoration) judge(ctx context.Context, from *Dir, guard history.Guard, t Trashed, inPlace bool) (history.Verdict, error) {
	dir := history.Deletion{Deleted: cmp.Or(r.dirs[t.parent], history.NotDeleted)}
	var earlier history.Deletion
	if guarded, deleted := r.inside[t.parent][guard.Of]; deleted {
		earlier = guarded.deletion()
	}
	if !inPlace && earlier.Deleted != 0 { // they come back together, to another path
		return guard.Judge(t.deletion(), earlier, dir), nil
	}
	if at, err := from.walk(ctx, path.Join(path.Dir(t.Path), guard.Of), false); err == nil && at.kind != syscall.S_IFDIR {
		return guard.JudgeBeside(t.deletion(), earlier, history.Present(at.attr, t.deletion()), dir), nil
	} else if err != nil && !absent(err) && !errors.Is(err, wire.NotDirectory) && !errors.Is(err, wire.AccessDenied) {
		return history.Wanted, err
	}
	if earlier.Deleted == 0 && r.withheld[t.parent] > 0 { // it may be among those that are others' to restore
		earlier = dir
	}
	return guard.Judge(t.deletion(), earlier, dir), nil
}

// noteMissing accounts for what will be missing from a directory whose contents are being put back.
func (r *restoration) noteMissing(dir Trashed) {
	if dir.partial {
		r.partial.Store(true)
	}
	if link := dir.lostLink; link != nil {
		r.noteLostLink(dir.Inode, path.Join(dir.Path, string(link.Path)))
	}
	if n := r.withheld[dir.Inode]; n > 0 {
		r.left.Add(n)
		r.incomplete.Store(new(wire.Errorf(wire.NotPermitted, "%s lacks %s that only their owners, those who deleted them or root may restore",
			dir.Path, human.Count(n, "file"))))
	}
}

func (r *restoration) noteLostLink(dir uint64, link string) {
	if r.inside[dir][path.Base(link)].Inode == 0 { // or else it is told of as superseded
		r.incomplete.CompareAndSwap(nil, new(wire.Errorf(wire.NotFound, "%s was one of several hard links, and such names are not kept; "+
			"look for the file under its other name, and link it again", link)))
	}
}
