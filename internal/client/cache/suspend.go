package cache

import (
	"cmp"
	"container/list"
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// When its primary goes, the cache suspends its answers. It asks the next for an answer's callbacks when that is next wanted,
// as of the record up to which it had heard every recall. See journal/511-caches-outlive-a-failover.md.

// suspend ends every callback. The items that may yet be good stay, and rest on suspended ones in their place.
func (c *Cache) suspend() {
	if c.epoch == 0 { // so all are suspended already, or have ended
		kept := c.bySubject
		c.bySubject = nil
		c.endCallbacks()
		c.bySubject = kept
		return
	}
	heard, next := c.lease.heard, map[wire.Subject]*callback{}
	since := func(cb *callback) *wire.Heard {
		switch {
		case cb.state == gone:
			return nil
		case cb.state == granted && heard != nil:
			return heard
		}
		return cb.since
	}
	// Claims and watches keep the old ones, and so are lost.
	successor := func(cb *callback) *callback {
		if next[cb.subject] == nil {
			next[cb.subject] = &callback{subject: cb.subject, asOf: cb.asOf, state: suspended, since: since(cb)}
		}
		next[cb.subject].users++
		return next[cb.subject]
	}
	var following *list.Element
	for at := c.order.Front(); at != nil; at = following {
		it, _ := at.Value.(*item)
		following = at.Next()
		if slices.ContainsFunc(it.restsOn, func(cb *callback) bool { return since(cb) == nil }) {
			c.remove(it)
			continue
		}
		it.check = toBeAsked
		for i, cb := range it.restsOn {
			it.restsOn[i] = successor(cb)
		}
		for s, cb := range it.further {
			if since(cb) == nil {
				delete(it.further, s)
			} else {
				it.further[s] = successor(cb)
			}
		}
	}
	c.endCallbacks()
	c.bySubject = next
}

// dropSuspended forgets what was last known in an epoch, or in a later one.
func (c *Cache) dropSuspended(from uint64) {
	for _, cb := range c.bySubject {
		if cb.state == suspended && cb.since.GetEpoch() >= from {
			c.drop(cb)
		}
	}
}

// A check is how far an item has come since it was suspended. A listing may have a hundred callbacks for
// single entries, which most readers never need. So those are asked for only when an answer is missed.
type check int

const (
	checked check = iota
	toBeAsked
	partlyAsked
	beingAsked
)

// resume asks for the callbacks that a whole item rests on, if they are suspended. It notes what the present read may wait for.
func (c *Cache) resume(it *item) {
	if it.check == checked || anyGone(it.restsOn) {
		return
	}
	if it.check == toBeAsked && c.hasPrimary() {
		c.askAgain(it.dependencies, true)
		it.check = partlyAsked
	}
	if it.check == beingAsked && !it.awaitsVerdict() {
		it.check = checked
		return
	}
	c.resuming = append(c.resuming, it)
}

// resumeFully follows a miss, and reports whether the items that were looked at wait for a primary or a verdict.
func (c *Cache) resumeFully() (waits bool) {
	for _, it := range c.resuming {
		if it.check == partlyAsked && allGranted(it.restsOn) {
			c.askAgain(it.dependencies, false)
			it.check = beingAsked
		}
		waits = waits || it.check == toBeAsked || it.awaitsVerdict()
	}
	return waits
}

// askAgain asks for those of an answer's callbacks that are suspended.
func (c *Cache) askAgain(d *wire.Dependencies, onlyCommon bool) {
	var wanted []*callback
	var oldest *wire.Heard
	for _, s := range d.Part(onlyCommon) {
		if cb := c.bySubject[wire.Subject(s)]; cb != nil && cb.state == suspended {
			cb.state, wanted = asked, append(wanted, cb)
			if oldest == nil || cmp.Or(cmp.Compare(cb.since.GetEpoch(), oldest.GetEpoch()), cmp.Compare(cb.since.GetSeq(), oldest.GetSeq())) < 0 {
				oldest = cb.since
			}
		}
	}
	c.ask(wanted, &wire.CallbackRequest{On: d, Since: oldest, OnlyCommon: onlyCommon})
}
