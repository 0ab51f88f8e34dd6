package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// askAgain sends each store one small request, and returns those that answer in the
// incarnation that sc has. The error is that of any other. It is the last step before
// bytes are given up for copies elsewhere: a store counts as up for seconds after its death.
func (r *Repairer) askAgain(ctx context.Context, sc *clusterState, stores map[uint32]bool) (answered map[uint32]bool, failure error) {
	answered = make(map[uint32]bool, len(stores))
	var mu sync.Mutex
	var group sync.WaitGroup
	for id := range stores {
		group.Go(func() {
			err := r.contain(func() error {
				s := sc.stores[id]
				if s == nil {
					return wire.Errorf(wire.Changed, "store %d has only just registered", id)
				}
				return r.ping(ctx, s)
			})
			mu.Lock()
			defer mu.Unlock()
			answered[id], failure = err == nil, cmp.Or(failure, err)
		})
	}
	group.Wait()
	return answered, failure
}

// AskStores returns once each store that the catalog counts on for a file has answered, or has been missed.
// What the catalog then says of the file's copies is no older than the call.
func (r *Repairer) AskStores(ctx context.Context, ino uint64) error {
	stores, err := view(ctx, r, func(rd kv.Reader) ([]uint32, error) { return catalog.Holders(rd, ino) })
	return cmp.Or(r.hearFromAll(ctx, stores), err)
}

// AskAllStores is AskStores for every file.
func (r *Repairer) AskAllStores(ctx context.Context) error {
	stores, err := view(ctx, r, catalog.Stores)
	var ids []uint32
	for _, s := range stores {
		ids = append(ids, s.Id)
	}
	return cmp.Or(r.hearFromAll(ctx, ids), err)
}

func (r *Repairer) hearFromAll(ctx context.Context, stores []uint32) error {
	errs := make([]error, len(stores))
	var group sync.WaitGroup
	for i, id := range stores {
		group.Go(func() { errs[i] = r.contain(func() error { return r.hearFrom(ctx, id) }) })
	}
	group.Wait()
	return cmp.Or(errs...)
}

// hearFrom settles for a heartbeat if its request fails, or takes longer than one would.
func (r *Repairer) hearFrom(ctx context.Context, id uint32) error {
	const askFor, lookEvery = time.Second, 50 * time.Millisecond
	for began, asked := r.clock.now(), false; ; asked = true {
		s, err := view(ctx, r, func(rd kv.Reader) (*catalog.Store, error) { return catalog.StoreByID(rd, id) })
		if err != nil || s.State != catalog.Up || !r.primary.Sites().Has(s.Site) {
			return err
		}
		if h, _ := r.heartbeats.last(s); h.firstHand > began+watchEvery && h.incarnation == s.Incarnation && !h.failing {
			return nil
		}
		if !asked {
			brief, cancel := context.WithTimeout(ctx, askFor)
			err := r.ping(brief, s)
			if cancel(); err == nil {
				return nil
			}
		}
		if !wait.Sleep(ctx, lookEvery) {
			return ctx.Err()
		}
	}
}

// ping fails unless a store runs in the given incarnation, and its disk works.
func (r *Repairer) ping(ctx context.Context, s *catalog.Store) error {
	_, err := r.order(ctx, s, 0, &wire.StoreCommand{List: &wire.ListCopies{After: s.Compared, Limit: 1}})
	return err
}

// A copyID names a copy, whatever its state.
type copyID struct {
	store  uint32
	serial uint64
}

// promptly is how soon after their orders receipts must have come, to be as good as asking again.
const promptly = 100 * time.Millisecond

// confirmCopies finds the copies for which a batch's inline bytes may be given up. One that the
// batch has made has its receipt, and an earlier one is read through. Then their stores are asked
// again, unless all have only just given receipts, in the incarnations that sc had before the orders.
func (r *Repairer) confirmCopies(ctx context.Context, sc *clusterState, ordered time.Time, backlog []catalog.QueueEntry, receipts []*wire.Receipt) (catalog.Answered, error) {
	made, fresh := make(map[catalog.BlobName][]copyID, len(backlog)), time.Since(ordered) < promptly
	for _, receipt := range receipts {
		name, c := catalog.BlobName{Ino: receipt.Ino, ID: catalog.IDOf(receipt.Blob)}, copyID{receipt.Copy.GetStore(), receipt.Copy.GetSerial()}
		made[name] = append(made[name], c)
		s := sc.stores[c.store]
		fresh = fresh && s != nil && s.Incarnation == c.serial>>wire.IncarnationShift
	}
	intact, stores := make(map[copyID]bool, len(receipts)), make(map[uint32]bool)
	var earlier []catalog.Reading
	for _, d := range backlog {
		if d.Inline == 0 || len(d.Copies)+len(made[d.BlobName]) < 2 {
			continue
		}
		for _, c := range made[d.BlobName] {
			intact[c], stores[c.store] = true, true
		}
		for _, c := range d.Copies {
			if !c.Damaged {
				earlier = append(earlier, catalog.Reading{BlobName: d.BlobName, Copy: c})
			}
		}
	}
	if fresh && len(earlier) == 0 {
		return func(c catalog.Copy) bool { return intact[copyID{c.Store, c.Serial}] }, nil
	}
	readings := r.readThrough(ctx, earlier, false)
	for _, reading := range readings {
		if c := reading.Copy; reading.Intact {
			intact[copyID{c.Store, c.Serial}], stores[c.Store] = true, true
		}
	}
	if err := r.record(ctx, slices.DeleteFunc(readings, func(reading catalog.Reading) bool { return reading.Intact })); err != nil {
		return catalog.NoAnswers, err
	}
	answered, err := r.askAgain(ctx, sc, stores)
	return func(c catalog.Copy) bool { return intact[copyID{c.Store, c.Serial}] && answered[c.Store] }, err
}
