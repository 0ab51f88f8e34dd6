package auth

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A short-lived certificate is one that a metadata server signs with its own
// key, for a user who has shown a token or come through a gateway. Those servers
// decide everything already, so short-lived certificates need no new secret and no new trust.

// termsOID is from the arc that X.660 keeps for private examples: a short-lived certificate means
// nothing outside its grid.
var termsOID = asn1.ObjectIdentifier{2, 999, 7946, 1}

const termsVersion = 1

// terms are what a short-lived certificate says beyond a certificate's usual fields.
type terms struct {
	Version     int               `json:"version"`
	Signer      []byte            `json:"signer"` // the server's certificate
	Scopes      map[string]Access `json:"scopes"` // nil confines nothing
	Subject     string            `json:"subject"`
	TokenIssued int64             `json:"token_issued"`
	Key         string            `json:"key,omitempty"`
	Term        Term              `json:"term"`
	ViaGateway  bool              `json:"via_gateway,omitempty"`
	ViaLink     bool              `json:"via_link,omitempty"`
}

// termsOf returns nil for a certificate that is not a short-lived certificate.
func termsOf(cert *x509.Certificate) (*terms, error) {
	for _, e := range cert.Extensions {
		if !e.Id.Equal(termsOID) {
			continue
		}
		t := new(terms)
		if json.Unmarshal(e.Value, t) != nil || t.Version != termsVersion {
			return nil, errors.New("the certificate is not in a form that this twinfs reads")
		}
		return t, nil
	}
	return nil, nil
}

func (i *Identity) readTerms(cert *x509.Certificate) error {
	t, err := termsOf(cert)
	if t == nil {
		return err
	}
	i.ShortLived, i.Subject, i.TokenIssued, i.Term = true, t.Subject, t.TokenIssued, t.Term
	i.ViaGateway, i.ViaLink, i.Key = t.ViaGateway, t.ViaLink, t.Key
	if t.Scopes != nil {
		i.Scopes, err = NewScopes(t.Scopes)
	}
	return err
}

// anchorOf returns the certificate that the authority must have signed for cert to be good: cert itself or,
// for a short-lived certificate, that of the signer whom it claims. It checks no signature.
func anchorOf(cert *x509.Certificate) (anchor *x509.Certificate, signer *Identity, err error) {
	t, err := termsOf(cert)
	if t == nil {
		return cert, nil, err
	}
	if anchor, err = x509.ParseCertificate(t.Signer); err != nil {
		return nil, nil, err
	}
	by, err := namedIn(anchor)
	signersTerms, unreadable := termsOf(anchor)
	role := Role(first(cert.Subject.OrganizationalUnit))
	if err != nil || by.Role != RoleMeta || signersTerms != nil || unreadable != nil || role != RoleUser && role != RoleAdmin {
		return nil, nil, errors.New("only a metadata server may sign a short-lived certificate, and only for a user or an administrator")
	}
	return anchor, &by, nil
}

// SignShortLived makes a short-lived certificate for whoever holds the private half of key. An identity
// with a serial keeps it, so that one revocation covers both.
func (c *Credential) SignShortLived(id Identity, key []byte) ([]byte, error) {
	if len(key) != ed25519.PublicKeySize {
		return nil, wire.Errorf(wire.Invalid, "a short-lived certificate needs an Ed25519 key")
	}
	c.reload()
	h := c.held.Load()
	t := terms{
		Version: termsVersion, Signer: h.cert.Raw, Subject: id.Subject, TokenIssued: id.TokenIssued, Term: id.Term,
		ViaGateway: id.ViaGateway, ViaLink: id.ViaLink, Key: id.Key,
	}
	if id.Scopes != nil {
		t.Scopes = id.Scopes.paths
	}
	value, err := json.Marshal(t)
	if err != nil {
		return nil, err
	}
	serial, _ := new(big.Int).SetString(id.Serial, 16) // nil asks for a random one
	template := &x509.Certificate{
		SerialNumber:    serial,
		Subject:         id.subject(c.Grid()),
		NotBefore:       time.Now().Add(-backdating),
		NotAfter:        id.Expires,
		KeyUsage:        x509.KeyUsageDigitalSignature,
		ExtKeyUsage:     []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		ExtraExtensions: []pkix.Extension{{Id: termsOID, Value: value}},
	}
	return x509.CreateCertificate(rand.Reader, template, h.cert, ed25519.PublicKey(key), h.key)
}

// Clocks tell the time on steady clocks. Ask waits a moment for one that Read does not know.
type Clocks interface {
	Read(clock uint64) (now int64, known bool)
	Ask(ctx context.Context, clock uint64) (now int64, err error)
}

// SetClocks has Verify judge a short-lived certificate by the clock that it names.
func (c *Credential) SetClocks(clocks Clocks) { c.clocks.Store(&clocks) }

// askLimit is how long a handshake waits to learn a clock. The asking goes on, and the client comes back.
const askLimit = 400 * time.Millisecond

// endOf returns when a short-lived certificate with a good signature ends, by this machine's clock. If its
// own clock is not known here, the date that it bears will do. But it is not refused
// for that date until the metadata servers have been asked.
func (c *Credential) endOf(issued Identity) time.Time {
	clocks := c.clocks.Load()
	if clocks == nil || issued.Term.Clock == 0 {
		return issued.Expires
	}
	now, known := (*clocks).Read(issued.Term.Clock)
	if !known && issued.CheckExpiry() != nil {
		ctx, cancel := context.WithTimeout(context.Background(), askLimit)
		defer cancel()
		var err error
		now, err = (*clocks).Ask(ctx, issued.Term.Clock)
		known = err == nil
	}
	if !known {
		return issued.Expires
	}
	return time.Now().Add(time.Duration(issued.Term.Ends - now))
}

// A Redeemer gets a short-lived certificate that is made out to a key.
type Redeemer func(key ed25519.PublicKey) (certificate []byte, err error)

const (
	// renewAhead keeps a connection from being made with a short-lived certificate that is about to end.
	renewAhead = time.Minute
	renewPause = 250 * time.Millisecond
)

// renewal is how a short-lived certificate gets its successor.
type renewal struct {
	redeem  Redeemer
	refused atomic.Bool           // a server has turned the certificate down
	denied  atomic.Bool           // and the last attempt to replace it was refused too
	lapsed  atomic.Pointer[lapse] // nil unless it had expired before the last attempt, which was refused
	revoked atomic.Int64          // the TokenIssued of the last certificate that was refused as revoked, or zero

	mu    sync.Mutex
	tried time.Time
}

type lapse struct {
	asked time.Time
	why   error
}

// WithShortLived returns a credential of c's grid that holds a short-lived certificate, in memory only. It
// redeems again whenever a connection is made near the certificate's end, after it, or after
// a server has refused it.
func (c *Credential) WithShortLived(redeem Redeemer) (*Credential, error) {
	issued, err := c.redeemed(redeem)
	if err != nil {
		return nil, err
	}
	issued.renewal = &renewal{redeem: redeem}
	return issued, nil
}

func (c *Credential) redeemed(redeem Redeemer) (*Credential, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	asked := time.Now()
	der, err := redeem(public)
	if err != nil {
		return nil, err
	}
	cert, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, fmt.Errorf("the server's certificate: %w", err)
	}
	issued, err := newCredential(&bundle{cert: cert, key: key, root: c.held.Load().root})
	if err != nil {
		return nil, err
	}
	// The date that it bears is wrong if our clock or its signer's is. It is cut to a second.
	id := &issued.held.Load().identity
	if lifetime := id.Term.Lifetime; lifetime != 0 && (id.Expires.Before(asked.Add(lifetime-time.Second)) || time.Until(id.Expires) > lifetime) {
		id.Expires = asked.Add(lifetime)
	}
	return issued, nil
}

// Refused notes that a server ended a handshake. A short-lived certificate is then replaced at the next
// one, since the clock that it ends by may have died.
func (c *Credential) Refused() {
	if c.renewal != nil {
		c.renewal.refused.Store(true)
	}
}

// Revoked notes that a server has refused a certificate because its token was revoked. It gets another if there is a newer token.
func (c *Credential) Revoked(shown *x509.Certificate) {
	id, err := identityOf(shown)
	if c.renewal == nil || err != nil {
		return
	}
	if id.TokenIssued > c.renewal.revoked.Load() {
		c.renewal.revoked.Store(id.TokenIssued)
	}
	c.renew()
}

// HasRevokedToken reports whether the present certificate is known to be of a revoked token.
func (c *Credential) HasRevokedToken() bool { return c.isRevoked(c.Identity()) }

func (c *Credential) isRevoked(id Identity) bool {
	return c.renewal != nil && id.TokenIssued != 0 && id.TokenIssued <= c.renewal.revoked.Load()
}

// Denied reports whether a short-lived certificate has been turned down, and so has its proof. Its holder
// sees only connections that fail, since TLS cannot say why.
func (c *Credential) Denied() bool { return c.renewal != nil && c.renewal.denied.Load() }

// Lapse returns why a short-lived certificate that has expired was refused a successor, if that
// was the outcome of the last attempt, and it began after a time. It never waits.
func (c *Credential) Lapse(after time.Time) error {
	if c.renewal == nil {
		return nil
	}
	if l := c.renewal.lapsed.Load(); l != nil && l.asked.After(after) {
		return l.why
	}
	return nil
}

// renew leaves the old certificate in place if it gets no better one. One for another
// user or other scopes will not do, since the session and handle signatures are the holder's.
func (c *Credential) renew() {
	r := c.renewal
	r.mu.Lock()
	defer r.mu.Unlock()
	old := c.Identity()
	if time.Until(old.Expires) > renewAhead && !r.refused.Load() && !c.isRevoked(old) || time.Since(r.tried) < renewPause {
		return
	}
	refused, asked := r.refused.Swap(false) || c.isRevoked(old), time.Now()
	next, err := c.redeemed(r.redeem)
	r.tried = time.Now()
	r.denied.Store((refused || r.denied.Load()) && errors.Is(err, wire.Unauthorized))
	if err == nil && next.Identity().Holder() != old.Holder() {
		err = wire.Errorf(wire.Unauthorized, "the new token is for another user, or has other scopes")
	}
	if err == nil && (refused || next.Identity().Expires.After(old.Expires)) {
		c.held.Store(next.held.Load())
	}
	if asked.After(old.Expires) && errors.Is(err, wire.Unauthorized) {
		r.lapsed.Store(&lapse{asked, err})
	} else {
		r.lapsed.Store(nil)
	}
}
