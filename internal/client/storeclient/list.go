package storeclient

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Short ranges of one blob travel as lists, for which a store reads and verifies each of its blocks once. See journal/530-lists-of-ranges.md.

// listsAtOnce is how many requests one set of ranges may have under way.
const listsAtOnce = 32

// ReadRanges is ReadAt for several ranges, which fill p one after another.
func (c *Client) ReadRanges(ctx context.Context, grant *wire.Grant, ino uint64, blob *wire.Blob, p []byte, set ranges.Set) error {
	// A relay keeps single ranges for all its clients, which is worth a request for each while they are few.
	listed := c.relays == nil || len(set) > wire.MaxPassRanges
	return c.inLists(ctx, Range{Grant: grant, Ino: ino, Blob: blob}, p, set, listed, c.readPatiently)
}

// CopyRanges is ReadRanges for a store, which does not wait for one that has failed. The ranges replace from's own.
func (c *Client) CopyRanges(ctx context.Context, from Range, p []byte, set ranges.Set) error {
	return c.inLists(ctx, from, p, set, true, func(ctx context.Context, part Range, p []byte) error {
		return c.readingInto(part, p).round(ctx)
	})
}

func (c *Client) inLists(ctx context.Context, of Range, p []byte, set ranges.Set, listed bool, read func(context.Context, Range, []byte) error) error {
	if set.Size() != uint64(len(p)) || set.Limit() > of.Blob.GetSize() {
		return wire.Errorf(wire.Invalid, "ranges of %d bytes up to %d, for %d of a blob of %d", set.Size(), set.Limit(), len(p), of.Blob.GetSize())
	}
	listed = listed && c.opts.Dialer.Retired() && len(of.Blob.GetInline()) == 0
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(listsAtOnce)
	for len(set) > 0 {
		n := 1
		if listed {
			n = listable(of, set)
		}
		part, size := of, set[:n].Size()
		if part.Offset, part.Length = int64(set[0].From), int64(size); n > 1 {
			part.list = set[:n]
		}
		into := p[:size]
		group.Go(func() error {
			err := read(ctx, part, into)
			if n > 1 && errors.Is(err, wire.Damaged) { // each copy may be damaged in another place
				return c.inLists(ctx, of, into, part.list, false, read)
			}
			return err
		})
		set, p = set[n:], p[size:]
	}
	return group.Wait()
}

// listable returns how many of the first ranges can share a request. One always can.
func listable(of Range, set ranges.Set) (n int) {
	passFor := func(r ranges.Range) *wire.Pass { return of.Blob.PassFor(r.From, r.To-r.From) }
	pass := passFor(set[0])
	var cost wire.ListCost
	for n < len(set) && cost.Add(set[n]) && cost.Bytes <= SmallBlob && passFor(set[n]) == pass {
		n++
	}
	return max(n, 1)
}
