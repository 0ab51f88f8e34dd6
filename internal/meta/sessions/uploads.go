package sessions

import (
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// maxUploadStores bounds the primary's memory for a session's list. No grid has so many.
const maxUploadStores = 1 << 14

// noteUploadStores takes from a report the stores that have unsaved bytes which the client no longer has itself.
func (m *Manager) noteUploadStores(s *session, holds []*wire.Hold) {
	var stores []uint32
	for _, h := range holds {
		stores = append(stores, h.GetUploadStores()...)
	}
	slices.Sort(stores)
	stores = slices.Compact(stores)
	stores = slices.Clone(stores[:min(len(stores), maxUploadStores)])
	m.mu.Lock()
	defer m.mu.Unlock()
	s.uploadStores = stores
}

// ReliesOn reports whether a session may yet save an upload that it made to a store, at least the given time ago.
// One that is silent may, until it ends.
func (m *Manager) ReliesOn(id uint64, store uint32, age time.Duration) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch s := m.sessions[id]; {
	case !m.surveyed:
		return true
	case s == nil:
		return false
	case m.unawaited.sessions[id], slices.Contains(s.uploadStores, store):
		return true
	default:
		return m.unreportedSince(s.covered) >= age
	}
}
