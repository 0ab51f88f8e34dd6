package pace

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// burst is how much unused time is made up for. Timers are about this coarse.
	burst = 2 * time.Millisecond
	// blindRate holds while the delay cannot be measured, so that nothing waits.
	blindRate = 1e12

	maxClaims = 1 << 16 // for one sender
	maxWanted = 1 << 30 // for one claim
)

// A Coordinator hands out one site's direction of the link to the senders that ask
// it, and answers the other site's probes. It implements wire.PacingServer.
type Coordinator struct {
	dialer *transport.Dialer
	site   int
	log    *slog.Logger
	born   time.Time
	asked  wait.Notifier // a claim has joined the queue, or the window has opened
	woken  wait.Notifier // likewise, after a quiet spell

	mu       sync.Mutex
	queue    *queue
	governor governor
	window   window
	blind    bool
	ceiling  float64
	tokens   float64 // bytes; below zero after a large permit
	filled   time.Duration
	lastAsk  time.Duration
	demand   demand // since the governor last adjusted
	senders  map[*sender]bool
	tally    tally
}

// A sender is one Pacer's stream. Coordinator.mu guards it.
type sender struct {
	claims  map[uint64]*claim // those in the queue
	permits []*wire.Permit
	ready   wait.Notifier
	dozing  bool // its replier has no timer running
}

// NewCoordinator returns a coordinator for the dialer's site. It must be run.
func NewCoordinator(d *transport.Dialer, log *slog.Logger) *Coordinator {
	site, _ := d.Grid.SiteIndex(d.Site)
	return &Coordinator{
		dialer: d, site: site, log: log, born: time.Now(), asked: wait.NewNotifier(), woken: wait.NewNotifier(),
		queue: newQueue(), governor: newGovernor(), senders: map[*sender]bool{}, lastAsk: -time.Hour,
	}
}

func (c *Coordinator) now() time.Duration { return time.Since(c.born) }

// Run works until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	var prober sync.WaitGroup
	defer prober.Wait()
	prober.Go(func() { c.probe(ctx) })
	prober.Go(func() { c.probeRate(ctx) })
	timer, periods := time.NewTimer(0), time.NewTicker(tallyPeriod)
	defer timer.Stop()
	defer periods.Stop()
	for {
		select {
		case <-c.asked:
		case <-timer.C:
		case <-periods.C:
			c.sumUp()
		case <-ctx.Done():
			return
		}
		if next := c.handOut(); next > 0 {
			timer.Reset(next)
		}
	}
}

func (c *Coordinator) rateLocked() float64 {
	rate := c.governor.rate
	if c.blind {
		rate = blindRate
	}
	if c.ceiling > 0 {
		return min(rate, c.ceiling)
	}
	return rate
}

func (c *Coordinator) quantumLocked() int64 {
	return min(max(int64(c.rateLocked()/1000), minQuantum), maxQuantum)
}

// handOut gives what permits it can, and returns how long it is until the next is
// due, or zero if none is wanted.
func (c *Coordinator) handOut() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, rate, quantum := c.now(), c.rateLocked(), c.quantumLocked()
	earned := max(now-max(c.filled, c.governor.drainUntil), 0)
	c.tally.pass(now - c.filled)
	c.tokens, c.filled = min(c.tokens+rate*earned.Seconds(), rate*(burst+c.governor.starved()).Seconds()), now
	c.queue.large.bounded = now < c.governor.waryUntil && !c.blind
	c.queue.weigh(rate)
	for c.tokens > 0 && c.queue.root.wants(c.window.room(now)) {
		claim, bytes := c.queue.take(quantum, c.window.room(now))
		c.tokens -= float64(bytes)
		c.demand.bytes += bytes
		if claim.Class == Repair {
			c.demand.repair += bytes
		}
		if c.queue.bounds(claim.Class) {
			c.window.add(now, bytes)
		}
		c.tally.add(claim.Flow, bytes)
		s := claim.from
		s.permits = append(s.permits, &wire.Permit{Flow: claim.id, Bytes: uint64(bytes)})
		if claim.wanted == 0 {
			delete(s.claims, claim.id)
		}
		s.ready.Notify()
	}
	c.tally.waiting = !c.queue.empty()
	if !c.tally.waiting {
		return 0
	}
	if c.tokens > 0 {
		return beat // only the window holds the rest back, and the next echo will look again
	}
	c.demand.limited = c.demand.limited || rate == c.governor.rate
	return min(time.Duration(-c.tokens/rate*float64(time.Second))+100*time.Microsecond, beat)
}

func onlyServers(ctx context.Context) error {
	if peer := transport.Peer(ctx); peer.Role != auth.RoleMeta && peer.Role != auth.RoleStore {
		return transport.Error(wire.Errorf(wire.Unauthorized, "%s has no say in the use of the link", peer.Holder()))
	}
	return nil
}

// Pace implements wire.PacingServer.
func (c *Coordinator) Pace(stream wire.Pacing_PaceServer) error {
	if err := onlyServers(stream.Context()); err != nil {
		return err
	}
	s := &sender{claims: map[uint64]*claim{}, ready: wait.NewNotifier()}
	c.mu.Lock()
	c.senders[s] = true
	c.mu.Unlock()
	ctx, hangUp := context.WithCancel(stream.Context())
	var replier sync.WaitGroup
	defer replier.Wait()
	defer hangUp()
	defer c.dismiss(s)
	replier.Go(func() { c.reply(ctx, s, stream) })
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		if err := c.note(s, batch.Asks); err != nil {
			return transport.Error(err)
		}
	}
}

func (c *Coordinator) note(s *sender, asks []*wire.Ask) error {
	defer c.asked.Notify()
	c.mu.Lock()
	defer c.mu.Unlock()
	now := c.now()
	if now-c.lastAsk > busyFor {
		c.woken.Notify()
	}
	c.lastAsk = now
	if s.dozing {
		s.dozing = false
		s.ready.Notify()
	}
	for _, ask := range asks {
		held := s.claims[ask.Flow]
		switch {
		case ask.End && held != nil:
			c.queue.remove(held)
			delete(s.claims, ask.Flow)
			continue
		case ask.End || ask.Bytes == 0:
			continue
		case held == nil && len(s.claims) >= maxClaims:
			return wire.Errorf(wire.OverLimit, "a sender may have %d flows waiting", maxClaims)
		case held == nil:
			held = &claim{Flow: Flow{min(Class(ask.Class), Repair), ask.User, ask.Turn}, id: ask.Flow, from: s}
			s.claims[ask.Flow] = held
		}
		held.wanted += int64(min(ask.Bytes, maxWanted))
		held.unit = int64(min(ask.Unit, maxQuantum))
		c.queue.add(held)
	}
	return nil
}

func (c *Coordinator) dismiss(s *sender) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, held := range s.claims {
		c.queue.remove(held)
	}
	delete(c.senders, s)
}

// reply leaves errors to the receiving side, which gets the reason.
func (c *Coordinator) reply(ctx context.Context, s *sender, stream wire.Pacing_PaceServer) {
	ticker := time.NewTicker(beat)
	defer ticker.Stop()
	for first, ticked, dozing := true, false, false; ; first = false {
		c.mu.Lock()
		batch, waiting := &wire.Permits{Permits: s.permits, Quantum: uint64(c.quantumLocked())}, len(s.claims) > 0
		// Of a thousand stores, most want nothing.
		woken := dozing
		dozing = ticked && !waiting
		s.permits, s.dozing, ticked = nil, dozing, false
		c.mu.Unlock()
		if dozing {
			ticker.Stop()
		} else if woken {
			ticker.Reset(wait.Coarse(beat))
		}
		if (first || waiting || len(batch.Permits) > 0) && stream.Send(batch) != nil {
			return
		}
		select {
		case <-s.ready:
		case <-ticker.C:
			ticked = true
			ticker.Reset(wait.Coarse(beat))
		case <-ctx.Done():
			return
		}
	}
}
