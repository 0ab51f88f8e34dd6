package client

import (
	"bytes"
	"context"
	"os"
	"path"
	"slices"
	"syscall"

	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An Entry is a handle on one file of any type, whatever becomes of its name. Its
// methods never follow a symbolic link. Work on a tree that others can change needs
// that: a path may lead elsewhere from one call to the next.
//
// It holds nothing on the servers. Soon after the file has lost its last name, its
// methods fail with syscall.ESTALE.
type Entry struct {
	at   place
	info *Info
}

// Lookup returns what a name has now. A final symbolic link is not followed.
func (d *Dir) Lookup(ctx context.Context, name string) (e *Entry, err error) {
	defer d.describe(ctx, &err, "lstat", name)
	at, err := d.walk(ctx, name, false)
	if err != nil {
		return nil, err
	}
	info := &Info{name: path.Base(name), attr: at.attr, stale: at.stale}
	if at.kind == syscall.S_IFDIR { // a look-up's times of a directory may lag
		if info, err = at.info(ctx, info.name); err != nil {
			return nil, err
		}
	}
	return &Entry{at: *at, info: info}, nil
}

// Entry returns the file that was seen in a listing of d, or made in it.
func (d *Dir) Entry(info *Info) *Entry {
	at := Dir{client: d.client, ref: info.attr.Ref(), names: slices.Concat(d.names, []string{info.name}), stale: info.stale}
	at.plain, at.recoverable, at.ahead = d.plain, d.recoverable, d.ahead
	return &Entry{at: place{Dir: at, kind: info.attr.GetMode() & syscall.S_IFMT}, info: info}
}

// Info describes the file as it was when it was found.
func (e *Entry) Info() *Info { return e.info }

// Stat describes the file as it is now.
func (e *Entry) Stat(ctx context.Context) (info *Info, err error) {
	defer e.describe(ctx, &err, "stat")
	return e.at.info(ctx, e.info.name)
}

func (e *Entry) describe(ctx context.Context, err *error, op string) {
	if *err != nil {
		e.at.describe(ctx, err, op, e.at.Path())
	}
}

// Dir returns the entry as a directory, if it is one.
func (e *Entry) Dir(ctx context.Context) (dir *Dir, err error) {
	defer e.describe(ctx, &err, "open")
	if e.at.kind != syscall.S_IFDIR {
		return nil, flagged(wire.NotDirectory, e.at.stale)
	}
	return new(e.at.Dir), nil
}

// Open opens a regular file for reading.
func (e *Entry) Open(ctx context.Context) (f *File, err error) {
	defer e.describe(ctx, &err, "open")
	f = e.at.newFile(ctx, e.at.Path(), os.O_RDONLY)
	if err := f.openAt(&e.at); err != nil {
		return nil, err
	}
	return f, nil
}

// Readlink returns the target of a symbolic link.
func (e *Entry) Readlink(ctx context.Context) (target string, err error) {
	defer e.describe(ctx, &err, "readlink")
	return new(e.at).readlink(ctx)
}

// Xattrs returns all the file's extended attributes. ACLs are among them, in Linux's
// format and with grid-wide numbers. It costs nothing if the file had none when it was found.
func (e *Entry) Xattrs(ctx context.Context) (all map[string][]byte, err error) {
	defer e.describe(ctx, &err, "getxattr")
	all = map[string][]byte{}
	if !e.info.attr.GetHasXattrs() {
		return all, nil
	}
	list, err := e.at.do(ctx, &wire.Request{Op: &wire.Request_ListXattr{ListXattr: &wire.ListXattr{File: e.at.ref}}})
	if err != nil {
		return nil, err
	}
	for _, name := range list.Names {
		if all[string(name)], err = e.xattr(ctx, name); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// Xattr returns one extended attribute, or fails with syscall.ENODATA.
func (e *Entry) Xattr(ctx context.Context, attribute string) (value []byte, err error) {
	defer e.describe(ctx, &err, "getxattr")
	if !e.info.attr.GetHasXattrs() {
		return nil, flagged(wire.NoAttribute, e.at.stale)
	}
	return e.xattr(ctx, []byte(attribute))
}

// FoundACL returns the access ACL that the file had when it was found, or later, as Xattr would. A short one costs no request.
func (e *Entry) FoundACL(ctx context.Context) ([]byte, error) {
	if list := e.info.attr.GetAccessAcl(); len(list) > 0 {
		return bytes.Clone(list), nil
	}
	return e.Xattr(ctx, acl.AccessXattr)
}

func (e *Entry) xattr(ctx context.Context, name []byte) ([]byte, error) {
	get := &wire.GetXattr{File: e.at.ref, Name: name}
	reply, err := e.at.read(ctx, &wire.Request{Op: &wire.Request_GetXattr{GetXattr: get}})
	return reply.GetData(), err
}

// SetAttrs changes the file's attributes, in one step.
func (e *Entry) SetAttrs(ctx context.Context, a Attrs) error {
	set := &wire.SetAttr{File: e.at.ref, Change: a.change()}
	return e.change(ctx, "setattr", &wire.Request{Op: &wire.Request_SetAttr{SetAttr: set}})
}

// SetXattr creates or replaces an extended attribute.
func (e *Entry) SetXattr(ctx context.Context, attribute string, value []byte) error {
	set := &wire.SetXattr{File: e.at.ref, Name: []byte(attribute), Value: bytes.Clone(value)}
	return e.change(ctx, "setxattr", &wire.Request{Op: &wire.Request_SetXattr{SetXattr: set}})
}

// RemoveXattr removes an extended attribute.
func (e *Entry) RemoveXattr(ctx context.Context, attribute string) error {
	set := &wire.SetXattr{File: e.at.ref, Name: []byte(attribute), Remove: true}
	return e.change(ctx, "removexattr", &wire.Request{Op: &wire.Request_SetXattr{SetXattr: set}})
}

// Link gives the file a further name, which is relative to d.
func (e *Entry) Link(ctx context.Context, d *Dir, name string) error {
	dir, last, err := d.newEntry(ctx, name, false)
	d.describe(ctx, &err, "link", name)
	if err != nil {
		return err
	}
	return e.change(ctx, "link", &wire.Request{Op: &wire.Request_Link{Link: &wire.Link{File: e.at.ref, Dir: dir.ref, Name: last}}})
}

func (e *Entry) change(ctx context.Context, op string, request *wire.Request) (err error) {
	defer e.describe(ctx, &err, op)
	if e.at.stale {
		if err := e.at.toChange().retrace(ctx); err != nil {
			return err
		}
	}
	_, err = e.at.client.do(ctx, request)
	return err
}
