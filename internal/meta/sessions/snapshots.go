package sessions

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
)

const snapshotPoll = 2 * time.Second

// followSchedules takes the snapshots that are due, and ends those that have expired. Only the
// ending waits for every server's clock, so that one which is behind stops no snapshot.
func (m *Manager) followSchedules(ctx context.Context) error {
	find := func(now int64) (work namespace.SnapshotWork, err error) {
		err = m.primary.View(ctx, func(r kv.Reader) error {
			work, err = namespace.FindSnapshotWork(r, now)
			return err
		})
		return work, err
	}
	work, err := find(m.primary.Today())
	err = errors.Join(err, finishAll(ctx, m.primary, work.Take, stepsPerTxn, func(tx kv.Txn, env catalog.Env, project uint64) (bool, error) {
		return true, namespace.TakeScheduled(tx, env, project, m.primary.Today())
	}))
	if len(work.Expire) == 0 {
		return err
	}
	agreed := m.primary.AgreedToday(ctx)
	work, unread := find(agreed)
	logged := map[uint64]bool{} // a step is run again after a recall; only the sequencer runs them
	return errors.Join(err, unread, finishAll(ctx, m.primary, work.Expire, stepsPerTxn, func(tx kv.Txn, _ catalog.Env, project uint64) (bool, error) {
		ended, err := namespace.ExpireSnapshots(tx, project, agreed)
		for _, s := range ended {
			if !logged[s.Number] && !snapshots.IsFreeze(project) {
				audit.Discard("primary", fmt.Sprintf("delete the expired snapshot %q of %s", s.Name, namespace.Path(tx, project)), nil, err)
			}
			logged[s.Number] = true
		}
		return true, err
	}))
}

// sweepSnapshots frees what only deleted snapshots held.
func (m *Manager) sweepSnapshots(ctx context.Context) error {
	return finishQueue(ctx, m.primary, snapshots.Sweeps, 1, namespace.SweepSnapshot)
}
