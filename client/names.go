package client

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"
	"sync"
	"syscall"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Mkdir makes a directory.
func (d *Dir) Mkdir(ctx context.Context, name string, perm fs.FileMode) (err error) {
	defer d.describe(ctx, &err, "mkdir", name)
	return d.mkdir(ctx, name, perm)
}

func (d *Dir) mkdir(ctx context.Context, name string, perm fs.FileMode) error {
	_, err := d.create(ctx, name, &wire.Create{Mode: syscall.S_IFDIR | permissionBits(perm), Umask: d.client.umask})
	return err
}

func (d *Dir) create(ctx context.Context, name string, create *wire.Create) (*Entry, error) {
	dir, last, err := d.newEntry(ctx, name, create.Mode&syscall.S_IFMT == syscall.S_IFDIR)
	if err != nil {
		return nil, err
	}
	dir.aim(create, last)
	reply, err := d.client.do(ctx, &wire.Request{Op: &wire.Request_Create{Create: create}})
	if err != nil {
		return nil, err
	}
	return dir.Entry(&Info{name: string(last), attr: reply.Attr}), nil
}

// aim makes a creation one of a name in d.
func (d *Dir) aim(create *wire.Create, name []byte) {
	create.Dir, create.Name, create.Recoverable = d.ref, name, d.recoverable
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
	_, err = d.create(ctx, name, &wire.Create{Mode: syscall.S_IFLNK | 0o777, Target: []byte(target)})
	return err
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
	dir, last, err := d.newEntry(ctx, newName, false)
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
	// Displace, if set, is what must have the new name, or it fails with ErrChanged. It may be of any
	// type, or a whole tree. It is not removed, but gets the free name Aside in its directory.
	Displace *Info
	Aside    string
}

// RenameWith is Rename, on conditions that are checked in the same step.
func (d *Dir) RenameWith(ctx context.Context, oldName, newName string, o RenameOptions) (err error) {
	defer d.describe(ctx, &err, "rename "+oldName+" to", newName)
	var from *Dir
	var fromName []byte
	var fromErr error
	var meanwhile sync.WaitGroup // so that both look-ups share a round trip
	meanwhile.Go(func() { from, fromName, fromErr = d.entry(ctx, oldName) })
	to, toName, err := d.entry(ctx, newName)
	if meanwhile.Wait(); fromErr != nil || err != nil {
		return cmp.Or(fromErr, err)
	}
	if namesDirectory(oldName) || namesDirectory(newName) {
		moved, err := from.walk(ctx, string(fromName), false)
		if err != nil {
			return err
		} else if moved.kind != syscall.S_IFDIR {
			return wire.NotDirectory
		}
		o.IfVersion = cmp.Or(o.IfVersion, Version{Inode: moved.ref.Ino})
	}
	rename := &wire.Rename{FromDir: from.ref, FromName: fromName, ToDir: to.ref, ToName: toName, NoReplace: o.NoReplace, Recoverable: d.recoverable}
	if o.Displace != nil {
		rename.Aside = &wire.Rename_Aside{Ino: o.Displace.Inode(), Name: []byte(o.Aside)}
	}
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
	if err = dir.remove(ctx, string(last), namesDirectory(name)); errors.Is(err, wire.IsDirectory) {
		err = dir.remove(ctx, string(last), true)
	}
	return err
}

// RemoveDir removes an empty directory, and nothing else that may have its name.
func (d *Dir) RemoveDir(ctx context.Context, name string) (err error) {
	defer d.describe(ctx, &err, "rmdir", name)
	dir, last, err := d.entry(ctx, name)
	if err != nil {
		return err
	}
	return dir.remove(ctx, string(last), true)
}

func (d *Dir) remove(ctx context.Context, name string, directory bool) error {
	return d.removeIf(ctx, nil, name, directory)
}

func (d *Dir) removeIf(ctx context.Context, expect *wire.Expect, name string, directory bool) error {
	remove := &wire.Remove{Dir: d.ref, Name: []byte(name), Directory: directory, Recoverable: d.recoverable}
	_, err := d.client.do(ctx, &wire.Request{Expect: expect, Op: &wire.Request_Remove{Remove: remove}})
	return err
}
