package meta

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/procs"
	"github.com/twinfs/twinfs/internal/wire"
)

// An allowance is what one account may use of a server, over all its streams.
type allowance struct {
	streams int
	memory  int64 // the cost of its unanswered requests
	turns   int   // requests being worked on outside the sequencer, for each two processors
	// Session numbers are finite, and a KeepAlive's holds stay in memory.
	sessionRate, holdRate rate.Limit
}

var allowances = map[auth.Role]allowance{
	auth.RoleUser:   {streams: 1024, memory: 256 << 20, turns: 1, sessionRate: 20, holdRate: 1 << 17},
	auth.RoleCentre: {streams: 16384, memory: 2 << 30, turns: 4, sessionRate: 200, holdRate: 1 << 19},
}

// For how many seconds an account can save up its rates.
const (
	sessionSavings = 100
	holdSavings    = 4
)

// A share is one account's use of its allowance. Administrators and the grid's own
// nodes have a nil share, which limits nothing.
type share struct {
	account         string
	streams         int // guarded by shares.mu
	memory          *semaphore.Weighted
	turns           chan struct{}
	sessions, holds *rate.Limiter
}

// shares keeps an account's share after its last stream, or reconnecting would
// restore its rates. There are only as many as the authority has named.
type shares struct {
	mu sync.Mutex
	of map[string]*share
}

// join counts a stream, until leave.
func (all *shares) join(peer auth.Identity) (*share, error) {
	if peer.Role.OnlyRedeems() {
		return nil, wire.Errorf(wire.Unauthorized, "%s may only ask for passes", peer.Holder())
	}
	a, limited := allowances[peer.Role]
	if !limited {
		return nil, nil
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	s := all.of[peer.Account()]
	if s == nil {
		s = &share{
			account: peer.Account(), memory: semaphore.NewWeighted(a.memory),
			turns:    make(chan struct{}, a.turns*max(2, procs.Most()/2)),
			sessions: rate.NewLimiter(a.sessionRate, int(a.sessionRate)*sessionSavings),
			holds:    rate.NewLimiter(a.holdRate, int(a.holdRate)*holdSavings),
		}
		if all.of == nil {
			all.of = map[string]*share{}
		}
		all.of[s.account] = s
	}
	if s.streams >= a.streams {
		return nil, wire.Errorf(wire.OverLimit, "%s has %d clients connected already", s.account, a.streams)
	}
	s.streams++
	return s, nil
}

func (all *shares) leave(s *share) {
	if s != nil {
		all.mu.Lock()
		defer all.mu.Unlock()
		s.streams--
	}
}

// lane names the share's place in the sequencer's queue.
func (s *share) lane() string {
	if s == nil {
		return ""
	}
	return s.account
}

func (s *share) reserve(ctx context.Context, cost int64) error {
	if s == nil {
		return nil
	}
	return s.memory.Acquire(ctx, cost)
}

func (s *share) tryReserve(cost int64) bool { return s == nil || s.memory.TryAcquire(cost) }

func (s *share) release(cost int64) {
	if s != nil {
		s.memory.Release(cost)
	}
}

// beginTurn may wait for the account's other requests. None of them waits for the
// link, or for its client, during a turn. It reports false if the stream ends first.
func (c *caller) beginTurn() bool {
	if c.share == nil {
		return true
	}
	select {
	case c.share.turns <- struct{}{}:
		return true
	case <-c.ctx.Done():
		return false
	}
}

// tryTurn begins a turn only if there is one to spare.
func (s *share) tryTurn() bool {
	if s == nil {
		return true
	}
	select {
	case s.turns <- struct{}{}:
		return true
	default:
		return false
	}
}

func (s *share) endTurn() {
	if s != nil {
		<-s.turns
	}
}

// checkRate refuses a request that comes too soon after others like it.
func (s *share) checkRate(req *wire.Request) error {
	switch holds := len(req.GetKeepAlive().GetHolds()); {
	case s == nil:
	case (req.GetOpenSession() != nil || req.GetTakeInodes() != nil) && !s.sessions.Allow():
		return wire.Errorf(wire.OverLimit, "%s may start %v clients a second", s.account, s.sessions.Limit())
	case holds > fewHolds && !s.holds.AllowN(time.Now(), holds):
		return wire.Errorf(wire.OverLimit, "the clients of %s have too many files open", s.account)
	}
	return nil
}
