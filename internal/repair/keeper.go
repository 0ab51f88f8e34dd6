package repair

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/catalog"
	"github.com/twinfs/twinfs/internal/kv"
	"github.com/twinfs/twinfs/internal/wait"
	"github.com/twinfs/twinfs/internal/wire"
)

// A keeper does the work that concerns one store alone: the survey of its lost
// or leaving copies, the sweep of its abandoned uploads, and deletion.
type keeper struct {
	*Repairer
	id      uint32
	serials delay // of the last on its disk
	sweepAt time.Duration
	dead    walk
	stock   stocktake
}

const (
	sweepPage   = 1024
	deleteBatch = 1024

	// In a large grid each keeper's pauses grow, so that all together make at most
	// 500 rounds and 100 sweeps a second.
	roundPerStore = 2 * time.Millisecond
	sweepPerStore = 10 * time.Millisecond
)

func (r *Repairer) keep(ctx context.Context, id uint32) {
	k := &keeper{Repairer: r, id: id, dead: walk{longestPause: min(r.tuning.Grace, 10*time.Second)}}
	// A new primary must not shake hands with a thousand stores at once.
	wait.Sleep(ctx, 2*watchEvery)
	k.sweepAt = r.clock.now() + rand.N(r.spread(sweepPerStore)+1)
	for pause := rand.N(r.spread(roundPerStore) + 1); wait.Sleep(ctx, pause); pause = wait.Coarse(max(2*watchEvery, r.spread(roundPerStore))) {
		r.note(ctx, "looking after a store", k.round(ctx))
	}
}

// spread returns the time in which every store gets a turn of the given length.
func (r *Repairer) spread(perStore time.Duration) time.Duration {
	return time.Duration(len(r.scene.Load().stores)) * perStore
}

func (k *keeper) round(ctx context.Context) (err error) {
	sc := k.scene.Load()
	s := sc.stores[k.id]
	if s == nil {
		return nil
	}
	for s.Surveying() {
		if s, err = k.changeStore(ctx, func(tx kv.Txn) (*catalog.Store, error) { return catalog.Survey(tx, k.id) }); err != nil {
			return err
		}
	}
	k.note(ctx, "taking stock of a store", k.takeStock(ctx, s))
	if s.Down && !s.Removed {
		return nil
	}
	if now := k.clock.now(); now >= k.sweepAt && !s.Removed {
		k.sweepAt = now + max(k.tuning.Grace/8, k.spread(sweepPerStore))
		err = k.sweep(ctx)
	}
	return cmp.Or(err, k.deleteDead(ctx, s))
}

// informed reports whether the clients at a site have had time to say what they
// hold, since the promotion and since the site last came into sync.
func (r *Repairer) informed(site int) bool {
	sc := r.scene.Load()
	return sc.sites.Has(site) && r.clock.now()-sc.since[site] > r.tuning.Grace
}

func (r *Repairer) inUse(name catalog.BlobName) bool {
	if r.busy.has(name) || r.urged.has(name) {
		return true
	}
	_, held := r.primary.Held(name.Ino)
	return held && r.primary.SessionAlive(name.ID.Session)
}

// sweep looks once at each copy that has been on the store for a grace period.
func (k *keeper) sweep(ctx context.Context) error {
	var kept bool
	s, err := view(ctx, k.Repairer, func(rd kv.Reader) (*catalog.Store, error) {
		s, err := catalog.StoreByID(rd, k.id)
		kept = err == nil && catalog.Kept(rd, s.Site)
		return s, err
	})
	if err != nil || kept {
		return err
	}
	probe, err := k.command(ctx, s.Info(), 0, &wire.StoreCommand{List: &wire.ListCopies{After: s.Swept, Limit: 1}})
	if err != nil {
		return err
	}
	through := max(s.Floor, k.serials.observe(k.clock.now(), probe.LastSerial, k.tuning.Grace))
	for s.Swept < through && k.informed(s.Site) {
		before := s.Swept
		if s, err = k.sweepSome(ctx, s, through); err != nil || s.Swept <= before {
			return err
		}
	}
	return k.reviewSpared(ctx, s)
}

func (k *keeper) sweepSome(ctx context.Context, s *catalog.Store, through uint64) (*catalog.Store, error) {
	list := &wire.ListCopies{After: s.Swept, Through: through, Limit: sweepPage}
	reply, err := k.command(ctx, s.Info(), 0, &wire.StoreCommand{List: list})
	if err != nil {
		return nil, err
	}
	listing := catalog.Listing{Store: s, Through: through, InUse: make(map[catalog.BlobName]bool)}
	if n := len(reply.Copies); reply.More && n > 0 {
		listing.Through = min(through, reply.Copies[n-1].GetName().GetSerial())
	}
	listing.Strays, err = view(ctx, k.Repairer, func(rd kv.Reader) ([]*wire.ListedCopy, error) {
		return catalog.Strays(rd, k.id, reply.Copies), nil
	})
	if err != nil {
		return nil, err
	}
	for _, stray := range listing.Strays {
		name := catalog.BlobName{Ino: stray.GetName().GetIno(), ID: catalog.IDOf(stray.GetName().GetBlob())}
		listing.InUse[name] = k.inUse(name)
	}
	return update(ctx, k.Repairer, func(tx kv.Txn, env catalog.Env) (*catalog.Store, error) {
		return catalog.Sweep(tx, env, listing)
	})
}

// reviewSpared condemns the uploads that were spared for a writer who has gone.
func (k *keeper) reviewSpared(ctx context.Context, s *catalog.Store) error {
	for after := uint64(0); k.informed(s.Site); {
		spared, err := view(ctx, k.Repairer, func(rd kv.Reader) ([]catalog.Entry, error) { return catalog.Spared(rd, k.id, after) })
		if err != nil || len(spared) == 0 {
			return err
		}
		after = spared[len(spared)-1].Serial
		abandoned := slices.DeleteFunc(spared, func(e catalog.Entry) bool { return k.inUse(e.BlobName) })
		if len(abandoned) == 0 {
			continue
		}
		if err := k.primary.Update(ctx, func(tx kv.Txn, _ catalog.Env) error { return catalog.Condemn(tx, k.id, abandoned) }); err != nil {
			return err
		}
	}
	return nil
}

// deleteDead does a bounded share of the deletion, so that the rest of the
// keeper's work has its turn.
func (k *keeper) deleteDead(ctx context.Context, s *catalog.Store) error {
	for range 64 {
		sc := k.scene.Load()
		span, ok := k.dead.next(sc.ripe, sc.news)
		if !ok || !k.informed(s.Site) {
			break
		}
		doomed, err := k.takeDead(ctx, span)
		if err != nil {
			return err
		}
		if err := k.delete(ctx, s, doomed); err != nil {
			k.dead.skip(doomed[0].Place)
			k.dead.skip(doomed[len(doomed)-1].Place)
			return err
		}
	}
	return nil
}

// takeDead returns the next dead copies that nobody needs.
func (k *keeper) takeDead(ctx context.Context, span catalog.Span) (doomed []catalog.Dead, err error) {
	start, through, seen := time.Now(), span.Through, 0
	err = k.primary.View(ctx, func(rd kv.Reader) error {
		return catalog.EachDead(rd, k.id, span, func(d catalog.Dead, free bool) bool {
			if free {
				doomed = append(doomed, d)
			} else {
				k.dead.skip(d.Place)
			}
			if seen++; seen == deleteBatch {
				through = d.Place
			}
			return seen < deleteBatch
		})
	})
	if err != nil {
		return nil, err
	}
	k.dead.visited(through, time.Since(start))
	return slices.DeleteFunc(doomed, func(d catalog.Dead) bool {
		version, held := k.primary.Held(d.Ino)
		if held = held && version < d.Version; held {
			k.dead.skip(d.Place)
		}
		return held
	}), nil
}

// delete names each copy by its serial, so it cannot touch a later copy of the
// same blob, however late the command arrives.
func (k *keeper) delete(ctx context.Context, s *catalog.Store, doomed []catalog.Dead) error {
	if len(doomed) == 0 {
		return nil
	}
	var write uint64
	if !s.Removed {
		names := make([]*wire.CopyName, len(doomed))
		for i, d := range doomed {
			names[i] = &wire.CopyName{Ino: d.Ino, Blob: d.ID.Wire(), Serial: d.Serial}
		}
		reply, err := k.command(ctx, s.Info(), len(names), &wire.StoreCommand{Delete: names})
		if err != nil {
			return err
		}
		var deleted []catalog.Dead
		for i, d := range doomed {
			if reply.Results[i].GetFailure() == nil {
				deleted = append(deleted, d)
			} else {
				k.dead.skip(d.Place)
			}
		}
		doomed, write = deleted, reply.LastWrite
	}
	return k.primary.Update(ctx, func(tx kv.Txn, _ catalog.Env) error {
		if now, err := catalog.StoreByID(tx, k.id); err == nil && now.Life != s.Life {
			return wire.Errorf(wire.Unreachable, "store %s restarted during a deletion", s.Name)
		}
		return catalog.Deleted(tx, s, write, doomed)
	})
}
