package cache

import (
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A subject that is changing gets no callback, so the cache stops asking for a while.
const (
	firstBackoff = 125 * time.Millisecond
	lastBackoff  = 2 * time.Second
	maxUnsettled = 1 << 14
)

// callbackState only ever moves to the right: suspended, asked, granted, gone.
type callbackState int

const (
	suspended callbackState = iota - 1
	asked
	granted
	gone // refused, recalled or released
)

type callback struct {
	subject wire.Subject
	asOf    uint64 // the record since which the subject has not changed, once it is granted
	state   callbackState
	since   *wire.Heard // nil unless it began as suspended
	users   int         // items and claims; it is released with the last
	claims  map[*Claim]bool
	pins    map[*Pin]bool

	misses map[uint64]int // by directory: look-ups that a listing would have spared

	names *givenNames // of a watch of names
}

// callbacks are those that the cache has, or has asked for.
type callbacks struct {
	bySubject map[wire.Subject]*callback
	asked     map[uint64][]*callback // by the request that is to settle them
	lastAsked uint64
	unsettled map[wire.Subject]backoff
	claims    int
	// claimed counts the claims that rest on each directory lease, each account, and the quotas. What was answered under a claim
	// should be committed before any of those changes, so the primary is told of such a callback's end only after the claim's.
	claimed map[wire.Subject]int
	owed    map[wire.Subject]bool // those whose callbacks have ended
}

type backoff struct {
	until  time.Time
	length time.Duration
}

func allGranted(callbacks []*callback) bool {
	return !slices.ContainsFunc(callbacks, func(cb *callback) bool { return cb.state != granted })
}

func anyGone(callbacks []*callback) bool {
	return slices.ContainsFunc(callbacks, func(cb *callback) bool { return cb.state == gone })
}

func (c *Cache) isUnsettled(now time.Time, s wire.Subject) bool {
	return now.Before(c.unsettled[s].until)
}

func (c *Cache) backOff(now time.Time, s wire.Subject) {
	if len(c.unsettled) >= maxUnsettled {
		clear(c.unsettled)
	}
	b := c.unsettled[s]
	if now.Sub(b.until) > lastBackoff {
		b.length = 0
	}
	b.length = min(max(2*b.length, firstBackoff), lastBackoff)
	c.unsettled[s] = backoff{now.Add(b.length), b.length}
}

// rely returns the callbacks for an answer's common subjects, and those that can be had for
// the rest. It asks for any that are new. If the answer cannot be cached it returns none.
func (c *Cache) rely(now time.Time, d *wire.Dependencies) (common []*callback, rest map[wire.Subject]*callback) {
	if !c.hasPrimary() || d.GetAsOf().GetEpoch() != c.epoch || d.Common == 0 || int(d.Common) > len(d.Subjects) {
		return nil, nil
	}
	c.askAgain(d, false)
	// A callback that was granted on a later record says nothing of what came before that.
	tooNew := func(s wire.Subject) bool { return c.bySubject[s] != nil && c.bySubject[s].asOf > d.AsOf.Seq }
	for _, s := range d.Subjects[:d.Common] {
		if s := wire.Subject(s); tooNew(s) || c.bySubject[s] == nil && c.isUnsettled(now, s) {
			return nil, nil
		}
	}
	var wanted []*callback
	for i, s := range d.Subjects {
		s := wire.Subject(s)
		if tooNew(s) || rest[s] != nil {
			continue
		}
		cb := c.bySubject[s]
		if cb == nil {
			cb = &callback{subject: s, asOf: d.AsOf.Seq}
			c.bySubject[s], wanted = cb, append(wanted, cb)
		}
		cb.users++
		switch {
		case i < int(d.Common):
			common = append(common, cb)
		case rest == nil:
			rest = map[wire.Subject]*callback{s: cb}
		default:
			rest[s] = cb
		}
	}
	c.ask(wanted, &wire.CallbackRequest{On: d})
	return common, rest
}

func (c *Cache) ask(wanted []*callback, req *wire.CallbackRequest) {
	if len(wanted) > 0 {
		c.lastAsked++
		req.Id, c.asked[c.lastAsked] = c.lastAsked, wanted
		c.say().Wanted = append(c.say().Wanted, req)
	}
}

func (c *Cache) settle(now time.Time, verdict *wire.CallbackReply) {
	slices.Sort(verdict.Refused)
	if wanted := c.asked[verdict.GetId()]; len(wanted) > 0 && wanted[0].since != nil && !verdict.GetChecked() {
		c.dropSuspended(0)
	}
	for _, cb := range c.asked[verdict.Id] {
		_, refused := slices.BinarySearch(verdict.Refused, uint64(cb.subject))
		switch {
		case cb.state == gone:
		case cb.since != nil && (refused || !verdict.GetChecked()):
			c.drop(cb) // it may have been quiet for long by now
		case cb.since != nil:
			cb.state = granted
			c.stats.Resumed++
		case refused:
			c.drop(cb)
			c.backOff(now, cb.subject)
		default:
			cb.state = granted
		}
	}
	for _, cb := range c.asked[verdict.Id] {
		for claim := range cb.claims {
			if allGranted(claim.on) {
				claim.settle()
			}
		}
	}
	delete(c.asked, verdict.Id)
}

// drop ends a callback here. The items that rest on it are cleared away when they are next met, or swept.
func (c *Cache) drop(cb *callback) {
	cb.end()
	delete(c.bySubject, cb.subject)
}

func (cb *callback) end() {
	cb.state = gone
	for claim := range cb.claims {
		claim.settle()
		claim.lost()
	}
	for pin := range cb.pins {
		pin.lost()
	}
}

// giveUp tells the primary that the cache no longer uses a callback, whether or not it had one.
func (c *Cache) giveUp(s wire.Subject) {
	if cb := c.bySubject[s]; cb != nil {
		c.drop(cb)
	}
	if c.claimed[s] > 0 {
		c.owed[s] = true
		return
	}
	delete(c.owed, s)
	if s.IsHold() {
		c.say().Finished = append(c.say().Finished, uint64(s))
	} else {
		c.say().Released = append(c.say().Released, uint64(s))
	}
}

func (c *Cache) stopUsing(cb *callback) {
	cb.users--
	switch {
	case cb.users > 0, cb.state == gone:
	case cb.state == suspended:
		c.drop(cb)
	default:
		c.giveUp(cb.subject)
	}
}

// A Claim is a right that rests on callbacks, such as a hold on a directory.
type Claim struct {
	cache *Cache
	lost  func()
	on    []*callback // guarded by the cache's lock; nil once it has been released

	settled chan struct{}
	settle  func() // closes that, once
}

// Claim asks for the callbacks that a right rests on. The result may be lost from the start.
// If it is lost later, lost is called, and must only wake a goroutine.
func (c *Cache) Claim(now time.Time, d *wire.Dependencies, lost func()) *Claim {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.use(now)
	for _, s := range d.GetSubjects() {
		delete(c.unsettled, wire.Subject(s)) // the primary would not offer the right in vain
	}
	on, rest := c.rely(now, d)
	for _, cb := range rest {
		c.stopUsing(cb)
	}
	claim := &Claim{cache: c, lost: lost, on: on, settled: make(chan struct{})}
	claim.settle = sync.OnceFunc(func() { close(claim.settled) })
	if allGranted(on) {
		claim.settle()
	}
	for _, cb := range on {
		if cb.claims == nil {
			cb.claims = map[*Claim]bool{}
		}
		cb.claims[claim] = true
		if isClaimable(cb.subject) {
			c.claimed[cb.subject]++
		}
	}
	if on != nil {
		c.claims++
	}
	return claim
}

// Settled is closed once the primary has granted all the callbacks, or the right is lost.
func (cl *Claim) Settled() <-chan struct{} { return cl.settled }

// Holds reports whether the right may be used just now.
func (cl *Claim) Holds(now time.Time) bool {
	cl.cache.mu.Lock()
	defer cl.cache.mu.Unlock()
	return cl.on != nil && allGranted(cl.on) && cl.cache.use(now)
}

// Lost reports whether the right will never hold again.
func (cl *Claim) Lost() bool {
	cl.cache.mu.Lock()
	defer cl.cache.mu.Unlock()
	return cl.on == nil || anyGone(cl.on)
}

// Release gives the right up, once all that was answered under it has its outcome.
func (cl *Claim) Release() {
	c := cl.cache
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, cb := range cl.on {
		delete(cb.claims, cl)
		if isClaimable(cb.subject) {
			c.unclaim(cb.subject)
		}
		c.stopUsing(cb)
	}
	if cl.on != nil {
		c.claims--
	}
	cl.on = nil
	cl.settle()
}

func isClaimable(s wire.Subject) bool { return s.IsAccount() || s.IsHold() }

func (c *Cache) unclaim(s wire.Subject) {
	if c.claimed[s]--; c.claimed[s] > 0 {
		return
	}
	delete(c.claimed, s)
	if c.owed[s] {
		c.giveUp(s)
	}
}
