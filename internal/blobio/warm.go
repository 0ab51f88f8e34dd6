package blobio

import (
	"time"

	"github.com/twinfs/twinfs/internal/wire"
)

// keepWarm holds connections open to the other site's stores, if they are few. A
// new one costs three round trips of the link, which the first saves of a burst
// would all wait for. At a large site, connections are made as they are needed.
func (c *Client) keepWarm() {
	// Stores that start together take a moment to appear in the listing.
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, idleTicks*tick/2) {
		c.directory.want()
		if c.pause(c.ctx, pause) != nil {
			return
		}
		l := c.directory.current.Load()
		if l == nil {
			continue
		}
		far := l.bySite[1-c.site]
		if len(far) > windowStores {
			return
		}
		for _, store := range far {
			if store.State != wire.StoreInfo_UP {
				continue
			}
			if p, err := c.acquire(store); err == nil {
				_, _ = p.lane(false) // whoever comes to use it learns of any failure
				p.release()
			}
		}
	}
}
