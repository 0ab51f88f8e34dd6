package storeclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// At a large site a client writes to a window of the stores, which moves on
	// slowly, and each store forwards to a window that is fixed. So connections grow
	// with the grid, and not with its square.
	windowStores = 8
	anyWindow    = 1 << 20
	windowStep   = 15 * time.Second
	// After a large upload a client jumps to another window. Windows overlap by chance,
	// and the stores that most of them cover would otherwise set the pace. Small
	// uploads gain more by sharing connections and syncs.
	jumpAfter = 16 << 20

	// maxFullTries is how many stores must refuse a copy before the listing is
	// believed that the rest are full too. It lags when space comes back.
	maxFullTries = 3
)

// A placement is the search for a store to take one copy.
type placement struct {
	site     int
	size     int64
	window   int
	not      []uint32 // these have the blob already
	refused  []uint32 // and these have said that they are full
	relayed  bool     // another store will pass the copy on, as this client has no path to the site
	onlyUp   bool     // see uploader.refused
	onlyGood bool     // a doubtful store will not do
}

func (p placement) avoids(s *wire.StoreInfo) bool { return slices.Contains(p.not, s.Id) }

// Pick chooses a store at a site for a new copy. It fails with NoSpace if all that
// could be used are full, and otherwise with Unreachable. If the first store to be
// avoided is at the other site, the choice is among those that it forwards to.
func (c *Client) Pick(ctx context.Context, site int, not ...uint32) (*wire.StoreInfo, error) {
	return c.pickForRepair(ctx, placement{site: site, not: not})
}

// PickSound is Pick without its last resort: a store that seems to be full, stalled or not up.
func (c *Client) PickSound(ctx context.Context, site int, not ...uint32) (*wire.StoreInfo, error) {
	return c.pickForRepair(ctx, placement{site: site, not: not, onlyGood: true})
}

func (c *Client) pickForRepair(ctx context.Context, want placement) (*wire.StoreInfo, error) {
	l, err := c.listing(ctx)
	if err != nil {
		return nil, err
	}
	want.window = rand.IntN(anyWindow)
	if not := want.not; len(not) > 0 && l.byID[not[0]] != nil && int(l.byID[not[0]].Site) != want.site {
		want.window = l.partners(l.byID[not[0]], want.site)
	}
	return c.pick(l, want)
}

func (c *Client) ownWindow() int {
	return int(c.window.Load() + time.Now().UnixNano()/int64(windowStep))
}

// uploaded notes that an upload has ended.
func (c *Client) uploaded(bytes int64) {
	c.lastUpload.Store(bytes)
	if bytes >= jumpAfter {
		c.window.Store(rand.Int64N(anyWindow))
	}
}

type candidate struct {
	store  *wire.StoreInfo
	weight float64
}

func (c *Client) pick(l *listing, want placement) (*wire.StoreInfo, error) {
	stores := l.bySite[want.site]
	good := make([]candidate, 0, windowStores)
	var doubtful []*wire.StoreInfo
	var full, failing int
	for i := 0; i < len(stores) && len(good) < windowStores; i++ {
		s := stores[(want.window+i)%len(stores)]
		if want.avoids(s) {
			continue
		}
		h := c.health(s)
		if want.relayed && listedUp(s) {
			h.failing = false
		}
		seemsFull := s.Full || s.Free < uint64(want.size)
		switch {
		case slices.Contains(want.refused, s.Id), seemsFull && len(want.refused) >= maxFullTries:
			full++
		case h.failing, want.onlyUp && s.State == wire.StoreInfo_DOWN:
			failing++
		case seemsFull || h.stalled || h.backedOff || s.State != wire.StoreInfo_UP:
			doubtful = append(doubtful, s)
		default:
			good = append(good, candidate{s, (float64(s.Free) + 1) / float64((1+h.load)*(1+h.load))})
		}
	}
	good = c.experience.prompt(good)
	name := c.opts.Dialer.Grid.Sites[want.site]
	switch {
	case len(good) > 0 && want.size > 0 && want.size <= maxBundled && !slices.ContainsFunc(stores, want.avoids):
		return c.runs[want.site].choose(good), nil
	case len(good) > 0:
		return chooseOfTwo(good), nil
	case len(doubtful) > 0 && !want.onlyGood:
		return doubtful[rand.IntN(len(doubtful))], nil
	case full > 0 && failing == 0:
		return nil, wire.Errorf(wire.NoSpace, "the stores at %s are full", name)
	}
	c.storeList.want()
	return nil, wire.Errorf(wire.Unreachable, "no store at %s can take a copy", name)
}

// chooseOfTwo draws two, and takes one with odds in proportion to their weights.
// Always taking the better would send every client to the same few stores.
func chooseOfTwo(from []candidate) *wire.StoreInfo {
	if len(from) == 1 {
		return from[0].store
	}
	i := rand.IntN(len(from))
	a, b := from[i], from[(i+1+rand.IntN(len(from)-1))%len(from)]
	if rand.Float64()*(a.weight+b.weight) < a.weight {
		return a.store
	}
	return b.store
}
