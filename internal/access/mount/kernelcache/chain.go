package kernelcache

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// With Options.Chains, the kernel is lent the names and attributes of live directories, for short terms. A term starts only when
// its borrower wakes, which may be after the mount's lease has ended. But a kernel that checks permissions needs two terms
// for a step: that of a directory's attributes, and that of the name in it. So the terms along a path form a chain:
//
//  1. A term is covered once it is known to have begun, and to end within the lease. None is given while a neighbour's is not.
//     So of each step's two terms one ends in time, whoever is paused.
//  2. Before a recall is answered, the kernel is made to forget the attributes of the directory that it is about. That takes no lock.
//  3. So the next step from there asks for those. That request is the gate: it waits until each name there that may be wrong has run out.
//  4. A look-up likewise waits until no attributes can be left that may be wrong, of the directory that it has found.
//
// The kernel's clock must not stop while the lease's goes on, so the machine must be one that cannot be suspended.
// What is left is a late term of attributes, for a call that reaches the directory by no name. See journal/640-chained-terms.md.
const (
	// Terms double with use. The longest is about what a gate may have to wait.
	shortestTerm, longestTerm = 8 * time.Millisecond, 256 * time.Millisecond
	// lentAfter is how many requests go without, so that a directory that is found only to be changed is not lent.
	lentAfter  = 3
	coolsAfter = 2 * time.Second
	// A directory whose answers are not in the mount's cache is tried again after so long, which doubles.
	firstRetry, lastRetry = 2 * time.Millisecond, time.Second
	// wakesWithin is the part of the lease that is left for a borrower to be seen to wake.
	wakesWithin = 100 * time.Millisecond
	tendEvery   = 8 * time.Millisecond
	// gateLimit bounds the wait for a borrower that does not wake.
	gateLimit = 5 * time.Second

	maxTerms, maxNamesInDir = 1 << 14, 1 << 10
)

var errStillLent = wire.Errorf(wire.Gone, "the kernel may still have a directory's old name")

// A chain has all of a mount's terms. Its lock comes after that of the router's cache.
type chain struct {
	lends   bool
	sleepy  atomic.Int32  // len(borrowers)
	endings atomic.Uint64 // counts the calls of EndTerms

	mu        wait.Latch
	terms     []*term
	borrowers map[thread]*term // that have not been seen to wake
	tended    bool
}

// links are one directory's part of the chain.
type links struct {
	attrs, names []*term // of itself, and of the names in it
	ways         []*term // of the names that lead to it
	nameHeat     heat
	attrHeat     heat
	rights       caller.Rights // as last shown
	renames      int           // that are under way in it
	strays       []stray       // below it
}

// A term is of a name in a directory, or else of that directory's attributes.
type term struct {
	dir, to *Node // to is nil for attributes
	name    string
	Evidence

	length   time.Duration
	borrower thread
	hasRun   func() bool   // nil once it has begun
	ends     time.Duration // then, by the kernel's clock
	lost     bool
	unseen   bool // it must run out even if it proves right
}

// Evidence is what a term rests on. The zero value is none.
type Evidence struct {
	Attr    *wire.Attr // of the directory that is lent
	Until   time.Time  // the end of the lease, by leaseclock
	Release func()
}

// A Prover looks for Evidence. If that ends early, lost must be called before anything can change.
type Prover func(lost func()) Evidence

// An instant is on both clocks. The kernel's is read first, so that a pause between the two makes a term seem longer.
type instant struct {
	ticks, tick time.Duration
	time.Time
}

func (m *Mount) now() (at instant) {
	at.ticks, at.tick = m.kernel.Ticks()
	at.Time = leaseclock.Now()
	return at
}

func (t *term) over(at instant) bool     { return t.hasRun == nil && at.ticks >= t.ends }
func (t *term) doubtful(at instant) bool { return !t.over(at) && (t.lost || !at.Before(t.Until)) }

func (t *term) covered(at instant) bool {
	return t.over(at) || !t.lost && t.hasRun == nil && at.Add(t.ends-at.ticks).Before(t.Until)
}

func allCovered(terms []*term, at instant) bool {
	return !slices.ContainsFunc(terms, func(t *term) bool { return !t.covered(at) })
}

func (n *Node) chained() *links {
	if n.links == nil {
		n.links = new(links)
	}
	return n.links
}

// heat decides whether a term is worth having, and for how long.
type heat struct {
	uses     int
	last     time.Time
	misses   int
	tryAfter time.Time
}

func (h *heat) use(now time.Time) (length time.Duration) {
	if now.Sub(h.last) > coolsAfter {
		h.uses = 0
	}
	if h.uses, h.last = h.uses+1, now; h.uses <= lentAfter || now.Before(h.tryAfter) {
		return 0
	}
	return min(shortestTerm<<min(h.uses-lentAfter-1, 8), longestTerm)
}

func (t *term) heat() *heat {
	if t.to != nil {
		return &t.to.chained().nameHeat
	}
	return &t.dir.chained().attrHeat
}

// Chains reports whether anything of the live tree may be lent.
func (m *Mount) Chains() bool { return m.chain.lends }

// LendName is for a look-up that has found a directory, after AwaitAttrs.
func (k Inode) LendName(dir *Node, name string, prove Prover) Terms {
	return Terms{Name: k.lend(&term{dir: dir, to: k.n, name: name}, prove)}
}

// LendAttrs is for a directory's stat, after Gate. It returns the attributes that the reply must then have, or nil.
//
// A reply that is voided leaves the kernel to judge by the rights that it had. So those must have been shown for a while.
func (k Inode) LendAttrs(prove Prover) (*wire.Attr, Terms) {
	t := &term{dir: k.n}
	if length := k.lend(t, prove); length > 0 {
		return t.Attr, Terms{Attrs: length}
	}
	return nil, Terms{}
}

func (k Inode) lend(t *term, prove Prover) (length time.Duration) {
	m, ch := k.c.mount, &k.c.mount.chain
	endings := ch.endings.Load()
	ch.mu.Lock()
	at := m.now()
	if length = t.heat().use(at.Time); length == 0 || k.c.from == 0 || !m.mayLend(t, at) {
		ch.mu.Unlock()
		return 0
	}
	ch.mu.Unlock()

	evidence := prove(func() { m.lose(t) })
	if length = k.begin(t, evidence, length, endings); length == 0 && evidence.Release != nil {
		evidence.Release()
	}
	return length
}

// mayLend is the first rule.
func (m *Mount) mayLend(t *term, at instant) bool {
	in := t.dir.chained()
	switch {
	case t.lost, in.renames > 0, len(m.chain.terms) >= maxTerms:
		return false
	case t.to != nil:
		return len(in.names) < maxNamesInDir && allCovered(in.attrs, at) && allCovered(t.to.chained().attrs, at)
	}
	in.strays = slices.DeleteFunc(in.strays, m.isGone)
	return len(in.strays) == 0 && allCovered(in.names, at) && allCovered(in.ways, at)
}

// begin enters a term in the chain, unless something has changed since the proof began.
func (k Inode) begin(t *term, evidence Evidence, length time.Duration, endings uint64) time.Duration {
	m, ch := k.c.mount, &k.c.mount.chain
	ch.mu.Lock()
	defer ch.mu.Unlock()
	at, h := m.now(), t.heat()
	if evidence.Release == nil {
		h.tryAfter, h.misses = at.Add(min(firstRetry<<min(h.misses, 16), lastRetry)), h.misses+1
		return 0
	}
	h.misses = 0
	if length = min(length, evidence.Until.Sub(at.Time)-wakesWithin); length < shortestTerm || endings != ch.endings.Load() || !m.mayLend(t, at) {
		return 0
	}
	if ch.tended = ch.tended || m.workers.Spawn(m.tend); !ch.tended {
		return 0
	}
	t.Evidence, t.length, ch.terms = evidence, length, append(ch.terms, t)
	if in := t.dir.links; t.to == nil {
		in.attrs = append(in.attrs, t)
	} else {
		in.names, t.to.links.ways = append(in.names, t), append(t.to.links.ways, t)
		t.to.Lendings.Add(1)
	}
	k.awaitWaking(t, at)
	return length
}

// awaitWaking has a term start when the call's thread is seen to have taken in the reply.
func (k Inode) awaitWaking(t *term, at instant) {
	ch, sent, hasRun := &k.c.mount.chain, k.Replied(), k.c.thread().WatchRun()
	ch.woke(k.c.from, at)
	t.borrower, t.hasRun = k.c.from, func() bool {
		select {
		case <-sent:
			return hasRun()
		default:
			return sent == nil && hasRun()
		}
	}
	ch.borrowers[t.borrower] = t
	ch.sleepy.Store(int32(len(ch.borrowers)))
}

// woke allows for the kernel's rounding up, for its keeping a term through the last tick, and for a tick that is under way.
func (ch *chain) woke(borrower thread, at instant) {
	if t := ch.borrowers[borrower]; t != nil {
		t.hasRun, t.ends = nil, at.ticks+t.length+3*at.tick
		delete(ch.borrowers, borrower)
		ch.sleepy.Store(int32(len(ch.borrowers)))
	}
}

// Heard is for a request of a kind that its thread waits for, and so sends only after it has taken in all earlier replies.
func (c *Call) Heard() {
	if ch := &c.mount.chain; ch.sleepy.Load() > 0 {
		ch.mu.Lock()
		defer ch.mu.Unlock()
		ch.woke(c.from, c.mount.now())
	}
}

// tend watches the borrowers that send nothing more, and clears terms away, for as long as there are any.
func (m *Mount) tend(ctx context.Context) {
	ch := &m.chain
	for more := true; more && wait.Sleep(ctx, tendEvery); {
		ch.mu.Lock()
		var sleepers []*term
		var checks []func() bool
		for _, t := range ch.borrowers {
			sleepers, checks = append(sleepers, t), append(checks, t.hasRun)
		}
		ch.mu.Unlock()
		for i, t := range sleepers {
			if checks[i]() {
				ch.mu.Lock()
				if ch.borrowers[t.borrower] == t {
					ch.woke(t.borrower, m.now())
				}
				ch.mu.Unlock()
			}
		}
		var over []*term
		over, more = m.takeOver()
		for _, t := range over {
			if t.Release(); t.to == nil && !m.lendsAttrs(t.dir) {
				m.dropACLsOf(t.dir)
			}
		}
	}
}

// takeOver removes the terms that have run out, and reports whether any are left.
func (m *Mount) takeOver() (over []*term, more bool) {
	ch := &m.chain
	ch.mu.Lock()
	defer ch.mu.Unlock()
	at := m.now()
	isOver := func(t *term) bool { return t.over(at) }
	ch.terms = slices.DeleteFunc(ch.terms, func(t *term) bool {
		if isOver(t) {
			over = append(over, t)
		}
		return isOver(t)
	})
	for _, t := range over {
		isIt := func(other *term) bool { return other == t }
		if in := t.dir.links; t.to == nil {
			in.attrs = slices.DeleteFunc(in.attrs, isIt)
		} else {
			in.names, t.to.links.ways = slices.DeleteFunc(in.names, isIt), slices.DeleteFunc(t.to.links.ways, isIt)
		}
	}
	ch.tended = len(ch.terms) > 0
	return over, ch.tended
}

// lendsAttrs reports whether a directory has a term of attributes that tend has yet to clear away.
func (m *Mount) lendsAttrs(n *Node) bool {
	if !m.chain.lends {
		return false
	}
	m.chain.mu.Lock()
	defer m.chain.mu.Unlock()
	return n.links != nil && len(n.links.attrs) > 0
}
