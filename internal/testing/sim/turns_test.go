package sim

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// runInTurns gives each of some voters a tenth of a second after each stop, and no two at once.
// The stops are shorter than a lease, so none of them counts as hung.
func (s story) runInTurns(stopped time.Duration, members ...membership.ID) {
	const running = 100 * time.Millisecond
	for i, member := range members {
		s.after(time.Duration(i)*(stopped+running)/time.Duration(len(members)), func() {
			s.stutter([]membership.ID{member}, running, time.Minute, stopped)
		})
	}
	s.Run(2 * time.Second)
}

func TestX4483AStarvedSiteGoesOnAloneWhenTheOtherFails(t *testing.T) {
	knownbug.Open(t, "X4483")
	tell(t, func(s story) {
		s.runInTurns(900*time.Millisecond, N1, N2, W)
		s.Kill(S1, S2)
		s.expect(s.Until(30*time.Second, s.losesASite), "the dead site to be dropped")
	})
}

func TestX4531AGridThatIsStarvedThroughoutGoesOnSaving(t *testing.T) {
	knownbug.Open(t, "X4531")
	tell(t, func(s story) {
		s.runInTurns(1500*time.Millisecond, N1, N2, S1, S2, W)
		s.Run(10 * time.Second)
		saves := func() uint64 { return s.Saves(north) + s.Saves(south) }
		before := saves()
		s.expect(s.Until(40*time.Second, func() bool { return saves() > before }), "a save")
	})
}

func TestX3555FollowersGoOnAnsweringWhileThePrimaryKeepsStopping(t *testing.T) {
	knownbug.Open(t, "X3555")
	tell(t, func(s story) {
		s.runInTurns(1500*time.Millisecond, N1)
		unanswered := func() bool {
			return s.Now()-max(s.nodes[N2].lastCurrentRead, s.nodes[S1].lastCurrentRead, s.nodes[S2].lastCurrentRead) > server
		}
		s.expect(!s.Until(20*time.Second, unanswered), "a follower to give a current answer every 3 s")
	})
}
