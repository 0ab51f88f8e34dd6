package sim

import (
	"context"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// answers are what the running servers say of themselves, by name.
type answers map[string]*wire.Status

func (a answers) Ask(_ context.Context, server string, _ *wire.Request) (*wire.Reply, error) {
	if a[server] == nil {
		return nil, wire.Unreachable
	}
	return &wire.Reply{Status: a[server]}, nil
}

// report is what `twinfs status` makes of the voters.
func (s story) report() *status.Report {
	grid, said := &config.Grid{Sites: [2]string{"north", "south"}}, answers{}
	for _, n := range s.nodes {
		if n.member == W {
			grid.Nodes = append(grid.Nodes, config.Node{Name: names[W], Role: config.RoleWitness, Site: "witness"})
			continue
		}
		grid.Nodes = append(grid.Nodes, config.Node{Name: names[n.member], Role: config.RoleMeta, Site: grid.Sites[n.member.Site()]})
		if n.process != nil {
			said[names[n.member]] = n.process.replica.Status(n.clock())
		}
	}
	return status.Collect(s.t.Context(), grid, said)
}

func (s story) writesWithin(limit time.Duration) bool {
	writable := func() bool { _, ok := s.Primary(); return ok }
	return s.Until(limit, writable)
}

// Every set of voters is stopped, and every part of it started again. Writes must
// resume exactly when the status had said that they would.
func TestTheStatusKnowsWhichVotersAreEnough(t *testing.T) {
	gridtest.Long(t)
	const all = membership.Servers | 1<<W
	for name, before := range map[string]func(story){
		"two sites":          func(story) {},
		"one server dropped": func(s story) { s.Kill(N2) },
		"one site":           func(s story) { s.Kill(S1, S2) },
		"an empty witness":   func(s story) { s.Kill(S1, S2); s.Run(site); s.Wipe(W); s.Start(W) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			judged := 0
			for stopped := range all + 1 {
				for started := range stopped + 1 {
					if started&^stopped == 0 && stopped.Count() >= 2 && stopped&membership.Servers != membership.Servers {
						judged += judgeStatus(story{New(1, io.Discard), t}, before, stopped, started)
					}
				}
			}
			if t.Logf("%d cases", judged); judged == 0 {
				t.Error("nothing was judged")
			}
		})
	}
}

// judgeStatus returns how many predictions it has checked: none, if the case does not arise.
func judgeStatus(s story, before func(story), stopped, started membership.Set) int {
	s.recovers()
	before(s)
	for _, n := range s.nodes {
		if n.process == nil && !stopped.Has(n.member) {
			return 0
		}
	}
	s.Run(site)
	s.Kill(slices.Collect(stopped.All())...)
	s.Run(site)
	if s.writesWithin(0) {
		return 0
	}
	told := s.report()
	predicted := slices.ContainsFunc(told.ResumesWith, func(remedy []string) bool {
		return !slices.ContainsFunc(remedy, func(name string) bool { return !started.Has(membership.ID(slices.Index(names[:], name))) })
	})
	s.Start(slices.Collect(started.All())...)
	resumed := s.writesWithin(2 * site)
	if s.expect(true, "the promises"); resumed != predicted {
		s.t.Errorf("with members %05b stopped and %05b started again, writes resumed: %v. It had said: %q", stopped, started, resumed, told.ToDo)
	}
	if after := s.report(); !resumed && strings.Contains(strings.Join(after.ToDo, " "), "resume by themselves") {
		s.t.Errorf("with members %05b stopped and %05b started again, writes stay refused. It says: %q", stopped, started, after.ToDo)
	}
	return 1
}
