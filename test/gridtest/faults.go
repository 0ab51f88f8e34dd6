package gridtest

import (
	"context"

	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// Kill kills nodes, mounts or sites' servers, and returns when they are gone.
func (g *Grid) Kill(targets ...string) {
	g.t.Helper()
	g.check(g.Lab.Do(context.Background(), lab.Kill, targets...))
}

// Terminate ends them in good order.
func (g *Grid) Terminate(targets ...string) {
	g.t.Helper()
	g.check(g.Lab.Do(context.Background(), lab.Stop, targets...))
}

// Start starts them again.
func (g *Grid) Start(targets ...string) {
	g.t.Helper()
	g.check(g.Lab.Do(context.Background(), lab.Start, targets...))
}

// Pause freezes them.
func (g *Grid) Pause(targets ...string) {
	g.t.Helper()
	g.check(g.Lab.Do(context.Background(), lab.Pause, targets...))
}

// Resume wakes them.
func (g *Grid) Resume(targets ...string) {
	g.t.Helper()
	g.check(g.Lab.Do(context.Background(), lab.Resume, targets...))
}

// Wipe kills them and empties their disks.
func (g *Grid) Wipe(targets ...string) {
	g.t.Helper()
	g.check(g.Lab.Do(context.Background(), lab.Wipe, targets...))
}

// Cut silences the path between two sites.
func (g *Grid) Cut(a, b string) {
	g.t.Helper()
	g.check(g.Lab.Cut(context.Background(), a, b, false))
}

// Heal ends every cut.
func (g *Grid) Heal() {
	g.t.Helper()
	g.check(g.Lab.Heal(context.Background()))
}

// SaveDisk copies a target's disks.
func (g *Grid) SaveDisk(target, label string) {
	g.t.Helper()
	g.check(g.Lab.SaveDisk(context.Background(), target, label))
}

// Rollback kills a target and puts its saved disks back. It does not start it.
func (g *Grid) Rollback(target, label string) {
	g.t.Helper()
	g.check(g.Lab.Rollback(context.Background(), target, label))
}

// BreakDisk gives the targets' disks a fault, until MendDisk.
func (g *Grid) BreakDisk(fault faultfs.Fault, targets ...string) {
	g.t.Helper()
	g.check(g.Lab.BreakDisk(context.Background(), fault, targets...))
}

// FillDisk leaves so many bytes free on each of the targets' disks, until MendDisk.
func (g *Grid) FillDisk(leave int64, targets ...string) {
	g.t.Helper()
	g.check(g.Lab.FillDisk(context.Background(), leave, targets...))
}

// MendDisk undoes BreakDisk and FillDisk.
func (g *Grid) MendDisk(targets ...string) {
	g.t.Helper()
	g.BreakDisk(faultfs.None, targets...)
}

// SwapDisk kills two nodes and exchanges their disks, or one, whose disk it exchanges
// with a spare. It does not start them.
func (g *Grid) SwapDisk(nodes ...string) {
	g.t.Helper()
	g.check(g.Lab.SwapDisk(context.Background(), nodes...))
}

// State returns the state of the grid's processes and link.
func (g *Grid) State() *lab.State {
	g.t.Helper()
	state, err := g.Lab.State(context.Background())
	g.check(err)
	return state
}

// LinkBytes returns how many bytes one site has sent to another since Up.
func (g *Grid) LinkBytes(from, to string) uint64 {
	g.t.Helper()
	for _, p := range g.State().Paths {
		if p.From == from && p.To == to {
			return p.Bytes
		}
	}
	g.t.Fatalf("there is no path from %s to %s", from, to)
	return 0
}
