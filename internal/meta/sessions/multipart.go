package sessions

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
)

const multipartPoll = 10 * time.Minute

// expireMultiparts aborts the unfinished uploads whose time is up by every clock in reach.
func (m *Manager) expireMultiparts(ctx context.Context) error {
	now := m.primary.AgreedToday(ctx)
	for {
		var due []namespace.Multipart
		err := m.primary.View(ctx, func(r kv.Reader) error {
			const life = int64(namespace.MultipartLife)
			namespace.IdleMultiparts(r, namespace.DueBefore(r, now, life)+life, func(upload namespace.Multipart) bool {
				due = append(due, upload)
				return len(due) < perRound
			})
			return nil
		})
		if err == nil {
			err = finishAll(ctx, m.primary, due, stepsPerTxn, namespace.ExpireMultipart)
		}
		if err != nil || len(due) < perRound {
			return err
		}
	}
}
