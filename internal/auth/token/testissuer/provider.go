package testissuer

import (
	"context"
	"html/template"
	"net/http"
	"strings"
	"time"

	"github.com/zitadel/oidc/v3/example/server/storage"
	"github.com/zitadel/oidc/v3/pkg/oidc"
	"github.com/zitadel/oidc/v3/pkg/op"

	"github.com/twinfs/twinfs/internal/base/config"
)

// A Provider vouches for Subject to anyone who presses its button.
type Provider struct {
	http.ServeMux
	url   string
	store *store
}

// NewProvider returns a provider that is to be served at an http:// address. Its tokens last for lifetime.
func NewProvider(url string, lifetime time.Duration) (*Provider, error) {
	users := storage.NewUserStore(url)
	p := &Provider{url: url, store: &store{storage.NewStorageWithClients(users, map[string]*storage.Client{Audience: storage.NativeClient(Audience)}), lifetime}}
	provider, err := op.NewProvider(&op.Config{
		GrantTypeRefreshToken: true, CodeMethodS256: true,
		DeviceAuthorization: op.DeviceAuthorizationConfig{
			Lifetime: time.Minute, PollInterval: time.Second, UserFormPath: "/device", UserCode: op.UserCodeBase20,
		},
	}, p.store, op.StaticIssuer(url), op.WithAllowInsecure())
	if err != nil {
		return nil, err
	}
	p.Handle("/", provider)
	for _, page := range []string{"GET /login/username", "GET /device"} {
		p.HandleFunc(page, func(w http.ResponseWriter, _ *http.Request) { loginPage.Execute(w, nil) })
	}
	p.HandleFunc("POST /login/username", func(w http.ResponseWriter, r *http.Request) {
		user, id := users.GetUserByID(Subject), r.FormValue("authRequestID")
		if err := p.store.CheckUsernamePassword(user.Username, user.Password, id); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		http.Redirect(w, r, op.AuthCallbackURL(provider)(op.ContextWithIssuer(r.Context(), url), id), http.StatusSeeOther)
	})
	p.HandleFunc("POST /device", func(w http.ResponseWriter, r *http.Request) {
		if err := p.store.CompleteDeviceAuthorization(r.Context(), r.FormValue("user_code"), Subject); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		w.Write([]byte("You are logged in, and can close this page.\n"))
	})
	return p, nil
}

var loginPage = template.Must(template.New("").Parse(`<!DOCTYPE html>
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Test institution</title>
<body style="font: 16px system-ui; max-width: 30em; margin: 15vh auto; padding: 1em">
<h1>Test institution</h1>
<p>A real one would ask who you are.</p>
<form method="post"><button id="approve" style="font: inherit; padding: .5em 1em">Sign in as the test user</button></form>
`))

// Trust returns a grid's entry for the provider, in which Subject is the given user.
func (p *Provider) Trust(user string) config.Issuer {
	return config.Issuer{
		URL: p.url, Audiences: []string{Audience}, BasePath: "/", Users: map[string]string{Subject: user}, ClientID: Audience,
	}
}

// store sets the library's sample storage up as a WLCG issuer would be.
type store struct {
	*storage.Storage
	lifetime time.Duration
}

// GetClientByClientID gives a native client, which must use PKCE and may come back to any port of this machine.
func (s *store) GetClientByClientID(context.Context, string) (op.Client, error) {
	return publicClient{storage.NativeClient(Audience, "https://127.0.0.1/.gateway/callback")}, nil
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
	return []oidc.GrantType{oidc.GrantTypeCode, oidc.GrantTypeDeviceCode, oidc.GrantTypeRefreshToken}
}
