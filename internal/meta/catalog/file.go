package catalog

import (
	"encoding/binary"

	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// head is all that the catalog has of a file that was written once. lodging.go says where it is kept.
type head struct {
	version uint64     // of its layout; at least the number of the record that last saved it
	savedAt wire.Sites // the sites that its last save was meant for, and see noteReached
	blobs   uint64
	churn   uint64   // blobs added since compaction last looked at it
	review  uint64   // its place in the queue of fragmented files, or zero
	short   tally    // of its blobs
	holders storeSet // every store that has had a copy of a blob other than first
	survey  survey
	kept    versionsHead
	first   *Blob // one of its blobs, or nil
	root    *page // of its extents

	firstPedigree *pedigree // nil if first has none, or has that under a key of its own
}

func (h *head) encode(ino uint64) []byte {
	plain := h.churn == 0 && h.review == 0 && h.short == tally{} && len(h.holders) == 0 && h.survey == survey{}
	v := appendUints(newValue(102+10*h.root.len()), h.version, h.blobs,
		packBits(h.savedAt.Has(0), h.savedAt.Has(1), plain, h.first != nil, h.kept != versionsHead{}, h.kept.payer != 0, h.firstPedigree != nil))
	if !plain {
		v = h.short.append(appendUints(v, h.churn, h.review))
		v = appendString(appendUints(v, uint64(h.survey.sites), h.survey.setbacks, h.survey.token), string(h.holders))
	}
	if h.kept != (versionsHead{}) {
		v = h.kept.append(v)
	}
	if h.kept.payer != 0 {
		v = appendUints(v, h.kept.payer, h.kept.paidVersion)
	}
	if h.first != nil {
		v = h.first.append(v)
	}
	if h.firstPedigree != nil {
		v = h.firstPedigree.append(v)
	}
	return h.root.append(v, ino)
}

// headWithVersion returns an encoded head with another version, which is its first field.
func headWithVersion(head []byte, version uint64) []byte {
	_, n := binary.Uvarint(head[1:])
	return append(appendUints(newValue(len(head)+2), version), head[1+n:]...)
}

func (d *decoder) head(ino uint64) (h head) {
	var site0, site1, plain, hasBlob, hasKept, hasPayer, hasPedigree bool
	d.uints(&h.version, &h.blobs)
	d.bits(&site0, &site1, &plain, &hasBlob, &hasKept, &hasPayer, &hasPedigree)
	h.savedAt = wire.Sites(packBits(site0, site1))
	if !plain {
		d.uints(&h.churn, &h.review)
		h.short = d.tally()
		h.survey = survey{wire.Sites(d.upTo(uint64(wire.BothSites))), d.Uint(), d.Uint()}
		h.holders = d.Bytes()
	}
	if hasKept {
		h.kept = d.kept()
	}
	if hasPayer {
		d.uints(&h.kept.payer, &h.kept.paidVersion)
	}
	if hasBlob {
		h.first = d.blob(ino)
	}
	if hasPedigree {
		if h.firstPedigree = new(d.pedigree()); !hasBlob {
			d.Fail()
		}
	}
	h.root = d.page(ino)
	return h
}

// shortAsOne is what the file counts for in the totals, its earlier versions included.
func (h *head) shortAsOne() tally {
	all := h.short
	all.replace(tally{}, h.kept.short)
	return all.asOne()
}

// file is one inode's part of the catalog, open for one call.
type file struct {
	*txnContext
	head
	ino     uint64
	lodges  bool  // its head does, with its inode
	counted tally // what the totals have for it
	// numberedLater leaves the file's version, its blob's place in a queue, and so its head, to saving.finish.
	numberedLater bool
	hadPages      bool // below its root, when asVersion was called

	// During change, the blob that is being changed, and what the tallies still have for it.
	changing *Blob
	wasShort tally

	// What splice has done and flush has yet to write.
	freed    []uint64 // pages that are empty
	detached []uint64 // subtrees that were cut out unread
	emptied  int      // pages that a cut covered whole
	split    bool     // some page was
	uses     []use
	useOf    map[BlobID]int // indexes into uses, once there are many
}

// use is a change in how many bytes of a blob the file uses.
type use struct {
	id    BlobID
	bytes int64
}

func (k *txnContext) newFile(ino uint64) *file {
	return &file{txnContext: k, ino: ino, head: head{root: new(page)}}
}

// open returns a file, and whether the catalog has it.
func (k *txnContext) open(ino uint64) (*file, bool) {
	var h head
	key, value, lodges := k.storedHead(ino)
	if value == nil || !k.decode(key, value, func(d *decoder) { h = d.head(ino) }) {
		return k.newFile(ino), false
	}
	return &file{txnContext: k, ino: ino, head: h, lodges: lodges, counted: h.shortAsOne()}, true
}

// openContents is open for a caller that has the inode.
func (k *txnContext) openContents(ino uint64, c Contents) *file {
	if c.Generation == 0 {
		return k.newFile(ino)
	}
	f, ok := k.open(ino)
	if !ok {
		k.broken(headKey(ino))
	}
	return f
}

// openBlob returns a blob and its file. The blob is nil if it is dead.
func (k *txnContext) openBlob(name BlobName) (*file, *Blob) {
	f, _ := k.open(name.Ino)
	return f, f.anyBlob(name.ID)
}

// flush writes the head and the changed pages, and brings the totals up to date.
func (f *file) flush() {
	f.flushPages()
	if !f.numberedLater {
		f.putHead(f.tx)
	}
	f.recount()
}

func (f *file) recount() {
	if now := f.shortAsOne(); now != f.counted {
		f.counters().files.replace(f.counted, now)
		f.counted = now
	}
}

func (f *file) findUse(id BlobID) (int, bool) {
	if f.useOf != nil {
		i, ok := f.useOf[id]
		return i, ok
	}
	for i, u := range f.uses {
		if u.id == id {
			return i, true
		}
	}
	return 0, false
}

func (f *file) use(id BlobID, bytes int64) {
	if i, ok := f.findUse(id); ok {
		f.uses[i].bytes += bytes
		return
	}
	const few = 8
	if len(f.uses) == few {
		f.useOf = make(map[BlobID]int)
		for i, u := range f.uses {
			f.useOf[u.id] = i
		}
	}
	if f.useOf != nil {
		f.useOf[id] = len(f.uses)
	}
	f.uses = append(f.uses, use{id, bytes})
}

// liveAfter returns how much of b the file uses once the splices take effect.
func (f *file) liveAfter(b *Blob) uint64 {
	if i, ok := f.findUse(b.ID); ok {
		return b.live + uint64(f.uses[i].bytes)
	}
	return b.live
}

// blob returns one of the file's blobs, or nil.
func (f *file) blob(id BlobID) (b *Blob) {
	if f.first != nil && f.first.ID == id {
		return f.first
	}
	if f.keyedBlobs() && f.load(blobKey(f.ino, id), func(d *decoder) { b = d.blob(f.ino) }) {
		return b
	}
	return nil
}

func (f *file) keyedBlobs() bool { return f.blobs > 1 || f.blobs == 1 && f.first == nil }

func (f *file) eachBlob(visit func(*Blob) bool) {
	if f.first != nil && !visit(f.first) || !f.keyedBlobs() {
		return
	}
	f.scan(blobKey(f.ino, BlobID{}), inoPrefix, func(key, value []byte) bool {
		var b *Blob
		return f.decode(key, value, func(d *decoder) { b = d.blob(f.ino) }) && visit(b)
	})
}

// add enters a new blob, whose bytes are given if it is inline.
func (f *file) add(b *Blob, inline []byte) {
	if f.first == nil {
		f.first = b
	}
	f.blobs++
	if f.blobs > 1 {
		f.churn++
	}
	for _, c := range b.Copies {
		f.index(b, c)
	}
	if b.Inline != 0 {
		f.tx.Put(inlineKey(f.ino, b.ID), inline)
	}
	f.recountWaste(b, 0)
	f.requeue(b, condition{}, b.condition())
	f.checkSurvey(b)
	f.put(b)
}

// change runs do, which alters a blob's copies, and keeps the queues in step.
func (f *file) change(b *Blob, do func()) {
	before := b.condition()
	f.changing, f.wasShort = b, before.short
	do()
	f.changing = nil
	f.requeue(b, before, b.condition())
	f.checkSurvey(b)
	f.put(b)
}

func (f *file) put(b *Blob) {
	if b == f.first {
		return
	}
	for _, c := range b.Copies {
		f.holders = f.holders.with(c.Store, true)
	}
	if b.Retired() {
		f.tx.Put(retiredKey(f.ino, b.ID), b.encodeRetired())
	} else {
		f.tx.Put(blobKey(f.ino, b.ID), b.append(newValue(48)))
	}
}

// remove ends a blob that layouts from the present version on do not have. Inline
// bytes go at once, since readers got them with the layout.
func (f *file) remove(b *Blob) {
	f.requeue(b, b.condition(), condition{})
	for _, c := range b.Copies {
		f.buryCopy(b, c)
	}
	if b.Inline != 0 {
		f.tx.Delete(inlineKey(f.ino, b.ID))
	} else if !f.headHasPedigreeOf(b) {
		f.tx.Delete(pedigreeKey(f.ino, b.ID))
	}
	f.unlist(b)
}

// unlist takes a blob's record out of the place where it is.
func (f *file) unlist(b *Blob) {
	if b.Retired() {
		f.tx.Delete(retiredKey(f.ino, b.ID))
		f.tx.Delete(deadlistKey(f.ino, b.retiredUnder, b.ID.Session, b.ID.Number))
		f.kept.retired--
		f.chargeTo(b, 0)
		return
	}
	if f.blobs == 0 {
		invariant.Panicf("inode %d is losing blob %v, and counts none", f.ino, b.ID)
	}
	f.blobs--
	if b == f.first {
		f.first, f.firstPedigree = nil, nil
	} else {
		f.tx.Delete(blobKey(f.ino, b.ID))
	}
}

// release applies falls in use to the blobs, and ends those that nothing uses.
func (f *file) release(uses []use) {
	for _, u := range uses {
		b := f.blob(u.id)
		if b == nil {
			continue // the file is being dropped
		}
		// The count decides when the blob's copies are deleted.
		if int64(b.live)+int64(u.bytes) < 0 {
			invariant.Panicf("inode %d gives up %d bytes of blob %v, of which it counts %d as used", f.ino, -u.bytes, b.ID, b.live)
		}
		wasted := b.wasted()
		b.live += uint64(u.bytes)
		f.recountWaste(b, wasted)
		switch {
		case b.live == 0 && f.sharesBlob(b):
			f.retire(b)
		case b.live == 0:
			f.remove(b)
		default:
			f.put(b)
			if wasted == 0 && b.mostlyDead() {
				f.askForReview()
			}
		}
	}
}

func (f *file) inlineBytes(b *Blob) []byte {
	key := inlineKey(f.ino, b.ID)
	data, _ := f.r.Get(key)
	if uint64(len(data)) != b.Size {
		f.broken(key)
	}
	return data
}
