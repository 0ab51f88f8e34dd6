package metadb

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Seed replaces the state of a database that is not in use, and marks it whole. Next
// yields every key in rising order, a batch at a time, and says which batch is the
// last. A failure leaves the database as it was.
func Seed(ctx context.Context, fs vfs.FS, dir string, head *wire.StateHead, next func() (keys kv.Changes, last bool, err error)) error {
	d, err := Open(fs, dir, Options{CacheBytes: 64 << 20})
	if err != nil {
		return err
	}
	var sum uint32
	err = d.Import(ctx, func() (*wire.StateChunk, error) {
		keys, last, err := next()
		chunk := &wire.StateChunk{Head: head, Changes: keys, Last: last}
		head, sum = nil, extendChecksum(sum, chunk)
		chunk.Checksum = sum
		return chunk, err
	})
	if err == nil {
		err = d.SetWhole()
	}
	return errors.Join(err, d.Close())
}

// An ExportChecker checks an exported state that goes somewhere other than to Import. The
// zero value is ready for the first chunk.
type ExportChecker struct{ sum uint32 }

// Check fails unless the chunk is sound and follows those that came before.
func (c *ExportChecker) Check(chunk *wire.StateChunk) error {
	c.sum = extendChecksum(c.sum, chunk)
	if c.sum != chunk.Checksum {
		return wire.Errorf(wire.Damaged, "the copy of the database fails its checksum")
	}
	return nil
}
