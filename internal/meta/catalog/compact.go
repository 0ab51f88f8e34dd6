package catalog

import (
	"math/bits"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Compaction merges blobs of like size, so that a byte is rewritten once for
// each eightfold growth of its blob, and a large blob is left alone however
// often small ones are added to its file.
const (
	fanIn       = 8        // blobs of one tier that are worth a merge
	reviewAfter = 16       // blobs added to a file before compaction looks at it
	smallest    = 4 << 10  // blobs below this are all of one tier
	largeEnough = 64 << 20 // blobs with this much in use are not merged
	worthSaving = 64 << 10 // dead bytes that are worth a rewrite
	maxPieces   = 2048     // in one merge, where each may be in a page of its own
)

// The parts of a multipart upload are left as they are: a file of no more than someBlobs
// has no blob merged that has largePart in use. See journal/108-multipart-uploads.md.
const (
	largePart = 5 << 20
	someBlobs = 1 << 14
)

// A run of short extents with no hole between them, as strided writers leave, is
// merged into one whatever blobs they are of.
const (
	shortExtent = 64 << 10
	shortestRun = 256
	longestRun  = 8192
)

func (b *Blob) mostlyDead() bool { return b.live < b.Size/2 && b.Size-b.live >= worthSaving }

func tierOf(bytes uint64) int { return (bits.Len64(bytes/smallest) + 2) / 3 }

func (f *file) askForReview() {
	if f.review == 0 {
		f.review = f.nextPlace()
		f.tx.Put(queueKey(fragmented, f.review), appendUints(newValue(12), f.ino))
	}
}

func (f *file) endReview() {
	if f.review != 0 {
		f.tx.Delete(queueKey(fragmented, f.review))
	}
	f.review, f.churn = 0, 0
}

var backupKey = []byte{'P'}

// NoteBackup comes before a backup. A merge has its sources deleted, and a backup knows only those.
// So the files that exist now are left as they are until they are next saved.
func NoteBackup(tx kv.Txn, env Env) error {
	k := writing(tx)
	tx.Put(backupKey, appendUints(newValue(24), k.totals().place, env.Record))
	return k.close()
}

// inBackup reports whether the file awaits compaction for a save that came before a backup. Work
// which that save deferred may have put it in the queue only later.
func (f *file) inBackup() bool {
	var place, record uint64
	f.load(backupKey, func(d *decoder) { d.uints(&place, &record) })
	return f.review != 0 && (f.review <= place || f.version <= record)
}

// EachFragmented visits the files that compaction should look at.
func EachFragmented(r kv.Reader, span Span, visit func(place, ino uint64) bool) error {
	k := reading(r)
	k.scanQueue(fragmented, span, func(key, value []byte) bool {
		var ino uint64
		return k.decode(key, value, func(d *decoder) { ino = d.Uint() }) && visit(lastNumber(key), ino)
	})
	return k.close()
}

// A Merge is a plan for one new blob that takes the place of some extents.
type Merge struct {
	Ino     uint64
	Version uint64 // of the layout that it was planned on
	Sources []*Blob
	Pieces  []Extent // in order of offset, which is their order in the new blob
	Size    uint64
	Later   bool // there are no pieces, but there may be once the file is repaired
}

func (m *Merge) take(b *Blob, e Extent) {
	if !slices.Contains(m.Sources, b) {
		m.Sources = append(m.Sources, b)
	}
	m.Pieces, m.Size = append(m.Pieces, e), m.Size+e.Length
}

func (m *Merge) reset() { m.Sources, m.Pieces, m.Size = m.Sources[:0], m.Pieces[:0], 0 }

// PlanMerge chooses a file's next merge. It has no pieces if none is worth it.
func PlanMerge(r kv.Reader, sites wire.Sites, ino uint64) (*Merge, error) {
	f, _ := reading(r).open(ino)
	m := &Merge{Ino: ino, Version: f.version}
	if f.inBackup() {
		return m, f.close()
	}
	usable := make(map[BlobID]*Blob)
	var candidates []*Blob
	waiting, enough := 0, uint64(largeEnough)
	if f.blobs <= someBlobs {
		enough = largePart
	}
	f.eachBlob(func(b *Blob) bool {
		// A merge at one site must not take bytes away from the other, nor one at both a second copy that is still needed.
		if b.Inline != 0 || b.Need() == Untidy || b.sites() != sites || !f.covers(b, sites, f.available) {
			waiting++
			m.Later = m.Later || waiting >= fanIn || b.mostlyDead() || f.root.level > 0
			return true
		}
		b = f.asKnown(b)
		usable[b.ID] = b
		if b.live < enough || b.mostlyDead() {
			candidates = append(candidates, b)
		}
		return true
	})
	if !f.planRun(m, usable) {
		f.planBlobs(m, f.chooseSources(candidates))
	}
	m.Later = m.Later && len(m.Pieces) == 0
	return m, f.close()
}

// planRun looks for a run of short extents.
func (f *file) planRun(m *Merge, usable map[BlobID]*Blob) (found bool) {
	var end uint64
	f.eachExtent(0, func(e Extent) bool {
		b := usable[e.Blob]
		fits := b != nil && e.Length <= shortExtent
		if !fits || e.Offset != end {
			if len(m.Pieces) >= shortestRun {
				return false
			}
			m.reset()
		}
		end = e.end()
		if fits {
			m.take(b, e)
		}
		return len(m.Pieces) < longestRun && len(m.Sources) < batch
	})
	if len(m.Pieces) < shortestRun {
		m.reset()
	}
	return len(m.Pieces) > 0
}

// planBlobs takes as much as it can of what is in use of the given blobs.
func (f *file) planBlobs(m *Merge, blobs []*Blob) {
	if len(blobs) == 0 {
		return
	}
	chosen := make(map[BlobID]*Blob)
	for _, b := range blobs {
		chosen[b.ID] = b
	}
	f.eachExtent(0, func(e Extent) bool {
		if b := chosen[e.Blob]; b != nil && m.Size+e.Length <= wire.MaxBlob {
			m.take(b, e)
		}
		return len(m.Pieces) < maxPieces
	})
}

// chooseSources picks the lowest tier that is full, or else the blobs that are
// mostly dead. A tier's blobs are taken whole, so that every such merge leaves
// fewer blobs, and compaction comes to an end.
func (f *file) chooseSources(candidates []*Blob) []*Blob {
	pieces := make(map[BlobID]int)
	if len(candidates) >= fanIn {
		f.eachExtent(0, func(e Extent) bool {
			pieces[e.Blob]++
			return true
		})
	}
	for tier := range tierOf(largeEnough) + 1 {
		var chosen []*Blob
		var bytes uint64
		count := 0
		for _, b := range candidates {
			n := pieces[b.ID]
			if n > 0 && tierOf(b.live) == tier && len(chosen) < batch && count+n <= maxPieces && bytes+b.live <= wire.MaxBlob {
				chosen, count, bytes = append(chosen, b), count+n, bytes+b.live
			}
		}
		if len(chosen) >= fanIn {
			return chosen
		}
	}
	wasteful := slices.DeleteFunc(candidates, func(b *Blob) bool { return !b.mostlyDead() })
	return wasteful[:min(len(wasteful), batch)]
}

// Reviewed takes a file out of compaction's queue, given a plan that found
// nothing to do. If the file has changed since, it goes to the back instead.
func Reviewed(tx kv.Txn, m *Merge) error {
	f, ok := writing(tx).open(m.Ino)
	if ok {
		spared := f.inBackup()
		if f.endReview(); spared {
			f.churn = reviewAfter // so that its next save brings it back
		} else if f.version != m.Version {
			f.askForReview()
		} else if !m.Later {
			f.clearWaste() // there is none, whatever an older primary has left uncounted
		}
		f.flush()
	}
	return f.close()
}

// CommitMerge puts the blob that the receipts are for in the place of the plan's
// pieces. The generation stays as it is. Any part that a save has changed since
// the plan was made is left as the save has it.
func CommitMerge(tx kv.Txn, env Env, m *Merge, receipts []*wire.Receipt) error {
	f, ok := writing(tx).open(m.Ino)
	if !ok || len(receipts) == 0 || f.inBackup() {
		return f.close()
	}
	b := &Blob{BlobName: BlobName{m.Ino, IDOf(receipts[0].Blob)}, Size: m.Size, Checksum: receipts[0].Checksum}
	for _, r := range receipts {
		if !b.matches(r) || f.anyBlob(b.ID) != nil {
			return wire.Errorf(wire.Damaged, "the stores disagree about merged blob %v of inode %d", b.ID, m.Ino)
		}
		if c, ok := f.committable(r); ok && !b.soundOn(c.Store) {
			b.Copies = append(b.Copies, c)
		}
	}
	sites, doubled := env.Sites, wire.Sites(0)
	for _, planned := range m.Sources {
		if source := f.blob(planned.ID); source != nil {
			sites, doubled = sites|source.sites(), doubled|f.doubledAt(source)
		}
	}
	if !f.covers(b, sites, f.available) || !f.covers(b, env.Sites, f.available) || doubled != 0 {
		return wire.Errorf(wire.NeedsCopy, "merged blob %v of inode %d is less safe than its sources", b.ID, m.Ino)
	}

	for _, e := range f.stillMerged(m, b.ID) {
		f.splice(e.Offset, e.end(), e)
	}
	b.live = f.liveAfter(b)
	if b.live > 0 {
		f.version++
		f.release(slices.DeleteFunc(f.uses, func(u use) bool { return u.id == b.ID }))
		b.born = f.version
		f.add(b, nil)
		f.flush()
	}
	return f.close()
}

// stillMerged returns the extents of a merged blob that still have the file's
// bytes. Neighbours are joined here, as splice does not join them across pages.
func (f *file) stillMerged(m *Merge, id BlobID) (extents []Extent) {
	var at uint64
	for _, piece := range m.Pieces {
		for _, now := range f.overlapping(piece.Offset, piece.end()) {
			if now != piece.within(now.Offset, now.end()) {
				continue
			}
			e := Extent{now.Offset, now.Length, id, at + now.Offset - piece.Offset}
			if n := len(extents); n > 0 && extents[n-1].continuedBy(e) {
				extents[n-1].Length += e.Length
			} else {
				extents = append(extents, e)
			}
		}
		at += piece.Length
	}
	return extents
}
