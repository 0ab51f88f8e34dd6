package auth

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
)

// bundle is the contents of a credential's file, or of the authority's: a line
// with the format's version, and then PEM blocks. It needs no checksum, since
// the root signs both certificates, cert holds the key's public half, and root
// holds the seal key's digest.
type bundle struct {
	cert    *x509.Certificate
	key     ed25519.PrivateKey
	root    *x509.Certificate // in the authority's file, cert again
	sealKey []byte            // may be nil
}

const (
	bundleVersion = 1
	bundleHeading = "twinfs credential %d\n"

	certBlock = "CERTIFICATE"
	keyBlock  = "PRIVATE KEY"
	rootBlock = "TWINFS AUTHORITY"
	sealBlock = "TWINFS SEAL KEY"
)

func sealDigest(key []byte) string {
	sum := sha256.Sum256(key)
	return hex.EncodeToString(sum[:16])
}

func (b *bundle) encode() ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(b.key)
	if err != nil {
		return nil, err
	}
	text := fmt.Appendf(nil, bundleHeading, bundleVersion)
	for _, block := range []*pem.Block{
		{Type: certBlock, Bytes: b.cert.Raw},
		{Type: keyBlock, Bytes: key},
		{Type: rootBlock, Bytes: b.root.Raw},
		{Type: sealBlock, Bytes: b.sealKey},
	} {
		if block.Bytes != nil {
			text = append(text, pem.EncodeToMemory(block)...)
		}
	}
	return text, nil
}

var errDamaged = errors.New("it is damaged or incomplete; copy it again, or have a new one issued")

func decodeBundle(text []byte) (*bundle, error) {
	var version int
	if _, err := fmt.Fscanf(bytes.NewReader(text), bundleHeading, &version); err != nil {
		return nil, errors.New("it is not a twinfs credential")
	}
	if version != bundleVersion {
		return nil, fmt.Errorf("it has format version %d, and this twinfs reads version %d", version, bundleVersion)
	}
	blocks := map[string][]byte{}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blocks[block.Type] = block.Bytes
	}
	cert, certErr := x509.ParseCertificate(blocks[certBlock])
	root, rootErr := x509.ParseCertificate(blocks[rootBlock])
	anyKey, _ := x509.ParsePKCS8PrivateKey(blocks[keyBlock])
	key, keyOK := anyKey.(ed25519.PrivateKey)
	if certErr != nil || rootErr != nil || !keyOK {
		return nil, errDamaged
	}
	b := &bundle{cert: cert, key: key, root: root, sealKey: blocks[sealBlock]}
	if !b.consistent() {
		return nil, errDamaged
	}
	return b, nil
}

func (b *bundle) consistent() bool {
	return b.root.CheckSignatureFrom(b.root) == nil &&
		b.cert.CheckSignatureFrom(b.root) == nil &&
		b.key.Public().(ed25519.PublicKey).Equal(b.cert.PublicKey) &&
		(b.sealKey == nil || sealDigest(b.sealKey) == b.root.Subject.SerialNumber)
}
