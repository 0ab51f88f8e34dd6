package primary

import (
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/admission"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
)

// noteAbsences tells the rules when a metadata server is out of sync, until the primary ends.
func (p *Primary) noteAbsences() {
	var absences namespace.AbsenceLog
	for wait.Sleep(p.ctx, admission.Tick) {
		if !absences.See(p.sighting()) {
			continue
		}
		next := absences
		err := p.own.Update(p.ctx, func(tx kv.Txn, env catalog.Env) (err error) {
			next, err = next.Note(tx, env)
			return err
		})
		if err == nil {
			absences = next
		}
	}
}

func (p *Primary) sighting() namespace.Sighting {
	s := namespace.Sighting{
		Absent: membership.InSync(p.lease.replica.Membership()) != membership.Servers,
		Wall:   p.clocks.Wall().UnixNano(), Steady: p.clocks.Steady().Now, NeverWhole: true,
	}
	if at := p.lease.replica.LastWhole(); at != 0 {
		s.SinceWhole, s.NeverWhole = p.clocks.Now()-at, false
	}
	if at := p.lease.replica.Availability().SetBackAt; at != 0 && p.clocks.Now()-at < membership.Lease {
		s.Absent, s.SetBack = true, true
	}
	return s
}
