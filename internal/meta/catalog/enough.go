package catalog

import (
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// How many copies are enough is for wire.Sites.Lacks to say. This file says which sites to ask it about when a copy
// is to be given up or replaced. Safety belongs to a whole file, so that can depend on the file's other blobs:
//
//  1. A file is confirmed in an outage, with each blob on two machines of one site.
//  2. The other site returns, gets the first blob, and is lost again.
//  3. The file was never anywhere but at the one site, so the first blob still needs both machines there.
//
// See journal/330-one-count-of-copies.md.

// soleSite reports whether the file may have nothing but a site to rest on: the other is away, or
// lacks a part of the file or of its versions. A part that is lost altogether is not waited for.
func (f *file) soleSite(inSync wire.Sites, site int) bool {
	other, short := 1-site, f.short
	short.replace(tally{}, f.kept.short)
	if f.changing != nil {
		short.replace(f.wasShort, f.changing.condition().short)
	}
	return !inSync.Has(other) || short.lacking[other] > short.lost || f.doubtedAt(other)
}

// doubtedAt reports whether a site may turn out to lack a part of the file, once its stores' disks have been compared.
func (f *file) doubtedAt(site int) bool {
	if f.holders.meets(f.trouble().doubted[site]) {
		return true
	}
	return f.first != nil && (f.first.sites() &^ f.asKnown(f.first).sites()).Has(site)
}

// wants reports whether a blob has use for another copy at a site, even a doubtful one.
func (f *file) wants(inSync wire.Sites, b *Blob, site int) bool {
	judgedFor := wire.BothSites
	if f.soleSite(inSync, site) {
		judgedFor = wire.SiteSet(site)
	}
	return judgedFor.Lacks(f.spread(b, f.trusted), site) > 0
}

// wantsOn is wants for a copy on a given store. One beside a trusted copy, on the same
// machine, would pass for the second and keep repair from making that.
func (f *file) wantsOn(inSync wire.Sites, b *Blob, s *Store) bool {
	beside := func(c Copy) bool {
		return c.Store != s.ID && c.Site == s.Site && f.trusted(c) && f.store(c.Store).Machine() == s.Machine()
	}
	return f.wants(inSync, b, s.Site) && !slices.ContainsFunc(b.Copies, beside)
}

// settled reports whether one copy at each site is enough for a blob, and it has them.
func (f *file) settled(inSync wire.Sites, b *Blob) bool {
	othersInDoubt := f.blobs+f.kept.retired > 1 && f.mayUse(f.trouble().stores)
	return !othersInDoubt && !f.soleSite(inSync, 0) && !f.soleSite(inSync, 1) && f.covers(b, wire.BothSites, f.trusted)
}

// needless divides a blob's copies into those to keep and those to give up. A copy goes
// only if trusted ones at its own site replace it, and a good one only once the blob is settled.
func (f *file) needless(env Env, b *Blob) (keep, drop []Copy) {
	settled := f.settled(env.Sites, b)
	var kept wire.Sites
	for _, c := range b.Copies {
		switch {
		case settled && f.trusted(c) && !kept.Has(c.Site):
			kept |= wire.SiteSet(c.Site)
			keep = append(keep, c)
		case settled || !c.Good() && !f.wants(env.Sites, b, c.Site):
			drop = append(drop, c)
		default:
			keep = append(keep, c)
		}
	}
	return keep, drop
}

func (b *Blob) copiesAt(site int) (n int) {
	for _, c := range b.Copies {
		if c.Site == site {
			n++
		}
	}
	return n
}

// doubledAt returns the sites at which repair is to keep up a blob's second copy, even while both are in sync.
// Inline bytes are on two machines too, so it takes two copies to replace them.
func (f *file) doubledAt(b *Blob) (sites wire.Sites) {
	for site := range 2 {
		if (b.thinned || b.Inline != 0 || b.copiesAt(site) > 1) && b.sites().Has(1-site) && f.soleSite(wire.BothSites, site) {
			sites |= wire.SiteSet(site)
		}
	}
	return sites
}

// loseCopy takes a copy that has vanished out of a blob's record. If it was one of two at its site, the blob
// would seem to lack nothing as soon as the other site has one, and repair would never look at it again.
func (f *file) loseCopy(b *Blob, i int) {
	f.change(b, func() {
		b.thinned = b.thinned || b.copiesAt(b.Copies[i].Site) > 1
		b.Copies = slices.Delete(b.Copies, i, i+1)
	})
}

// Lacks returns how many copies repair is to make at a site. A copy on a silent store is expected
// back, unless the need is pressing: a save that waits cannot count on it.
func (d QueueEntry) Lacks(inSync wire.Sites, site int, pressing bool, store func(id uint32) (machine string, up bool)) int {
	var machines wire.Spread
	for _, c := range d.Copies {
		if machine, up := store(c.Store); c.Good() && (up || !pressing) {
			machines.Add(c.Site, machine)
		}
	}
	if d.doubled.Has(site) && (!pressing || d.Inline != 0) {
		inSync &= wire.SiteSet(site)
	}
	return inSync.Lacks(machines, site)
}
