package client

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"
	"sync"
	"syscall"

	"github.com/twinfs/twinfs/internal/crew"
	"github.com/twinfs/twinfs/internal/wire"
)

// Mkdir makes a directory.
func (d *Dir) Mkdir(ctx context.Context, name string, perm fs.FileMode) (err error) {
	defer d.describe(ctx, &err, "mkdir", name)
	return d.mkdir(ctx, name, perm)
}

func (d *Dir) mkdir(ctx context.Context, name string, perm fs.FileMode) error {
	return d.create(ctx, name, &wire.Create{Mode: syscall.S_IFDIR | permissionBits(perm)})
}

func (d *Dir) create(ctx context.Context, name string, create *wire.Create) error {
	dir, last, err := d.entry(ctx, name)
	if err != nil {
		return err
	}
	create.Dir, create.Name = dir.ref, last
	_, err = d.client.do(ctx, &wire.Request{Op: &wire.Request_Create{Create: create}})
	return err
}

// MkdirAll makes a directory and any parents that it lacks. It is not an error
// if the directory exists.
func (d *Dir) MkdirAll(ctx context.Context, name string, perm fs.FileMode) (err error) {
	defer d.describe(ctx, &err, "mkdir", name)
	return d.toChange().mkdirAll(ctx, name, perm)
}

func (d *Dir) mkdirAll(ctx context.Context, name string, perm fs.FileMode) error {
	if _, err := d.openDir(ctx, name); !errors.Is(err, wire.NotFound) {
		return err
	}
	if parent, _ := path.Split(strings.TrimRight(name, "/")); parent != "" {
		if err := d.mkdirAll(ctx, parent, perm); err != nil {
			return err
		}
	}
	err := d.mkdir(ctx, name, perm)
	if errors.Is(err, wire.Exists) || errors.Is(err, wire.Invalid) {
		// Someone else was first, or the path ends in "." or "..".
		if _, missing := d.openDir(ctx, name); missing == nil {
			return nil
		}
	}
	return err
}

// Symlink makes name a symbolic link to target.
func (d *Dir) Symlink(ctx context.Context, target, name string) (err error) {
	defer d.describe(ctx, &err, "symlink", name)
	return d.create(ctx, name, &wire.Create{Mode: syscall.S_IFLNK | 0o777, Target: []byte(target)})
}

// Readlink returns the target of a symbolic link.
func (d *Dir) Readlink(ctx context.Context, name string) (target string, err error) {
	defer d.describe(ctx, &err, "readlink", name)
	at, err := d.walk(ctx, name, false)
	if err != nil {
		return "", err
	}
	return at.readlink(ctx)
}

// Link gives the file at oldName a further name.
func (d *Dir) Link(ctx context.Context, oldName, newName string) (err error) {
	defer d.describe(ctx, &err, "link "+oldName+" as", newName)
	at, err := d.toChange().walk(ctx, oldName, false)
	if err != nil {
		return err
	}
	dir, last, err := d.entry(ctx, newName)
	if err != nil {
		return err
	}
	_, err = d.client.do(ctx, &wire.Request{Op: &wire.Request_Link{Link: &wire.Link{File: at.ref, Dir: dir.ref, Name: last}}})
	return err
}

// Rename moves a file or directory in one step, replacing what newName had.
func (d *Dir) Rename(ctx context.Context, oldName, newName string) error {
	return d.RenameWith(ctx, oldName, newName, RenameOptions{})
}

// RenameOptions are the conditions of a rename.
type RenameOptions struct {
	// NoReplace makes it fail if the new name exists.
	NoReplace bool
	// IfVersion, unless zero, makes it fail with ErrChanged if the old name does not
	// have that version.
	IfVersion Version
}

// RenameWith is Rename, on conditions that are checked in the same step.
func (d *Dir) RenameWith(ctx context.Context, oldName, newName string, o RenameOptions) (err error) {
	defer d.describe(ctx, &err, "rename "+oldName+" to", newName)
	from, fromName, err := d.entry(ctx, oldName)
	if err != nil {
		return err
	}
	to, toName, err := d.entry(ctx, newName)
	if err != nil {
		return err
	}
	rename := &wire.Rename{FromDir: from.ref, FromName: fromName, ToDir: to.ref, ToName: toName, NoReplace: o.NoReplace}
	_, err = d.client.do(ctx, &wire.Request{Expect: o.IfVersion.expectedAt(from, fromName), Op: &wire.Request_Rename{Rename: rename}})
	return err
}

// Remove removes a file or an empty directory.
func (d *Dir) Remove(ctx context.Context, name string) (err error) {
	defer d.describe(ctx, &err, "remove", name)
	dir, last, err := d.entry(ctx, name)
	if err != nil {
		return err
	}
	if err = dir.remove(ctx, string(last), false); errors.Is(err, wire.IsDirectory) {
		err = dir.remove(ctx, string(last), true)
	}
	return err
}

func (d *Dir) remove(ctx context.Context, name string, directory bool) error {
	remove := &wire.Remove{Dir: d.ref, Name: []byte(name), Directory: directory}
	_, err := d.client.do(ctx, &wire.Request{Op: &wire.Request_Remove{Remove: remove}})
	return err
}

// RemoveAll removes name and all that is under it, hundreds of files at a time.
// It stops at the first failure. It is not an error if name does not exist. It
// never follows a symbolic link in the tree, even one put there as it works.
func (d *Dir) RemoveAll(ctx context.Context, name string) error {
	dir, last, err := d.entry(ctx, name)
	if err != nil {
		if absent(err) {
			return nil
		}
		d.describe(ctx, &err, "remove", name)
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r := removal{crew: crew.New(), fail: fail}
	r.tree(ctx, dir, string(last))
	return context.Cause(ctx)
}

// absent reports whether an error shows for certain that there is no such file.
func absent(err error) bool { return errors.Is(err, wire.NotFound) && !errors.Is(err, ErrStale) }

// A removal is one call of RemoveAll.
type removal struct {
	crew *crew.Crew
	fail context.CancelCauseFunc
}

func (r *removal) check(ctx context.Context, dir *Dir, name string, err error) {
	if err != nil && !absent(err) {
		dir.describe(ctx, &err, "remove", path.Join(dir.Path(), name))
		r.fail(err)
	}
}

func (r *removal) tree(ctx context.Context, parent *Dir, name string) {
	at, err := parent.walk(ctx, name, false)
	if err == nil && at.kind == syscall.S_IFDIR {
		err = r.contents(ctx, at)
	}
	if err == nil {
		err = parent.remove(ctx, name, at.kind == syscall.S_IFDIR)
	}
	r.check(ctx, parent, name, err)
}

func (r *removal) contents(ctx context.Context, at *place) error {
	var children sync.WaitGroup
	defer children.Wait()
	for l := (listing{at: at}); ctx.Err() == nil; {
		child, err := l.next(ctx)
		switch {
		case child == nil:
			return err
		case child.IsDir():
			r.crew.Branch(&children, func() { r.tree(ctx, &at.Dir, child.name) })
		default:
			r.crew.Leaf(ctx, &children, 1, func() { r.check(ctx, &at.Dir, child.name, at.remove(ctx, child.name, false)) })
		}
	}
	return ctx.Err()
}
