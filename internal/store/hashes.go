package store

import (
	"crypto/sha256"
	"hash"
	"io"

	"github.com/zeebo/blake3"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A blobHash makes a blob's digest, as package wire defines it.
type blobHash interface {
	io.Writer
	Sum([]byte) []byte
}

// hashFor returns the kind that an upload has asked for. All its copies must have the same.
func hashFor(tree bool) blobHash {
	if tree {
		return treeHash{blake3.New()}
	}
	return sha256.New()
}

// anyHash is for a copy that will be judged by a pedigree of either kind. A primary of protocol 7 knows only the one.
func (s *server) anyHash() blobHash {
	if s.Dialer.Retired() {
		return bothHashes{hashFor(false), hashFor(true)}
	}
	return hashFor(false)
}

type treeHash struct{ hash.Hash }

func (h treeHash) Sum(b []byte) []byte { return h.Hash.Sum(append(b, wire.TreeDigest)) }

type bothHashes [2]blobHash

func (h bothHashes) Write(p []byte) (int, error) { return io.MultiWriter(h[0], h[1]).Write(p) }
func (h bothHashes) Sum(b []byte) []byte         { return h[1].Sum(h[0].Sum(b)) }
