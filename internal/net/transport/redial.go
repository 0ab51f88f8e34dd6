package transport

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
)

// A channel that cannot connect tries five times a second, and a primary has channels
// to every store. So those to stores wait for each other: a few are hardly delayed, and
// any number up to 600 make about 200 attempts a second in all.
const (
	redialTurn    = 5 * time.Millisecond
	longestRedial = handshakeTimeout - DialTimeout - 500*time.Millisecond
)

// redials counts the channels that are waiting to try again.
type redials struct{ waiting atomic.Int64 }

func (r *redials) await(ctx context.Context) {
	// It counts itself. If the first did not wait, the next might never find it waiting.
	place := r.waiting.Add(1)
	defer r.waiting.Add(-1)
	wait.Sleep(ctx, min(time.Duration(place)*redialTurn, longestRedial))
}

// connector returns one channel's way to connect. Only an attempt that follows a
// failure waits, and meanwhile the channel's calls fail at once.
func (d *Dialer) connector(to config.Node, busy *busyWait) func(context.Context, string) (net.Conn, error) {
	var failed atomic.Bool
	return func(ctx context.Context, _ string) (net.Conn, error) {
		if busy.waiting() {
			return nil, errBusy
		}
		if failed.Load() && to.Role == config.RoleStore {
			ThisHost().storeRedials.await(ctx)
		}
		c, err := d.Connect(ctx, to)
		failed.Store(err != nil)
		d.pulse.noteDial(err)
		if err != nil {
			return nil, busy.note(err)
		}
		return c, nil
	}
}
