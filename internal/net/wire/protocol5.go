package wire

import (
	"encoding/binary"
	"slices"
)

// This file is how grants of protocol 5 keep erased bytes from readers. Passes replace it once that is retired.

// A BlobRange is the bytes of a blob from From up to To.
type BlobRange struct{ Session, Number, From, To uint64 }

func (r BlobRange) in(blob *BlobID) bool {
	return r.Session == blob.GetSession() && r.Number == blob.GetNumber()
}

// maxHidden bounds Grant.Hidden. A grant goes with every request to a store, which
// refuses one that has over 4 KiB besides its contents.
const maxHidden = 3 << 10

// Hide sets what a grant hides, to as many of the ranges as it has room for. It must then be sealed.
func (g *Grant) Hide(ranges []BlobRange) {
	g.Hidden, g.HiddenSeal = nil, nil
	var last BlobRange
	for _, r := range ranges {
		longer := g.Hidden
		for _, n := range [...]uint64{r.Session - last.Session, r.Number - last.Number, r.From - last.To, r.To - r.From} {
			longer = binary.AppendVarint(longer, int64(n))
		}
		if len(longer) > maxHidden {
			return
		}
		g.Hidden, last = longer, r
	}
}

// HiddenRanges returns what a grant hides.
func (g *Grant) HiddenRanges() (ranges []BlobRange) {
	var r BlobRange
	for rest := g.GetHidden(); len(rest) > 0; {
		var n [4]uint64
		for i := range n {
			difference, size := binary.Varint(rest)
			if size <= 0 {
				return ranges // no server sealed this
			}
			n[i], rest = uint64(difference), rest[size:]
		}
		r = BlobRange{r.Session + n[0], r.Number + n[1], r.To + n[2], r.To + n[2] + n[3]}
		ranges = append(ranges, r)
	}
	return ranges
}

// Hides reports whether any of some bytes may not be read. A writer may read back all that its own session uploaded.
func (g *Grant) Hides(blob *BlobID, offset, length uint64) bool {
	if length == 0 || g.GetWrite() && g.Session != 0 && g.Session == blob.GetSession() {
		return false
	}
	return slices.ContainsFunc(g.HiddenRanges(), func(r BlobRange) bool {
		return r.in(blob) && offset < r.To && (r.From <= offset || r.From-offset < length)
	})
}

// A grant's first seal must show that there is a second, or a client could strip that. So a grant
// that hides something ends at a nanosecond whose low bits are hidingMark.
const (
	hidingMark = 0x9d3c57
	markSpan   = 1 << 24
)

// MarkedHiding reports whether a grant was sealed with something hidden.
func (g *Grant) MarkedHiding() bool { return g.GetExpires()&(markSpan-1) == hidingMark }

// MarkHiding brings a grant's end forward, by under 17 ms, so that it tells whether anything is hidden.
func (g *Grant) MarkHiding() {
	if len(g.Hidden) > 0 {
		g.Expires -= (g.Expires - hidingMark) & (markSpan - 1)
	} else if g.MarkedHiding() {
		g.Expires--
	}
}

// AllowsWithoutPass is protocol 5's rule for a read of a blob with the given checksum.
func (g *Grant) AllowsWithoutPass(read *ReadCopy, checksum uint32) bool {
	return !g.Hides(read.Copy.GetBlob(), read.Offset, read.Length) && (!g.GetVersioned() || read.Checksum == checksum)
}
