package files

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// holdingEngineL is a client that can hold directories, as a mount can.
func holdingEngineL(t *testing.T, g *grid) *Engine {
	dialer := g.Dialer(config.Admin)
	router := metaclient.New(metaclient.Options{Dialer: dialer, CacheBytes: 1 << 20})
	e := New(Options{Router: router, Dialer: dialer, Spool: spool.In(t.TempDir())})
	t.Cleanup(func() {
		e.Close()
		router.Close()
	})
	return e
}

// withDeferredModeL returns a new file, with some bytes and a mode that wait for its close.
func withDeferredModeL(t *testing.T, g *grid, e *Engine, prepare func(*Handle)) *Handle {
	ctx, flags := t.Context(), Flags{Write: true}
	mkdir := &wire.Create{Dir: root, Name: g.newName().Name, Mode: syscall.S_IFDIR | 0o755, Exclusive: true}
	dir, err := e.router.Do(ctx, &wire.Request{Caller: alice, Op: &wire.Request_Create{Create: mkdir}})
	check(t, err)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		n := g.newName()
		n.Dir = dir.Attr.Ref()
		c, err := e.Make(ctx, alice, n, &flags)
		check(t, err)
		h, err := c.Open(ctx, flags)
		check(t, err)
		_, err = c.Wait(ctx)
		check(t, err)
		check(t, h.WriteAt(ctx, make([]byte, 10_000), 0))
		prepare(h)
		if h.DeferAttrs(ctx, alice, &wire.AttrChange{Mode: new(uint32(0o444))}) != nil {
			return h
		}
		check(t, h.Close(ctx))
	}
	t.Fatal("no change of a mode was deferred")
	return nil
}

// A save that has deferred attributes usually goes inline. If the primary has lowered the limit for that meanwhile,
// the bytes go to the stores, and that upload may need a new grant. Asking for one must not wait for the save itself.
func TestL5AnUploadThatRenewsItsGrantDoesNotWaitForItsOwnSave(t *testing.T) {
	knownbug.Open(t, "L5")
	g := startGrid(t)
	for name, age := range map[string]time.Duration{"control, the file is new": 0, "it has been open for minutes": renewAfter + time.Second} {
		t.Run(name, func(t *testing.T) {
			h := withDeferredModeL(t, g, holdingEngineL(t, g), func(h *Handle) {
				h.access.mu.Lock()
				h.access.got = h.access.got.Add(-age)
				h.access.mu.Unlock()
				// Bytes in two buffers cannot go inline, which stands in for the lower limit.
				h.vnode.mu.Lock()
				if d := h.vnode.open; d != nil {
					d.buffers[0].seal(bufferSealed)
				}
				h.vnode.mu.Unlock()
				check(t, h.WriteAt(t.Context(), make([]byte, 10_000), 10_000))
			})
			defer h.Discard()
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			if err := h.Flush(ctx); err != nil {
				t.Errorf("on a healthy grid, the close was given up after 20 s: %v", err)
			}
		})
	}
}
