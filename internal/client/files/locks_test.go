package files

import (
	"context"
	"math"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The kernel names an owner by an address, which it uses again while the release of
// that owner's locks is still waiting for a save.
func TestAnOwnerWhoseNameIsReusedStartsAfresh(t *testing.T) {
	g, ctx := startGrid(t), t.Context()
	e, flags := g.engine(t), Flags{Read: true, Write: true}
	first := g.create(t, e, []byte("contents"))
	check(t, first.Flush(ctx))
	second, rival := reopen(t, e, first, flags), reopen(t, g.engine(t), first, flags)
	span := func(start uint64) *wire.Lock {
		return &wire.Lock{Kind: wire.Lock_EXCLUSIVE, Owner: 1, Start: start, End: start + 9}
	}
	killed, kill := context.WithCancel(ctx)
	kill()

	check(t, first.Lock(ctx, LockRequest{Lock: span(0)}))
	check(t, first.WriteAt(ctx, []byte("C"), 0))
	_ = first.Unlock(killed, 1, false) // it goes on in the background
	check(t, second.Lock(ctx, LockRequest{Lock: span(20)}))
	check(t, first.Close(ctx))
	check(t, rival.Lock(ctx, LockRequest{Lock: span(0)}))
	wantContents(t, rival, []byte("Contents"))
	wantKind(t, rival.Lock(ctx, LockRequest{Lock: span(20)}), wire.Locked)
}

func TestAFlockIsNotInheritedFromAFileWhoseReleaseIsLate(t *testing.T) {
	g, ctx := startGrid(t), t.Context()
	e, flags := g.engine(t), Flags{Read: true, Write: true}
	first := g.create(t, e, []byte("contents"))
	check(t, first.Flush(ctx))
	second, rival := reopen(t, e, first, flags), reopen(t, g.engine(t), first, flags)
	flock := func(h *Handle, kind wire.Lock_Kind) error {
		return h.Lock(ctx, LockRequest{Lock: &wire.Lock{Kind: kind, Flock: true, Owner: 1, End: math.MaxInt64}})
	}
	check(t, flock(first, wire.Lock_SHARED))
	check(t, flock(rival, wire.Lock_SHARED))
	wantKind(t, flock(second, wire.Lock_EXCLUSIVE), wire.Locked)
	check(t, first.Close(ctx))
	check(t, flock(rival, wire.Lock_EXCLUSIVE))
}
