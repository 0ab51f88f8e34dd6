package metaclient

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

type pendingFile chan struct{}

func (pendingFile) Send()                   {}
func (f pendingFile) Done() <-chan struct{} { return f }

// The kernel has been answered for such a file, and its request is on its way to the queue.
func TestAHoldDoesNotShowTheNameOfABegunFileAsFree(t *testing.T) {
	for _, beforeTheHold := range []bool{true, false} {
		scripted(t, Options{CacheBytes: 1 << 20}, func(t *testing.T, g *grid, r *Router) {
			session, err := r.Session(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			dir := &wire.Ref{Ino: session.NewIno()}
			create := func(name string) *wire.Create {
				return &wire.Create{Dir: dir, Name: []byte(name), Ino: session.NewIno()}
			}
			if beforeTheHold {
				r.holds.BeginCreate(create("begun"), make(pendingFile))
			}
			h, _, _ := r.holds.consider(session, nil, create("first"), slices.Values([]*wire.Request{}))
			if !beforeTheHold {
				r.holds.BeginCreate(create("begun"), make(pendingFile))
			}
			if !h.isFree([]byte("other")) || h.isFree([]byte("begun")) {
				t.Errorf("begun before the hold: %v; the name is free, so a second file would be lost", beforeTheHold)
			}
		})
	}
}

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
