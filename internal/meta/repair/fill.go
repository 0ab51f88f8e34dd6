package repair

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A store that is much emptier than its site, as a new one is, is filled from the site's fuller stores.
// See journal/259-filling-a-new-store.md.

const (
	// fillGap is how far a store's share in use must be below its site's, for it to be filled.
	fillGap = 0.1
	// fillLimit is the share of a store past which only saves and repair may fill it.
	fillLimit = 0.75
	fillBytes = 64 << 20 // after which a batch is closed
)

var errUnsettled = wire.Errorf(wire.Changed, "the grid has more pressing work than filling a store")

// A transfer is some bytes that are to move from one store to another at its site.
type transfer struct {
	from, to *catalog.Store
	bytes    uint64
}

func bytesUsed(room catalog.Room) float64 {
	return float64(room.Capacity - min(room.Free, room.Capacity))
}

// planFill returns the transfers that bring the emptiest of a site's stores to the share that the site has in use.
func planFill(stores []*catalog.Store) (plan []transfer) {
	var used, capacity float64
	for _, s := range stores {
		used, capacity = used+bytesUsed(s.Room), capacity+float64(s.Capacity)
	}
	share := func(s *catalog.Store) float64 { return bytesUsed(s.Room) / float64(s.Capacity) }
	slices.SortFunc(stores, func(a, b *catalog.Store) int { return cmp.Or(cmp.Compare(share(b), share(a)), cmp.Compare(a.ID, b.ID)) })
	mean, given := used/capacity, make([]float64, len(stores))
	for _, to := range slices.Backward(stores) {
		if share(to) > mean-fillGap {
			break
		}
		wanted := (min(mean, fillLimit) - share(to)) * float64(to.Capacity)
		for i, from := range stores {
			if bytes := min(wanted, (share(from)-mean)*float64(from.Capacity)-given[i]); bytes >= 1 {
				plan = append(plan, transfer{from, to, uint64(bytes)})
				wanted, given[i] = wanted-bytes, given[i]+bytes
			}
		}
	}
	return plan
}

// steady reports whether a store is in service, as it was before and in the same incarnation.
func steady(was, is *catalog.Store) bool {
	serves := func(s *catalog.Store) bool { return s != nil && s.State == catalog.Up && !s.Draining && !s.InDoubt() }
	return serves(was) && serves(is) && was.Incarnation == is.Incarnation
}

// fill waits for StoreGoneAfter before each plan. By then a new store has shown that it stays up, and the room
// that the last plan freed has come back.
func (r *Repairer) fill(ctx context.Context) {
	for {
		before := r.clusterState.Load()
		if !wait.Sleep(ctx, max(r.tuning.StoreGoneAfter, 2*r.tuning.Grace, downAfter)) {
			return
		}
		var sites [2][]*catalog.Store
		for _, s := range r.clusterState.Load().stores {
			if steady(before.stores[s.ID], s) && s.Capacity > 0 {
				sites[s.Site] = append(sites[s.Site], s)
			}
		}
		for _, t := range slices.Concat(planFill(sites[0]), planFill(sites[1])) {
			moved, err := r.transfer(ctx, t)
			if r.note(ctx, "filling a store", err); moved > 0 {
				r.log.Info("moved copies to an emptier store", "from", t.from.Name, "to", t.to.Name, "bytes", moved)
			}
		}
	}
}

// transfer moves one batch at a time, and rests for as long as each took.
func (r *Repairer) transfer(ctx context.Context, t transfer) (moved uint64, err error) {
	for after, more := uint64(0), true; more && moved < t.bytes; {
		began := time.Now()
		room, err := r.roomToFill(ctx, t)
		if err != nil || room == 0 {
			return moved, err
		}
		var batch []*catalog.Blob
		var bytes, seen uint64
		more = false
		err = r.primary.View(ctx, func(rd kv.Reader) error {
			return catalog.EachMovable(rd, t.from.ID, after, func(serial uint64, b *catalog.Blob) bool {
				// A blob that is larger than the whole transfer could be moved back and forth for ever.
				if b != nil && b.Size <= t.bytes {
					if bytes+b.Size > min(room, t.bytes-moved) {
						return false
					}
					batch, bytes = append(batch, b), bytes+b.Size
				}
				after, seen = serial, seen+1
				more = seen == batchBlobs || bytes >= fillBytes
				return !more
			})
		})
		if err == nil {
			err = r.moveBatch(ctx, t, batch)
		}
		if err != nil {
			return moved, err
		}
		moved += bytes
		wait.Sleep(ctx, time.Since(began))
	}
	return moved, nil
}

// roomToFill returns how much a store may yet be given. It fails if either store has changed since the plan, or repair
// has work to do, or the site deletes nothing, so that a copy which moved would take room twice.
func (r *Repairer) roomToFill(ctx context.Context, t transfer) (uint64, error) {
	backlog, err := view(ctx, r, catalog.Backlog)
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return 0, err
	}
	sc := r.clusterState.Load()
	repairing := backlog.Files > backlog.InlineFiles+backlog.UnreachableFiles || backlog.UntidyBlobs > 0
	changed := !steady(t.from, sc.stores[t.from.ID]) || !steady(t.to, sc.stores[t.to.ID])
	if changed || sc.sites != wire.BothSites || repairing || wire.Sites(backlog.KeptSites).Has(t.to.Site) {
		return 0, errUnsettled
	}
	h, _ := r.heartbeats.last(t.to)
	return uint64(max(fillLimit*float64(h.room.Capacity)-bytesUsed(h.room), 0)), nil
}

// moveBatch offers only the copies that are to move, so nothing crosses the link.
func (r *Repairer) moveBatch(ctx context.Context, t transfer, batch []*catalog.Blob) error {
	o := &order{store: t.to.Info()}
	defer func() {
		for _, d := range o.backlog {
			r.busy.drop(d.BlobName)
		}
	}()
	for _, b := range batch {
		if r.busy.take(b.BlobName) {
			b.Copies = slices.DeleteFunc(b.Copies, func(c catalog.Copy) bool { return c.Store != t.from.ID })
			o.backlog = append(o.backlog, catalog.QueueEntry{Blob: b})
		}
	}
	if len(o.backlog) == 0 {
		return nil
	}
	failure := r.carryOut(ctx, r.clusterState.Load(), o, false)
	if len(o.receipts) == 0 {
		return failure
	}
	return cmp.Or(r.primary.UpdateAhead(ctx, func(tx kv.Txn, env catalog.Env) error { return catalog.MoveCopies(tx, env, o.receipts) }), failure)
}
