package catalog

import (
	"math"
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// BlobID is wire.BlobID as a comparable value.
type BlobID struct{ Session, Number uint64 }

// IDOf converts a name from the network.
func IDOf(id *wire.BlobID) BlobID { return BlobID{id.GetSession(), id.GetNumber()} }

// Wire is the inverse of IDOf.
func (id BlobID) Wire() *wire.BlobID { return &wire.BlobID{Session: id.Session, Number: id.Number} }

// A blob usually comes from the session that numbered its inode, and then the
// session is stored as zero.
func (id BlobID) append(b []byte, ino uint64) []byte {
	return appendUints(b, id.Session^wire.RangeOf(ino), id.Number)
}

func (d *decoder) blobID(ino uint64) BlobID {
	return BlobID{Session: d.Uint() ^ wire.RangeOf(ino), Number: d.Uint()}
}

// BlobName names a blob among those of all files.
type BlobName struct {
	Ino uint64
	ID  BlobID
}

func (n BlobName) append(b []byte) []byte {
	return n.ID.append(appendUints(b, n.Ino>>32, n.Ino&math.MaxUint32), n.Ino)
}

func (d *decoder) blobName() BlobName {
	ino := d.upTo(math.MaxUint32)<<32 | d.upTo(math.MaxUint32)
	return BlobName{ino, d.blobID(ino)}
}

// Copy is one store's copy of a blob.
type Copy struct {
	Store    uint32
	Serial   uint64
	Site     int
	Damaged  bool // or missing, or unproven: it does not count, but its good blocks are of use
	Unproven bool // it was taken back, and has not been read through since
	Leaving  bool // its store is draining
}

// Good reports whether the copy is sound and will stay.
func (c Copy) Good() bool { return !c.Damaged && !c.Leaving }

// Blob is the record of one upload that a file uses.
type Blob struct {
	BlobName
	Size     uint64
	Checksum uint32
	Copies   []Copy     // no two sound ones share a store
	Inline   wire.Sites // while its bytes are in the catalog, the sites that its save reached

	born  uint64 // the version of the first layout that lists it; zero for a file's first blobs
	live  uint64 // bytes that extents use
	place uint64 // in the queue for its need
	// thinned says that it has lost a second copy at a site, and has not been settled since.
	thinned bool

	retiredUnder uint64 // the version whose deadlist has it, or zero
	payer        uint64 // of a retired blob, or zero; see pinned.go
}

// Retired reports whether only earlier versions can use the blob.
func (b *Blob) Retired() bool { return b.retiredUnder != 0 }

// Need is what a blob lacks, and names the queue that it waits in. It depends on
// the blob's record alone, so a change of mode rewrites nothing.
type Need uint8

// The needs, most pressing first.
const (
	Nothing    Need = iota
	Endangered      // at one site at most, and with fewer than two good copies
	Undestaged      // still inline
	OneSite         // two good copies, but nothing sound at the other site
	Untidy          // at both sites, with a copy to replace or to spare
	Lost            // no copy at all: only a store that comes back can help

	// Two more queues are kept in the same way.
	fragmented // files that compaction should look at
	releases   // bytes of blobs that a large cut stopped using
)

// Need returns what the blob lacks.
func (b *Blob) Need() Need {
	good := 0
	for _, c := range b.Copies {
		if c.Good() {
			good++
		}
	}
	both := b.sites() == wire.BothSites
	switch {
	case b.Inline != 0:
		return Undestaged
	case len(b.Copies) == 0:
		return Lost
	case !both && good < 2:
		return Endangered
	case !both:
		return OneSite
	case good != 2 || len(b.Copies) != 2 || b.thinned:
		return Untidy
	}
	return Nothing
}

// sites returns where the record says that the blob is whole.
func (b *Blob) sites() wire.Sites {
	sites := b.Inline
	for _, c := range b.Copies {
		if !c.Damaged {
			sites |= wire.SiteSet(c.Site)
		}
	}
	return sites
}

// covers reports whether the sound copies that pass the test are enough for a
// save that must reach the given sites.
func (k *txnContext) covers(b *Blob, sites wire.Sites, counts func(Copy) bool) bool {
	return sites.CoveredBy(k.spread(b, counts))
}

// spread counts the machines that have a sound copy which passes the test.
func (k *txnContext) spread(b *Blob, counts func(Copy) bool) (machines wire.Spread) {
	for _, c := range b.Copies {
		if !c.Damaged && counts(c) && k.store(c.Store) != nil {
			machines.Add(c.Site, k.store(c.Store).Machine())
		}
	}
	return machines
}

func anyCopy(Copy) bool { return true }

func (b *Blob) find(store uint32, serial uint64) int {
	return slices.IndexFunc(b.Copies, func(c Copy) bool { return c.Store == store && c.Serial == serial })
}

func (b *Blob) soundOn(store uint32) bool {
	return slices.ContainsFunc(b.Copies, func(c Copy) bool { return c.Store == store && !c.Damaged })
}

// Wire returns the blob as readers see it: damaged copies last, and without
// inline bytes.
func (b *Blob) Wire() *wire.Blob {
	w := &wire.Blob{Id: b.ID.Wire(), Size: b.Size, Checksum: b.Checksum}
	for _, damaged := range [...]bool{false, true} {
		for _, c := range b.Copies {
			if c.Damaged == damaged {
				w.Copies = append(w.Copies, &wire.Copy{Store: c.Store, Serial: c.Serial})
			}
		}
	}
	return w
}

func (b *Blob) append(v []byte) []byte {
	v = b.ID.append(v, b.Ino)
	v = appendUints(v, b.Size, b.Size-b.live, uint64(b.Checksum), packBits(b.Inline.Has(0), b.Inline.Has(1), b.born != 0, b.thinned))
	if b.born != 0 {
		v = appendUints(v, b.born)
	}
	v = appendUints(v, b.place, uint64(len(b.Copies)))
	for _, c := range b.Copies {
		v = appendUints(v, uint64(c.Store), c.Serial>>wire.IncarnationShift, c.Serial&(1<<wire.IncarnationShift-1),
			packBits(c.Site == 1, c.Damaged, c.Leaving, c.Unproven))
	}
	return v
}

func (d *decoder) blob(ino uint64) *Blob {
	b := &Blob{BlobName: BlobName{ino, d.blobID(ino)}, Size: d.Uint()}
	b.live = b.Size - d.Uint() // a range used twice makes live the larger, and the difference wraps
	b.Checksum = uint32(d.upTo(math.MaxUint32))
	var site0, site1, later bool
	d.bits(&site0, &site1, &later, &b.thinned)
	if later {
		b.born = d.Uint()
	}
	b.Inline = wire.Sites(packBits(site0, site1))
	b.place = d.Uint()
	b.Copies = make([]Copy, d.count())
	for i := range b.Copies {
		c := &b.Copies[i]
		c.Store = uint32(d.upTo(math.MaxUint32))
		c.Serial = d.Uint()<<wire.IncarnationShift | d.upTo(1<<wire.IncarnationShift-1)
		var second bool
		d.bits(&second, &c.Damaged, &c.Leaving, &c.Unproven)
		if second {
			c.Site = 1
		}
	}
	return b
}
