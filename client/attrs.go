package client

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Chmod sets a file's permissions. Like the other methods that take a path and
// change or read attributes, it follows symbolic links.
func (d *Dir) Chmod(ctx context.Context, name string, mode fs.FileMode) error {
	return d.setAttr(ctx, "chmod", name, &wire.AttrChange{Mode: new(permissionBits(mode))})
}

// Chown sets a file's owner and group, by grid-wide numbers. -1 leaves one as it is.
func (d *Dir) Chown(ctx context.Context, name string, uid, gid int) error {
	change := &wire.AttrChange{}
	if uid >= 0 {
		change.Uid = new(uint32(uid))
	}
	if gid >= 0 {
		change.Gid = new(uint32(gid))
	}
	return d.setAttr(ctx, "chown", name, change)
}

// Chtimes sets a file's access and modification times. A zero time leaves one as it is.
func (d *Dir) Chtimes(ctx context.Context, name string, atime, mtime time.Time) error {
	return d.setAttr(ctx, "chtimes", name, &wire.AttrChange{Atime: nanoseconds(atime), Mtime: nanoseconds(mtime)})
}

// nanoseconds gives the nearest time that can be stored, as Linux does.
func nanoseconds(t time.Time) *int64 {
	if t.IsZero() {
		return nil
	}
	return new(int64(t.Sub(time.Unix(0, 0))))
}

func (d *Dir) setAttr(ctx context.Context, op, name string, change *wire.AttrChange) error {
	return d.changeByName(ctx, op, name, func(file *wire.Ref, last *wire.LastName) *wire.Request {
		return &wire.Request{Op: &wire.Request_SetAttr{SetAttr: &wire.SetAttr{File: file, Change: change, ByName: true, LastName: last}}}
	})
}

// Truncate sets a file's size.
func (d *Dir) Truncate(ctx context.Context, name string, size int64) (err error) {
	defer d.describe(ctx, &err, "truncate", name)
	if size < 0 {
		return wire.Invalid
	}
	at, err := d.toChange().walk(ctx, name, true)
	if err != nil {
		return err
	}
	_, err = d.client.engine.SetAttr(ctx, d.client.caller, at.ref, files.AttrUpdate{Size: new(uint64(size))})
	return saveOutcome(ctx, err)
}

// GetXattr returns an extended attribute, or fails with syscall.ENODATA.
func (d *Dir) GetXattr(ctx context.Context, name, attribute string) ([]byte, error) {
	reply, err := d.ask(ctx, "getxattr", name, func(file *wire.Ref) *wire.Request {
		return &wire.Request{Op: &wire.Request_GetXattr{GetXattr: &wire.GetXattr{File: file, Name: []byte(attribute)}}}
	})
	return reply.GetData(), err
}

// ListXattr returns the names of a file's extended attributes.
func (d *Dir) ListXattr(ctx context.Context, name string) (attributes []string, err error) {
	reply, err := d.ask(ctx, "listxattr", name, func(file *wire.Ref) *wire.Request {
		return &wire.Request{Op: &wire.Request_ListXattr{ListXattr: &wire.ListXattr{File: file}}}
	})
	for _, attribute := range reply.GetNames() {
		attributes = append(attributes, string(attribute))
	}
	return attributes, err
}

// SetXattr creates or replaces an extended attribute, such as "user.project".
func (d *Dir) SetXattr(ctx context.Context, name, attribute string, value []byte) error {
	// A request that outlives its context must not share the caller's memory.
	return d.setXattr(ctx, "setxattr", name, &wire.SetXattr{Name: []byte(attribute), Value: bytes.Clone(value)})
}

// RemoveXattr removes an extended attribute.
func (d *Dir) RemoveXattr(ctx context.Context, name, attribute string) error {
	return d.setXattr(ctx, "removexattr", name, &wire.SetXattr{Name: []byte(attribute), Remove: true})
}

func (d *Dir) setXattr(ctx context.Context, op, name string, set *wire.SetXattr) error {
	return d.changeByName(ctx, op, name, func(file *wire.Ref, last *wire.LastName) *wire.Request {
		set := &wire.SetXattr{File: file, Name: set.Name, Value: set.Value, Remove: set.Remove, ByName: true, LastName: last}
		return &wire.Request{Op: &wire.Request_SetXattr{SetXattr: set}}
	})
}

// maxOvertaken is how often a change follows its path, if the file keeps being replaced.
const maxOvertaken = 32

// changeByName is ask for a change. It begins again if the file has lost its name before the change is made.
func (d *Dir) changeByName(ctx context.Context, op, name string, about func(*wire.Ref, *wire.LastName) *wire.Request) (err error) {
	for range maxOvertaken {
		if err = d.toChange().changeOnce(ctx, op, name, about); !errors.Is(err, wire.Gone) || errors.Is(err, ErrUnknownOutcome) {
			return err
		}
	}
	if _, err := d.Stat(ctx, name); err != nil {
		return err
	}
	err = wire.Errorf(wire.Changed, "nothing was changed, as the file keeps being replaced; try again") // it is not missing
	d.describe(ctx, &err, op, name)
	return err
}

func (d *Dir) changeOnce(ctx context.Context, op, name string, about func(*wire.Ref, *wire.LastName) *wire.Request) (err error) {
	defer d.describe(ctx, &err, op, name)
	at, err := d.walk(ctx, name, true)
	if err != nil {
		return err
	}
	var last *wire.LastName
	if at.kind == syscall.S_IFREG { // it may outlive this name under another
		dir, entry, err := d.fileEntry(ctx, name, true)
		if err != nil {
			return err
		}
		// The file is found again, so that it is as recent as the name.
		if at, err = dir.walk(ctx, string(entry), false); err != nil {
			return err
		} else if at.kind == syscall.S_IFLNK {
			return wire.Gone
		}
		last = &wire.LastName{Dir: dir.ref.Ino, Name: entry}
	}
	_, err = at.do(ctx, about(at.ref, last))
	return err
}

// ask resolves a path, and sends one request about what it leads to.
func (d *Dir) ask(ctx context.Context, op, name string, about func(*wire.Ref) *wire.Request) (reply *wire.Reply, err error) {
	defer d.describe(ctx, &err, op, name)
	at, err := d.walk(ctx, name, true)
	if err != nil {
		return nil, err
	}
	return at.do(ctx, about(at.ref))
}
