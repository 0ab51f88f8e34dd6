package sessions

import (
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// passedBit keeps the holds that were passed on apart from the session's own.
const passedBit = 1 << 63

// KeepPassed notes what a session has told a follower that it holds. Such a list may come after
// a newer one of the session's own, so it only adds to that, until the next. It vouches for no time, and is no sign of life.
func (m *Manager) KeepPassed(who limits.Person, id uint64, holds []*wire.Hold) error {
	m.mu.Lock()
	s := m.sessions[id]
	m.mu.Unlock()
	if s == nil {
		return wire.SessionExpired
	}
	s.reporting.Lock()
	defer s.reporting.Unlock()
	if s.gone {
		return wire.SessionExpired
	}
	if s.passed == nil {
		s.passed = &session{report: holdsNothing}
	}
	if !s.passed.share.resize(m.room, who, len(holds)) {
		m.Spare(holds)
		return wire.Errorf(wire.OverLimit, "the clients of %v have too many files open", who)
	}
	m.replaceHolds(id|passedBit, s.passed, holds)
	m.mu.Lock()
	defer m.mu.Unlock()
	s.pinning = s.pinning || s.passed.pinning
	if s.report == holdsNothing && len(holds) > 0 {
		s.report = holdsFiles // so that it outlasts its locks
	}
	return nil
}

// dropPassed needs s.reporting.
func (m *Manager) dropPassed(id uint64, s *session) {
	if p := s.passed; p != nil {
		p.share.resize(m.room, p.share.who, 0)
		m.replaceHolds(id|passedBit, p, nil)
		s.passed = nil
	}
}
