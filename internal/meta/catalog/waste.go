package catalog

import "github.com/twinfs/twinfs/internal/meta/kv"

// waste counts the dead bytes in a file's mostly dead blobs. Few files have any, so it has a key of its own.
// Release 0.1.0 did not keep it up, so it is allowed to be wrong until compaction has caught up.
type waste struct {
	all      uint64
	unshared uint64 // in blobs that no version keeps
}

func wasteKey(ino uint64) []byte { return inoKey('G', ino) }

func (f *file) waste() (w waste) {
	f.load(wasteKey(f.ino), func(d *decoder) { d.uints(&w.all, &w.unshared) })
	return w
}

func (f *file) alterWaste(alter func(*waste)) {
	before := f.waste()
	w := before
	switch alter(&w); w {
	case before:
	case waste{}:
		f.tx.Delete(wasteKey(f.ino))
	default:
		f.tx.Put(wasteKey(f.ino), appendUints(newValue(16), w.all, w.unshared))
	}
}

func (f *file) clearWaste() { f.alterWaste(func(w *waste) { *w = waste{} }) }

func (b *Blob) wasted() uint64 {
	if b.live == 0 || !b.mostlyDead() {
		return 0
	}
	return b.Size - b.live
}

// recountWaste follows a change in how much of a blob is in use.
func (f *file) recountWaste(b *Blob, before uint64) {
	if now := b.wasted(); now != before {
		f.alterWaste(func(w *waste) {
			w.all = max(w.all, before) - before + now
			if !f.sharesBlob(b) {
				w.unshared = max(w.unshared, before) - before + now
			}
		})
	}
}

// Waste returns the dead bytes that a new version would be the first to keep from compaction, in
// blobs that are mostly dead.
func Waste(r kv.Reader, ino uint64) (bytes uint64, err error) {
	f := reading(r).newFile(ino)
	return f.waste().unshared, f.close()
}
