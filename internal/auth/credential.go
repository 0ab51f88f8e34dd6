package auth

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Credential is this process's proof of who it is. One that came from a file
// follows that file: each new connection uses the newest certificate there, so
// renewal needs no restart. Its grid, role and name never change.
type Credential struct {
	// Order is the configuration's, for the servers that this process makes. It is set before any of them.
	Order string

	roots  *x509.CertPool
	seal   *Seal
	held   atomic.Pointer[held]
	screen func(Identity) error // nil if all of the grid's certificates are accepted

	successors   successorTable
	gate         gate.Latch
	blockSigners sync.Map // of *blockSigner, by certificate

	clocks  atomic.Pointer[Clocks] // nil unless it is a server's
	renewal *renewal               // nil unless it is a short-lived certificate

	path string     // "" if it was never on disk
	mu   sync.Mutex // orders reloads, and guards text
	text []byte     // what the file held when it was last read
}

type held struct {
	*bundle
	identity Identity
}

func newCredential(b *bundle) (*Credential, error) {
	id, err := identityOf(b.cert)
	if err != nil {
		return nil, err
	}
	c := &Credential{roots: x509.NewCertPool()}
	c.roots.AddCert(b.root)
	c.held.Store(&held{b, id})
	if id.Role.seals() {
		if b.seal.keys == nil {
			return nil, errDamaged
		}
		c.seal = new(Seal)
		c.seal.setKeys(b.seal.keys)
	}
	return c, nil
}

// Load reads a credential's file. It refuses one that has expired.
func Load(path string) (*Credential, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrPermission) {
		return nil, fmt.Errorf("credential: %w; give it to the user that this runs as, or name another with --credential", err)
	} else if err != nil {
		return nil, fmt.Errorf("credential: %w; check the name, or ask the grid's administrator for it", err)
	}
	c, err := decodeCredential(text)
	if err == nil {
		err = c.Identity().CheckExpiry()
	}
	if err != nil {
		return nil, fmt.Errorf("credential %s: %w", path, err)
	}
	c.path, c.text = path, text
	return c, nil
}

// Inspect returns whom a credential's file names, even if it has expired.
func Inspect(path string) (Identity, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return Identity{}, err
	}
	c, err := decodeCredential(text)
	if err != nil {
		return Identity{}, fmt.Errorf("credential %s: %w", path, err)
	}
	return c.Identity(), nil
}

func decodeCredential(text []byte) (*Credential, error) {
	b, err := decodeBundle(text)
	if err != nil {
		return nil, err
	}
	return newCredential(b)
}

// CheckExpiry fails if the certificate has expired.
func (i Identity) CheckExpiry() error {
	if i.TokenIssued != 0 && time.Now().After(i.Expires) {
		return wire.Errorf(wire.Unauthorized, "the token of %s expired at %s; get a new one with the same scopes, as with `twinfs login`",
			i.Account(), i.Expires.Format(time.RFC3339))
	}
	if time.Now().After(i.Expires) {
		return wire.Errorf(wire.Unauthorized, "the credential of %s expired at %s; have it renewed",
			i.Holder(), i.Expires.Format(time.RFC3339))
	}
	return nil
}

// Save writes the credential to a file that only its owner can read. It
// replaces any file there in one step, as a renewal should.
func (c *Credential) Save(path string) error { return c.held.Load().save(path) }

// Identity returns whom the credential names.
func (c *Credential) Identity() Identity { return c.held.Load().identity }

// Grid returns the ID of the grid that issued the credential.
func (c *Credential) Grid() string { return gridOf(c.held.Load().root) }

// Roots returns a pool with the grid's authority in it.
func (c *Credential) Roots() *x509.CertPool { return c.roots.Clone() }

// Seal returns the servers' seal, or nil unless the role is meta or store.
func (c *Credential) Seal() *Seal { return c.seal }

// Gate returns what this process knows of the old protocol's retirement. It is kept with the
// credential because every dialer and server of a process shares that.
func (c *Credential) Gate() *gate.Latch { return &c.gate }

// Certificate returns what to present on a new connection.
func (c *Credential) Certificate() tls.Certificate {
	c.reload()
	if c.renewal != nil {
		c.renew()
	}
	h := c.held.Load()
	return tls.Certificate{Certificate: [][]byte{h.cert.Raw}, PrivateKey: h.key, Leaf: h.cert}
}

// Replaces reports whether a certificate that the credential once gave has a successor: in its
// file, or from a new token after a revocation.
func (c *Credential) Replaces(shown *x509.Certificate) bool {
	if c.renewal != nil && c.renewal.revoked.Load() != 0 {
		id, err := identityOf(shown)
		return err == nil && c.isRevoked(id) && !c.HasRevokedToken()
	}
	c.reload()
	return c.path != "" && !c.held.Load().cert.Equal(shown)
}

// reload takes up a renewed certificate. A file that is missing, half written, someone
// else's, or has older seal keys is ignored: a mistake there must not stop a running server.
func (c *Credential) reload() {
	if c.path == "" {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	text, err := os.ReadFile(c.path)
	if err != nil || bytes.Equal(text, c.text) {
		return
	}
	c.text = text
	renewed, err := decodeCredential(text)
	if err != nil {
		return
	}
	old, next := c.held.Load(), renewed.held.Load()
	if !next.root.Equal(old.root) || next.identity.Holder() != old.identity.Holder() || next.seal.stage < old.seal.stage {
		return
	}
	if c.seal != nil { // first, since the certificate tells others that the server has these keys
		c.seal.setKeys(next.seal.keys)
	}
	c.held.Store(next)
}

// Verify checks that a peer's certificate is from this credential's grid, is
// current and may be put to the given use.
func (c *Credential) Verify(cert *x509.Certificate, use x509.ExtKeyUsage) (Identity, error) {
	signer, err := c.authenticate(cert, use)
	if err != nil {
		return Identity{}, err
	}
	id, err := identityOf(cert)
	if err != nil {
		return Identity{}, wire.Errorf(wire.Unauthorized, "%v", err)
	}
	if id.ShortLived {
		id.Signer, id.Expires = signer, c.endOf(id)
	} else if signer == nil {
		c.successors.note(id, cert.Raw)
	}
	if err := cmp.Or(id.CheckExpiry(), c.Screen(id)); err != nil {
		return Identity{}, err
	}
	return id, nil
}

// authenticate checks the signatures, from the authority downwards, and returns the server that signed a
// short-lived certificate. Anyone can send one, so no key in it is used, and no scope is read, until it is vouched for.
func (c *Credential) authenticate(cert *x509.Certificate, use x509.ExtKeyUsage) (signer *Identity, err error) {
	claimed, err := namedIn(cert)
	if err != nil {
		return nil, wire.Errorf(wire.Unauthorized, "%v", err)
	}
	anchor, signer, err := anchorOf(cert)
	switch {
	case err != nil:
	case signer != nil && use != x509.ExtKeyUsageClientAuth:
		return nil, wire.Errorf(wire.Unauthorized, "a short-lived certificate is only for a client")
	case signer == nil && claimed.CheckExpiry() != nil:
		return nil, claimed.CheckExpiry()
	case cert.PublicKeyAlgorithm != x509.Ed25519 || anchor.PublicKeyAlgorithm != x509.Ed25519:
		err = errors.New("a grid's keys are Ed25519")
	default:
		_, err = anchor.Verify(x509.VerifyOptions{Roots: c.roots, KeyUsages: []x509.ExtKeyUsage{use}})
	}
	if err == nil && signer != nil {
		err = anchor.CheckSignature(cert.SignatureAlgorithm, cert.RawTBSCertificate, cert.Signature)
	}
	if _, foreign := errors.AsType[x509.UnknownAuthorityError](err); foreign {
		return nil, wire.Errorf(wire.Unauthorized,
			"%s has a certificate from another grid (%s, not %s); check the address and the credential",
			claimed.Account(), gridOf(cert), c.Grid())
	} else if err != nil {
		return nil, wire.Errorf(wire.Unauthorized, "the certificate of %s is refused: %v", claimed.Account(), err)
	}
	return signer, nil
}

// SetScreen gives Verify a further test. It must come before any use of c.
func (c *Credential) SetScreen(screen func(Identity) error) { c.screen = screen }

// Screen repeats that test for a peer that has been verified. A server that fails it vouches for nobody.
func (c *Credential) Screen(peer Identity) error {
	if peer.Signer != nil {
		if err := c.Screen(*peer.Signer); err != nil {
			return err
		}
	}
	if err := c.successors.screen(peer); err != nil || c.screen == nil {
		return err
	}
	return c.screen(peer)
}
