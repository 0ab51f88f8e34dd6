package catalog

import (
	"crypto/sha256"
	"math"
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A pedigree tells a blob's real copies from any that its writer uploaded with the same name, size and
// checksum, and other bytes. A lodging head has that of its first blob, and any other has a key of its own.
// The blobs of release 0.1.0 have none, and nor do merged ones, whose names no client can use.
type pedigree struct {
	digest string // of one kind; see wire.SameDigest
	// former are the last copies that counted until their stores were given up.
	former []copyName
}

type copyName struct {
	store  uint32
	serial uint64
}

const maxFormer = 8

func pedigreeKey(ino uint64, id BlobID) []byte { return inoKey('H', ino, id.Session, id.Number) }

func (p *pedigree) append(v []byte) []byte {
	v = appendUints(appendString(v, p.digest), uint64(len(p.former)))
	for _, c := range p.former {
		v = appendUints(v, uint64(c.store), c.serial)
	}
	return v
}

func (d *decoder) pedigree() (p pedigree) {
	p.digest = string(d.Bytes())
	for range d.count() {
		p.former = append(p.former, copyName{uint32(d.upTo(math.MaxUint32)), d.Uint()})
	}
	return p
}

func (f *file) headHasPedigreeOf(b *Blob) bool { return f.firstPedigree != nil && f.first.ID == b.ID }

// putPedigree may leave the writing to flush.
func (f *file) putPedigree(b *Blob, p pedigree) {
	if f.headHasPedigreeOf(b) || f.lodges && f.first != nil && f.first.ID == b.ID {
		f.firstPedigree = &p
	} else {
		f.putPedigreeApart(b, p)
	}
}

func (f *file) putPedigreeApart(b *Blob, p pedigree) {
	f.tx.Put(pedigreeKey(f.ino, b.ID), p.append(newValue(40)))
}

// pedigree has no digest if none is known.
func (f *file) pedigree(b *Blob) (p pedigree) {
	if b.Inline != 0 {
		sum := sha256.Sum256(f.inlineBytes(b))
		return pedigree{digest: string(sum[:])}
	}
	if f.headHasPedigreeOf(b) {
		return *f.firstPedigree
	}
	f.load(pedigreeKey(f.ino, b.ID), func(d *decoder) { p = d.pedigree() })
	return p
}

// isForeign judges a copy by its digest.
func (f *file) isForeign(b *Blob, digest string) (foreign, known bool) {
	if digest == "" {
		return false, false
	}
	same, known := wire.SameDigest(f.pedigree(b).digest, digest)
	return known && !same, known
}

// noteFormer lets a real copy be read as soon as it is taken back, which is all that a read-only disk can offer.
func (f *file) noteFormer(b *Blob, c Copy) {
	if b.Inline != 0 || c.Unproven {
		return
	}
	if p := f.pedigree(b); p.digest != "" {
		p.former = append(p.former[max(len(p.former)+1-maxFormer, 0):], copyName{c.Store, c.Serial})
		f.putPedigree(b, p)
	}
}

// forReaders returns a blob without the copies that may yet prove foreign. A reader could not tell.
func (f *file) forReaders(b *Blob) *Blob {
	if !slices.ContainsFunc(b.Copies, func(c Copy) bool { return c.Unproven }) {
		return b
	}
	p, vouched := f.pedigree(b), *b
	vouched.Copies = slices.DeleteFunc(slices.Clone(b.Copies), func(c Copy) bool {
		return c.Unproven && p.digest != "" && !slices.Contains(p.former, copyName{c.Store, c.Serial})
	})
	return &vouched
}
