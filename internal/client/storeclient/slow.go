package storeclient

import (
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// slowPatience is how long a read or an upload waits, beyond its usual patience, for stores that are only slow.
	slowPatience = 10 * time.Minute

	// revivalLasts is for how long a store counts as slow once it has answered after being given up.
	revivalLasts = 10 * time.Second
	// refusalLasts is the same for one that has turned the client away. It outlasts the transport's back-off.
	refusalLasts = 30 * time.Second

	// readLapse is how long a read waits for a store that takes connections, but whose heartbeats are late too.
	// An upload's own patience covers that.
	readLapse = 10 * time.Second

	// A store that keeps being given up too soon is allowed slowTicks of silence, or nothing long would ever finish there.
	slowAfterRevivals = 2
	slowTicks         = 3 * silentTicks
)

// patience bounds how long a read or an upload goes on trying while it gets nowhere.
type patience struct {
	limit         time.Duration
	spent, slowly time.Duration
}

// spend charges for an attempt and the pause after it, and reports whether there may be another.
func (p *patience) spend(attempt, pause time.Duration, onlySlow bool) bool {
	if onlySlow {
		p.spent, p.slowly = 0, p.slowly+attempt+pause
	} else {
		p.spent += min(attempt, maxAttemptCharge) + pause
	}
	return p.spent <= p.limit && p.slowly <= slowPatience
}

// onlySlow reports whether a store that has not been answering in time gives signs of life.
// One that takes connections may go for as long as lapse without being listed as up.
func (c *Client) onlySlow(store *wire.StoreInfo, lapse time.Duration) bool {
	c.mu.Lock()
	p := c.peers[peerKey{store.Id, store.Address}]
	c.mu.Unlock()
	if p == nil || !p.pulse.Accepted() {
		return false
	}
	// The list says nothing of the path from here, unless the servers at the store's site answer.
	inReach := c.opts.CurrentAt != nil && c.opts.CurrentAt(!p.far)
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if now.Sub(p.disowned) < revivalLasts {
		return false // its disk hangs, and the list cannot say so if the primary's does too
	}
	if p.mute && inReach && (listedUp(store) || p.lapsesFrom.IsZero() && lapse > 0) {
		p.lapsesFrom = now
	}
	return now.Sub(p.revived) < revivalLasts || now.Sub(p.pulse.TurnedAway()) < refusalLasts || p.mute && now.Sub(p.lapsesFrom) <= lapse
}

func listedUp(store *wire.StoreInfo) bool {
	return store.State == wire.StoreInfo_UP || store.State == wire.StoreInfo_DRAINING
}

// waitsForSlowStore reports whether a store that has a copy, or could take one that is missing, is only slow.
func (u *uploader) waitsForSlowStore() bool {
	l := u.client.storeList.current.Load()
	if l == nil {
		return false
	}
	slow := func(s *wire.StoreInfo) bool { return s != nil && u.client.onlySlow(s, 0) }
	for _, site := range u.missing(l, u.client.opts.Sites()) {
		if slices.ContainsFunc(l.bySite[site], slow) {
			return true
		}
	}
	return slices.ContainsFunc(u.earlier, func(id uint32) bool { return slow(l.byID[id]) })
}

// reviveLocked notes that the store has answered after it was given up for its silence.
func (p *peer) reviveLocked() {
	if time.Since(p.revived) >= revivalLasts {
		p.revivals = 0
	}
	p.revived, p.lapsesFrom = time.Now(), time.Time{}
	p.revivals++
}

// silenceAllowedLocked returns the ticks of silence after which the store is given up.
func (p *peer) silenceAllowedLocked() int {
	if p.revivals >= slowAfterRevivals && time.Since(p.revived) < revivalLasts {
		return slowTicks
	}
	return silentTicks
}
