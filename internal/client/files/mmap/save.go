package mmap

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files/locks"
	"github.com/twinfs/twinfs/internal/client/files/saveplan"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file says when dirty pages are merged, and what becomes of them if the merge fails.
//
// Almost any call on a file has its stores saved first, and most such calls are not the storing program's. So a failed
// merge keeps the dirty pages, as a failed save keeps written bytes. Reads show the kept stores, and a timer
// tries again. See journal/200-kept-stores-and-creations.md.

const (
	// maxKept bounds the bytes of the pages whose merge has failed, over all files.
	maxKept = 256 << 20
	// longestRetryDelay also bounds how long the primary can go without hearing that a lease has lapsed.
	longestRetryDelay = 10 * time.Second
)

// A Setback is the failure of a merge whose stores have been kept.
type Setback struct{ error }

func (s Setback) Unwrap() error { return s.error }

// A dropRule reports whether a merge's failure is to drop stores that another attempt might save.
type dropRule func(failure error) bool

func never(error) bool  { return false }
func always(error) bool { return true }

// Save saves all that has been written back. It must come before anything else that reads
// or changes the file, and costs nothing if there is none. If ctx ends, the save goes on.
// Any failure but a Setback also fails the file's writers. A nil Pages has nothing to save.
func (p *Pages) Save(ctx context.Context) error { return p.save(ctx, never) }

// SaveOrDrop is Save for a close or an fsync of the only opening that can have made the stores.
func (p *Pages) SaveOrDrop(ctx context.Context) error { return p.save(ctx, always) }

// SaveBeforeResize is Save, but drops stores that have no room, since the change of size may be meant to make some.
func (p *Pages) SaveBeforeResize(ctx context.Context) error { return p.save(ctx, saveplan.LacksRoom) }

// Settle is Save for a call that can go on though the stores are not saved. It fails only if ctx ends.
func (p *Pages) Settle(ctx context.Context) error {
	if p.Save(ctx) != nil && ctx.Err() != nil {
		return work.Interrupted(ctx)
	}
	return nil
}

// An Unlock is a lock that is about to let others in.
type Unlock struct {
	Ino    uint64
	Writes bool // its holder may have stored to the locked file
	User   uint32
	Guards locks.Guards
}

// Publish saves the stores to a locked file, and to the files that the lock's user has open. It fails with a
// Setback, or if ctx ends.
//
// No lease orders one machine's stores with another's, so only the lock keeps these stores from undoing the next
// holder's. In a cut the lock waits for them, and they are dropped if it expires. After any other failure the lock is
// let go, and so the stores that may have been made under it are dropped.
func (m *Mappings) Publish(ctx context.Context, u Unlock) (kept error) {
	for pages, writer := range m.unmerged.Range {
		p, file := pages.(*Pages), writer.(File)
		if file.Ino() != u.Ino && !file.IsOpenTo(u.User) {
			continue
		}
		err := p.save(ctx, func(failure error) bool {
			isLetGo := func(g *locks.Guard) bool { return slices.Contains(u.Guards, g) }
			p.keepUnder(isLetGo)
			covers := file.Ino() == u.Ino && (u.Writes || len(u.Guards) > 0) || slices.ContainsFunc(p.keptUnder, isLetGo)
			return covers && !locks.WaitsOut(failure)
		})
		if ctx.Err() != nil {
			return work.Interrupted(ctx)
		}
		if _, is := errors.AsType[Setback](err); is && locks.WaitsOut(err) {
			kept = err
		}
	}
	return kept
}

func (p *Pages) save(ctx context.Context, drops dropRule) error {
	if p == nil || !p.pending.Load() {
		return nil
	}
	var err error
	done := make(chan struct{})
	p.workers.SpawnAlways(func() {
		defer close(done)
		p.mu.Lock()
		defer p.mu.Unlock()
		err = p.saveLocked(drops)
	})
	if interrupted := work.Await(ctx, done); interrupted != nil {
		return interrupted
	}
	return err
}

func (p *Pages) saveLocked(drops dropRule) (err error) {
	if h := p.writer; len(p.dirty) > 0 {
		if err = p.merge(p.workers.Context(), h); err != nil {
			if !drops(err) && p.mayKeep(h, err) {
				p.keep(err)
				return Setback{err}
			}
			h.Lose(err)
		}
	}
	if err != nil || p.kept > 0 {
		p.retire(p.leases.get()) // it may have lapsed unheard
	}
	p.clearDirty()
	return err
}

// mayKeep reports whether another attempt might save the stores, and there is room for them meanwhile. A merge whose
// outcome is unknown may be made again: it would save the same bytes, under the same lease.
func (p *Pages) mayKeep(h File, failure error) bool {
	switch {
	case errors.Is(failure, locks.ErrLost), h.Failure() != nil, p.workers.Context().Err() != nil:
		return false
	case saveplan.IsHopeless(failure) && !errors.Is(failure, wire.Unknown):
		return false
	}
	return p.keptPages.Load()-p.kept+p.dirtySize() <= maxKept
}

func (p *Pages) dirtySize() int64 { return pageSize * int64(len(p.dirty)) }

func (p *Pages) setKept(size int64) {
	p.keptPages.Add(size - p.kept)
	p.kept = size
}

// keepUnder binds the stores to some of the locks that they may rely on.
func (p *Pages) keepUnder(wanted func(*locks.Guard) bool) {
	for _, g := range p.under {
		if wanted(g) && !slices.Contains(p.keptUnder, g) {
			p.keptUnder = append(p.keptUnder, g)
		}
	}
}

// keep follows a setback. The caller holds p.mu.
func (p *Pages) keep(failure error) {
	p.setKept(p.dirtySize())
	p.keepUnder((*locks.Guard).Held)
	p.leases.lapseAgain()
	if p.retrying {
		return
	}
	p.retrying = true
	p.workers.SpawnAlways(func() {
		for failures, again := 1, true; again; failures++ {
			if !wait.Sleep(p.workers.Context(), min(saveplan.RetryDelay(failure, failures), longestRetryDelay)) {
				return
			}
			p.mu.Lock()
			if p.kept > 0 {
				failure = p.saveLocked(never)
			}
			again = p.kept > 0
			p.retrying = again
			p.mu.Unlock()
		}
	})
}

// WatchStores returns a function that reports whether any stores have awaited a save, from now until then. A nil Pages has none.
func (p *Pages) WatchStores() (some func() bool) {
	if p == nil {
		return func() bool { return false }
	}
	before := p.writtenBack.Load()
	pending := p.pending.Load()
	return func() bool { return pending || p.pending.Load() || p.writtenBack.Load() != before }
}

// KeepsStores reports whether some stores could not be saved, and are to be tried again. A nil Pages has none.
func (p *Pages) KeepsStores() bool {
	if p == nil || !p.pending.Load() {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.kept > 0
}

// ReadOver calls read, which fills data from the file at an offset, and adds the stores that are kept.
// Settle must come first. A nil Pages has none.
func (p *Pages) ReadOver(data []byte, off int64, read func() (int, error)) (int, error) {
	if p == nil || !p.pending.Load() {
		return read()
	}
	return p.readOver(data, off, read, func(int) {})
}

// readOver calls then, with p.mu held, after a read that succeeds.
func (p *Pages) readOver(data []byte, off int64, read func() (int, error), then func(n int)) (int, error) {
	for {
		cleared := p.keptCleared.Load()
		n, err := read()
		if err != nil {
			return n, err
		}
		p.mu.Lock()
		// Kept stores that were saved during the read may be neither in its bytes nor among the dirty pages.
		whole := p.keptCleared.Load() == cleared
		if whole {
			if p.kept > 0 {
				p.overlay(data[:n], off)
			}
			then(n)
		}
		if p.mu.Unlock(); whole {
			return n, nil
		}
	}
}

// rebase is for pages that the kernel is given again while their stores are kept. Other machines may since have
// changed their other bytes, which must not count as stores at the next write-back.
func (p *Pages) rebase(pages []byte, off int64) {
	for given := range slices.Chunk(pages, int(pageSize)) {
		if page := p.dirty[off]; page != nil {
			for i, b := range given {
				if page.stored[i] == page.twin[i] {
					page.stored[i], page.twin[i] = b, b
				}
			}
		}
		off += pageSize
	}
}
