package client

import (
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

	stale bool
}

// Version returns the version that i describes.
func (i *Info) Version() Version { return Version{i.Inode(), i.Generation(), i.stale} }

func (v Version) expectedAt(dir *Dir, name []byte) *wire.Expect {
	if v == (Version{}) {
		return nil
	}
	if v.stale {
		v.Inode = 0 // no file has that
	}
	return &wire.Expect{Dir: dir.ref, Name: name, Ino: v.Inode, Generation: v.Generation}
}

// RemoveVersion removes a file, or fails with ErrChanged if the name does not have
// that version.
func (d *Dir) RemoveVersion(ctx context.Context, name string, v Version) (err error) {
	defer d.describe(ctx, &err, "remove", name)
	dir, last, err := d.entry(ctx, name)
	if err != nil {
		return err
	}
	remove := &wire.Request_Remove{Remove: &wire.Remove{Dir: dir.ref, Name: last}}
	_, err = d.client.do(ctx, &wire.Request{Expect: v.expectedAt(dir, last), Op: remove})
	return err
}
