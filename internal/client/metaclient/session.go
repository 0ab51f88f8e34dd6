package metaclient

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// A session's blobs are numbered from a random start below firstBlobs. Servers that are
	// restored from old disks give out the same sessions and inodes again, and a store must
	// not then take one history's blob for the other's.
	firstBlobs = 1 << 27

	// lastIno leaves a margin in a range, for callers that still hold a spent session.
	lastIno = wire.RangeSize * 15 / 16
	// refillAt is when a session asks for its next range: long before it is needed.
	refillAt = wire.RangeSize / 4
)

// Session is the client's state at the primary. It owns the client's locks
// and uncommitted uploads, and numbers its inodes and blobs.
type Session struct {
	id        uint64
	blobs     atomic.Uint64
	grant     atomic.Pointer[wire.Grant]
	ended     atomic.Bool
	lockEpoch atomic.Uint64 // the highest that a primary has told
	low       wait.Notifier // asks for another range

	mu      sync.Mutex
	ranges  []uint64 // of inode numbers, in order
	current int      // the one in use
	used    uint64   // of its numbers
}

// ID returns the session's number.
func (s *Session) ID() uint64 { return s.id }

// NewIno returns an inode number that has never been used. If no primary has given
// the session more in time, it ends.
func (s *Session) NewIno() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.used++
	switch last := s.current == len(s.ranges)-1; {
	case s.used >= lastIno && !last:
		s.current, s.used = s.current+1, 1
	case s.used >= lastIno:
		s.ended.Store(true)
	case s.used >= refillAt && last:
		s.low.Notify()
	}
	return wire.FirstIno(s.ranges[s.current]) + s.used%wire.RangeSize
}

// Numbered reports whether an inode's number is the session's.
func (s *Session) Numbered(ino uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, found := slices.BinarySearch(s.ranges, wire.RangeOf(ino))
	return found
}

func (s *Session) hasSpareRange() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current < len(s.ranges)-1
}

// NewBlob returns a name for an upload.
func (s *Session) NewBlob() *wire.BlobID {
	return &wire.BlobID{Session: s.id, Number: s.blobs.Add(1)}
}

// Grant returns the freshest grant for uploads to the session's own inodes.
func (s *Session) Grant() *wire.Grant { return s.grant.Load() }

// Ended reports whether the session is known to be over.
func (s *Session) Ended() bool { return s.ended.Load() }

// A LockEpoch is a stretch of a session in which it loses no lock. A silent session loses
// all its locks at once, and goes on in the next epoch.
type LockEpoch struct {
	Session *Session
	Number  uint64
}

// LockEpoch returns the latest that is known. Take it before checking that no lock has been
// lost, and name it in the change that relies on the check: the primary then refuses the
// change if locks have been lost that the check did not know of.
func (s *Session) LockEpoch() LockEpoch { return LockEpoch{s, s.lockEpoch.Load()} }

// LockEpochNumber is that of LockEpoch.
func (s *Session) LockEpochNumber() uint64 { return s.lockEpoch.Load() }

// Ended reports whether the locks that were taken in the epoch are known to be gone.
func (e LockEpoch) Ended() bool { return e.Session.Ended() || e.Session.lockEpoch.Load() > e.Number }

// A LockChecker is a context whose changes must not be made once certain locks are lost. A
// change that names no session is sent, or sent again, only if CheckLocks returns nil.
type LockChecker interface {
	context.Context
	CheckLocks() error
}

// sessions is the client's present session, and what it needs to speak for earlier ones.
// But for current, it is guarded by dispatcher.mu.
type sessions struct {
	log        *slog.Logger
	runningLow wait.Notifier // the present one needs more inode numbers
	current    atomic.Pointer[Session]
	opening    *Call             // the OpenSession in flight
	closing    bool              // no other is to be opened
	secrets    map[uint64]uint64 // of those that may still be alive
}

func (t *sessions) live() *Session {
	if s := t.current.Load(); s != nil && !s.Ended() {
		return s
	}
	return nil
}

func (t *sessions) opened(reply *wire.Reply, err error) {
	t.opening = nil
	if err == nil {
		s := &Session{id: reply.Session, ranges: []uint64{reply.Session}, low: t.runningLow}
		t.secrets[s.id] = reply.Secret
		s.blobs.Store(rand.Uint64N(firstBlobs))
		s.grant.Store(reply.Grant)
		t.current.Store(s)
	}
}

func (t *sessions) end(id uint64) {
	delete(t.secrets, id)
	if s := t.current.Load(); s != nil && s.id == id {
		t.log.Warn("the session has expired, and its locks with it", "session", id)
		s.ended.Store(true)
		t.current.Store(nil)
	}
}

// noteLockEpoch learns from any reply.
func (t *sessions) noteLockEpoch(id uint64, reply *wire.Reply) {
	if s := t.current.Load(); s != nil && s.id == id && reply.GetLockEpoch() > s.lockEpoch.Load() {
		t.log.Warn("the session was silent for too long, and has lost its locks", "session", id)
		s.lockEpoch.Store(reply.LockEpoch)
	}
}

// session returns the open session, opening one if need be.
func (d *dispatcher) session(ctx context.Context) (*Session, error) {
	for {
		if s := d.sessions.live(); s != nil {
			return s, nil
		}
		c := d.openSession()
		if c == nil {
			continue
		}
		select {
		case <-ctx.Done():
			return nil, gaveUp(ctx)
		case <-c.done:
		}
		if c.err != nil {
			return nil, c.err
		}
	}
}

// openSession returns the OpenSession that all callers share, or nil if one has just succeeded.
func (d *dispatcher) openSession() *Call {
	d.mu.Lock()
	defer d.mu.Unlock()
	c := d.sessions.opening
	if c == nil && d.sessions.live() == nil {
		c = d.newCall(&wire.Request{Op: &wire.Request_OpenSession{OpenSession: &wire.OpenSession{}}})
		if d.sessions.closing {
			c.complete(nil, errClosed)
			return c
		}
		d.sessions.opening = c
		d.enqueue(c)
	}
	return c
}

// closeSession ends the session, even one that is still being opened, and lets no other begin.
// One that is left to expire keeps its locks meanwhile, and holds up the end of an upgrade.
func (d *dispatcher) closeSession() {
	began := time.Now()
	d.mu.Lock()
	d.sessions.closing = true
	opening := d.sessions.opening
	d.mu.Unlock()
	if opening != nil {
		d.awaitWhileHeard(opening, began)
	}
	s := d.sessions.live()
	if s == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeLimit)
	defer cancel()
	c := d.start(ctx, &wire.Request{Session: s.id, Op: &wire.Request_CloseSession{CloseSession: &wire.CloseSession{}}})
	if !d.awaitWhileHeard(c, began) || c.err != nil {
		d.log.Debug("the session is left to expire", "session", s.id)
	}
	s.ended.Store(true)
}

// awaitWhileHeard reports whether a call of closing has ended in time. A primary that is only slow gets longer than a silent one.
func (d *dispatcher) awaitWhileHeard(c *Call, began time.Time) bool {
	for {
		select {
		case <-c.done:
			return true
		case <-time.After(tick):
		}
		limit := closeLimit
		d.withServers(func(s *serverSet) {
			if s.writablePrimary() != nil {
				limit = farewellLimit
			}
		})
		if time.Since(began) >= limit {
			return false
		}
	}
}
