package sessions

import (
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A spaceWatch ends the wait for sessions that do not report, before it fills a site. They may cost
// each site half of the room that it had. After that, only what they may have had open as they fell silent is kept for them.
// They are not ended, so they can go on with whatever files are still there.
type spaceWatch struct {
	overdue bool      // some session was, at the last survey, and is still awaited
	roomy   [2]uint64 // each site's free bytes when none last was
	short   bool
}

func (w *spaceWatch) observe(stores []*wire.StoreInfo) {
	var free [2]uint64
	var seen, open [2]bool
	for _, s := range stores {
		free[s.Site] += s.Free
		if s.State == wire.StoreInfo_UP { // nothing can be deleted from the others
			seen[s.Site], open[s.Site] = true, open[s.Site] || !s.Full
		}
	}
	w.short = false
	for site := range free {
		if !w.overdue {
			w.roomy[site] = free[site]
		} else if free[site] < w.roomy[site]/2 || seen[site] && !open[site] {
			w.short = true
		}
	}
}

// reviewOverdue stops waiting for the overdue sessions if a site is short of room. The caller holds m.mu.
func (m *Manager) reviewOverdue(at time.Time) {
	short := m.space.short
	m.space.overdue, m.space.short = false, false
	for _, s := range m.sessions {
		switch {
		case s.waived || !m.overdue(s, at):
		case !short:
			m.space.overdue = true
		case s.report == unreported:
			m.silent--
			s.report, s.waived = holdsFiles, true // as it may
		default:
			s.waived = true
		}
	}
}

// overdue reports whether a session has gone without reporting for long enough to lose its locks.
func (m *Manager) overdue(s *session, at time.Time) bool {
	return s.excused == 0 && m.listened(s.met, at) > m.tuning.SessionTimeout && at.Sub(s.nextCovered) > m.tuning.SessionTimeout
}
