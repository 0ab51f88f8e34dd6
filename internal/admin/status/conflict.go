package status

import (
	"fmt"
	"slices"

	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// conflict reports whether the grid has stopped because two histories have met. Once a
// primary serves, one has been chosen, though some server may have yet to hear of it.
func (s *survey) conflict() bool {
	return !s.best.Serving && slices.ContainsFunc(s.answers, (*wire.Status).GetConflict)
}

// newestAt returns the whole server at a site whose journal reaches furthest, and how far.
// The name is empty if none answers.
func (s *survey) newestAt(site string) (server string, last *wire.Position) {
	for _, answer := range s.answers {
		node, _ := s.grid.Node(answer.Server)
		self := voterIn(answer, answer.Server)
		if node.Site == site && self.GetWhole() && (server == "" || self.Last.Compare(last) > 0) {
			server, last = answer.Server, self.Last
		}
	}
	return server, last
}

func (s *survey) describeHistory(site string) string {
	server, last := s.newestAt(site)
	if server == "" {
		return fmt.Sprintf("No server with %s's history answers.", site)
	}
	return fmt.Sprintf("%s's history ends at record %s (epoch %d).", site, human.Number(last.GetSeq()), last.GetEpoch())
}

// describeNeighbour warns of a server whose journal differs from the one that a promotion of its site
// would keep. Histories can part within a site, and the one that reaches further may be from an old disk.
func (s *survey) describeNeighbour(site string) string {
	chosen, last := s.newestAt(site)
	for _, answer := range s.answers {
		node, _ := s.grid.Node(answer.Server)
		if self := voterIn(answer, answer.Server); node.Site == site && self.GetWhole() && self.Last.Compare(last) != 0 {
			return fmt.Sprintf("%s's journal ends at record %s (epoch %d), and may hold another history than %s's. Promoting %s gives that up too; to keep it instead, stop %[4]s first.",
				answer.Server, human.Number(self.Last.GetSeq()), self.Last.GetEpoch(), chosen, site)
		}
	}
	return ""
}

func (s *survey) explainConflict(r *Report) {
	a, b := s.grid.Sites[0], s.grid.Sites[1]
	r.Summary = "Writes are refused: the sites have different histories, and you must choose one. Reads are flagged, and may come from either."
	r.why("One site went on without knowing of the other's changes, as when it and the witness are both restored from backups.")
	r.why("%s %s", s.describeHistory(a), s.describeHistory(b))
	for _, site := range s.grid.Sites {
		if warning := s.describeNeighbour(site); warning != "" {
			r.why("%s", warning)
		}
	}
	r.risk("Each history may have files that users were told were saved, and that the other lacks. Both are kept, and nothing is deleted.")
	r.todo("Choose the site whose disks were not restored: `twinfs promote %s --lose %s`, or `twinfs promote %[2]s --lose %[1]s`.", a, b)
	r.todo("Then `twinfs salvage` lists and recovers the files that only the other history has.")
	if down := append(r.names("meta", "", Down), r.names("witness", "", Down)...); len(down) > 0 {
		r.todo("First start %s, or mend the paths there.", human.List(down))
	}
}
