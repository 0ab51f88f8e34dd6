package gateway

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// DefaultMaxClients is the usual value of Options.MaxClients.
const DefaultMaxClients = 128

// What one user may have of a gateway at once.
const (
	userRequests = 64
	userClients  = 16 // one for each token or certificate
	userEntries  = 250_000
	userTrees    = 4        // being copied or deleted; further requests wait
	clientMemory = 16 << 20 // of uploads; more goes to temporary files
	clientCache  = 2 << 20  // of names, so that a deep path is not looked up for every request
)

const (
	arrivalLimit = 15 * time.Second
	idleLimit    = time.Minute
	contentCache = 256 << 20
)

// An account is what the requests of one user share.
type account struct {
	name     string
	requests int          // guarded by pool.mu
	entries  atomic.Int64 // of listings that are held in memory
	trees    *semaphore.Weighted
	holes    *rate.Limiter // bytes of them that go into digests
}

func newAccount(name string) *account {
	return &account{name: name, trees: semaphore.NewWeighted(userTrees), holes: rate.NewLimiter(holeRate, holeRate)}
}

// A pooledClient is the client that acts for one token or certificate.
type pooledClient struct {
	proof    string // a digest of it
	identity auth.Identity
	cred     *auth.Credential
	account  *account
	client   *client.Client

	requests int // guarded by pool.mu, as is used
	used     time.Time
}

// A pool keeps the clients. One that is idle gives way to a newcomer.
type pool struct {
	dialer     *transport.Dialer
	maxClients int
	admissions singleflight.Group
	arrivals   *arrivals
	contents   *client.Cache // shared by all clients

	mu      sync.Mutex
	clients []*pooledClient
	closed  bool
}

func newPool(dialer *transport.Dialer, maxClients int, arrivals *arrivals) *pool {
	return &pool{dialer: dialer, maxClients: maxClients, arrivals: arrivals, contents: client.NewCache(contentCache)}
}

// Ready implements monitor.Subject. A gateway is of use even at a cut-off site.
func (p *pool) Ready() error { return p.dialer.Cred.Identity().CheckExpiry() }

// Figures implements monitor.Subject.
func (p *pool) Figures(sheet monitor.Sheet) {
	p.mu.Lock()
	clients := len(p.clients)
	p.mu.Unlock()
	sheet.Gauge("twinfs_gateway_clients", "Tokens and certificates in use.", float64(clients))
}

var errCrowded = refuse(http.StatusServiceUnavailable, "the gateway has too many users just now")

// enter counts a request against its user, until leave.
func (p *pool) enter(ctx context.Context, proof *wire.Proof) (*pooledClient, error) {
	digest := string(new(sha256.Sum256(fmt.Appendf(nil, "%q %q %s", proof.Token, proof.Link, proof.Certificate)))[:])
	if v, err := p.claim(digest); v != nil || err != nil {
		return v, err
	}
	// Other requests may share the arrival, so this one's end must not cancel it.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), arrivalLimit)
	defer cancel()
	admit := func() error { return p.admit(ctx, digest, proof) }
	if _, err, _ := p.admissions.Do(digest, func() (any, error) { return nil, p.arrivals.inTurn(ctx, proof, admit) }); err != nil {
		return nil, err
	}
	if v, err := p.claim(digest); v != nil || err != nil {
		return v, err
	}
	return nil, errCrowded
}

func (p *pool) claim(digest string) (*pooledClient, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	i := slices.IndexFunc(p.clients, func(v *pooledClient) bool {
		return v.proof == digest && now.Before(v.identity.Expires) && !v.cred.Denied() // or else the proof is judged afresh
	})
	if i < 0 {
		return nil, nil
	}
	v := p.clients[i]
	if v.account.requests >= userRequests {
		return nil, wire.Errorf(wire.OverLimit, "one user may have %d requests under way", userRequests)
	}
	v.account.requests++
	v.requests++
	return v, nil
}

func (p *pool) leave(v *pooledClient) {
	p.mu.Lock()
	defer p.mu.Unlock()
	v.account.requests--
	v.requests--
	v.used = time.Now()
}

func (p *pool) admit(ctx context.Context, digest string, proof *wire.Proof) error {
	dialer, err := certs.Dialer(ctx, p.dialer, func(context.Context) (*wire.Proof, error) { return proof, nil })
	if err != nil {
		return err
	}
	id := dialer.Cred.Identity()
	if err := id.CheckExpiry(); err != nil {
		return err
	}
	c, err := client.Dial(transport.WithDialer(ctx, dialer), "", client.Options{
		Cache: p.contents, MemoryBytes: clientMemory, MetadataCacheBytes: clientCache, Umask: umask,
	})
	if err != nil {
		return err
	}
	name := id.Account()
	if proof.Link != "" {
		name = "links of " + name // so that strangers cannot use up what the user may have
	}
	loser, err := p.member(&pooledClient{proof: digest, identity: id, cred: dialer.Cred, account: newAccount(name), client: c, used: time.Now()})
	if loser != nil {
		loser.client.Close()
	}
	return err
}

// member adds a client. It returns the one that lost its place, which on failure is
// the newcomer.
func (p *pool) member(v *pooledClient) (loser *pooledClient, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var own []*pooledClient
	for _, other := range p.clients {
		if other.account.name == v.account.name {
			own, v.account = append(own, other), other.account
		}
	}
	switch {
	case p.closed:
		return v, errCrowded
	case len(own) >= userClients:
		loser = longestIdle(own)
		if loser == nil {
			return v, wire.Errorf(wire.OverLimit, "one user may have %d tokens in use at once", userClients)
		}
	case len(p.clients) >= p.maxClients:
		loser = longestIdle(p.clients)
		if loser == nil {
			return v, errCrowded
		}
	}
	p.clients = append(slices.DeleteFunc(p.clients, func(other *pooledClient) bool { return other == loser }), v)
	return loser, nil
}

func longestIdle(clients []*pooledClient) (found *pooledClient) {
	for _, v := range clients {
		if v.requests == 0 && (found == nil || v.used.Before(found.used)) {
			found = v
		}
	}
	return found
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
	p.clients = slices.DeleteFunc(p.clients, func(v *pooledClient) bool {
		gone := leaves(v)
		if gone {
			closing.Go(func() { v.client.Close() })
		}
		return gone
	})
}
