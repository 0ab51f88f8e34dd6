package status

import (
	"cmp"
	"slices"

	"github.com/twinfs/twinfs/internal/base/human"
)

// A CutPath leads from some clients to a site, or to the primary's machine alone. They now go through a follower.
type CutPath struct {
	From    string `json:"from"` // the account whose credential they have
	To      string `json:"to"`
	Clients int    `json:"clients"`
}

// cutPaths lists those with the most clients first.
func (s *survey) cutPaths() (paths []CutPath) {
	clients := map[CutPath]int{}
	for _, answer := range s.answers {
		for _, f := range answer.Forwarded {
			server, _ := s.grid.Node(f.To)
			lost := server.Site
			if through, _ := s.grid.Node(answer.Server); through.Site == server.Site {
				lost = server.Name
			}
			clients[CutPath{From: f.Account, To: lost}] += int(f.Connections)
		}
	}
	for path, count := range clients {
		paths = append(paths, CutPath{path.From, path.To, count})
	}
	slices.SortFunc(paths, func(a, b CutPath) int {
		return cmp.Or(cmp.Compare(b.Clients, a.Clients), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To))
	})
	return paths
}

func explainCutPaths(r *Report) {
	const mostNamed = 4
	for i, p := range r.CutPaths {
		if i == mostNamed {
			r.why("More paths are cut; `twinfs status --json` lists them.")
			return
		}
		r.why("The path from %s to %s is cut, so a follower passes on the requests of %s.", p.From, p.To, human.Count(p.Clients, "client"))
		r.todo("Mend the path from %s to %s. Until then those clients are slower, and need both sites.", p.From, p.To)
	}
}
