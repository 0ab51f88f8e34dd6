package client

import (
	"bytes"
	"context"
	"io/fs"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Attrs are attributes to be set. A nil or zero field sets nothing.
type Attrs struct {
	Mode                *fs.FileMode
	UID, GID            *uint32 // grid-wide numbers
	AccessTime, ModTime time.Time
}

func (a Attrs) change() *wire.AttrChange {
	change := &wire.AttrChange{Atime: nanoseconds(a.AccessTime), Mtime: nanoseconds(a.ModTime)}
	if a.Mode != nil {
		change.Mode = new(permissionBits(*a.Mode))
	}
	if a.UID != nil {
		change.Uid = new(*a.UID)
	}
	if a.GID != nil {
		change.Gid = new(*a.GID)
	}
	return change
}

// Replace says what a new file does if its name is in use. It never replaces a directory.
type Replace int

const (
	// Never makes it fail.
	Never = Replace(wire.Create_NEVER)
	// Overwrite is for regular files, and is what [Dir.Put] does.
	Overwrite = Replace(wire.Create_OVERWRITE)
	// Unlink takes the name as a rename would. Nothing of the old file is kept.
	Unlink = Replace(wire.Create_UNLINK)
)

// A NewFile describes a file of any type, with all that it is to have from the moment
// that anyone can see it.
type NewFile struct {
	// Mode has the type, and the permissions as open(2) takes them: a default ACL limits them.
	Mode    fs.FileMode
	Umask   fs.FileMode // limits the permissions where there is no default ACL
	Target  string      // of a symbolic link
	Device  uint32      // the number of a device
	Replace Replace

	// These are then applied, in this order.
	Attrs        Attrs
	RemoveXattrs []string // such as an ACL that it would inherit
	Xattrs       map[string][]byte

	// Digests is as in PutOptions. An Upload with holes gets none.
	Digests []Algorithm
}

func (n NewFile) request() *wire.Create {
	create := &wire.Create{
		Mode: unixMode(n.Mode), Umask: uint32(n.Umask.Perm()), Target: []byte(n.Target), Rdev: n.Device, Exclusive: true,
		Replace: wire.Create_Replace(n.Replace), Change: n.Attrs.change(),
	}
	for _, name := range n.RemoveXattrs {
		create.Xattrs = append(create.Xattrs, &wire.SetXattr{Name: []byte(name), Remove: true})
	}
	for _, name := range slices.Sorted(maps.Keys(n.Xattrs)) {
		create.Xattrs = append(create.Xattrs, &wire.SetXattr{Name: []byte(name), Value: bytes.Clone(n.Xattrs[name])})
	}
	return create
}

func unixMode(mode fs.FileMode) uint32 {
	for kind, bits := range fileTypes {
		if mode.Type() == bits {
			return kind | permissionBits(mode)
		}
	}
	return syscall.S_IFREG | permissionBits(mode)
}

// Make makes a directory, a symbolic link or a special file, in one step. A symbolic
// link that has the name is not followed.
func (d *Dir) Make(ctx context.Context, name string, n NewFile) (e *Entry, err error) {
	defer d.describe(ctx, &err, "create", name)
	return d.create(ctx, name, n.request())
}

// CheckOwner fails with syscall.EPERM if a file that the caller made in d could not be
// given this owner and group. A nil one is not checked.
func (d *Dir) CheckOwner(ctx context.Context, uid, gid *uint32) (err error) {
	defer d.describe(ctx, &err, "chown", ".")
	access := &wire.Access{File: d.ref, NewOwner: Attrs{UID: uid, GID: gid}.change()}
	_, err = d.toChange().read(ctx, &wire.Request{Op: &wire.Request_Access{Access: access}})
	return err
}

// MaxUploadRanges is how many stretches of data, with holes between them, an Upload
// is sure to take.
const MaxUploadRanges = 28_000

// An Upload is a new regular file that is being written from start to end. It has no
// name until Commit. It is for one goroutine, and the context that began it governs it.
type Upload struct {
	ctx  context.Context
	dir  *Dir // that is to hold it
	name string
	put  putter
	sums summer
}

// Upload begins a regular file. It is [Dir.Put] for those who need holes, or more
// attributes. A symbolic link that has the name is not followed.
func (d *Dir) Upload(ctx context.Context, name string, n NewFile) (u *Upload, err error) {
	defer d.describe(ctx, &err, "save", name)
	return d.upload(ctx, name, false, n.request(), n.Digests)
}

func (d *Dir) upload(ctx context.Context, name string, follow bool, create *wire.Create, digests []Algorithm) (*Upload, error) {
	sums, err := newSummer(digests)
	if err != nil {
		return nil, err
	}
	if !d.client.recordsDigests {
		clear(sums)
	}
	dir, last, err := d.fileEntry(ctx, name, follow)
	if err != nil {
		return nil, err
	}
	dir.aim(create, last)
	put, err := d.client.beginPut(ctx, create)
	if err != nil {
		return nil, err
	}
	return &Upload{ctx: ctx, dir: dir, name: string(last), put: put, sums: sums}, nil
}

// Write implements [io.Writer].
func (u *Upload) Write(p []byte) (n int, err error) {
	defer u.dir.describe(u.ctx, &err, "save", u.name)
	if err := u.put.Write(u.ctx, p); err != nil {
		return 0, err
	}
	return u.sums.Write(p)
}

// CopyFrom adds the start of a range of another file, and returns how many bytes that is. The stores copy them, so they
// do not travel to this machine. It adds none if the range is short, begins with a hole or with unsaved bytes, or cannot be
// copied so for any other reason: then use Write. Both files must be of one [Client].
func (u *Upload) CopyFrom(f *File, offset, length int64) (n int64, err error) {
	defer u.dir.describe(u.ctx, &err, "save", u.name)
	return u.copyFrom(f, offset, length)
}

func (u *Upload) copyFrom(f *File, offset, length int64) (int64, error) {
	f.open.RLock()
	defer f.open.RUnlock()
	if f.handle == nil || f.ctx.Err() != nil || len(u.sums) > 0 {
		return 0, nil
	}
	return u.put.copyFrom(u.ctx, f.handle, offset, length)
}

// Skip adds a hole, which reads as zeros and takes no space.
func (u *Upload) Skip(length int64) (err error) {
	defer u.dir.describe(u.ctx, &err, "save", u.name)
	if length != 0 {
		clear(u.sums)
	}
	return u.put.Skip(length)
}

// Commit gives the file its name, once it is safe, and ends the Upload.
func (u *Upload) Commit() (e *Entry, err error) {
	defer u.dir.describe(u.ctx, &err, "save", u.name)
	info, err := u.commit()
	if err != nil {
		return nil, err
	}
	return u.dir.Entry(info), nil
}

// CommitAs is Commit, for a name or attributes that were not known at the start. Unless
// ifVersion is zero, it fails with ErrChanged if the name does not have that version.
func (u *Upload) CommitAs(d *Dir, name string, n NewFile, ifVersion Version) (*Entry, error) {
	dir, last, err := d.fileEntry(u.ctx, name, false)
	if err != nil {
		d.describe(u.ctx, &err, "save", name)
		return nil, err
	}
	u.aimAt(dir, last, n.request(), ifVersion)
	return u.Commit()
}

// aimAt replaces the name and the creation that the Upload was begun with.
func (u *Upload) aimAt(dir *Dir, name []byte, create *wire.Create, ifVersion Version) {
	dir.aim(create, name)
	u.dir, u.name = dir, string(name)
	u.put.Aim(create, ifVersion.expectedAt(dir, name))
}

func (u *Upload) commit() (*Info, error) {
	if err := u.ctx.Err(); err != nil {
		return nil, err
	}
	attr, err := u.put.Commit(u.ctx, u.sums.digests())
	if err != nil {
		return nil, saveOutcome(u.ctx, err)
	}
	return &Info{name: u.name, attr: attr, sites: u.dir.client.siteNames(u.put.Sites())}, nil
}

// Abort drops the file. After Commit it does nothing.
func (u *Upload) Abort() { u.put.Abort() }
