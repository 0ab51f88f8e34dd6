package unsaved

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// awaitStores waits for progress on an upload. It gives up when the grid turns
// read-only, since the stores out of reach would take much longer to say so.
func (pool *Pool) awaitStores(ctx context.Context, progress <-chan struct{}) error {
	ticker := time.NewTicker(200 * time.Millisecond)
	defer ticker.Stop()
	for {
		select {
		case <-progress:
			return nil
		case <-ctx.Done():
			return work.Interrupted(ctx)
		case <-ticker.C:
			if err := pool.router.Writable(); err != nil {
				return err
			}
		}
	}
}

// Wait waits for an upload's outcome.
func (u *Upload) Wait(ctx context.Context) error {
	if !work.IsClosed(u.done) {
		began := time.Now()
		if err := u.pool.awaitStores(ctx, u.done); err != nil {
			return err
		}
		u.charge(ctx, began)
	}
	if u.err != nil {
		if err := u.pool.router.AwaitWritable(ctx); err != nil {
			return err
		}
	}
	return u.err
}

// charge divides a wait for the upload between the link and the stores.
func (u *Upload) charge(ctx context.Context, began time.Time) {
	waited, clock := time.Since(began), stages.Of(ctx)
	permit := min(u.clock.Get(stages.Permit), waited)
	clock.Add(stages.Permit, permit)
	clock.Add(stages.Store, waited-permit)
}

// lead returns how far a writer may be ahead of the stores just now. A crowd of them
// shares a few leads: filling one each would take all the machine's processors, at
// the expense of small saves, and none of the files would be safe any sooner. The
// caller holds buf.mu.
func (pool *Pool) lead(buf *Buffer) int64 {
	const leads, leastPart = 4, 8
	whole := pool.Lead
	if buf.taken <= sizes.Part { // the stores may have no turn for it until it is closed
		return whole
	}
	return min(max(leads*whole/max(pool.spools.Load(), 1), whole/leastPart), whole)
}

// KeepPace waits until the stores have taken all but the last part of a buffer.
func (buf *Buffer) KeepPace(ctx context.Context, t Target) error {
	pool := buf.pool
	var u *Upload
	for {
		buf.mu.Lock()
		if postponed := buf.sealAt != 0 && buf.state == bufferGrowing; postponed || buf.state == bufferFreed || buf.size-buf.taken <= pool.lead(buf) {
			buf.mu.Unlock()
			return nil
		}
		changed := buf.nextChange()
		buf.mu.Unlock()
		if u == nil {
			u = buf.Upload(t)
		}
		if work.IsClosed(u.done) {
			return u.Wait(ctx)
		}
		if err := pool.awaitStores(ctx, changed); err != nil {
			return err
		}
	}
}

// Await returns the buffers' uploads once all can be committed under a session.
func Await(ctx context.Context, session *metaclient.Session, t Target, buffers []*Buffer) ([]*Upload, error) {
	uploads := make([]*Upload, len(buffers))
	for i, buf := range buffers {
		uploads[i] = buf.Upload(t)
	}
	for _, u := range uploads {
		if err := u.Wait(ctx); err != nil {
			return nil, err
		}
		if u.session != session {
			return nil, wire.SessionExpired
		}
	}
	for i, buf := range buffers { // the first may have been moved during the wait for the last
		uploads[i] = buf.latest(uploads[i])
	}
	return uploads, nil
}

// Results returns what a save needs of uploads that have ended.
func Results(uploads []*Upload) []*wire.Upload {
	results := make([]*wire.Upload, len(uploads))
	for i, u := range uploads {
		results[i] = u.Result()
	}
	return results
}

// askAtOnce is how many uploads' stores TopUp asks together.
const askAtOnce = 64

// TopUp follows a refusal of what Await gave. It starts more copies of the uploads that were made for another mode, or have a copy
// on a store that has failed. If there are none such, there is no telling which was refused.
func (pool *Pool) TopUp(ctx context.Context, t Target, buffers []*Buffer, uploads []*Upload) {
	sites := pool.router.Sites()
	sound, suspect := make([][]*wire.Receipt, len(uploads)), make([]bool, len(uploads))
	var asking errgroup.Group
	asking.SetLimit(askAtOnce)
	for i, u := range uploads {
		if suspect[i] = u.sites != sites; suspect[i] {
			continue
		}
		asking.Go(func() error {
			if left := pool.blobs.Sound(ctx, pool.job(ctx, u, nil, t), u.result); len(left) < len(u.result.Receipts) {
				sound[i], suspect[i] = left, true
			}
			return nil
		})
	}
	_ = asking.Wait() // none fails
	some := slices.Contains(suspect, true)
	for i, u := range uploads {
		if !some || suspect[i] {
			buffers[i].topUp(t, u, sound[i])
		}
	}
}
