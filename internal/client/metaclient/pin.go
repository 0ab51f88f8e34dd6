package metaclient

import (
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Watch is the cache's, for a directory's place and rights. A client that writes behind gets none, as it changes those before any recall.
func (r *Router) Watch(dir uint64) (_ cache.Watch, ok bool) {
	if r.reader.cache == nil || r.leases.WritesBehind() {
		return cache.Watch{}, false
	}
	return r.reader.cache.Watch(wire.InodeSubject(dir))
}

// Pin is the cache's, for a directory that paths will pass with no look-up meanwhile.
func (r *Router) Pin(dir uint64, watches ...cache.Watch) (leaseEnd time.Time, release func()) {
	leaseEnd, release = r.reader.cache.Pin(leaseclock.Now(), watches...)
	if now := time.Now(); release != nil {
		r.reader.followed.noteLent(dir, now, now.Add(wire.CacheLease))
	}
	return leaseEnd, release
}
