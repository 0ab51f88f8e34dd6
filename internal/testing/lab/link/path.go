package link

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// packetSize is the payload of a jumbo frame, as research backbones use.
	packetSize = 8948
	minBurst   = 1448
	maxBurst   = 256 << 10

	// queueDepth is how long the bottleneck's queue takes to drain when full.
	queueDepth = 30 * time.Millisecond
	// roundTime is how long it takes every waiting flow to get one turn.
	roundTime = 2 * time.Millisecond
)

// path is one direction between two sites: a first-in, first-out queue, a wire
// of a fixed rate, and then a delay. The queue is only the time at which the
// wire will next be idle; the bytes themselves stay with their flows.
type path struct {
	from, to  string
	delivered atomic.Uint64
	waiting   atomic.Int64 // flows that found the queue full

	mu         sync.Mutex
	conditions Conditions
	idleAt     time.Time
	healed     chan struct{} // nil unless cut; closed by heal
}

func (p *path) current() Conditions {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.conditions
}

func (p *path) set(c Conditions) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.conditions = c
}

func (c Conditions) bytesPerSecond() float64 { return c.Mbit * 1e6 / 8 }

// burst returns how much a flow may queue in one turn. Turns shrink as more
// flows wait, so that together they overfill the queue by only roundTime.
func (p *path) burst() int {
	c := p.current()
	if c.Mbit == 0 {
		return maxBurst
	}
	share := c.bytesPerSecond() * roundTime.Seconds() / float64(1+p.waiting.Load())
	return int(min(max(share, minBurst), maxBurst))
}

// enqueue returns when size bytes, sent now, will have left the queue.
func (p *path) enqueue(now time.Time, size int) (time.Time, Conditions) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.conditions.Mbit == 0 {
		return now, p.conditions
	}
	onWire := time.Duration(float64(size) / p.conditions.bytesPerSecond() * float64(time.Second))
	p.idleAt = later(p.idleAt, now).Add(onWire)
	return p.idleAt, p.conditions
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

func (p *path) cut() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.healed == nil {
		p.healed = make(chan struct{})
	}
}

func (p *path) heal() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.healed != nil {
		close(p.healed)
		p.healed = nil
	}
}

// outage returns nil, or if the path is cut, a channel that closes on heal.
func (p *path) outage() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.healed
}

// awaitOpen waits out any cut, and reports whether ctx is still live.
func (p *path) awaitOpen(ctx context.Context) bool {
	for healed := p.outage(); healed != nil; healed = p.outage() {
		select {
		case <-healed:
		case <-ctx.Done():
			return false
		}
	}
	return ctx.Err() == nil
}
