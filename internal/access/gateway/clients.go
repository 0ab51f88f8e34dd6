package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// ArrivalLimit bounds the wait for a newcomer's proof to be redeemed.
	ArrivalLimit = 15 * time.Second

	userClients  = 16 // one for each token, certificate or access key
	idleLimit    = time.Minute
	contentCache = 256 << 20
)

var errUserClients = wire.Errorf(wire.OverLimit, "one user may have %d tokens or keys in use at once", userClients)

// A Visitor is the client that acts for one proof. Its Account is what all of a user's visitors share.
type Visitor[Account any] struct {
	Key     string // names the proof
	User    string
	Account *Account
	Cred    *auth.Credential
	Terms   *wire.KeyTerms // of an S3 access key
	// Client keeps in the safety net whatever it removes or replaces. Scratch is the root without that,
	// for what the gateway has made and no user has had.
	Client  *client.Client
	Scratch *client.Dir

	checked time.Time // when a link was last redeemed; only pool.recheck uses it

	// These are guarded by Clients.mu.
	requests      int
	used, expires time.Time
}

// Clients keeps the visitors of either kind of gateway. One that is idle gives way to a newcomer.
type Clients[Account any] struct {
	// Dialer is the gateway's own.
	Dialer   *transport.Dialer
	most     int
	crowded  error
	contents *client.Cache // shared by all visitors

	mu       sync.Mutex
	visitors []*Visitor[Account] // oldest first. One that has expired stays until it is idle
	closed   bool
}

// NewClients returns room for so many visitors. Those who find none get the error crowded.
func NewClients[Account any](dialer *transport.Dialer, most int, crowded error) *Clients[Account] {
	return &Clients[Account]{Dialer: dialer, most: most, crowded: crowded, contents: client.NewCache(contentCache)}
}

// Ready implements monitor.Subject. A gateway is of use even at a cut-off site.
func (p *Clients[Account]) Ready() error { return p.Dialer.Cred.Identity().CheckExpiry() }

// Len returns the number of visitors.
func (p *Clients[Account]) Len() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.visitors)
}

// Newest returns a proof's latest visitor, or nil, and whether the proof is still good. If not, it must be redeemed again.
func (p *Clients[Account]) Newest(key string) (_ *Visitor[Account], good bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, v := range slices.Backward(p.visitors) {
		if v.Key == key {
			return v, time.Now().Before(v.expires) && !v.Cred.Denied()
		}
	}
	return nil, false
}

// Current returns a proof's visitor, or nil if the proof must be redeemed.
func (p *Clients[Account]) Current(key string) *Visitor[Account] {
	if v, good := p.Newest(key); good {
		return v
	}
	return nil
}

// Distrust makes a visitor's proof be redeemed again at its next request.
func (p *Clients[Account]) Distrust(v *Visitor[Account]) {
	p.mu.Lock()
	defer p.mu.Unlock()
	v.expires = time.Time{}
}

// Claim keeps a visitor in use until Release, and adds one to a count of its account's requests, which
// only Claim and Release may touch. It fails with overLimit if that count has reached limit.
func (p *Clients[Account]) Claim(v *Visitor[Account], requests *int, limit int, overLimit error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case !slices.Contains(p.visitors, v):
		return p.crowded
	case *requests >= limit:
		return overLimit
	}
	*requests++
	v.requests++
	return nil
}

// Release undoes Claim.
func (p *Clients[Account]) Release(v *Visitor[Account], requests *int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	*requests--
	v.requests--
	v.used = time.Now()
}

// Admit gives a visitor a client with the dialer's credential. If its user has an account already, it gets that one.
func (p *Clients[Account]) Admit(ctx context.Context, v *Visitor[Account], dialer *transport.Dialer, o client.Options) (err error) {
	o.Cache = p.contents
	if v.Client, err = client.Dial(transport.WithDialer(ctx, dialer), "", o); err != nil {
		return err
	}
	v.Scratch, v.Client.Dir = v.Client.Dir, v.Client.Recoverable()
	v.Cred, v.expires, v.used = dialer.Cred, dialer.Cred.Identity().Expires, time.Now()
	loser, err := p.add(v)
	if loser != nil {
		loser.Client.Close()
	}
	return err
}

// add returns the visitor that lost its place, which on failure is the newcomer.
func (p *Clients[Account]) add(v *Visitor[Account]) (loser *Visitor[Account], err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var own []*Visitor[Account]
	for _, other := range p.visitors {
		if other.User == v.User {
			own, v.Account = append(own, other), other.Account
		}
	}
	switch {
	case p.closed:
		return v, p.crowded
	case len(own) >= userClients:
		if loser = longestIdle(own); loser == nil {
			return v, errUserClients
		}
	case len(p.visitors) >= p.most:
		if loser = longestIdle(p.visitors); loser == nil {
			return v, p.crowded
		}
	}
	p.visitors = append(slices.DeleteFunc(p.visitors, func(other *Visitor[Account]) bool { return other == loser }), v)
	return loser, nil
}

func longestIdle[Account any](visitors []*Visitor[Account]) (found *Visitor[Account]) {
	for _, v := range visitors {
		if v.requests == 0 && (found == nil || v.used.Before(found.used)) {
			found = v
		}
	}
	return found
}

// Tidy closes the clients of idle visitors, until ctx ends.
func (p *Clients[Account]) Tidy(ctx context.Context) {
	for wait.Sleep(ctx, idleLimit/4) {
		p.dismiss(func(v *Visitor[Account]) bool { return v.requests == 0 && time.Since(v.used) > idleLimit })
	}
}

// Close closes every client, and admits no more.
func (p *Clients[Account]) Close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.dismiss(func(*Visitor[Account]) bool { return true })
}

func (p *Clients[Account]) dismiss(leaves func(*Visitor[Account]) bool) {
	var closing sync.WaitGroup
	defer closing.Wait()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.visitors = slices.DeleteFunc(p.visitors, func(v *Visitor[Account]) bool {
		gone := leaves(v)
		if gone {
			closing.Go(func() { v.Client.Close() })
		}
		return gone
	})
}
