package limits

import (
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
	waiting  map[Person][]*waiter // each in order of arrival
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
	return &Pool{size: size, policy: policy, persons: map[Person]int64{}, accounts: map[string]int64{}, waiting: map[Person][]*waiter{}}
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
	p.serve()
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
	p.serve()
}

// request returns nil if it could take n, and otherwise a place in the queue.
func (p *Pool) request(who Person, limit Limit, n int64) *waiter {
	if len(p.waiting) == 0 && fits(p.persons[who], n, limit.Person) && fits(p.accounts[who.Account], n, limit.Account) && fits(p.used, n, p.size) {
		p.add(who, n)
		return nil
	}
	p.arrivals++
	w := &waiter{who: who, limit: limit, n: n, arrival: p.arrivals, served: make(chan struct{})}
	p.waiting[who] = append(p.waiting[who], w)
	if len(p.waiting[who]) > 1 {
		return w
	}
	p.serve()
	if len(p.waiting[who]) == 0 {
		return nil
	}
	return w
}

func fits(used, n, limit int64) bool { return limit == 0 || used == 0 || used+n <= limit }

func (p *Pool) add(who Person, n int64) {
	p.used += n
	addTo(p.persons, who, n)
	addTo(p.accounts, who.Account, n)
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
	queue := p.waiting[w.who]
	switch i := slices.Index(queue, w); {
	case i < 0:
		return false
	case len(queue) == 1:
		delete(p.waiting, w.who)
	case i == 0:
		queue[0], p.waiting[w.who] = nil, queue[1:]
	default:
		p.waiting[w.who] = slices.Delete(queue, i, i+1)
	}
	return true
}

func (p *Pool) serve() {
	for w := p.next(); w != nil && fits(p.used, w.n, p.size); w = p.next() {
		p.withdraw(w)
		p.add(w.who, w.n)
		close(w.served)
	}
}

// next returns whose turn it is. Others do not pass while that one waits for room, in its
// account or in the pool, or small requests could keep a large one out for ever.
func (p *Pool) next() (next *waiter) {
	if len(p.waiting) == 0 {
		return nil
	}
	firstOf := map[string]*waiter{}
	for who, queue := range p.waiting {
		if w := queue[0]; fits(p.persons[who], w.n, w.limit.Person) && p.precedes(w, firstOf[who.Account]) {
			firstOf[who.Account] = w
		}
	}
	for account, w := range firstOf {
		if fits(p.accounts[account], w.n, w.limit.Account) && p.precedes(w, next) {
			next = w
		}
	}
	return next
}

func (p *Pool) precedes(w, other *waiter) bool {
	if other == nil {
		return true
	}
	has, otherHas := p.persons[w.who], p.persons[other.who]
	return has < otherHas || has == otherHas && w.arrival < other.arrival
}
