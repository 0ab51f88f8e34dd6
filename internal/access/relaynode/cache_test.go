package relaynode

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const blockBytes = 1000

// fakeStores take a second to fetch a block, and accept a grant that is for the inode and has not expired.
type fakeStores struct {
	fetches atomic.Int32
	down    bool
}

func (*fakeStores) AdmitBlock(_ context.Context, req *wire.BlockRequest) error {
	if req.Grant.GetIno() != req.Ino || req.Grant.Expires <= time.Now().UnixNano() || req.Serial == "revoked" {
		return wire.Unauthorized
	}
	return nil
}

func (f *fakeStores) FetchBlock(ctx context.Context, req *wire.BlockRequest) (transport.Buffer, error) {
	f.fetches.Add(1)
	if time.Sleep(time.Second); f.down {
		return nil, wire.Unreachable
	}
	return transport.BufferOf(make([]byte, blockBytes)), errors.Join(ctx.Err(), f.AdmitBlock(ctx, req))
}

func request(block byte) *wire.BlockRequest {
	name := relay.Name{block}
	return &wire.BlockRequest{Name: name[:], Ino: 7, Length: blockBytes - 100, Grant: &wire.Grant{Ino: 7, Expires: time.Now().Add(time.Minute).UnixNano()}}
}

func withCache(t *testing.T, blocks int64, test func(*testing.T, *cache, *fakeStores)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		stores := new(fakeStores)
		test(t, newCache(stores, blocks*(blockBytes+entryBytes)), stores)
	})
}

func TestACrowdSharesOneFetch(t *testing.T) {
	for name, c := range map[string]struct {
		first           func(*wire.BlockRequest, *fakeStores, context.CancelFunc)
		fetches, served int32
	}{
		"all is well":              {func(*wire.BlockRequest, *fakeStores, context.CancelFunc) {}, 1, 100},
		"the first has no grant":   {func(r *wire.BlockRequest, _ *fakeStores, _ context.CancelFunc) { r.Grant = nil }, 2, 100},
		"the first gives up":       {func(_ *wire.BlockRequest, _ *fakeStores, cancel context.CancelFunc) { cancel() }, 2, 100},
		"the stores do not answer": {func(_ *wire.BlockRequest, s *fakeStores, _ context.CancelFunc) { s.down = true }, 1, 0},
	} {
		withCache(t, 1, func(t *testing.T, cache *cache, stores *fakeStores) {
			var crowd sync.WaitGroup
			var served atomic.Int32
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			first := request(1)
			c.first(first, stores, cancel)
			crowd.Go(func() { _, _ = cache.get(ctx, first) })
			synctest.Wait()
			for range 100 {
				crowd.Go(func() {
					if block, err := cache.get(t.Context(), request(1)); err == nil && block.Len() == blockBytes {
						served.Add(1)
					}
				})
			}
			if crowd.Wait(); stores.fetches.Load() != c.fetches || served.Load() != c.served {
				t.Errorf("when %s, %d fetches served %d others", name, stores.fetches.Load(), served.Load())
			}
		})
	}
}

func TestACachedBlockNeedsAGoodGrant(t *testing.T) {
	for name, spoil := range map[string]func(*wire.BlockRequest){
		"none":                 func(r *wire.BlockRequest) { r.Grant = nil },
		"another file's":       func(r *wire.BlockRequest) { r.Grant.Ino++ },
		"a revoked credential": func(r *wire.BlockRequest) { r.Serial = "revoked" },
		"one that has expired": func(*wire.BlockRequest) { time.Sleep(time.Minute) },
	} {
		withCache(t, 1, func(t *testing.T, cache *cache, _ *fakeStores) {
			req := request(1)
			if _, err := cache.get(t.Context(), req); err != nil {
				t.Fatal(err)
			}
			spoil(req)
			if block, err := cache.get(t.Context(), req); block != nil || !errors.Is(err, wire.Unauthorized) {
				t.Errorf("with %s, the answer was %v", name, err)
			}
		})
	}
}

func TestABlocksNameIsNoUseWithAnotherFilesGrant(t *testing.T) {
	withCache(t, 2, func(t *testing.T, cache *cache, stores *fakeStores) {
		req := request(1)
		_, _ = cache.get(t.Context(), req)
		req.Ino, req.Grant.Ino, stores.down = 8, 8, true
		if block, _ := cache.get(t.Context(), req); block != nil {
			t.Error("the cache gave the first file's block")
		}
	})
}

func TestTheBlockUsedLongestAgoMakesRoom(t *testing.T) {
	for room, fetches := range map[int64]int32{0: 6, 2: 4, 3: 3} {
		withCache(t, room, func(t *testing.T, cache *cache, stores *fakeStores) {
			for _, block := range []byte{1, 2, 1, 3, 1, 2} {
				if _, err := cache.get(t.Context(), request(block)); err != nil || cache.used() > cache.limit {
					t.Fatalf("with room for %d, it holds %d bytes: %v", room, cache.used(), err)
				}
			}
			if got := stores.fetches.Load(); got != fetches {
				t.Errorf("with room for %d, there were %d fetches", room, got)
			}
		})
	}
}
