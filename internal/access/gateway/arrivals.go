package gateway

import (
	"context"
	"crypto/x509"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/auth/token"
	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Redeeming a proof takes a connection to a metadata server, and a refusal takes four.
const (
	maxArrivals  = 64
	userArrivals = 8
)

// arrivals shares out the right to have a proof redeemed. Anyone can send one, so the
// gateway first checks it by itself, which is cheap. That decides only whose queue it
// joins: all that fail share a single one, and so cannot delay a user whose proof is good.
// The servers still have the last word, as the gateway may not know every issuer.
type arrivals struct {
	cred     *auth.Credential
	settings *certs.Settings
	tokens   token.Verifier
	all      *semaphore.Weighted

	mu     sync.Mutex
	queues map[string]*arrivalQueue // by account; "" is for the unproven
}

type arrivalQueue struct {
	places  *semaphore.Weighted
	members int // guarded by arrivals.mu
}

func newArrivals(cred *auth.Credential, settings *certs.Settings) *arrivals {
	return &arrivals{cred: cred, settings: settings, all: semaphore.NewWeighted(maxArrivals), queues: map[string]*arrivalQueue{}}
}

// inTurn calls redeem when the proof's turn has come.
func (a *arrivals) inTurn(ctx context.Context, proof *wire.Proof, redeem func() error) error {
	account, err := a.accountOf(ctx, proof)
	if err != nil {
		return err
	}
	queue := a.join(account)
	defer a.leave(account, queue)
	for _, places := range []*semaphore.Weighted{queue.places, a.all} {
		if places.Acquire(ctx, 1) != nil {
			return errCrowded
		}
		defer places.Release(1)
	}
	return redeem()
}

// accountOf fails only for what no server could accept.
func (a *arrivals) accountOf(ctx context.Context, proof *wire.Proof) (string, error) {
	var id auth.Identity
	var doubt error
	if proof.Token != "" {
		if _, err := token.Peek(proof.Token); err != nil {
			return "", wire.Errorf(wire.Unauthorized, "the token is refused: %v", err)
		}
		id, doubt = a.tokens.Verify(ctx, a.settings.Current(), proof.Token)
	} else if certificate, err := x509.ParseCertificate(proof.Certificate); err != nil {
		return "", wire.Errorf(wire.Unauthorized, "the certificate is malformed")
	} else {
		id, doubt = a.cred.Verify(certificate, x509.ExtKeyUsageClientAuth)
	}
	if doubt != nil {
		return "", nil
	}
	return id.Account(), nil
}

func (a *arrivals) join(account string) *arrivalQueue {
	a.mu.Lock()
	defer a.mu.Unlock()
	queue := a.queues[account]
	if queue == nil {
		queue = &arrivalQueue{places: semaphore.NewWeighted(userArrivals)}
		a.queues[account] = queue
	}
	queue.members++
	return queue
}

func (a *arrivals) leave(account string, queue *arrivalQueue) {
	a.mu.Lock()
	defer a.mu.Unlock()
	queue.members--
	if queue.members == 0 {
		delete(a.queues, account)
	}
}
