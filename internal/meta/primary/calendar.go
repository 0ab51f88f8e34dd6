package primary

import (
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
)

// noteTimeEvery is the most that a restart of every server delays expiry, beyond the time that they were down.
const noteTimeEvery = 10 * time.Minute

// noteTime records that time has been seen to pass, until the primary ends.
func (p *Primary) noteTime() {
	for wait.Sleep(p.ctx, noteTimeEvery) {
		_ = p.own.Update(p.ctx, func(tx kv.Txn, _ catalog.Env) error { // the next will do as well
			steady := p.clocks.Steady()
			namespace.NoteTime(tx, steady.Clock, steady.Now)
			return nil
		})
	}
}
