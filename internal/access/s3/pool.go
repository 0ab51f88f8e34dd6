package s3

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/access/gateway"
	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// What one user may have of a gateway at once.
const (
	userRequests = 128 // at work; as many again may wait
	clientMemory = 64 << 20
)

// Redeeming a signature takes a connection to a metadata server, and a refusal takes four.
const (
	maxArrivals = 64
	keyArrivals = 8
	maxKnown    = 1 << 17
)

var (
	errCrowded      = slowDown("the gateway has too many users just now")
	errUserRequests = slowDown("you have too many requests under way")
)

// An account is what the requests of one user share.
// Each kind of signature has its own limit, so that strangers with a link cannot shut out its maker.
type account struct {
	requests  [signatureKinds]int // at work or waiting; counted by Clients.Claim
	atWork    [signatureKinds]*semaphore.Weighted
	documents [signatureKinds]*semaphore.Weighted // in bytes
}

func newAccount() *account {
	a := new(account)
	for kind := range a.atWork {
		a.atWork[kind] = semaphore.NewWeighted(userRequests)
		a.documents[kind] = semaphore.NewWeighted(userDocuments)
	}
	return a
}

type visitor = gateway.Visitor[account]

// A pool admits the holders of access keys. Each scope has a visitor of its own.
type pool struct {
	*gateway.Clients[account]
	arrivals   *limits.Pool // by queueOf
	admissions singleflight.Group

	mu    sync.Mutex
	known map[string]bool // the keys that have ever been redeemed here
}

func newPool(dialer *transport.Dialer, maxClients int) *pool {
	return &pool{
		Clients: gateway.NewClients[account](dialer, maxClients, errCrowded), known: map[string]bool{},
		arrivals: limits.NewPool(maxArrivals, limits.ForAll(limits.Limit{Account: keyArrivals})),
	}
}

// Figures implements monitor.Subject.
func (p *pool) Figures(sheet monitor.Sheet) {
	sheet.Gauge("twinfs_s3_clients", "Access keys in use at the S3 gateway.", float64(p.Len()))
}

func (s scope) name() string { return fmt.Sprintf("%q %q %q", s.key, s.day, s.region) }

// signingKey returns nil for a key that has not been redeemed.
func (p *pool) signingKey(of scope) []byte {
	if v, _ := p.Newest(of.name()); v != nil {
		return v.Terms.SigningKey
	}
	return nil
}

// enter checks a request's signature, and waits for its user's turn. Only then does it
// count against the user, until leave, so a forger can use up nothing of theirs.
func (p *pool) enter(ctx context.Context, s *signature) (*visitor, error) {
	v := p.Current(s.scope.name())
	if v == nil {
		if err := p.arrive(ctx, s); err != nil {
			return nil, err
		}
		if v = p.Current(s.scope.name()); v == nil {
			return nil, errCrowded
		}
	}
	if err := s.check(v.Terms.SigningKey); err != nil {
		return nil, err
	}
	if err := p.Claim(v, &v.Account.requests[s.kind], 2*userRequests, errUserRequests); err != nil {
		return nil, err
	}
	if err := acquire(ctx, v.Account.atWork[s.kind], 1); err != nil {
		p.Release(v, &v.Account.requests[s.kind])
		return nil, err
	}
	return v, nil
}

// acquire waits only so long, since a client behind a proxy, or on a machine that has died, gives up without a sign.
func acquire(ctx context.Context, limit *semaphore.Weighted, n int64) error {
	ctx, cancel := context.WithTimeout(ctx, stallLimit)
	defer cancel()
	if limit.Acquire(ctx, n) != nil {
		return slowDown("your other requests have kept this one waiting for too long")
	}
	return nil
}

func (p *pool) leave(v *visitor, kind signatureKind) {
	v.Account.atWork[kind].Release(1)
	p.Release(v, &v.Account.requests[kind])
}

// arrive has a request's signature redeemed, unless another of its key's is first. Each is
// judged by itself, so that a forged one cannot fail those that wait with it.
func (p *pool) arrive(ctx context.Context, s *signature) error {
	signed, mismatch, err := s.proof()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, gateway.ArrivalLimit)
	defer cancel()
	who := limits.Of(p.queueOf(s.key))
	if p.arrivals.Acquire(ctx, who, 1) != nil {
		return errCrowded
	}
	defer p.arrivals.Release(who, 1)
	if p.Current(s.scope.name()) != nil {
		return nil
	}
	dialer, terms, err := certs.KeyDialer(ctx, p.Dialer, func(context.Context) (*wire.Proof, error) { return &wire.Proof{Signed: signed}, nil })
	switch {
	case wire.FailureOf(err).GetDetail() == certs.BadSignature:
		return mismatch
	case errors.Is(err, wire.Unauthorized):
		return s3err.APIError{Code: "InvalidAccessKeyId", Description: err.Error(), HTTPStatusCode: 403}
	case err != nil:
		return err
	}
	_, err, _ = p.admissions.Do(s.scope.name(), func() (any, error) { return nil, p.admit(ctx, s.scope, dialer, terms) })
	return err
}

// queueOf gives each known key a queue of its own. Anyone can invent others, so those share one.
func (p *pool) queueOf(key string) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.known[key] {
		return key
	}
	return ""
}

func (p *pool) admit(ctx context.Context, of scope, dialer *transport.Dialer, terms *wire.KeyTerms) error {
	if p.Current(of.name()) != nil {
		return nil
	}
	v := &visitor{Key: of.name(), User: dialer.Cred.Identity().Account(), Account: newAccount(), Terms: terms}
	if err := p.Admit(ctx, v, dialer, client.Options{MemoryBytes: clientMemory}); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.known) >= maxKnown {
		clear(p.known)
	}
	p.known[of.key] = true
	return nil
}
