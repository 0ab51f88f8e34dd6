// Package auth says who is who in a grid.
//
// Each grid has one certificate authority. A credential is one file with a
// certificate from it, which names a role, and the key to go with it. The
// credentials of metadata servers and stores also carry the seal key, with
// which they vouch to each other for what a client hands on.
//
// A peer's Identity comes only from a certificate that Verify has accepted.
package auth

import (
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Role is the part that a credential may play.
type Role string

// The roles.
const (
	RoleMeta    Role = "meta"
	RoleStore   Role = "store"
	RoleWitness Role = "witness"
	RoleAdmin   Role = "admin"  // acts for any user, and administers the grid
	RoleCentre  Role = "centre" // a shared mount, which acts for one centre's users
	RoleUser    Role = "user"
	RoleGuest   Role = "guest"   // redeems tokens for short-lived certificates
	RoleGateway Role = "gateway" // redeems tokens, and its clients' certificates
	RoleRelay   Role = "relay"   // forwards a centre's connections, and caches blocks that it cannot read
)

// Server reports whether the role is that of one of the grid's own nodes.
func (r Role) Server() bool { return r.seals() || r == RoleWitness }

// OnlyRedeems reports whether all that the role may do is ask for short-lived certificates.
func (r Role) OnlyRedeems() bool { return r == RoleGuest || r == RoleGateway }

func (r Role) seals() bool { return r == RoleMeta || r == RoleStore }

func (r Role) valid() bool {
	return r.Server() || r.OnlyRedeems() || slices.Contains([]Role{RoleAdmin, RoleCentre, RoleUser, RoleRelay}, r)
}

// Identity is what a certificate says of its holder.
type Identity struct {
	Role    Role
	Name    string
	Site    string    // may be empty for a client
	Serial  string    // unique to one certificate; what a revocation names
	Issued  time.Time // to the second, by the authority's clock
	Expires time.Time
	// Replaced is, for a node's certificate, when its machine took another's place, in seconds since 1970, or zero.
	Replaced int64
	// SealStage is, for a metadata server or a store, that of the seal keys which came with the certificate.
	SealStage SealStage

	ShortLived  bool      // signed by a metadata server, not by the authority
	Signer      *Identity // for a short-lived certificate that has been verified: that server
	Scopes      *Scopes   // nil unless it is confined
	Subject     string    // for a short-lived certificate from a token: who bears it, as SubjectOf says
	TokenIssued int64     // for a short-lived certificate from a token: when that was issued, in nanoseconds
	Key         string    // for a short-lived certificate from an S3 access key: which
	Term        Term      // for a short-lived certificate
	ViaGateway  bool      // for a short-lived certificate: a gateway has its key, and the user does not
	ViaLink     bool      // for a short-lived certificate: it serves whoever has one of the user's share links

	// OldProtocol says, of a connection's peer, that the connection speaks wire.OldestProtocol.
	OldProtocol bool
}

// MayRecordDigests reports whether the servers take its word for what a file's digest is.
func (i Identity) MayRecordDigests() bool { return i.ViaGateway || i.Role == RoleAdmin }

// A Term is when a short-lived certificate ends, in two ways that need no one's time of day.
type Term struct {
	Lifetime time.Duration `json:"life"`  // from when it was signed, for its holder
	Clock    uint64        `json:"clock"` // a steady clock, for the servers; zero for none
	Ends     int64         `json:"ends"`  // on that clock
}

// Holder returns what grants, handle signatures and sessions are bound to. It stays the
// same when a credential is renewed.
// It differs with a token's subject and scopes, so neither another person with the same
// account nor a narrower token can use them.
func (i Identity) Holder() string {
	switch {
	case i.Scopes != nil:
		return i.Account() + "+" + i.Subject + "+" + i.Scopes.digest
	case i.Subject != "":
		return i.Account() + "+" + i.Subject
	}
	return i.Account()
}

// SubjectOf tells apart the people whom an issuer's tokens map to one account.
func SubjectOf(issuer, subject string) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q", issuer, subject))
	return hex.EncodeToString(sum[:12])
}

// Account returns the role and name, which is what a revocation applies to.
func (i Identity) Account() string { return string(i.Role) + "/" + i.Name }

// AccountOf returns the Account of the identities that have a Holder.
func AccountOf(holder string) string {
	account, _, _ := strings.Cut(holder, "+")
	return account
}

func (i Identity) subject(gridID string) pkix.Name {
	name := pkix.Name{
		Organization:       []string{gridID},
		OrganizationalUnit: []string{string(i.Role)},
		CommonName:         i.Name,
	}
	if i.Site != "" {
		name.Locality = []string{i.Site}
	}
	if i.Replaced != 0 {
		name.SerialNumber = strconv.FormatInt(i.Replaced, 10)
	}
	if i.SealStage != 0 {
		name.PostalCode = []string{strconv.FormatUint(uint64(i.SealStage), 10)}
	}
	return name
}

func identityOf(cert *x509.Certificate) (Identity, error) {
	id, err := namedIn(cert)
	if err == nil {
		err = id.readTerms(cert)
	}
	return id, err
}

// namedIn is identityOf without the terms of a short-lived certificate.
func namedIn(cert *x509.Certificate) (Identity, error) {
	id := Identity{
		Role:    Role(first(cert.Subject.OrganizationalUnit)),
		Name:    cert.Subject.CommonName,
		Site:    first(cert.Subject.Locality),
		Serial:  cert.SerialNumber.Text(16),
		Issued:  cert.NotBefore.Add(backdating),
		Expires: cert.NotAfter,

		Replaced:  replacedIn(cert),
		SealStage: sealStageIn(cert),
	}
	if !id.Role.valid() || id.Name == "" {
		return Identity{}, errors.New("the certificate names no twinfs role")
	}
	return id, nil
}

func gridOf(cert *x509.Certificate) string { return first(cert.Subject.Organization) }

func first(values []string) string {
	if len(values) == 0 {
		return ""
	}
	return values[0]
}
