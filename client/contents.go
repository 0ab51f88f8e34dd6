package client

import (
	"context"

	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Client moves contents with its own files.Engine or, for a command with no credential, with a mount's.

var errThroughMount = wire.Errorf(wire.NotSupported, "through a mount, a file can only be read or saved whole")

// A putter writes the whole of a new file.
type putter interface {
	Write(ctx context.Context, data []byte) error
	Skip(length int64) error
	// copyFrom adds nothing if the reading is of another client.
	copyFrom(ctx context.Context, from reading, offset, length int64) (int64, error)
	Aim(*wire.Create, *wire.Expect)
	Commit(context.Context, []*wire.Digest) (*wire.Attr, error)
	Sites() wire.Sites
	Abort()
}

// A reading is the part of an open file that sees it.
type reading interface {
	Attr() *wire.Attr
	Sites() wire.Sites
	Stale() bool
	ReadAt(ctx context.Context, p []byte, offset int64) (int, error)
	SeekData(ctx context.Context, offset int64) (int64, error)
	SeekHole(ctx context.Context, offset int64) (int64, error)
	Discard()
}

type ownPut struct{ *files.Put }

func (p ownPut) Aim(create *wire.Create, expect *wire.Expect) {
	p.Expect = expect
	p.Recreate(create)
}

func (p ownPut) Commit(ctx context.Context, digests []*wire.Digest) (*wire.Attr, error) {
	p.SetDigests(digests)
	return p.Put.Commit(ctx)
}

func (p ownPut) copyFrom(ctx context.Context, from reading, offset, length int64) (int64, error) {
	if handle, ok := from.(*files.Handle); ok {
		return p.CopyFrom(ctx, handle, offset, length)
	}
	return 0, nil
}

type mountPut struct{ *agent.Put }

func (p mountPut) copyFrom(ctx context.Context, from reading, offset, length int64) (int64, error) {
	if through, ok := from.(*agent.Reading); ok {
		return p.CopyFrom(ctx, through, offset, length)
	}
	return 0, nil
}

func (c *Client) beginPut(ctx context.Context, create *wire.Create) (putter, error) {
	if c.mount != nil {
		put, err := c.mount.Put(create)
		return mountPut{put}, err
	}
	put, err := c.engine.Put(ctx, c.caller, create)
	return ownPut{put}, err
}

// attach opens the file itself.
func (f *File) attach(at *place) (err error) {
	c, file := at.client, at.ref
	switch {
	case at.opened != nil:
		f.writer, err = c.engine.OpenFound(f.ctx, c.caller, at.opened)
		f.handle = f.writer
		return err
	case f.flags.Write && file.Snapshot != 0:
		return ErrInSnapshot
	case c.mount == nil:
		f.writer, err = c.engine.Open(f.ctx, c.caller, file, f.flags)
		f.handle = f.writer
		return err
	case f.flags.Write:
		return errThroughMount
	}
	if f.handle, err = c.mount.Open(f.ctx, file, f.flags.Stale); err == nil && c.refuseStale && f.handle.Stale() {
		f.handle.Discard() // the mount's own setting differs
		return ErrStale
	}
	return err
}
