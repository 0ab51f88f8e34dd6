package files

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/blockcache"
	"github.com/twinfs/twinfs/internal/client/files/fetch"
	"github.com/twinfs/twinfs/internal/client/files/unsaved"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	maxFetch        = 2 << 20 // bytes in one request to a store
	parallelFetches = 64      // for one read
	maxRelocations  = 3       // of one range of a read
)

// ReadAt fills p from the vnode at an offset. It returns fewer bytes only at the
// end of the file, and that is no error. All come from one state of the vnode.
func (h *reader) ReadAt(ctx context.Context, p []byte, off int64) (int, error) {
	return h.readAt(ctx, p, off, false)
}

// ReadPlaced is ReadAt for a program, which may go on reading where this ends. The file ends
// before any append that was made during the call, so a busy appender cannot keep it waiting.
func (h *reader) ReadPlaced(ctx context.Context, p []byte, off int64) (int, error) {
	return h.readAt(ctx, p, off, true)
}

func (h *reader) readAt(ctx context.Context, p []byte, off int64, mayStop bool) (int, error) {
	if off < 0 {
		return 0, wire.Errorf(wire.Invalid, "a negative offset")
	}
	if !h.access.read {
		return 0, wire.Errorf(wire.AccessDenied, "the file is not open for reading")
	}
	h.noteRead()
	relocations := map[int64]int{}
	for range maxChases {
		pieces, end, err := h.locateSaved(ctx, off, int64(len(p)), mayStop)
		if err == nil {
			err = cmp.Or(h.CheckStandIns(), h.checkBaseIsSameFile())
		}
		if err != nil || end <= off {
			return 0, err
		}
		err = h.gather(ctx, p[:end-off], off, pieces, h.readAhead(off, end, pieces))
		lost, ok := errors.AsType[*lostPiece](err)
		switch {
		case err == nil:
			return int(end - off), nil
		case !ok:
			return 0, err
		case lost.error == unsaved.ErrFreed: // saved meanwhile, so the base has it now
			continue
		}
		relocations[lost.off]++
		if relocations[lost.off] > maxRelocations {
			return 0, storeclient.DespiteNewGrants(lost.error)
		}
		expired := errors.Is(err, wire.Unauthorized)
		if err := h.relocate(ctx, lost.off); err != nil {
			return 0, err
		}
		if !expired && h.stillAt(lost.piece) {
			return 0, lost.error
		}
	}
	return 0, errChangingTooFast
}

// lostPiece is the failure of a piece that may by now be found elsewhere.
type lostPiece struct {
	piece
	error
}

func (l *lostPiece) Unwrap() error { return l.error }

// stillAt reports whether the vnode knows of no other place for a piece.
func (h *reader) stillAt(p piece) bool {
	pieces, _, gap := h.vnode.locate(p.off, 1)
	return gap < 0 && len(pieces) == 1 && pieces[0].buffer == p.buffer && pieces[0].blob.EqualVT(p.blob)
}

// locate returns the pieces of a range, and where the range ends within the
// file. If a page of the layout is missing, gap is an offset in it; else -1.
func (v *vnode) locate(off, length int64) (pieces []piece, end, gap int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.locateIn(&v.base, off, length)
}

// locateIn is locate, for a caller that holds v.mu and gives the base.
func (v *vnode) locateIn(b *base, off, length int64) (pieces []piece, end, gap int64) {
	unsaved := v.unsaved()
	end, gap = unsaved.size(b.size()), -1
	if length < end-off {
		end = off + length
	}
	if off < end {
		pieces = unsaved.over(b.locator(&gap), b.size())(nil, off, end)
	}
	return pieces, end, gap
}

// locate is vnode.locate, with whatever has to be fetched first.
func (h *reader) locate(ctx context.Context, off, length int64) (pieces []piece, end int64, err error) {
	v := h.vnode
	if behind, _ := v.kind.mustRefresh(); behind {
		if err := h.Refresh(ctx); err != nil && !h.outlastsFile(err) {
			return nil, 0, err
		}
	}
	for chases, last := 0, int64(-1); chases < maxChases; {
		pieces, end, gap := v.locate(off, length)
		if gap < 0 {
			return pieces, end, nil
		}
		again := gap <= last
		if again {
			chases++
		}
		last = gap
		// Each reply may be of a newer generation, so whoever has had to start again asks for all at once.
		whole := chases > 0 && !v.private
		if whole && again {
			gap = off
		}
		if err := h.askWhere(ctx, gap, whole); err != nil {
			return nil, 0, err
		}
	}
	return nil, 0, errChangingTooFast
}

// locateSaved is locate, but first saves a shared vnode's appends if the range reaches them. Until then they have no place:
//  1. An unsaved append is shown at the end of the file, and a reader takes it.
//  2. Another machine's append is saved first. Not even a lease prevents that, as it lapses in a cut.
//  3. The reader goes on from its offset, and gets some bytes twice and others never.
//
// With mayStop, the range ends before the appends that are made during the save.
func (h *reader) locateSaved(ctx context.Context, off, length int64, mayStop bool) ([]piece, int64, error) {
	for saves := range maxChases {
		// Only now is it known what is in the range: locating may move the vnode to another generation.
		pieces, end, err := h.locate(ctx, off, length)
		i := slices.IndexFunc(pieces, func(p piece) bool { return p.appended })
		switch {
		case i < 0 || h.vnode.private:
			return pieces, end, err
		case mayStop && saves > 0:
			return pieces[:i], pieces[i].off, nil
		}
		if err := h.vnode.shared().syncForRead(ctx); ctx.Err() != nil {
			return nil, 0, work.Interrupted(ctx)
		} else if isSetback(err) || err == errAwaitsStore { // to stop short would hide a program's own writes
			return nil, 0, wire.Errorf(wire.Unreachable, "appended bytes cannot be read until they are saved: %v", err)
		}
	}
	return nil, 0, errChangingTooFast
}

// gather fills p, which is the file from off on, from the pieces.
func (h *reader) gather(ctx context.Context, p []byte, off int64, pieces []piece, block int64) error {
	var remote []piece
	next := off
	for _, x := range pieces {
		clear(p[next-off : x.off-off])
		next = x.end()
		if x.buffer == nil {
			for ; x.length > maxFetch; x = x.clip(x.off+maxFetch, next) {
				remote = append(remote, x.clip(x.off, x.off+maxFetch))
			}
			remote = append(remote, x)
		} else if err := x.buffer.Read(p[x.off-off:next-off], x.at); err == unsaved.ErrFreed {
			remote = append(remote, x)
		} else if err != nil {
			return err
		}
	}
	clear(p[next-off:])
	if len(remote) == 1 {
		return h.fetch(ctx, p[remote[0].off-off:remote[0].end()-off], remote[0], block)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelFetches)
	dense := density(remote)
	h.byBlob(slices.DeleteFunc(slices.Clone(remote), dense), func(s *fetch.Source, set ranges.Set) { s.PrefetchRanges(set) })
	for _, x := range remote {
		around := block
		if !dense(x) {
			around = blockcache.Exact
		}
		group.Go(func() error { return h.fetch(ctx, p[x.off-off:x.end()-off], x, around) })
	}
	return group.Wait()
}

// fetch fills p from a piece that is on the stores, in blocks of at least the given size.
func (h *reader) fetch(ctx context.Context, p []byte, x piece, block int64) error {
	blob := x.blob
	if x.buffer != nil {
		blob = x.buffer.Stored(ctx)
		if blob == nil {
			return &lostPiece{x, unsaved.ErrFreed}
		}
	}
	err := h.source(blob).Read(ctx, p, x.at, block)
	if errors.Is(err, wire.Damaged) || errors.Is(err, wire.Unreachable) || errors.Is(err, wire.Unauthorized) {
		return &lostPiece{x, err}
	}
	return err
}

// outline is locate for a caller that reads none of the pieces, and so can do with a layout that
// is withheld. It may stop short of the range's end.
func (h *reader) outline(ctx context.Context, off, length int64) (pieces []piece, end int64, err error) {
	v := h.vnode
	if h.access.read || v.private {
		return h.locateSaved(ctx, off, length, true)
	}
	for range maxChases {
		behind, _ := v.kind.mustRefresh()
		if pieces, end, gap := v.locate(off, length); gap < 0 && !behind {
			return pieces, end, nil
		}
		s, err := h.access.reopen(ctx, off)
		if err == nil {
			err = v.catchUp(ctx, s)
		}
		if err != nil {
			return nil, 0, err
		}
		shown := page{off, int64(cmp.Or(s.layout.GetMoreFrom(), math.MaxInt64)), s.layout}
		v.mu.Lock()
		current := s.attr.GetGeneration() == v.base.generation()
		pieces, end, _ = v.locateIn(&base{attr: s.attr, pages: []page{shown}}, off, min(length, shown.to-off))
		v.mu.Unlock()
		if current {
			return pieces, end, nil
		}
	}
	return nil, 0, errChangingTooFast
}

// SeekData returns the first offset from off on that is not in a hole, or -1 if there is none.
func (h *reader) SeekData(ctx context.Context, off int64) (int64, error) {
	for window := int64(64 << 10); off >= 0; window = min(2*window, 1<<61) {
		pieces, end, err := h.outline(ctx, off, window)
		switch {
		case err != nil || end <= off:
			return -1, err
		case len(pieces) > 0:
			return pieces[0].off, nil
		}
		off = end
	}
	return -1, nil
}

// SeekHole returns the first offset from off on that is in a hole or at the end
// of the file, or -1 if off is not within the file.
func (h *reader) SeekHole(ctx context.Context, off int64) (int64, error) {
	hole := int64(-1)
	for window := int64(64 << 10); off >= 0; window = min(2*window, 1<<61) {
		pieces, end, err := h.outline(ctx, off, window)
		if err != nil || end <= off {
			return hole, err
		}
		for _, p := range pieces {
			if p.off > off {
				break
			}
			off = p.end()
		}
		hole = off
		if off < end {
			break
		}
	}
	return hole, nil
}
