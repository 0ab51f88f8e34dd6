package transport

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
)

// An idleSweeper makes a regular visit to many connections. A goroutine and a timer for
// each cost far more than the visits do. It has no goroutine between its rounds, and
// no timer while there is nobody to visit.
type idleSweeper struct {
	every time.Duration

	mu     sync.Mutex // never held during a visit
	visits map[*conn]func()
	route  []func() // the visits as a list, or nil if they have changed
	active bool     // a round is due, or under way
}

// add has visit called in each round until remove, and perhaps once more.
func (p *idleSweeper) add(c *conn, visit func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.visits == nil {
		p.visits = map[*conn]func(){}
	}
	p.visits[c], p.route = visit, nil
	if !p.active {
		p.schedule()
	}
}

func (p *idleSweeper) remove(c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.visits[c] != nil {
		delete(p.visits, c)
		p.route = nil
	}
}

func (p *idleSweeper) schedule() {
	p.active = len(p.visits) > 0
	if p.active {
		time.AfterFunc(wait.Lull(p.every), p.round)
	}
}

func (p *idleSweeper) round() {
	p.mu.Lock()
	if p.route == nil {
		p.route = slices.Collect(maps.Values(p.visits))
	}
	route := p.route
	p.mu.Unlock()
	for _, visit := range route {
		visit()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.schedule()
}
