package files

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
func (up *uploader) followStores(ctx context.Context, buf *writeBuffer, t target, u *upload) {
	for checks := 1; wait.Sleep(ctx, checkStoresEvery) && !u.session.Ended(); checks++ {
		have := u.result
		if checks%findCopiesEvery == 0 {
			have = up.withoutLost(ctx, u, t)
		}
		result, sites := up.move(ctx, u, have, nil, t)
		if result == u.result {
			continue
		}
		// A save may be reading the old one, which is therefore left as it is.
		moved := &upload{ino: u.ino, cancel: u.cancel, done: u.done, session: u.session, sites: sites, result: result}
		buf.mu.Lock()
		if buf.upload == u {
			buf.upload, buf.reliesOn = moved, result
		}
		buf.mu.Unlock()
		u = moved
	}
}

// withoutLost returns a finished upload's result without the copies that its stores have lost.
func (up *uploader) withoutLost(ctx context.Context, u *upload, t target) *wire.Upload {
	job := up.job(ctx, u, nil, t)
	left, refusal := up.blobs.WithoutLost(ctx, job, u.result)
	if refusal != nil && up.reauthorize(ctx, u.session, t) == nil {
		left, _ = up.blobs.WithoutLost(ctx, job, left) // the next check asks again
	}
	return left
}

// move returns what is to replace a finished upload's result and sites. They are its own if it
// need not move, or cannot for now. Of its copies, only those in have count.
func (up *uploader) move(ctx context.Context, u *upload, have *wire.Upload, source *writeBuffer, t target) (*wire.Upload, wire.Sites) {
	if !up.blobs.IsDisplaced(ctx, have) {
		return u.result, u.sites
	}
	select {
	case up.moves <- struct{}{}:
		defer func() { <-up.moves }()
	case <-ctx.Done():
		return u.result, u.sites
	}
	job, sites := up.job(ctx, u, source, t), up.router.Sites()
	job.ID, job.TellPrimary = u.result.Id, false
	first, err := up.blobs.Move(ctx, job, have)
	result := first
	if errors.Is(err, wire.Unauthorized) && up.reauthorize(ctx, u.session, t) == nil {
		result, err = up.blobs.Move(ctx, job, cmp.Or(first, have))
	}
	if err != nil {
		return cmp.Or(result, first, u.result), u.sites
	}
	if sites != up.router.Sites() {
		sites = 0
	}
	return result, sites
}

// movedFrom reports whether u is what followStores has made of another upload.
func (u *upload) movedFrom(old *upload) bool { return u != nil && u != old && u.done == old.done }

// latest returns a finished upload of the buffer's as it now is, after any moves.
func (buf *writeBuffer) latest(u *upload) *upload {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.upload.movedFrom(u) {
		return buf.upload
	}
	return u
}

func (buf *writeBuffer) isEvicting() bool {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.state == bufferEvicting
}

// addUploadStores adds to a sorted set the stores that the vnode's freed buffers rely on. The caller holds v.mu.
func (v *vnode) addUploadStores(stores []uint32) []uint32 {
	for _, d := range [...]*dirtySet{v.saving, v.open} {
		if d == nil {
			continue
		}
		for _, buf := range d.buffers {
			buf.mu.Lock()
			for _, r := range buf.reliesOn.GetReceipts() {
				if i, found := slices.BinarySearch(stores, r.GetCopy().GetStore()); !found {
					stores = slices.Insert(stores, i, r.GetCopy().GetStore())
				}
			}
			buf.mu.Unlock()
		}
	}
	return stores
}
