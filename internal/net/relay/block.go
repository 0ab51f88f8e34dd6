package relay

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// MaxBlock is the most contents that one block may have.
	MaxBlock = 1 << 20
	// BlockOverhead is what encryption adds: a nonce and a tag.
	BlockOverhead = 12 + 16
)

// A Name stands for a block in a relay's cache. It tells nothing of the block's key.
type Name [16]byte

// A BlockKey encrypts one range of one blob, so that a relay can keep it but neither read nor change it.
//
// The key comes from the seal of a wire.Pass. A metadata server gives that same seal to everyone who may read
// those bytes, a store can work it out, and no relay sees it. So readers share a block without asking anyone for its key.
type BlockKey struct {
	Name Name
	aead cipher.AEAD
}

// KeyOf returns the key of the block that a request asks for. The pass covers the inode, the blob and the bounds.
// The checksum is added because a history that was given up may have used the same numbers for other bytes.
func KeyOf(pass *wire.Pass, req *wire.BlockRequest) BlockKey {
	text := []byte("twinfs relay block")
	for _, n := range []uint64{uint64(req.Checksum), req.Offset, req.Length} {
		text = binary.BigEndian.AppendUint64(text, n)
	}
	mac := hmac.New(sha256.New, pass.Seal)
	mac.Write(text)
	sum := mac.Sum(nil)
	block, _ := aes.NewCipher(sum[len(Name{}):])   // it fails only for a key of another length
	aead, _ := cipher.NewGCMWithRandomNonce(block) // it fails only for another cipher
	return BlockKey{Name(sum), aead}
}

// Encrypt returns the block for some contents.
func (k BlockKey) Encrypt(contents []byte) []byte { return k.aead.Seal(nil, nil, contents, nil) }

// Decrypt fills contents from a block, and reports whether a store made the block as it stands.
func (k BlockKey) Decrypt(contents, block []byte) bool {
	if len(block) != len(contents)+BlockOverhead {
		return false
	}
	_, err := k.aead.Open(contents[:0], nil, block, nil)
	return err == nil
}

// CheckRequest refuses a request that is malformed, or out of all proportion.
func CheckRequest(req *wire.BlockRequest) error {
	const mostBytes, longestSerial = 4 << 10, 64
	if len(req.Name) != len(Name{}) || req.Length == 0 || req.Length > MaxBlock || req.SizeVT() > mostBytes || len(req.Serial) > longestSerial {
		return wire.Errorf(wire.Invalid, "a block needs a name, 1 to %d bytes, and a request of at most %d", MaxBlock, mostBytes)
	}
	return nil
}
