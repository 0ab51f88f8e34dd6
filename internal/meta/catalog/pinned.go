package catalog

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

// Snapshots keep a file's contents as earlier versions (versions.go), with two differences.
//
// Snapshots are deleted in any order. So dropping a version from the middle is followed by a sifting, which
// judges each item of the deadlists from that version to the next by the versions that are left.
//
// A snapshot's version has a payer, which is a project. A blob counts against the payer from the moment
// that it is retired, whether by a save or by compaction, until no such version can use it.

// A versionMark is what a version says of the pages and blobs that it may use.
type versionMark struct {
	number  uint64
	version uint64 // of its layout: it uses no blob that was born later
	place   uint64 // it uses no page with a higher number
	payer   uint64 // zero unless it is a snapshot's
}

// version reads a version. One that does not record its place may use any page, unless its root is its only one.
func (d *decoder) version(ino uint64) (m versionMark, root *page) {
	m.version, root = d.Uint(), d.page(ino)
	if d.More() {
		d.uints(&m.place, &m.payer)
	} else if root != nil && root.level > 0 {
		m.place = infinity
	}
	return m, root
}

// versionMarks are all of one file's, oldest first.
type versionMarks []versionMark

func (f *file) versionMarks() (marks versionMarks) {
	f.scan(versionKey(f.ino, 0), inoPrefix, func(key, value []byte) bool {
		return f.decode(key, value, func(d *decoder) {
			m, _ := d.version(f.ino)
			m.number = lastNumber(key)
			marks = append(marks, m)
		})
	})
	return marks
}

// upTo sums up the versions that are numbered no higher than number.
func (marks versionMarks) upTo(number uint64) (s sharing) {
	for _, m := range marks {
		if m.number > number {
			break
		}
		s.add(m)
	}
	return s
}

// sharing says which pages and blobs some versions may use.
type sharing struct {
	newest  uint64 // the number of the last of the versions; zero if there is none
	version uint64 // of its layout: no blob that was born later is in any version
	place   uint64 // no page with a higher number is in any version

	payer, paidVersion uint64 // those of the last version that has a payer
}

func (s *sharing) add(m versionMark) {
	s.newest, s.version, s.place = m.number, m.version, max(s.place, m.place)
	if m.payer != 0 {
		s.payer, s.paidVersion = m.payer, m.version
	}
}

func (s *sharing) hasPage(id uint64) bool { return s.newest != 0 && id <= s.place }

func (s *sharing) hasBlob(b *Blob) bool { return s.newest != 0 && b.born <= s.version }

func (s *sharing) payerOf(b *Blob) uint64 {
	if b.born > s.paidVersion {
		return 0
	}
	return s.payer
}

// Pin keeps a file's present contents as a snapshot's version. The number is higher than any that the file has had.
func Pin(tx kv.Txn, ino, number, payer uint64, c Contents) error {
	f := writing(tx).openContents(ino, c)
	if f.err == nil {
		f.keep(number, payer, f.asVersion())
		f.flush()
	}
	return f.close()
}

// Empty gives up the present contents of a file that only its versions keep in being.
func Empty(tx kv.Txn, ino uint64, c *Contents) error {
	f := writing(tx).openContents(ino, *c)
	if c.Stored > 0 && f.err == nil {
		f.splice(0, infinity)
		f.version++
		f.releaseOrDefer(f.uses)
		f.flush()
	}
	*c = Contents{Generation: c.Generation}
	return f.close()
}

// KeptBytes returns the size of the retired blobs that count against a payer.
func KeptBytes(r kv.Reader, payer uint64) (kept uint64, err error) {
	k := reading(r)
	k.load(kv.KeptBytesTable.Key(payer), func(d *decoder) { kept = d.Uint() })
	return kept, k.close()
}

// chargeTo has a blob count against another payer, or with zero against none. The caller puts the blob.
func (f *file) chargeTo(b *Blob, payer uint64) {
	if b.payer != payer {
		f.addKeptBytes(b.payer, -b.Size)
		f.addKeptBytes(payer, b.Size)
		b.payer = payer
	}
}

func (f *file) addKeptBytes(payer, difference uint64) {
	if payer == 0 {
		return
	}
	key := kv.KeptBytesTable.Key(payer)
	err := kv.Add(f.tx, func(tx kv.Txn) error {
		kept, err := KeptBytes(tx, payer)
		if kept += difference; kept == 0 {
			tx.Delete(key)
		} else {
			tx.Put(key, appendUints(newValue(10), kept))
		}
		return err
	})
	if err != nil {
		f.broken(key)
	}
}

// maxRecounted bounds the blobs that are read to put the count of waste right. That count is allowed to be wrong.
const maxRecounted = 1024

// dropFromAnywhere follows the deletion of a version's key, if older versions are left or the version had a payer.
func (f *file) dropFromAnywhere(dropped versionMark) {
	marks, before := f.versionMarks(), f.kept.sharing
	f.kept.sharing = marks.upTo(infinity)
	f.kept.place = min(f.kept.place, before.place)
	switch w := f.waste(); {
	case f.kept.newest == before.newest || w.unshared == w.all:
	case f.kept.newest == 0:
		f.alterWaste(func(w *waste) { w.unshared = w.all })
	case f.blobs <= maxRecounted:
		var unshared uint64
		f.eachBlob(func(b *Blob) bool {
			unshared += b.wasted() * packBits(!f.sharesBlob(b))
			return true
		})
		f.alterWaste(func(w *waste) { w.unshared = unshared })
	}
	end := uint64(infinity)
	takesOver := func(m versionMark) bool { return m.number > dropped.number && (m.payer != 0 || dropped.payer == 0) }
	if next := slices.IndexFunc(marks, takesOver); next >= 0 {
		end = marks[next].number
	}
	f.deferSifting(sifting{deadlistKey(f.ino, dropped.number)[inoPrefix:], end})
}

// A sifting is a part of a file's deadlists that has yet to be judged.
type sifting struct {
	from []byte // the first key, without its inode
	end  uint64 // the version at whose deadlist it stops
}

func (f *file) deferSifting(s sifting) {
	if f.kept.retired > 0 {
		f.tx.Put(queueKey(releases, f.nextPlace()), release{ino: f.ino, sifting: s}.encode())
	}
}

// sift does a bounded part of a sifting, and queues the rest.
func (f *file) sift(s sifting) {
	var keys [][]byte
	f.r.Scan(append(inoKey('W', f.ino), s.from...), deadlistKey(f.ino, s.end), func(key, _ []byte) bool {
		keys = append(keys, bytes.Clone(key))
		return len(keys) <= batch
	})
	if len(keys) > batch {
		f.deferSifting(sifting{keys[batch][inoPrefix:], s.end})
		keys = keys[:batch]
	}
	marks := f.versionMarks()
	f.version++ // as in sweep
	for _, key := range keys {
		left := marks.upTo(binary.BigEndian.Uint64(key[inoPrefix:]))
		f.judgeRetired(key, &left)
	}
}

// judgeRetired frees what a key of a deadlist names, unless the versions that are left from before its retirement may use it.
func (f *file) judgeRetired(key []byte, left *sharing) {
	page, id := deadlisted(key)
	if page != 0 {
		if !left.hasPage(page) {
			f.tx.Delete(pageKey(f.ino, page))
			f.tx.Delete(key)
			f.kept.retired--
		}
		return
	}
	switch b := f.anyBlob(id); {
	case b == nil || !b.Retired():
		f.broken(key)
	case !left.hasBlob(b):
		f.remove(b)
	case b.payer != left.payerOf(b):
		f.chargeTo(b, left.payerOf(b))
		f.put(b)
	}
}
