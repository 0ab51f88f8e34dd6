package status

import (
	"fmt"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Saves says what a save of new contents meets. The mode does not: it counts only voters.
type Saves string

// What saves do.
const (
	SavesGoOn    Saves = "go-on"
	SavesWait    Saves = "wait" // until a site with no stores is dropped. If their disks only hang, it stays, and saves then fail
	SavesFail    Saves = "fail"
	SavesUnknown Saves = "unknown"
)

// storesWithRoom counts, by site, the machines with a store in some states that is not full.
func (s *survey) storesWithRoom(r *Report, states ...string) (machines wire.Spread) {
	for _, n := range r.Nodes {
		for _, state := range states {
			if site, _ := s.grid.SiteIndex(n.Site); n.Role == "store" && n.State == state && !n.Full {
				node, _ := s.grid.Node(n.Name)
				machines.Add(site, wire.MachineOf(n.Name, node.Address))
			}
		}
	}
	return machines
}

// sitesOfASave returns those that it must reach. One that has fallen silent is about to be dropped.
func (s *survey) sitesOfASave(r *Report) wire.Sites {
	both := r.Mode == TwoSite || wire.Sites(s.best.SaveSites) == wire.BothSites
	if other := s.otherSite(r.LeaseSite); both && !r.down(other) && !r.cutOff(other) {
		return wire.BothSites
	}
	site, _ := s.grid.SiteIndex(r.LeaseSite)
	return wire.SiteSet(site)
}

// saves applies the primary's own test of a save's copies to the stores that could take them.
func (s *survey) saves(r *Report) Saves {
	switch sites := s.sitesOfASave(r); {
	case len(s.answers) == 0:
		return SavesUnknown
	case r.Mode == ReadOnly || s.best.Full:
		return SavesFail
	case sites.CoveredBy(s.storesWithRoom(r, Up)):
		return SavesGoOn
	case sites.CoveredBy(s.storesWithRoom(r, Up, Unknown)):
		return SavesUnknown
	case sites == wire.BothSites && s.awaitsDrop(r) && !s.best.HoldsNoSaves:
		return SavesWait
	}
	return SavesFail
}

// awaitsDrop reports whether one site has no store in service, and the other could take saves alone.
func (s *survey) awaitsDrop(r *Report) bool {
	for i, site := range s.grid.Sites {
		if len(r.names("store", site, Up, Unknown)) == 0 && wire.SiteSet(1-i).CoveredBy(s.storesWithRoom(r, Up)) {
			return true
		}
	}
	return false
}

// explainSaves writes the summary of a grid that has a primary which takes changes.
func (s *survey) explainSaves(r *Report) {
	usable, sites := s.storesWithRoom(r, Up), s.sitesOfASave(r)
	switch {
	case r.Saves == SavesUnknown:
		r.Summary = "Saves may fail: stores that they need have only just fallen silent."
	case s.best.Full: // explainDisks says so
	case r.Saves == SavesGoOn && r.Mode == SingleSite && sites == wire.BothSites:
		r.Summary = fmt.Sprintf("Saves go on, and reach both sites. But %s could not yet take over.", s.otherSite(r.LeaseSite))
	case r.Saves == SavesGoOn && r.Mode == SingleSite:
		r.Summary = fmt.Sprintf("Saves go on, but reach only %s. They survive the loss of a server, not of that site.", r.LeaseSite)
	case r.Saves == SavesGoOn && r.UnreachableFiles > 0:
		r.Summary = "New saves are safe at both sites. Some older files cannot be read."
	case r.Saves == SavesGoOn && len(r.names("store", "", Down, CutOff, Unknown, Incompatible)) > 0:
		r.Summary = "New saves are safe at both sites. Older files may have a copy on a store that does not answer."
	case r.Saves == SavesGoOn && (r.SingleSiteFiles > 0 || r.StoresInSurvey > 0):
		r.Summary = "New saves are safe at both sites. Older files are still being copied."
	case r.Saves == SavesGoOn:
		r.Summary = "Every saved file is safe at both sites."
	case sites != wire.BothSites:
		site, _ := s.grid.SiteIndex(r.LeaseSite)
		r.Summary = fmt.Sprintf("Saves fail: with %s alone they need two stores there, and %d can take them.", r.LeaseSite, usable.At(site))
		if usable.At(site) == 1 && len(r.names("store", r.LeaseSite, Up)) > 1 {
			r.Summary += " Stores on one machine count as one."
		}
		r.todo("Start or add a store at %s, or bring %s back.", r.LeaseSite, s.otherSite(r.LeaseSite))
	}
	if sites != wire.BothSites {
		return
	}
	for i, site := range s.grid.Sites {
		switch {
		case usable.At(i) == 0:
			r.risk("No store at %s can take a copy, so saves that need one wait or fail.", site)
		case !wire.SiteSet(i).CoveredBy(usable):
			r.risk("%s has one machine that can take copies, so it could not take saves alone.", site)
		}
		if s.storesWithRoom(r, Up, Unknown).At(i) > 0 {
			continue
		}
		r.Summary = fmt.Sprintf("Saves fail: they must reach %s, and no store there can take them.", site)
		if r.Saves == SavesWait {
			r.Summary = fmt.Sprintf("Saves fail or wait: they must reach %s, and no store there can take them. If its stores are dead or draining, it is dropped within 45 s.", site)
		}
		if wire.SiteSet(1-i).CoveredBy(usable) && !s.best.HoldsNoSaves {
			r.todo("To go on without %s meanwhile, with saves at one site only, run `twinfs mode single-site %s`.", site, s.otherSite(site))
		}
	}
}

// onlyDrains reports whether a site would have a store in service, but for a drain.
func (r *Report) onlyDrains(site string) bool {
	return len(r.names("store", site, Up)) == 0 && len(r.names("store", site, Draining)) > 0
}

// explainShortages tells of the stores that saves, or a failover, cannot do without.
func (s *survey) explainShortages(r *Report) {
	if s.best.HoldsNoSaves && r.Saves == SavesFail {
		r.why("Files cannot be opened for writing (EROFS), since no save could be made safe.")
	}
	wanted := r.Saves != SavesGoOn || r.onlyDrains(s.otherSite(r.LeaseSite))
	if draining := r.names("store", "", Draining); len(draining) > 0 && r.Mode != ReadOnly && wanted {
		r.todo("%s draining. `twinfs node undrain` lets a store take saves again.", are(draining))
	}
	if needed := s.best.FailoverNeeds; len(needed) > 0 {
		r.risk("If %s stops, the grid turns read-only.", r.Primary)
		r.todo("A failover needs half of one site's stores. Start %s, or `twinfs node remove --force` any that are gone for good.", human.List(needed))
		return
	}
	for i, site := range s.grid.Sites {
		if r.Mode == TwoSite && wire.Sites(s.best.ShortOfStores).Has(i) {
			r.risk("Over half of %s's stores are down, so it could not go on alone.", site)
		}
	}
}
