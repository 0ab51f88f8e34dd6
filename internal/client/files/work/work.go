// Package work waits for what an engine does in the background, for as long as its caller does.
package work

import (
	"context"

	"github.com/twinfs/twinfs/internal/net/wire"
)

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
