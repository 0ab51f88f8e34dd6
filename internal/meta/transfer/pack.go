package transfer

import (
	"context"

	"github.com/klauspost/compress/s2"
	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// maxUnpacked is more than a chunk holds, even one that ends with the largest value.
const maxUnpacked = 32 << 20

// Pack exports the database, and compresses and sends its chunks while it reads the next.
func Pack(ctx context.Context, export func(context.Context, func(*wire.StateChunk) error) error, send func(*wire.StateChunk) error) error {
	group, ctx := errgroup.WithContext(ctx)
	chunks := make(chan *wire.StateChunk, 16)
	group.Go(func() error {
		defer close(chunks)
		return export(ctx, func(chunk *wire.StateChunk) error {
			select {
			case chunks <- chunk:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	})
	group.Go(func() error {
		for chunk := range chunks {
			chunk.Packed, chunk.Changes = s2.Encode(nil, chunk.Changes), nil
			if err := send(chunk); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// Unpack returns the source's chunks as a database takes them, for a server that has
// every commit through since. It leaves the originals alone, as a subscriber may have them.
func Unpack(source Source, since uint64) Source {
	return func() (*wire.StateChunk, error) {
		chunk, err := source()
		switch {
		case err != nil:
			return nil, err
		case chunk.Head != nil && chunk.Head.Seq < since:
			// The exporter checks this too, but only for the server that asked it.
			return nil, wire.Errorf(wire.Invalid, "the copy of the database is at record %d, before this server's %d", chunk.Head.Seq, since)
		case len(chunk.Packed) == 0: // from an older version
			return chunk, nil
		}
		plain := &wire.StateChunk{Head: chunk.Head, Checksum: chunk.Checksum, Last: chunk.Last}
		if size, err := s2.DecodedLen(chunk.Packed); err == nil && size <= maxUnpacked {
			if plain.Changes, err = s2.Decode(nil, chunk.Packed); err == nil {
				return plain, nil
			}
		}
		return nil, wire.Errorf(wire.Invalid, "a chunk of the copy of the database cannot be unpacked")
	}
}
