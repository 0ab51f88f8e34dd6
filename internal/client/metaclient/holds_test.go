package metaclient

import (
	"context"
	"errors"
	"slices"
	"strconv"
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

func TestOnlyAWholeListingOfThePresentHoldShowsNamesAsFree(t *testing.T) {
	page := func(name string, more bool) *wire.Reply {
		return &wire.Reply{Entries: []*wire.Entry{{Name: []byte(name)}}, More: more}
	}
	for name, story := range map[string]struct {
		between func(*hold)
		whole   bool
	}{
		"nothing happens": {func(*hold) {}, true},
		"a page fails":    {func(h *hold) { h.addPage(h.listing, nil, wire.AccessDenied) }, false},
		"a page is stale": {func(h *hold) { h.addPage(h.listing, &wire.Reply{Stale: true}, nil) }, false},
		"the hold is ended, and given again": {func(h *hold) {
			*h = hold{taken: map[uint64]struct{}{}, listing: new(holdListing)}
		}, false},
		"the names are forgotten": {func(h *hold) {
			for n := range maxHeldNames {
				h.take(strconv.AppendInt(nil, int64(n), 10))
			}
		}, false},
	} {
		l := new(holdListing)
		h := &hold{taken: map[uint64]struct{}{}, listing: l}
		h.addPage(l, page("a", true), nil)
		story.between(h)
		h.addPage(l, page("b", false), nil)
		if h.isFree([]byte("a")) || h.isFree([]byte("b")) || h.isFree([]byte("c")) != story.whole {
			t.Errorf("%s: the wrong names are free", name)
		}
	}
}
