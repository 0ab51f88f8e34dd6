package primary

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// maxLossReports bounds the sessions whose reports are kept, and maxAccountReports those of one account.
	maxLossReports, maxAccountReports = 256, 16
	maxLostText                       = 1024
)

// lostChanges is what mounts that write behind say that they have lost, for the status. It is not
// stored: a mount says so with each KeepAlive for as long as it is to be shown.
type lostChanges struct {
	mu        sync.Mutex
	bySession map[uint64]lossReport
}

type lossReport struct {
	from    auth.Identity
	heard   time.Time
	changes []*wire.LostChange
}

func (l *lostChanges) note(from auth.Identity, session uint64, changes []*wire.LostChange) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.bySession, session)
	if len(changes) == 0 {
		return
	}
	maps.DeleteFunc(l.bySession, func(_ uint64, r lossReport) bool { return time.Since(r.heard) > wire.LostShownFor })
	ofAccount := 0
	for _, r := range l.bySession {
		if r.from.Account() == from.Account() {
			ofAccount++
		}
	}
	if len(l.bySession) >= maxLossReports || ofAccount >= maxAccountReports {
		return
	}
	r := lossReport{from: from, heard: time.Now()}
	for _, c := range changes[:min(len(changes), wire.MaxLostChanges)] {
		if len(c.GetCall())+len(c.GetPath()) <= maxLostText {
			r.changes = append(r.changes, &wire.LostChange{Time: c.GetTime(), Uid: c.GetUid(), Call: c.GetCall(), Path: c.GetPath(), Client: from.Holder()})
		}
	}
	if l.bySession == nil {
		l.bySession = map[uint64]lossReport{}
	}
	l.bySession[session] = r
}

// shownTo returns the changes that a peer may know of. Their paths are nobody else's business.
func (l *lostChanges) shownTo(peer auth.Identity) (changes []*wire.LostChange) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, session := range slices.Sorted(maps.Keys(l.bySession)) {
		r := l.bySession[session]
		if time.Since(r.heard) <= wire.LostShownFor && (peer.Role == auth.RoleAdmin || peer.Holder() == r.from.Holder()) {
			changes = append(changes, r.changes...)
		}
	}
	return changes
}
