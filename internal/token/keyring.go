package token

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/twinfs/twinfs/internal/wire"
)

const (
	// keyLife is how long a key that its issuer has withdrawn may still be trusted,
	// provided that the issuer can be reached.
	keyLife      = time.Hour
	fetchTimeout = 3 * time.Second
	maxDocument  = 1 << 20
)

// Only public-key signatures will do: never "none", nor a shared secret.
var verifying = &oidc.Config{
	SupportedSigningAlgs: []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.PS256, oidc.EdDSA},
	SkipClientIDCheck:    true, // identify allows several audiences
}

// A keyring is one issuer's keys, as found by OpenID discovery.
type keyring struct {
	url        string
	limiter    *rate.Limiter
	discovery  singleflight.Group
	discovered atomic.Pointer[discovered]
}

type discovered struct {
	*oidc.IDTokenVerifier
	until time.Time
}

func newKeyring(url string) *keyring { return &keyring{url: url, limiter: rate.NewLimiter(1, 10)} }

// RoundTrip protects the issuer: every forged token asks for its keys afresh.
func (k *keyring) RoundTrip(r *http.Request) (*http.Response, error) {
	if !k.limiter.Allow() {
		return nil, errors.New("no known key fits, and the issuer was asked for its keys just now")
	}
	response, err := http.DefaultTransport.RoundTrip(r)
	if err == nil {
		response.Body = http.MaxBytesReader(nil, response.Body, maxDocument)
	}
	return response, err
}

func (k *keyring) verify(ctx context.Context, raw string) (*oidc.IDToken, error) {
	if d := k.discovered.Load(); d == nil || time.Now().After(d.until) {
		if _, err, _ := k.discovery.Do("", k.discover); err != nil {
			return nil, wire.Errorf(wire.Unreachable, "the token's issuer %s: %.300s", k.url, err.Error())
		}
	}
	verified, err := k.discovered.Load().Verify(ctx, raw)
	if err != nil {
		return nil, refusal(err)
	}
	return verified, nil
}

// discover keeps the old keys while the issuer is down, since jobs outlast that.
func (k *keyring) discover() (any, error) {
	ctx := oidc.ClientContext(context.Background(), &http.Client{Transport: k, Timeout: fetchTimeout})
	provider, err := oidc.NewProvider(ctx, k.url)
	if err == nil {
		k.discovered.Store(&discovered{provider.VerifierContext(ctx, verifying), time.Now().Add(keyLife)})
	} else if old := k.discovered.Load(); old != nil {
		k.discovered.Store(&discovered{old.IDTokenVerifier, time.Now().Add(time.Minute)})
		err = nil
	}
	return nil, err
}
