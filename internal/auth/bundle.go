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
	"regexp"

	"github.com/twinfs/twinfs/internal/base/human"
)

// bundle is the contents of a credential's file, or of the authority's: a line
// with the format's version, and then PEM blocks. It needs no checksum, since
// the root signs both certificates, cert holds the key's public half, and root
// holds the first seal key's digest. Later seal keys have a checksum of their own.
type bundle struct {
	cert *x509.Certificate
	key  ed25519.PrivateKey
	root *x509.Certificate // in the authority's file, cert again
	seal sealKeys          // may have none
}

const (
	// A file has the second version if it has seal keys, and those have been changed.
	bundleVersion      = 1
	changedKeysVersion = 2
	bundleHeading      = "twinfs credential %d\n"

	certBlock        = "CERTIFICATE"
	keyBlock         = "PRIVATE KEY"
	rootBlock        = "TWINFS AUTHORITY"
	sealBlock        = "TWINFS SEAL KEY"
	changedKeysBlock = "TWINFS SEAL KEYS"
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
	version, seal := bundleVersion, &pem.Block{Type: sealBlock, Bytes: bytes.Join(b.seal.keys, nil)}
	if b.seal.stage > 0 {
		version, seal = changedKeysVersion, &pem.Block{Type: changedKeysBlock, Bytes: b.seal.encode()}
	}
	text := fmt.Appendf(nil, bundleHeading, version)
	for _, block := range []*pem.Block{
		{Type: certBlock, Bytes: b.cert.Raw},
		{Type: keyBlock, Bytes: key},
		{Type: rootBlock, Bytes: b.root.Raw},
		seal,
	} {
		if len(block.Bytes) > 0 {
			text = append(text, pem.EncodeToMemory(block)...)
		}
	}
	return text, nil
}

var errDamaged = errors.New("it is damaged or incomplete; copy it again, or have a new one issued")

// indents are what pasting may put before a line.
var indents = regexp.MustCompile(`(?m)^\s+`)

func decodeBundle(text []byte) (*bundle, error) {
	text, err := human.Text(text)
	if err != nil {
		return nil, err
	}
	text = indents.ReplaceAll(text, nil)
	var version int
	if _, err := fmt.Fscanf(bytes.NewReader(text), bundleHeading, &version); err != nil {
		return nil, errors.New("it is not a twinfs credential")
	}
	if version != bundleVersion && version != changedKeysVersion {
		return nil, fmt.Errorf("it has format version %d, and this twinfs reads versions %d and %d", version, bundleVersion, changedKeysVersion)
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
	b, intact := &bundle{cert: cert, key: key, root: root}, true
	if version == changedKeysVersion {
		b.seal, intact = decodeSealKeys(blocks[changedKeysBlock])
	} else if first := blocks[sealBlock]; first != nil {
		b.seal.keys, intact = [][]byte{first}, sealDigest(first) == root.Subject.SerialNumber
	}
	if !intact || !b.consistent() {
		return nil, errDamaged
	}
	return b, nil
}

func (b *bundle) consistent() bool {
	return b.root.CheckSignatureFrom(b.root) == nil &&
		b.cert.CheckSignatureFrom(b.root) == nil &&
		b.key.Public().(ed25519.PublicKey).Equal(b.cert.PublicKey) &&
		(b.cert.IsCA || sealStageIn(b.cert) == b.seal.stage)
}
