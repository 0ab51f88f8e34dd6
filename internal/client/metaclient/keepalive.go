package metaclient

import (
	"cmp"
	"context"
	"errors"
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
	keepAliveEvery = 2 * time.Second
	announceLimit  = time.Second // of an open's wait for a report, since reads must go on without a primary
	// fewHolds is the longest list that is passed on at every open. Longer ones would use up the account's rate of holds.
	fewHolds = 256
)

// A doFunc sends a request and waits for its answer, as Router.Do does.
type doFunc func(context.Context, *wire.Request) (*wire.Reply, error)

// A sessionKeeper keeps the session alive and supplied with inode numbers, and tells the primary
// which files are open.
type sessionKeeper struct {
	sessions    *sessions
	open        func(context.Context) (*Session, error)
	do          doFunc
	askFollower doFunc
	lost        func() []*wire.LostChange
	log         *slog.Logger
	wake        wait.Notifier
	reported    atomic.Pointer[report] // nil unless the last KeepAlive was answered
	failing     atomic.Bool            // opens are not to wait: the last round failed, or this one is slow

	mu        sync.Mutex
	openFiles func() []*wire.Hold
	awaited   chan struct{} // to be closed after the next round; nil if nobody waits for that
}

func (k *sessionKeeper) setOpenFiles(list func() []*wire.Hold) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.openFiles = list
	k.wake.Notify() // until a mount has reported its root, a silence would soon end its session
}

func (k *sessionKeeper) listOpenFiles() []*wire.Hold {
	k.mu.Lock()
	list := k.openFiles
	k.mu.Unlock()
	if list == nil {
		return nil
	}
	return slices.SortedFunc(slices.Values(list()), func(a, b *wire.Hold) int {
		return cmp.Or(cmp.Compare(a.Ino, b.Ino), cmp.Compare(a.Uid, b.Uid))
	})
}

// A report is what a KeepAlive told a primary.
type report struct {
	at      time.Time
	session *Session
	holds   []*wire.Hold // in order of inode, then user
	pinning bool         // one of them is pinned
	lost    []*wire.LostChange
}

func (k *sessionKeeper) keepAlive(ctx context.Context, idleRenewal time.Duration) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.wake:
		// A little under the period, so that an idle primary needs no ping as well.
		case <-time.After(wait.Coarse(keepAliveEvery - 3*tick - rand.N(4*tick))):
		}
		k.round(ctx, idleRenewal)
	}
}

func (k *sessionKeeper) round(ctx context.Context, idleRenewal time.Duration) {
	k.mu.Lock()
	if k.awaited != nil {
		defer close(k.awaited)
		k.awaited = nil
	}
	k.mu.Unlock()
	var err error
	if k.renewalDue(idleRenewal) {
		var s *Session
		if s, err = k.open(ctx); err == nil {
			err = k.renew(ctx, s)
		}
	}
	through := err == nil
	if err != nil {
		k.log.Debug("no keep-alive this round", "error", err)
	}
	if s := k.sessions.live(); s != nil && errors.Is(err, wire.ReadOnly) {
		holds := k.listOpenFiles()
		through = k.passOn(ctx, s, holds) && len(holds) <= fewHolds
	}
	k.failing.Store(!through)
}

// passOn reports through a follower, where a client that has lost the primary can go on opening new files.
func (k *sessionKeeper) passOn(ctx context.Context, s *Session, holds []*wire.Hold) (passed bool) {
	ctx, cancel := context.WithTimeout(ctx, keepAliveEvery/2)
	defer cancel()
	keep := &wire.KeepAlive{Holds: holds, PassOn: true}
	_, err := k.askFollower(ctx, &wire.Request{Session: s.id, Op: &wire.Request_KeepAlive{KeepAlive: keep}})
	if err != nil {
		k.log.Debug("no follower has passed on the open files", "error", err)
	}
	return err == nil
}

// isPinned reports whether a primary will take a hold for pinned. It ignores one of a file that is still being opened.
func isPinned(h *wire.Hold) bool { return h.Pinned && h.Signature != 0 }

// announce returns once the primary knows that the client has files open, and if need be a pinned one, or seems to be out of reach.
// Which files need not be known: a session that has reported any is waited for. That does not hold for long once the
// primary is lost, so each open then waits for a follower to pass the list on.
func (k *sessionKeeper) announce(ctx context.Context, pinned bool) {
	if last := k.reported.Load(); last != nil && len(last.holds) > 0 && (last.pinning || !pinned) && last.session == k.sessions.live() {
		return
	}
	k.mu.Lock()
	if k.awaited == nil {
		k.awaited = make(chan struct{})
	}
	done := k.awaited
	k.mu.Unlock()
	k.wake.Notify()
	if k.failing.Load() {
		return
	}
	select {
	case <-done:
	case <-ctx.Done():
	case <-time.After(announceLimit):
		k.failing.Store(true)
	}
}

// renewalDue reports whether the primary lacks news of the client's open files, or is due
// a sign that its session lives.
func (k *sessionKeeper) renewalDue(idleRenewal time.Duration) bool {
	s, holds, last := k.sessions.live(), k.listOpenFiles(), k.reported.Load()
	switch {
	case s == nil:
		return len(holds) > 0
	case last != nil && !slices.Equal(k.lost(), last.lost):
		return true
	case last == nil || last.session != s || !slices.EqualFunc(holds, last.holds, (*wire.Hold).EqualVT):
		return true
	case len(holds) == 0:
		return time.Since(last.at) >= idleRenewal // it has nothing to lose by expiring
	}
	return time.Since(last.at) >= idleRenewal/2
}

// renew sends a KeepAlive, which refreshes the session's grant or finds that it
// has ended.
func (k *sessionKeeper) renew(ctx context.Context, s *Session) error {
	// An open that misses this list must not rely on the last, if one that says less is to replace it.
	last := k.reported.Swap(nil)
	said := &report{at: time.Now(), session: s, holds: k.listOpenFiles(), lost: k.lost()}
	said.pinning = slices.ContainsFunc(said.holds, isPinned)
	if last != nil && len(said.holds) > 0 && (said.pinning || !last.pinning) {
		k.reported.CompareAndSwap(nil, last)
	}
	keep := &wire.KeepAlive{Holds: said.holds, Lost: said.lost}
	reply, err := k.do(ctx, &wire.Request{Session: s.id, Op: &wire.Request_KeepAlive{KeepAlive: keep}})
	if err != nil {
		k.reported.Store(nil) // it may have arrived
		return err
	}
	s.grant.Store(reply.Grant)
	k.reported.Store(said)
	return nil
}

// refill takes ranges of inode numbers for the sessions that run low, until ctx ends.
func (k *sessionKeeper) refill(ctx context.Context) {
	for {
		select {
		case <-k.sessions.runningLow:
		case <-ctx.Done():
			return
		}
		s := k.sessions.live()
		if s == nil || s.hasSpareRange() {
			continue
		}
		reply, err := k.do(ctx, &wire.Request{Session: s.id, Op: &wire.Request_TakeInodes{TakeInodes: &wire.TakeInodes{}}})
		if err != nil {
			k.log.Debug("no further inode numbers yet", "error", err)
			wait.Sleep(ctx, maxBackoff)
			continue
		}
		s.mu.Lock()
		s.ranges = append(s.ranges, reply.InodeRange)
		s.mu.Unlock()
	}
}
