package sessions

import (
	"context"
	"maps"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A store must not be removed from under a handle that stays at its generation, even if its client is silent through
// a failover. Nor may every command that was killed pin everything. So which files have such handles is recorded.

const (
	// maxPins bounds a session's list. A longer one is replaced by anyFile.
	maxPins = 64
	anyFile = 0
)

// pinsOf returns the files of the pinned holds, in order.
func pinsOf(holds []*wire.Hold) (inos []uint64) {
	for _, h := range holds {
		if h.GetPinned() {
			inos = append(inos, h.Ino)
		}
	}
	slices.Sort(inos)
	if inos = slices.Compact(inos); len(inos) > maxPins {
		return []uint64{anyFile}
	}
	return inos
}

// Pins reports whether a dead copy may be in the layout of a handle that stays at its generation.
func (m *Manager) Pins(d catalog.Dead) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, h := range m.holdsOn(d.Ino) {
		if h.pinned && h.covers(d) {
			return true
		}
	}
	for id, inos := range m.inherited {
		if s := m.sessions[id]; s != nil && !s.pinsKnown && (slices.Contains(inos, d.Ino) || slices.Contains(inos, anyFile)) {
			return true
		}
	}
	return !m.surveyed
}

// inheritPins learns what earlier primaries have recorded. It comes before the first survey.
func (m *Manager) inheritPins(r kv.Reader) {
	m.mu.Lock()
	surveyed := m.surveyed
	m.mu.Unlock()
	if surveyed {
		return
	}
	pins, _ := namespace.LoadPins(r) // recordPins reports any damage, which must not stop sessions from ending
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inherited = pins
}

// recordPins brings the record into line with what sessions have reported.
func (m *Manager) recordPins(ctx context.Context) error {
	var recorded map[uint64][]uint64
	err := m.primary.View(ctx, func(r kv.Reader) (err error) {
		recorded, err = namespace.LoadPins(r)
		return err
	})
	if err != nil {
		return err
	}
	changed := m.changedPins(recorded)
	return finishAll(ctx, m.primary, slices.Sorted(maps.Keys(changed)), stepsPerTxn, func(tx kv.Txn, _ catalog.Env, id uint64) (bool, error) {
		namespace.StorePins(tx, id, changed[id])
		return true, nil
	})
}

// changedPins returns the lists that differ from those recorded. A session that has ended has an empty one.
func (m *Manager) changedPins(recorded map[uint64][]uint64) map[uint64][]uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.surveyed {
		return nil
	}
	changed := map[uint64][]uint64{}
	for id := range recorded {
		if m.sessions[id] == nil {
			changed[id] = nil
		}
	}
	for id, s := range m.sessions {
		if s.pinsKnown && !slices.Equal(s.pins, recorded[id]) {
			changed[id] = s.pins
		}
	}
	return changed
}
