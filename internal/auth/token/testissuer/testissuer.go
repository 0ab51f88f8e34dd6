// Package testissuer runs an OpenID provider for tests, and for trying a grid. Discovery, keys, the
// device and code flows and refreshing are all zitadel/oidc's own; nothing else imports it.
package testissuer

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
)

// Subject is the provider's one account, and Audience its one client.
const (
	Subject  = "id1"
	Audience = "twinfs"
)

// An Issuer is a provider that runs for a test.
type Issuer struct {
	*httptest.Server
	*Provider
	Requests      atomic.Int64
	OnlyDiscovery atomic.Bool // while set, all other requests fail

	t testing.TB
}

// Start runs a provider until the test ends. Its logins give tokens that last for lifetime.
func Start(t testing.TB, lifetime time.Duration) *Issuer {
	i := &Issuer{Server: httptest.NewUnstartedServer(nil), t: t}
	var err error
	i.Provider, err = NewProvider("http://"+i.Listener.Addr().String(), lifetime)
	i.must(err)
	i.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		i.Requests.Add(1)
		if i.OnlyDiscovery.Load() && !strings.HasPrefix(r.URL.Path, "/.well-known/") {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		i.ServeHTTP(w, r)
	})
	i.Server.Start()
	t.Cleanup(i.Close)
	return i
}

func (i *Issuer) must(err error) {
	i.t.Helper()
	if err != nil {
		i.t.Fatal(err)
	}
}

// Approve does what the user would in a browser.
func (i *Issuer) Approve(code string) {
	i.must(i.store.CompleteDeviceAuthorization(context.Background(), code, Subject))
}

// Claims are a token's. A nil value leaves a claim out.
type Claims = map[string]any

// Token returns a good WLCG token for Subject, but for the claims that are given.
func (i *Issuer) Token(changes Claims) string {
	now := time.Now()
	claims := Claims{
		"iss": i.URL, "sub": Subject, "aud": Audience, "wlcg.ver": "1.0", "scope": "storage.read:/ storage.modify:/",
		"iat": now.Unix(), "exp": now.Add(time.Hour).Unix(),
	}
	maps.Copy(claims, changes)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	key, err := i.store.SigningKey(context.Background())
	i.must(err)
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: key.SignatureAlgorithm(), Key: jose.JSONWebKey{Key: key.Key(), KeyID: key.ID()}}, nil)
	i.must(err)
	payload, err := json.Marshal(claims)
	i.must(err)
	signed, err := signer.Sign(payload)
	i.must(err)
	token, err := signed.CompactSerialize()
	i.must(err)
	return token
}
