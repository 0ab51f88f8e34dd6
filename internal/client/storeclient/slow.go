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
		p.slowly += attempt + pause
	} else {
		p.spent += min(attempt, maxAttemptCharge) + pause
	}
	return p.spent <= p.limit && p.slowly <= slowPatience
}

// onlySlow reports whether a store that has not been answering in time gives signs of life.
func (c *Client) onlySlow(store *wire.StoreInfo) bool {
	c.mu.Lock()
	p := c.peers[peerKey{store.Id, store.Address}]
	c.mu.Unlock()
	if p == nil || !p.pulse.Accepted() {
		return false
	}
	p.mu.Lock()
	mute, revived := p.mute, p.revived
	p.mu.Unlock()
	if time.Since(revived) < revivalLasts || time.Since(p.pulse.TurnedAway()) < refusalLasts {
		return true
	}
	// The primary hears its heartbeats. That says nothing of the path from here, unless its site's servers answer.
	return mute && listedUp(store) && c.opts.CurrentAt != nil && c.opts.CurrentAt(!p.far)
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
	for _, site := range u.missing(l, u.client.opts.Sites()) {
		if slices.ContainsFunc(l.bySite[site], u.client.onlySlow) {
			return true
		}
	}
	return slices.ContainsFunc(u.earlier, func(id uint32) bool { return l.byID[id] != nil && u.client.onlySlow(l.byID[id]) })
}

// reviveLocked notes that the store has answered after it was given up for its silence.
func (p *peer) reviveLocked() {
	if time.Since(p.revived) >= revivalLasts {
		p.revivals = 0
	}
	p.revived = time.Now()
	p.revivals++
}

// silenceAllowedLocked returns the ticks of silence after which the store is given up.
func (p *peer) silenceAllowedLocked() int {
	if p.revivals >= slowAfterRevivals && time.Since(p.revived) < revivalLasts {
		return slowTicks
	}
	return silentTicks
}
