package sessions

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
)

const (
	adoptionPoll    = 500 * time.Millisecond
	adoptionsPerTxn = 4 // each may rewrite a hundred inodes
	// perRound is how much work is found at a time, outside the sequencer.
	perRound = 4096
)

// expireTrash makes orphans of the files whose time in the trash is up by every clock
// in reach, so that one that is ahead destroys nothing.
func (m *Manager) expireTrash(ctx context.Context) error {
	if due, err := m.dueAt(ctx, m.primary.Today(), 1); err != nil || len(due) == 0 {
		return err
	}
	now := m.primary.AgreedToday(ctx)
	for {
		due, err := m.dueAt(ctx, now, perRound)
		if err == nil {
			err = finishAll(ctx, m.primary, due, stepsPerTxn, namespace.Expire)
		}
		if err != nil || len(due) < perRound {
			return err
		}
	}
}

func (m *Manager) dueAt(ctx context.Context, now int64, most int) (due []uint64, err error) {
	err = m.primary.View(ctx, func(r kv.Reader) error {
		return namespace.Expired(r, now, func(ino uint64) bool {
			due = append(due, ino)
			return len(due) < most
		})
	})
	return due, err
}

// adopt brings files into the projects that have been made above them.
func (m *Manager) adopt(ctx context.Context) error {
	for {
		var waiting []namespace.Adoption
		err := m.primary.View(ctx, func(r kv.Reader) error {
			namespace.Adoptions(r, func(a namespace.Adoption) bool {
				waiting = append(waiting, a)
				return len(waiting) < perRound
			})
			return nil
		})
		if err == nil {
			err = finishAll(ctx, m.primary, waiting, adoptionsPerTxn, namespace.Adopt)
		}
		if err != nil || len(waiting) == 0 {
			return err
		}
	}
}
