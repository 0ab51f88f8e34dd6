package store

import (
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/wire"
)

// primaryClock is a reading of the primary's clock, and when it arrived.
type primaryClock struct {
	now int64
	at  time.Time // only its monotonic part is used
}

const (
	// A store that has had no answer from a primary for this long may be serving flagged
	// reads, under grants from a server that has restarted and has only its own clock.
	primaryLost = 3 * heartbeatEvery
	// clocksApart is how far two machines' clocks may differ.
	clocksApart = 24 * time.Hour
)

// expired reports whether a grant has run out by both this machine's clock and the
// primary's, so that a step in either one does not stop reads and saves.
func (s *server) expired(g *wire.Grant, reading bool) bool {
	expires, primary := g.Expires, s.clock.Load()
	if reading && (primary == nil || time.Since(primary.at) > primaryLost) {
		expires += int64(clocksApart)
	}
	return expires <= time.Now().UnixNano() && (primary == nil || expires <= primary.now+int64(time.Since(primary.at)))
}

// isServer reports whether a peer holds the seal, and so could grant itself anything.
func isServer(peer auth.Identity) bool {
	return peer.Role == auth.RoleMeta || peer.Role == auth.RoleStore
}

func (s *server) checkGrant(peer auth.Identity, g *wire.Grant, reading bool) error {
	switch {
	case g == nil || !s.seal.CheckGrant(g):
		return wire.Errorf(wire.Unauthorized, "the grant is not from this grid's servers")
	case g.Holder != peer.Holder():
		return wire.Errorf(wire.Unauthorized, "the grant is for %s, not %s", g.Holder, peer.Holder())
	case s.expired(g, reading):
		return wire.Errorf(wire.Unauthorized, "the grant has expired")
	}
	return s.visitors.admit(peer)
}

func coversUpload(g *wire.Grant, ino uint64, blob *wire.BlobID) bool {
	inode := g.Ino == ino || g.Ino == 0 && wire.SessionOf(ino) == g.Session
	return g.Write && inode && ino != 0 && g.Session != 0 && blob.GetSession() == g.Session
}

func (s *server) mayWrite(peer auth.Identity, g *wire.Grant, ino uint64, blob *wire.BlobID) (err error) {
	defer func() { auditRefusal(peer, "upload", err) }()
	if isServer(peer) {
		return nil
	}
	if err := s.checkGrant(peer, g, false); err != nil {
		return err
	}
	if !coversUpload(g, ino, blob) {
		return wire.Errorf(wire.Unauthorized, "the grant does not cover this upload to inode %d", ino)
	}
	return nil
}

// mayRead also lets a writer read back what its own session uploaded.
func (s *server) mayRead(peer auth.Identity, req *wire.ReadCopy) (err error) {
	defer func() { auditRefusal(peer, "read a copy", err) }()
	if isServer(peer) {
		return nil
	}
	g, ino := req.Grant, req.Copy.GetIno()
	if err := s.checkGrant(peer, g, true); err != nil {
		return err
	}
	if !(g.Read && g.Ino == ino) && !coversUpload(g, ino, req.Copy.GetBlob()) {
		return wire.Errorf(wire.Unauthorized, "the grant does not cover reading inode %d", ino)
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
