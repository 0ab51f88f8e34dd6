package catalog

import (
	"encoding/binary"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An earlier version of a file is a copy of the root of its tree of extents, so keeping one costs
// one key whatever the file's size. From then on the tree is copied on write, as in ZFS: a page or
// a blob that is older than the newest version may be shared with it, so when the file stops using
// one it is retired, not freed. It goes on that version's deadlist, and is freed once no version is left
// from between its birth and its retirement.
//
// Repair treats a retired blob like any other. But it has a table and a tally of its own, so that
// the state of an old version never holds up a save, nor changes where the file is said to be.
// See journal/113-earlier-versions.md.

// A revert rewrites a version's extents in one transaction, so these bound it as a save's limits do.
const (
	maxRevertExtents = MaxEdits / 4
	maxRevertBlobs   = MaxUploads
)

// versionsHead is what a file's head says of its earlier versions. Most files have the zero value.
type versionsHead struct {
	sharing
	retired uint64 // pages and blobs on the deadlists
	short   tally  // of the retired blobs
}

func (k *versionsHead) append(v []byte) []byte {
	return k.short.append(appendUints(v, k.newest, k.version, k.place, k.retired))
}

func (d *decoder) kept() (k versionsHead) {
	d.uints(&k.newest, &k.version, &k.place, &k.retired)
	k.short = d.tally()
	return k
}

func versionKey(ino, number uint64) []byte    { return inoKey('V', ino, number) }
func retiredKey(ino uint64, id BlobID) []byte { return inoKey('R', ino, id.Session, id.Number) }

// A deadlist has a page's number, or the two numbers of a blob's name.
func deadlistKey(ino, version uint64, item ...uint64) []byte {
	return appendFixed(inoKey('W', ino, version), item)
}

const deadlistPrefix = inoPrefix + 8

// deadlisted returns what a key of a deadlist names. The page is zero for a blob.
func deadlisted(key []byte) (page uint64, blob BlobID) {
	if len(key) < deadlistPrefix+16 {
		return lastNumber(key), BlobID{}
	}
	return 0, BlobID{binary.BigEndian.Uint64(key[deadlistPrefix:]), lastNumber(key)}
}

// asVersion encodes the file as it is. It must come before any splice.
func (f *file) asVersion() []byte {
	f.hadPages = f.root.level > 0
	return f.root.append(appendUints(newValue(16+10*f.root.len()), f.version), f.ino)
}

// keep stores what asVersion returned. It must come before the layout's version rises.
func (f *file) keep(number, payer uint64, value []byte) {
	m := versionMark{number: number, version: f.version, payer: payer}
	if f.hadPages { // otherwise the totals, which most changes write, need not be read
		m.place = f.totals().place
	}
	if payer != 0 || f.hadPages {
		value = appendUints(value, m.place, m.payer)
	}
	f.tx.Put(versionKey(f.ino, number), value)
	f.kept.add(m)
	f.alterWaste(func(w *waste) { w.unshared = 0 })
}

func (f *file) sharesPage(id uint64) bool { return f.kept.hasPage(id) }

func (f *file) sharesBlob(b *Blob) bool { return f.kept.hasBlob(b) }

// freePage is for a stored page that the newest generation no longer has.
func (f *file) freePage(id uint64) {
	if !f.sharesPage(id) {
		f.tx.Delete(pageKey(f.ino, id))
		return
	}
	f.tx.Put(deadlistKey(f.ino, f.kept.newest, id), nil)
	f.kept.retired++
}

// retire is for a blob that the newest generation no longer uses, and a version may.
func (f *file) retire(b *Blob) {
	if f.headHasPedigreeOf(b) {
		f.putPedigreeApart(b, *f.firstPedigree)
	}
	f.unlist(b)
	b.retiredUnder = f.kept.newest
	f.chargeTo(b, f.kept.payerOf(b))
	f.short.replace(b.condition().short, tally{})
	f.kept.short.replace(tally{}, b.condition().short)
	f.kept.retired++
	f.tx.Put(deadlistKey(f.ino, b.retiredUnder, b.ID.Session, b.ID.Number), nil)
	f.put(b)
}

// revive undoes retire. The caller gives the blob its count of live bytes, and puts it.
func (f *file) revive(b *Blob) {
	f.unlist(b)
	b.retiredUnder = 0
	f.kept.short.replace(b.condition().short, tally{})
	f.short.replace(tally{}, b.condition().short)
	f.blobs++
	f.churn++
}

func (b *Blob) encodeRetired() []byte {
	v := b.append(appendUints(newValue(56), b.retiredUnder))
	if b.payer != 0 {
		v = appendUints(v, b.payer)
	}
	return v
}

func (d *decoder) retiredBlob(ino uint64) *Blob {
	under := d.Uint()
	b := d.blob(ino)
	if b.retiredUnder = under; under == 0 {
		d.Fail()
	}
	if d.More() {
		b.payer = d.Uint()
	}
	return b
}

// anyBlob is blob, for the retired ones too.
func (f *file) anyBlob(id BlobID) (b *Blob) {
	if b = f.blob(id); b != nil || f.kept.retired == 0 {
		return b
	}
	if f.load(retiredKey(f.ino, id), func(d *decoder) { b = d.retiredBlob(f.ino) }) {
		return b
	}
	return nil
}

func (f *file) eachRetired(visit func(*Blob) bool) {
	if f.kept.retired == 0 {
		return
	}
	f.scan(retiredKey(f.ino, BlobID{}), inoPrefix, func(key, value []byte) bool {
		var b *Blob
		return f.decode(key, value, func(d *decoder) { b = d.retiredBlob(f.ino) }) && visit(b)
	})
}

// earlier returns one of the file's versions, only to be read, or fails with Gone.
func (f *file) earlier(number uint64) (*file, error) {
	old := &file{txnContext: f.txnContext, head: f.head, ino: f.ino}
	var m versionMark
	if !f.load(versionKey(f.ino, number), func(d *decoder) { m, old.root = d.version(f.ino) }) && f.err == nil {
		return nil, wire.Errorf(wire.Gone, "that version is no longer kept")
	}
	old.version = m.version
	return old, f.err
}

// VersionLayout is Layout for an earlier version.
func VersionLayout(r kv.Reader, env Env, ino, number, from uint64) (*wire.Layout, error) {
	f, _ := reading(peekingStores{r}).open(ino)
	old, err := f.earlier(number)
	if err != nil {
		return nil, err
	}
	layout, err := old.layout(f.sitesOfAllVersions(env), from, roomFrom(from))
	if err != nil || wire.Sites(layout.Sites) == wire.BothSites || from != 0 || layout.MoreFrom != 0 {
		return layout, err
	}
	// All its blobs are known, so it need not share the marks of the file's other versions.
	old.short.undestaged += f.kept.short.undestaged
	sites := old.recordedAt(env)
	for _, listed := range layout.Blobs {
		if b := f.anyBlob(IDOf(listed.Id)); b.Inline == 0 {
			sites &= f.asKnown(b).sites()
		}
	}
	layout.Sites |= uint32(sites)
	return layout, f.close()
}

func (f *file) sitesOfAllVersions(env Env) wire.Sites {
	sites := f.sites(env)
	for site, doubted := range f.trouble().doubted {
		if f.kept.short.lacking[site] > 0 || f.mayUse(doubted) || f.kept.short.undestaged > 0 && !env.Sites.Has(site) {
			sites &^= wire.SiteSet(site)
		}
	}
	return sites
}

// Revert makes an earlier version, whose summary is old, the file's next generation. No
// bytes are copied. Like a save, it keeps the generation that it replaces if env says so.
func Revert(tx kv.Txn, env Env, ino, number uint64, old Contents, c *Contents) error {
	f := writing(tx).openContents(ino, *c)
	extents, blobs, err := f.readVersion(number)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(blobs, func(b *Blob) bool { return !f.whole(b, env.Sites) }) && f.err == nil {
		return wire.Errorf(wire.NeedsRepair, "that version is short of a copy")
	}
	if env.KeepAs != 0 {
		f.keep(env.KeepAs, 0, f.asVersion())
	}
	f.splice(0, infinity)
	for _, e := range extents {
		f.splice(e.Offset, e.end(), e)
	}
	f.beginGeneration(env)
	// Rises in use cannot be deferred, as falls can.
	for _, b := range blobs {
		if b.Retired() {
			f.revive(b)
		}
		i, _ := f.findUse(b.ID)
		wasted := b.wasted()
		b.live, f.uses[i].bytes = f.liveAfter(b), 0
		f.recountWaste(b, wasted)
		f.checkSurvey(b)
		f.put(b)
	}
	var falls []use
	for _, u := range f.uses {
		if u.bytes != 0 {
			falls = append(falls, u)
		}
	}
	f.releaseOrDefer(falls)
	f.noteReplaced(env.Sites, blobs)
	f.flush()
	if err := f.close(); err != nil {
		return err
	}
	*c = Contents{Size: old.Size, Stored: old.Stored, Generation: max(c.Generation+1, env.LeastGeneration)}
	return nil
}

// VersionShortfalls is Shortfalls for an earlier version, which Revert would refuse to put back.
func VersionShortfalls(r kv.Reader, ino, number uint64, sites wire.Sites, limit int) (backlog []QueueEntry, err error) {
	f, _ := reading(r).open(ino)
	_, blobs, err := f.readVersion(number)
	if err != nil {
		return nil, err
	}
	for _, b := range blobs {
		if len(backlog) < limit && !f.whole(b, sites) {
			backlog = append(backlog, f.entry(b))
		}
	}
	return backlog, f.close()
}

// readVersion returns a version's extents and blobs, if they are few enough for one transaction.
func (f *file) readVersion(number uint64) (extents []Extent, blobs []*Blob, err error) {
	old, err := f.earlier(number)
	if err != nil {
		return nil, nil, err
	}
	seen := map[BlobID]bool{}
	old.eachExtent(0, func(e Extent) bool {
		if extents = append(extents, e); !seen[e.Blob] {
			seen[e.Blob], blobs = true, append(blobs, f.anyBlob(e.Blob))
		}
		return len(extents) <= maxRevertExtents && len(blobs) <= maxRevertBlobs
	})
	if len(extents) > maxRevertExtents || len(blobs) > maxRevertBlobs {
		return nil, nil, wire.Errorf(wire.TooLarge, "that version is in too many pieces to be put back at once; copy it instead")
	}
	if slices.Contains(blobs, nil) {
		f.broken(versionKey(f.ino, number))
	}
	return extents, blobs, f.err
}

// DropVersion forgets a version. What only it used is left for Release.
func DropVersion(tx kv.Txn, ino, number uint64) error {
	f, ok := writing(tx).open(ino)
	if !ok {
		f.broken(headKey(ino))
		return f.close()
	}
	var dropped versionMark
	f.load(versionKey(ino, number), func(d *decoder) { dropped, _ = d.version(ino) })
	dropped.number = number
	tx.Delete(versionKey(ino, number))
	switch oldest := f.oldestVersion(); {
	case dropped.payer != 0, oldest < number:
		f.dropFromAnywhere(dropped)
	case oldest == infinity:
		f.kept.sharing = sharing{}
		f.alterWaste(func(w *waste) { w.unshared = w.all })
		fallthrough
	default:
		f.deferSweep()
	}
	f.flush()
	return f.close()
}

// oldestVersion returns infinity if there is none.
func (f *file) oldestVersion() uint64 {
	oldest := uint64(infinity)
	f.scan(versionKey(f.ino, 0), inoPrefix, func(key, _ []byte) bool {
		oldest = lastNumber(key)
		return false
	})
	return oldest
}

// deferSweep queues a release with nothing in it, which stands for a sweep.
func (f *file) deferSweep() {
	if f.kept.retired > 0 {
		f.tx.Put(queueKey(releases, f.nextPlace()), release{ino: f.ino}.encode())
	}
}

// sweep frees some of what was retired before the oldest version, and reports whether that was all.
func (f *file) sweep() (done bool) {
	if f.kept.retired == 0 {
		return true
	}
	var keys [][]byte
	f.r.Scan(deadlistKey(f.ino, 0), deadlistKey(f.ino, f.oldestVersion()), func(key, _ []byte) bool {
		keys = append(keys, append([]byte(nil), key...))
		return len(keys) < batch
	})
	f.version++ // so that the hold of a version's reader protects the copies that it knows of
	for _, key := range keys {
		f.judgeRetired(key, new(sharing))
	}
	return len(keys) < batch
}

// EachVersion visits the numbers of all files' versions.
func EachVersion(r kv.Reader, visit func(ino, number uint64)) {
	reading(r).scan(versionKey(0, 0), 1, func(key, _ []byte) bool {
		if len(key) == inoPrefix+8 {
			visit(binary.BigEndian.Uint64(key[1:]), lastNumber(key))
		}
		return true
	})
}

// CheckVersion fails unless a version's summary agrees with its extents, and all their blobs exist.
func CheckVersion(r kv.Reader, ino, number uint64, c Contents) error {
	f, _ := reading(r).open(ino)
	old, err := f.earlier(number)
	if err != nil {
		return err
	}
	var stored, end uint64
	old.eachExtent(0, func(e Extent) bool {
		stored, end = stored+e.Length, e.end()
		b := f.anyBlob(e.Blob)
		if b == nil || e.BlobOffset+e.Length > b.Size || b.Retired() && b.retiredUnder < number || number > f.kept.newest {
			f.broken(versionKey(ino, number))
		}
		return true
	})
	if f.err == nil && (stored != c.Stored || end > c.Size) {
		return wire.Errorf(wire.Damaged, "a version's extents hold %d bytes and end at %d, but it should have %d of %d", stored, end, c.Stored, c.Size)
	}
	return f.close()
}
