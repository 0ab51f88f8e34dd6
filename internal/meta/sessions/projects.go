package sessions

import (
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/namespace/ages"
)

const (
	adoptionPoll    = 500 * time.Millisecond
	adoptionsPerTxn = 4 // each may rewrite a hundred inodes
	// perRound is how much work is found at a time, outside the sequencer.
	perRound = 4096
)

// expireTrash ends the deleted files, former entries and earlier versions whose time is up.
func (m *Manager) expireTrash(ctx context.Context) error {
	return errors.Join(
		expire(ctx, m.primary, namespace.ExpiredHistory, namespace.ExpireHistory),
		expire(ctx, m.primary, namespace.Expired, namespace.Expire))
}

// expire ends what is due by every clock in reach, so that one that is ahead destroys nothing.
func expire[ID any](ctx context.Context, p Primary,
	each func(kv.Reader, int64, func(ID) bool) error, end func(kv.Txn, catalog.Env, ID) (bool, error),
) error {
	dueAt := func(now int64, most int) (due []ID, err error) {
		err = p.View(ctx, func(r kv.Reader) error {
			return each(r, ages.Judge(r, now, p.Today()), func(id ID) bool {
				due = append(due, id)
				return len(due) < most
			})
		})
		return due, err
	}
	if due, err := dueAt(p.Today(), 1); err != nil || len(due) == 0 {
		return err
	}
	now := p.AgreedToday(ctx)
	for {
		due, err := dueAt(now, perRound)
		if err == nil {
			err = finishAll(ctx, p, due, stepsPerTxn, end)
		}
		if err != nil || len(due) < perRound {
			return err
		}
	}
}

// adopt brings files into the projects that have been made above them.
func (m *Manager) adopt(ctx context.Context) error {
	return finishQueue(ctx, m.primary, namespace.Adoptions, adoptionsPerTxn, namespace.Adopt)
}

// finishQueue is finishAll for the work that each lists, until it lists none.
func finishQueue[ID any](ctx context.Context, p Primary,
	each func(kv.Reader, func(ID) bool), perTxn int, step func(kv.Txn, catalog.Env, ID) (bool, error),
) error {
	for {
		var waiting []ID
		err := p.View(ctx, func(r kv.Reader) error {
			each(r, func(id ID) bool {
				waiting = append(waiting, id)
				return len(waiting) < perRound
			})
			return nil
		})
		if err == nil {
			err = finishAll(ctx, p, waiting, perTxn, step)
		}
		if err != nil || len(waiting) == 0 {
			return err
		}
	}
}
