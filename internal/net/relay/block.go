package relay

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"google.golang.org/grpc/mem"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// MaxBlock is the most contents that one block may have.
	MaxBlock = 1 << 20
	// BlockOverhead is the most that a store adds to them.
	BlockOverhead = mostLeaves*(nonceAndTag+sha256.Size) + auth.MaxBlockSignature
	nonceAndTag   = 12 + 16
)

// NewBlock returns room for a block with so many bytes of contents. It is not cleared. A relay's cache
// is charged for all of the room, so only that for the longest blocks is used again.
func NewBlock(length uint64) transport.Buffer {
	if length < MaxBlock-MaxBlock/8 {
		return transport.BufferOf(make([]byte, length+BlockOverhead))
	}
	return mem.NewBuffer(blockBuffers.Get(0), &blockBuffers)
}

var blockBuffers blockPool

// A blockPool is a mem.BufferPool of room for the longest block.
type blockPool struct{ free sync.Pool }

func (p *blockPool) Get(int) *[]byte {
	if room, ok := p.free.Get().(*[]byte); ok {
		return room
	}
	return new(make([]byte, MaxBlock+BlockOverhead))
}

func (p *blockPool) Put(room *[]byte) { p.free.Put(room) }

// A Name stands for a block in a relay's cache. It tells nothing of the block's key.
type Name [16]byte

// A BlockKey encrypts one range of one blob, so that a relay can keep it but neither read nor change it.
//
// The key comes from the seal of a wire.Pass. A metadata server gives that same seal to everyone who may read
// those bytes, a store can work it out, and no relay sees it. So readers share a block without asking anyone for its key.
// Any of those readers could encrypt other bytes under the key, so the store also signs the block.
type BlockKey struct {
	Name   Name
	aead   cipher.AEAD
	leaves bool // see leaves.go
	length uint64
}

// KeyOf returns the key of the block that a request asks for. The pass covers the inode, the blob and the bounds.
// The checksum is added because a history that was given up may have used the same numbers for other bytes.
// The copies are added because a blob's uploader can leave a store another copy, with other bytes and the same checksum.
func KeyOf(pass *wire.Pass, req *wire.BlockRequest) BlockKey {
	text := []byte("twinfs relay block")
	if req.Leaves {
		text = []byte("twinfs relay leaves")
	}
	for _, n := range []uint64{uint64(req.Checksum), req.Offset, req.Length} {
		text = binary.BigEndian.AppendUint64(text, n)
	}
	for _, c := range slices.SortedFunc(slices.Values(req.Copies), compareCopies) {
		text = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(text, c.GetStore()), c.GetSerial())
	}
	mac := hmac.New(sha256.New, pass.Seal)
	mac.Write(text)
	sum := mac.Sum(nil)
	block, _ := aes.NewCipher(sum[len(Name{}):])   // it fails only for a key of another length
	aead, _ := cipher.NewGCMWithRandomNonce(block) // it fails only for another cipher
	return BlockKey{Name(sum), aead, req.Leaves, req.Length}
}

func compareCopies(a, b *wire.Copy) int {
	return cmp.Or(cmp.Compare(a.GetStore(), b.GetStore()), cmp.Compare(a.GetSerial(), b.GetSerial()))
}

// Encrypt returns the block for some contents, signed by a store.
func (k BlockKey) Encrypt(store *auth.Credential, contents []byte) []byte {
	return k.EncryptInto(nil, store, contents)
}

// EncryptInto is Encrypt, and makes the block at the start of room if it fits there.
func (k BlockKey) EncryptInto(room []byte, store *auth.Credential, contents []byte) []byte {
	if k.leaves {
		return k.encryptLeaves(room[:0], store, contents)
	}
	block := k.aead.Seal(room[:0], nil, contents, nil)
	return append(block, store.SignBlock(k.digest(block))...)
}

// Decrypt fills contents from a block, and reports whether a store of the reader's grid made the block as it stands.
func (k BlockKey) Decrypt(reader *auth.Credential, contents, block []byte) bool {
	if k.leaves {
		return k.decryptLeaves(reader, contents, block, 0)
	}
	end := len(contents) + nonceAndTag
	if len(block) < end || reader.CheckBlock(k.digest(block[:end]), block[end:]) != nil {
		return false
	}
	_, err := k.aead.Open(contents[:0], nil, block[:end], nil)
	return err == nil
}

func (k BlockKey) digest(encrypted []byte) []byte {
	sum := sha256.Sum256(encrypted)
	return append(k.Name[:], sum[:]...)
}

// CheckRequest refuses a request that is malformed, or out of all proportion.
func CheckRequest(req *wire.BlockRequest) error {
	const mostBytes, longestSerial = 4 << 10, 64
	if len(req.Name) != len(Name{}) || req.Length == 0 || req.Length > MaxBlock || req.SizeVT() > mostBytes || len(req.Serial) > longestSerial {
		return wire.Errorf(wire.Invalid, "a block needs a name, 1 to %d bytes, and a request of at most %d", MaxBlock, mostBytes)
	}
	if w := req.Whole; w != nil && (len(w.Name) != len(Name{}) || !req.Leaves || w.Length > MaxBlock || w.Length < req.Length || req.Offset-w.Offset > w.Length-req.Length) {
		return wire.Errorf(wire.Invalid, "a block must lie within its whole")
	}
	return nil
}
