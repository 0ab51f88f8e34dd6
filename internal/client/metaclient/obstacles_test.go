package metaclient

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestAChangeWhoseCallerHasLeftCanBeAwaited(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.warmUp(t, r)
		g.pause(north1)
		killed, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := r.Do(killed, change("late")); !errors.Is(err, wire.Unknown) {
			t.Fatal(err)
		}
		r.AwaitAbandoned(t.Context(), &wire.Caller{Uid: 1}) // is not this user's to wait for
		done := make(chan struct{})
		go func() { r.AwaitAbandoned(t.Context(), nil); close(done) }()
		synctest.Wait()
		select {
		case <-done:
			t.Error("the wait ended before the change")
		default:
		}
		g.resume(north1)
		<-done
		g.wantApplied(t, "late")
	})
}

func TestAChangeOutlastsItsObstaclesInAnyOrder(t *testing.T) {
	scripted(t, Options{}, func(t *testing.T, g *grid, r *Router) {
		g.set(func() { g.refusals = []error{wire.Reserved, wire.Held, wire.SessionExpired, wire.Reserved} })
		if _, err := r.Do(t.Context(), change("f")); err != nil {
			t.Error(err)
		}
	})
}
