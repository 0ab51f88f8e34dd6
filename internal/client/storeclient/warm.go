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
		for _, store := range slices.Concat(c.forwardees(l), c.nearForwardees(l)) {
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

// self is for a store. It returns its own entry, or nil if that is not among those that take copies.
func (c *Client) self(l *listing) *wire.StoreInfo {
	near, name := l.bySite[c.site], c.opts.Dialer.Cred.Identity().Name
	if i := slices.IndexFunc(near, func(s *wire.StoreInfo) bool { return s.GetName() == name }); i >= 0 {
		return near[i]
	}
	return nil
}

func (c *Client) forwardees(l *listing) (window []*wire.StoreInfo) {
	far := l.bySite[1-c.site]
	if len(far) <= windowStores {
		return far
	}
	self := c.self(l)
	if self == nil {
		return nil
	}
	first := l.partners(self, 1-c.site)
	for i := range windowStores {
		window = append(window, far[(first+i)%len(far)])
	}
	return window
}

// nearForwardees returns those that this store would forward to if its site were alone. A large site
// would otherwise make all those connections in the moment of a failover.
func (c *Client) nearForwardees(l *listing) (window []*wire.StoreInfo) {
	near, self := l.bySite[c.site], c.self(l)
	if len(near) <= windowStores || self == nil {
		return nil
	}
	for i := 0; i < len(near) && len(window) < windowStores; i++ {
		if s := near[(l.partners(self, c.site)+i)%len(near)]; s.Machine() != self.Machine() {
			window = append(window, s)
		}
	}
	return window
}
