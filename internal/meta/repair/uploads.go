package repair

import (
	"context"
	"math"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A lastCopy is the newest serial that a store had when it was asked, and since when it is known to have had it.
type lastCopy struct {
	serial uint64
	seen   time.Time
}

// checkUnsaved fails with NotEmpty while a writer may rely on a store for an upload that it has yet to save.
// Draining does not move those, since only the writer has their receipts. It moves them itself, and then says so.
func (r *Repairer) checkUnsaved(ctx context.Context, store *wire.StoreInfo) error {
	uploaders := map[uint64]bool{}
	// In this order, a copy that an inventory enters meanwhile is not missed.
	last, err := r.findUnindexed(ctx, store.Id, uploaders)
	if err != nil {
		return wire.Errorf(wire.NotEmpty, "%s has yet to list its newest copies: %v", store.Name, err)
	}
	err = r.eachDeadPage(ctx, store.Id, func(page []catalog.Candidate) error {
		for _, c := range page {
			if c.Orphan && len(c.Others) == 0 {
				uploaders[c.ID.Session] = true
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	age := r.ageOfLastCopy(store.Id, last)
	for session := range uploaders {
		if r.primary.ReliesOn(session, store.Id, age) {
			return wire.Errorf(wire.NotEmpty, "%s has an upload that a program may have yet to save", store.Name)
		}
	}
	return nil
}

// findUnindexed notes the sessions whose copies are too new for an inventory, and have had no save. It returns the store's last serial.
func (r *Repairer) findUnindexed(ctx context.Context, store uint32, sessions map[uint64]bool) (last uint64, err error) {
	s, err := view(ctx, r, func(rd kv.Reader) (*catalog.Store, error) { return catalog.StoreByID(rd, store) })
	if err != nil {
		return 0, err
	}
	probe, err := r.order(ctx, s, 0, &wire.StoreCommand{List: &wire.ListCopies{After: s.Compared, Limit: 1}})
	if err != nil {
		return 0, err
	}
	for span := (catalog.Span{After: s.Compared, Through: probe.LastSerial}); !empty(span); {
		c, err := r.compareOnly(ctx, store, span)
		if err != nil {
			return 0, err
		}
		for _, name := range c.Unknown() {
			sessions[name.ID.Session] = true
		}
		span.After = c.Through
	}
	return probe.LastSerial, nil
}

// ageOfLastCopy returns how old all of a store's copies are at least, given its last serial.
func (r *Repairer) ageOfLastCopy(store uint32, serial uint64) time.Duration {
	if known, ok := r.lastCopies.Load(store); ok && known.(lastCopy).serial == serial {
		return time.Since(known.(lastCopy).seen)
	}
	r.lastCopies.Store(store, lastCopy{serial, time.Now()})
	return 0
}

// eachDeadPage visits a store's deletion queue, outside any transaction.
func (r *Repairer) eachDeadPage(ctx context.Context, store uint32, visit func([]catalog.Candidate) error) error {
	for span := (catalog.Span{Through: math.MaxUint64}); ; {
		var page []catalog.Candidate
		err := r.primary.View(ctx, func(rd kv.Reader) error {
			page = nil
			_, err := catalog.EachDead(rd, wire.BothSites, store, span, func(c catalog.Candidate, _ catalog.Verdict) bool {
				page = append(page, c)
				return len(page) < deleteBatch
			})
			return err
		})
		if err != nil || len(page) == 0 {
			return err
		}
		if err := visit(page); err != nil {
			return err
		}
		span.After = page[len(page)-1].Place
	}
}
