package wire

import (
	"slices"
	"sort"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

// ErrGrantExpired refuses a grant that is too old, or whose clock is known to no server in the store's reach.
var ErrGrantExpired = Errorf(Unauthorized, "the grant has expired")

// ErrHidden refuses a read of bytes that the reader has not been shown as part of the file.
var ErrHidden = Errorf(Unauthorized, "those bytes were not part of the file when its layout was fetched")

// MaxPassRanges keeps a Pass, which goes with each read, to a few hundred bytes.
const MaxPassRanges = 32

// Covers reports whether one of the ranges of a pass has all of some bytes.
func (p *Pass) Covers(offset, length uint64) bool {
	for bounds := p.GetBounds(); len(bounds) >= 2; bounds = bounds[2:] {
		if bounds[0] <= offset && offset <= bounds[1] && length <= bounds[1]-offset {
			return true
		}
	}
	return p.GetReceipt() != nil
}

// PassFor returns the blob's pass that covers some bytes, or nil.
func (b *Blob) PassFor(offset, length uint64) *Pass {
	// The passes are in order, so only the last that begins by the offset can cover it.
	n := sort.Search(len(b.Passes), func(i int) bool { return len(b.Passes[i].Bounds) > 0 && b.Passes[i].Bounds[0] > offset })
	if n == 0 || !b.Passes[n-1].Covers(offset, length) {
		return nil
	}
	return b.Passes[n-1]
}

// MayRead reports whether the stores could let the holder of a grant read some bytes of a blob that a layout listed.
func (g *Grant) MayRead(b *Blob, offset, length uint64) bool {
	if g.GetWrite() && g.Session != 0 && g.Session == b.Id.GetSession() { // a writer may read back its own uploads
		return true
	}
	return b.PassFor(offset, length) != nil
}

// MovedTo returns the blob with the copies that a later layout lists for it. Its passes stay, since
// the later layout may no longer use the same parts.
func (b *Blob) MovedTo(later *Blob) *Blob {
	return &Blob{Id: b.Id, Size: b.Size, Checksum: b.Checksum, Inline: b.Inline, Passes: b.Passes, Copies: slices.Clip(later.Copies)}
}

// A ListCost adds up the ranges of one ReadCopy, in order. They are bounded so that the request is short, and so is the disk's work.
type ListCost struct {
	Bytes                 uint64
	ranges, blocks, after uint64 // after is the first checksum block that is not yet counted
}

// Add reports whether the list may have one more range.
func (c *ListCost) Add(r ranges.Range) bool {
	const mostRanges, mostBlocks = 256, 64
	after := (r.To + ChecksumBlock - 1) / ChecksumBlock
	c.Bytes, c.ranges, c.blocks, c.after = c.Bytes+r.To-r.From, c.ranges+1, c.blocks+after-max(c.after, r.From/ChecksumBlock), after
	return c.ranges <= mostRanges && c.blocks <= mostBlocks
}
