package catalog

import (
	"errors"
	"fmt"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

// Check recomputes every index, queue and counter, and reports what is wrong. It
// reads the whole catalog, in memory that follows the size of one file.
func Check(r kv.Reader) error {
	c := &checker{txnContext: reading(r), pending: make(map[BlobName]uint64), expect: make(map[byte]uint64), kept: make(map[uint64]uint64)}
	c.scanQueue(releases, everything, func(key, value []byte) bool {
		c.expect['Q']++
		return c.decode(key, value, func(d *decoder) {
			r := d.release()
			for _, u := range r.uses {
				c.pending[BlobName{r.ino, u.id}] += uint64(-u.bytes)
			}
			for _, id := range r.pages {
				c.expect['E']++
				c.checkPages(c.newFile(r.ino), c.readPage(r.ino, id), func(e Extent) { c.pending[BlobName{r.ino, e.Blob}] += e.Length })
			}
		})
	})
	c.eachFile(func(ino uint64) bool {
		c.checkFile(ino)
		return len(c.faults) < maxFaults
	})
	c.checkStores()
	c.checkKeptBytes()
	c.want.place, c.want.behind = c.totals().place, c.totals().behind
	c.require(c.want == *c.totals(), "the totals are %+v, and should be %+v", *c.totals(), c.want)

	// Every key that should exist was looked up, so equal counts leave no room for others.
	for _, kind := range []byte("EBYQIDRW") {
		var n uint64
		c.scan([]byte{kind}, 1, func(_, _ []byte) bool {
			n++
			return true
		})
		c.require(n == c.expect[kind], "there are %d keys of kind %c, and should be %d", n, kind, c.expect[kind])
	}
	return errors.Join(append(c.faults, c.err)...)
}

const maxFaults = 20

type checker struct {
	*txnContext
	pending map[BlobName]uint64 // bytes in deferred releases
	expect  map[byte]uint64     // keys, by kind
	kept    map[uint64]uint64   // bytes, by payer
	want    totals
	faults  []error
}

func (c *checker) require(ok bool, format string, args ...any) {
	if !ok && len(c.faults) < maxFaults {
		c.faults = append(c.faults, fmt.Errorf(format, args...))
	}
}

func (c *checker) requireKey(key, value []byte) {
	c.expect[key[0]]++
	got, _ := c.r.Get(key)
	c.require(string(got) == string(value), "key %c/%x has %x, and should have %x", key[0], key[1:], got, value)
}

// checkPages counts the pages below p, and visits the extents. Reading a page checks it
// against its parent.
func (c *checker) checkPages(f *file, p *page, visit func(Extent)) {
	for _, e := range p.extents {
		visit(e)
	}
	for i := range p.children {
		c.expect['E']++
		below := f.peek(p, &p.children[i])
		c.require(below.len() > 0 && below.len() <= pageLimit, "inode %d has a page of %d entries", f.ino, below.len())
		c.checkPages(f, below, visit)
	}
}

func (c *checker) checkFile(ino uint64) {
	f, _ := c.open(ino)
	if f.lodges {
		_, another := c.r.Get(headKey(ino))
		c.require(!another, "inode %d has two heads", ino)
	}
	used, reach := make(map[BlobID]uint64), make(map[BlobID]uint64)
	c.checkPages(f, f.root, func(e Extent) {
		c.require(e.Length > 0, "inode %d has an empty extent at %d", ino, e.Offset)
		used[e.Blob] += e.Length
		reach[e.Blob] = max(reach[e.Blob], e.BlobOffset+e.Length)
	})
	var blobs uint64
	var short tally
	f.eachBlob(func(b *Blob) bool {
		c.require(b.live > 0 && b.live == used[b.ID]+c.pending[b.BlobName] && reach[b.ID] <= b.Size,
			"blob %v does not match its extents", b.BlobName)
		delete(used, b.ID)
		blobs++
		short.replace(tally{}, b.condition().short)
		c.checkBlob(f, b)
		return true
	})
	c.require(len(used) == 0, "inode %d uses %d blobs that it does not have", ino, len(used))
	c.require(blobs == f.blobs && short == f.short, "inode %d: its counts of blobs are wrong", ino)
	c.checkRetired(f)
	c.want.files.replace(tally{}, f.shortAsOne())
	if f.review != 0 {
		c.requireKey(queueKey(fragmented, f.review), appendUints(newValue(12), ino))
	}
}

// checkRetired counts what is on a file's deadlists. CheckVersion shows that it is enough.
func (c *checker) checkRetired(f *file) {
	var retired uint64
	var short tally
	f.eachRetired(func(b *Blob) bool {
		c.expect['R']++
		c.kept[b.payer] += b.Size
		c.requireKey(deadlistKey(f.ino, b.retiredUnder, b.ID.Session, b.ID.Number), nil)
		c.require(b.live == 0 && f.blob(b.ID) == nil, "blob %v is retired, and is in use", b.BlobName)
		retired++
		short.replace(tally{}, b.condition().short)
		c.checkBlob(f, b)
		return true
	})
	if f.kept.retired > 0 {
		c.scan(deadlistKey(f.ino, 0), inoPrefix, func(key, _ []byte) bool {
			if page, _ := deadlisted(key); page != 0 {
				c.readPage(f.ino, page)
				c.expect['E']++
				c.expect['W']++
				retired++
			}
			return true
		})
	}
	c.require(retired == f.kept.retired && short == f.kept.short, "inode %d: its counts of what is retired are wrong", f.ino)
}

func (c *checker) checkBlob(f *file, b *Blob) {
	c.expect['B'] += packBits(b != f.first && !b.Retired())
	if b.Inline != 0 {
		c.expect['Y']++
		f.inlineBytes(b)
	}
	s := b.condition()
	c.want.bytes += b.Size * s.short.underReplicated
	c.want.inline += b.Size * s.short.undestaged
	c.want.untidy += packBits(s.need == Untidy)
	if s.need != Nothing {
		c.requireKey(queueKey(s.need, b.place), b.BlobName.append(newValue(16)))
	}
	for _, held := range b.Copies {
		c.requireKey(indexKey(held.Store, held.Serial), Entry{BlobName: b.BlobName}.encode())
		store := c.store(held.Store)
		if store == nil {
			c.broken(storeKey(held.Store))
			continue
		}
		c.require(held.Site == store.Site && (held.Leaving == store.Draining || held.Serial > store.marked) &&
			(!store.GivenUp() || store.doubts(held.Serial) || store.ReadOnly && held.Damaged), "blob %v has not learned the state of %s", b.BlobName, store.Name)
		c.require(b == f.first || f.holders.has(held.Store), "inode %d does not know that it has a copy on %s", f.ino, store.Name)
	}
	if surveyed := f.survey.sites; surveyed != 0 && !b.Retired() && f.survey == (survey{sites: surveyed, setbacks: c.trouble().setbacks}) {
		c.require(c.whole(b, surveyed) || b.live == c.pending[b.BlobName], "inode %d is taken to be whole, and blob %v is not", f.ino, b.ID)
	}
}

func (c *checker) checkKeptBytes() {
	delete(c.kept, 0)
	c.scan(kv.KeptBytesTable.Key(0), kv.PrefixLen, func(key, _ []byte) bool {
		payer := lastNumber(key)
		kept, err := KeptBytes(c.r, payer)
		c.require(err == nil && kept == c.kept[payer], "the snapshots of project %d count %d bytes, and keep %d", payer, kept, c.kept[payer])
		delete(c.kept, payer)
		return true
	})
	c.require(len(c.kept) == 0, "the snapshots of %d projects keep bytes, and count none", len(c.kept))
}

func (c *checker) checkStores() {
	t := c.trouble()
	c.eachStore(func(s *Store) {
		c.require(t.stores.has(s.ID) == s.troubled() && t.doubted[s.Site].has(s.ID) == s.InDoubt(), "the summary of the stores is wrong about %s", s.Name)
		c.requireKey(nameKey(s.Name), appendUints(newValue(4), uint64(s.ID)))
		c.eachDead(s.ID, everything, func(d Dead) bool {
			c.expect['D']++
			c.want.dead++
			c.requireKey(indexKey(s.ID, d.Serial), Entry{BlobName: d.BlobName, Place: d.Place}.encode())
			return true
		})
	})
}
