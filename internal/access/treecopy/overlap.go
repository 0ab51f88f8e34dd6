package treecopy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"

	"github.com/twinfs/twinfs/internal/base/paths"
)

// HasMoved reports whether a directory that is in hand is no longer at the path that the kernel has for it.
func HasMoved(held, name string) bool {
	was, err := os.Stat(held)
	if err != nil {
		return !errors.Is(err, fs.ErrPermission)
	}
	now, err := os.Stat(name)
	return !errors.Is(err, fs.ErrPermission) && (err != nil || !os.SameFile(was, now))
}

// checkApart refuses a copy that would read what it writes, or change its own source.
func (j *Job) checkApart(ctx context.Context, from, to entry) error {
	same := fmt.Errorf("%s and %s are the same file; choose another destination", from.path, to.path)
	switch {
	case !from.isDir() && to.info == nil:
		return nil
	case !from.isDir() && from.onGrid() == to.onGrid() && from.info.id == to.info.id:
		return same
	}
	sources, err := j.treesOf(ctx, from)
	if err != nil {
		return err
	}
	dests, err := j.treesOf(ctx, to)
	if err != nil {
		return err
	}
	for _, source := range sources {
		for _, dest := range dests {
			switch {
			case !paths.Within(source, dest) && !paths.Within(dest, source):
			case !from.isDir():
				return same
			default:
				return fmt.Errorf("one of %s and %s is inside the other; choose another destination", from.path, to.path)
			}
		}
	}
	return nil
}

// treesOf names all that is at or below an entry, as Options.Mounts does, and so whatever links or binds lead there.
func (j *Job) treesOf(ctx context.Context, e entry) (trees []string, err error) {
	if d, ok := e.dir.(*gridDir); ok {
		return []string{path.Join(d.Path(), e.name)}, nil
	}
	d, ok := e.dir.(localDir)
	if !ok || j.Mounts == nil {
		return nil, nil
	}
	parent, err := os.Readlink(d.self.procPath())
	if err != nil {
		return nil, err
	}
	local := path.Join(parent, e.name)
	mounts, err := j.Mounts(ctx, local)
	if len(mounts) > 0 && HasMoved(d.self.procPath(), parent) {
		return nil, fmt.Errorf("the directory of %s has been renamed or removed; name it by its new path", e.path)
	}
	for dir, shown := range mounts {
		if paths.Within(local, dir) {
			trees = append(trees, path.Join(shown, local[len(dir):]))
		} else if !j.excludesDir(strings.TrimPrefix(dir[len(local):], "/")) {
			trees = append(trees, shown)
		}
	}
	return trees, err
}

// excludesDir reports whether the copy stops at or before a directory.
func (j *Job) excludesDir(below string) bool {
	for ; below != "."; below = path.Dir(below) {
		if j.excluded.match(below, &info{mode: fs.ModeDir}) {
			return true
		}
	}
	return false
}
