package relay

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"sync"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// From protocol 8 a block is made of leaves, each encrypted by itself, and a tail: the SHA-256 of each leaf, and a store's
// signature of those. So a relay can answer a short read from a whole block, with only the leaves that it touches and the tail.

const (
	leafBytes  = 64 << 10 // of contents
	sealedLeaf = leafBytes + nonceAndTag
	mostLeaves = MaxBlock / leafBytes
)

func leavesIn(length uint64) uint64 { return (length + leafBytes - 1) / leafBytes }

// A Span is the part of a block that a reader is sent: the bytes from From to To, and all from Tail on.
type Span struct{ From, To, Tail int64 }

// Whole returns the request for the whole block that holds another's range, and the part of that which the reader needs.
// It returns nil if the request names none. CheckRequest must have passed it.
func Whole(req *wire.BlockRequest) (*wire.BlockRequest, Span) {
	if req.Whole == nil {
		return nil, Span{}
	}
	whole := req.CloneVT()
	whole.Name, whole.Offset, whole.Length, whole.Whole = req.Whole.Name, req.Whole.Offset, req.Whole.Length, nil
	at, tail := req.Offset-whole.Offset, whole.Length+leavesIn(whole.Length)*nonceAndTag
	return whole, Span{int64(at / leafBytes * sealedLeaf), int64(min(leavesIn(at+req.Length)*sealedLeaf, tail)), int64(tail)}
}

// wholeAround returns the range of the whole block that has a byte: all of its MiB that the pass allows with no gap.
func wholeAround(pass *wire.Pass, at uint64) (offset, length uint64) {
	for bounds := pass.Bounds; len(bounds) >= 2; bounds = bounds[2:] {
		if start := at - at%MaxBlock; bounds[0] <= at && at < bounds[1] {
			offset = max(start, bounds[0])
			return offset, min(start+MaxBlock, bounds[1]) - offset
		}
	}
	return at, 0
}

func (k BlockKey) encryptLeaves(block []byte, store *auth.Credential, contents []byte) []byte {
	sums := make([]byte, 0, mostLeaves*sha256.Size)
	for leaf := range slices.Chunk(contents, leafBytes) {
		start := len(block)
		block = k.aead.Seal(block, nil, leaf, nil)
		sum := sha256.Sum256(block[start:])
		sums = append(sums, sum[:]...)
	}
	return append(append(block, sums...), store.SignBlock(k.digest(sums))...)
}

var leafBuffers = sync.Pool{New: func() any { return new([leafBytes]byte) }}

// decryptLeaves fills contents, which begin at an offset in the block, from a Span.
func (k BlockKey) decryptLeaves(reader *auth.Credential, contents, span []byte, at uint64) bool {
	first, end := at/leafBytes, leavesIn(at+uint64(len(contents)))
	tail := min(end*leafBytes, k.length) - first*leafBytes + (end-first)*nonceAndTag
	signature := tail + leavesIn(k.length)*sha256.Size
	if uint64(len(span)) < signature || reader.CheckBlock(k.digest(span[tail:signature]), span[signature:]) != nil {
		return false
	}
	spare := leafBuffers.Get().(*[leafBytes]byte)
	defer leafBuffers.Put(spare)
	sums, skip := span[tail+first*sha256.Size:], at%leafBytes
	for leaf := range slices.Chunk(span[:tail], sealedLeaf) {
		inPlace, into := skip == 0 && len(leaf)-nonceAndTag <= len(contents), spare[:0]
		if inPlace {
			into = contents[:0]
		}
		sum := sha256.Sum256(leaf)
		plain, err := k.aead.Open(into, nil, leaf, nil)
		if err != nil || !bytes.HasPrefix(sums, sum[:]) {
			return false
		}
		contents, sums, skip = contents[copy(contents, plain[skip:]):], sums[sha256.Size:], 0
	}
	return true
}
