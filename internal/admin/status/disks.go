package status

import (
	"maps"
	"slices"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// DiskFault is what a node says is wrong with its disk.
type DiskFault struct {
	Kind   string `json:"kind"` // failing, full, read-only, hung, foreign or rebuilding
	Reason string `json:"reason"`
}

// mostDiskFaults is how many are told one by one.
const mostDiskFaults = 5

func (s *survey) noteDisks(faults map[string]*wire.DiskFault) {
	if s.diskFaults == nil {
		s.diskFaults = map[string]*wire.DiskFault{}
	}
	maps.Copy(s.diskFaults, faults)
}

// withDisk adds to a node what it says of its disk. A node that has stepped aside counts
// as down, since that is what the rest of the grid must make of it.
func (s *survey) withDisk(n Node) Node {
	if care := s.best.DiskCare[n.Name]; care != nil {
		n.QuarantinedFiles, n.QuarantinedBytes, n.ScrubAgeSeconds = care.QuarantinedFiles, care.QuarantinedBytes, care.ScrubAgeSeconds
	}
	fault := s.diskFaults[n.Name]
	if fault == nil {
		return n
	}
	if fault.Kind == wire.DiskFault_BUG {
		n.Bug = fault.Reason
	} else {
		n.Disk = &DiskFault{Kind: fault.Kind.Word(), Reason: fault.Reason}
	}
	switch full := fault.Kind == wire.DiskFault_FULL; {
	case n.Role == "store" && !full && n.State == Up, n.Role == "meta" && n.State == Unknown && n.Bug == "":
		n.State = Down
	case n.Role == "meta" && full && n.State == CatchingUp && !n.InSync:
		n.State = LeftOut
	}
	return n
}

// soundNames is names, less the nodes that explainDisks speaks of.
func (r *Report) soundNames(role, site string, states ...string) []string {
	return slices.DeleteFunc(r.names(role, site, states...), func(name string) bool {
		return slices.ContainsFunc(r.Nodes, func(n Node) bool { return n.Name == name && n.Disk != nil })
	})
}

func (s *survey) explainDisks(r *Report) {
	faulty := slices.DeleteFunc(slices.Clone(r.Nodes), func(n Node) bool { return n.Disk == nil })
	for i, n := range faulty {
		if i == mostDiskFaults {
			r.why("The disks of %s have faults too; `twinfs status --json` lists them.", human.Count(len(faulty)-i, "more node"))
			break
		}
		r.why("The disk of %s is %s: %s.", n.Name, n.Disk.Kind, n.Disk.Reason)
		if n.Disk.Kind == wire.DiskFault_FULL.Word() {
			r.todo("Make room on the disk of %s. It notices by itself.", n.Name)
		} else if n.Disk.Kind == wire.DiskFault_REBUILDING.Word() {
			r.todo("Check the disk of %s, which comes back by itself once it has read its files' headers.", n.Name)
		} else {
			r.todo("Mend the disk of %s, and it comes back by itself; or start it again on an empty one.", n.Name)
		}
		if n.State == LeftOut && r.Mode == TwoSite {
			r.risk("%s has one metadata server with room, so alone it could only delete.", n.Site)
		}
	}
	s.explainCare(r)
	explainBugs(r)
	if s.best.Full && r.Mode != ReadOnly {
		r.Summary = "Saves fail (ENOSPC): a metadata server that cannot be spared has a full disk. Files can be read and deleted."
	}
	for _, server := range s.grid.Metas() {
		if kept := s.answerOf(server.Name).GetDamagedDatabases(); len(kept) > 0 {
			r.todo("%s found its metadata damaged, and set it aside as %s in its data folder. Check that disk, and delete the folder once the server is in sync.",
				server.Name, kept[len(kept)-1])
		}
	}
}

func explainBugs(r *Report) {
	buggy := slices.DeleteFunc(slices.Clone(r.Nodes), func(n Node) bool { return n.Bug == "" })
	for _, n := range buggy[:min(len(buggy), mostDiskFaults)] {
		if n.State != Up {
			r.why("%s has met a bug, and has stepped aside: %s.", n.Name, n.Bug)
		}
		r.todo("Report the bug that made %s step aside (%s); its log has the stack. It starts again by itself.", n.Name, n.Bug)
	}
}

// explainCare speaks of stores' quarantines and scrubs.
func (s *survey) explainCare(r *Report) {
	var keeping, overdue []string
	var files, bytes uint64
	// The oldest check is from the start of the last whole pass, so it may be two periods old.
	limit := s.grid.Tuning.ScrubPeriod * 5 / 2
	for _, n := range r.Nodes {
		if n.QuarantinedFiles > 0 {
			keeping, files, bytes = append(keeping, n.Name), files+n.QuarantinedFiles, bytes+n.QuarantinedBytes
		}
		if n.ScrubAgeSeconds != nil && limit > 0 && float64(*n.ScrubAgeSeconds) > limit.Seconds() {
			overdue = append(overdue, n.Name)
		}
	}
	if len(keeping) > 0 {
		r.todo("%s set aside %s (%s) in quarantine/; the log says why. Check the disk, and delete them once `twinfs fsck` finds nothing lost.",
			someStores(keeping), human.Count(files, "file"), human.Bytes(bytes))
	}
	if len(overdue) > 0 {
		r.risk("The scrub is overdue on %s, so rot may have gone unnoticed for over %s.", someStores(overdue), human.Duration(limit))
	}
}

func someStores(names []string) string {
	if len(names) > mostDiskFaults {
		names = append(names[:mostDiskFaults:mostDiskFaults], human.Count(len(names)-mostDiskFaults, "more store"))
	}
	return human.List(names)
}
