package repair

import (
	"context"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A batch of deletions is closed at this many copies, or once this many bytes have
// to be read on other stores for it.
const (
	deleteBatch = 512
	proofBytes  = 256 << 20
)

// deleteDead does a bounded share of the deletion queue.
func (k *storeWorker) deleteDead(ctx context.Context) error {
	for range pagesPerRound {
		sc := k.clusterState.Load()
		span, ok := k.dead.next(sc.ripe, sc.news)
		if !ok {
			break
		}
		s, candidates, err := k.nextCandidates(ctx, span)
		if err != nil {
			return err
		}
		// The walk is past them now, so whatever goes wrong they must be marked for another visit.
		var deleted map[uint64]bool
		err = k.contain(func() (err error) {
			deleted, err = k.delete(ctx, s, candidates)
			return err
		})
		for _, c := range candidates {
			if !deleted[c.Place] {
				k.dead.skip(c.Place)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// nextCandidates returns the next dead copies that seem fit to delete or to take back.
func (k *storeWorker) nextCandidates(ctx context.Context, span catalog.Span) (s *catalog.Store, candidates []catalog.Candidate, err error) {
	start, sites, through := time.Now(), k.primary.Sites(), span.Through
	var verdicts []catalog.Verdict
	var seen []catalog.Candidate
	var bytes uint64
	var calendar catalog.Calendar
	ageing, site := false, k.clusterState.Load().stores[k.id].Site
	err = k.primary.View(ctx, func(rd kv.Reader) (err error) {
		if calendar, err = catalog.ReadCalendar(rd); err != nil {
			return err
		}
		s, err = catalog.EachDead(rd, sites, k.id, span, func(c catalog.Candidate, verdict catalog.Verdict) bool {
			c.Witnessed = c.Serial > k.witnessed && c.Serial>>wire.IncarnationShift == k.witnessed>>wire.IncarnationShift
			c.Young = c.Orphan && !c.Witnessed && k.tuning.OrphanGrace > 0 && calendar.Young(site, c.Dead)
			ageing = ageing || c.Young
			if c.Young && verdict == catalog.Delete || c.Witnessed && c.Orphan && verdict == catalog.Keep && sites != wire.BothSites {
				verdict = catalog.Rejudge(rd, sites, k.id, c)
			}
			seen, verdicts = append(seen, c), append(verdicts, verdict)
			if verdict == catalog.Delete {
				bytes += c.Size * uint64(len(c.Others))
			}
			full := len(seen) == deleteBatch || bytes >= proofBytes
			if full {
				through = c.Place
			}
			return !full
		})
		return err
	})
	if keep := k.tuning.OrphanGrace; err == nil && ageing && calendar.Due(time.Now().UnixNano(), keep) {
		err = k.primary.Update(ctx, func(tx kv.Txn, env catalog.Env) error { return catalog.AgeOrphans(tx, env, keep) })
	}
	if err != nil {
		return nil, nil, err
	}
	for i, c := range seen {
		c.InUse = verdicts[i] != catalog.Delete || k.inUse(ctx, s, c.Dead) || k.mayBeAnothers(c)
		if verdicts[i] == catalog.TakeBack || !c.InUse {
			candidates = append(candidates, c)
		} else {
			k.dead.skip(c.Place)
		}
	}
	k.dead.visited(through, wasted(time.Since(start), len(candidates), len(seen)))
	return s, candidates, nil
}

// inUse reports whether a reader may have a layout with a dead copy, or a writer may
// yet commit it. Until the clients at its site have had time to say what they hold,
// since the promotion and since the site came into sync, any may. So may one that
// has not said so since the copy died.
func (r *Repairer) inUse(ctx context.Context, s *catalog.Store, d catalog.Dead) bool {
	sc := r.clusterState.Load()
	if !sc.sites.Has(s.Site) || r.clock.now()-sc.since[s.Site] <= r.tuning.Grace || d.Place > sc.reported {
		return true
	}
	return d.Orphan && (r.busy.has(d.BlobName) || r.expedited.has(d.BlobName)) || r.primary.Retains(ctx, s.ID, d)
}

// mayBeAnothers reports whether a copy may be all that is left of a file in a history that the primary has yet to meet.
func (r *Repairer) mayBeAnothers(c catalog.Candidate) bool {
	return c.Orphan && !c.Witnessed && len(c.Others) == 0 && r.primary.Uncompared()
}

// delete has the candidates judged, and deletes those that are condemned. It returns
// their places. The order names each copy by its serial and the store by its
// incarnation, so however late it arrives it can touch nothing else.
func (k *storeWorker) delete(ctx context.Context, s *catalog.Store, candidates []catalog.Candidate) (deleted map[uint64]bool, err error) {
	if len(candidates) == 0 {
		return nil, nil
	}
	before := k.clusterState.Load()
	if err := k.askOthers(ctx, candidates); err != nil {
		return nil, err
	}
	doomed, err := update(ctx, k.Repairer, func(tx kv.Txn, env catalog.Env) ([]catalog.Dead, error) {
		return catalog.Condemn(tx, env, s, candidates)
	})
	if err != nil || len(doomed) == 0 {
		return nil, err
	}
	if err := k.othersStillAnswer(ctx, before, s.Site, candidates); err != nil {
		return nil, err
	}
	names := make([]*wire.CopyName, len(doomed))
	for i, d := range doomed {
		names[i] = &wire.CopyName{Ino: d.Ino, Blob: d.ID.Wire(), Serial: d.Serial}
	}
	reply, err := k.order(ctx, s, len(names), &wire.StoreCommand{Delete: names})
	if err != nil {
		return nil, err
	}
	var gone []catalog.Dead
	deleted = make(map[uint64]bool, len(doomed))
	for i, d := range doomed {
		if reply.Results[i].GetFailure() == nil {
			gone, deleted[d.Place] = append(gone, d), true
		}
	}
	if err := k.primary.Update(ctx, func(tx kv.Txn, _ catalog.Env) error { return catalog.Deleted(tx, s, gone) }); err != nil {
		return nil, err
	}
	return deleted, nil
}

// askOthers has the copies that make the candidates needless read through, and leaves
// each candidate with those that were intact. The others may have rotted, or be on
// stores that died a moment ago, and then the candidate is the best that there is.
func (k *storeWorker) askOthers(ctx context.Context, candidates []catalog.Candidate) error {
	var asked []catalog.Reading
	for _, c := range candidates {
		for _, other := range c.Others {
			if !c.InUse {
				asked = append(asked, catalog.Reading{BlobName: c.BlobName, Copy: other})
			}
		}
	}
	intact := make(map[catalog.Copy]bool, len(asked))
	var bad []catalog.Reading
	for _, reading := range k.readThrough(ctx, asked, false) {
		intact[reading.Copy] = reading.Intact
		if !reading.Intact {
			bad = append(bad, reading)
		}
	}
	for i, c := range candidates {
		candidates[i].Others = slices.DeleteFunc(c.Others, func(other catalog.Copy) bool { return !intact[other] })
	}
	return k.record(ctx, bad)
}

// othersStillAnswer fails unless each store whose copy was read through answers again, in
// the incarnation that it had before. The reading and the commit can each take many
// seconds, and a disk that has gone meanwhile must stop the order to delete.
// Those at the candidates' site are asked last, since an answer can take as long to cross the link.
// See journal/098-deterministic-simulation.md.
func (k *storeWorker) othersStillAnswer(ctx context.Context, before *clusterState, site int, candidates []catalog.Candidate) error {
	others := [2]map[uint32]bool{{}, {}}
	for _, c := range candidates {
		for _, other := range c.Others {
			others[other.Site][other.Store] = true
		}
	}
	if _, err := k.askAgain(ctx, before, others[1-site]); err != nil {
		return err
	}
	_, err := k.askAgain(ctx, before, others[site])
	return err
}
