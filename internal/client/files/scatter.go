package files

import (
	"context"
	"slices"

	"github.com/twinfs/twinfs/internal/client/blockcache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// One save can have only so many edits. A shared vnode saves unasked before it has too many. A private
// one has promised that nothing shows before its Sync or Close, so it must make do with one save.

const (
	// maxScatter bounds the pages of a file's extents that one save may touch. The primary refuses
	// to rewrite over 10 MiB of them, and each is a kibibyte or two, as is the page above it.
	maxScatter = 3000
	// fewExtents fill so few pages that one save can rewrite them all.
	fewExtents = 1 << 16
	// maxGathered bounds the edits that a replacement keeps in memory.
	maxGathered = 1 << 22
	// maxPadding bounds the zeros that it writes to join them.
	maxPadding = 4 << 30
)

var errTooScattered = wire.Errorf(wire.TooLarge, "too many separate writes for one atomic save")

// pagesUnder estimates the pages of extents that a write over saved bytes touches. The primary reads
// 16 of those that it covers, and detaches the rest unread.
func pagesUnder(length int64) int {
	const leastSpan = 64 * 512 // of a page, if its extents are no shorter than sectors
	return 1 + int(min(length/leastSpan, 17))
}

// noteScatter follows a write to the dirty set. It added some edits, or none if it continued another.
func (v *vnode) noteScatter(d *dirtySet, off, length int64, added int) {
	if added > 0 && off < v.base.size() && v.base.attr.GetStored() > 0 {
		d.scatter += pagesUnder(length)
	}
}

// isFull reports whether a dirty set can take no more of a handle's edits.
func (h *writer) isFull(d *dirtySet) bool {
	l := h.vnode.engine.limits
	if h.gathers(d) {
		l.edits = maxGathered
	}
	return d.full(l) || d.scatter >= maxScatter && (h.savesUnasked() || !h.gathers(d) && !h.vnode.base.hasFewExtents())
}

// hasFewExtents reports whether the generation is known to.
func (b *base) hasFewExtents() bool {
	if b.counted {
		return b.few
	}
	extents := 0
	for _, p := range b.pages {
		if extents += len(p.Extents); extents > fewExtents {
			return false
		}
	}
	_, partial := b.firstGap()
	return !partial
}

// countExtents asks whether the file has few extents. After a save, or if the handle cannot read,
// the base has only its first page.
func (h *writer) countExtents(ctx context.Context) error {
	s, err := h.access.fetchLayout(ctx, 0, true)
	if err != nil {
		return err
	}
	v := h.vnode
	v.mu.Lock()
	defer v.mu.Unlock()
	v.base.counted, v.base.few = true, s.layout.GetMoreFrom() == 0 && len(s.layout.GetExtents()) <= fewExtents
	return nil
}

// gathers reports whether the dirty set is to replace all that the file has, so that its gaps are zeros.
func (h *writer) gathers(d *dirtySet) bool {
	put, _ := h.vnode.kind.making()
	return h.flags.Replace && put == nil && len(d.layers) == 1 && d.layers[0].keep == 0
}

// savesUnasked reports whether a full dirty set may be saved to make room. That cannot be allowed to
// publish half of a private handle's work.
func (h *writer) savesUnasked() bool { return !h.vnode.private }

// beforeSave brings a replacement within the edits of one save, by writing its closest pieces again as one.
func (v *pinnedFile) beforeSave(ctx context.Context, h *writer) error {
	if !h.flags.Replace {
		return nil
	}
	v.joining.Lock()
	defer v.joining.Unlock()
	v.mu.Lock()
	d := v.open
	if d == nil || !h.gathers(d) || d.layers.count() <= v.engine.limits.edits {
		v.mu.Unlock()
		return nil
	}
	runs, padding := joinClosest(d.layers[0].ranges.Values(), v.engine.limits.edits/2)
	v.mu.Unlock()
	if padding > maxPadding {
		return errTooScattered
	}
	buffer := make([]byte, maxFetch)
	for _, run := range runs {
		for at := run.from; at < run.to; at += maxFetch {
			part := buffer[:min(maxFetch, run.to-at)]
			pieces, end, _ := v.locate(at, int64(len(part)))
			if end <= at {
				break // the run ends in a hole beyond the file's end
			}
			if err := h.gather(ctx, part[:end-at], at, pieces, blockcache.Medium); err != nil {
				return err
			}
			if err := h.edit(ctx, h.write(part[:end-at], at)); err != nil {
				return err
			}
		}
	}
	return nil
}

type span struct{ from, to int64 }

// joinClosest returns the runs to write again so that at most so many are left, and the bytes of their gaps.
func joinClosest(pieces []piece, most int) (runs []span, padding int64) {
	if len(pieces) <= most {
		return nil, 0
	}
	gapBefore := func(i int) int64 { return pieces[i].off - pieces[i-1].end() }
	gaps := make([]int64, 0, len(pieces))
	for i := 1; i < len(pieces); i++ {
		gaps = append(gaps, gapBefore(i))
	}
	slices.Sort(gaps)
	widest := gaps[len(pieces)-most-1]
	for i := 1; i < len(pieces); i++ {
		if gapBefore(i) > widest {
			continue
		}
		padding += gapBefore(i)
		if last := len(runs) - 1; last >= 0 && runs[last].to == pieces[i-1].end() {
			runs[last].to = pieces[i].end()
		} else {
			runs = append(runs, span{pieces[i-1].off, pieces[i].end()})
		}
	}
	return runs, padding
}
