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

// maxHidden bounds Grant.Hidden. A grant goes with every request to a store, and those of
// release 0.1.0 too refuse one that has over 4 KiB besides its contents.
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

// A grant's first seal must stay as release 0.1.0 checks it, and yet show that there is a second,
// or a client could strip that. So a grant that hides something ends at a nanosecond whose low bits
// are hidingMark. One in 16 million from that release does too: it is refused, and only a server of
// that release will renew it.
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

// HasSpareInline reports whether a layout brings inline bytes that its extents may not use.
func (l *Layout) HasSpareInline() bool {
	used := make([]uint64, len(l.GetBlobs())) // from the start of each, with no gap
	for _, e := range l.GetExtents() {
		if e.BlobOffset == used[e.Blob] {
			used[e.Blob] += e.Length
		}
	}
	for i, b := range l.GetBlobs() {
		if used[i] < uint64(len(b.Inline)) {
			return true
		}
	}
	return false
}

// Blank puts zeros in place of the inline bytes that are hidden.
func (l *Layout) Blank(hidden []BlobRange) {
	for _, b := range l.GetBlobs() {
		if len(b.Inline) == 0 || !slices.ContainsFunc(hidden, func(r BlobRange) bool { return r.in(b.Id) }) {
			continue
		}
		b.Inline = slices.Clone(b.Inline) // they were the database's own
		size := uint64(len(b.Inline))
		for _, r := range hidden {
			if r.in(b.Id) {
				clear(b.Inline[min(r.From, size):min(r.To, size)])
			}
		}
		b.Checksum = Checksum(0, b.Inline)
	}
}
