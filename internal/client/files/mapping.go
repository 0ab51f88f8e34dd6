package files

import (
	"cmp"
	"context"
	"math"
	"os"
	"slices"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/client/files/mmap"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// These are package mmap's types, as a mount uses them.
type (
	Pages = mmap.Pages
	Store = mmap.Store
)

// NewPages returns the Pages of a file that the handle has open for writing.
func (h *Handle) NewPages(kernel mmap.Kernel) *Pages {
	return h.vnode.engine.mappings.NewPages(h, kernel)
}

// SaveStores is mmap.Mappings's.
func (h *Handle) SaveStores(ctx context.Context, stores []Store) error {
	return h.vnode.engine.mappings.SaveStores(ctx, h.Mapped(), stores)
}

// Mapped implements mmap.Opening.
func (h *Handle) Mapped() mmap.File { return mappedFile{h} }

// mappedFile is a handle as an mmap.File.
type mappedFile struct{ *Handle }

func (f mappedFile) Ino() uint64 { return f.vnode.ino }

// Marks gives each page the fingerprint of its extents.
func (f mappedFile) Marks(ctx context.Context, off int64, pages int) []mmap.Mark {
	size, marks := int64(os.Getpagesize()), slices.Repeat([]mmap.Mark{mmap.Unmarked}, pages)
	pieces, end, err := f.locate(ctx, off, size*int64(pages))
	if err != nil {
		return marks
	}
	prints, unsaved := make([]wire.Fingerprint, pages), make([]bool, pages)
	for _, whole := range pieces {
		for i := (whole.off - off) / size; off+i*size < whole.end(); i++ {
			p := whole.clip(off+i*size, off+(i+1)*size)
			unsaved[i] = unsaved[i] || p.buffer != nil
			prints[i].Add(uint64(p.off), uint64(p.length), p.blob.GetId().GetSession(), p.blob.GetId().GetNumber(), uint64(p.at))
		}
	}
	for i := range marks {
		if !unsaved[i] && off+int64(i)*size < end {
			marks[i] = mmap.Mark(prints[i] | 1<<63) // so that a hole has one too
		}
	}
	return marks
}

func (f mappedFile) IsOpenTo(uid uint32) bool {
	f.vnode.mu.Lock()
	defer f.vnode.mu.Unlock()
	return f.vnode.users.index(uid) >= 0
}

func (f mappedFile) Save(ctx context.Context) error {
	f.vnode.mu.Lock()
	f.vnode.forfeitLocks()
	f.vnode.mu.Unlock()
	err := f.vnode.sync(ctx)
	return cmp.Or(f.Failure(), err)
}

func (f mappedFile) Lose(err error) {
	v := f.vnode
	v.mu.Lock()
	defer v.mu.Unlock()
	v.moves++
	v.engine.losses.Add(v.ino, err)
	for _, h := range v.writers {
		h.failed = cmp.Or(h.failed, err)
	}
}

func (f mappedFile) WaitingCall() (write, resize bool) {
	v := f.vnode.shared()
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.leasing != nil, v.saving != nil && v.saving.beginsLease
}

// TakeLease must bring the vnode up to date, or a store of the value that an older page shows would go unnoticed.
func (f mappedFile) TakeLease(ctx context.Context, lease *wire.RangeLease) (term metaclient.Term, live bool, err error) {
	router := f.vnode.engine.router
	if err := router.Writable(); err != nil {
		return term, false, err
	}
	if err := f.vnode.commitCreation(ctx); err != nil {
		return term, false, err
	}
	take := &wire.TakeRanges{File: f.access.ref(), Grant: f.access.held(), Lease: lease}
	term = router.BeginTerm()
	reply, err := router.Do(ctx, &wire.Request{Caller: f.access.caller, Op: &wire.Request_TakeRanges{TakeRanges: take}})
	if err == nil && (lease.First || len(lease.Ahead) > 0) && (f.MayBeGivenUp() || reply.Attr.GetGeneration() > f.Attr().Generation) {
		err = f.Refresh(ctx)
	}
	lacking := ranges.FromBounds(lease.Ahead).Without(ranges.FromBounds(reply.GetLeased().GetBounds()))
	return term, reply.GetLeased() != nil && len(lacking) == 0, err
}

// A merge is an mmap.Merge. Its handle has a private vnode, which stays at the generation that it has read.
type merge struct {
	*Handle
	into       *Handle
	generation uint64
	known      int64 // where the layout that it has ends
}

// BeginMerge fetches what one reply can tell of the range. It needs no second reply
// of the same generation, so others' saves cannot keep it trying.
func (f mappedFile) BeginMerge(ctx context.Context, from, to int64, under Guards) (mmap.Merge, error) {
	v := f.vnode.engine.vnodes.acquire(f.vnode.ino, true)
	m := &merge{Handle: v.newHandle(f.access, Flags{Write: true, Private: true, Under: under}), into: f.Handle}
	v.mu.Lock()
	v.users.add(m.Handle)
	v.mu.Unlock()
	s, err := f.access.reopen(ctx, from)
	if more := int64(s.layout.GetMoreFrom()); err == nil && more != 0 && more < to {
		s, err = f.access.fetchLayout(ctx, from, true)
	}
	if err == nil {
		err = v.catchUp(ctx, s)
	}
	if err != nil {
		m.Discard()
		return nil, err
	}
	m.generation, m.known = s.attr.GetGeneration(), int64(cmp.Or(s.layout.GetMoreFrom(), math.MaxInt64))
	return m, nil
}

// Limit is where the spans would replace too many extents.
func (m *merge) Limit(spans []mmap.Span) int64 {
	room := wire.MaxFingerprinted / 2 // an earlier write of the save may split an extent
	for i, s := range spans {
		if i == maxScatter || s.From >= m.known {
			return min(s.From, m.known)
		}
		pieces, _, _ := m.vnode.locate(s.From, min(s.To, m.known)-s.From)
		if len(pieces) > room {
			return pieces[room].off
		}
		room -= len(pieces)
	}
	return m.known
}

func (m *merge) Save(ctx context.Context, lease *wire.RangeLease) error {
	m.vnode.mu.Lock()
	if d := m.vnode.open; d != nil {
		d.guarded, d.mapping = true, lease
	}
	m.vnode.mu.Unlock()
	return m.flush(ctx, true)
}

func (m *merge) Show(ctx context.Context) error {
	if m.into.vnode.shared().takeOwnSave(m.generation, m.Handle) {
		return nil
	}
	return m.into.Refresh(ctx)
}

// takeOwnSave moves the vnode to what a merge has saved, if nobody else's save came before
// or after it. That is not counted as a move, since the kernel's pages have those bytes.
func (v *sharedFile) takeOwnSave(before uint64, saver *Handle) bool {
	attr, sites := saver.Attr(), saver.Sites()
	saver.vnode.mu.Lock()
	defer saver.vnode.mu.Unlock()
	v.mu.Lock()
	defer v.mu.Unlock()
	if confirmed := saver.vnode.confirmed; confirmed.at.After(v.confirmed.at) {
		v.confirmed, v.copiesInDoubt = confirmed, false
	}
	if v.saving != nil || v.base.unsure || v.base.generation() != before || attr.Generation != before+1 {
		return false
	}
	v.rewrites++
	v.adopt(openReply{attr: attr})
	v.base.sites = sites
	return true
}
