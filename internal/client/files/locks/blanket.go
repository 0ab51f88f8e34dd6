package locks

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files/work"
	locktable "github.com/twinfs/twinfs/internal/meta/namespace/locks"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Each lock and unlock at the primary is a commit, and SQLite makes four for one query. So a client that locks a file again and again takes a
// blanket: one lock on the whole file, in its own name. Under a blanket it grants its programs' locks by itself.
//
// A blanket is a lock like any other, so it outlasts a failover, and is lost only with the lock epoch. But it refuses nobody. A client that
// meets one has the primary ask its holder, which then lifts it:
//
//  1. The holder grants no more locks.
//  2. It sets at the primary each lock that it has granted. A client's own blanket is not in their way.
//  3. It releases the blanket.
//
// So the primary always has a lock that covers each program's. See journal/266-blanket-locks.md.

const (
	// blanketTerm is how long after asking for a blanket a client grants locks under it. That is far less than the primary keeps
	// a silent client's locks. It is also how soon a file must be locked again to be given one.
	blanketTerm = 2 * time.Second
	// shunFor is how long a file gets no blanket, once one has been refused or has been in another client's way.
	shunFor = 10 * time.Second
	// tendEvery is how often a file's blanket is looked at, to be lifted if its term is over.
	tendEvery = 500 * time.Millisecond
	// maxCovered bounds the locks that step 2 must set.
	maxCovered = 32
)

// A Primary is where locks are kept.
type Primary interface {
	// Start queues a request to set a lock, and returns a function that waits for the outcome.
	Start(context.Context, *wire.Request) (outcome func() (*wire.Reply, error))
	// Order returns once the changes that must come before such a request have been made.
	Order(context.Context, *wire.Request) error
	// TakesBlankets reports whether the primary knows of blankets, and seems to be taking changes.
	TakesBlankets() bool
}

// Blankets are all of one client's. Every request to set a lock goes through them.
type Blankets struct {
	primary Primary
	workers *wait.Workers
	now     func() time.Time
	enabled atomic.Bool

	mu     sync.Mutex // no other lock is taken under it
	byFile map[family]*blanket
}

// NewBlankets returns Blankets that pass every request on, until Enable is called.
func NewBlankets(primary Primary, workers *wait.Workers) *Blankets {
	return &Blankets{primary: primary, workers: workers, now: leaseclock.Now, byFile: map[family]*blanket{}}
}

// Enable is for a client that calls Lift whenever the primary asks about its locks.
func (s *Blankets) Enable() { s.enabled.Store(true) }

// A family is a file's flock locks, or its fcntl locks.
type family struct {
	ino   uint64
	flock bool
}

// A blanket is the state of a family that has lately been locked. It is changed in turns, which may wait for the primary.
type blanket struct {
	*Blankets
	lastTurn chan struct{} // closed when that is over; guarded by Blankets.mu
	sent     atomic.Int32  // programs' requests that the primary has yet to answer
	doubted  atomic.Bool   // one of those has failed since the last turn, and may yet be carried out

	kind    wire.Lock_Kind // UNLOCK unless the client has the last word on its programs' locks
	until   time.Time      // when the term ends
	taken   *setting       // nil unless the primary may have the blanket
	covered locktable.Table
	through map[uint64]*wire.Request // each owner's last request

	lastAsked, shunnedUntil time.Time
}

// A setting is a request to set a lock.
type setting struct {
	*wire.Request
	ended func() bool // its lock epoch has
	alone bool        // the client has no other lock on the file
	// refresh brings the file up to date, and reports whether it could. It is not needed for an unlock.
	refresh func(context.Context) bool
}

func (s setting) lock() *wire.Lock { return s.GetSetLock().Lock }

func withLock(req *wire.Request, l *wire.Lock) *wire.Request {
	req = req.CloneVT()
	req.GetSetLock().Lock = l
	return req
}

func (s setting) forBlanket(kind wire.Lock_Kind) *wire.Request {
	return withLock(s.Request, &wire.Lock{Kind: kind, Flock: s.lock().Flock, Owner: wire.BlanketOwner, End: math.MaxInt64})
}

// start queues a request behind the family's earlier ones. The outcome has no reply if the primary was not asked.
func (s *Blankets) start(ctx context.Context, set setting) (outcome func() (*wire.Reply, error)) {
	if !s.enabled.Load() {
		return s.primary.Start(ctx, set.Request)
	}
	of := family{set.GetSetLock().File.GetIno(), set.lock().Flock}
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.byFile[of]
	if b == nil {
		b = &blanket{Blankets: s, lastTurn: make(chan struct{}), through: map[uint64]*wire.Request{}}
		close(b.lastTurn)
		s.byFile[of] = b
		s.workers.SpawnAlways(func() { b.tend(of) })
	}
	var decided func() (*wire.Reply, error)
	taken := b.inTurn(ctx, func() { decided = b.set(ctx, set) })
	return func() (*wire.Reply, error) {
		if <-taken; decided == nil {
			return nil, work.Interrupted(ctx)
		}
		return decided()
	}
}

// inTurn calls step after all earlier ones, unless ctx ends first. Either way it then closes the channel. The caller holds Blankets.mu.
func (b *blanket) inTurn(ctx context.Context, step func()) <-chan struct{} {
	earlier, over, taken := b.lastTurn, make(chan struct{}), make(chan struct{})
	b.lastTurn = over
	b.workers.SpawnAlways(func() {
		if work.IsClosed(earlier) || work.Await(ctx, earlier) == nil {
			step()
		}
		close(taken)
		<-earlier
		close(over)
	})
	return taken
}

func known(reply *wire.Reply, err error) func() (*wire.Reply, error) {
	return func() (*wire.Reply, error) { return reply, err }
}

func (b *blanket) set(ctx context.Context, set setting) (outcome func() (*wire.Reply, error)) {
	b.forgetIfLost()
	switch l := set.lock(); {
	case set.ended():
	case l.Kind != wire.Lock_UNLOCK:
		reply, covers, err := b.spread(ctx, set)
		if covers {
			return known(reply, b.grant(ctx, set))
		}
		if b.kind = wire.Lock_UNLOCK; err == nil {
			err = b.uncover(ctx)
		}
		if err != nil {
			return known(nil, err)
		}
	case b.kind != wire.Lock_UNLOCK:
		return known(nil, b.grant(ctx, set))
	default: // the blanket may be half lifted, with the lock both here and at the primary
		_ = b.covered.Set(set.Session, l) // the primary refuses a bad range too
	}
	b.sent.Add(1)
	answer := b.primary.Start(ctx, set.Request)
	return func() (*wire.Reply, error) {
		defer b.sent.Add(-1)
		reply, err := answer()
		if err != nil {
			b.doubted.Store(true)
		}
		return reply, err
	}
}

func (b *blanket) forgetIfLost() {
	if b.taken != nil && b.taken.ended() {
		b.kind, b.taken, b.covered = wire.Lock_UNLOCK, nil, locktable.Table{}
		clear(b.through)
	}
}

// spread reports whether a lock is to be granted under the blanket, which it may first take, strengthen or renew. If so, either
// the file is up to date, or the reply will bring it there.
func (b *blanket) spread(ctx context.Context, set setting) (_ *wire.Reply, covers bool, _ error) {
	now, wanted, quiet := b.now(), max(b.kind, set.lock().Kind), b.sent.Load() == 0
	if b.doubted.Swap(false) {
		b.shunnedUntil = now.Add(shunFor)
	}
	again := now.Sub(b.lastAsked) < blanketTerm
	b.lastAsked = now
	switch {
	case !b.primary.TakesBlankets(), b.covered.Len() >= maxCovered:
		return nil, false, nil
	case wanted == wire.Lock_EXCLUSIVE && set.lock().Flock: // it would be lifted at each close
		return nil, false, nil
	case b.kind == wire.Lock_UNLOCK && (!again || !set.alone || !quiet || b.taken != nil || now.Before(b.shunnedUntil)):
		return nil, false, nil
	case b.kind == wanted && now.Before(b.until):
		if !set.refresh(ctx) {
			return nil, false, nil
		}
		if now = b.now(); now.Before(b.until) {
			return nil, true, nil
		}
	}
	reply, err := b.primary.Start(ctx, set.forBlanket(wanted))()
	if err == nil || errors.Is(err, wire.Unknown) {
		b.taken = &set
	}
	if err == nil {
		b.kind, b.until = wanted, now.Add(blanketTerm)
		return reply, true, nil
	}
	b.shunnedUntil = b.now().Add(shunFor)
	if !retryable(err) { // or the program's own request would only wait as long again
		err = nil
	}
	return nil, false, err
}

// grant carries out a request under the blanket.
func (b *blanket) grant(ctx context.Context, set setting) error {
	if err := b.primary.Order(ctx, set.Request); err != nil {
		return err
	}
	if err := b.covered.Set(set.Session, set.lock()); err != nil {
		return err
	}
	if owner := set.lock().Owner; !b.covered.Has(owner) {
		delete(b.through, owner)
	} else if set.lock().Kind != wire.Lock_UNLOCK && set.lock().Kind >= b.through[owner].GetSetLock().GetLock().GetKind() {
		b.through[owner] = set.Request // whose opening has the right to the owner's strongest lock
	}
	return nil
}

// uncover takes steps 1 and 2. It can be repeated until it succeeds.
func (b *blanket) uncover(ctx context.Context) (err error) {
	b.kind = wire.Lock_UNLOCK
	var outcomes []func() (*wire.Reply, error)
	for _, l := range b.covered.Locks() {
		outcomes = append(outcomes, b.primary.Start(ctx, withLock(b.through[l.Owner], l)))
	}
	for _, outcome := range outcomes {
		_, failure := outcome()
		err = cmp.Or(err, failure)
	}
	if err == nil {
		b.covered = locktable.Table{}
		clear(b.through)
	}
	return err
}

// lift takes all three steps. If it fails, tend tries again.
func (b *blanket) lift(ctx context.Context) {
	if b.forgetIfLost(); b.taken == nil || b.uncover(ctx) != nil {
		return
	}
	_, err := b.primary.Start(ctx, b.taken.forBlanket(wire.Lock_UNLOCK))()
	if isUserGone(err) {
		asNobody := b.taken.forBlanket(wire.Lock_UNLOCK)
		asNobody.Caller = nil
		_, err = b.primary.Start(ctx, asNobody)()
	}
	if err == nil || isLockGone(err) {
		b.taken = nil
	}
}

// tend lifts a blanket that has not been renewed, and forgets a family that is no longer locked.
func (b *blanket) tend(of family) {
	ctx := b.workers.Context()
	for idle := false; !idle && wait.Sleep(ctx, tendEvery); {
		b.mu.Lock()
		taken := b.inTurn(ctx, func() {
			if b.kind == wire.Lock_UNLOCK || b.now().After(b.until) {
				b.lift(ctx)
			}
			now := b.now()
			idle = b.taken == nil && b.sent.Load() == 0 && now.Sub(b.lastAsked) > blanketTerm && now.After(b.shunnedUntil)
		})
		own := b.lastTurn
		b.mu.Unlock()
		<-taken
		b.mu.Lock()
		if idle = idle && b.lastTurn == own; idle {
			delete(b.byFile, of)
		}
		b.mu.Unlock()
	}
}

// Lift lifts all of the client's blankets, as the primary's question does not say which is in the way.
func (s *Blankets) Lift(ctx context.Context) {
	var lifted []<-chan struct{}
	s.mu.Lock()
	for _, b := range s.byFile {
		lifted = append(lifted, b.inTurn(ctx, func() {
			if b.taken != nil {
				b.shunnedUntil = b.now().Add(shunFor)
				b.lift(ctx)
			}
		}))
	}
	s.mu.Unlock()
	for _, done := range lifted {
		<-done
	}
}

// closed lifts a file's exclusive blanket. A site that is cut off could not ask about it, and so could give that file's readers no stand-in.
func (s *Blankets) closed(ctx context.Context, ino uint64) {
	s.visit(ctx, family{ino: ino}, func(b *blanket) {
		if b.kind != wire.Lock_SHARED {
			b.lift(ctx)
		}
	})
}

// test returns a lock under the blanket that conflicts with l. Decided is false if the primary may know of one.
func (s *Blankets) test(ctx context.Context, ino uint64, l *wire.Lock) (held *wire.Lock, decided bool, err error) {
	s.visit(ctx, family{ino, l.Flock}, func(b *blanket) {
		held, err = b.covered.Test(b.taken.Session, l)
		decided = held != nil || b.kind >= max(l.Kind, wire.Lock_SHARED) && b.now().Before(b.until)
	})
	if !decided && ctx.Err() != nil {
		err = work.Interrupted(ctx)
	}
	return held, decided, err
}

// visit calls step in its turn, if the primary may have the family's blanket.
func (s *Blankets) visit(ctx context.Context, of family, step func(*blanket)) {
	s.mu.Lock()
	b := s.byFile[of]
	if b == nil {
		s.mu.Unlock()
		return
	}
	taken := b.inTurn(ctx, func() {
		if b.forgetIfLost(); b.taken != nil {
			step(b)
		}
	})
	s.mu.Unlock()
	<-taken
}
