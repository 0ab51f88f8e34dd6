package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"sync"
	"syscall"

	"github.com/twinfs/twinfs/internal/base/parallel"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// These bound the memory of a removal, whose tree may have been made to exhaust it.
const (
	removalPage = 256 // entries in hand, for each directory that is being emptied
	// forkingDepth is how far down several directories are emptied at once. Each level
	// there costs a page and a path. Below it, a level costs one reference.
	forkingDepth = 24
)

// RemoveAll removes name and all that is under it, hundreds of files at a time.
// It stops at the first failure. It is not an error if name does not exist. It
// never follows a symbolic link in the tree, even one put there as it works.
func (d *Dir) RemoveAll(ctx context.Context, name string) error {
	return d.removeAll(ctx, name, nil)
}

// RemoveTree is RemoveAll for the very file or directory that top describes. If the name
// has another, it removes nothing and fails with ErrChanged. It also stops with that if the
// directory is renamed meanwhile, and so removes nothing under its new name. If name
// is absolute, that goes for the directories above it too.
func (d *Dir) RemoveTree(ctx context.Context, name string, top *Info) error {
	if !top.IsDir() {
		return d.RemoveVersion(ctx, name, top.Version())
	}
	return d.removeAll(ctx, name, top)
}

// CheckWritable fails with syscall.EACCES unless the caller may make and remove names in d.
// For the top of an immutable tree it fails with [ErrImmutable].
func (d *Dir) CheckWritable(ctx context.Context) (err error) {
	const writeAndSearch = 3
	defer d.describe(ctx, &err, "access", ".")
	_, err = d.toChange().read(ctx, &wire.Request{Op: &wire.Request_Access{Access: &wire.Access{File: d.ref, Mask: writeAndSearch}}})
	return err
}

func (d *Dir) removeAll(ctx context.Context, name string, only *Info) error {
	dir, last, err := d.entry(ctx, name)
	var top *place
	if err == nil {
		top, err = dir.walk(ctx, string(last), false)
	}
	if absent(err) {
		return nil
	}
	if err == nil && namesDirectory(name) && top.kind != syscall.S_IFDIR {
		err = wire.NotDirectory
	}
	if err == nil && only != nil && top.ref.Ino != only.Inode() {
		err = wire.Changed
	}
	d.describe(ctx, &err, "remove", name)
	if err != nil {
		return err
	}
	work, fail, outcome := inSteps(ctx)
	defer fail(nil)
	r := removal{workers: parallel.New(), fail: fail}
	if only != nil {
		r.while = only.Version().expectedAt(dir, last)
		if path.IsAbs(name) {
			for _, above := range dir.names {
				r.while.Way = append(r.while.Way, []byte(above))
			}
		}
	}
	r.tree(work, dir, &Info{name: string(last), attr: top.attr}, 0)
	if err = outcome(); errors.Is(err, ErrChanged) && top.isRemoved(ctx) { // by another's removal
		return nil
	} else if !errors.As(err, new(*fs.PathError)) {
		d.describe(ctx, &err, "remove", name)
	}
	return err
}

// inSteps returns the context for a change of many steps, which the first to fail ends. If the caller's
// context ends first, that hides what became of the steps, and outcome says so.
func inSteps(ctx context.Context) (work context.Context, fail context.CancelCauseFunc, outcome func() error) {
	work, fail = context.WithCancelCause(ctx)
	return work, fail, func() error {
		err := context.Cause(work)
		if ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) && !errors.Is(err, ErrUnknownOutcome) {
			return fmt.Errorf("%w (%w)", ErrUnknownOutcome, err)
		}
		return err
	}
}

// isRemoved reports whether a directory is known to have no name any more.
func (at *place) isRemoved(ctx context.Context) bool {
	now, err := at.info(ctx, "")
	if err != nil {
		return errors.Is(err, wire.Gone) && !errors.Is(err, ErrStale)
	}
	return now.attr.Nlink == 0 && !now.stale
}

// absent reports whether an error shows for certain that there is no such file.
func absent(err error) bool { return errors.Is(err, wire.NotFound) && !errors.Is(err, ErrStale) }

// vanished is absent, for a step in a directory that another may have removed long enough ago for it to be freed.
func vanished(err error) bool {
	return absent(err) || errors.Is(err, wire.Gone) && !errors.Is(err, ErrStale)
}

// A removal is one call of RemoveAll.
type removal struct {
	workers *parallel.Group
	fail    context.CancelCauseFunc
	while   *wire.Expect // if set, what each step depends on
}

func (r *removal) remove(ctx context.Context, dir *Dir, name string, directory bool) error {
	return dir.removeIf(ctx, r.while, name, directory)
}

func (r *removal) check(ctx context.Context, dir *Dir, name string, err error) {
	if err != nil && !vanished(err) {
		dir.describe(ctx, &err, "remove", path.Join(dir.Path(), name))
		r.fail(err)
	}
}

func (r *removal) tree(ctx context.Context, parent *Dir, top *Info, depth int) {
	at := &parent.Entry(top).at
	at.changing = true
	var err error
	switch {
	case at.kind != syscall.S_IFDIR:
	case depth < forkingDepth:
		err = r.empty(ctx, at, depth)
	default:
		err = r.emptyDeep(ctx, at)
	}
	if err == nil {
		err = r.remove(ctx, parent, top.name, top.IsDir())
	}
	if depth == 0 && r.while != nil && vanished(err) { // its parent has gone, perhaps after it was moved out
		err = wire.Changed
	}
	r.check(ctx, parent, top.name, err)
}

func (r *removal) empty(ctx context.Context, at *place, depth int) error {
	var children sync.WaitGroup
	defer children.Wait()
	for l := (listing{at: at, limit: removalPage, brief: true}); ctx.Err() == nil; {
		child, err := l.next(ctx)
		switch {
		case child == nil:
			return err
		case child.nameOnly():
			return wire.AccessDenied
		case child.IsDir():
			r.workers.Branch(&children, func() { r.tree(ctx, &at.Dir, child, depth+1) })
		default:
			r.workers.Leaf(ctx, &children, 1, func() { r.check(ctx, &at.Dir, child.name, r.remove(ctx, &at.Dir, child.name, false)) })
		}
	}
	return ctx.Err()
}

// emptyDeep empties a directory without recursion. It enters one subdirectory at a
// time, and lists the parent afresh when that one is empty.
func (r *removal) emptyDeep(ctx context.Context, top *place) error {
	for way := []*wire.Ref{top.ref}; len(way) > 0; {
		at := *top // errors are reported under the top's path
		at.ref = way[len(way)-1]
		below, err := r.removeEntries(ctx, &at)
		switch {
		case err != nil && !vanished(err):
			return err
		case below != nil:
			way = append(way, below)
		default:
			way = way[:len(way)-1]
		}
	}
	return nil
}

// removeEntries removes a directory's entries up to the first subdirectory that is not
// empty, which it returns.
func (r *removal) removeEntries(ctx context.Context, at *place) (*wire.Ref, error) {
	var files sync.WaitGroup
	defer files.Wait()
	for l := (listing{at: at, limit: removalPage, brief: true}); ctx.Err() == nil; {
		child, err := l.next(ctx)
		switch {
		case child == nil:
			return nil, err
		case !child.IsDir():
			r.workers.Leaf(ctx, &files, 1, func() { r.check(ctx, &at.Dir, "", r.remove(ctx, &at.Dir, child.name, false)) })
			continue
		}
		if err := r.remove(ctx, &at.Dir, child.name, true); errors.Is(err, wire.NotEmpty) {
			return child.attr.Ref(), nil
		} else if err != nil && !absent(err) {
			return nil, err
		}
	}
	return nil, ctx.Err()
}
