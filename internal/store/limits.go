package store

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/transport"
	"github.com/twinfs/twinfs/internal/wire"
)

// limits bounds what peers can make the store hold. Requests from clients and from
// servers draw on separate quotas, since the first may be waiting for the second.
type limits struct{ clients, servers quotas }

type quotas struct {
	callBytes  *quota
	topUpBytes *quota
	reads      *quota
	// Uploads that are still being written can pause for hours. They have their own
	// quota, so that they never keep a closed file from being saved, and a large one,
	// since a single program may write to hundreds of files in turn.
	uploads, growing *quota
}

func newLimits() limits {
	fresh := func(uploads int64) quotas {
		return quotas{
			topUpBytes: newQuota(128<<20, 512<<20),
			callBytes:  newQuota(64<<20, 256<<20),
			reads:      newQuota(128, 1024),
			uploads:    newQuota(uploads, 8*uploads),
			growing:    newQuota(32*uploads, 128*uploads),
		}
	}
	// First hops do not spread their second hops evenly, so those get more room.
	return limits{clients: fresh(32), servers: fresh(64)}
}

func (l *limits) of(peer auth.Identity) *quotas {
	if isServer(peer) {
		return &l.servers
	}
	return &l.clients
}

// A quota is an amount that is shared out, with a limit on each holder's share.
type quota struct {
	each int64
	all  *semaphore.Weighted

	mu     sync.Mutex
	shares map[string]*share
}

// A share is one holder's use of a quota. It exists only while it has users.
type share struct {
	quota  *quota
	holder string
	own    *semaphore.Weighted
	users  int
}

const maxUsers = 2048

func overLimit(holder string) error {
	return wire.Errorf(wire.OverLimit, "the store is busy with other calls from %s", holder)
}

func newQuota(each, all int64) *quota {
	return &quota{each: each, all: semaphore.NewWeighted(all), shares: map[string]*share{}}
}

// join fails with OverLimit if too many of the holder's calls use or await the quota.
func (q *quota) join(holder string) (*share, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	s := q.shares[holder]
	if s == nil {
		s = &share{quota: q, holder: holder, own: semaphore.NewWeighted(q.each)}
		q.shares[holder] = s
	}
	if s.users >= maxUsers {
		return nil, overLimit(holder)
	}
	s.users++
	return s, nil
}

func (s *share) leave() {
	s.quota.mu.Lock()
	defer s.quota.mu.Unlock()
	if s.users--; s.users == 0 {
		delete(s.quota.shares, s.holder)
	}
}

func (s *share) acquire(ctx context.Context, n int64) error {
	if err := s.own.Acquire(ctx, n); err != nil {
		return err
	}
	err := s.quota.all.Acquire(ctx, n)
	if err != nil {
		s.own.Release(n)
	}
	return err
}

func (s *share) release(n int64) {
	s.quota.all.Release(n)
	s.own.Release(n)
}

// await takes n units, waiting for them if need be.
func (q *quota) await(ctx context.Context, holder string, n int64) (release func(), err error) {
	s, err := q.join(holder)
	if err != nil {
		return nil, err
	}
	if err := s.acquire(ctx, n); err != nil {
		s.leave()
		return nil, err
	}
	return func() { s.release(n); s.leave() }, nil
}

// try takes one unit, or fails with OverLimit.
func (q *quota) try(holder string) (release func(), err error) {
	s, err := q.join(holder)
	if err != nil {
		return nil, err
	}
	if s.own.TryAcquire(1) {
		if q.all.TryAcquire(1) {
			return func() { s.release(1); s.leave() }, nil
		}
		s.own.Release(1)
	}
	s.leave()
	return nil, overLimit(holder)
}

// A peerTimer runs while a stream waits for its peer.
type peerTimer struct {
	timer *time.Timer
	limit time.Duration
}

func (t peerTimer) during(wait func() error) error {
	t.timer.Reset(t.limit)
	defer t.timer.Stop()
	return wait()
}

// attend runs a stream's work, and ends the stream if the peer keeps it waiting too
// long. Only a handler's return can interrupt a blocked Send or Recv, so the work
// has a goroutine of its own.
func (s *server) attend(work func(peerTimer) error) error {
	t := peerTimer{time.NewTimer(s.PeerTimeout), s.PeerTimeout}
	t.timer.Stop()
	done := make(chan error, 1)
	s.tasks.Go(func() { done <- work(t) })
	select {
	case err := <-done:
		return transport.Error(err)
	case <-t.timer.C:
		return transport.Error(wire.Errorf(wire.Unreachable, "the stream was idle for %v", s.PeerTimeout))
	}
}
