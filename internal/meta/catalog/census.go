package catalog

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Census finds the files that the totals think too well of. Those count a copy
// until its store is given up, so that a store's restart rewrites nothing.
type Census struct {
	InSync wire.Sites
	// Missed has what is to be added to the files and bytes of BacklogFor.
	Missed wire.Backlog

	counted map[uint64]shortage
}

// A shortage is the figures of a wire.Backlog that a file is in.
type shortage struct{ underReplicated, single, unreachable bool }

// Files returns how many files the census remembers.
func (c *Census) Files() int { return len(c.counted) }

// Count looks at one page of the index of a store that is not up. It returns the serial to go on after, or zero at the end.
func (c *Census) Count(r kv.Reader, store uint32, after uint64) (next uint64, err error) {
	return eachOnPage(r, store, after, func(f *file, b *Blob) { c.add(f, b, store) })
}

// ShortFilesOn returns the files of which one page of a store's index has a part that is not available at both sites. It pages as Count does.
func ShortFilesOn(r kv.Reader, store uint32, after uint64) (inos []uint64, next uint64, err error) {
	next, err = eachOnPage(r, store, after, func(f *file, b *Blob) {
		if !f.whole(b, wire.BothSites) {
			inos = append(inos, f.ino)
		}
	})
	slices.Sort(inos)
	return slices.Compact(inos), next, err
}

// eachOnPage leaves out the blobs that are still inline.
func eachOnPage(r kv.Reader, store uint32, after uint64, visit func(*file, *Blob)) (next uint64, err error) {
	k, seen := reading(r), 0
	k.eachEntry(store, Span{after, everything.Through}, func(e Entry) bool {
		if !e.Dead() {
			if f, b := k.openBlob(e.BlobName); b != nil && b.Inline == 0 {
				visit(f, b)
			}
		}
		if seen++; seen == batch {
			next = e.Serial
		}
		return next == 0
	})
	return next, k.close()
}

func (c *Census) add(f *file, b *Blob, store uint32) {
	var readable wire.Sites
	for _, held := range b.Copies {
		switch s := f.store(held.Store); {
		case s == nil:
		case s.State != Up && s.ID < store && c.InSync.Has(s.Site):
			return // the blob is counted with that store
		case s.Readable() && !held.Damaged:
			readable |= wire.SiteSet(s.Site)
		}
	}
	was, ok := c.counted[f.ino]
	if !ok {
		all := f.shortAsOne()
		single, unreachable := all.seenFrom(c.InSync)
		was = shortage{all.underReplicated > 0, single > 0, unreachable > 0}
	}
	short := !f.whole(b, wire.BothSites)
	is := shortage{was.underReplicated || short, was.single || short, was.unreachable || readable&c.InSync == 0}
	if short && b.condition().short.underReplicated == 0 {
		c.Missed.Bytes += b.Size
	}
	if is == was {
		return
	}
	c.Missed.Files += packBits(is.underReplicated != was.underReplicated)
	c.Missed.SingleSiteFiles += packBits(is.single != was.single)
	c.Missed.UnreachableFiles += packBits(is.unreachable != was.unreachable)
	if f.blobs+f.kept.retired > 1 { // no other can be met again
		if c.counted == nil {
			c.counted = map[uint64]shortage{}
		}
		c.counted[f.ino] = is
	}
}
