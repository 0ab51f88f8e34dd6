package wire

import "crypto/sha256"

// A blob's digest is its SHA-256; or, in protocol 8, TreeDigest and its BLAKE3 of 32 bytes, which takes a third of the time to
// make. A store that cannot know which of them a blob's pedigree has gives both, in that order. See journal/532-a-tree-hash.md.
const (
	TreeDigest     = 1
	treeDigestSize = 1 + 32
)

func splitDigest[D string | []byte](d D) (sha, tree string) {
	s := string(d)
	if len(s) == sha256.Size || len(s) == sha256.Size+treeDigestSize {
		sha, s = s[:sha256.Size], s[sha256.Size:]
	}
	if len(s) == treeDigestSize && s[0] == TreeDigest {
		tree = s
	}
	return sha, tree
}

// IsTreeDigest reports whether a blob's digest is only its tree hash.
func IsTreeDigest(d []byte) bool { return len(d) == treeDigestSize && d[0] == TreeDigest }

// SameDigest compares two blobs' digests. It is not known whether they are of the same bytes unless they share a kind.
func SameDigest[D string | []byte](a, b D) (same, known bool) {
	shaA, treeA := splitDigest(a)
	shaB, treeB := splitDigest(b)
	switch {
	case treeA != "" && treeB != "":
		return treeA == treeB, true
	case shaA != "" && shaB != "":
		return shaA == shaB, true
	}
	return false, false
}
