package store

import (
	"context"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/cluster/gridclock"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// datingLeeway is how far ahead of this machine's time of day a grant may be dated.
const datingLeeway = time.Minute

// checkExpiry judges a grant by the clock that it names. It waits only the first time
// that it meets one, or for one that has died. The client then gets a new grant.
func (s *server) checkExpiry(ctx context.Context, g *wire.Grant, reading bool) error {
	now, known := s.clocks.Read(g.Clock)
	if !known {
		// A store that has restarted, and reaches no server, has only the time of day to go
		// by. So a wrong one moves the five minutes, but cannot lengthen them.
		age := time.Since(time.Unix(g.Dated, 0))
		plausible := reading && age > -datingLeeway && age < namespace.GrantLifetime
		if plausible && s.clocks.Alone(g.Clock) {
			return nil
		}
		var err error
		now, err = s.clocks.Ask(ctx, g.Clock)
		switch {
		case err == gridclock.ErrUnknown:
			return wire.ErrGrantExpired
		case err == gridclock.ErrAlone && plausible:
			return nil
		case err != nil:
			return err
		}
	}
	if g.Expires <= now {
		return wire.ErrGrantExpired
	}
	return nil
}

// isServer reports whether a peer holds the seal, and so could grant itself anything.
func isServer(peer auth.Identity) bool {
	return peer.Role == auth.RoleMeta || peer.Role == auth.RoleStore
}

func (s *server) checkGrant(ctx context.Context, peer auth.Identity, g *wire.Grant, reading bool) error {
	switch {
	case g == nil || !s.seal.CheckGrant(g):
		return wire.Errorf(wire.Unauthorized, "the grant is not from this grid's servers")
	case g.Holder != peer.Holder():
		return wire.Errorf(wire.Unauthorized, "the grant is for %s, not %s", g.Holder, peer.Holder())
	}
	if err := s.checkExpiry(ctx, g, reading); err != nil {
		return err
	}
	return s.revocations.admit(ctx, peer)
}

// coversUpload lets a session's grant name any inode. The blob's name is the session's own,
// and only a metadata server can make it part of a file.
func coversUpload(g *wire.Grant, ino uint64, blob *wire.BlobID) bool {
	inode := g.Ino == ino || g.Ino == 0
	return g.Write && inode && ino != 0 && g.Session != 0 && blob.GetSession() == g.Session
}

func (s *server) mayWrite(ctx context.Context, peer auth.Identity, g *wire.Grant, ino uint64, blob *wire.BlobID) (err error) {
	defer func() { auditRefusal(peer, "upload", err) }()
	if isServer(peer) {
		return nil
	}
	if err := s.checkGrant(ctx, peer, g, false); err != nil {
		return err
	}
	if !coversUpload(g, ino, blob) {
		return wire.Errorf(wire.Unauthorized, "the grant does not cover this upload to inode %d", ino)
	}
	return nil
}

// mayRead also lets a writer read back what its own session uploaded.
func (s *server) mayRead(ctx context.Context, peer auth.Identity, req *wire.ReadCopy) (err error) {
	defer func() { auditRefusal(peer, "read a copy", err) }()
	if isServer(peer) {
		return nil
	}
	g, ino := req.Grant, req.Copy.GetIno()
	if err := s.checkGrant(ctx, peer, g, true); err != nil {
		return err
	}
	if !(g.Read && g.Ino == ino) && !coversUpload(g, ino, req.Copy.GetBlob()) {
		return wire.Errorf(wire.Unauthorized, "the grant does not cover reading inode %d", ino)
	}
	return nil
}

// mayReadRanges keeps a reader to the bytes that a layout has shown it, or that it uploaded. A blob keeps the bytes
// that were later erased from its file, and an inode's blobs include those of its earlier generations.
func (s *server) mayReadRanges(peer auth.Identity, req *wire.ReadCopy, list ranges.Set) (err error) {
	defer func() { auditRefusal(peer, "read a copy", err) }()
	g, ino, blob := req.Grant, req.Copy.GetIno(), req.Copy.GetBlob()
	hidden := func(r ranges.Range) bool { return !req.Pass.Covers(r.From, r.To-r.From) }
	switch {
	case isServer(peer), coversUpload(g, ino, blob):
	case !slices.ContainsFunc(list, hidden) && s.seal.CheckPass(req.Pass, ino, blob):
	default:
		return wire.ErrHidden
	}
	return nil
}

// userOf returns whose share of the link an upload counts against.
func userOf(peer auth.Identity, h *wire.UploadHeader) uint32 {
	if h.Grant.GetIno() == 0 && peer.Role != auth.RoleUser {
		return h.User
	}
	return h.Grant.GetUid()
}
