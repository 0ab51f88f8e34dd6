package sim

import "testing"

// S2 keeps a second checkpoint, which has the missed changes, on hearing the primary once more after a restart.
func TestX1003ASecondCheckpointDoesNotLetMissedChangesPass(t *testing.T) {
	tell(t, func(s story) {
		s.Cut(Northgate, Southmere)
		s.saves(north, site, northOnly)
		s.Kill(S1)
		had, committed := max(s.nodes[S1].disk.end(), s.nodes[S2].disk.end()), s.nodes[S2].disk.committed
		s.Heal()
		s.expect(s.Until(site, func() bool { return s.nodes[S2].disk.synced > had }), "S2 to begin to catch up")
		s.Kill(S2)
		s.Start(S2)
		s.expect(s.Until(site, func() bool { return s.nodes[S2].process.leftOut }), "S2 to hear the primary again")
		s.Cut(Northgate, Southmere)
		s.Kill(S2)
		s.nodes[S2].disk.committed = committed // the power cuts have lost the commit marks
		s.Start(S1, S2)
		s.Run(2 * site)
		s.expect(s.nodes[S1].disk.end() <= had, "S1 to take none of the single-site changes")
		s.Heal()
		s.recovers()
	})
}
