package storeclient

import (
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// slowPatience is how long a read or an upload waits, beyond its usual patience, for stores that are only slow.
	slowPatience = 10 * time.Minute

	// revivalLasts is for how long a store counts as slow once it has answered after being given up.
	revivalLasts = 10 * time.Second
	// crowdedLasts is the same for one that has said that it is crowded. It outlasts the transport's back-off.
	crowdedLasts = 30 * time.Second
	// crowdedPace is how many times as long such a store may be silent, before it is pinged or given up.
	// At the usual pace, the crowd's pings and repeated requests would take all its time.
	crowdedPace = 10

	// outlivesSilence is longer than a silent store stays listed as up, even if a failover intervenes.
	outlivesSilence = 12 * time.Second

	// jamLasts is for how long a store that the primary hears is waited for, while no new connection gets through
	// to it. It outlasts the idle connections that take the room. A firewall that is set wrongly looks the same for ever.
	jamLasts = 2 * idleTicks * tick
	// readJamLasts lets a read end within a minute. It may need one certain store, and a cut path to that looks like a jam.
	readJamLasts = 30 * time.Second

	// A store that keeps being given up too soon is allowed slowTicks of silence, or nothing long would ever finish there.
	slowAfterRevivals = 2
	slowTicks         = 3 * silentTicks
	// One that has since answered promptly for recoveryTicks is allowed that only in the midst of long work.
	recoveryTicks = 10
)

// A lapse is how long a store may give no sign of life, and still be waited for.
type lapse struct {
	unlisted time.Duration // since it was listed as up
	crowded  time.Duration // since it said that it was crowded
	jammed   time.Duration // since new connections stopped getting through, while it is listed as up
}

var (
	// A read has no other store to turn to. Under a crowd, one has gone a minute without a word to some clients.
	toRead = lapse{unlisted: 10 * time.Second, crowded: 2 * time.Minute, jammed: readJamLasts}
	// An upload may choose another store, and has a longer patience of its own.
	toUpload = lapse{jammed: jamLasts}
)

// patience bounds how long a read or an upload goes on trying while it gets nowhere.
type patience struct {
	limit                  time.Duration
	spent, slowly, forDrop time.Duration
}

// awaitDrop charges for time in which a site had no stores, and reports whether it may still be dropped.
// That wait takes in the usual patience, so that a save fails within a minute if the drop never comes.
func (p *patience) awaitDrop(took time.Duration) bool {
	p.forDrop += took
	return p.spent+p.forDrop <= wire.StorelessWait
}

// spend charges for an attempt and the pause after it, and reports whether there may be another.
func (p *patience) spend(attempt, pause time.Duration, onlySlow bool) bool {
	if onlySlow {
		p.spent, p.forDrop, p.slowly = 0, 0, p.slowly+p.forDrop+attempt+pause
	} else {
		p.spent += min(attempt, maxAttemptCharge) + pause
	}
	return p.spent <= p.limit && p.spent+p.forDrop <= max(p.limit, wire.StorelessWait) && p.slowly <= slowPatience
}

// onlySlow reports whether a store that has not been answering in time gives signs of life.
func (c *Client) onlySlow(store *wire.StoreInfo, allowed lapse) bool {
	c.mu.Lock()
	p := c.peers[peerKey{store.Id, store.Address}]
	c.mu.Unlock()
	if p == nil {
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
	if p.jammedLocked(inReach && listedUp(store), allowed.jammed, now) {
		return true
	}
	if !p.pulse.Accepted() && !p.crowded() {
		return false
	}
	// An answer on one connection says nothing of another, whose next handshake may still be waiting.
	unanswered := p.unansweredLocked() || now.Sub(p.pulse.KeptWaiting()) < transport.LongestHandshake
	p.noteOverloadLocked(c.storeList.current.Load(), store.Id, now)
	if unanswered && inReach && (listedUp(store) || p.lapsesFrom.IsZero() && allowed.unlisted > 0) {
		p.lapsesFrom = now
	}
	return now.Sub(p.revived) < revivalLasts || p.crowded() || unanswered && now.Sub(p.lapsesFrom) <= allowed.unlisted ||
		inReach && min(now.Sub(p.pulse.Crowded(transport.Running)), now.Sub(p.overloaded)) < allowed.crowded
}

// noteOverloadLocked is for a store that is too crowded even to tell this client so. The heartbeats of a store
// that hangs stop when its answers do. So one that is still listed as up long after its last answer is running.
func (p *peer) noteOverloadLocked(l *listing, id uint32, now time.Time) {
	switch {
	case !p.unansweredLocked():
	case !p.ignoredFrom.After(p.answered):
		p.ignoredFrom = now
	case l != nil && l.byID[id] != nil && listedUp(l.byID[id]) && l.fetched.Sub(p.ignoredFrom) > outlivesSilence:
		p.overloaded = l.fetched
	}
}

// jammedLocked reports whether a store is still waited for that new connections do not reach, though
// those that exist show that it runs, and that its site is in reach.
func (p *peer) jammedLocked(heardOf bool, limit time.Duration, now time.Time) bool {
	if !heardOf {
		p.jammedFrom = time.Time{} // it may be off, and come back to a jam
	}
	if !heardOf || !p.pulse.Jammed() {
		return false
	}
	if !p.jammedFrom.After(p.answered) {
		p.jammedFrom = now
	}
	if min(now.Sub(p.pulse.Crowded(transport.Running)), now.Sub(p.pulse.KeptWaiting())) < jamLasts {
		limit = jamLasts // it has lately been too busy to take a connection, so this is unlikely to be a cut
	}
	if now.Sub(p.jammedFrom) >= limit {
		return false
	}
	p.idle = 0 // no upload uses a failing peer, and one that took its place would start the wait again
	return true
}

// crowded reports whether the store has lately said that too many are connecting to it.
func (p *peer) crowded() bool { return time.Since(p.pulse.Crowded(transport.Running)) < crowdedLasts }

// unansweredLocked reports whether the store has been given up for its silence, or has let a
// handshake run out of time, and has not answered a ping since.
func (p *peer) unansweredLocked() bool { return p.mute || p.pulse.KeptWaiting().After(p.answered) }

func listedUp(store *wire.StoreInfo) bool {
	return store.State == wire.StoreInfo_UP || store.State == wire.StoreInfo_DRAINING
}

// waitsForSlowStore reports whether a store that has a copy, or could take one that is missing, is only slow.
func (u *uploader) waitsForSlowStore() bool {
	l := u.client.storeList.current.Load()
	if l == nil {
		return false
	}
	slow := func(s *wire.StoreInfo) bool { return s != nil && u.client.onlySlow(s, toUpload) }
	some := false
	for _, site := range u.missing(l, u.client.opts.Sites()) {
		for _, s := range l.bySite[site] {
			some = slow(s) || some // each is asked, or their waits would follow one another
		}
	}
	return some || slices.ContainsFunc(u.earlier, func(id uint32) bool { return slow(l.byID[id]) })
}

// awaitsDrop reports whether a copy is missing at a site whose stores are all down, while the other site could
// take saves alone. The primary then drops the storeless site, unless a store returns first.
func (u *uploader) awaitsDrop() bool {
	l := u.client.storeList.current.Load()
	if l == nil || u.client.opts.Sites() != wire.BothSites {
		return false
	}
	var usable wire.Spread
	for _, s := range slices.Concat(l.bySite[:]...) {
		if s.State == wire.StoreInfo_UP && !s.Full {
			usable.Add(int(s.Site), s.Machine())
		}
	}
	return slices.ContainsFunc(u.missing(l, wire.BothSites), func(site int) bool {
		return l.countUp(site) == 0 && wire.SiteSet(1-site).CoveredBy(usable)
	})
}

// reviveLocked notes that the store has answered after it left the client unanswered.
func (p *peer) reviveLocked() {
	if time.Since(p.revived) >= revivalLasts {
		p.revivals = 0
	}
	p.revived, p.lapsesFrom, p.prompt = time.Now(), time.Time{}, 0
	p.revivals++
}

func (p *peer) keepsRevivingLocked() bool {
	return p.revivals >= slowAfterRevivals && time.Since(p.revived) < revivalLasts
}

// recoveringLocked runs at each tick, and reports whether the store must be pinged to find out if it is still slow.
func (p *peer) recoveringLocked() bool {
	switch {
	case p.silent >= silentTicks, p.prompt < recoveryTicks && p.unheard >= spareTicks:
		p.prompt = 0
	case p.prompt < recoveryTicks:
		p.prompt++
	}
	return p.keepsRevivingLocked() && p.prompt < recoveryTicks
}

// silenceAllowedLocked returns the ticks of silence after which the store is given up. Revivals alone do not show that it is slow:
//  1. The link flaps twice, and the store answers after each cut.
//  2. The store dies, and a small save waits slowTicks for it, though another store is well.
//
// Short work can finish between the silences of a store that has been prompt, so giving that up starves nothing.
func (p *peer) silenceAllowedLocked() int {
	longWork := p.busyFor-p.silent >= recoveryTicks/2
	if p.keepsRevivingLocked() && (p.prompt < recoveryTicks || longWork) {
		return slowTicks
	}
	return silentTicks
}
