package store

import (
	"crypto/sha256"
	"hash"

	"github.com/zeebo/blake3"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// These make a blob's digest, as package wire defines it.

// hashFor returns the kind that an upload has asked for. All its copies must have the same.
func hashFor(tree bool) hash.Hash {
	if tree {
		return treeHash{blake3.New()}
	}
	return sha256.New()
}

// anyHash is for a copy that will be judged by a pedigree of either kind. A primary of protocol 7 knows only the one.
func (s *server) anyHash() hash.Hash {
	if s.Dialer.Retired() {
		return bothHashes{hashFor(false), hashFor(true)}
	}
	return hashFor(false)
}

type treeHash struct{ hash.Hash }

func (h treeHash) Sum(b []byte) []byte { return h.Hash.Sum(append(b, wire.TreeDigest)) }

type bothHashes struct {
	hash.Hash
	tree hash.Hash
}

func (h bothHashes) Write(p []byte) (int, error) {
	h.tree.Write(p)
	return h.Hash.Write(p)
}

func (h bothHashes) Sum(b []byte) []byte { return h.tree.Sum(h.Hash.Sum(b)) }
