// Package testissuer runs an OpenID provider for tests. Discovery, keys, the device
// flow and refreshing are all zitadel/oidc's own; nothing else imports it.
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
	"github.com/zitadel/oidc/v3/example/server/storage"
	"github.com/zitadel/oidc/v3/pkg/oidc"
	"github.com/zitadel/oidc/v3/pkg/op"

	"github.com/twinfs/twinfs/internal/base/config"
)

// Subject is the provider's one account, and Audience its one client.
const (
	Subject  = "id1"
	Audience = "twinfs"
)

// An Issuer is a running provider.
type Issuer struct {
	*httptest.Server
	Requests atomic.Int64

	t     testing.TB
	store *store
}

// Start runs a provider until the test ends. Its logins give tokens that last for lifetime.
func Start(t testing.TB, lifetime time.Duration) *Issuer {
	i := &Issuer{Server: httptest.NewUnstartedServer(nil), t: t}
	url := "http://" + i.Listener.Addr().String()
	i.store = &store{storage.NewStorageWithClients(storage.NewUserStore(url), map[string]*storage.Client{Audience: storage.NativeClient(Audience)}), lifetime}
	provider, err := op.NewProvider(&op.Config{
		GrantTypeRefreshToken: true,
		DeviceAuthorization: op.DeviceAuthorizationConfig{
			Lifetime: time.Minute, PollInterval: time.Second, UserFormPath: "/device", UserCode: op.UserCodeBase20,
		},
	}, i.store, op.StaticIssuer(url), op.WithAllowInsecure())
	i.must(err)
	i.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		i.Requests.Add(1)
		provider.ServeHTTP(w, r)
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

// Trust returns a grid's entry for the issuer, in which Subject is the given user.
func (i *Issuer) Trust(user string) config.Issuer {
	return config.Issuer{
		URL: i.URL, Audiences: []string{Audience}, BasePath: "/", Users: map[string]string{Subject: user}, ClientID: Audience,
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

// store sets the library's sample storage up as a WLCG issuer would be.
type store struct {
	*storage.Storage
	lifetime time.Duration
}

func (s *store) GetClientByClientID(context.Context, string) (op.Client, error) {
	return publicClient{storage.NativeClient(Audience)}, nil
}

func (s *store) CreateAccessAndRefreshTokens(ctx context.Context, r op.TokenRequest, old string) (id, refresh string, _ time.Time, err error) {
	if old == "" { // the sample ties a refresh token to its client only for this type of request
		r = &storage.RefreshTokenRequest{RefreshToken: &storage.RefreshToken{
			ApplicationID: Audience, UserID: r.GetSubject(), Audience: r.GetAudience(), Scopes: r.GetScopes(),
		}}
	}
	id, refresh, _, err = s.Storage.CreateAccessAndRefreshTokens(ctx, r, old)
	return id, refresh, time.Now().Add(s.lifetime), err
}

func (s *store) GetPrivateClaimsFromScopes(_ context.Context, _, _ string, scopes []string) (map[string]any, error) {
	return Claims{"scope": strings.Join(scopes, " "), "wlcg.ver": "1.0"}, nil
}

type publicClient struct{ *storage.Client }

func (publicClient) AccessTokenType() op.AccessTokenType { return op.AccessTokenTypeJWT }

func (publicClient) IsScopeAllowed(string) bool { return true }

func (publicClient) GrantTypes() []oidc.GrantType {
	return []oidc.GrantType{oidc.GrantTypeDeviceCode, oidc.GrantTypeRefreshToken}
}
