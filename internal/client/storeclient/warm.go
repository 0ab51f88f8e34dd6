package storeclient

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const warmGap = time.Second

// keepWarm holds connections open to the other site's stores that this one forwards
// to. A new one costs three round trips of the link, which the first saves of a burst
// would all wait for.
func (c *Client) keepWarm() {
	listed := 0
	// Stores that start together take a moment to appear in the listing.
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, idleTicks*tick/2) {
		c.storeList.want()
		if c.pause(c.ctx, pause) != nil {
			return
		}
		l := c.storeList.current.Load()
		if l == nil {
			continue
		}
		// While a large grid is starting, each listing would give other partners.
		steady := len(l.byID) == listed && pause > minListingAge
		listed = len(l.byID)
		if !steady && len(l.bySite[1-c.site]) > windowStores {
			continue
		}
		for _, store := range c.forwardees(l) {
			if store.State != wire.StoreInfo_UP || store.Full {
				continue
			}
			if p, err := c.acquire(store); err == nil {
				_, _ = p.batchStream(false) // whoever comes to use it learns of any failure
				p.release()
			}
			// Otherwise a large grid would shake all its hands in the same moment.
			if len(l.bySite[1-c.site]) > windowStores && c.pause(c.ctx, warmGap/2+rand.N(warmGap)) != nil {
				return
			}
		}
	}
}

// forwardWindow returns where this store's window of the other site's starts, if this store is listed.
func (c *Client) forwardWindow(l *listing) (first int, listed bool) {
	near, name := l.bySite[c.site], c.opts.Dialer.Cred.Identity().Name
	self := slices.IndexFunc(near, func(s *wire.StoreInfo) bool { return s.GetName() == name })
	if self < 0 {
		return 0, false
	}
	return l.partners(near[self], 1-c.site), true
}

func (c *Client) forwardees(l *listing) (window []*wire.StoreInfo) {
	far := l.bySite[1-c.site]
	if len(far) <= windowStores {
		return far
	}
	first, listed := c.forwardWindow(l)
	if !listed {
		return nil
	}
	for i := range windowStores {
		window = append(window, far[(first+i)%len(far)])
	}
	return window
}
