package sessions

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
)

// A session whose report is no longer awaited may be only cut off, with files open that it has not reported.
// So whatever existed when it fell silent is kept for it, with its own files and uploads. What fills a
// site is the rest, which others have made and removed since. Nobody knows who has those files open, so
// they count against their owners' allowances.

// A moment is a time of day, and the newest record by then.
type moment struct {
	time   int64
	record uint64
}

// noteHorizons moves on the horizon of each session that may not have been cut off yet. A client that can reach the
// primary reports at least five times in a session_timeout.
func (m *Manager) noteHorizons(at time.Time, now moment) {
	m.mu.Lock()
	defer m.mu.Unlock()
	window := m.tuning.SessionTimeout / 2
	for _, s := range m.sessions {
		if s.horizonAt.Sub(s.met) < window || s.horizonAt.Sub(s.nextCovered) < window {
			s.horizon, s.horizonAt = now, at
		}
	}
}

// unawaited is what the sessions that are not awaited may have open. It is not changed once it is in use.
type unawaited struct {
	sessions map[uint64]bool
	horizon  moment // the latest of theirs
}

// listUnawaited needs m.mu.
func (m *Manager) listUnawaited() (u unawaited) {
	for id, s := range m.sessions {
		if !s.waived {
			continue
		}
		if u.sessions == nil {
			u.sessions = map[uint64]bool{}
		}
		u.sessions[id] = true
		u.horizon = moment{max(u.horizon.time, s.horizon.time), max(u.horizon.record, s.horizon.record)}
	}
	return u
}

func (m *Manager) currentUnawaited() unawaited {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.unawaited
}

func (u unawaited) mayHaveOpen(o namespace.Origin) bool {
	return o.Born <= u.horizon.time || u.sessions[o.Session]
}

// silentPurposes says for whom a dead copy is to be kept, if one of those sessions may want it.
func (m *Manager) silentPurposes(ctx context.Context, d catalog.Dead) (purposes []purpose, known bool) {
	u := m.currentUnawaited()
	if len(u.sessions) == 0 {
		return nil, true
	}
	err := m.primary.View(ctx, func(r kv.Reader) error {
		origin, exists := namespace.OriginOf(r, d.Ino)
		if !exists {
			origin.UID = accounts.Nobody
		}
		upload := d.Orphan && u.sessions[d.ID.Session]
		if upload || exists && u.mayHaveOpen(origin) && (hold{until: u.horizon.record + 1}).covers(d) {
			purposes = []purpose{{uid: origin.UID, upload: upload, silent: true}}
		}
		return nil
	})
	return purposes, err == nil
}

// keptForSilent returns the orphans that those sessions may have open.
func (m *Manager) keptForSilent(r kv.Reader, orphans []uint64) map[uint64]bool {
	u := m.currentUnawaited()
	if len(u.sessions) == 0 {
		return nil
	}
	kept, used := map[uint64]bool{}, map[uint32]uint64{}
	for _, ino := range orphans {
		o, exists := namespace.OriginOf(r, ino)
		if bytes := used[o.UID] + 2*o.Stored; exists && u.mayHaveOpen(o) && bytes <= m.allowance(r, o.UID) {
			kept[ino], used[o.UID] = true, bytes
		}
	}
	return kept
}
