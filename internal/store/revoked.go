package store

import (
	"maps"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// visitorsAsked is how many credentials one heartbeat asks about.
	visitorsAsked = 256
	maxVisitors   = 1 << 16
	// revokedMemory outlasts any grant, while there is a primary.
	revokedMemory = 10 * time.Minute
)

// A visitor is a credential, as far as a revocation can tell them apart.
type visitor struct {
	role         auth.Role
	name, serial string
	tokenIssued  int64
}

// visitors lets a revocation cut a grant short. Each heartbeat asks the primary about
// the credentials that have shown grants since, so no request waits for the answer,
// and without a primary the grants simply run their course.
type visitors struct {
	mu      sync.Mutex
	unasked map[visitor]bool
	revoked map[visitor]time.Time // when the primary last said so
}

// admit notes a peer that has a good grant, and refuses it if it is known to be revoked.
func (v *visitors) admit(peer auth.Identity) error {
	who := visitor{peer.Role, peer.Name, peer.Serial, peer.TokenIssued}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.unasked == nil {
		v.unasked, v.revoked = map[visitor]bool{}, map[visitor]time.Time{}
	}
	if len(v.unasked) < maxVisitors {
		v.unasked[who] = true
	}
	if _, revoked := v.revoked[who]; revoked {
		return wire.Errorf(wire.Unauthorized, "this credential of %s is revoked", peer.Account())
	}
	return nil
}

// toAsk takes some of the credentials that have been seen.
func (v *visitors) toAsk() (list []*wire.Visitor) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for who := range v.unasked {
		delete(v.unasked, who)
		list = append(list, &wire.Visitor{Role: string(who.role), Name: who.name, Serial: who.serial, TokenIssued: who.tokenIssued})
		if len(list) == visitorsAsked {
			break
		}
	}
	return list
}

// heard takes in the primary's answer.
func (v *visitors) heard(asked, revoked []*wire.Visitor) {
	of := func(w *wire.Visitor) visitor { return visitor{auth.Role(w.Role), w.Name, w.Serial, w.TokenIssued} }
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.revoked, func(_ visitor, at time.Time) bool { return time.Since(at) > revokedMemory })
	for _, who := range asked {
		delete(v.revoked, of(who))
	}
	for _, who := range revoked {
		v.revoked[of(who)] = time.Now()
	}
}
