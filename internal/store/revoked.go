package store

import (
	"context"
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
	// primarySilence is how long after its last answer the primary is still waited for.
	primarySilence = 3 * heartbeatEvery
)

// A credential is as much of an identity as a revocation can tell apart.
type credential struct {
	role         auth.Role
	name, serial string
	tokenIssued  int64
}

// revocations lets a revocation cut a grant short. Each heartbeat asks the primary about the credentials
// that have shown grants since, and learns whether any credential at all has been revoked. For as long as a
// grant from before that could last, each credential's next request waits for a heartbeat that asks about it.
// No other request waits, and without a primary the grants simply run their course.
// See journal/355-stores-hear-of-every-revocation.md.
type revocations struct {
	wanted chan struct{} // asks for a heartbeat now

	mu       sync.Mutex
	unasked  map[credential]bool
	revoked  map[credential]time.Time // when the primary last said so
	mark     uint64                   // see wire.UpkeepReply.RevocationMark
	marked   time.Time                // when that changed
	judged   map[credential]bool      // since then
	answered time.Time
	news     chan struct{} // closed by the next answer
}

func newRevocations() *revocations {
	return &revocations{
		wanted: make(chan struct{}, 1), news: make(chan struct{}),
		unasked: map[credential]bool{}, revoked: map[credential]time.Time{}, judged: map[credential]bool{},
	}
}

// admit notes a peer that has a good grant, and refuses it if it is revoked.
func (v *revocations) admit(ctx context.Context, peer auth.Identity) error {
	who := credential{peer.Role, peer.Name, peer.Serial, peer.TokenIssued}
	for {
		v.mu.Lock()
		if len(v.unasked) < maxCredentials {
			v.unasked[who] = true
		}
		_, revoked := v.revoked[who]
		inDoubt := time.Since(v.marked) < revokedMemory && !v.judged[who]
		patience, news := primarySilence-time.Since(v.answered), v.news
		v.mu.Unlock()
		if revoked {
			return wire.Errorf(wire.Unauthorized, "this credential of %s is revoked", peer.Account())
		}
		if !inDoubt || patience <= 0 {
			return nil
		}
		select {
		case v.wanted <- struct{}{}:
		default:
		}
		select {
		case <-news:
		case <-time.After(patience):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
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
func (v *revocations) heard(asked, revoked []*wire.ClientCredential, mark uint64) {
	of := func(w *wire.ClientCredential) credential {
		return credential{auth.Role(w.Role), w.Name, w.Serial, w.TokenIssued}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.revoked, func(_ credential, at time.Time) bool { return time.Since(at) > revokedMemory })
	v.answered = time.Now()
	close(v.news)
	v.news = make(chan struct{})
	if mark != v.mark || len(v.judged) >= maxCredentials {
		clear(v.judged)
	}
	if mark != v.mark {
		v.mark, v.marked = mark, v.answered
	}
	for _, who := range asked {
		v.judged[of(who)] = true
		delete(v.revoked, of(who))
	}
	for _, who := range revoked {
		v.revoked[of(who)] = time.Now()
	}
}
