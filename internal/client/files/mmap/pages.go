// Package mmap saves what programs store through shared mappings, and keeps those stores in order with
// other machines' writes. pages.go and save.go have the first job, lease.go and yield.go the second.
// changed.go keeps the kernel's pages up to date.
package mmap

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files/locks"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// maxDirtyPages bounds the bytes that have been written back and not merged, over all files.
	maxDirtyPages = 32 << 20
	// maxTwins is how much disk one file's twins take before they are first swept.
	maxTwins = 2 << 30

	parallelReads = 64 // for one merge

	firstMergePause = 2 * time.Millisecond
	lastMergePause  = 200 * time.Millisecond
)

// A File is one opening of a file, for reading and writing.
type File interface {
	Ino() uint64
	ReadAt(ctx context.Context, p []byte, off int64) (int, error)
	// Marks returns the Mark of each of some pages.
	Marks(ctx context.Context, off int64, pages int) []Mark
	// IsOpenTo reports whether a user has the file open, or has unsaved work in it.
	IsOpenTo(uid uint32) bool
	// Save saves the bytes that have been written to the file, which come before any store. A failure drops none.
	Save(context.Context) error
	// Failure returns why the opening can never save again, if it cannot.
	Failure() error
	// Lose says that stores have been dropped. There is no telling whose they were.
	Lose(error)
	// WaitingCall reports whether a write, or a truncation or the like, is waiting for another machine.
	WaitingCall() (write, resize bool)
	// TakeLease asks for a mapping lease, or whether one is still live. If the lease is new or has grown,
	// the file is then brought up to the writes that the lease has had saved.
	TakeLease(context.Context, *wire.RangeLease) (term metaclient.Term, live bool, err error)
	// BeginMerge opens the newest generation for a Merge within a range. It saves nothing while a Guard is lost.
	BeginMerge(ctx context.Context, from, to int64, under locks.Guards) (Merge, error)
}

// A Kernel has one file's pages.
type Kernel interface {
	// Drop has some pages written back and forgotten.
	Drop(ranges.Range)
	// WriteBack has the dirty pages written back, and kept.
	WriteBack(context.Context)
	// AwaitReplies waits until the kernel has its answers to the reads and write-backs that it has begun.
	AwaitReplies(context.Context)
	// Cached returns the length of a run of pages that it has, at the start of a range.
	Cached(context.Context, ranges.Range) uint64
}

// An Opening has a File.
type Opening interface{ Mapped() File }

// A Merge reads one generation of a file, and saves bytes over it unless someone has changed them meanwhile.
type Merge interface {
	// Limit returns the offset up to which one save can take the spans.
	Limit([]Span) int64
	ReadAt(ctx context.Context, p []byte, off int64) (int, error)
	WriteAt(ctx context.Context, p []byte, off int64) error
	// Save fails with wire.Changed if it has lost a race.
	Save(context.Context, *wire.RangeLease) error
	// Show brings the File up to what has been saved.
	Show(context.Context) error
	Discard()
}

// Mappings is what all of a client's Pages share.
type Mappings struct {
	router     *metaclient.Router
	workers    *wait.Workers
	scratch    func() (spool.File, error) // for twins
	dirtyPages atomic.Int64               // bytes that have yet to be merged
	keptPages  atomic.Int64               // those of them whose merge has failed
	heldReads  atomic.Int64               // that are waiting for a lease
	unmerged   sync.Map                   // the Pages that have stores to save, each with its writer
}

// New returns a client's Mappings, which keep copies of pages in scratch files.
func New(router *metaclient.Router, workers *wait.Workers, scratch func() (spool.File, error)) *Mappings {
	return &Mappings{router: router, workers: workers, scratch: scratch}
}

// Pages saves what programs store through shared mappings of one file.
//
// The kernel writes back whole pages, though other machines may since have saved other
// bytes of them. So Pages keeps a twin of each page as the kernel was given it, and only
// the bytes that differ count as written. Those can be every other byte, which is too
// fine for extents. So they are merged into the newest generation here, and saved on
// condition that nobody has changed that range meanwhile.
//
// See journal/072-mapped-pages.md.
type Pages struct {
	*Mappings
	kernel  Kernel
	pending atomic.Bool
	leases  mapLeases
	// keptCleared counts the times that kept stores have been saved or dropped.
	keptCleared atomic.Uint64
	// These show that a recall is getting somewhere.
	writtenBack atomic.Uint64
	merging     atomic.Bool

	mu        sync.Mutex // held through a merge, which every page that is read may depend on
	twins     *twins
	retiring  *twins // those that are being swept
	twinLimit int64  // the size at which they next are
	marks     marks
	padded    ranges.Set // what the kernel has filled out with zeros
	broken    error      // why some page has no twin
	dirty     map[int64]*dirtyPage
	writer    File           // the last to write a page back
	under     locks.Guards   // the locks that the stores may rely on
	tooLate   error          // one of them had been lost when some dirty page was written back
	refused   []ranges.Range // writes that failed, whose bytes the kernel's pages may have
	written   []*Store       // writes that succeeded, whose pages the kernel has yet to drop

	kept      int64        // how much was dirty at the last setback; zero once that has been saved or dropped
	retrying  bool         // a goroutine is trying the kept stores again
	keptUnder locks.Guards // the kept stores are dropped if one of these expires, even if its holder has let go
}

// A dirtyPage has been written back. The two slices have the same length.
type dirtyPage struct {
	twin, stored []byte
}

// NewPages returns the Pages of a file that is open for writing. They outlast that opening.
func (m *Mappings) NewPages(h Opening, kernel Kernel) *Pages {
	p := &Pages{
		Mappings: m, kernel: kernel, twins: newTwins(m.scratch), twinLimit: maxTwins, marks: marks{},
		dirty:  map[int64]*dirtyPage{},
		leases: mapLeases{drops: map[*drop]struct{}{}, waiting: map[*ranges.Range]struct{}{}, watches: map[*watch]struct{}{}},
	}
	p.Join(h)
	return p
}

// Join is for each later handle that could map the file. The earlier ones may all have
// closed by then, and their vnode is not this one's.
func (p *Pages) Join(h Opening) { p.leases.opener.Store(new(h.Mapped())) }

// Close drops the twins. Call it once nothing can be written back, after a last Save.
func (p *Pages) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.twins.close()
	if p.kept > 0 {
		p.writer.Lose(wire.Errorf(wire.Unknown, "the file was closed before its stores could be saved"))
	}
	p.clearDirty()
	p.leases.close()
}

// Read is ReadAt for pages that the kernel will keep.
func (p *Pages) Read(ctx context.Context, h Opening, pages []byte, off int64) (int, error) {
	read := ranges.Of(uint64(off), uint64(len(pages)))
	if err := p.admit(ctx, read); err != nil {
		return 0, err
	}
	defer p.leases.beginRead()()
	p.leases.noteRead(read)
	if p.isDirty(off, off+int64(len(pages))) {
		if err := p.Settle(ctx); err != nil {
			return 0, err
		}
	}
	var marked []Mark
	fill := func() (n int, err error) {
		n, marked, err = readMarked(ctx, h.Mapped(), pages, off)
		return n, err
	}
	return p.readOver(pages, off, fill, func(n int) {
		clear(pages[n:]) // as the kernel does
		if p.kept > 0 {
			p.rebase(pages, off)
		}
		p.keepTwins(pages, off)
		for i, mark := range marked {
			at := off + int64(i)*pageSize
			p.marks.set(at, p.markUnlessDirty(at, mark))
		}
		p.padded = including(p.padded.Without(ranges.Set{read}), ranges.Range{From: read.From + uint64(n), To: read.To})
	})
}

func (p *Pages) isDirty(from, to int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for at := from - from%pageSize; at < to && len(p.dirty) > 0; at += pageSize {
		if p.dirty[at] != nil {
			return true
		}
	}
	return false
}

// Wrote follows a write through the page cache. The kernel is about to drop the pages that the write has filled,
// so they get no twins in the spool. Until dropped is called, data stands in for those twins, and must not change.
func (p *Pages) Wrote(data []byte, off int64) (dropped func()) {
	written := &Store{off, data}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.noteSpoolError(errors.Join(p.twins.update(data, off), p.retiring.update(data, off)))
	p.written = append(p.written, written)
	for at := off - off%pageSize; at < off+int64(len(data)); at += pageSize {
		if p.twins.has(at) || p.retiring.has(at) {
			p.marks.set(at, Unmarked)
		}
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.written = slices.DeleteFunc(p.written, func(s *Store) bool { return s == written })
	}
}

func (p *Pages) noteSpoolError(err error) {
	if err != nil && p.broken == nil {
		p.broken = spool.Error(err)
	}
}

// MayHaveStores reports whether the kernel may have a page that a program has stored to. A nil Pages has none.
func (p *Pages) MayHaveStores() bool {
	return p != nil && (p.pending.Load() || p.leases.get() != nil)
}

func (p *Pages) keepTwins(data []byte, off int64) {
	p.noteSpoolError(errors.Join(p.twins.write(data, off), p.retiring.update(data, off)))
	if p.twins.size >= p.twinLimit && p.retiring == nil && !p.twins.closed {
		p.sweepTwins()
	}
}

// WriteBack takes whole pages, of which the last may end with the file.
func (p *Pages) WriteBack(ctx context.Context, h Opening, pages []byte, off int64) error {
	if err := p.takePages(h.Mapped(), pages, off); err != nil {
		h.Mapped().Lose(err) // the kernel tells only the first close, whosever that is
		return err
	}
	if p.checkGuards() != nil {
		return p.Settle(ctx) // at once, so that no store that is made after the lock is let go shares their fate
	}
	if p.dirtyPages.Load()-p.keptPages.Load() < maxDirtyPages {
		return nil
	}
	err := p.Save(ctx)
	if _, kept := errors.AsType[Setback](err); kept {
		return nil
	}
	return err
}

func (p *Pages) takePages(h File, pages []byte, off int64) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.broken != nil {
		return p.broken
	}
	if ranges.New(p.refused...).Overlaps(ranges.Set{ranges.Of(uint64(off), uint64(len(pages)))}) {
		return errStoresSpoilt
	}
	at := off
	for stored := range slices.Chunk(pages, int(pageSize)) {
		page := p.dirty[at]
		if page == nil {
			twin, err := p.twinOf(at, stored)
			if err != nil {
				return spool.Error(err)
			}
			page = &dirtyPage{twin: twin, stored: bytes.Clone(twin)}
			p.dirty[at] = page
			p.dirtyPages.Add(pageSize)
		}
		page.update(stored)
		p.marks.set(at, Unmarked)
		at += pageSize
	}
	p.setWriter(h)
	p.writtenBack.Add(1)
	p.pending.Store(true)
	p.keepTwins(pages, off)
	return nil
}

var errStoresSpoilt = wire.Errorf(wire.Overwritten, "a write that failed has overwritten a mapping's pages")

// Refuse is for a write through the page cache that has failed. Its bytes cannot be told from stores, and may have
// replaced some. So those of its pages that are dirty are dropped, and the file's writers fail. Call dropped once
// the kernel has forgotten the pages.
func (p *Pages) Refuse(written ranges.Range) (dropped func()) {
	if p == nil {
		return func() {}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.refused = append(p.refused, written)
	for at := int64(written.From) / pageSize * pageSize; at < int64(written.To); at += pageSize {
		if p.dirty[at] != nil { // it was written back while the write waited
			delete(p.dirty, at)
			p.dirtyPages.Add(-pageSize)
			p.writer.Lose(errStoresSpoilt)
		}
	}
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		i := slices.Index(p.refused, written)
		p.refused = slices.Delete(p.refused, i, i+1)
	}
}

func (p *Pages) readTwin(twin []byte, at int64) (found bool, err error) {
	for _, t := range [...]*twins{p.twins, p.retiring} {
		if t.has(at) {
			err = t.read(twin, at)
			return err == nil, err
		}
	}
	return false, nil
}

// twinOf returns a page's twin. If it has none, every byte is to count as written.
func (p *Pages) twinOf(at int64, stored []byte) ([]byte, error) {
	twin := make([]byte, pageSize)
	if found, err := p.readTwin(twin, at); found || err != nil {
		return twin, err
	}
	for _, w := range slices.Backward(p.written) {
		if within := at - w.Offset; within >= 0 && within+pageSize <= int64(len(w.Data)) {
			copy(twin, w.Data[within:])
			return twin, nil
		}
	}
	for i, b := range stored {
		twin[i] = ^b
	}
	return twin, nil
}

// update takes the page's newest bytes. One that has been changed stays so, even if it has
// been changed back: another machine may have saved something else there before that.
func (d *dirtyPage) update(stored []byte) {
	for i, b := range stored {
		if d.stored[i] != b {
			d.stored[i], d.twin[i] = b, ^b
		}
	}
}

// changed returns the range from the page's first changed byte to its last.
func (d *dirtyPage) changed() (from, to int64) {
	to = pageSize
	for from < to && d.stored[from] == d.twin[from] {
		from++
	}
	for from < to && d.stored[to-1] == d.twin[to-1] {
		to--
	}
	return from, to
}

func (p *Pages) clearDirty() {
	p.dirtyPages.Add(-p.dirtySize())
	if p.kept > 0 {
		p.keptCleared.Add(1)
		p.setKept(0)
	}
	clear(p.dirty)
	p.setWriter(nil)
	p.tooLate, p.keptUnder = nil, nil
	p.pending.Store(false)
}

// setWriter keeps the Pages listed for as long as they have stores to save. The caller holds p.mu.
func (p *Pages) setWriter(h File) {
	switch {
	case h == p.writer:
	case h == nil:
		p.unmerged.Delete(p)
	default:
		p.unmerged.Store(p, h)
	}
	p.writer = h
}

// A Store is bytes that are bound for a mapping of a file.
type Store struct {
	Offset int64
	Data   []byte
}

// SaveStores saves bytes as if they had been stored through a mapping. Unlike a write, that cannot make
// the file longer, even if another machine is truncating it.
func (m *Mappings) SaveStores(ctx context.Context, h File, stores []Store) error {
	p := &Pages{Mappings: m, dirty: map[int64]*dirtyPage{}}
	for _, s := range stores {
		for at, data := s.Offset, s.Data; len(data) > 0; {
			within := at % pageSize
			page := p.dirty[at-within]
			if page == nil {
				page = &dirtyPage{twin: make([]byte, pageSize), stored: make([]byte, pageSize)}
				p.dirty[at-within] = page
			}
			n := copy(page.stored[within:], data)
			for i, b := range data[:n] {
				page.twin[within+int64(i)] = ^b
			}
			at, data = at+int64(n), data[n:]
		}
	}
	if len(p.dirty) == 0 {
		return nil
	}
	return p.merge(ctx, h)
}

// merge goes on for as long as it loses races, since each is won by someone.
func (p *Pages) merge(ctx context.Context, h File) error {
	if p.tooLate != nil {
		return p.tooLate
	}
	if slices.ContainsFunc(p.keptUnder, (*locks.Guard).Expired) {
		return locks.ErrLost
	}
	spans := p.spans()
	if len(spans) == 0 {
		// The stores changed nothing, but must set the time. So one byte is saved as it is.
		at := slices.Min(slices.Collect(maps.Keys(p.dirty)))
		spans = []Span{{at, at + 1}}
	}
	if err := h.Save(ctx); err != nil { // these writes came earlier
		return err
	}
	for pause := firstMergePause; len(spans) > 0; {
		rest, err := p.tryMerge(ctx, h, spans)
		switch {
		case err == nil:
			spans = rest
		case !errors.Is(err, wire.Changed):
			return err
		default:
			if !wait.Sleep(ctx, rand.N(pause)) {
				return work.Interrupted(ctx)
			}
			pause = min(2*pause, lastMergePause)
		}
	}
	return nil
}

// A Span is a range of adjacent dirty pages, from the first changed byte to the last.
type Span struct{ From, To int64 }

func (p *Pages) spans() (spans []Span) {
	for _, at := range slices.Sorted(maps.Keys(p.dirty)) {
		from, to := p.dirty[at].changed()
		switch last := len(spans) - 1; {
		case from == to:
		case last >= 0 && spans[last].To > at-pageSize:
			spans[last].To = at + to
		default:
			spans = append(spans, Span{at + from, at + to})
		}
	}
	return spans
}

func splitSpans(spans []Span, at int64) (before, after []Span) {
	i := slices.IndexFunc(spans, func(s Span) bool { return s.To > at })
	switch {
	case i < 0:
		return spans, nil
	case spans[i].From >= at:
		return spans[:i:i], spans[i:]
	}
	return append(spans[:i:i], Span{spans[i].From, at}), append([]Span{{at, spans[i].To}}, spans[i+1:]...)
}

// tryMerge saves as many of the spans as one save can, and returns the rest.
func (p *Pages) tryMerge(ctx context.Context, h File, spans []Span) (rest []Span, err error) {
	w, err := h.BeginMerge(ctx, spans[0].From, spans[len(spans)-1].To, slices.Clone(p.under))
	if err != nil {
		return nil, err
	}
	defer w.Discard()
	spans, rest = splitSpans(spans, w.Limit(spans))
	if err := p.saveSpans(ctx, w, spans); err != nil {
		return nil, err
	}
	return rest, w.Show(ctx)
}

func (p *Pages) saveSpans(ctx context.Context, w Merge, spans []Span) error {
	lease, err := p.leases.forSave()
	if err != nil {
		return err
	}
	p.merging.Store(true)
	defer p.merging.Store(false)
	merged := make([][]byte, len(spans))
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(parallelReads)
	for i, s := range spans {
		reads.Go(func() error {
			data := make([]byte, s.To-s.From)
			n, err := w.ReadAt(reading, data, s.From)
			merged[i] = p.overlay(data[:n], s.From) // what lies beyond a truncation is gone
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	for i, s := range spans {
		if err := w.WriteAt(ctx, merged[i], s.From); err != nil {
			return err
		}
	}
	return w.Save(ctx, lease)
}

// overlay puts the changed bytes into data, which is the file from off on.
func (p *Pages) overlay(data []byte, off int64) []byte {
	for done := int64(0); done < int64(len(data)); {
		within := (off + done) % pageSize
		page, part := p.dirty[off+done-within], data[done:min(done+pageSize-within, int64(len(data)))]
		for i := 0; page != nil && i < len(part); i++ {
			if b := page.stored[within+int64(i)]; b != page.twin[within+int64(i)] {
				part[i] = b
			}
		}
		done += int64(len(part))
	}
	return data
}

// WorkUnder adds to the locks that the stores rely on.
func (p *Pages) WorkUnder(guards locks.Guards) {
	if len(guards) == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.under = p.under.With(guards)
}

// checkGuards condemns the dirty pages if a lock that they rely on has been lost, as it may be let go before they are saved.
func (p *Pages) checkGuards() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.tooLate == nil && len(p.dirty) > 0 {
		p.tooLate = p.under.Check()
	}
	return p.tooLate
}
