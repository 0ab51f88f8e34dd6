package repair

import (
	"context"

	"github.com/twinfs/twinfs/internal/catalog"
	"github.com/twinfs/twinfs/internal/kv"
	"github.com/twinfs/twinfs/internal/wire"
)

// A stocktake looks for the copies that the catalog counts on and a store no longer has.
// A history that was given up may have deleted any, with no restart to show for it. So
// each primary takes stock once at a site where deletion is stopped.
type stocktake struct {
	due, done bool
	after     uint64 // the serials through this have been compared
}

// stocktakePages is how much of a stocktake one round does.
const stocktakePages = 64

func (k *keeper) takeStock(ctx context.Context, s *catalog.Store) (err error) {
	st := &k.stock
	if !st.due {
		st.due, err = view(ctx, k.Repairer, func(rd kv.Reader) (bool, error) { return catalog.Kept(rd, s.Site), nil })
	}
	for range stocktakePages {
		if err != nil || !st.due || st.done || s.Down || !k.scene.Load().sites.Has(s.Site) {
			break
		}
		err = k.takeSomeStock(ctx, s)
	}
	return err
}

func (k *keeper) takeSomeStock(ctx context.Context, s *catalog.Store) error {
	st := &k.stock
	reply, err := k.command(ctx, s.Info(), 0, &wire.StoreCommand{List: &wire.ListCopies{After: st.after, Limit: sweepPage}})
	if err != nil {
		return err
	}
	through, present := reply.LastSerial, make(map[uint64]bool, len(reply.Copies))
	for _, c := range reply.Copies {
		if present[c.GetName().GetSerial()] = true; reply.More {
			through = c.GetName().GetSerial()
		}
	}
	// A copy that is live now, and had its serial before the listing, should be in it.
	var missing []catalog.Entry
	more := reply.More
	err = k.primary.View(ctx, func(rd kv.Reader) error {
		return catalog.EachEntry(rd, k.id, st.after, func(e catalog.Entry) bool {
			if e.Serial <= through && !e.Dead && !present[e.Serial] {
				if missing = append(missing, e); len(missing) == batchBlobs {
					through, more = e.Serial, true
				}
			}
			return e.Serial < through
		})
	})
	if err == nil && len(missing) > 0 {
		k.complain("stock", "a store lacks copies that it was thought to have", "store", s.Name, "copies", len(missing))
		err = k.primary.Update(ctx, func(tx kv.Txn, _ catalog.Env) error { return markMissing(tx, k.id, missing) })
	}
	if err == nil {
		st.after, st.done = through, !more
	}
	return err
}

func markMissing(tx kv.Txn, store uint32, copies []catalog.Entry) error {
	for _, e := range copies {
		if err := catalog.MarkDamaged(tx, e.BlobName, &wire.Copy{Store: store, Serial: e.Serial}); err != nil {
			return err
		}
	}
	return nil
}
