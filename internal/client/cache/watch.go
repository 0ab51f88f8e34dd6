package cache

import (
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A DirWatch is the callbacks under which a client follows a directory through its own changes.
//
// The primary grants its WatchSubject as it admits a change, and says so in the reply, which waits for the commit. So:
//
//  1. The change is admitted, and the callback granted.
//  2. Another client's change recalls it. The recall leaves at once, and is answered.
//  3. The reply arrives, and says that the callback is granted.
//
// The callback therefore exists here from before the change is sent, for step 2 to end. An earlier release
// of the same subject cannot undo the grant, since word of leases is sent ahead of requests.
type DirWatch struct {
	cache *Cache
	on    []*callback // the WatchSubject's, and then the accounts'; nil once it is released
}

// BeginWatch comes before the change that asks for the watch is queued. It returns nil if there can be none just now.
func (c *Cache) BeginWatch(now time.Time, dir uint64) *DirWatch {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := wire.WatchSubject(dir)
	if c.epoch == 0 || c.bySubject[s] != nil || c.isUnsettled(now, s) {
		return nil
	}
	c.use(now)
	c.bySubject[s] = &callback{subject: s, users: 1}
	return &DirWatch{c, []*callback{c.bySubject[s]}}
}

// Settle takes the primary's word, and reports whether the watch may come to hold. If not, Release must follow.
func (w *DirWatch) Settle(now time.Time, isGranted bool, accounts *wire.Dependencies) bool {
	c := w.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	own := w.on[0]
	if !isGranted {
		c.backOff(now, own.subject)
	}
	if !isGranted || own.state == gone || accounts.GetAsOf().GetEpoch() != c.epoch {
		return false
	}
	more, _ := c.rely(now, accounts)
	own.state, w.on = granted, append(w.on, more...)
	return len(more) == len(accounts.Subjects)
}

// State reports whether the watch may be used just now, and whether it never can be again.
func (w *DirWatch) State(now time.Time) (holds, lost bool) {
	w.cache.mu.Lock()
	defer w.cache.mu.Unlock()
	lost = w.on == nil || anyGone(w.on)
	return !lost && allGranted(w.on) && w.cache.use(now), lost
}

// Release gives the watch up.
func (w *DirWatch) Release() {
	w.cache.mu.Lock()
	defer w.cache.mu.Unlock()
	for _, cb := range w.on {
		w.cache.stopUsing(cb)
	}
	w.on = nil
}
