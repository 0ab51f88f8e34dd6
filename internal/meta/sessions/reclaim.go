package sessions

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// maxOrphans is how many files' grace periods run at once. The rest wait.
	maxOrphans = 1 << 20
	// A transaction takes this many steps, so that it holds up saves only briefly,
	// and this many are in flight.
	stepsPerTxn  = 16
	bytesPerTxn  = 16 << 10 // after steps that wrote this much, it takes no more
	txnsInFlight = 16
)

// orphanReaper times the files that have lost their last name.
type orphanReaper struct{ *Manager }

// reclaim frees the orphans that nobody has held for a grace period, once any client
// that opened one has had to report it.
func (o *orphanReaper) reclaim(ctx context.Context) error {
	var orphans []uint64
	var kept map[uint64]bool
	counted := map[uint64]bool{}
	// Read first: once it has stopped waiting for a session, what that may have open is kept instead.
	unwanted := max(o.tuning.Grace, o.Unreported())
	err := o.primary.View(ctx, func(r kv.Reader) error {
		namespace.Orphans(r, 0, func(ino uint64, inUse bool) bool {
			// Those that need nothing done take no place, or one user's could crowd out all others.
			if inUse && o.reportedOpen(ino) {
				return true
			}
			orphans = append(orphans, ino)
			if inUse {
				counted[ino] = true
			}
			return len(orphans) < maxOrphans
		})
		kept = o.keptForSilent(r, orphans)
		return nil
	})
	if err != nil {
		return err
	}
	unwanted = max(unwanted, o.Unreported())
	now, since := time.Now(), make(map[uint64]time.Time, len(orphans))
	var due, miscounted []uint64
	for _, ino := range orphans {
		first, known := o.lastWanted(ino)
		held := o.held(ino)
		if held || kept[ino] || !known {
			first = now
		}
		// At first sight, a hold may date from before the file was closed.
		if counted[ino] && !held || !counted[ino] && held && known && o.reportedOpen(ino) {
			miscounted = append(miscounted, ino)
		}
		since[ino] = first
		if now.Sub(first) >= unwanted {
			due = append(due, ino)
		}
	}
	o.mu.Lock()
	o.wanted = since
	o.mu.Unlock()
	err = finishAll(ctx, o.primary, miscounted, stepsPerTxn, func(tx kv.Txn, _ catalog.Env, ino uint64) (bool, error) {
		return true, namespace.SetInUse(tx, ino, !counted[ino])
	})
	return errors.Join(err, finishAll(ctx, o.primary, due, stepsPerTxn, namespace.Reclaim))
}

func (m *Manager) lastWanted(ino uint64) (at time.Time, known bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	at, known = m.wanted[ino]
	return at, known
}

// Endangered returns copies of the holds on orphans whose grace periods run. There are few
// enough to check, and then spare, however long the list is.
func (m *Manager) Endangered(holds []*wire.Hold) (found []*wire.Hold) {
	const most = 4096
	for some := range slices.Chunk(holds, holdsAtOnce) {
		m.mu.Lock()
		for _, h := range some {
			if _, timed := m.wanted[h.GetIno()]; timed && len(found) < most {
				found = append(found, h.CloneVT())
			}
		}
		m.mu.Unlock()
	}
	return found
}

// Spare restarts the grace periods of the orphans in a list that cannot be kept, which takes no room.
// Its client sends it again every few seconds, and meanwhile Unreported makes those periods long.
func (m *Manager) Spare(holds []*wire.Hold) {
	now := time.Now()
	m.inSteps(holds, func(ino uint64) {
		if _, timed := m.wanted[ino]; timed {
			m.wanted[ino] = now
		}
	})
}

// reportedOpen is held without the benefit of the doubt.
func (m *Manager) reportedOpen(ino uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.holds[ino]) > 0
}

// finishAll repeats a bounded step for each id until the step says that it is done.
// One that fails does not hold up the others.
func finishAll[ID any](ctx context.Context, p Primary, ids []ID, perTxn int, step func(kv.Txn, catalog.Env, ID) (bool, error)) error {
	var group errgroup.Group
	group.SetLimit(txnsInFlight)
	var failure error
	var once sync.Once
	for todo := range slices.Chunk(ids, perTxn) {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			for len(todo) > 0 {
				before := todo
				err := p.Update(ctx, func(tx kv.Txn, env catalog.Env) error {
					todo = before // it is run again after a recall
					for done, wrote := true, 0; done && wrote < bytesPerTxn && len(todo) > 0; {
						draft := kv.NewDraft(tx)
						var err error
						if done, err = step(draft, env, todo[0]); err == nil {
							wrote += draft.Size()
							draft.MergeInto(tx)
						} else {
							once.Do(func() { failure = err })
						}
						if done || err != nil {
							todo = todo[1:]
						}
					}
					return nil
				})
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), failure)
}
