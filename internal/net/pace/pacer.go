package pace

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// aheadQuanta is the most that a flow asks for before it needs it. That hides the
	// time to the coordinator, and keeps the flow's place in the queue.
	aheadQuanta = 4
	// overdraft is how far a user's small requests may run ahead of their permits, so
	// that one who sends little never waits.
	overdraft = 64 << 10
	// idleBeats is how long an unused flow is remembered.
	idleBeats = 20
)

// A Pacer is a sender's way to its site's coordinator. It is safe for concurrent
// use. A nil Pacer never waits.
type Pacer struct {
	dialer  *transport.Dialer
	log     *slog.Logger
	changed wait.Notifier // there are asks to send
	opened  wait.Notifier // there is a new account
	quantum atomic.Int64

	mu       sync.Mutex
	alone    bool // no coordinator answers
	accounts map[Flow]*account
	byID     map[uint64]*account
	lastID   uint64
	asks     []*wire.Ask
}

// An account is a flow's standing with the coordinator.
type account struct {
	Flow
	id      uint64
	credit  int64 // permitted and not yet used
	asked   int64 // and not yet permitted
	needed  int64 // by the waiters
	used    int64
	waiters []*waiter
	idle    int // beats
}

type waiter struct {
	bytes int64
	ready chan struct{}
}

// Start returns a server's pacer, and a function that stops it. After that nothing waits.
func Start(d *transport.Dialer, log *slog.Logger) (p *Pacer, stop func()) {
	if !d.Grid.Tuning.Pace {
		return nil, func() {}
	}
	p = &Pacer{dialer: d, log: log, changed: wait.NewNotifier(), opened: wait.NewNotifier(), accounts: map[Flow]*account{}, byID: map[uint64]*account{}}
	p.quantum.Store(minQuantum)
	ctx, cancel := context.WithCancel(context.Background())
	var task sync.WaitGroup
	task.Go(func() { p.run(ctx) })
	return p, func() { cancel(); task.Wait() }
}

// Piece returns the most that should be sent at once, if the bytes can be divided.
// More would hold up the journal.
func (p *Pacer) Piece() int {
	if p == nil {
		return maxQuantum
	}
	return int(p.quantum.Load())
}

// Wait returns when the bytes may be sent, or with ctx's error. It has no time limit.
func (p *Pacer) Wait(ctx context.Context, f Flow, bytes int) error {
	if p == nil {
		return nil
	}
	a, w := p.join(f, int64(bytes))
	if w == nil {
		return nil
	}
	select {
	case <-w.ready:
		return nil
	case <-ctx.Done():
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if i := slices.Index(a.waiters, w); i >= 0 {
		a.waiters, a.needed = slices.Delete(a.waiters, i, i+1), a.needed-w.bytes
		a.release()
	}
	return ctx.Err()
}

// join returns no waiter if the bytes may go at once.
func (p *Pacer) join(f Flow, bytes int64) (a *account, w *waiter) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.alone {
		return nil, nil
	}
	a = p.accounts[f]
	if a == nil {
		p.lastID++
		a = &account{Flow: f, id: p.lastID}
		p.accounts[f], p.byID[a.id] = a, a
		p.opened.Notify()
	}
	a.idle = 0
	if len(a.waiters) == 0 && a.affords(bytes) {
		a.credit, a.used = a.credit-bytes, a.used+bytes
	} else {
		w = &waiter{bytes, make(chan struct{})}
		a.waiters, a.needed = append(a.waiters, w), a.needed+bytes
	}
	p.askLocked(a)
	return a, w
}

func (a *account) affords(bytes int64) bool {
	return a.credit >= bytes || a.Class == Small && a.credit+overdraft >= bytes
}

// release lets the waiters go, in order, as far as the credit allows.
func (a *account) release() {
	for len(a.waiters) > 0 && a.affords(a.waiters[0].bytes) {
		w := a.waiters[0]
		a.waiters[0], a.waiters = nil, a.waiters[1:]
		a.credit, a.needed, a.used = a.credit-w.bytes, a.needed-w.bytes, a.used+w.bytes
		close(w.ready)
	}
}

// askLocked asks for what the flow needs, and for more if it has been busy.
func (p *Pacer) askLocked(a *account) {
	quantum := p.quantum.Load()
	ahead, short := min(aheadQuanta*quantum, a.used), a.needed-a.credit-a.asked
	if short <= 0 && short+ahead < min(quantum, ahead/2+1) {
		return
	}
	ask := &wire.Ask{Flow: a.id, Class: uint32(a.Class), User: a.User, Turn: a.Turn, Bytes: uint64(short + ahead)}
	if len(a.waiters) > 0 {
		ask.Unit = uint64(a.waiters[0].bytes)
	}
	a.asked += short + ahead
	p.asks = append(p.asks, ask)
	p.changed.Notify()
}

// End gives up what a flow has asked for and no longer needs.
func (p *Pacer) End(f Flow) {
	if p == nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if a := p.accounts[f]; a != nil && len(a.waiters) == 0 {
		p.endLocked(a)
	}
}

func (p *Pacer) endLocked(a *account) {
	delete(p.accounts, a.Flow)
	delete(p.byID, a.id)
	if a.asked > 0 {
		p.asks = append(p.asks, &wire.Ask{Flow: a.id, End: true})
		p.changed.Notify()
	}
}

func (p *Pacer) permit(batch *wire.Permits) {
	p.quantum.Store(int64(min(max(batch.Quantum, minQuantum), maxQuantum)))
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, permit := range batch.Permits {
		if a := p.byID[permit.Flow]; a != nil {
			bytes := int64(min(permit.Bytes, uint64(a.asked)))
			a.credit, a.asked = a.credit+bytes, a.asked-bytes
			a.release()
		}
	}
}

// age forgets idle flows, and reports whether any is waiting for the coordinator.
func (p *Pacer) age() (waiting bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, a := range p.accounts {
		a.idle++
		if a.idle > idleBeats && len(a.waiters) == 0 {
			p.endLocked(a)
		} else if a.asked > 0 {
			waiting = true
		}
	}
	return waiting
}

// begin asks a new coordinator for all that is still needed.
func (p *Pacer) begin() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.alone, p.asks = false, nil
	for _, a := range p.accounts {
		a.asked = 0
		p.askLocked(a)
	}
}

// goAlone lets everything go unpaced, until the next begin.
func (p *Pacer) goAlone() {
	p.quantum.Store(maxQuantum)
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, a := range p.accounts {
		a.credit = a.needed
		a.release()
	}
	clear(p.accounts)
	clear(p.byID)
	p.alone, p.asks = true, nil
}

func (p *Pacer) takeAsks() (asks []*wire.Ask) {
	p.mu.Lock()
	defer p.mu.Unlock()
	asks, p.asks = p.asks, nil
	return asks
}
