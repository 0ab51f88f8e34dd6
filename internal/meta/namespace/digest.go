package namespace

import (
	"slices"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The servers never see a file's contents, so they cannot check a digest, and it matters
// whose word they take. See journal/102-who-may-record-a-digest.md.

// digests are the known digests of one generation of a file. They name it so that no rule
// that makes another generation has to remember to drop them.
type digests struct {
	generation uint64
	known      []*wire.Digest // one for each algorithm at most
}

// currentDigests returns those of the generation that the inode has now.
func (n *inode) currentDigests() []*wire.Digest {
	if n.digests.generation != n.contents.Generation {
		return nil
	}
	return n.digests.known
}

func appendDigests(w codec.Writer, known []*wire.Digest) codec.Writer {
	w = w.Uint(uint64(len(known)))
	for _, d := range known {
		w = w.Uint32(uint32(d.Algorithm)).Bytes(d.Sum)
	}
	return w
}

func readDigests(r *codec.Reader) (known []*wire.Digest) {
	for count := r.Uint(); count > 0 && !r.Failed(); count-- {
		known = append(known, &wire.Digest{Algorithm: wire.Digest_Algorithm(r.Uint32()), Sum: r.Bytes()})
	}
	if len(known) == 0 {
		r.Fail()
	}
	return known
}

// visibleDigests keeps digests from those who could use one to confirm a guess at the contents.
// A token that may not read sees those of its own uploads, since that is how a transfer is checked.
func (c *call) visibleDigests(n *inode) []*wire.Digest {
	known := n.currentDigests()
	if known == nil || !c.owns(n) && !c.surelyPermits(n, mayRead) {
		return nil
	}
	if c.env.Peer.Scopes != nil && !c.listsInScope && !c.madeByHolder(n.ino) && c.reachOfInode(n.ino).at&auth.Read == 0 {
		return nil
	}
	return known
}

// madeByHolder reports whether a client that is still running made an inode, with a token of the caller's subject and scopes.
func (c *call) madeByHolder(ino uint64) bool {
	s, _, err := loadSession(c.r, sessionOf(c.r, ino))
	return err == nil && string(s.holder) == c.holder
}

// addDigests leaves it to the caller to store n.
func (c *call) addDigests(n *inode, added []*wire.Digest) error {
	if len(added) == 0 {
		return nil
	}
	switch {
	case !c.env.Peer.MayRecordDigests():
		return wire.Errorf(wire.NotPermitted, "only a gateway or an administrator may record a digest")
	case n.kind() != typeFile:
		return wire.Errorf(wire.Invalid, "only a regular file has digests")
	}
	known := slices.Clone(n.currentDigests())
	for _, d := range added {
		if !d.WellFormed() {
			return wire.Errorf(wire.Invalid, "a digest has an unknown algorithm, or the wrong length")
		}
		known = slices.DeleteFunc(known, func(old *wire.Digest) bool { return old.Algorithm == d.Algorithm })
		known = append(known, d)
	}
	n.digests = digests{n.contents.Generation, known}
	return nil
}

// keepDigests records what a reader has worked out. It is no change to the file, so the times stay.
func (c *call) keepDigests(n *inode, op *wire.KeepDigests) error {
	if !c.owns(n) && !c.permits(n, mayRead) {
		return wire.AccessDenied
	}
	// A forced promotion can give a generation's number to other contents, but not its time.
	if op.Generation != n.contents.Generation || op.Ctime != n.ctime {
		return wire.Errorf(wire.Changed, "the file has changed since it was read")
	}
	if err := c.addDigests(n, op.Digests); err != nil {
		return err
	}
	n.store(c.tx)
	return nil
}
