package files

import (
	"context"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A killed program's calls are given up, but the merge of its stores goes on.
func TestX1120ALockOutlastsTheSaveOfAKilledProgramsStores(t *testing.T) {
	g := startGrid(t)
	killed, kill := context.WithCancel(t.Context())
	kill()
	for _, kind := range []wire.Lock_Kind{wire.Lock_UNLOCK, wire.Lock_SHARED} {
		t.Run(kind.String(), func(t *testing.T) {
			ctx := t.Context()
			h := g.create(t, g.engine(t), []byte("old"))
			next := reopen(t, g.engine(t), h, readWrite)
			pages, mapped := h.NewPages(func(ranges.Range) {}), make([]byte, pageSize)
			defer pages.Close()
			check(t, h.Lock(ctx, LockRequest{Lock: exclusiveLock()}))
			_, err := pages.Read(ctx, h, mapped, 0)
			check(t, err)
			check(t, pages.WriteBack(ctx, h, []byte("new"), 0))

			weaker, shared := exclusiveLock(), exclusiveLock()
			weaker.Kind, shared.Kind = kind, wire.Lock_SHARED
			pages.mu.Lock() // as if the merge were slow
			_ = pages.Settle(killed)
			_ = h.Lock(killed, LockRequest{Lock: weaker})
			time.Sleep(300 * time.Millisecond)
			early := next.Lock(ctx, LockRequest{Lock: shared})
			pages.mu.Unlock()
			wantKind(t, early, wire.Locked)

			if kind == wire.Lock_SHARED {
				_ = h.Unlock(killed, weaker.Owner, false) // as the program's files are closed
			}
			check(t, next.Lock(ctx, LockRequest{Lock: shared, Wait: true}))
			wantContents(t, next, []byte("new"))
		})
	}
}
