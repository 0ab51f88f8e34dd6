package storeclient

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Placed by chance alone, large uploads pile up at some stores while others have none.
// So a client asks a few how many they have, which costs a round trip within the site.
const (
	storesAsked = 3
	// askFor is how long answers are awaited. A store that takes longer is busy enough.
	askFor = 30 * time.Millisecond
)

// seemsLarge takes a file that is still being written to be like the one before.
func (u *uploader) seemsLarge() bool {
	return u.size > sizes.Middling || !u.final && u.client.lastUpload.Load() > sizes.Middling
}

// rivals returns first, and other stores that might as well have been picked.
func (u *uploader) rivals(l *listing, first *wire.StoreInfo) []*wire.StoreInfo {
	stores := []*wire.StoreInfo{first}
	for range storesAsked {
		s, err := u.pick(l, int(first.Site), u.client.ownWindow(), u.holders())
		if err == nil && len(stores) < storesAsked && !slices.Contains(stores, s) {
			stores = append(stores, s)
		}
	}
	return stores
}

// leastBusy returns the store with the fewest large uploads. The earlier wins a tie,
// so on a quiet grid placement still follows free space.
func leastBusy(ctx context.Context, stores []*wire.StoreInfo, ask func(context.Context, *wire.StoreInfo) uint32) *wire.StoreInfo {
	if len(stores) == 1 {
		return stores[0]
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, askFor)
	defer cancel()
	answers := make([]chan uint32, len(stores))
	for i, s := range stores {
		answers[i] = make(chan uint32, 1)
		asking.Go(func() { answers[i] <- ask(ctx, s) })
	}
	best, least := stores[0], uint32(math.MaxUint32)
	for i := 0; i < len(stores) && least > 0; i++ {
		if n := <-answers[i]; n < least {
			best, least = stores[i], n
		}
	}
	return best
}

// uploadsAt returns the greatest number for a store that does not answer.
func (c *Client) uploadsAt(ctx context.Context, store *wire.StoreInfo) uint32 {
	op, err := c.begin(ctx, store)
	if err != nil {
		return math.MaxUint32
	}
	defer op.end()
	reply, err := op.peer.timePing(op, op.peer.quick)
	if op.outcome(err) != nil {
		return math.MaxUint32
	}
	return reply.Uploads
}
