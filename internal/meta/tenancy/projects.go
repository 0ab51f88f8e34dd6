package tenancy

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
func (k *Keeper) expireTrash(ctx context.Context) error {
	if due, err := k.dueAt(ctx, k.primary.Today(), 1); err != nil || len(due) == 0 {
		return err
	}
	now := k.primary.AgreedToday(ctx)
	for {
		due, err := k.dueAt(ctx, now, perRound)
		if err == nil {
			err = finishAll(ctx, k.primary, due, stepsPerTxn, namespace.Expire)
		}
		if err != nil || len(due) < perRound {
			return err
		}
	}
}

func (k *Keeper) dueAt(ctx context.Context, now int64, most int) (due []uint64, err error) {
	err = k.primary.View(ctx, func(r kv.Reader) error {
		return namespace.Expired(r, now, func(ino uint64) bool {
			due = append(due, ino)
			return len(due) < most
		})
	})
	return due, err
}

// adopt brings files into the projects that have been made above them.
func (k *Keeper) adopt(ctx context.Context) error {
	for {
		var waiting []namespace.Adoption
		err := k.primary.View(ctx, func(r kv.Reader) error {
			namespace.Adoptions(r, func(a namespace.Adoption) bool {
				waiting = append(waiting, a)
				return len(waiting) < perRound
			})
			return nil
		})
		if err == nil {
			err = finishAll(ctx, k.primary, waiting, adoptionsPerTxn, namespace.Adopt)
		}
		if err != nil || len(waiting) == 0 {
			return err
		}
	}
}
