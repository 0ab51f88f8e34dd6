package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/twinfs/twinfs/internal/base/durable"
)

const (
	// Certificates start early, so that a machine with a slow clock accepts them.
	backdating    = 24 * time.Hour
	rootLifetime  = 100 * 365 * 24 * time.Hour
	sealKeyLength = 32
)

// Authority issues a grid's credentials.
type Authority struct{ bundle *bundle }

// NewAuthority makes the authority, and the seal key, of a new grid.
func NewAuthority(gridID string) (*Authority, error) {
	b := &bundle{seal: sealKeys{keys: [][]byte{newSealKey()}}}
	template := &x509.Certificate{
		Subject: pkix.Name{
			Organization: []string{gridID},
			CommonName:   "twinfs authority",
			SerialNumber: sealDigest(b.seal.keys[0]),
		},
		NotAfter:              time.Now().Add(rootLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	if err := b.certify(template, nil); err != nil {
		return nil, err
	}
	return &Authority{b}, nil
}

// certify gives b a new key, with a certificate from issuer or, if that is
// nil, from itself.
func (b *bundle) certify(template *x509.Certificate, issuer *bundle) (err error) {
	if _, b.key, err = ed25519.GenerateKey(nil); err != nil {
		return err
	}
	template.NotBefore = time.Now().Add(-backdating)
	parent, signer := template, b.key
	if issuer != nil {
		parent, signer = issuer.cert, issuer.key
	}
	der, err := x509.CreateCertificate(rand.Reader, template, parent, b.key.Public(), signer)
	if err != nil {
		return err
	}
	b.cert, err = x509.ParseCertificate(der)
	b.root = b.cert
	if issuer != nil {
		b.root = issuer.cert
	}
	return err
}

// LoadAuthority reads a file that Authority.Save wrote.
func LoadAuthority(path string) (*Authority, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("certificate authority: %w; run this in the folder that `twinfs init` wrote", err)
	}
	b, err := decodeBundle(text)
	if err != nil {
		return nil, fmt.Errorf("certificate authority %s: %w", path, err)
	}
	if !b.cert.IsCA || b.seal.keys == nil {
		return nil, fmt.Errorf("%s is not a certificate authority", path)
	}
	return &Authority{b}, nil
}

// Grid returns the ID of the authority's grid.
func (a *Authority) Grid() string { return gridOf(a.bundle.root) }

// Save writes the authority to a file that only its owner can read.
func (a *Authority) Save(path string) error { return a.bundle.save(path) }

// Issue makes a credential, which exists only in memory until it is saved.
func (a *Authority) Issue(role Role, name, site string, lifetime time.Duration) (*Credential, error) {
	return a.issue(Identity{Role: role, Name: name, Site: site}, lifetime)
}

func (a *Authority) issue(id Identity, lifetime time.Duration) (*Credential, error) {
	role := id.Role
	if !role.valid() || id.Name == "" {
		return nil, errors.New("a credential needs a name and one of the roles admin, centre, user, guest, gateway, relay, meta, store or witness")
	}
	b := &bundle{}
	if role.seals() {
		b.seal, id.SealStage = a.bundle.seal, a.bundle.seal.stage
	}
	template := &x509.Certificate{
		Subject:     id.subject(a.Grid()),
		NotAfter:    time.Now().Add(lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if role.Server() || role == RoleRelay {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	if err := b.certify(template, a.bundle); err != nil {
		return nil, err
	}
	return newCredential(b)
}

func (b *bundle) save(path string) error {
	text, err := b.encode()
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o600)
}
