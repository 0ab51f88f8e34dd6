package repair

import (
	"sync"
	"sync/atomic"
	"time"
)

// A clock tells how long the Repairer has been running. It stands still while
// the process does, so that a paused primary does not wake to find every store
// dead and every grace period over.
type clock struct{ elapsed atomic.Int64 }

func (c *clock) now() time.Duration      { return time.Duration(c.elapsed.Load()) }
func (c *clock) advance(d time.Duration) { c.elapsed.Add(int64(min(d, 2*watchEvery))) }

// A delay remembers a rising number, and tells what it was some time ago.
type delay struct {
	samples []sample
	ripe    uint64
}

type sample struct {
	at    time.Duration
	value uint64
}

// observe records the number as it is now, and returns what it had reached a
// period ago.
func (d *delay) observe(now time.Duration, value uint64, period time.Duration) uint64 {
	if n := len(d.samples); n == 0 || now-d.samples[n-1].at >= period/32 {
		d.samples = append(d.samples, sample{now, value})
	}
	for len(d.samples) > 0 && now-d.samples[0].at > period {
		d.ripe = max(d.ripe, d.samples[0].value)
		d.samples = d.samples[1:]
	}
	return d.ripe
}

// claims is a set of things that somebody is working on.
type claims[K comparable] struct {
	mu   sync.Mutex
	held map[K]struct{}
}

func (c *claims[K]) take(key K) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, taken := c.held[key]; taken {
		return false
	}
	if c.held == nil {
		c.held = make(map[K]struct{})
	}
	c.held[key] = struct{}{}
	return true
}

func (c *claims[K]) has(key K) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, taken := c.held[key]
	return taken
}

func (c *claims[K]) drop(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.held, key)
}

// recent is a bounded set of costly things that need not be tried again yet.
type recent[K comparable] struct {
	mu    sync.Mutex
	until map[K]time.Time
}

// With more than maxRecent the set starts again, and so some are tried too soon.
const maxRecent = 3072

func (r *recent[K]) add(key K, period time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.until == nil || len(r.until) > maxRecent {
		r.until = make(map[K]time.Time)
	}
	r.until[key] = time.Now().Add(period)
}

func (r *recent[K]) has(key K) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.until[key].After(time.Now())
}

// progress measures how fast missing copies are made, over the last few seconds.
type progress struct {
	mu                 sync.Mutex
	bytes, files       float64 // since the last tick
	byteRate, fileRate float64
}

func (p *progress) add(bytes uint64, files int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bytes += float64(bytes)
	p.files += float64(files)
}

func (p *progress) tick(elapsed time.Duration) {
	const memory = 5 * time.Second
	p.mu.Lock()
	defer p.mu.Unlock()
	span := (memory + elapsed).Seconds()
	p.byteRate = (p.byteRate*memory.Seconds() + p.bytes) / span
	p.fileRate = (p.fileRate*memory.Seconds() + p.files) / span
	if p.byteRate < 1 {
		p.byteRate, p.fileRate = 0, 0
	}
	p.bytes, p.files = 0, 0
}

func (p *progress) rates() (bytes, files float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.byteRate, p.fileRate
}
