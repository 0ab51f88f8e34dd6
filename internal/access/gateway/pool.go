package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/auth/token/certs"
	"github.com/twinfs/twinfs/internal/base/monitor"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// DefaultMaxClients is the usual value of Options.MaxClients.
const DefaultMaxClients = 128

// What one user may have of a gateway at once.
const (
	userRequests = 64
	userEntries  = 250_000
	userTrees    = 4        // being copied or deleted; further requests wait
	clientMemory = 16 << 20 // of uploads; more goes to temporary files
	clientCache  = 2 << 20  // of names, so that a deep path is not looked up for every request
)

// An account is what the requests of one user share.
type account struct {
	name     string
	requests int          // counted by Clients.Claim
	entries  atomic.Int64 // of listings that are held in memory
	trees    *semaphore.Weighted
	holes    *rate.Limiter // bytes of them that go into digests
}

func newAccount(name string) *account {
	return &account{name: name, trees: semaphore.NewWeighted(userTrees), holes: rate.NewLimiter(holeRate, holeRate)}
}

type visitor = Visitor[account]

// A pool admits the holders of tokens, certificates and links.
type pool struct {
	*Clients[account]
	admissions singleflight.Group
	rechecks   singleflight.Group
	arrivals   *arrivals
}

func newPool(dialer *transport.Dialer, maxClients int, arrivals *arrivals) *pool {
	return &pool{Clients: NewClients[account](dialer, maxClients, errCrowded), arrivals: arrivals}
}

// Figures implements monitor.Subject.
func (p *pool) Figures(sheet monitor.Sheet) {
	sheet.Gauge("twinfs_gateway_clients", "Tokens and certificates in use.", float64(p.Len()))
}

var (
	errCrowded      = refuse(http.StatusServiceUnavailable, "the gateway has too many users just now")
	errUserRequests = wire.Errorf(wire.OverLimit, "one user may have %d requests under way", userRequests)
)

// enter counts a request against its user, until leave.
func (p *pool) enter(ctx context.Context, proof *wire.Proof) (*visitor, error) {
	digest := string(new(sha256.Sum256(fmt.Appendf(nil, "%q %q %s", proof.Token, proof.Link, proof.Certificate)))[:])
	if proof.Link != "" {
		p.recheck(ctx, digest, proof)
	}
	if v, err := p.claim(digest); err != errCrowded {
		return v, err
	}
	// Other requests may share the arrival, so this one's end must not cancel it.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ArrivalLimit)
	defer cancel()
	admit := func() error { return p.admit(ctx, digest, proof) }
	if _, err, _ := p.admissions.Do(digest, func() (any, error) { return nil, p.arrivals.inTurn(ctx, proof, admit) }); err != nil {
		return nil, err
	}
	return p.claim(digest)
}

const (
	linkTrusted     = time.Second // after a server has checked its seal
	recheckPatience = 2 * time.Second
)

// recheck has a link's seal checked again, since its key may have been dropped. Only a refusal counts, so that links work through faults.
func (p *pool) recheck(ctx context.Context, digest string, proof *wire.Proof) {
	v := p.Current(digest)
	if v == nil {
		return
	}
	_, _, _ = p.rechecks.Do(digest, func() (any, error) {
		if time.Since(v.checked) < linkTrusted {
			return nil, nil
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recheckPatience)
		defer cancel()
		err := p.arrivals.inTurn(ctx, proof, func() error { _, err := p.redeem(ctx, proof); return err })
		if v.checked = time.Now(); errors.Is(err, wire.Unauthorized) {
			p.Distrust(v)
		}
		return nil, nil
	})
}

func (p *pool) redeem(ctx context.Context, proof *wire.Proof) (*transport.Dialer, error) {
	return certs.Dialer(ctx, p.Dialer, func(context.Context) (*wire.Proof, error) { return proof, nil })
}

// claim fails with errCrowded if the proof has no visitor.
func (p *pool) claim(digest string) (*visitor, error) {
	v := p.Current(digest)
	if v == nil {
		return nil, errCrowded
	}
	return v, p.Claim(v, &v.Account.requests, userRequests, errUserRequests)
}

func (p *pool) leave(v *visitor) { p.Release(v, &v.Account.requests) }

func (p *pool) admit(ctx context.Context, digest string, proof *wire.Proof) error {
	dialer, err := p.redeem(ctx, proof)
	if err != nil {
		return err
	}
	id := dialer.Cred.Identity()
	if err := id.CheckExpiry(); err != nil {
		return err
	}
	name := id.Account()
	if proof.Link != "" {
		name = "links of " + name // so that strangers cannot use up what the user may have
	}
	o := client.Options{MemoryBytes: clientMemory, MetadataCacheBytes: clientCache, Umask: umask}
	return p.Admit(ctx, &visitor{Key: digest, User: name, Account: newAccount(name), checked: time.Now()}, dialer, o)
}
