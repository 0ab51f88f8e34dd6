package metaclient

import (
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Pin is the cache's, for reads about a directory that any user's paths may then pass unseen. It fetches
// the missing answers for another time. It returns nil if it has pinned nothing, as it never does for a client that writes behind.
func (r *Router) Pin(dir uint64, lost func(), reads ...*wire.Request) *cache.Pin {
	if r.reader.cache == nil || r.leases.WritesBehind() {
		return nil
	}
	now := leaseclock.Now()
	pin := r.cache.Pin(now, lost, reads...)
	if !pin.End.IsZero() {
		r.reader.followed.notePinned(dir, time.Now())
		return pin
	}
	for i, reply := range pin.Replies {
		if reply != nil {
			continue
		}
		if wider, _ := r.cache.Widen(now, reads[i]); wider.ToCache {
			r.reader.fetchListing(now, wider)
		}
	}
	return nil
}
