package sessions

import (
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A spaceWatch ends the wait for sessions that do not report, before it fills a site. They may cost
// each site half of the room that it had. After that they keep only what they have reported, and one
// that has reported nothing to this primary is ended.
type spaceWatch struct {
	overdue bool      // some session was, at the last survey
	roomy   [2]uint64 // each site's free bytes when none last was
	short   bool
}

func (w *spaceWatch) observe(stores []*wire.StoreInfo) {
	var free [2]uint64
	var seen, open [2]bool
	for _, s := range stores {
		free[s.Site] += s.Free
		seen[s.Site], open[s.Site] = true, open[s.Site] || !s.Full
	}
	w.short = w.short && w.overdue
	for site := range free {
		if !w.overdue {
			w.roomy[site] = free[site]
		} else if free[site] < w.roomy[site]/2 || seen[site] && !open[site] {
			w.short = true
		}
	}
}

// overdue reports whether a session has gone without reporting for long enough to lose its locks.
func (m *Manager) overdue(s *session, at time.Time) bool {
	return s.excused == 0 && at.Sub(s.met) > m.tuning.SessionTimeout && at.Sub(s.nextCovered) > m.tuning.SessionTimeout
}
