// Package token decides what a bearer token is worth: which of the grid's users it
// stands for, at which paths, and until when. It knows the WLCG and SciTokens
// profiles, and plain OpenID Connect.
//
// Invariants:
//   - Nothing in a token is believed before its signature has been checked, but for
//     the issuer's name, which only chooses among those that the operator listed.
//   - No scope reaches outside its issuer's base path.
//   - However many tokens come, an issuer gets few requests.
package token

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// MaxLength is the size of the largest token that is looked at.
	MaxLength = 16 << 10
	maxScopes = 64
	dateError = 2 * time.Second // of the Date header, by which an issuer's clock is known. It is rounded down, and takes time to come
	// RevocationReach is how long after a revocation a token may be issued, and still be refused. Its own date is rounded down too.
	RevocationReach = dateError + time.Second
)

// Claims is the little that can be done with a token that has not been verified.
type Claims struct {
	Issuer  string  `json:"iss"`
	Issued  float64 `json:"iat"`
	Expires float64 `json:"exp"`
	Nonce   string  `json:"nonce"`
}

// Peek reads a token without verifying it.
func Peek(raw string) (c Claims, err error) {
	parts := strings.SplitN(raw, ".", 4)
	if len(raw) > MaxLength || len(parts) != 3 {
		return c, errors.New("it is not a JSON Web Token")
	}
	payload, err := base64.RawURLEncoding.DecodeString(parts[1])
	if err != nil || json.Unmarshal(payload, &c) != nil {
		return Claims{}, errors.New("it is malformed")
	}
	return c, nil
}

// A Verifier checks tokens, and remembers their issuers' keys. Its zero value is
// ready, and safe for concurrent use.
type Verifier struct {
	// Wall, if set, stands in for time.Now.
	Wall func() time.Time
	// Steady, if set, is the clock that the servers share. No revocation is dated earlier than by it.
	Steady func() time.Time

	issuers sync.Map // of URL to *keyring
}

// Verify returns whom a token stands for, and in Term.Lifetime how long it has left. It
// fails with Unauthorized, or with Unreachable if the issuer's keys cannot be had.
func (v *Verifier) Verify(ctx context.Context, grid *config.Grid, raw string) (auth.Identity, error) {
	peeked, err := Peek(raw)
	if err != nil {
		return auth.Identity{}, refusal(err)
	}
	issuer, ok := grid.Issuer(peeked.Issuer)
	if !ok {
		return auth.Identity{}, wire.Errorf(wire.Unauthorized, "the token's issuer %.100q is not one that this grid trusts", peeked.Issuer)
	}
	ring, _ := v.issuers.LoadOrStore(issuer.URL, newKeyring(issuer.URL, v.Wall))
	verified, err := ring.(*keyring).verify(ctx, raw)
	if err != nil {
		return auth.Identity{}, err
	}
	atIssuer := ring.(*keyring).now()
	id, err := identify(issuer, verified, atIssuer)
	if err != nil {
		return auth.Identity{}, refusal(err)
	}
	if v.Steady != nil { // the token may be older than a revocation would think
		ahead := atIssuer.Sub(v.Steady()) + dateError
		id.TokenIssued = max(id.TokenIssued-int64(max(ahead, 0)), 1)
	}
	return id, nil
}

func refusal(why error) error {
	return wire.Errorf(wire.Unauthorized, "the token is refused: %.300s", why.Error())
}

// issueLeeway is how far an issuer's clock may be ahead. A revocation spares the tokens
// that claim to be newer than it is.
const issueLeeway = time.Minute

func identify(issuer config.Issuer, t *oidc.IDToken, now time.Time) (id auth.Identity, err error) {
	if !slices.ContainsFunc(t.Audience, func(a string) bool { return slices.Contains(issuer.Audiences, a) }) {
		return id, errors.New("its audience is not " + strings.Join(issuer.Audiences, " or "))
	}
	var claims map[string]any
	if err := t.Claims(&claims); err != nil {
		return id, err
	}
	if version, ok := claims["wlcg.ver"].(string); ok && !strings.HasPrefix(version, "1.") {
		return id, errors.New("it follows a later version of the WLCG profile")
	}
	if t.IssuedAt.Sub(now) > issueLeeway {
		return id, errors.New("it was issued in the future; check the issuer's clock, and this machine's")
	}
	var claimed string
	if issuer.UserClaim != "" {
		claimed, _ = claims[issuer.UserClaim].(string)
	}
	// A token that does not say when it was issued counts as older than any revocation.
	id = auth.Identity{Role: auth.RoleUser, Expires: t.Expiry, TokenIssued: 1, Term: auth.Term{Lifetime: t.Expiry.Sub(now)}}
	if t.IssuedAt.Unix() > 0 {
		id.TokenIssued = t.IssuedAt.UnixNano()
	}
	id.Name = cmp.Or(issuer.Users[t.Subject], claimed, issuer.DefaultUser)
	if id.Name == "" {
		return id, errors.New("its subject " + t.Subject + " is not mapped to a user of this grid")
	}
	scope, ok := claims["scope"].(string)
	if !ok && claims["scope"] != nil {
		return id, errors.New("its scope is not a string")
	}
	id.Subject = auth.SubjectOf(t.Issuer, t.Subject)
	id.Scopes, err = parseScopes(issuer, scope)
	return id, err
}

// storageScopes lists those that confine a token, even where they allow nothing.
var storageScopes = map[string]auth.Access{
	"storage.read": auth.Read, "storage.create": auth.Create, "storage.modify": auth.Modify,
	"storage.stage": 0, "storage.poll": 0, // there is no tape
	"read": auth.Read, "write": auth.Modify,
}

func parseScopes(issuer config.Issuer, scope string) (*auth.Scopes, error) {
	paths, confined := map[string]auth.Access{}, false
	for word := range strings.FieldsSeq(scope) {
		name, escaped, _ := strings.Cut(word, ":")
		access, known := storageScopes[name]
		confined = confined || known || strings.HasPrefix(name, "storage.")
		if access == 0 {
			continue
		}
		p, err := url.PathUnescape(escaped)
		if err != nil || !path.IsAbs(p) || slices.Contains(strings.Split(p, "/"), "..") {
			return nil, errors.New("its scope " + word + " has no plain, absolute path")
		}
		paths[path.Join(issuer.BasePath, p)] |= access
	}
	switch {
	case len(paths) > maxScopes:
		return nil, errors.New("it has too many scopes")
	case len(paths) > 0:
		return auth.NewScopes(paths)
	case confined || !issuer.Unscoped:
		return nil, errors.New("it has no scope such as storage.read:/ or storage.modify:/")
	case issuer.BasePath == "/":
		return nil, nil
	}
	return auth.NewScopes(map[string]auth.Access{issuer.BasePath: auth.Read | auth.Modify})
}
