package treecopy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"sync"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/crew"
)

const (
	// unfinished is the mode of a directory that is still being filled. The sticky
	// bit means nothing on one that only its owner can write, so it is free to
	// serve as a mark.
	unfinished  = fs.ModeSticky | 0o700
	keptDirBits = fs.ModePerm | fs.ModeSetgid | fs.ModeSticky
)

// An entry is a name in a directory, and what has that name.
type entry struct {
	dir     dir
	name    string
	info    fs.FileInfo // nil if nothing has
	missing error       // says so, for a path that the user wrote
}

func (e entry) isDir() bool { return e.info != nil && e.info.IsDir() }

func (e entry) String() string { return e.dir.show(e.name) }

// start begins to make to like from.
func (j *Job) start(ctx context.Context, group *sync.WaitGroup, from, to entry) {
	if from.isDir() {
		j.crew.Branch(group, func() { j.fail(ctx, j.directory(ctx, from, to)) })
		return
	}
	// Small files need numbers in flight; large ones need only enough to fill the
	// link, and finish sooner for not sharing it.
	weight := min(1+from.info.Size()>>18, crew.Size/16)
	j.crew.Leaf(ctx, group, weight, func() { j.fail(ctx, j.leaf(ctx, from, to)) })
}

func (j *Job) remove(ctx context.Context, e entry) error {
	err := j.change("delete", e, func() error { return e.dir.removeAll(ctx, e.name) })
	if err == nil {
		j.deleted.Add(1)
	}
	return err
}

// makeWay removes something of another type from where a copy is to go. Only a
// symbolic link gives way without Delete.
func (j *Job) makeWay(ctx context.Context, from entry, to *entry) error {
	if to.info == nil || to.info.Mode().Type() == from.info.Mode().Type() {
		return nil
	}
	if !j.Delete && to.info.Mode().Type() != fs.ModeSymlink {
		return fmt.Errorf("%s is in the way, being another type of file than %s; remove it", to, from)
	}
	if err := to.sure(); err != nil {
		return err
	}
	to.info = nil
	return j.remove(ctx, *to)
}

// sure fails if the entry is possibly stale. Its name may then hold anything, even a whole tree.
func (e entry) sure() error {
	if info, ok := e.info.(*client.Info); ok && info.Stale() {
		return fmt.Errorf("%s was not replaced: %w", e, client.ErrStale)
	}
	return nil
}

func (j *Job) directory(ctx context.Context, from, to entry) error {
	source, err := from.dir.sub(ctx, from.name)
	if err != nil {
		return err
	}
	if err := j.makeWay(ctx, from, &to); err != nil {
		return err
	}
	dest, err := j.enter(ctx, to)
	if err != nil {
		return err
	}
	var children sync.WaitGroup
	err = j.merge(ctx, &children, source, dest, to.info != nil)
	children.Wait()
	if err != nil || j.DryRun || ctx.Err() != nil {
		return err
	}
	// Through the directory itself, since its name may lead elsewhere by now.
	return j.finish(ctx, from, entry{dir: dest, name: ".", info: to.info})
}

// enter makes sure that a directory exists and can be written.
func (j *Job) enter(ctx context.Context, to entry) (dest dir, err error) {
	switch {
	case to.info == nil:
		err = j.change("mkdir", to, func() error { return to.dir.mkdir(ctx, to.name, unfinished) })
		if j.DryRun {
			return imagined{dir: to.dir, name: to.name}, nil
		}
	case to.info.Mode()&0o700 != 0o700 && !j.DryRun:
		err = to.dir.chmod(ctx, to.name, to.info.Mode()|0o700)
	}
	if err != nil {
		return nil, err
	}
	return to.dir.sub(ctx, to.name)
}

// merge starts the work for each name in either directory. The destination's
// listing is always ahead of the names being added to it, so it never shows them.
// An error in the source's ends the merge, so nothing is deleted on its strength.
func (j *Job) merge(ctx context.Context, children *sync.WaitGroup, source, dest dir, existed bool) error {
	var there fs.FileInfo
	var destErr error
	advance := func() {}
	if existed {
		next, stop := iter.Pull2(dest.list(ctx))
		defer stop()
		advance = func() { there, destErr, _ = next() }
		advance()
	}
	extra := func() {
		if e := (entry{dir: dest, name: there.Name()}); j.Delete {
			j.crew.Leaf(ctx, children, 1, func() { j.fail(ctx, j.remove(ctx, e)) })
		}
		advance()
	}
	for info, err := range source.list(ctx) {
		if err != nil {
			return err
		}
		for there != nil && there.Name() < info.Name() {
			extra()
		}
		to := entry{dir: dest, name: info.Name()}
		if there != nil && there.Name() == info.Name() {
			to.info = there
			advance()
		}
		if destErr != nil || ctx.Err() != nil {
			return destErr
		}
		j.start(ctx, children, entry{dir: source, name: info.Name(), info: info}, to)
	}
	for j.Delete && there != nil {
		extra()
	}
	return destErr
}

// finish gives a directory its source's time and then its mode, so that at every
// moment one or the other shows it to be a copy.
func (j *Job) finish(ctx context.Context, from, to entry) error {
	want, err := from.dir.stat(ctx, from.name) // a listing's directory times may lag
	if err != nil {
		return err
	}
	have, err := to.dir.stat(ctx, to.name)
	if err != nil {
		return err
	}
	// A group that the destination hands down is the project's, so it stays.
	mode := want.Mode()&keptDirBits | have.Mode()&fs.ModeSetgid
	err = setAttrs(ctx, to, have, mode, want.ModTime())
	if to.info != nil && errors.Is(err, fs.ErrPermission) {
		return nil // someone else's directory, which the caller may only add to
	}
	return err
}

func setAttrs(ctx context.Context, e entry, have fs.FileInfo, mode fs.FileMode, modTime time.Time) error {
	if !have.ModTime().Equal(modTime) {
		if err := e.dir.chtimes(ctx, e.name, modTime); err != nil {
			return err
		}
	}
	if have.Mode()&^fs.ModeType == mode {
		return nil
	}
	return e.dir.chmod(ctx, e.name, mode)
}
