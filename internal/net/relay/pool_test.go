package relay

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
)

// unconnectedPool has two relays, and makes no checks of its own.
func unconnectedPool(t *testing.T) *Pool {
	p := &Pool{log: slog.New(slog.DiscardHandler), wake: wait.NewNotifier(), workers: wait.NewWorkers()}
	p.relays = []*way{{name: "silent"}, {name: "sound"}}
	p.bypass.checking.Store(true)
	for _, w := range p.relays {
		w.inUse, w.leave = context.WithCancel(t.Context())
		w.checking.Store(true)
	}
	p.workers.Spawn(p.watch)
	t.Cleanup(p.workers.Stop)
	time.Sleep(tick / 3) // so that no two clocks strike together
	return p
}

func TestX3220AClientWaitsOutASilentRelayOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waiting, idle := unconnectedPool(t), unconnectedPool(t)
		idle.Pair(waiting)
		waiting.await(waiting.relays[0])
		for range doubtTicks + leaveTicks + checkTicks {
			waiting.relays[1].passed.Store(true)
			idle.relays[1].passed.Store(true)
			time.Sleep(tick)
		}
		for name, p := range map[string]*Pool{"waiting": waiting, "idle": idle} {
			for _, w := range p.relays {
				if left := w.use().Err() != nil; left != (w.name == "silent") {
					t.Errorf("the %s pool has left the %s relay: %v", name, w.name, left)
				}
			}
		}
	})
}
