// Package work runs and awaits what an engine does in the background.
package work

import (
	"context"
	"sync"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Group owns the work that outlives the call which began it.
type Group struct {
	Ctx context.Context // ends at Stop

	cancel  context.CancelFunc
	mu      sync.RWMutex // keeps Go and Stop apart
	running sync.WaitGroup
}

// NewGroup returns a Group, which must be stopped.
func NewGroup() *Group {
	g := new(Group)
	g.Ctx, g.cancel = context.WithCancel(context.Background())
	return g
}

// Go runs work that Stop waits for. Work that comes too late for that finds
// the context ended, and only cleans up.
func (g *Group) Go(work func()) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	if g.Ctx.Err() != nil {
		go work()
	} else {
		g.running.Go(work)
	}
}

// Stop ends the context, and waits for the work.
func (g *Group) Stop() {
	g.mu.Lock()
	g.cancel()
	g.mu.Unlock()
	g.running.Wait()
}

// Interrupted returns the error for a context that has ended.
func Interrupted(ctx context.Context) error {
	return wire.Errorf(wire.KindOf(ctx.Err()), "%v", ctx.Err())
}

// Await waits for done to be closed.
func Await(ctx context.Context, done <-chan struct{}) error {
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return Interrupted(ctx)
	}
}

// IsClosed is worth asking before Await: a mount's context hands the kernel's other
// requests to another goroutine as soon as it is asked for its Done channel.
func IsClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}
