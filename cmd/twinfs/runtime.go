package main

import (
	"net"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/procs"
)

// leastProcs leaves each kind of server room for goroutines that wait for its disk.
var leastProcs = map[string]int{config.RoleMeta: 8, config.RoleStore: 4, config.RoleWitness: 2}

// With more than fewStores on a machine, each has so little of the load that its spare
// threads, and the fresh pages for its garbage, would cost as much as the work.
const fewStores = 16

// suitRuntime gives a server the processors and the memory that suit it.
func suitRuntime(grid *config.Grid, name, role string) (stop func()) {
	switch {
	case role == config.RoleMeta:
		procs.LeaveRoom(procs.MetaRoom)
		procs.PreferHugePages(grid.Tuning.Cache())
	case role == config.RoleStore && storesBeside(grid, name) > fewStores:
		procs.LeaveRoom(procs.HuddledRoom)
		return procs.Huddle()
	case role == config.RoleStore:
		procs.PreferHugePages(0)
	}
	procs.RelaxTimers()
	procs.WidenDescriptors()
	return procs.Fit(leastProcs[role])
}

// storesBeside counts the stores on a node's machine.
func storesBeside(grid *config.Grid, name string) (count int) {
	host := func(n config.Node) string {
		host, _, _ := net.SplitHostPort(n.Address) // checked when the grid was loaded
		return host
	}
	self, _ := grid.Node(name)
	for _, store := range grid.Stores() {
		if host(store) == host(self) {
			count++
		}
	}
	return count
}
