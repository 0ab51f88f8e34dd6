package lag

import (
	"math/bits"
	"slices"
	"sync"
	"time"
)

const (
	// A size class has the requests of up to classBytes, and each next class those of twice as many.
	classBytes = 64 << 10
	classes    = 10

	// A class is judged by its last samples requests, once it has had fewestSamples.
	samples, fewestSamples = 32, 8

	// A Ration allows spare extras at once, and beyond those one in requestsPerExtra requests.
	spare, requestsPerExtra = 16, 16
)

// A Ration bounds what is sent twice, so that a grid which is busy throughout is given little more to do. The zero value is full.
type Ration struct{ debt int }

// Earn counts an ordinary request.
func (r *Ration) Earn() { r.debt = max(r.debt-1, 0) }

// Spend counts an extra.
func (r *Ration) Spend() { r.debt += requestsPerExtra }

// Left reports whether there may be another extra.
func (r *Ration) Left() bool { return r.debt < spare*requestsPerExtra }

// A Pace is how long one sender's requests of each size have lately taken, at whatever store. It says when
// one is worth repeating elsewhere. The zero value is ready, and safe for concurrent use.
type Pace struct {
	mu      sync.Mutex
	classes [classes]class
	repeats int // under way
}

type class struct {
	took   [samples]time.Duration
	count  int
	median time.Duration
	usual  time.Duration // what few exceed; zero until there are samples enough
	newest time.Time     // the start of the last to begin, of those that have ended
	ration Ration        // of its own, so that small requests earn no large repeats
}

func (p *Pace) classOf(size int64) *class {
	return &p.classes[min(bits.Len64(uint64(max(size-1, 0))/classBytes), classes-1)]
}

// Note records a request that has just ended well.
func (p *Pace) Note(size int64, began time.Time) { p.NoteAs(size, began, time.Since(began)) }

// NoteAs is Note for a request that counts as having taken some other time.
func (p *Pace) NoteAs(size int64, began time.Time, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.classOf(size)
	c.took[c.count%samples] = took
	if c.count++; c.count%fewestSamples == 0 {
		all := c.took
		sorted := all[:min(c.count, samples)]
		slices.Sort(sorted)
		c.median = sorted[len(sorted)/2]
		c.usual = max(c.median*3/2, sorted[len(sorted)*7/8-1], 1)
	}
	c.ended(began)
	c.ration.Earn()
}

func (c *class) ended(began time.Time) {
	if began.After(c.newest) {
		c.newest = began
	}
}

// Forget is for when the times that are known have misled. Nothing of that size is late until there are enough new ones.
func (p *Pace) Forget(size int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.classOf(size)
	c.count, c.usual = 0, 0
}

// Overtook is Note for a repeat of only part of a request, whose time says nothing of the whole's.
func (p *Pace) Overtook(size int64, began time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.classOf(size).ended(began)
}

// Limit returns the time after which a request is late, or zero if too few of its size have been seen.
func (p *Pace) Limit(size int64, slack time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if usual := p.classOf(size).usual; usual > 0 {
		return usual + slack
	}
	return 0
}

// Behind reports whether a request has been left behind: one of its size that began well after it has ended. A sender's
// own queue or pause does not do that. It goes by the median, which a slow store with many of the requests does not raise.
func (p *Pace) Behind(size int64, began time.Time, slack time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.classOf(size)
	return c.usual > 0 && c.newest.Sub(began) > 2*c.median+slack
}

// Repeat reports whether a late request may be repeated. If so, Repeated must follow once the repeat has ended.
//
// The sender's own path or processors may be to blame. So unless a later request has overtaken this one, there is
// only one repeat at a time, whose end will show whether the others are worth making.
func (p *Pace) Repeat(size int64, began time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.classOf(size)
	if !c.ration.Left() || p.repeats > 0 && !c.newest.After(began) {
		return false
	}
	c.ration.Spend()
	p.repeats++
	return true
}

// Repeated notes the end of a repeat.
func (p *Pace) Repeated() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.repeats--
}
