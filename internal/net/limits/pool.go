package limits

import (
	"container/heap"
	"context"
	"slices"
	"sync"
)

// A Pool is an amount that people take from and give back. It is safe for concurrent use.
//
// A request for more than a limit is served once nothing else counts against that limit.
type Pool struct {
	size   int64
	policy Policy

	mu       sync.Mutex
	used     int64
	persons  map[Person]int64
	accounts map[string]int64
	waiting  map[Person]*line
	ready    map[string]*lines // by account: those whose first waiter is within its person's limit
	arrivals uint64
}

type waiter struct {
	who     Person
	limit   Limit
	n       int64
	arrival uint64
	served  chan struct{}
}

// NewPool returns a pool of the given size. With zero, only the policy limits it.
func NewPool(size int64, policy Policy) *Pool {
	return &Pool{size: size, policy: policy, persons: map[Person]int64{}, accounts: map[string]int64{}, waiting: map[Person]*line{}, ready: map[string]*lines{}}
}

// limitOf reports false for someone whose use need not be counted.
func (p *Pool) limitOf(who Person) (limit Limit, counted bool) {
	limit = p.policy(who.role())
	return limit, limit != Limit{} || p.size != 0
}

// Acquire takes n, and waits for it if need be. It fails only if ctx ends.
func (p *Pool) Acquire(ctx context.Context, who Person, n int64) error {
	limit, counted := p.limitOf(who)
	if !counted {
		return nil
	}
	p.mu.Lock()
	w := p.request(who, limit, n)
	p.mu.Unlock()
	if w == nil {
		return nil
	}
	select {
	case <-w.served:
		return nil
	case <-ctx.Done():
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.withdraw(w) {
		p.add(who, -n) // it was served in the meantime
	}
	p.serve(who.Account)
	return ctx.Err()
}

// TryAcquire takes n if Acquire would not wait.
func (p *Pool) TryAcquire(who Person, n int64) bool {
	limit, counted := p.limitOf(who)
	if !counted {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	w := p.request(who, limit, n)
	if w != nil {
		p.withdraw(w)
	}
	return w == nil
}

// Release gives back what was taken, all at once or in parts.
func (p *Pool) Release(who Person, n int64) {
	if _, counted := p.limitOf(who); !counted || n == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.add(who, -n)
	p.serve(who.Account)
}

// request returns nil if it could take n, and otherwise a place in the queue.
func (p *Pool) request(who Person, limit Limit, n int64) *waiter {
	if len(p.waiting) == 0 && fits(p.persons[who], n, limit.Person) && fits(p.accounts[who.Account], n, limit.Account) && fits(p.used, n, p.size) {
		p.add(who, n)
		return nil
	}
	p.arrivals++
	w := &waiter{who: who, limit: limit, n: n, arrival: p.arrivals, served: make(chan struct{})}
	if l := p.waiting[who]; l != nil {
		l.waiters = append(l.waiters, w)
		return w
	}
	p.waiting[who] = &line{waiters: []*waiter{w}, place: -1}
	p.rank(who)
	p.serve(who.Account)
	if p.waiting[who] == nil {
		return nil
	}
	return w
}

func fits(used, n, limit int64) bool { return limit == 0 || used == 0 || used+n <= limit }

func (p *Pool) add(who Person, n int64) {
	p.used += n
	addTo(p.persons, who, n)
	addTo(p.accounts, who.Account, n)
	p.rank(who)
}

func addTo[K comparable](sums map[K]int64, key K, n int64) {
	switch sum := sums[key] + n; {
	case sum < 0:
		panic("limits: more was released than was acquired")
	case sum == 0:
		delete(sums, key)
	default:
		sums[key] = sum
	}
}

// withdraw reports whether w was still waiting.
func (p *Pool) withdraw(w *waiter) bool {
	l := p.waiting[w.who]
	if l == nil {
		return false
	}
	switch i := slices.Index(l.waiters, w); {
	case i < 0:
		return false
	case i == 0:
		l.waiters[0], l.waiters = nil, l.waiters[1:]
	default:
		l.waiters = slices.Delete(l.waiters, i, i+1)
	}
	p.rank(w.who)
	return true
}

// rank puts a person's line where it belongs, after a change to the line or to what the person has.
func (p *Pool) rank(who Person) {
	l := p.waiting[who]
	if l == nil {
		return
	}
	ready := p.ready[who.Account]
	if ready == nil {
		ready = new(lines)
	}
	if l.place >= 0 {
		heap.Remove(ready, l.place)
	}
	if l.has = p.persons[who]; len(l.waiters) == 0 {
		delete(p.waiting, who)
	} else if w := l.waiters[0]; fits(l.has, w.n, w.limit.Person) {
		heap.Push(ready, l)
	}
	if p.ready[who.Account] = ready; len(*ready) == 0 {
		delete(p.ready, who.Account)
	}
}

// serve follows a change in an account's use, or among its waiters.
func (p *Pool) serve(account string) {
	for l := p.next(account); l != nil && fits(p.used, l.waiters[0].n, p.size); l = p.next(account) {
		w := l.waiters[0]
		p.withdraw(w)
		p.add(w.who, w.n)
		close(w.served)
	}
}

// next returns whose turn it is. Others do not pass while that one waits for room, in its
// account or in the pool, or small requests could keep a large one out for ever.
func (p *Pool) next(changed string) (next *line) {
	if p.size == 0 {
		return p.nextIn(changed) // accounts share nothing
	}
	for account := range p.ready {
		if l := p.nextIn(account); l != nil && (next == nil || l.precedes(next)) {
			next = l
		}
	}
	return next
}

func (p *Pool) nextIn(account string) *line {
	if ready := p.ready[account]; ready != nil {
		if w := (*ready)[0].waiters[0]; fits(p.accounts[account], w.n, w.limit.Account) {
			return (*ready)[0]
		}
	}
	return nil
}

// A line is one person's waiters, in order of arrival.
type line struct {
	waiters []*waiter
	has     int64 // what the person has taken
	place   int   // among its account's ready lines, or -1
}

func (l *line) precedes(other *line) bool {
	return l.has < other.has || l.has == other.has && l.waiters[0].arrival < other.waiters[0].arrival
}

// lines implements heap.Interface. Thousands of a centre's users may wait at once, and each turn must not look at them all.
type lines []*line

func (h *lines) Len() int           { return len(*h) }
func (h *lines) Less(i, j int) bool { return (*h)[i].precedes((*h)[j]) }

func (h *lines) Swap(i, j int) {
	(*h)[i], (*h)[j] = (*h)[j], (*h)[i]
	(*h)[i].place, (*h)[j].place = i, j
}

func (h *lines) Push(l any) {
	l.(*line).place = len(*h)
	*h = append(*h, l.(*line))
}

func (h *lines) Pop() any {
	last := len(*h) - 1
	l := (*h)[last]
	l.place, (*h)[last], *h = -1, nil, (*h)[:last]
	return l
}
