package storeclient

import (
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A client can lose its own path to a site whose stores are well. It then reaches them through the
// other site's stores, and reads the other site's copies first. Only the client can find that out:
// the primary hears those stores, and lists them as up.

// pathWitnesses is how many of a site's stores must be silent, with one given up, before the path is blamed.
const pathWitnesses = 2

// A pathSurvey adds up what the peers at each site show of the path there.
type pathSurvey [2]struct {
	failing, silent, answering int
	// doubt is a store that has just fallen silent.
	doubt *wire.StoreInfo
}

// add takes a peer into account. One that is listed as down says nothing of the path.
func (s *pathSurvey) add(store *wire.StoreInfo, p *peer) {
	if store == nil || !listedUp(store) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case p.failing:
		s[store.Site].failing++
	case p.silent >= spareTicks && !p.crowded():
		if s[store.Site].silent++; p.silent == spareTicks {
			s[store.Site].doubt = store
		}
	case p.unheard < silentTicks:
		s[store.Site].answering++
	}
}

// cutOff returns the site to which the path is lost. With both lost there is no way round, and it returns none.
func (s *pathSurvey) cutOff(l *listing) (sites wire.Sites) {
	for site, seen := range s {
		if seen.failing > 0 && seen.answering == 0 && seen.failing+seen.silent >= min(pathWitnesses, l.countUp(site)) {
			sites |= wire.SiteSet(site)
		}
	}
	if sites == wire.BothSites {
		return 0
	}
	return sites
}

func (l *listing) countUp(site int) (n int) {
	for _, s := range l.bySite[site] {
		if listedUp(s) {
			n++
		}
	}
	return n
}

// surveyPathsLocked runs at each tick. Failing peers are pinged, so it also finds that a path is back.
func (c *Client) surveyPathsLocked() {
	l := c.storeList.current.Load()
	if l == nil {
		return
	}
	var survey pathSurvey
	for key, p := range c.peers {
		survey.add(l.byID[key.id], p)
	}
	c.cutOffSite = survey.cutOff(l)
	for site, seen := range survey {
		if c.cutOffSite.Has(site) {
			c.cutOffAt[site] = time.Now()
		}
		if seen.doubt == nil || seen.answering > 0 || seen.failing+seen.silent >= pathWitnesses {
			continue
		}
		// A second witness is called now, or the next upload would have to be that, and wait as long again.
		if i := slices.IndexFunc(l.bySite[site], func(s *wire.StoreInfo) bool { return s != seen.doubt && listedUp(s) }); i >= 0 {
			c.tasks.Go(func() { c.uploadsAt(c.ctx, l.bySite[site][i]) })
		}
	}
}

// cutOff returns the site that this client can reach only through the other's stores, if there is one.
func (c *Client) cutOff() wire.Sites {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cutOffSite
}

// waysRound returns the metadata servers through which to try a silent store that the primary hears. Clients are many,
// so one goes that way only to a site of which it reaches those servers and no store.
// A site that has just left is more likely dead, and a new primary has no time for every store's handshakes.
func (c *Client) waysRound(to config.Node) []relay.Way {
	d, l := c.opts.Dialer, c.storeList.current.Load()
	site, known := d.Grid.SiteIndex(to.Site)
	if l == nil || !known || c.doubted(l).Has(site) || !slices.ContainsFunc(l.bySite[site], func(s *wire.StoreInfo) bool { return s.Name == to.Name && listedUp(s) }) {
		return nil
	}
	switch {
	case d.Cred.Identity().Role.Server():
		return relay.ThroughServers(d, d.Site, to.Site)
	case c.opts.CurrentAt != nil && c.opts.CurrentAt(site == c.site) && c.wasCutOff(site):
		return relay.ThroughServers(d, to.Site)
	}
	return nil
}

// wasCutOff stays true while the ways to a site's other stores are found, though the first of them has ended the cut.
func (c *Client) wasCutOff(site int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.peers {
		if p.crowded() {
			return false
		}
	}
	return time.Since(c.cutOffAt[site]) < revivalLasts
}
