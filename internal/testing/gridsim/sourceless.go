package gridsim

import (
	"context"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/testing/check"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
)

// watchSources notes the times in which a save may be waiting for the return of the only store that has a part of its file.
func (r *run) watchSources(ctx context.Context) {
	for from := time.Now(); wait.Sleep(ctx, time.Second); from = time.Now() {
		for i, site := range r.grid.Sites {
			serves := r.anyAt(site, config.RoleMeta, (*machine).works)
			otherMayLack := r.canaries.oneSite || r.anyAt(r.grid.Sites[1-i], config.RoleStore, r.isOut)
			if serves && otherMayLack && r.anyAt(site, config.RoleStore, r.isOut) {
				r.sourceless = append(r.sourceless, check.Span{Start: from.UnixNano(), End: time.Now().UnixNano()})
				break
			}
		}
	}
}

func (c *cluster) anyAt(site, role string, is func(*machine) bool) bool {
	return slices.ContainsFunc(c.machines, func(m *machine) bool { return m.Site == site && m.node.Role == role && is(m) })
}

func (m *machine) works() bool {
	return m.state() == "running" && m.faults.Fault() != faultfs.Fail && m.faults.Fault() != faultfs.Hang
}

// isOut reports whether a store does not work, or has lost a path that the rest of its site has.
func (c *cluster) isOut(store *machine) bool {
	return !store.works() || slices.ContainsFunc(c.machines, func(to *machine) bool {
		reaches := func(neighbour *machine) bool { return !c.network.Parted(neighbour.Machine, to.Machine) }
		return to.node.Role == config.RoleMeta && !reaches(store) && c.anyAt(store.Site, config.RoleMeta, reaches)
	})
}
