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
// servers draw on separate budgets, since the first may be waiting for the second.
type limits struct{ clients, servers budgets }

type budgets struct {
	callBytes  *budget
	topUpBytes *budget
	reads      *budget
	// Uploads that are still being written can pause for hours. They have their own
	// budget, so that they never keep a closed file from being saved, and a large one,
	// since a single program may write to hundreds of files in turn.
	uploads, growing *budget
}

func newLimits() limits {
	fresh := func(uploads int64) budgets {
		return budgets{
			topUpBytes: newBudget(128<<20, 512<<20),
			callBytes:  newBudget(64<<20, 256<<20),
			reads:      newBudget(128, 1024),
			uploads:    newBudget(uploads, 8*uploads),
			growing:    newBudget(32*uploads, 128*uploads),
		}
	}
	// First hops do not spread their second hops evenly, so those get more room.
	return limits{clients: fresh(32), servers: fresh(64)}
}

func (l *limits) of(peer auth.Identity) *budgets {
	if isServer(peer) {
		return &l.servers
	}
	return &l.clients
}

// A budget is an amount that is shared out, with a limit on each holder's share.
type budget struct {
	each int64
	all  *semaphore.Weighted

	mu     sync.Mutex
	shares map[string]*share
}

// A share is one holder's use of a budget. It exists only while it has users.
type share struct {
	budget *budget
	holder string
	own    *semaphore.Weighted
	users  int
}

const maxUsers = 2048

func overLimit(holder string) error {
	return wire.Errorf(wire.OverLimit, "the store is busy with other calls from %s", holder)
}

func newBudget(each, all int64) *budget {
	return &budget{each: each, all: semaphore.NewWeighted(all), shares: map[string]*share{}}
}

// join fails with OverLimit if too many of the holder's calls use or await the budget.
func (b *budget) join(holder string) (*share, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.shares[holder]
	if s == nil {
		s = &share{budget: b, holder: holder, own: semaphore.NewWeighted(b.each)}
		b.shares[holder] = s
	}
	if s.users >= maxUsers {
		return nil, overLimit(holder)
	}
	s.users++
	return s, nil
}

func (s *share) leave() {
	s.budget.mu.Lock()
	defer s.budget.mu.Unlock()
	if s.users--; s.users == 0 {
		delete(s.budget.shares, s.holder)
	}
}

func (s *share) acquire(ctx context.Context, n int64) error {
	if err := s.own.Acquire(ctx, n); err != nil {
		return err
	}
	err := s.budget.all.Acquire(ctx, n)
	if err != nil {
		s.own.Release(n)
	}
	return err
}

func (s *share) release(n int64) {
	s.budget.all.Release(n)
	s.own.Release(n)
}

// await takes n units, waiting for them if need be.
func (b *budget) await(ctx context.Context, holder string, n int64) (release func(), err error) {
	s, err := b.join(holder)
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
func (b *budget) try(holder string) (release func(), err error) {
	s, err := b.join(holder)
	if err != nil {
		return nil, err
	}
	if s.own.TryAcquire(1) {
		if b.all.TryAcquire(1) {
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
