package primary

import (
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/admission"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
)

// reviewAbsencesEvery is how often old absences are looked for, to be forgotten.
const reviewAbsencesEvery = time.Minute

// noteAbsences tells the rules when a metadata server is out of sync, until the primary ends.
func (p *Primary) noteAbsences() {
	var noted bool
	var nextReview time.Duration
	for wait.Sleep(p.ctx, admission.Tick) {
		absent := membership.InSync(p.lease.replica.Membership()) != membership.Servers
		if absent == noted && p.clocks.Now() < nextReview {
			continue
		}
		err := p.own.Update(p.ctx, func(tx kv.Txn, env catalog.Env) error {
			return namespace.NoteAbsence(tx, env, absent, p.clocks.Steady().Now, p.rules.LastReroute.Load())
		})
		if err == nil {
			noted, nextReview = absent, p.clocks.Now()+reviewAbsencesEvery
		}
	}
}
