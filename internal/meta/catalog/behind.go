package catalog

import (
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Behind reports whether a site missed saves, and still lacks contents that the other can
// give it. Until it has them, it keeps the generations that they replace, in case it is cut off.
func Behind(r kv.Reader, site int) (bool, error) {
	k := reading(r)
	return k.behind(site), k.close()
}

func (k *txnContext) behind(site int) bool { return k.totals().behind.Has(site) }

// canSpare reports whether a store has room to keep a replaced copy of some size. One that is short of
// space, or could not take the like again, or the largest blob that may be owed, keeps none, or its site might never catch up.
// Only the room that repair may use counts.
func (k *txnContext) canSpare(s *Store, size uint64) bool {
	largestOwed := min(k.totals().bytes, wire.MaxBlob)
	forRepair := max(min(s.Capacity/10, 4*wire.MaxBlob), max(size, largestOwed))
	return !s.Full && s.Free >= min(s.Capacity, forRepair+wire.RoomForSaves(s.Capacity))
}

// Missed reports whether a file was last saved without a site, which does not have all its
// contents yet. Inline bytes are part of the state. A file that has reached the site was not missed, whatever has
// become of its copies there since: the site may have taken part in a rename or an fsync of it, which an older state would undo.
func Missed(r kv.Reader, site int, ino uint64, c Contents) (bool, error) {
	f := reading(peekingStores{r}).openContents(ino, c)
	return !f.savedAt.Has(site) && f.short.lacking[site] > 0 && !f.sites(Env{Sites: wire.BothSites}).Has(site), f.close()
}

// noteReached comes before a site loses a copy, so that Missed does not take that for one which has yet to arrive.
func (f *file) noteReached(site int) {
	if f.short.lacking[site] == 0 {
		f.savedAt |= wire.SiteSet(site)
	}
}

// LacksCopy reports whether some of a file's contents have no sound copy on record. Stores that are merely down do not count.
func LacksCopy(r kv.Reader, ino uint64, c Contents) bool {
	return c.Stored > 0 && reading(peekingStores{r}).openContents(ino, c).short.lost > 0
}

// IsLost reports whether some of a file's contents have no sound copy on record, and no store may yet turn out to have one.
// One that has been given up may, until it is removed, and so may one whose disk is still being compared.
func IsLost(r kv.Reader, ino uint64, c Contents) (bool, error) {
	f := reading(peekingStores{r}).openContents(ino, c)
	lost := f.short.lost > 0
	if lost {
		f.eachStore(func(s *Store) { lost = lost && (s.State == Removed || s.State != Gone && !s.InDoubt()) })
	}
	return lost, f.close()
}
