package metaclient

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	keepAliveEvery = 2 * time.Second
	closeLimit     = time.Second

	// A session's blobs are numbered from a random start below firstBlobs. Servers that are
	// restored from old disks give out the same sessions and inodes again, and a store must
	// not then take one history's blob for the other's.
	firstBlobs = 1 << 27

	// lastIno leaves a margin in a range, for callers that still hold a spent session.
	lastIno = wire.RangeSize * 15 / 16
	// refillAt is when a session asks for its next range: long before it is needed.
	refillAt = wire.RangeSize / 4
)

// Session is the client's standing at the primary. It owns the client's locks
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

// refill takes ranges of inode numbers for the sessions that run low, until ctx ends.
func (r *Router) refill(ctx context.Context) {
	for {
		select {
		case <-r.runningLow:
		case <-ctx.Done():
			return
		}
		s := r.liveSession()
		if s == nil || s.hasSpareRange() {
			continue
		}
		reply, err := r.Do(ctx, &wire.Request{Session: s.id, Op: &wire.Request_TakeInodes{TakeInodes: &wire.TakeInodes{}}})
		if err != nil {
			r.log.Debug("no further inode numbers yet", "error", err)
			wait.Sleep(ctx, maxBackoff)
			continue
		}
		s.mu.Lock()
		s.ranges = append(s.ranges, reply.InodeRange)
		s.mu.Unlock()
	}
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

// Ended reports whether the locks that were taken in the epoch are known to be gone.
func (e LockEpoch) Ended() bool { return e.Session.Ended() || e.Session.lockEpoch.Load() > e.Number }

// A LockChecker is a context whose changes must not be made once certain locks are lost. A
// change that names no session is sent, or sent again, only if CheckLocks returns nil.
type LockChecker interface {
	context.Context
	CheckLocks() error
}

// noteLockEpoch learns from any reply. The caller holds r.mu.
func (r *Router) noteLockEpoch(id uint64, reply *wire.Reply) {
	if s := r.session.Load(); s != nil && s.id == id && reply.GetLockEpoch() > s.lockEpoch.Load() {
		r.log.Warn("the session was silent for too long, and has lost its locks", "session", id)
		s.lockEpoch.Store(reply.LockEpoch)
	}
}

// Session returns the open session, opening one if need be.
func (r *Router) Session(ctx context.Context) (*Session, error) {
	for {
		if s := r.liveSession(); s != nil {
			return s, nil
		}
		c := r.open()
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

func (r *Router) liveSession() *Session {
	if s := r.session.Load(); s != nil && !s.Ended() {
		return s
	}
	return nil
}

// open returns the OpenSession that all callers share, or nil if one has just succeeded.
func (r *Router) open() *Call {
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.opening
	if c == nil && r.liveSession() == nil {
		c = r.newCall(&wire.Request{Op: &wire.Request_OpenSession{OpenSession: &wire.OpenSession{}}})
		r.opening = c
		r.enqueue(c)
	}
	return c
}

func (r *Router) opened(reply *wire.Reply, err error) {
	r.opening = nil
	if err == nil {
		s := &Session{id: reply.Session, ranges: []uint64{reply.Session}, low: r.runningLow}
		r.secrets[s.id] = reply.Secret
		s.blobs.Store(rand.Uint64N(firstBlobs))
		s.grant.Store(reply.Grant)
		r.session.Store(s)
	}
}

func (r *Router) endSession(id uint64) {
	delete(r.secrets, id)
	if s := r.session.Load(); s != nil && s.id == id {
		r.log.Warn("the session has expired, and its locks with it", "session", id)
		s.ended.Store(true)
		r.session.Store(nil)
	}
}

// SetHolds names the function that lists the client's open files for each
// KeepAlive. A client that holds a file keeps a session.
func (r *Router) SetHolds(holds func() []*wire.Hold) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.holds = holds
}

func (r *Router) held() []*wire.Hold {
	r.mu.Lock()
	list := r.holds
	r.mu.Unlock()
	if list == nil {
		return nil
	}
	return slices.SortedFunc(slices.Values(list()), func(a, b *wire.Hold) int { return cmp.Compare(a.Ino, b.Ino) })
}

// A report is what a KeepAlive told a primary.
type report struct {
	at      time.Time
	session *Session
	holds   []*wire.Hold // in order of inode
}

func (r *Router) keepAlive(ctx context.Context, idleRenewal time.Duration) {
	// A little under the period, so that an idle primary needs no ping as well.
	for wait.Sleep(ctx, wait.Coarse(keepAliveEvery-3*tick-rand.N(4*tick))) {
		if !r.renewalDue(idleRenewal) {
			continue
		}
		s, err := r.Session(ctx)
		if err == nil {
			err = r.Renew(ctx, s)
		}
		if err != nil {
			r.log.Debug("no keep-alive this round", "error", err)
		}
	}
}

// renewalDue reports whether the primary lacks news of the client's holds, or is due
// a sign that its session lives.
func (r *Router) renewalDue(idleRenewal time.Duration) bool {
	s, holds, last := r.liveSession(), r.held(), r.reported.Load()
	switch {
	case s == nil:
		return len(holds) > 0
	case last == nil || last.session != s || !slices.EqualFunc(holds, last.holds, (*wire.Hold).EqualVT):
		return true
	case len(holds) == 0:
		return time.Since(last.at) >= idleRenewal // it has nothing to lose by expiring
	}
	return time.Since(last.at) >= idleRenewal/2
}

// Renew sends a KeepAlive, which refreshes the session's grant or finds that it
// has ended. The Router does so by itself, within two seconds of a change in what is held.
func (r *Router) Renew(ctx context.Context, s *Session) error {
	said := &report{at: time.Now(), session: s, holds: r.held()}
	keep := &wire.KeepAlive{Holds: said.holds}
	reply, err := r.Do(ctx, &wire.Request{Session: s.id, Op: &wire.Request_KeepAlive{KeepAlive: keep}})
	if err != nil {
		r.reported.Store(nil) // it may have arrived
		return err
	}
	s.grant.Store(reply.Grant)
	r.reported.Store(said)
	return nil
}

// closeSession frees the session's locks now. If that fails, expiry does it.
func (r *Router) closeSession() {
	s := r.liveSession()
	if s == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeLimit)
	defer cancel()
	if _, err := r.Do(ctx, &wire.Request{Session: s.id, Op: &wire.Request_CloseSession{CloseSession: &wire.CloseSession{}}}); err != nil {
		r.log.Debug("the session is left to expire", "session", s.id, "error", err)
	}
	s.ended.Store(true)
}
