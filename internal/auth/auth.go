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
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"slices"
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
)

// Server reports whether the role is that of one of the grid's own nodes.
func (r Role) Server() bool { return r.seals() || r == RoleWitness }

func (r Role) seals() bool { return r == RoleMeta || r == RoleStore }

func (r Role) valid() bool {
	return r.Server() || slices.Contains([]Role{RoleAdmin, RoleCentre, RoleUser}, r)
}

// Identity is what a certificate says of its holder.
type Identity struct {
	Role    Role
	Name    string
	Site    string    // may be empty for a client
	Serial  string    // unique to one certificate; what a revocation names
	Issued  time.Time // to the second, by the authority's clock
	Expires time.Time
}

// Holder returns what grants, tickets and sessions are bound to. It stays the
// same when a credential is renewed.
func (i Identity) Holder() string { return string(i.Role) + "/" + i.Name }

func (i Identity) subject(gridID string) pkix.Name {
	name := pkix.Name{
		Organization:       []string{gridID},
		OrganizationalUnit: []string{string(i.Role)},
		CommonName:         i.Name,
	}
	if i.Site != "" {
		name.Locality = []string{i.Site}
	}
	return name
}

func identityOf(cert *x509.Certificate) (Identity, error) {
	id := Identity{
		Role:    Role(first(cert.Subject.OrganizationalUnit)),
		Name:    cert.Subject.CommonName,
		Site:    first(cert.Subject.Locality),
		Serial:  cert.SerialNumber.Text(16),
		Issued:  cert.NotBefore.Add(backdating),
		Expires: cert.NotAfter,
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
