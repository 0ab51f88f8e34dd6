package transfer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestATransferMayBeSlowButMayNotStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, watchdog := NewWatchdog(t.Context())
		defer watchdog.Close()
		gap := stallLimit - time.Second
		next := watchdog.Watch(func() (*wire.StateChunk, error) {
			wait.Sleep(ctx, gap)
			return &wire.StateChunk{}, ctx.Err()
		})
		for range 100 {
			if _, err := next(); err != nil {
				t.Fatalf("a slow transfer was ended: %v", err)
			}
			time.Sleep(2 * stallLimit) // the importer's own disk
		}
		gap = 24 * time.Hour
		began := time.Now()
		if _, err := next(); err != errStalled || time.Since(began) != stallLimit {
			t.Errorf("a stalled transfer gave %v after %v", err, time.Since(began))
		}
	})
}
