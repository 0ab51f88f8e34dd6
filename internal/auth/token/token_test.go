package token

import (
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/twinfs/twinfs/internal/auth/token/testissuer"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

type claims = testissuer.Claims

func trusting(issuer *testissuer.Issuer) *config.Grid {
	trust := issuer.Trust("ada")
	trust.BasePath, trust.UserClaim = "/cms", "account"
	return &config.Grid{Issuers: []config.Issuer{trust}}
}

func TestBadTokensAreRefused(t *testing.T) {
	issuer, other := testissuer.Start(t, time.Hour), testissuer.Start(t, time.Hour)
	encode := base64.RawURLEncoding.EncodeToString
	good, wider := strings.Split(issuer.Token(claims{"scope": "read:/a"}), "."), strings.Split(issuer.Token(nil), ".")
	payload, _ := base64.RawURLEncoding.DecodeString(good[1])
	signer, _ := jose.NewSigner(jose.SigningKey{Algorithm: jose.HS256, Key: make([]byte, 32)}, nil)
	signed, _ := signer.Sign(payload)
	shared, _ := signed.CompactSerialize()

	for name, c := range map[string]struct{ token, why string }{
		"expired":          {issuer.Token(claims{"exp": time.Now().Unix() - 1}), "expired"},
		"endless":          {issuer.Token(claims{"exp": nil}), "expired"},
		"from the future":  {issuer.Token(claims{"iat": time.Now().Unix() + 1800}), "future"},
		"not yet good":     {issuer.Token(claims{"nbf": time.Now().Unix() + 1800}), "nbf"},
		"wrong audience":   {issuer.Token(claims{"aud": "elsewhere"}), "audience"},
		"any audience":     {issuer.Token(claims{"aud": "https://wlcg.cern.ch/jwt/v1/any"}), "audience"},
		"no audience":      {issuer.Token(claims{"aud": nil}), "audience"},
		"wrong issuer":     {other.Token(nil), "trusts"},
		"forged":           {other.Token(claims{"iss": issuer.URL}), "signature"},
		"altered":          {good[0] + "." + wider[1] + "." + good[2], "signature"},
		"alg none":         {encode([]byte(`{"alg":"none"}`)) + "." + good[1] + ".", "none"},
		"shared secret":    {shared, "HS256"},
		"stranger":         {issuer.Token(claims{"sub": "eve"}), "not mapped"},
		"no scopes":        {issuer.Token(claims{"scope": "openid"}), "no scope"},
		"escaping scope":   {issuer.Token(claims{"scope": "storage.read:/a/%2e%2e/../atlas"}), "plain"},
		"pathless scope":   {issuer.Token(claims{"scope": "storage.read"}), "plain"},
		"later profile":    {issuer.Token(claims{"wlcg.ver": "2.0"}), "later version"},
		"not even a token": {"hunter2", "not a JSON Web Token"},
	} {
		_, err := new(Verifier).Verify(t.Context(), trusting(issuer), c.token)
		if !errors.Is(err, wire.Unauthorized) || !strings.Contains(err.Error(), c.why) {
			t.Errorf("%s: got %v, want a refusal about %q", name, err, c.why)
		}
	}
	if n := other.Requests.Load(); n > 0 {
		t.Errorf("an issuer that is not trusted got %d requests", n)
	}
}

func TestScopesLieUnderTheBasePath(t *testing.T) {
	issuer := testissuer.Start(t, time.Hour)
	grid := trusting(issuer)
	grid.Issuers[0].Unscoped = true
	var v Verifier
	for scope, want := range map[string][]string{
		"storage.read:/ storage.create:/a/ compute.read": {"read:/cms", "create:/cms/a"},
		"read:/a%20b write:/a%20b":                       {"read:/cms/a b", "modify:/cms/a b"},
		"openid":                                         {"read:/cms", "modify:/cms"},
		"storage.stage:/tape":                            nil,
	} {
		id, err := v.Verify(t.Context(), grid, issuer.Token(claims{"scope": scope, "sub": "new", "account": "grace"}))
		if got := id.Scopes.List(); !slices.Equal(got, want) || (err == nil) != (want != nil) || err == nil && id.Name != "grace" {
			t.Errorf("%q gives %s %q (%v), want %q", scope, id.Name, got, err, want)
		}
	}
}

func TestTheIssuerIsSparedAndMayGoDown(t *testing.T) {
	issuer, forger := testissuer.Start(t, time.Hour), testissuer.Start(t, time.Hour)
	grid, good, forged := trusting(issuer), issuer.Token(nil), forger.Token(claims{"iss": issuer.URL})
	var v Verifier
	for range 300 {
		v.Verify(t.Context(), grid, forged)
	}
	if n := issuer.Requests.Load(); n > 100 {
		t.Errorf("300 forged tokens cost the issuer %d requests", n)
	}
	issuer.Close()
	if _, err := v.Verify(t.Context(), grid, good); err != nil {
		t.Errorf("with the keys known and the issuer down: %v", err)
	}
	if _, err := new(Verifier).Verify(t.Context(), grid, good); !errors.Is(err, wire.Unreachable) {
		t.Errorf("with the keys unknown and the issuer down: %v", err)
	}
}

func FuzzScopesStayUnderTheBasePath(f *testing.F) {
	f.Add("storage.read:/a/%2e%2e write://b/./c")
	f.Fuzz(func(t *testing.T, scope string) {
		Peek(scope)
		scopes, err := parseScopes(config.Issuer{BasePath: "/cms"}, scope)
		if err == nil && scopes.At("/")|scopes.Within("/cms2") != 0 {
			t.Errorf("%q gives %q", scope, scopes.List())
		}
	})
}

func FuzzAStrangersTokenIsRefused(f *testing.F) {
	f.Add("e30." + base64.RawURLEncoding.EncodeToString([]byte(`{"iss":"https://issuer.example","exp":1e99}`)) + ".")
	f.Fuzz(func(t *testing.T, raw string) {
		if _, err := new(Verifier).Verify(t.Context(), &config.Grid{}, raw); !errors.Is(err, wire.Unauthorized) {
			t.Errorf("it gave %v", err)
		}
	})
}

func TestTokensAreJudgedByTheirIssuersClock(t *testing.T) {
	issuer := testissuer.Start(t, time.Hour)
	ended := issuer.Token(claims{"iat": time.Now().Add(-30 * time.Hour).Unix(), "exp": time.Now().Unix() - 30})
	for _, off := range []time.Duration{-24 * time.Hour, 0, 24 * time.Hour} {
		v := Verifier{Wall: func() time.Time { return time.Now().Add(off) }}
		id, err := v.Verify(t.Context(), trusting(issuer), issuer.Token(nil))
		if err != nil || (id.Term.Lifetime-time.Hour).Abs() > time.Minute {
			t.Errorf("with a clock %v off, a token for an hour has %v left: %v", off, id.Term.Lifetime, err)
		}
		if _, err := v.Verify(t.Context(), trusting(issuer), ended); !errors.Is(err, wire.Unauthorized) {
			t.Errorf("with a clock %v off, an expired token gives %v", off, err)
		}
	}
}
