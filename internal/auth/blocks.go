package auth

import (
	"cmp"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
)

// A store's key also signs TLS handshakes. Those begin with spaces, so neither can pass for the other.
const blockPrefix = "twinfs block\x00"

// MaxBlockSignature bounds what SignBlock returns.
const MaxBlockSignature = 2 << 10

// SignBlock is for a store. It returns its signature of a block's digest, and then its certificate.
func (c *Credential) SignBlock(digest []byte) []byte {
	h := c.held.Load()
	return append(ed25519.Sign(h.key, append([]byte(blockPrefix), digest...)), h.cert.Raw...)
}

var errUnsigned = errors.New("no store of this grid has signed the block")

// CheckBlock fails unless one of the grid's stores gave the signature for that digest.
func (c *Credential) CheckBlock(digest, signature []byte) error {
	if len(signature) < ed25519.SignatureSize {
		return errUnsigned
	}
	signer, err := c.blockSignerOf(signature[ed25519.SignatureSize:])
	if err != nil {
		return err
	}
	if !ed25519.Verify(signer.key, append([]byte(blockPrefix), digest...), signature[:ed25519.SignatureSize]) {
		return errUnsigned
	}
	return cmp.Or(signer.CheckExpiry(), c.Screen(signer.Identity))
}

// A blockSigner is a store whose certificate has been verified.
type blockSigner struct {
	Identity
	key ed25519.PublicKey
}

func (c *Credential) blockSignerOf(raw []byte) (*blockSigner, error) {
	if known, ok := c.blockSigners.Load(string(raw)); ok {
		return known.(*blockSigner), nil
	}
	cert, err := x509.ParseCertificate(append([]byte(nil), raw...)) // which keeps the bytes that it is given
	if err != nil {
		return nil, err
	}
	id, err := c.Verify(cert, x509.ExtKeyUsageServerAuth)
	if err != nil {
		return nil, err
	} else if id.Role != RoleStore {
		return nil, errUnsigned
	}
	signer := &blockSigner{id, cert.PublicKey.(ed25519.PublicKey)}
	c.blockSigners.Store(string(raw), signer)
	return signer, nil
}
