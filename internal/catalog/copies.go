package catalog

import (
	"cmp"
	"slices"

	"github.com/twinfs/twinfs/internal/kv"
	"github.com/twinfs/twinfs/internal/wire"
)

// An Entry is one copy in a store's index.
type Entry struct {
	BlobName
	Serial uint64
	Dead   bool
}

func (e Entry) encode() []byte { return appendUints(e.BlobName.append(newValue(16)), packBits(e.Dead)) }

// eachEntry visits the index, or the spared uploads, of one store.
func (k *books) eachEntry(keyOf func(uint32, uint64) []byte, store uint32, serials Span, visit func(Entry) bool) {
	k.scanSpan(serials, func(serial uint64) []byte { return keyOf(store, serial) }, func(key, value []byte) bool {
		e := Entry{Serial: lastNumber(key)}
		return k.decode(key, value, func(d *decoder) {
			e.BlobName = d.blobName()
			d.bits(&e.Dead)
		}) && visit(e)
	})
}

// EachEntry visits a store's index in order of serial.
func EachEntry(r kv.Reader, store uint32, after uint64, visit func(Entry) bool) error {
	k := reading(r)
	k.eachEntry(indexKey, store, Span{after, everything.Through}, visit)
	return k.close()
}

func (k *books) has(key []byte) bool {
	_, ok := k.r.Get(key)
	return ok
}

// committable returns the copy that a receipt names, if it is still sure to be
// on its store and has never been committed.
func (k *books) committable(c *wire.Copy) (Copy, bool) {
	s := k.store(c.GetStore())
	if s == nil || c.Serial>>wire.LifeShift > s.Life || s.hasLost(c.Serial) {
		return Copy{}, false
	}
	if c.Serial <= s.Floor {
		return s.copy(c.Serial), k.has(spareKey(s.ID, c.Serial))
	}
	return s.copy(c.Serial), !k.has(indexKey(s.ID, c.Serial))
}

func (s *Store) copy(serial uint64) Copy {
	return Copy{Store: s.ID, Serial: serial, Site: s.Site, Leaving: s.Draining}
}

// index enters a copy that is being committed.
func (k *books) index(b *Blob, c Copy) {
	k.tx.Put(indexKey(c.Store, c.Serial), Entry{BlobName: b.BlobName}.encode())
	if c.Serial <= k.store(c.Store).Floor {
		k.tx.Delete(spareKey(c.Store, c.Serial))
	}
}

// PrefetchCopies reads the keys that AddCopies is unlikely to find in a cache.
func PrefetchCopies(r kv.Reader, receipts []*wire.Receipt) {
	for _, receipt := range receipts {
		r.Get(headKey(receipt.Ino))
		r.Get(indexKey(receipt.Copy.GetStore(), receipt.Copy.GetSerial()))
	}
}

// PrefetchUpload reads the keys that a save of the upload will find absent. The
// upload need not have been checked.
func PrefetchUpload(r kv.Reader, u *wire.Upload) {
	receipts := u.GetReceipts()
	for _, receipt := range receipts[:min(len(receipts), 2)] {
		r.Get(indexKey(receipt.GetCopy().GetStore(), receipt.GetCopy().GetSerial()))
	}
}

// AddCopies records the copies that repair has made, and gives up those that
// they make needless. A receipt that is of no use is passed over, and the sweep
// will find its copy. It returns how many files are no longer short of a copy.
func AddCopies(tx kv.Txn, env Env, receipts []*wire.Receipt) (mended int, err error) {
	k := writing(tx)
	// A file's receipts are taken together, so that it is read and written once.
	receipts = slices.SortedStableFunc(slices.Values(receipts), func(a, b *wire.Receipt) int { return cmp.Compare(a.Ino, b.Ino) })
	for len(receipts) > 0 {
		f, _ := k.open(receipts[0].Ino)
		owed, changed := f.short.owing > 0, false
		for ; len(receipts) > 0 && receipts[0].Ino == f.ino; receipts = receipts[1:] {
			r := receipts[0]
			if b := f.blob(IDOf(r.Blob)); b != nil && b.matches(r) {
				if c, ok := k.committable(r.Copy); ok {
					f.addCopy(env, b, c)
					changed = true
				}
			}
		}
		if changed {
			f.flush()
			mended += int(packBits(owed && f.short.owing == 0))
		}
	}
	return mended, k.close()
}

func (f *file) addCopy(env Env, b *Blob, c Copy) {
	f.change(b, func() {
		f.forgetLost(b)
		if !b.soundOn(c.Store) {
			b.Copies = append(b.Copies, c)
			f.index(b, c)
		}
		f.tidy(env, b)
	})
}

// Tidy gives up the blobs' needless copies and inline bytes, where that is safe.
func Tidy(tx kv.Txn, env Env, names []BlobName) error {
	k := writing(tx)
	for _, name := range names {
		f, b := k.openBlob(name)
		if b == nil {
			continue
		}
		if _, drop := f.needless(env, b); len(drop) > 0 || f.settled(env, b) {
			f.change(b, func() { f.tidy(env, b) })
			f.flush()
		}
	}
	return k.close()
}

func (f *file) tidy(env Env, b *Blob) {
	if f.settled(env, b) {
		b.Inline = 0
		f.tx.Delete(inlineKey(f.ino, b.ID))
	}
	keep, drop := f.needless(env, b)
	if len(drop) > 0 {
		f.version++ // so that a reader's hold protects the copies that it knows of
		b.Copies = keep
	}
	for _, c := range drop {
		f.bury(c.Store, Dead{BlobName: b.BlobName, Serial: c.Serial, Version: f.version})
	}
}

// settled reports whether an inline blob is on enough stores to do without its
// bytes. One that was saved at both sites stays inline while either is away:
// the site that returns would otherwise lose it by catching up.
func (f *file) settled(env Env, b *Blob) bool {
	return b.Inline != 0 && b.covers(b.Inline|env.Sites, f.readable)
}

// needless divides a blob's copies into those to keep and those to give up. A
// copy goes only if good ones on running stores at its own site replace it, and
// a good one only while the other site is in sync and has one too.
func (f *file) needless(env Env, b *Blob) (keep, drop []Copy) {
	trusted := func(c Copy) bool { return c.Good() && f.readable(c) }
	var have [2]int
	for _, c := range b.Copies {
		have[c.Site] += int(packBits(trusted(c)))
	}
	safe := env.Sites == wire.BothSites && have[0] > 0 && have[1] > 0
	var kept wire.Sites
	for _, c := range b.Copies {
		replaced := have[c.Site] > 1 || have[c.Site] == 1 && f.withoutLost(b).sites() == wire.BothSites
		switch {
		case safe && trusted(c) && !kept.Has(c.Site):
			kept |= wire.SiteSet(c.Site)
			keep = append(keep, c)
		case safe || !c.Good() && replaced:
			drop = append(drop, c)
		default:
			keep = append(keep, c)
		}
	}
	return keep, drop
}

// forgetLost takes the copies that their stores have lost out of a blob's record.
func (f *file) forgetLost(b *Blob) {
	b.Copies = slices.DeleteFunc(b.Copies, func(c Copy) bool {
		lost := f.lost(c)
		if lost {
			f.tx.Delete(indexKey(c.Store, c.Serial))
		}
		return lost
	})
}

// HasSoundCopy reports whether the catalog counts on the given copy.
func HasSoundCopy(r kv.Reader, name BlobName, c *wire.Copy) (bool, error) {
	f, b := reading(r).openBlob(name)
	if b == nil {
		return false, f.close()
	}
	i := b.find(c.GetStore(), c.GetSerial())
	return i >= 0 && !b.Copies[i].Damaged, f.close()
}

// MarkDamaged stops counting on a copy. It stays until it has been replaced.
func MarkDamaged(tx kv.Txn, name BlobName, c *wire.Copy) error {
	f, b := writing(tx).openBlob(name)
	if b == nil {
		return f.close()
	}
	if i := b.find(c.GetStore(), c.GetSerial()); i >= 0 && !b.Copies[i].Damaged {
		f.change(b, func() { b.Copies[i].Damaged = true })
		f.flush()
	}
	return f.close()
}

// Survey takes a bounded step through a store's index, and tells each blob that
// its copy there is lost, or is leaving, or is staying after all.
func Survey(tx kv.Txn, id uint32) (*Store, error) {
	return changeStore(tx, id, func(k *books, s *Store) {
		var entries []Entry
		k.eachEntry(indexKey, id, s.survey, func(e Entry) bool {
			entries = append(entries, e)
			return len(entries) < batch
		})
		for _, e := range entries {
			if !e.Dead {
				k.surveyCopy(s, e)
			}
		}
		if len(entries) == batch {
			s.survey.After = entries[batch-1].Serial
		} else if k.forgetLostSpares(s) {
			s.survey = Span{}
		}
	})
}

func (k *books) surveyCopy(s *Store, e Entry) {
	f, b := k.openBlob(e.BlobName)
	if b == nil || b.find(s.ID, e.Serial) < 0 {
		if k.has(indexKey(s.ID, e.Serial)) { // else it went with another copy of its blob
			k.broken(indexKey(s.ID, e.Serial))
		}
		return
	}
	c := &b.Copies[b.find(s.ID, e.Serial)]
	if c.Leaving != s.Draining || s.hasLost(e.Serial) {
		f.change(b, func() {
			c.Leaving = s.Draining
			f.forgetLost(b)
		})
		f.flush()
	}
}

func (k *books) forgetLostSpares(s *Store) (done bool) {
	var lost []uint64
	k.eachEntry(spareKey, s.ID, everything, func(e Entry) bool {
		if s.hasLost(e.Serial) {
			lost = append(lost, e.Serial)
		}
		return len(lost) < batch
	})
	for _, serial := range lost {
		k.tx.Delete(spareKey(s.ID, serial))
	}
	return len(lost) < batch
}
