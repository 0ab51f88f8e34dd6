package client

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"io/fs"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/fileio"
	"github.com/twinfs/twinfs/internal/wire"
)

const defaultMode fs.FileMode = 0o644

// PutOptions are what Put saves along with the contents.
type PutOptions struct {
	// Mode, unless zero, becomes the file's permissions. Otherwise a new file gets
	// 0644, and an existing one keeps its own.
	Mode fs.FileMode
	// ModTime, unless zero, becomes its modification time.
	ModTime time.Time
	// Exclusive makes Put fail if the name exists.
	Exclusive bool
	// IfVersion, unless zero, makes Put fail with ErrChanged if, at the moment of
	// saving, the name does not have that version.
	IfVersion Version
}

// Put saves all that r yields as the file at name, in one step: until it is whole
// and safe, readers see the old file or none. An error from r, or the end of ctx,
// aborts it and changes nothing, unless the error is ErrUnknownOutcome.
//
// It is also the fastest way to save a file, taking one commit where Create and
// Close take two.
func (d *Dir) Put(ctx context.Context, name string, r io.Reader, o PutOptions) error {
	_, err := d.PutStat(ctx, name, r, o)
	return err
}

// PutStat is Put, and describes the very generation that it saved. If a failover delayed
// the answer, all but the version and size may be those of a later change.
func (d *Dir) PutStat(ctx context.Context, name string, r io.Reader, o PutOptions) (*Info, error) {
	var change *wire.AttrChange
	if o.Mode != 0 || !o.ModTime.IsZero() {
		change = &wire.AttrChange{Mtime: nanoseconds(o.ModTime)}
	}
	if o.Mode != 0 {
		change.Mode = new(permissionBits(o.Mode))
	}
	o.Mode = cmp.Or(o.Mode, defaultMode)
	return d.put(ctx, name, r, o, change)
}

// WriteFile saves data as Put does. A new file gets perm.
func (d *Dir) WriteFile(ctx context.Context, name string, data []byte, perm fs.FileMode) error {
	_, err := d.put(ctx, name, bytes.NewReader(data), PutOptions{Mode: perm}, nil)
	return err
}

type copyBuffer [128 << 10]byte

var copyBuffers = sync.Pool{New: func() any { return new(copyBuffer) }}

func (d *Dir) put(ctx context.Context, name string, r io.Reader, o PutOptions, change *wire.AttrChange) (_ *Info, err error) {
	defer d.describe(ctx, &err, "save", name)
	dir, last, err := d.fileEntry(ctx, name, !o.Exclusive)
	if err != nil {
		return nil, err
	}
	c := d.client
	put, err := c.engine.Put(ctx, c.caller, fileio.NewFile{Dir: dir.ref, Name: last, Mode: permissionBits(o.Mode)}, o.Exclusive)
	if err != nil {
		return nil, err
	}
	defer put.Abort()
	if err := fill(ctx, put, r); err != nil {
		return nil, err
	}
	put.Expect = o.IfVersion.expectedAt(dir, last)
	attr, err := put.Commit(ctx, change)
	if err != nil {
		return nil, saveOutcome(ctx, err)
	}
	return &Info{name: string(last), attr: attr, sites: c.siteNames(put.Sites())}, nil
}

func fill(ctx context.Context, put *fileio.Put, r io.Reader) error {
	buffer := copyBuffers.Get().(*copyBuffer)
	defer copyBuffers.Put(buffer)
	for ctx.Err() == nil {
		n, err := r.Read(buffer[:])
		if n > 0 {
			if err := put.Write(ctx, buffer[:n]); err != nil {
				return err
			}
		}
		if err == io.EOF {
			break
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// ReadFile returns the whole of one generation of a file.
func (d *Dir) ReadFile(ctx context.Context, name string) ([]byte, error) {
	f, err := d.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}
