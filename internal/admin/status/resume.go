package status

import (
	"cmp"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// outlook takes the membership from the best answer, and each voter's state from whoever hears it.
func (s *survey) outlook() (o replication.Outlook) {
	for i, node := range s.grid.Voters() {
		member, last := membership.ID(i), voterIn(s.best, node.Name)
		if last.GetInSync() {
			o.InSync = o.InSync.With(member)
		}
		if hearer := s.hearerOf(node.Name); hearer != nil {
			o.Note(member, voterIn(hearer, node.Name), s.best.Committed)
		} else if last.GetBlank() {
			o.Blank = o.Blank.With(member)
		}
	}
	return o
}

func (s *survey) namesOf(members membership.Set) (names []string) {
	for member := range members.All() {
		names = append(names, s.grid.Voters()[member].Name)
	}
	return names
}

// explainReadOnly says why no changes are taken, and what would be enough for them to resume.
func (s *survey) explainReadOnly(r *Report) {
	whole := func(answer *wire.Status) bool { return voterIn(answer, answer.Server).GetWhole() }
	switch {
	case s.best.Serving:
		r.Summary = "Writes are refused. Closed files can be read."
	case slices.ContainsFunc(s.answers, whole):
		r.Summary = "Writes are refused. Closed files can be read from the stores that are running, flagged as possibly stale."
	default:
		r.Summary = "Writes are refused, and so are reads: no metadata server that answers has a whole namespace."
	}

	o, awaited := s.outlook(), s.namedBy((*wire.Status).GetAwaitedStores)
	if lost := slices.IndexFunc(s.grid.Sites[:], r.down); lost >= 0 && s.metasShareAMachine(1-lost) {
		r.why("%s is down or out of reach, and %s's metadata servers share a machine. A change must be put on two.", s.grid.Sites[lost], s.grid.Sites[1-lost])
		r.todo("Bring %s back, or move one of those servers to another machine.", s.grid.Sites[lost])
		return
	} else if lost >= 0 {
		s.explainLostSite(r, lost, o.Writes())
	} else if !s.best.Serving {
		r.why("No server holds the write lease.")
	}
	switch deaf, unheard := s.cutPath(o.Running); {
	case !s.best.Serving && slices.ContainsFunc(s.answers, (*wire.Status).GetContradicted):
		objecting := cmp.Or(human.List(s.namedBy((*wire.Status).GetObjectingStores)), "a store")
		r.why("Most voters' disks are old or empty: a later history than any voter remembers is known to %s.", objecting)
		r.todo("Put the voters' own disks back. If those are lost, `twinfs promote` says what going on would lose.")
	case len(awaited) > 0:
		r.why("Too few stores answer to vouch for the voters' disks. These are silent, failing or empty: %s.", human.List(awaited))
		r.todo("Start those stores, on the disks that they had, until most of each site's answer. If they are lost, `twinfs promote` says what going on would risk.")
	case !o.Writes():
		s.explainRemedies(r, o)
	case deaf != "":
		r.why("Enough voters are running, but %s does not hear %s.", deaf, human.List(unheard))
		r.todo("Ask again shortly. If it lasts, check the paths between the sites and the witness.")
	default:
		r.todo("Ask again shortly: enough voters are running, and writes resume by themselves.")
	}
	if s.best.WaitingFor != "" {
		r.why("%s reports: %s.", s.best.Server, s.best.WaitingFor)
	}
}

// namedBy returns the nodes that any server has in one of its lists.
func (s *survey) namedBy(list func(*wire.Status) []string) (names []string) {
	for _, answer := range s.answers {
		names = append(names, list(answer)...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *survey) metasShareAMachine(site int) bool {
	var machines wire.Spread
	for _, server := range s.grid.Metas() {
		if server.Site == s.grid.Sites[site] {
			machines.Add(site, wire.MachineOf(server.Name, server.Address))
		}
	}
	return machines.At(site) < 2
}

// cutPath names a server that does not hear all the running voters, and those.
func (s *survey) cutPath(running membership.Set) (deaf string, unheard []string) {
	for _, server := range s.grid.Metas() {
		if answer := s.answerOf(server.Name); answer != nil {
			unheard = slices.DeleteFunc(s.namesOf(running), func(name string) bool { return voterIn(answer, name).GetHeard() })
			if len(unheard) > 0 {
				return server.Name, unheard
			}
		}
	}
	return "", nil
}

func (s *survey) explainRemedies(r *Report, o replication.Outlook) {
	var ways []string
	for _, remedy := range o.Remedies() {
		r.ResumesWith = append(r.ResumesWith, s.namesOf(remedy))
		ways = append(ways, human.List(s.namesOf(remedy)))
	}
	if len(ways) == 0 {
		r.todo("No server that is in sync has every change. If no disk with more can be found, `twinfs promote` says what going on would lose.")
	} else {
		r.todo("To resume writes, bring back, on the disks that they had: %s.", strings.Join(ways, "; or "))
	}
	// Silence does not show that they have stopped.
	if silent := membership.Servers.With(membership.Witness) &^ o.Running; (replication.Outlook{InSync: o.InSync, Running: silent}).Writes() {
		r.risk("If %s only out of reach, they may be taking writes without these servers.", are(s.namesOf(silent)))
	}
}

// explainLostSite says why the site that is left is not taking writes alone.
func (s *survey) explainLostSite(r *Report, lost int, willResume bool) {
	away, here := s.grid.Sites[lost], s.grid.Sites[1-lost]
	witness := voterIn(s.best, s.grid.Voters()[membership.Witness].Name)
	switch {
	case willResume:
		r.why("%s is down or out of reach, and %s has yet to take over.", away, here)
	case wire.Sites(s.best.Sites) == wire.SiteSet(lost):
		r.why("%s is down or out of reach, and it alone has the newest changes: %s was away when they were saved.", away, here)
		r.risk("Whatever was saved at %s while %s was away. None of it is lost if %s's disks come back.", away, here, away)
		r.todo("Only if %s is gone for good, give those changes up: `twinfs promote %s --lose %[1]s`.", away, here)
	case !witness.GetHeard():
		r.why("%s and the witness are both down or out of reach, so %s cannot tell that it is the only writer. Nothing saved is lost.", away, here)
	case len(r.names("meta", here, Down)) > 0:
		r.why("%s is down or out of reach, and %s has one metadata server left. A change must be put on two machines. Nothing saved is lost.", away, here)
		if wire.Sites(s.best.Sites) != wire.BothSites {
			r.todo("If %s's other metadata server is gone for good, `twinfs node replace` puts it on another machine.", here)
		}
	case witness.GetBlank():
		r.why("%s is down or out of reach, and the witness, whose disk is empty, cannot vouch that %s has the newest changes.", away, here)
		r.todo("To go on without %s, `twinfs promote %s --lose %[1]s`. That loses nothing if %[2]s was the last to take writes, and its disks are not from a backup.", away, here)
	default:
		r.why("%s is down or out of reach, and the voters that have restarted cannot vouch that %s has the newest changes.", away, here)
		r.todo("If %s is gone for good, `twinfs promote %s` says what going on without it would risk.", away, here)
	}
}
