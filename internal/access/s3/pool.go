package s3

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/versity/versitygw/s3err"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// What one user may have of a gateway at once.
const (
	userRequests = 128 // at work; as many again may wait
	userClients  = 16  // one for each scope
	clientMemory = 64 << 20
)

// Redeeming a signature takes a connection to a metadata server, and a refusal takes four.
const (
	maxArrivals  = 64
	keyArrivals  = 8
	maxKnown     = 1 << 17
	arrivalLimit = 15 * time.Second
)

const (
	idleLimit    = time.Minute
	contentCache = 256 << 20
)

var errCrowded = slowDown("the gateway has too many users just now")

// An account is what the requests of one user share.
// Each kind of signature has its own limit, so that strangers with a link cannot shut out its maker.
type account struct {
	name      string
	requests  [signatureKinds]int // at work or waiting; guarded by pool.mu
	atWork    [signatureKinds]*semaphore.Weighted
	documents [signatureKinds]*semaphore.Weighted // in bytes
}

func newAccount(name string) *account {
	a := &account{name: name}
	for kind := range a.atWork {
		a.atWork[kind] = semaphore.NewWeighted(userRequests)
		a.documents[kind] = semaphore.NewWeighted(userDocuments)
	}
	return a
}

// A pooledClient is the client that acts for one scope.
type pooledClient struct {
	scope
	terms   *wire.KeyTerms
	expires time.Time
	cred    *auth.Credential
	account *account
	client  *client.Client

	requests int // guarded by pool.mu, as is used
	used     time.Time
}

// A pool keeps the clients. One that is idle gives way to a newcomer.
type pool struct {
	dialer     *transport.Dialer
	maxClients int
	arrivals   *limits.Pool // by queueOf
	admissions singleflight.Group
	contents   *client.Cache // shared by all clients

	mu      sync.Mutex
	newest  map[scope]*pooledClient
	clients map[*pooledClient]bool // also those that have expired, until they are idle
	known   map[string]bool        // the keys that have ever been redeemed here
	closed  bool
}

func newPool(dialer *transport.Dialer, maxClients int) *pool {
	return &pool{
		dialer: dialer, maxClients: maxClients, contents: client.NewCache(contentCache),
		arrivals: limits.NewPool(maxArrivals, limits.ForAll(limits.Limit{Account: keyArrivals})),
		newest:   map[scope]*pooledClient{}, clients: map[*pooledClient]bool{}, known: map[string]bool{},
	}
}

// Ready implements monitor.Subject. A gateway is of use even at a cut-off site.
func (p *pool) Ready() error { return p.dialer.Cred.Identity().CheckExpiry() }

// Figures implements monitor.Subject.
func (p *pool) Figures(sheet monitor.Sheet) {
	p.mu.Lock()
	clients := len(p.clients)
	p.mu.Unlock()
	sheet.Gauge("twinfs_s3_clients", "Access keys in use at the S3 gateway.", float64(clients))
}

// signingKey returns nil for a key that has not been redeemed.
func (p *pool) signingKey(of scope) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if v := p.newest[of]; v != nil {
		return v.terms.SigningKey
	}
	return nil
}

func (p *pool) current(of scope) *pooledClient {
	p.mu.Lock()
	defer p.mu.Unlock()
	if v := p.newest[of]; v != nil && time.Now().Before(v.expires) && !v.cred.Denied() {
		return v
	}
	return nil
}

// enter checks a request's signature, and waits for its user's turn. Only then does it
// count against the user, until leave, so a forger can use up nothing of theirs.
func (p *pool) enter(ctx context.Context, s *signature) (*pooledClient, error) {
	v := p.current(s.scope)
	if v == nil {
		if err := p.arrive(ctx, s); err != nil {
			return nil, err
		}
		if v = p.current(s.scope); v == nil {
			return nil, errCrowded
		}
	}
	if err := s.check(v.terms.SigningKey); err != nil {
		return nil, err
	}
	if err := p.claim(v, s.kind); err != nil {
		return nil, err
	}
	if err := acquire(ctx, v.account.atWork[s.kind], 1); err != nil {
		p.unclaim(v, s.kind)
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

func (p *pool) leave(v *pooledClient, kind signatureKind) {
	v.account.atWork[kind].Release(1)
	p.unclaim(v, kind)
}

func (p *pool) claim(v *pooledClient, kind signatureKind) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case !p.clients[v]:
		return errCrowded
	case v.account.requests[kind] >= 2*userRequests:
		return slowDown("you have too many requests under way")
	}
	v.account.requests[kind]++
	v.requests++
	return nil
}

func (p *pool) unclaim(v *pooledClient, kind signatureKind) {
	p.mu.Lock()
	defer p.mu.Unlock()
	v.account.requests[kind]--
	v.requests--
	v.used = time.Now()
}

// arrive has a request's signature redeemed, unless another of its key's is first. Each is
// judged by itself, so that a forged one cannot fail those that wait with it.
func (p *pool) arrive(ctx context.Context, s *signature) error {
	signed, mismatch, err := s.proof()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, arrivalLimit)
	defer cancel()
	who := limits.Of(p.queueOf(s.key))
	if p.arrivals.Acquire(ctx, who, 1) != nil {
		return errCrowded
	}
	defer p.arrivals.Release(who, 1)
	if p.current(s.scope) != nil {
		return nil
	}
	dialer, terms, err := certs.KeyDialer(ctx, p.dialer, func(context.Context) (*wire.Proof, error) { return &wire.Proof{Signed: signed}, nil })
	switch {
	case wire.FailureOf(err).GetDetail() == certs.BadSignature:
		return mismatch
	case errors.Is(err, wire.Unauthorized):
		return s3err.APIError{Code: "InvalidAccessKeyId", Description: err.Error(), HTTPStatusCode: 403}
	case err != nil:
		return err
	}
	_, err, _ = p.admissions.Do(s.key+s.day+s.region, func() (any, error) { return nil, p.admit(ctx, s.scope, dialer, terms) })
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
	if p.current(of) != nil {
		return nil
	}
	c, err := client.Dial(transport.WithDialer(ctx, dialer), "", client.Options{Cache: p.contents, MemoryBytes: clientMemory})
	if err != nil {
		return err
	}
	id := dialer.Cred.Identity()
	loser, err := p.add(&pooledClient{
		cred: dialer.Cred, scope: of, terms: terms, expires: id.Expires, client: c, used: time.Now(),
		account: newAccount(id.Account()),
	})
	if loser != nil {
		loser.client.Close()
	}
	return err
}

// add returns the client that lost its place, which on failure is the newcomer.
func (p *pool) add(v *pooledClient) (loser *pooledClient, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	own := 0
	for other := range p.clients {
		if other.account.name == v.account.name {
			own, v.account = own+1, other.account
		}
	}
	if own >= userClients || len(p.clients) >= p.maxClients {
		for other := range p.clients {
			givesWay := other.requests == 0 && (own < userClients || other.account == v.account)
			if givesWay && (loser == nil || other.used.Before(loser.used)) {
				loser = other
			}
		}
		if loser == nil {
			return v, errCrowded
		}
	}
	if p.closed {
		return v, errCrowded
	}
	if loser != nil {
		p.remove(loser)
	}
	if len(p.known) >= maxKnown {
		clear(p.known)
	}
	p.clients[v], p.newest[v.scope], p.known[v.key] = true, v, true
	return loser, nil
}

func (p *pool) remove(v *pooledClient) {
	delete(p.clients, v)
	if p.newest[v.scope] == v {
		delete(p.newest, v.scope)
	}
}

// distrust makes a client's key be redeemed again at its next request, since the servers have refused it.
func (p *pool) distrust(v *pooledClient) {
	p.mu.Lock()
	defer p.mu.Unlock()
	v.expires = time.Time{}
}

// tidy closes idle clients, until ctx ends.
func (p *pool) tidy(ctx context.Context) {
	for wait.Sleep(ctx, idleLimit/4) {
		p.dismiss(func(v *pooledClient) bool { return v.requests == 0 && time.Since(v.used) > idleLimit })
	}
}

func (p *pool) close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.dismiss(func(*pooledClient) bool { return true })
}

func (p *pool) dismiss(leaves func(*pooledClient) bool) {
	var closing sync.WaitGroup
	defer closing.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	for v := range p.clients {
		if leaves(v) {
			p.remove(v)
			closing.Go(func() { v.client.Close() })
		}
	}
}
