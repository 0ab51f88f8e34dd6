package client

import (
	"bytes"
	"cmp"
	"context"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// ErrChanged means that a name did not have the Version that a change asked for.
// Nothing was changed.
var ErrChanged error = wire.Changed

// A Version names one generation of one file. A change can be made to depend on
// it, so that of two writers who read the same version only one succeeds.
//
// One from a possibly stale answer matches nothing. It may be that of a save which was
// never committed, and whose generation has since been given to another.
type Version struct {
	Inode, Generation uint64
	// Era is zero unless the generation is from before a forced promotion or a restore. A history that
	// was given up then may have had the same numbers for other contents, so no earlier Version matches.
	Era uint64

	stale        bool
	xattr, value string
}

// Version returns the version that i describes.
func (i *Info) Version() Version {
	return Version{Inode: i.Inode(), Generation: i.Generation(), Era: i.attr.GetEra(), stale: i.stale}
}

// WithXattr returns a Version that matches only while the file also has an extended attribute with this value.
func (v Version) WithXattr(attribute string, value []byte) Version {
	v.xattr, v.value = attribute, string(value)
	return v
}

func (v Version) expectedAt(dir *Dir, name []byte) *wire.Expect {
	if v == (Version{}) {
		return nil
	}
	if v.stale {
		v.Inode = 0 // no file has that
	}
	return &wire.Expect{
		Dir: dir.ref, Name: name, Ino: v.Inode, Generation: v.Generation,
		ChecksEra: v.Generation > 0, Era: v.Era, Xattr: []byte(v.xattr), XattrValue: []byte(v.value),
	}
}

// RemoveVersion removes a file, or fails with ErrChanged if the name does not have
// that version.
func (d *Dir) RemoveVersion(ctx context.Context, name string, v Version) error {
	return d.removeVersion(ctx, name, v, false)
}

// RemoveDirVersion is RemoveVersion for an empty directory.
func (d *Dir) RemoveDirVersion(ctx context.Context, name string, v Version) error {
	return d.removeVersion(ctx, name, v, true)
}

func (d *Dir) removeVersion(ctx context.Context, name string, v Version, directory bool) (err error) {
	defer d.describe(ctx, &err, "remove", name)
	dir, last, err := d.entry(ctx, name)
	if err != nil {
		return err
	}
	if namesDirectory(name) && !directory {
		_, err = dir.openDir(ctx, string(last))
		return cmp.Or(err, error(wire.IsDirectory))
	}
	return dir.removeIf(ctx, v.expectedAt(dir, last), string(last), directory)
}

// SetXattrVersion sets an extended attribute, or fails with ErrChanged if the name does
// not have that version. A final symbolic link is not followed.
func (d *Dir) SetXattrVersion(ctx context.Context, name, attribute string, value []byte, v Version) (err error) {
	defer d.describe(ctx, &err, "setxattr", name)
	dir, last, err := d.entry(ctx, name)
	if err != nil {
		return err
	}
	at, err := dir.walk(ctx, string(last), false)
	if err != nil {
		return err
	} else if at.ref.Ino != v.Inode {
		return wire.Changed
	}
	set := &wire.SetXattr{File: at.ref, Name: []byte(attribute), Value: bytes.Clone(value)}
	_, err = d.client.do(ctx, &wire.Request{Expect: v.expectedAt(dir, last), Op: &wire.Request_SetXattr{SetXattr: set}})
	return err
}
