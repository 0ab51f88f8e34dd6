package sessions

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A store must not be removed from under a handle that reads and stays at its generation, even if its client is silent
// through a failover. Nor may every client that was killed hold up removals. So a client reports the first such handle
// before its open returns, and its session is recorded as pinning. It may then have opened any file since its last report.

// recordLimit bounds the wait of a report's answer for that record. The sign of life is taken at once.
const recordLimit = 500 * time.Millisecond

// HasPinned reports whether any of the holds is pinned.
func HasPinned(holds []*wire.Hold) bool { return slices.ContainsFunc(holds, (*wire.Hold).GetPinned) }

// Pins reports whether a dead copy may be in the layout of such a handle that has been reported.
func (m *Manager) Pins(d catalog.Dead) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, h := range m.holdsOn(d.Ino) {
		if h.pinned && h.covers(d) {
			return true
		}
	}
	return false
}

// UnreportedPins is Unreported for the sessions that are pinning. A want of room does not shorten it.
func (m *Manager) UnreportedPins() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.surveyed {
		return m.unreportedSince(time.Time{})
	}
	covered := time.Now()
	for id, s := range m.sessions {
		if m.isPinning(id, s) && s.covered.Before(covered) {
			covered = s.covered
		}
	}
	return m.unreportedSince(covered)
}

// isPinning needs m.mu.
func (m *Manager) isPinning(id uint64, s *session) bool {
	return s != nil && (s.pinning || !s.pinsKnown && m.inherited[id])
}

// Durably calls keep, which takes a report of a session's. If that has begun to pin, it then waits briefly for the record.
func (m *Manager) Durably(ctx context.Context, id uint64, keep func() error) error {
	m.mu.Lock()
	was := m.isPinning(id, m.sessions[id])
	m.mu.Unlock()
	err := keep()
	m.mu.Lock()
	began, recorded := !was && m.isPinning(id, m.sessions[id]), m.pinsRecorded
	m.mu.Unlock()
	if began {
		m.pinsChanged.Notify()
		select {
		case <-recorded:
		case <-time.After(recordLimit):
		case <-ctx.Done():
		}
	}
	return err
}

// inheritPins learns what earlier primaries have recorded. It comes before the first survey.
func (m *Manager) inheritPins(r kv.Reader) {
	m.mu.Lock()
	surveyed := m.surveyed
	m.mu.Unlock()
	if surveyed {
		return
	}
	pinning := namespace.Pinning(r)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inherited = pinning
}

// recordPins brings the record into line with what sessions have reported.
func (m *Manager) recordPins(ctx context.Context) error {
	m.mu.Lock()
	defer close(m.pinsRecorded)
	m.pinsRecorded = make(chan struct{})
	m.mu.Unlock()
	var recorded map[uint64]bool
	err := m.primary.View(ctx, func(r kv.Reader) error {
		recorded = namespace.Pinning(r)
		return nil
	})
	if err != nil {
		return err
	}
	changed := m.changedPins(recorded)
	return finishAll(ctx, m.primary, slices.Sorted(maps.Keys(changed)), stepsPerTxn, func(tx kv.Txn, _ catalog.Env, id uint64) (bool, error) {
		namespace.SetPinning(tx, id, changed[id])
		return true, nil
	})
}

// changedPins returns the sessions whose record is wrong, and whether each is pinning.
func (m *Manager) changedPins(recorded map[uint64]bool) map[uint64]bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	changed := map[uint64]bool{}
	for id := range recorded {
		if m.surveyed && !m.isPinning(id, m.sessions[id]) {
			changed[id] = false
		}
	}
	for id, s := range m.sessions {
		if s.pinning && !recorded[id] {
			changed[id] = true
		}
	}
	return changed
}
