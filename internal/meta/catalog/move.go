package catalog

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// movable reports whether a blob has just one copy at each site, and both can be counted on. Any other is left to repair.
func (k *txnContext) movable(b *Blob) bool {
	return b != nil && b.Need() == Nothing && !slices.ContainsFunc(b.Copies, func(c Copy) bool { return !k.trusted(c) })
}

// EachMovable visits a store's index in order of serial. The blob is nil unless its copy could be moved to another store.
func EachMovable(r kv.Reader, store uint32, after uint64, visit func(serial uint64, b *Blob) bool) error {
	k := reading(r)
	k.eachEntry(store, Span{after, everything.Through}, func(e Entry) bool {
		if !e.Dead() {
			if _, b := k.openBlob(e.BlobName); k.movable(b) {
				return visit(e.Serial, b)
			}
		}
		return visit(e.Serial, nil)
	})
	return k.close()
}

// MoveCopies records new copies in place of those that their blobs have at the same site. An old copy joins the
// deletion queue, so it stays on its disk until the new one has been read through, and is taken back if that fails.
// A receipt that is of no use is passed over, and an inventory will find its copy.
func MoveCopies(tx kv.Txn, env Env, receipts []*wire.Receipt) error {
	k := writing(tx)
	for _, r := range receipts {
		f, b := k.openBlob(BlobName{r.Ino, IDOf(r.Blob)})
		if env.Sites != wire.BothSites || !k.movable(b) || !b.matches(r) {
			continue
		}
		c, ok := k.committable(r)
		if foreign, _ := f.isForeign(b, string(r.Digest)); foreign || !ok || !k.trusted(c) || !f.makeRoomOn(b, c.Store) {
			continue
		}
		f.change(b, func() {
			b.Copies = slices.Insert(b.Copies, 0, c) // tidy keeps the first at each site
			f.index(b, c)
			f.tidy(env, b, NoAnswers)
		})
		f.flush()
	}
	return k.close()
}
