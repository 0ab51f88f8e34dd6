package disk

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/twinfs/twinfs/internal/wire"
)

const (
	scrubPage = 128
	// seekBytes is the least that a read is charged, so that tiny copies are paced too.
	seekBytes = 32 << 10
)

// Scrub verifies every copy once, at about the given rate, and tells OnDamage of
// the bad ones. A pass that was interrupted goes on from where it had got to.
func (d *Disk) Scrub(ctx context.Context, bytesPerSecond int64) error {
	limiter := rate.NewLimiter(rate.Limit(bytesPerSecond), verifyStep)
	pace := func(bytes int) error {
		d.scrubbed.Add(int64(bytes))
		return limiter.WaitN(ctx, max(bytes, seekBytes))
	}
	var after uint64
	if _, err := load(d.index, key(keyScrub), &after); err != nil {
		return err
	}
	through := d.LastSerial()
	for {
		copies, more, err := d.List(after, through, scrubPage)
		if err != nil {
			return err
		}
		for _, c := range copies {
			err := d.verify(c.Name, pace)
			if ctx.Err() != nil {
				return ctx.Err()
			} else if err != nil && !errors.Is(err, wire.NotFound) {
				d.opts.Log.Warn("the scrub found a bad copy", "error", err)
			}
			after = c.Serial
		}
		if !more {
			return d.index.Delete(key(keyScrub), pebble.NoSync)
		}
		if err := d.index.Set(key(keyScrub), encodeValue(after), pebble.NoSync); err != nil {
			return err
		}
	}
}

// Scrubbed returns how many bytes scrubs have read since the disk was opened.
func (d *Disk) Scrubbed() int64 { return d.scrubbed.Load() }
