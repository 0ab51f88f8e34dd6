package catalog

import (
	"cmp"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A tally counts blobs, or files with such blobs, by how they fall short.
type tally struct {
	underReplicated uint64    // short of a copy
	single          uint64    // not at both sites
	lost            uint64    // with no sound copy
	lacking         [2]uint64 // not at this site
	undestaged      uint64
	exposed         uint64 // single or undestaged: the record that it went inline in may have missed a site that is away
}

func (t *tally) fields() [7]*uint64 {
	return [...]*uint64{&t.underReplicated, &t.single, &t.lost, &t.lacking[0], &t.lacking[1], &t.undestaged, &t.exposed}
}

func (t *tally) replace(old, with tally) {
	minus, plus := old.fields(), with.fields()
	for i, n := range t.fields() {
		*n += *plus[i] - *minus[i]
	}
}

// asOne turns a tally of a file's blobs into a tally of that one file.
func (t tally) asOne() tally {
	for _, n := range t.fields() {
		*n = min(*n, 1)
	}
	return t
}

// seenFrom returns how many are at one site at most, and how many cannot be read, while only the given sites are in sync.
func (t *tally) seenFrom(sites wire.Sites) (single, unreachable uint64) {
	for site, lacking := range t.lacking {
		if sites == wire.SiteSet(site) {
			return t.exposed, lacking
		}
	}
	return t.single, t.lost
}

func (t *tally) append(v []byte) []byte {
	for _, n := range t.fields() {
		v = appendUints(v, *n)
	}
	return v
}

func (d *decoder) tally() (t tally) {
	for _, n := range t.fields() {
		*n = d.Uint()
	}
	return t
}

// A condition is all that the queues and counters know of a blob. The zero value
// is that of a blob with nothing wrong, and equally of no blob.
type condition struct {
	need  Need
	short tally
}

func (b *Blob) condition() condition {
	need, sites := b.Need(), b.sites()
	return condition{need, tally{
		underReplicated: packBits(need != Nothing && need != Untidy),
		single:          packBits(sites != wire.BothSites),
		lost:            packBits(sites == 0),
		lacking:         [2]uint64{packBits(!sites.Has(0)), packBits(!sites.Has(1))},
		undestaged:      packBits(need == Undestaged),
		exposed:         packBits(need == Undestaged || sites != wire.BothSites),
	}}
}

// totals is the one key that all queues share. A two-site save of a new
// file to the stores neither reads nor writes it.
type totals struct {
	place  uint64 // the last given out, in any queue
	files  tally
	bytes  uint64     // of the blobs that are under-replicated
	untidy uint64     // blobs
	dead   uint64     // copies
	inline uint64     // bytes that have yet to be destaged
	behind wire.Sites // those that missed a save, and have not caught up since
}

// noteCatchUp clears the mark of a site that lacks only what no site has.
func (t *totals) noteCatchUp() {
	for site, lacking := range t.files.lacking {
		if lacking <= t.files.lost {
			t.behind &^= wire.SiteSet(site)
		}
	}
}

func (t *totals) encode() []byte {
	return t.files.append(appendUints(newValue(32), t.place, t.bytes, t.untidy, t.dead, t.inline, uint64(t.behind)))
}

// counters is totals for a caller that only adds to them, and does not look. A call that
// never looks leaves the totals to a kv.Difference, and so can be run ahead of its turn.
func (k *txnContext) counters() *totals {
	if k.sums == nil {
		k.sums = new(totals)
	}
	return k.sums
}

func (k *txnContext) totals() *totals {
	if !k.sumsKnown {
		var t totals
		k.load(totalsKey, func(d *decoder) {
			d.uints(&t.place, &t.bytes, &t.untidy, &t.dead, &t.inline)
			t.behind = wire.Sites(d.upTo(uint64(wire.BothSites)))
			t.files = d.tally()
		})
		k.counters().add(&t)
		k.sumsKnown = true
	}
	return k.sums
}

// add wraps around, so that u may stand for a fall.
func (t *totals) add(u *totals) {
	t.files.replace(tally{}, u.files)
	t.place += u.place
	t.bytes += u.bytes
	t.untidy += u.untidy
	t.dead += u.dead
	t.inline += u.inline
	t.behind |= u.behind
}

// addTo is a kv.Difference.
func (t *totals) addTo(tx kv.Txn) error {
	k := writing(tx)
	k.totals().add(t)
	return k.close()
}

// nextPlace returns a place behind all others. Because work only ever joins a
// queue at its end, a reader can keep a cursor, and never has to step over the
// tombstones of what it has finished.
func (k *txnContext) nextPlace() uint64 {
	t := k.totals()
	t.place++
	return t.place
}

// SkipPlaces and AddTotals let a bulk load make missing copies side by side. Each part skips
// the places of those before it, and what it added to the totals is summed afterwards.
func SkipPlaces(tx kv.Txn, places uint64) error {
	k := writing(tx)
	k.totals().place += places
	return k.close()
}

// AddTotals adds to tx's totals the difference between two other states'.
func AddTotals(tx kv.Txn, before, after kv.Reader) error {
	k, from, to := writing(tx), reading(before), reading(after)
	t, minus, plus := k.totals(), from.totals(), to.totals()
	t.files.replace(minus.files, plus.files)
	t.place, t.behind = max(t.place, plus.place), t.behind|plus.behind
	t.bytes += plus.bytes - minus.bytes
	t.untidy += plus.untidy - minus.untidy
	t.dead += plus.dead - minus.dead
	t.inline += plus.inline - minus.inline
	return cmp.Or(from.close(), to.close(), k.close())
}

// requeue moves a blob between queues and counters.
func (f *file) requeue(b *Blob, before, after condition) {
	if before == after {
		return
	}
	if b.Retired() {
		f.kept.short.replace(before.short, after.short)
	} else {
		f.short.replace(before.short, after.short)
	}
	t := f.counters()
	t.bytes += b.Size * (after.short.underReplicated - before.short.underReplicated)
	t.inline += b.Size * (after.short.undestaged - before.short.undestaged)
	t.untidy += packBits(after.need == Untidy) - packBits(before.need == Untidy)
	if before.need == after.need {
		return
	}
	if before.need != Nothing {
		f.tx.Delete(queueKey(before.need, b.place))
		b.place = 0
	}
	if after.need != Nothing && !f.numberedLater {
		f.enqueue(b, after.need)
	}
}

func (k *txnContext) enqueue(b *Blob, need Need) {
	b.place = k.nextPlace()
	k.tx.Put(queueKey(need, b.place), b.BlobName.append(newValue(16)))
}

// Backlog sums up the list of missing copies, taking both sites to be in sync.
func Backlog(r kv.Reader) (*wire.Backlog, error) { return BacklogFor(r, wire.BothSites) }

// BacklogFor is Backlog as seen while only the given sites are in sync.
func BacklogFor(r kv.Reader, sites wire.Sites) (*wire.Backlog, error) {
	k := reading(r)
	t := k.totals()
	backlog := &wire.Backlog{
		Files: t.files.underReplicated, Bytes: t.bytes,
		InlineFiles: t.files.undestaged, InlineBytes: t.inline, UntidyBlobs: t.untidy, DeadCopies: t.dead,
	}
	backlog.SingleSiteFiles, backlog.UnreachableFiles = t.files.seenFrom(sites)
	for site := range 2 {
		if Kept(r, site) {
			backlog.KeptSites |= uint32(wire.SiteSet(site))
		}
	}
	k.eachStore(func(s *Store) { backlog.StoresInSurvey += uint32(packBits(s.InDoubt() || s.Marking())) })
	return backlog, k.close()
}

// InlineBytes returns that one figure of Backlog, which may read the table of stores.
func InlineBytes(r kv.Reader) (uint64, error) {
	k := reading(r)
	return k.totals().inline, k.close()
}

// AnySingleSite reports whether any file's contents may be at only one site.
func AnySingleSite(r kv.Reader) bool {
	k := reading(r)
	return k.totals().files.single > 0 || len(k.trouble().stores) > 0 || k.err != nil
}

// LastPlace returns the last place that any queue has given out.
func LastPlace(r kv.Reader) (uint64, error) {
	k := reading(r)
	return k.totals().place, k.close()
}

// A Span is the places after After, up to and including Through.
type Span struct{ After, Through uint64 }

// scanSpan visits the entries of a queue, given the key of each place in it.
func (k *txnContext) scanSpan(span Span, keyOf func(uint64) []byte, visit func(key, value []byte) bool) {
	if span.After >= span.Through {
		return
	}
	k.r.Scan(keyOf(span.After+1), append(keyOf(span.Through), 0), func(key, value []byte) bool {
		return visit(key, value) && k.err == nil
	})
}

func (k *txnContext) scanQueue(q Need, span Span, visit func(key, value []byte) bool) {
	k.scanSpan(span, func(place uint64) []byte { return queueKey(q, place) }, visit)
}

// A QueueEntry is a blob as repair needs to see it.
type QueueEntry struct {
	*Blob
	Place uint64
	Bytes []byte // if it is inline
	// Comparing says that a copy is in doubt only until a running store's inventory is compared.
	Comparing bool
	// Withheld says that a copy which was taken back is kept from readers until it has been proven.
	Withheld bool
	// doubled has the sites that must go on being safe by themselves, as the rest of the file is only there.
	doubled wire.Sites
}

func (f *file) entry(b *Blob) QueueEntry {
	entry := QueueEntry{Blob: f.asKnown(b), Place: b.place, doubled: f.doubledAt(b)}
	entry.Comparing = entry.Blob != b && slices.ContainsFunc(b.Copies, func(c Copy) bool {
		s := f.store(c.Store)
		return s != nil && s.State == Up && s.doubts(c.Serial)
	})
	entry.Withheld = len(f.forReaders(b).Copies) < len(b.Copies)
	if b.Inline != 0 {
		entry.Bytes = f.inlineBytes(b)
	}
	return entry
}

// EachQueued visits the blobs with a need, in the order that it arose.
func EachQueued(r kv.Reader, need Need, span Span, visit func(QueueEntry) bool) error {
	k := reading(r)
	k.scanQueue(need, span, func(key, value []byte) bool {
		var name BlobName
		if !k.decode(key, value, func(d *decoder) { name = d.blobName() }) {
			return false
		}
		f, b := k.openBlob(name)
		if b == nil {
			k.broken(key)
			return false
		}
		return visit(f.entry(b))
	})
	return k.close()
}

// EachBlob visits a file's blobs and its earlier versions', without the copies that have been given up.
func EachBlob(r kv.Reader, ino uint64, visit func(*Blob) bool) error {
	f, _ := reading(r).open(ino)
	more := true
	visitKnown := func(b *Blob) bool {
		b.Copies = slices.DeleteFunc(b.Copies, func(c Copy) bool { return f.store(c.Store) == nil || f.store(c.Store).GivenUp() })
		more = visit(b)
		return more
	}
	if f.eachBlob(visitKnown); more {
		f.eachRetired(visitKnown)
	}
	return f.close()
}
