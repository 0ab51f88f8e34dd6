package catalog

import (
	"math"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Dead is a copy that no blob's record has. It waits in its store's deletion queue,
// and until it is condemned it can be taken back.
type Dead struct {
	BlobName
	Serial   uint64
	Size     uint64
	Checksum uint32
	Born     uint64 // no layout with a lower version lists it
	Version  uint64 // of the first layout that is sure not to list it
	// Orphan says that an inventory found it. It may be an upload whose save has yet
	// to come, or belong to a history that this catalog does not know.
	Orphan bool
	Place  uint64

	damaged   bool   // its store said so
	condemned uint64 // the incarnation that may have been ordered to delete it, or zero
}

func (d *Dead) encode() []byte {
	v := appendUints(d.BlobName.append(newValue(48)), d.Serial, d.Size, uint64(d.Checksum), d.Version, d.condemned, packBits(d.Orphan, d.damaged, d.Born != 0))
	if d.Born != 0 {
		v = appendUints(v, d.Born)
	}
	return v
}

func (d *decoder) dead(place uint64) Dead {
	dead := Dead{BlobName: d.blobName(), Serial: d.Uint(), Size: d.Uint(), Checksum: uint32(d.upTo(math.MaxUint32)), Place: place}
	d.uints(&dead.Version, &dead.condemned)
	var later bool
	d.bits(&dead.Orphan, &dead.damaged, &later)
	if later {
		dead.Born = d.Uint()
	}
	return dead
}

// isOf reports whether d has the bytes of b, which may be nil. The name is not
// enough: a client can upload different bytes under one name.
func (d *Dead) isOf(b *Blob) bool { return b != nil && b.Size == d.Size && b.Checksum == d.Checksum }

func (k *txnContext) bury(store uint32, d Dead) {
	d.Place = k.nextPlace()
	k.tx.Put(indexKey(store, d.Serial), Entry{BlobName: d.BlobName, Place: d.Place}.encode())
	k.tx.Put(deadKey(store, d.Place), d.encode())
	k.totals().dead++
}

// buryCopy is for a copy that layouts from the file's present version on do not have.
func (f *file) buryCopy(b *Blob, c Copy) {
	if c.Damaged && f.store(c.Store) != nil && f.store(c.Store).GivenUp() {
		f.tx.Delete(indexKey(c.Store, c.Serial)) // a read-only disk's, which nothing can delete
		return
	}
	f.bury(c.Store, Dead{BlobName: b.BlobName, Serial: c.Serial, Size: b.Size, Checksum: b.Checksum, Born: b.born, Version: f.version})
}

func (k *txnContext) dequeue(store uint32, place uint64) {
	k.tx.Delete(deadKey(store, place))
	k.totals().dead--
}

func (k *txnContext) dead(store uint32, place uint64) (dead Dead, ok bool) {
	ok = k.load(deadKey(store, place), func(d *decoder) { dead = d.dead(place) })
	return dead, ok
}

// orphan returns a copy of the named blob, if an inventory found it and no record has it.
func (k *txnContext) orphan(name BlobName, store uint32, serial uint64) (Dead, bool) {
	e, known := k.entry(store, serial)
	if !known || !e.Dead() {
		return Dead{}, false
	}
	d, ok := k.dead(store, e.Place)
	return d, ok && d.Orphan && d.BlobName == name
}

func (k *txnContext) eachDead(store uint32, span Span, visit func(Dead) bool) {
	k.scanSpan(span, func(place uint64) []byte { return deadKey(store, place) }, func(key, value []byte) bool {
		var dead Dead
		return k.decode(key, value, func(d *decoder) { dead = d.dead(lastNumber(key)) }) && visit(dead)
	})
}

// A Verdict is what should become of a dead copy.
type Verdict uint8

// The verdicts.
const (
	Keep     Verdict = iota // for now
	TakeBack                // its blob needs it
	Delete
)

// A Candidate is a dead copy, with what the catalog cannot know by itself.
type Candidate struct {
	Dead
	// InUse says that a reader may have a layout with it, or a writer its receipt.
	InUse bool
	// Others are the copies that make it needless, if its blob is alive. Before
	// Condemn, the caller takes out those that it could not have read through.
	Others []Copy
	// Witnessed says that the store made the copy while it was taking this primary's
	// orders. No history but this one can know of it.
	Witnessed bool
	// Young is as the Calendar says.
	Young bool
}

// judge is the one test for deletion. A copy may go only if nothing refers to its
// blob, or enough other copies have just answered.
func (k *txnContext) judge(sites wire.Sites, s *Store, c *Candidate) Verdict {
	f, b := k.openBlob(c.BlobName)
	alive := c.isOf(b)
	answered := func(other Copy) bool { return k.trusted(other) && slices.Contains(c.Others, other) }
	switch {
	case s.State != Up || c.Serial > s.Compared:
		// Above that serial, a receipt for a deleted copy would still be believed.
		return Keep
	case alive && f.wantsOn(sites, b, s):
		return TakeBack
	case alive && !k.covers(b, sites, answered):
		return Keep
	case c.InUse || !sites.Has(s.Site) || Kept(k.r, s.Site):
		return Keep
	case c.Orphan && !c.Witnessed && !alive && (c.Young || sites != wire.BothSites):
		// Nothing accounts for it. A site that is away may know whose it is, or an operator come to look for it.
		return Keep
	case k.canSpare(s, c.Size) && (k.behind(s.Site) || !alive && f.short.lacking[s.Site] > 0):
		// Cut off, the site would have to serve the old generation. While it is behind, which file
		// replaces which cannot be told from inodes: a new one may have taken the old one's name.
		return Keep
	}
	return Delete
}

// EachDead visits a store's deletion queue in order. Each verdict is what Condemn
// would give if the copy is not in use and all the others answer.
func EachDead(r kv.Reader, sites wire.Sites, store uint32, span Span, visit func(Candidate, Verdict) bool) (*Store, error) {
	k := reading(r)
	s := k.store(store)
	if s == nil {
		return nil, k.noStore(store)
	}
	k.eachDead(store, span, func(d Dead) bool {
		c := Candidate{Dead: d}
		if _, b := k.openBlob(d.BlobName); d.isOf(b) {
			c.Others = slices.DeleteFunc(b.Copies, func(other Copy) bool { return !k.trusted(other) || !sites.Has(other.Site) })
		}
		return visit(c, k.judge(sites, s, &c))
	})
	return s, k.close()
}

// Rejudge is EachDead's verdict on a candidate of which the caller has learned more.
func Rejudge(r kv.Reader, sites wire.Sites, store uint32, c Candidate) Verdict {
	k := reading(r)
	if s := k.store(store); s != nil {
		if verdict := k.judge(sites, s, &c); k.close() == nil {
			return verdict
		}
	}
	return Keep
}

// Condemn judges candidates, takes back those that are needed, and returns those that
// the store's present incarnation may now be ordered to delete. No receipt for those is
// believed again. An order is given once: before another, they must be judged anew.
func Condemn(tx kv.Txn, env Env, asked *Store, candidates []Candidate) (doomed []Dead, err error) {
	k := writing(tx)
	s, err := k.unchanged(asked)
	if err != nil {
		return nil, err
	}
	for _, c := range candidates {
		var queued bool
		c.Dead, queued = k.dead(s.ID, c.Place)
		if !queued {
			continue // its save has come
		}
		switch verdict := k.judge(env.Sites, s, &c); {
		case verdict == Delete:
			c.condemned = s.Incarnation
			tx.Put(deadKey(s.ID, c.Place), c.encode())
			doomed = append(doomed, c.Dead)
		case verdict == TakeBack && c.condemned == s.Incarnation:
			// An earlier order may still be on its way. Void it, and look at the disk again.
			k.alter(s, func() { s.endIncarnation(FirstSerial) })
			return nil, k.close()
		case verdict == TakeBack:
			f, b := k.openBlob(c.BlobName)
			f.takeBack(b, s.copy(c.Serial))
		}
	}
	return doomed, k.close()
}

// Deleted forgets the copies that a store has deleted on Condemn's word. It fails
// with Changed if the store may have another disk by now.
func Deleted(tx kv.Txn, asked *Store, copies []Dead) error {
	k := writing(tx)
	s, err := k.unchanged(asked)
	if err != nil {
		return err
	}
	k.alter(s, func() {
		for _, d := range copies {
			k.forget(s, d.Serial)
		}
		s.revision++ // an inventory from before the deletion would bring them back
	})
	return k.close()
}
