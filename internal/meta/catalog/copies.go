package catalog

import (
	"cmp"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Answered reports whether a copy's store has just answered for it. Inline bytes are given
// up only for such copies: the table of stores may not know yet that one has died.
// See journal/118-inline-bytes-wait-for-answers.md.
type Answered func(Copy) bool

// NoAnswers is for a caller that has asked no store. It keeps all inline bytes.
func NoAnswers(Copy) bool { return false }

// AddCopies records the copies that repair has made, and gives up what they
// make needless. A receipt that is of no use is passed over, and an inventory
// will find its copy. It returns how many files are no longer short of a copy.
func AddCopies(tx kv.Txn, env Env, receipts []*wire.Receipt, answered Answered) (mended int, err error) {
	k := writing(tx)
	// A file's receipts are taken together, so that it is read and written once.
	receipts = slices.SortedStableFunc(slices.Values(receipts), func(a, b *wire.Receipt) int { return cmp.Compare(a.Ino, b.Ino) })
	for len(receipts) > 0 {
		f, _ := k.open(receipts[0].Ino)
		wasShort, changed := f.shortAsOne().underReplicated > 0, false
		for ; len(receipts) > 0 && receipts[0].Ino == f.ino; receipts = receipts[1:] {
			r := receipts[0]
			if b := f.anyBlob(IDOf(r.Blob)); b != nil && b.matches(r) {
				if foreign, _ := f.isForeign(b, string(r.Digest)); foreign {
					continue // it was made from a copy that was unproven
				}
				if c, ok := k.committable(r); ok {
					f.addCopy(env, b, c, answered)
					changed = true
				}
			}
		}
		if changed {
			f.flush()
			mended += int(packBits(wasShort && f.shortAsOne().underReplicated == 0))
		}
	}
	return mended, k.close()
}

func (f *file) addCopy(env Env, b *Blob, c Copy, answered Answered) {
	f.change(b, func() {
		if f.makeRoomOn(b, c.Store) {
			b.Copies = append(b.Copies, c)
			f.index(b, c)
		}
		f.tidy(env, b, answered)
	})
}

// makeRoomOn prepares a blob for a sound copy on a store, where two would count as
// more than they are. One that is in doubt gives way. It fails if there is a better.
func (f *file) makeRoomOn(b *Blob, store uint32) (ok bool) {
	for i, c := range b.Copies {
		if c.Store == store && !c.Damaged {
			if f.available(c) {
				return false
			}
			b.Copies[i].Damaged = true
		}
	}
	return true
}

// takeBack puts a copy that was dead or unknown into its blob's record. It counts
// only after Prove, and until then forReaders decides whether it may be read.
func (f *file) takeBack(b *Blob, c Copy) {
	c.Damaged, c.Unproven = true, true
	f.change(b, func() {
		b.Copies = append(b.Copies, c)
		f.index(b, c)
		if b.Need() == OneSite { // in an outage, repair looks at each place of this queue only once
			f.tx.Delete(queueKey(OneSite, b.place))
			f.enqueue(b, OneSite)
		}
	})
	f.flush()
}

// A Reading is the outcome of a store's reading a copy from start to end.
type Reading struct {
	BlobName
	Copy   Copy
	Intact bool
	Digest string // if the store was asked for one, and is of a build that gives them
	// Foreign says that a copy which was taken back is intact, but has other bytes than the
	// blob's sound copies. Its writer uploaded both under one name, with one checksum. The
	// blob's own digest overrules this, if it has one.
	Foreign bool
}

// Prove records readings. A copy that was taken back counts from now if it is
// intact, and any copy that is not stops counting.
func Prove(tx kv.Txn, env Env, readings []Reading) error {
	k := writing(tx)
	for _, r := range readings {
		if !r.Intact {
			k.markDamaged(r.BlobName, r.Copy.Store, r.Copy.Serial)
			continue
		}
		f, b := k.openBlob(r.BlobName)
		if b == nil {
			continue
		}
		if i := b.find(r.Copy.Store, r.Copy.Serial); i >= 0 && b.Copies[i].Unproven {
			if foreign, known := f.isForeign(b, r.Digest); known {
				r.Foreign = foreign
			}
			f.change(b, func() {
				if r.Foreign {
					f.disown(b, i)
					return
				}
				sound := f.makeRoomOn(b, r.Copy.Store)
				b.Copies[i].Damaged, b.Copies[i].Unproven = !sound, false
				f.tidy(env, b, NoAnswers)
			})
			f.flush()
		}
	}
	return k.close()
}

// disown takes a foreign copy out of a blob's record. It is buried under another
// checksum, so that it is not taken for that blob again.
func (f *file) disown(b *Blob, i int) {
	other := *b
	other.Checksum = ^b.Checksum
	f.version++
	f.buryCopy(&other, b.Copies[i])
	b.Copies = slices.Delete(b.Copies, i, i+1)
}

// Tidy gives up the blobs' needless copies and inline bytes, where that is safe.
func Tidy(tx kv.Txn, env Env, names []BlobName, answered Answered) error {
	k := writing(tx)
	for _, name := range names {
		f, b := k.openBlob(name)
		if b == nil {
			continue
		}
		if _, drop := f.needless(env, b); len(drop) > 0 || b.thinned && f.settled(env.Sites, b) || f.destaged(env, b, answered) {
			f.change(b, func() { f.tidy(env, b, answered) })
			f.flush()
		}
	}
	return k.close()
}

func (f *file) tidy(env Env, b *Blob, answered Answered) {
	if f.destaged(env, b, answered) {
		f.putPedigree(b, f.pedigree(b))
		b.Inline = 0
		f.tx.Delete(inlineKey(f.ino, b.ID))
	}
	b.thinned = b.thinned && !f.settled(env.Sites, b)
	keep, drop := f.needless(env, b)
	if len(drop) > 0 {
		f.version++ // so that a reader's hold protects the copies that it knows of
		b.Copies = keep
	}
	for _, c := range drop {
		f.buryCopy(b, c)
	}
}

// destaged reports whether an inline blob is on enough stores to do without its
// bytes. One that has been at both sites stays inline while either is away:
// the site that returns would otherwise lose it by catching up.
func (f *file) destaged(env Env, b *Blob, answered Answered) bool {
	counts := func(c Copy) bool { return f.available(c) && answered(c) }
	if b.Inline == 0 || !f.covers(b, f.inlineAt(env, b), counts) {
		return false
	}
	doubled := f.doubledAt(b)
	for site := range 2 {
		if doubled.Has(site) && !f.covers(b, wire.SiteSet(site), counts) {
			return false
		}
	}
	return true
}

// trusted reports whether a copy is available, sound, and will stay.
func (k *txnContext) trusted(c Copy) bool { return c.Good() && k.available(c) }

// HasSoundCopy reports whether the catalog counts on the given copy, or would if a save
// brought its receipt.
func HasSoundCopy(r kv.Reader, name BlobName, c *wire.Copy) (bool, error) {
	k := reading(r)
	if d, ok := k.orphan(name, c.GetStore(), c.GetSerial()); ok {
		return !d.damaged, k.close()
	}
	_, b := k.openBlob(name)
	if b == nil {
		return false, k.close()
	}
	i := b.find(c.GetStore(), c.GetSerial())
	return i >= 0 && !b.Copies[i].Damaged, k.close()
}

// MarkDamaged stops counting on a copy. It stays until it has been replaced. If its
// save has yet to come, its receipt is no longer believed.
func MarkDamaged(tx kv.Txn, name BlobName, c *wire.Copy) error {
	k := writing(tx)
	k.markDamaged(name, c.GetStore(), c.GetSerial())
	return k.close()
}

func (k *txnContext) markDamaged(name BlobName, store uint32, serial uint64) {
	if d, ok := k.orphan(name, store, serial); ok {
		d.damaged = true
		k.tx.Put(deadKey(store, d.Place), d.encode())
		return
	}
	f, b := k.openBlob(name)
	if b == nil {
		return
	}
	if i := b.find(store, serial); i >= 0 && (!b.Copies[i].Damaged || b.Copies[i].Unproven) {
		f.noteReached(b.Copies[i].Site)
		f.change(b, func() { b.Copies[i].Damaged, b.Copies[i].Unproven = true, false })
		f.flush()
	}
}
