package mmap

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/files/work"
)

// A page is dropped only if its own bytes have changed, because a drop can lose bytes:
//
//  1. A program starts a transfer into its mapping, by AIO or a device. The kernel pins the pages.
//  2. A page is dropped. The kernel takes no notice of the pin, and FUSE tells of none.
//  3. The transfer fills a page that is no longer the file's, and reports success.
//
// This file finds the pages that have changed. See journal/bugs/X30-pins-that-the-mount-cannot-see.md.

// A Mark stands for the place on the stores from which a page's bytes come. Pages with the same Mark have
// the same bytes, unless it is Unmarked.
type Mark uint64

const (
	uncached Mark = iota // the kernel does not have the page
	// Unmarked is for bytes whose place is not known.
	Unmarked
)

// pagesPerBatch is how many pages are compared with the file at a time.
const pagesPerBatch = 256

var batchSize = pagesPerBatch * pageSize

// marks has the Mark of each page that the kernel may have, by the offset of its batch.
type marks map[int64]*[pagesPerBatch]Mark

func (m marks) set(at int64, mark Mark) {
	start := at - at%batchSize
	if m[start] == nil {
		m[start] = new([pagesPerBatch]Mark)
	}
	if m[start][at%batchSize/pageSize] = mark; mark == uncached && *m[start] == [pagesPerBatch]Mark{} {
		delete(m, start)
	}
}

func wholePages(set ranges.Set) ranges.Set {
	page, whole := uint64(pageSize), make([]ranges.Range, len(set))
	for i, r := range set {
		whole[i] = ranges.Range{From: r.From - r.From%page, To: min((r.To+page-1)/page*page, ranges.End)}
	}
	return ranges.New(whole...)
}

// beginRead counts a read that has been admitted, until end is called.
func (m *mapLeases) beginRead() (end func()) {
	done := make(chan struct{})
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reads = append(m.reads, done)
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.reads = slices.DeleteFunc(m.reads, func(other chan struct{}) bool { return other == done })
		close(done)
	}
}

// DropChanged has the kernel forget the pages that the file now has other bytes for.
func (p *Pages) DropChanged(ctx context.Context, h Opening) {
	m, given := &p.leases, ranges.Set(nil)
	m.mu.Lock()
	reads := slices.Clone(m.reads)
	if l := m.current; l != nil {
		given = l.given.Union(l.late)
	}
	m.mu.Unlock()
	for _, read := range reads { // they may be of the older bytes
		_ = work.Await(ctx, read) // if ctx has ended, so does the rest
	}

	p.mu.Lock()
	batches, spoilt := slices.Sorted(maps.Keys(p.marks)), ranges.New(p.refused...)
	p.mu.Unlock()
	p.Drop(ctx, spoilt)
	for _, start := range batches {
		p.Drop(ctx, p.takeChanged(ctx, h.Mapped(), start, given))
	}
}

// takeChanged returns those of a batch's pages that differ from the file, or cannot be compared with it. The caller must drop them.
func (p *Pages) takeChanged(ctx context.Context, h File, start int64, given ranges.Set) ranges.Set {
	if !given.Overlaps(ranges.Set{ranges.Of(uint64(start), uint64(batchSize))}) {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	had := p.marks[start]
	if had == nil {
		return nil
	}
	var moved []int64
	for i, mark := range h.Marks(ctx, start, pagesPerBatch) {
		at := start + int64(i)*pageSize
		if had[i] != uncached && (mark != had[i] || mark == Unmarked) && given.Covers(ranges.Of(uint64(at), 1)) {
			moved = append(moved, at)
		}
	}
	if len(moved) == 0 {
		return nil
	}
	now, twin := make([]byte, moved[len(moved)-1]+pageSize-moved[0]), make([]byte, pageSize)
	n, marked, err := readMarked(ctx, h, now, moved[0])
	clear(now[n:])
	p.overlay(now[:n], moved[0])
	var changed []ranges.Range
	for _, at := range moved {
		within := at - moved[0]
		if found, _ := p.readTwin(twin, at); err == nil && found && bytes.Equal(twin, now[within:][:pageSize]) {
			p.marks.set(at, p.markUnlessDirty(at, marked[within/pageSize]))
		} else {
			p.marks.set(at, uncached)
			changed = append(changed, ranges.Of(uint64(at), uint64(pageSize)))
		}
	}
	return ranges.New(changed...)
}

// markUnlessDirty gives no Mark to a page with unsaved stores, as those may yet be dropped.
func (p *Pages) markUnlessDirty(at int64, mark Mark) Mark {
	if p.dirty[at] != nil {
		return Unmarked
	}
	return mark
}

// readMarked is ReadAt for whole pages, with their Marks.
func readMarked(ctx context.Context, h File, pages []byte, off int64) (int, []Mark, error) {
	count := (len(pages) + int(pageSize) - 1) / int(pageSize)
	marked := h.Marks(ctx, off, count)
	n, err := h.ReadAt(ctx, pages, off)
	if err != nil {
		return 0, nil, err
	}
	for i, after := range h.Marks(ctx, off, count) {
		if after != marked[i] {
			marked[i] = Unmarked
		}
	}
	return n, marked, nil
}

// sweepTwins lets go of the twins of the pages that the kernel no longer has. The caller holds p.mu.
// Only if the disk has no room for the others is the kernel made to drop those too.
func (p *Pages) sweepTwins() {
	old := p.twins
	p.retiring, p.twins = old, newTwins(p.scratch)
	pages := old.pages()
	// Those that stay are copied now, and may double and be copied again.
	room := (old.room() + old.size) / 8
	p.workers.SpawnAlways(func() {
		ctx, kept := p.workers.Context(), int64(0)
		p.kernel.AwaitReplies(ctx) // it may not own up to a page that has yet to be filled
		for _, r := range pages {
			for r.From < r.To && ctx.Err() == nil && p.leases.get() != nil {
				cached := wholePages(ranges.New(ranges.Of(r.From, p.kernel.Cached(ctx, r))))
				run := ranges.Range{From: r.From, To: max(cached.Limit(), r.From+uint64(pageSize))}
				stays := len(cached) > 0 && kept < room
				if stays {
					kept += int64(run.To - run.From)
				} else {
					p.Drop(ctx, cached)
				}
				p.sweep(run, stays)
				r.From = run.To
			}
		}
		p.kernel.AwaitReplies(ctx) // the kernel may have let go of a page whose stores are still on their way
		p.mu.Lock()
		defer p.mu.Unlock()
		p.retiring.close()
		p.retiring, p.twinLimit = nil, max(maxTwins, 2*kept)
	})
}

func (p *Pages) sweep(run ranges.Range, stays bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for at := int64(run.From); at < int64(run.To); at += pageSize {
		switch {
		case p.twins.has(at): // it has been read or written back since
		case stays, p.padded.Covers(ranges.Of(uint64(at), 1)): // the kernel tells of no page beyond its end
			p.noteSpoolError(p.twins.copyFrom(p.retiring, at))
		default:
			p.marks.set(at, uncached)
		}
	}
}
