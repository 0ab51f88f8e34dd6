package storeclient

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// An upload's first store also hashes it and passes it on, which is twice the second's work, and loads one direction of the link.
// A centre's shortest route always begins at the same site, and is shorter by half a trip. So once its streams wait
// for much longer than that, a centre that is about as near to both sites begins half of them at each. See journal/630-sharing-the-first-hop.md.
const (
	// queuedTrips is how many trips a stream waits for its receipts, after its last part, when there are queues. Without any it takes about three.
	queuedTrips = 8
	// burstOfStreams at one site will queue, though none has yet ended to show that.
	burstOfStreams = 8
	// leastCentreTrip is a round trip that no store at the client's own site needs.
	leastCentreTrip = 2 * time.Millisecond
	// A site's distance is its quickest ping in the last one or two tripSpells.
	tripSpell = time.Minute
	// soundEvery spaces the pings that are sent only to find that.
	soundEvery = time.Second
)

// firstHops chooses the site at which each of a client's streams begins. The zero value is ready, and safe for concurrent use.
type firstHops struct {
	mu      sync.Mutex
	trips   [2]leastTrip
	wait    time.Duration // for receipts: a moving mean
	streams [2]int        // that began at each site, and have not ended
	sounded time.Time
}

type leastTrip struct {
	present, last time.Duration // of two spells; zero if there was no ping
	began         time.Time
}

func (t *leastTrip) note(took time.Duration) {
	if time.Since(t.began) > tripSpell {
		*t = leastTrip{last: t.present, began: time.Now()}
	}
	if t.present == 0 || took < t.present {
		t.present = took
	}
}

// get returns zero if there has been no ping.
func (t *leastTrip) get() time.Duration {
	if t.last == 0 {
		return t.present
	}
	return min(t.present, t.last)
}

func (f *firstHops) noteTrip(site int, took time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.trips[site].note(took)
}

func (f *firstHops) noteWait(took time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.wait += (took - f.wait) / 8
}

// judgeLocked reports whether this is a centre, whether its streams queue, and whether the other site is known to be as near as the
// usual one. If it is further, the path there may lead through the usual site, and across the link.
func (f *firstHops) judgeLocked(usual int) (centre, queued, asNear bool) {
	trip, other := f.trips[usual].get(), f.trips[1-usual].get()
	return trip >= leastCentreTrip, f.wait >= queuedTrips*trip || f.streams[usual] >= burstOfStreams, other != 0 && 3*other <= 4*trip
}

// begin counts a stream until end, and returns its site.
func (f *firstHops) begin(usual int) (site int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	site = usual
	switch centre, queued, asNear := f.judgeLocked(usual); {
	case !centre || !queued || !asNear:
	case f.streams[0] == f.streams[1]: // as for each of many mounts with one writer
		site = rand.IntN(2)
	case f.streams[usual] > f.streams[1-usual]: // so the slower way gets fewer
		site = 1 - usual
	}
	f.streams[site]++
	return site
}

// shouldSound reports whether to ping the site that is not the usual one. An unknown distance is found before a burst needs it.
func (f *firstHops) shouldSound(usual int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	centre, queued, asNear := f.judgeLocked(usual)
	if !centre || asNear || !queued && f.trips[1-usual].get() != 0 || time.Since(f.sounded) < soundEvery {
		return false
	}
	f.sounded = time.Now()
	return true
}

func (f *firstHops) end(site int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.streams[site]--
}

// usualSite returns where the upload begins if there are no queues.
func (u *uploader) usualSite() int {
	if u.OtherSiteFirst && !u.seemsLarge() {
		return 1 - u.client.site
	}
	return u.client.site
}

// shareFirstHop chooses the first site of a new upload, unless that fits in one request. The upload calls end.
func (u *uploader) shareFirstHop() (end func()) {
	c := u.client
	if u.isSmall() || len(u.receipts) > 0 || u.moving || c.opts.Sites() != wire.BothSites {
		return func() {}
	}
	usual := u.usualSite()
	site := c.firstHops.begin(usual)
	if site != usual {
		u.turnedTo = wire.SiteSet(site)
	}
	c.soundOtherThan(usual)
	return func() {
		c.firstHops.end(site)
		c.soundOtherThan(usual) // the usual site may have been timed only now
	}
}

// soundOtherThan pings a store at the other site, if its distance is wanted.
func (c *Client) soundOtherThan(usual int) {
	l := c.storeList.current.Load()
	if l == nil || !c.firstHops.shouldSound(usual) {
		return
	}
	if store, err := c.pick(l, placement{site: 1 - usual, window: c.ownWindow(), onlyGood: true}); err == nil {
		// The first ping may have had to connect.
		c.spawn(func() { c.uploadsAt(c.ctx, store); c.uploadsAt(c.ctx, store) })
	}
}
