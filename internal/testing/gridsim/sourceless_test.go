package gridsim

import (
	"testing"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/gridsim/simnet"
)

func TestASaveIsNotExcusedWhileTheSoleSiteHasItsCopy(t *testing.T) {
	r := &run{cluster: &cluster{grid: &config.Grid{}, network: &simnet.Network{}}, canaries: &canaries{oneSite: true, leaseSite: "north"}}
	r.grid.Sites[0], r.grid.Sites[1] = "north", "south"
	start := func(site, role string) *machine {
		m := &machine{Machine: &simnet.Machine{Site: site}, node: config.Node{Role: role}, incarnation: &incarnation{}}
		r.machines = append(r.machines, m)
		return m
	}
	start("north", config.RoleMeta)
	start("south", config.RoleMeta)
	store := start("north", config.RoleStore)
	for _, down := range []bool{false, true} {
		store.incarnation.over = down
		if got := r.awaitsSource([]*machine{store}); got != down {
			t.Errorf("its store is down: %v; it is excused: %v", down, got)
		}
	}
}
