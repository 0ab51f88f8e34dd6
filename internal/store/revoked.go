package store

import (
	"maps"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// credentialsAsked is how many credentials one heartbeat asks about.
	credentialsAsked = 256
	maxCredentials   = 1 << 16
	// revokedMemory outlasts any grant, while there is a primary.
	revokedMemory = 10 * time.Minute
)

// A credential is as much of an identity as a revocation can tell apart.
type credential struct {
	role         auth.Role
	name, serial string
	tokenIssued  int64
}

// revocations lets a revocation cut a grant short. Each heartbeat asks the primary about
// the credentials that have shown grants since, so no request waits for the answer,
// and without a primary the grants simply run their course.
type revocations struct {
	mu      sync.Mutex
	unasked map[credential]bool
	revoked map[credential]time.Time // when the primary last said so
}

// admit notes a peer that has a good grant, and refuses it if it is known to be revoked.
func (v *revocations) admit(peer auth.Identity) error {
	who := credential{peer.Role, peer.Name, peer.Serial, peer.TokenIssued}
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.unasked == nil {
		v.unasked, v.revoked = map[credential]bool{}, map[credential]time.Time{}
	}
	if len(v.unasked) < maxCredentials {
		v.unasked[who] = true
	}
	if _, revoked := v.revoked[who]; revoked {
		return wire.Errorf(wire.Unauthorized, "this credential of %s is revoked", peer.Account())
	}
	return nil
}

// toAsk takes some of the credentials that have been seen.
func (v *revocations) toAsk() (list []*wire.ClientCredential) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for who := range v.unasked {
		delete(v.unasked, who)
		list = append(list, &wire.ClientCredential{Role: string(who.role), Name: who.name, Serial: who.serial, TokenIssued: who.tokenIssued})
		if len(list) == credentialsAsked {
			break
		}
	}
	return list
}

// heard takes in the primary's answer.
func (v *revocations) heard(asked, revoked []*wire.ClientCredential) {
	of := func(w *wire.ClientCredential) credential {
		return credential{auth.Role(w.Role), w.Name, w.Serial, w.TokenIssued}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.revoked, func(_ credential, at time.Time) bool { return time.Since(at) > revokedMemory })
	for _, who := range asked {
		delete(v.revoked, of(who))
	}
	for _, who := range revoked {
		v.revoked[of(who)] = time.Now()
	}
}
