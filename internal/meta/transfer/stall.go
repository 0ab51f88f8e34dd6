package transfer

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// stallLimit is how long either end of a transfer waits for the other to move one chunk.
// The transport notices only a peer that is gone: one whose disk hangs still answers pings.
// It is longer than stallAllowed, and than an exporter takes to index its whole journal.
const stallLimit = time.Minute

var errStalled = wire.Errorf(wire.Unreachable, "the other server has moved no part of the state for %v", stallLimit)

// A Watchdog ends a transfer that has stopped making progress. There is no limit on the
// whole, which may rightly take hours.
type Watchdog struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
}

// NewWatchdog returns the context for a transfer, and its watchdog, which must be closed.
func NewWatchdog(ctx context.Context) (context.Context, Watchdog) {
	ctx, cancel := context.WithCancelCause(ctx)
	return ctx, Watchdog{ctx, cancel}
}

// Await runs one wait for the peer, and ends the transfer's context if that lasts too
// long. Time that this server spends on its own disk, between waits, does not count.
func (w Watchdog) Await(peer func() error) error {
	timer := time.AfterFunc(stallLimit, func() { w.cancel(errStalled) })
	defer timer.Stop()
	err := peer()
	if err != nil && context.Cause(w.ctx) == errStalled {
		return errStalled
	}
	return err
}

// Watch returns the source's chunks, each awaited under the watchdog.
func (w Watchdog) Watch(source Source) Source {
	return func() (chunk *wire.StateChunk, err error) {
		err = w.Await(func() error {
			chunk, err = source()
			return err
		})
		return chunk, err
	}
}

// Close ends the transfer's context.
func (w Watchdog) Close() { w.cancel(nil) }
