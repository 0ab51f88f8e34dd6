package sim

import (
	"fmt"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (w *World) each(what string, members []membership.ID, do func(*node)) {
	for _, member := range members {
		w.notef("%s %s", what, names[member])
		do(w.nodes[member])
	}
}

// Kill cuts the machines' power.
func (w *World) Kill(members ...membership.ID) {
	w.each("kill", members, func(n *node) {
		if n.process != nil {
			n.crash()
		}
	})
}

// Start starts the servers that are not running, on whatever their disks hold.
func (w *World) Start(members ...membership.ID) {
	w.each("start", members, func(n *node) {
		if n.process == nil {
			n.start()
		}
	})
}

// Pause freezes the servers. Their clocks go on.
func (w *World) Pause(members ...membership.ID) {
	w.each("pause", members, func(n *node) {
		if n.process != nil {
			n.process.paused = true
		}
	})
}

// Resume lets paused servers go on, with what arrived meanwhile in any order.
func (w *World) Resume(members ...membership.ID) {
	w.each("resume", members, func(n *node) {
		if p := n.process; p != nil {
			backlog := p.backlog
			p.paused, p.backlog = false, nil
			if w.chance(0.5) {
				w.random.Shuffle(len(backlog), func(i, j int) { backlog[i], backlog[j] = backlog[j], backlog[i] })
			}
			for _, do := range backlog {
				p.run(do)
			}
		}
	})
}

// StallDisks makes the servers' journals stop syncing, or go on.
func (w *World) StallDisks(stalled bool, members ...membership.ID) {
	w.each(fmt.Sprint("set stalled=", stalled, " at"), members, func(n *node) { n.stalled = stalled })
}

// HangDisks is StallDisks for the whole of each disk.
func (w *World) HangDisks(hung bool, members ...membership.ID) {
	w.each(fmt.Sprint("set hung=", hung, " at"), members, func(n *node) { n.stalled, n.hung = hung, hung })
	if !hung {
		w.Resume(members...)
	}
}

// HangInRead hangs the primary's disk just as a change is reading from it, when no record is in flight.
func (w *World) HangInRead(member membership.ID) {
	n := w.nodes[member]
	w.Until(time.Minute, func() bool { return n.disk.committed == n.disk.end() })
	w.HangDisks(true, member)
	n.disk.suspect, n.process.reading = true, true
	if _, err := n.process.replica.Begin(n.clock(), n.process.replica.ServingEpoch()); err != nil {
		w.referee.fatalf("%s cannot begin a change: %v", names[member], err)
	}
}

// SlowDisks has each write of the membership take this long.
func (w *World) SlowDisks(write time.Duration, members ...membership.ID) {
	w.each(fmt.Sprint("set writes to ", write, " at"), members, func(n *node) { n.membershipWrite = write })
}

// SlowJournals has each sync of the journal take this much longer.
func (w *World) SlowJournals(sync time.Duration, members ...membership.ID) {
	w.each(fmt.Sprint("slow syncs by ", sync, " at"), members, func(n *node) { n.journalSync = sync })
}

// FillDisks leaves the servers' disks with only their reserve, or makes room again.
func (w *World) FillDisks(full bool, members ...membership.ID) {
	w.each(fmt.Sprint("set full=", full, " at"), members, func(n *node) { n.disk.full = full })
}

// Wipe kills the servers and empties their disks.
func (w *World) Wipe(members ...membership.ID) {
	w.each("wipe", members, func(n *node) { n.process, n.disk = nil, w.newDisk() })
}

// Backup keeps an image of each disk, for RollBack.
func (w *World) Backup(members ...membership.ID) {
	w.each("back up", members, func(n *node) { n.backup = n.disk.image(n.disk.synced, n.disk.committed) })
}

// RollBack kills the servers and puts their last Backup in place.
func (w *World) RollBack(members ...membership.ID) {
	w.each("roll back", members, func(n *node) { n.process, n.disk = nil, n.backup.image(n.backup.synced, n.backup.committed) })
}

// Trim drops the committed records from the journals, so that a server which is
// behind must fetch the state.
func (w *World) Trim(members ...membership.ID) {
	w.each("trim", members, func(n *node) { n.disk.first = max(n.disk.first, min(n.disk.committed, n.disk.synced)+1) })
}

// Mute loses what any of from sends to any of to.
func (w *World) Mute(from, to membership.Set) {
	w.notef("mute %05b to %05b", from, to)
	for a := range from.All() {
		for b := range to.Without(a).All() {
			w.cut[a][b] = true
		}
	}
}

// Cut is Mute in both directions.
func (w *World) Cut(a, b membership.Set) {
	w.Mute(a, b)
	w.Mute(b, a)
}

// Heal undoes every Mute and Cut.
func (w *World) Heal() {
	w.notef("heal")
	w.cut = [membership.Voters][membership.Voters]bool{}
}

// Stop shuts the servers down in good order.
func (w *World) Stop(members ...membership.ID) {
	w.each("stop", members, func(n *node) {
		if p := n.process; p != nil && p.replica != nil {
			p.run(func() { p.replica.Retire(p.clock()) })
		}
	})
	w.Run(300 * time.Millisecond)
	w.Kill(members...)
}

// Switchover asks the primary, if there is one, to hand the lease to a site.
func (w *World) Switchover(site int) {
	if member, ok := w.Primary(); ok {
		p := w.nodes[member].process
		p.run(func() { w.notef("switch over to site %d: %v", site, p.replica.Switchover(p.clock(), site)) })
	}
}

// ForceSingleSite asks the primary, if there is one, to go on at one site only, or with zero, at both.
func (w *World) ForceSingleSite(only wire.Sites) {
	if member, ok := w.Primary(); ok {
		p := w.nodes[member].process
		p.run(func() { w.notef("confine to sites %02b: %v", only, p.replica.ForceSingleSite(p.clock(), only)) })
	}
}

// Force is an operator's order to promote a server, whatever is lost by it.
func (w *World) Force(member membership.ID) (err error) {
	p := w.nodes[member].process
	w.referee.forced = true
	p.run(func() { err = p.replica.Force(p.clock()) })
	w.notef("force %s: %v", names[member], err)
	return err
}
