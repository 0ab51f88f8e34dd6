package files

import (
	"context"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/client/files/unsaved"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A long run of saved bytes is copied by the stores, and passes through no client. That is only a quicker way: whatever
// it cannot do, or fails to, its caller does by reading and writing. See journal/534-copies-within-the-grid.md.

// A store reads one piece at a time, so they must be few and long.
const mostCopiedPieces, leastCopiedPiece = 1024, 64 << 10

// A Copy is bytes that the stores have copied for a file, which has yet to be given them. It must be closed.
type Copy struct {
	Length int64
	to     *writer
	buffer *unsaved.Buffer // nil once the file has it
}

// CopyFrom has the stores copy the start of a range of another file. It changes nothing, and returns nil if they have not.
func (h *writer) CopyFrom(ctx context.Context, from *Handle, off, length int64) *Copy {
	v, e := h.vnode, h.vnode.engine
	if length < sizes.Copied || from.vnode.engine != e || !h.flags.writes() || !e.dialer.Retired() || e.router.Writable() != nil {
		return nil
	}
	pieces, size := from.storedRun(ctx, off, min(length, e.buffers.Blob))
	if size < sizes.Copied || size < int64(len(pieces))*leastCopiedPiece || v.commitCreation(ctx) != nil {
		return nil
	}
	v.mu.Lock()
	t, declined := v.target(h), h.refusal() != nil || h.isShortOfBuffers()
	v.mu.Unlock()
	if declined {
		return nil
	}
	buf, err := e.buffers.Copy(ctx, t, &storeclient.Copied{Size: size, References: func(ctx context.Context) (all []*wire.Reference) {
		grant := from.access.fresh(ctx)
		for _, x := range pieces {
			at, length := uint64(x.at), uint64(x.length)
			blob := &wire.Blob{Id: x.blob.Id, Size: x.blob.Size, Checksum: x.blob.Checksum, Copies: x.blob.Copies}
			all = append(all, &wire.Reference{Grant: grant, Ino: from.access.ref().GetIno(), Blob: blob, Pass: x.blob.PassFor(at, length), Offset: at, Length: length})
		}
		return all
	}})
	if err != nil {
		e.log.Debug("the stores did not make a copy", "error", err)
		return nil
	}
	from.noteRead()
	return &Copy{Length: size, to: h, buffer: buf}
}

// isShortOfBuffers reports whether the handle must keep the rest of one save's buffers for written bytes.
// Those fill each one, whereas a copy takes one however short it is. The caller holds vnode.mu.
func (h *writer) isShortOfBuffers() bool {
	d := h.vnode.open
	return d != nil && !h.savesUnasked() && len(d.buffers) >= h.vnode.engine.limits.buffers/4
}

// storedRun returns the pieces from an offset on, up to the first hole or the first byte that is not on the stores.
func (h *reader) storedRun(ctx context.Context, off, length int64) (pieces []piece, size int64) {
	if !h.access.read || off < 0 {
		return nil, 0
	}
	all, _, err := h.locate(ctx, off, length)
	if err != nil || h.CheckStandIns() != nil || h.checkBaseIsSameFile() != nil {
		return nil, 0
	}
	for _, x := range all[:min(len(all), mostCopiedPieces)] {
		if x.off != off+size || !x.isStored() {
			break
		}
		pieces, size = append(pieces, x), size+x.length
	}
	return pieces, size
}

// WriteAt is the handle's, for the copy's bytes. It is called at most once.
func (c *Copy) WriteAt(ctx context.Context, off int64) error {
	if err := checkRange(off, c.Length); err != nil {
		return err
	}
	e := c.to.writeOver(ranges.Of(uint64(off), uint64(c.Length)))
	e.copied = c
	return c.to.vnode.kind.edit(ctx, c.to, e)
}

// Close gives the bytes up, unless they have been written.
func (c *Copy) Close() {
	if c.buffer != nil {
		c.buffer.Drop()
	}
}

// joinLocked hands the bytes to a dirty set.
func (c *Copy) joinLocked(d *dirtySet) piece {
	if n := len(d.buffers); n > 0 {
		d.buffers[n-1].Evict() // only the last may grow
	}
	x := piece{length: c.Length, buffer: c.buffer}
	d.buffers, c.buffer = append(d.buffers, c.buffer), nil
	return x
}

// CopyFrom adds the start of a range of another file, if the stores can copy that, and returns how many bytes it has added.
func (p *Put) CopyFrom(ctx context.Context, from *Handle, off, length int64) (int64, error) {
	if err := p.checkRoom(); err != nil || p.appends {
		return 0, err
	}
	c := p.handle.CopyFrom(ctx, from, off, length)
	if c == nil {
		return 0, nil
	}
	defer c.Close()
	if err := c.WriteAt(ctx, p.size); err != nil {
		return 0, err
	}
	p.size += c.Length
	p.written = p.size
	return c.Length, nil
}
