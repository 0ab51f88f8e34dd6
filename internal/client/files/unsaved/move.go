package unsaved

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A buffer that is freed before its save has only its upload, which no file has, and so neither draining nor repair
// sees it. So the client does their work. It also reports which stores it relies on, and the removal of one waits for that to end.

const (
	checkStoresEvery = 2 * time.Second
	findCopiesEvery  = 5 // checks, as that asks each store
	movesAtOnce      = 4
)

// followStores keeps a freed buffer's upload at the sites in sync, and off the stores that are leaving, until ctx ends.
func (pool *Pool) followStores(ctx context.Context, buf *Buffer, t Target, u *Upload) {
	for checks := 1; wait.Sleep(ctx, checkStoresEvery) && !u.session.Ended(); checks++ {
		have := u.result
		if checks%findCopiesEvery == 0 {
			have = pool.withoutLost(ctx, u, t)
		}
		result, sites := pool.move(ctx, u, have, nil, t)
		if result == u.result {
			continue
		}
		// A save may be reading the old one, which is therefore left as it is.
		moved := &Upload{pool: pool, ino: u.ino, cancel: u.cancel, done: u.done, session: u.session, sites: sites, result: result}
		buf.mu.Lock()
		if buf.upload == u {
			buf.upload, buf.reliesOn = moved, result
		}
		buf.mu.Unlock()
		u = moved
	}
}

// withoutLost returns a finished upload's result without the copies that its stores have lost.
func (pool *Pool) withoutLost(ctx context.Context, u *Upload, t Target) *wire.Upload {
	job := pool.job(ctx, u, nil, t)
	left, refusal := pool.blobs.WithoutLost(ctx, job, u.result)
	if refusal != nil && pool.reauthorize(ctx, u.session, t) == nil {
		left, _ = pool.blobs.WithoutLost(ctx, job, left) // the next check asks again
	}
	return left
}

// move returns what is to replace a finished upload's result and sites. They are its own if it
// need not move, or cannot for now. Of its copies, only those in have count.
func (pool *Pool) move(ctx context.Context, u *Upload, have *wire.Upload, source *Buffer, t Target) (*wire.Upload, wire.Sites) {
	if !pool.blobs.IsDisplaced(ctx, have) {
		return u.result, u.sites
	}
	select {
	case pool.moves <- struct{}{}:
		defer func() { <-pool.moves }()
	case <-ctx.Done():
		return u.result, u.sites
	}
	job, sites := pool.job(ctx, u, source, t), pool.router.Sites()
	job.ID, job.TellPrimary = u.result.Id, false
	first, err := pool.blobs.Move(ctx, job, have)
	result := first
	if errors.Is(err, wire.Unauthorized) && pool.reauthorize(ctx, u.session, t) == nil {
		result, err = pool.blobs.Move(ctx, job, cmp.Or(first, have))
	}
	if err != nil {
		return cmp.Or(result, first, u.result), u.sites
	}
	if sites != pool.router.Sites() {
		sites = 0
	}
	return result, sites
}

// movedFrom reports whether u is what followStores has made of another upload.
func (u *Upload) movedFrom(old *Upload) bool { return u != nil && u != old && u.done == old.done }

// latest returns a finished upload of the buffer's as it now is, after any moves.
func (buf *Buffer) latest(u *Upload) *Upload {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.upload.movedFrom(u) {
		return buf.upload
	}
	return u
}

func (buf *Buffer) isEvicting() bool {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.state == bufferEvicting
}

// AddStores adds to a sorted set the stores that the buffer relies on, if it has been freed.
func (buf *Buffer) AddStores(stores []uint32) []uint32 {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	for _, r := range buf.reliesOn.GetReceipts() {
		if i, found := slices.BinarySearch(stores, r.GetCopy().GetStore()); !found {
			stores = slices.Insert(stores, i, r.GetCopy().GetStore())
		}
	}
	return stores
}
