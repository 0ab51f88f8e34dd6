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

const (
	// keptFor is how long a watch of names lasts after Keep. It costs other clients' creations a round trip.
	keptFor = 250 * time.Millisecond
	// maxGiven bounds the names that wait for TakeGiven.
	maxGiven = 1 << 14
)

// givenNames are those that the primary has announced to a watch of names.
type givenNames struct {
	untaken   []wire.Subject
	keptUntil time.Time
}

// Keep says that the watch is only of names, and is still wanted.
func (w *DirWatch) Keep(now time.Time) {
	w.cache.mu.Lock()
	defer w.cache.mu.Unlock()
	own := w.on[0]
	if own.names == nil {
		own.names = new(givenNames)
	}
	own.names.keptUntil = now.Add(keptFor)
}

// IsKept reports whether a watch of names is neither idle nor lost.
func (w *DirWatch) IsKept(now time.Time) bool {
	w.cache.mu.Lock()
	defer w.cache.mu.Unlock()
	return !anyGone(w.on) && now.Before(w.on[0].names.keptUntil)
}

// TakeGiven returns the names that have been announced since it was last called.
func (w *DirWatch) TakeGiven() (given []wire.Subject) {
	w.cache.mu.Lock()
	defer w.cache.mu.Unlock()
	given, w.on[0].names.untaken = w.on[0].names.untaken, nil
	return given
}

// noteGiven lets another client have a name. If this client's path is slow it gives up the watch, and so does not set that client's pace.
func (c *Cache) noteGiven(now time.Time, given *wire.GivenName) {
	switch cb := c.bySubject[wire.Subject(given.Watch)]; {
	case cb == nil:
	case cb.names != nil && now.Before(cb.names.keptUntil) && len(cb.names.untaken) < maxGiven && !c.lease.slow(now):
		cb.names.untaken = append(cb.names.untaken, wire.Subject(given.Name))
	default:
		c.giveUp(cb.subject)
		c.backOff(now, cb.subject)
	}
	c.giveUp(wire.Subject(given.Name))
}
