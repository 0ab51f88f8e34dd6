package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// compactionSession plus the epoch is the session of the blobs that compaction
// makes. No client's session is as high.
const compactionSession = wire.MaxRange + 1

// compact gives each fragmented file one merge at a time, in turn.
func (r *Repairer) compact(ctx context.Context) {
	const workers, filesAtOnce = 16, 256
	var group errgroup.Group
	group.SetLimit(workers)
	defer group.Wait()
	queue := walk{longestPause: 10 * time.Second}
	var working claims[uint64]
	for ctx.Err() == nil {
		last, err := view(ctx, r, catalog.LastPlace)
		span, ok := queue.next(last, r.clusterState.Load().news)
		var places, inos []uint64
		if start := time.Now(); err == nil && ok {
			err = r.primary.View(ctx, func(rd kv.Reader) error {
				return catalog.EachFragmented(rd, span, func(place, ino uint64) bool {
					places, inos = append(places, place), append(inos, ino)
					if len(inos) == filesAtOnce {
						span.Through = place
					}
					return len(inos) < filesAtOnce
				})
			})
			if err == nil {
				queue.visited(span.Through, time.Since(start))
			}
		}
		r.note(ctx, "reading the list of fragmented files", err)
		for i, ino := range inos {
			if !working.take(ino) {
				queue.skip(places[i])
				continue
			}
			group.Go(func() error {
				defer working.drop(ino)
				var reviewed bool
				err := r.contain(func() (err error) {
					reviewed, err = r.compactFile(ctx, ino)
					return err
				})
				r.note(ctx, "compacting a file", err)
				if !reviewed {
					queue.skip(places[i])
				}
				return nil
			})
		}
		if len(inos) < filesAtOnce {
			wait.Sleep(ctx, watchEvery)
		}
	}
}

// compactFile reports whether the file has left its place in the queue. After a
// merge it is at the back.
func (r *Repairer) compactFile(ctx context.Context, ino uint64) (reviewed bool, err error) {
	start, sites := time.Now(), r.primary.Sites()
	m, err := view(ctx, r, func(rd kv.Reader) (*catalog.Merge, error) { return catalog.PlanMerge(rd, sites, ino) })
	// Planning reads all of a file's extents. This keeps a huge one that never
	// stops changing from taking more than a tenth of a processor.
	if !wait.Sleep(ctx, 10*time.Since(start)) || err != nil || m.Later {
		return false, err
	}
	var receipts []*wire.Receipt
	if len(m.Pieces) > 0 {
		r.composed.CompareAndSwap(0, uint64(time.Now().UnixMicro()))
		id := catalog.BlobID{Session: compactionSession + r.primary.Epoch(), Number: r.composed.Add(1)}
		name := catalog.BlobName{Ino: ino, ID: id}
		r.busy.take(name)
		defer r.busy.drop(name)
		if receipts, err = r.compose(ctx, m, id, sites); err != nil {
			return false, err
		}
	}
	err = r.primary.Update(ctx, func(tx kv.Txn, env catalog.Env) error {
		if err := catalog.CommitMerge(tx, env, m, receipts); err != nil {
			return err
		}
		return catalog.Reviewed(tx, m)
	})
	return err == nil, err
}

// compose has two stores each build the merged blob from the copies nearest to
// it, so that nothing crosses the link.
func (r *Repairer) compose(ctx context.Context, m *catalog.Merge, id catalog.BlobID, sites wire.Sites) ([]*wire.Receipt, error) {
	sc := r.clusterState.Load()
	recipe := &wire.ComposeBlob{Ino: m.Ino, Id: id.Wire()}
	for _, b := range m.Sources {
		recipe.Sources = append(recipe.Sources, sc.source(b))
	}
	for _, e := range m.Pieces {
		source := slices.IndexFunc(m.Sources, func(b *catalog.Blob) bool { return b.ID == e.Blob })
		recipe.Pieces = append(recipe.Pieces, &wire.Extent{Length: e.Length, Blob: uint32(source), BlobOffset: e.BlobOffset})
	}
	var stores [2]*wire.StoreInfo
	var not []uint32
	for i := range stores {
		site := i
		if !sites.Has(site) {
			site = 1 - site
		}
		var err error
		if stores[i], err = r.client.Pick(ctx, site, not...); err != nil {
			return nil, err
		}
		not = append(not, stores[i].Id)
		for id, s := range sc.stores {
			if s.Site == site && s.Machine() == sc.machineOf(stores[i].Id) {
				not = append(not, id)
			}
		}
	}

	var group sync.WaitGroup
	receipts, errs := make([]*wire.Receipt, len(stores)), make([]error, len(stores))
	for i, store := range stores {
		group.Go(func() {
			errs[i] = r.contain(func() (err error) {
				receipts[i], err = r.composeOn(ctx, store, recipe)
				return err
			})
		})
	}
	group.Wait()
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	// The sources are about to be given up, and one store may have finished long before the other.
	_, err := r.askAgain(ctx, sc, map[uint32]bool{stores[0].Id: true, stores[1].Id: true})
	return receipts, err
}

func (r *Repairer) composeOn(ctx context.Context, store *wire.StoreInfo, recipe *wire.ComposeBlob) (*wire.Receipt, error) {
	reply, err := r.command(ctx, store, 1, &wire.StoreCommand{Compose: recipe})
	if err != nil {
		return nil, err
	}
	receipt, err := reply.Results[0].GetReceipt(), reply.Results[0].GetFailure().Err()
	if err == nil && receipt == nil {
		err = wire.Errorf(wire.Internal, "store %s gave no receipt", store.Name)
	}
	return receipt, err
}

// release finishes the cuts that were too large for one transaction.
func (r *Repairer) release(ctx context.Context) {
	for done := uint64(0); ctx.Err() == nil; {
		var next, last uint64
		err := r.primary.View(ctx, func(rd kv.Reader) (err error) {
			last, err = catalog.LastPlace(rd)
			next = catalog.NextRelease(rd, catalog.Span{After: done, Through: last})
			return err
		})
		if err == nil && next != 0 {
			last = next
			err = r.primary.Update(ctx, func(tx kv.Txn, _ catalog.Env) error { return catalog.Release(tx, next) })
		}
		r.note(ctx, "releasing blobs", err)
		if err == nil {
			done = last
		}
		if err != nil || next == 0 {
			wait.Sleep(ctx, watchEvery)
		}
	}
}
