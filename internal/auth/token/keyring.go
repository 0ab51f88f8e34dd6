package token

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// keyLife is how long a key that its issuer has withdrawn may still be trusted,
	// provided that the issuer can be reached.
	keyLife      = time.Hour
	fetchTimeout = 3 * time.Second
	maxDocument  = 1 << 20
	// dateSlack is how old a Date header may be as it is sent. Web servers renew it now and then.
	dateSlack = 5 * time.Second
)

// Only public-key signatures will do: never "none", nor a shared secret.
var verifying = oidc.Config{
	SupportedSigningAlgs: []string{oidc.RS256, oidc.RS384, oidc.RS512, oidc.ES256, oidc.ES384, oidc.ES512, oidc.PS256, oidc.EdDSA},
	SkipClientIDCheck:    true, // identify allows several audiences
}

// A keyring is one issuer's keys, as found by OpenID discovery.
type keyring struct {
	url        string
	limiter    *rate.Limiter
	discovery  singleflight.Group
	discovered atomic.Pointer[discovered]
	fetched    atomic.Pointer[discovered] // the last whose keys have arrived
	wall       func() time.Time
	dated      atomic.Pointer[dated]
}

type discovered struct {
	keys  oidc.KeySet // which fetches them when a token first needs them
	until time.Time
	anew  func() oidc.KeySet
}

// errSpared is why the issuer was not asked.
var errSpared = errors.New("no known key fits, and the issuer was asked for its keys just now")

// dated is what the issuer's last answer said of its clock.
type dated struct {
	earliest, latest time.Time
	at               time.Time // only its monotonic part is used
}

func newKeyring(url string, wall func() time.Time) *keyring {
	if wall == nil {
		wall = time.Now
	}
	return &keyring{url: url, limiter: rate.NewLimiter(1, 10), wall: wall}
}

// now is the time by which tokens are judged: this machine's, unless the issuer's
// answers show that to be wrong. The issuer's clock is the one that dated them.
func (k *keyring) now() time.Time {
	now, d := k.wall().Round(0), k.dated.Load()
	if d == nil {
		return now
	}
	since := time.Since(d.at)
	if earliest := d.earliest.Add(since); now.Before(earliest) {
		return earliest
	}
	if latest := d.latest.Add(since); now.After(latest) {
		return latest
	}
	return now
}

// noteDate allows for a cache on the way, which states an Age and may or may not renew the Date.
func (k *keyring) noteDate(h http.Header, took time.Duration) {
	if date, err := http.ParseTime(h.Get("Date")); err == nil {
		age, _ := strconv.ParseUint(h.Get("Age"), 10, 31) // zero if there is none
		k.dated.Store(&dated{date, date.Add(time.Duration(age)*time.Second + took + dateSlack), time.Now()})
	}
}

// RoundTrip protects the issuer: every forged token asks for its keys afresh.
func (k *keyring) RoundTrip(r *http.Request) (*http.Response, error) {
	if !k.limiter.Allow() {
		return nil, errSpared
	}
	asked := time.Now()
	response, err := http.DefaultTransport.RoundTrip(r)
	if err == nil {
		k.noteDate(response.Header, time.Since(asked))
		response.Body = http.MaxBytesReader(nil, response.Body, maxDocument)
	}
	return response, err
}

func (k *keyring) verify(ctx context.Context, raw string) (*oidc.IDToken, error) {
	if d := k.discovered.Load(); d == nil || time.Now().After(d.until) {
		if _, err, _ := k.discovery.Do("", k.discover); err != nil {
			return nil, k.unreachable(err)
		}
	}
	config, check := verifying, &signatureCheck{keyring: k}
	config.Now = k.now
	switch verified, err := oidc.NewVerifier(k.url, check, &config).Verify(ctx, raw); {
	case check.undecided != nil:
		return nil, k.unreachable(check.undecided)
	case err != nil:
		return nil, refusal(err)
	default:
		return verified, nil
	}
}

func (k *keyring) unreachable(why error) error {
	return wire.Errorf(wire.Unreachable, "the token's issuer %s: %.300s", k.url, why.Error())
}

// A signatureCheck tells one token's bad signature from keys that could not be fetched, which a verifier does not.
type signatureCheck struct {
	*keyring
	undecided error
}

// VerifySignature goes back to the last keys that arrived, while no newer ones can be fetched.
func (c *signatureCheck) VerifySignature(ctx context.Context, raw string) ([]byte, error) {
	newest, last := c.discovered.Load(), c.fetched.Load()
	payload, err := newest.keys.VerifySignature(ctx, raw)
	if errors.Unwrap(err) == nil { // go-oidc wraps only a failure to fetch
		c.fetched.CompareAndSwap(last, newest)
		return payload, err
	}
	if last == nil && ctx.Err() == nil {
		// go-oidc reports a fetch before it forgets it, so this set could give the next token the same failure.
		c.discovered.CompareAndSwap(newest, &discovered{newest.anew(), newest.until, newest.anew})
	} else if last != nil && last.keys != newest.keys {
		c.discovered.CompareAndSwap(newest, &discovered{last.keys, time.Now().Add(time.Minute), last.anew})
		payload, err = last.keys.VerifySignature(ctx, raw)
	}
	if errors.Unwrap(err) != nil && (last == nil || !errors.Is(err, errSpared)) {
		c.undecided = err
	}
	return payload, err
}

// discover keeps the old keys while the issuer is down, since jobs outlast that.
func (k *keyring) discover() (any, error) {
	ctx := oidc.ClientContext(context.Background(), &http.Client{Transport: k, Timeout: fetchTimeout})
	provider, err := oidc.NewProvider(ctx, k.url)
	var places struct {
		Keys string `json:"jwks_uri"`
	}
	if err == nil {
		err = provider.Claims(&places)
	}
	if err == nil {
		anew := func() oidc.KeySet { return oidc.NewRemoteKeySet(ctx, places.Keys) }
		k.discovered.Store(&discovered{anew(), time.Now().Add(keyLife), anew})
	} else if old := k.discovered.Load(); old != nil {
		k.discovered.Store(&discovered{old.keys, time.Now().Add(time.Minute), old.anew})
		err = nil
	}
	return nil, err
}
