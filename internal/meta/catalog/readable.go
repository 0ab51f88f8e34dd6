package catalog

import (
	"cmp"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A blob keeps bytes that were later cut off or overwritten, perhaps while the file was still private.
// So a reader is given only what the extents of its layout use:
//
//   - Of a stored blob, it gets passes for those ranges, without which the stores refuse a read.
//   - Of an inline blob, the other bytes are blanked.
//   - It learns a blob's checksum only if it may read all of the blob. A CRC gives away four
//     unknown bytes, and confirms a guess at more.
//
// A pass never changes and names no generation. So whoever is reading an older generation
// can go on, and the work for one page of a layout does not grow with the file.

// lookAhead is how many extents after a page may lengthen its ranges. Clients fetch and cache
// whole blocks of a blob, which they can do only where one range covers the block.
const lookAhead = 4096

// MakeReadable prepares a page of a file's layout for a caller who may read the file. The page is of the
// newest generation, or else of the earlier version with the given number. Its ranges are lengthened
// only if it is for an open, since the reply to a save is made in the sequencer.
func MakeReadable(r kv.Reader, env Env, ino, version uint64, layout *wire.Layout, forOpen bool) error {
	used := make([][]span, len(layout.Blobs))
	for _, e := range layout.Extents {
		used[e.Blob] = append(used[e.Blob], span{e.BlobOffset, e.BlobOffset + e.Length, true})
	}
	if forOpen && layout.MoreFrom != 0 {
		if err := addFollowing(used, r, ino, version, layout); err != nil {
			return err
		}
	}
	for i, b := range layout.Blobs {
		bounds := boundsOf(used[i])
		whole := len(bounds) == 2 && bounds[0] == 0 && bounds[1] == b.Size
		switch {
		case len(b.Inline) > 0 && whole:
		case len(b.Inline) > 0:
			b.Inline = blankAround(b.Inline, bounds)
			b.Checksum = wire.Checksum(0, b.Inline)
		default:
			for some := range slices.Chunk(bounds, 2*wire.MaxPassRanges) {
				b.Passes = append(b.Passes, env.Seal.Pass(ino, b.Id, some))
			}
			if !whole {
				b.Checksum = env.Seal.Disguise(ino, b.Id, b.Checksum)
			}
		}
	}
	return nil
}

// A span is the bytes of a blob that one extent uses.
type span struct {
	from, to uint64
	inPage   bool
}

// addFollowing adds what the extents after a page use of the page's blobs.
func addFollowing(used [][]span, r kv.Reader, ino, version uint64, page *wire.Layout) (err error) {
	f, _ := reading(r).open(ino)
	if version != 0 {
		if f, err = f.earlier(version); err != nil {
			return err
		}
	}
	index := make(map[BlobID]int, len(page.Blobs))
	for i, b := range page.Blobs {
		index[IDOf(b.Id)] = i
	}
	left := lookAhead
	f.eachExtent(page.MoreFrom, func(e Extent) bool {
		if i, listed := index[e.Blob]; listed {
			used[i] = append(used[i], span{e.BlobOffset, e.BlobOffset + e.Length, false})
		}
		left--
		return left > 0
	})
	return f.err
}

// boundsOf joins the spans that touch, and returns the bounds of those that the page has a part of.
func boundsOf(spans []span) (bounds []uint64) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	for len(spans) > 0 {
		joined := spans[0]
		for spans = spans[1:]; len(spans) > 0 && spans[0].from <= joined.to; spans = spans[1:] {
			joined.to, joined.inPage = max(joined.to, spans[0].to), joined.inPage || spans[0].inPage
		}
		if joined.inPage {
			bounds = append(bounds, joined.from, joined.to)
		}
	}
	return bounds
}

// blankAround returns a copy of data that has zeros outside some ranges.
func blankAround(data []byte, bounds []uint64) []byte {
	shown := make([]byte, len(data))
	for ; len(bounds) > 0; bounds = bounds[2:] {
		from, to := min(bounds[0], uint64(len(data))), min(bounds[1], uint64(len(data)))
		copy(shown[from:to], data[from:to])
	}
	return shown
}
