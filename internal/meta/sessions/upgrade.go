package sessions

import (
	"context"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
)

// Speaks notes which protocol a session has been heard in.
func (m *Manager) Speaks(id uint64, oldProtocol bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if s := m.sessions[id]; s != nil {
		s.upgraded = !oldProtocol
	}
}

// MayBeOld counts the open sessions that this primary has not heard in the new protocol.
func (m *Manager) MayBeOld(ctx context.Context) (count int, err error) {
	var open []uint64
	err = m.primary.View(ctx, func(r kv.Reader) error {
		namespace.Sessions(r, func(id uint64, state namespace.SessionState) bool {
			if state != namespace.SessionEnded {
				open = append(open, id)
			}
			return true
		})
		return nil
	})
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, id := range open {
		if s := m.sessions[id]; s == nil || !s.upgraded {
			count++
		}
	}
	return count, err
}
