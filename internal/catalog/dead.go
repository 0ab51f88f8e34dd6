package catalog

import (
	"slices"

	"github.com/twinfs/twinfs/internal/kv"
	"github.com/twinfs/twinfs/internal/wire"
)

// Dead is a copy that awaits deletion.
type Dead struct {
	BlobName
	Serial  uint64
	Version uint64 // of the first layout without it; zero if no layout had it
	Place   uint64
}

func (k *books) bury(store uint32, d Dead) {
	k.tx.Put(indexKey(store, d.Serial), Entry{BlobName: d.BlobName, Dead: true}.encode())
	k.tx.Put(deadKey(store, k.nextPlace()), appendUints(d.BlobName.append(newValue(32)), d.Serial, d.Version))
	k.totals().dead++
}

func (k *books) eachDead(store uint32, span Span, visit func(Dead) bool) {
	k.scanSpan(span, func(place uint64) []byte { return deadKey(store, place) }, func(key, value []byte) bool {
		dead := Dead{Place: lastNumber(key)}
		return k.decode(key, value, func(d *decoder) {
			dead.BlobName = d.blobName()
			d.uints(&dead.Serial, &dead.Version)
		}) && visit(dead)
	})
}

// EachDead visits a store's dead copies in order of death. Free says that the
// catalog has no reason to keep one: its receipt can no longer be committed, and
// what replaced it is at the same site. Whether readers still need it is for
// the caller to judge.
func EachDead(r kv.Reader, store uint32, span Span, visit func(d Dead, free bool) bool) error {
	k := reading(r)
	s := k.store(store)
	if s == nil {
		return k.noStore(store)
	}
	kept := Kept(r, s.Site)
	k.eachDead(store, span, func(d Dead) bool {
		if s.Removed || !s.Gone && s.hasLost(d.Serial) {
			return visit(d, true)
		}
		free := !kept && d.Serial <= s.Floor
		if free && d.Version > 0 {
			f, _ := k.open(d.Ino)
			free = f.short.lacking[s.Site] == 0 && !k.keepsReplaced(s)
		}
		return visit(d, free)
	})
	return k.close()
}

// Deleted forgets dead copies that their store has deleted, by the given write to
// its disk. If the store has restarted since it was asked, it may be on an older
// disk, and must be asked again.
func Deleted(tx kv.Txn, asked *Store, write uint64, copies []Dead) error {
	k, store := writing(tx), asked.ID
	s := k.store(store)
	if s == nil || s.Life != asked.Life {
		return k.close()
	}
	if write > s.erased {
		k.alter(s, func() { s.erased = write })
	}
	for _, d := range copies {
		if key := deadKey(store, d.Place); k.has(key) {
			tx.Delete(key)
			tx.Delete(indexKey(store, d.Serial))
			k.totals().dead--
		}
	}
	return k.close()
}

// Strays returns those of a store's copies that the catalog does not know.
func Strays(r kv.Reader, store uint32, listed []*wire.ListedCopy) []*wire.ListedCopy {
	k := reading(r)
	return slices.DeleteFunc(slices.Clone(listed), func(c *wire.ListedCopy) bool { return k.knows(store, c.Name.GetSerial()) })
}

func (k *books) knows(store uint32, serial uint64) bool {
	return k.has(indexKey(store, serial)) || k.has(spareKey(store, serial))
}

// A Listing is the strays that a store had in a span of serials.
type Listing struct {
	Store   *Store // as it was before the store was asked
	Through uint64 // the span starts after Store.Swept
	Strays  []*wire.ListedCopy
	InUse   map[BlobName]bool // those that their uploader may yet commit
}

// Sweep decides what becomes of each stray, and raises the store's floor in the
// same transaction, so that none can be both deleted and committed. A stray is
// taken back if a blob lacks just such a copy, spared if it is still in use, and
// otherwise dead. Nothing happens if the store has changed since it was listed.
func Sweep(tx kv.Txn, env Env, l Listing) (*Store, error) {
	return changeStore(tx, l.Store.ID, func(k *books, s *Store) {
		if s.Life != l.Store.Life || s.Swept != l.Store.Swept || s.Gone || s.Surveying() || Kept(tx, s.Site) {
			return
		}
		// The listing has the last word on what was lost. A registration that came
		// late, from a process that has gone, writes off copies that are still there.
		for i, lost := range s.lost {
			s.lost[i].After = min(max(lost.After, l.Through), lost.Through)
		}
		for _, stray := range l.Strays {
			name, serial := BlobName{stray.Name.GetIno(), IDOf(stray.Name.GetBlob())}, stray.Name.GetSerial()
			if k.knows(s.ID, serial) {
				continue
			}
			f, b := k.openBlob(name)
			switch {
			case b != nil && b.Size == stray.Size && b.Checksum == stray.Checksum && f.lacks(b, s):
				f.addCopy(env, b, s.copy(serial))
				f.flush()
			case serial > s.Floor && l.InUse[name]:
				tx.Put(spareKey(s.ID, serial), Entry{BlobName: name}.encode())
			default:
				k.bury(s.ID, Dead{BlobName: name, Serial: serial})
			}
		}
		s.Swept = max(s.Swept, l.Through)
		s.Floor = max(s.Floor, l.Through)
	})
}

// lacks reports whether a copy on s would make a blob safer.
func (f *file) lacks(b *Blob, s *Store) bool {
	b = f.withoutLost(b)
	return !b.soundOn(s.ID) && (!b.sites().Has(s.Site) || b.Need() == Endangered)
}

// Spared returns a store's next few spared uploads, in order of serial.
func Spared(r kv.Reader, store uint32, after uint64) (uploads []Entry, err error) {
	k := reading(r)
	k.eachEntry(spareKey, store, Span{after, everything.Through}, func(e Entry) bool {
		uploads = append(uploads, e)
		return len(uploads) < batch
	})
	return uploads, k.close()
}

// Condemn makes dead copies of spared uploads that have still not been committed.
func Condemn(tx kv.Txn, store uint32, uploads []Entry) error {
	k := writing(tx)
	for _, e := range uploads {
		if key := spareKey(store, e.Serial); k.has(key) {
			tx.Delete(key)
			k.bury(store, Dead{BlobName: e.BlobName, Serial: e.Serial})
		}
	}
	return k.close()
}
