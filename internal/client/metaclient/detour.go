package metaclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A client that has lost its path to the primary reaches the primary through a follower,
// which forwards its connection. To the rest of the client, and to the primary, a move onto a detour
// or off it is a stream that ends and another that begins. See journal/229-a-way-round-a-cut-path.md.

const (
	// detourAfter runs from when the primary was found to be silent, which takes suspectAfter.
	detourAfter = 500 * time.Millisecond
	// machineDetourAfter is the silence that it takes while the primary's neighbour answers. By then the followers of a primary
	// that has died or hung have lost their leases, and name it no more.
	machineDetourAfter = 2 * time.Second
	// announceAfter is how long a ping goes unanswered before the primary is sent word through a follower.
	announceAfter = suspectAfter / 2
	// detourStep is the time between a pathFinder's looks, and detourPause that between its pings.
	detourStep, detourPause = 2 * tick, time.Second
	// detourLimit covers two connections, one inside the other.
	detourLimit = 2 * time.Second
	// healedAfter is how many pings in a row the direct path must answer. A move empties the cache, and paths flap as they heal.
	healedAfter = 3
)

// cutOffPrimary returns the silent server that a follower names as its primary, once the path to it is to blame.
// A primary that is merely dead or busy is spared a crowd of new connections.
func (s *serverSet) cutOffPrimary(now time.Time) *conn {
	l := s.silentPrimary()
	if l == nil || now.Sub(l.pulse.Crowded(transport.Running)) < noticeLasts {
		return nil
	}
	siteAnswers := slices.ContainsFunc(s.conns, func(other *conn) bool { return other.near == l.near && !other.silent() && other.detour == nil })
	silentFor := now.Sub(later(s.writable.noticed, s.started))
	if l.state == suspect {
		silentFor += suspectAfter
	}
	mayBeDead := silentFor < machineDetourAfter
	mayBeBusy := l.pulse.Accepted() && now.Sub(l.saidCrowded(transport.Running)) < noticeLasts
	if siteAnswers && (mayBeDead || mayBeBusy) {
		return nil
	}
	return l
}

// silentPrimary returns the silent server that a follower names, if no primary is in reach.
func (s *serverSet) silentPrimary() *conn {
	if s.primary() != nil {
		return nil
	}
	for _, l := range s.conns {
		if l.silent() && len(s.relaysTo(l)) > 0 {
			return l
		}
	}
	return nil
}

// relaysTo returns the followers to go through: the primary's neighbour, which spares the link, or else those at the other site.
func (s *serverSet) relaysTo(primary *conn) (followers []*conn) {
	for _, l := range s.conns {
		if l.follows(primary) && l.near == primary.near {
			return []*conn{l}
		} else if l.follows(primary) {
			followers = append(followers, l)
		}
	}
	return followers
}

func (l *conn) follows(primary *conn) bool {
	return l.detour == nil && l.role() == wire.Availability_FOLLOWER && l.availability.Primary == primary.name
}

// needsPathFinder returns the server, if any, for which one should be started.
func (s *serverSet) needsPathFinder() *conn {
	if l := s.silentPrimary(); l != nil && l.paths != nil && !l.hasFinder {
		return l
	}
	return nil
}

// announceDetour asks a primary that is falling silent, once, to keep the client's leases until a detour is open.
func (w watcher) announceDetour(ctx context.Context, now time.Time) {
	primary, session := w.d.servers.primary(), w.d.sessions.live()
	if primary == nil || session == nil || primary.asked.IsZero() || now.Sub(primary.asked) < announceAfter ||
		primary.announced.Equal(primary.asked) || primary.stretch > 0 || !w.d.answersAlone() {
		return
	}
	follower := w.d.servers.choose(func(l *conn) bool { return l.follows(primary) && l.asked.IsZero() })
	if follower == nil {
		return
	}
	primary.announced = primary.asked
	word := &wire.Request{Session: session.id, Op: &wire.Request_KeepAlive{KeepAlive: &wire.KeepAlive{PassOn: true, GoingRound: true}}}
	w.d.workers.Go(func() { _, _ = w.d.askServer(ctx, follower.name, word) }) // at worst the leases lapse
}

// A pathFinder is the goroutine that moves one server's stream onto a detour, and back.
type pathFinder struct {
	d *dispatcher
	l *conn
}

func (f pathFinder) run(ctx context.Context) {
	for turn := rand.N(2); wait.Sleep(ctx, detourStep); {
		relays, wanted := f.look(time.Now())
		if !wanted {
			return
		}
		if len(relays) > 0 {
			turn++
			f.goThrough(ctx, relays[turn%len(relays)])
		}
	}
}

// look returns the followers to go through, once it is time to. If no detour is wanted any more, the pathFinder must end.
func (f pathFinder) look(now time.Time) (relays []*conn, wanted bool) {
	f.d.mu.Lock()
	defer f.d.mu.Unlock()
	s := &f.d.servers
	if s.silentPrimary() != f.l {
		f.l.hasFinder = false
		return nil, false
	}
	waited := now.Sub(s.writable.noticed)
	if f.d.idle(now) && waited < idleDelay { // an idle crowd first waits to hear of a failover
		return nil, true
	}
	for _, l := range s.conns {
		if now.Sub(l.heard) >= suspectAfter {
			l.probe(now)
			f.d.wakeWatcher()
		}
	}
	if waited < detourAfter || s.cutOffPrimary(now) != f.l {
		return nil, true
	}
	return s.relaysTo(f.l), true
}

// goThrough tries one detour, and returns when that has failed or is no longer needed.
func (f pathFinder) goThrough(ctx context.Context, relay *conn) {
	way := f.l.paths.through(relay.name)
	defer way.close()
	if began := time.Now(); !answers(ctx, way, detourLimit) {
		wait.Sleep(ctx, detourPause/2-time.Since(began))
		return
	}
	if !f.enter(way) {
		return
	}
	f.d.log.Warn("the path to the primary is cut; going through a follower", "primary", f.l.name, "through", relay.name)
	if f.awaitHealing(ctx, way, relay) {
		f.d.log.Info("the path to a metadata server has healed", "server", f.l.name)
		f.leave(ctx)
	}
}

func answers(ctx context.Context, p path, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return p.ping(ctx) == nil
}

// enter moves the stream onto a detour that has answered, unless the direct path has too.
func (f pathFinder) enter(way path) bool {
	f.d.mu.Lock()
	defer f.d.mu.Unlock()
	if !f.l.silent() {
		return false
	}
	f.l.detour, f.l.state, f.l.asked = way, connecting, time.Time{}
	f.d.closeStream(f.l, nil)
	return true
}

// awaitHealing reports whether the direct path has come back before the detour has failed.
func (f pathFinder) awaitHealing(ctx context.Context, way path, relay *conn) bool {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	healed := make(chan struct{})
	f.d.workers.Go(func() {
		for run := 0; wait.Sleep(ctx, detourPause); {
			if run++; !answers(ctx, f.l.paths, suspectAfter) {
				run = 0
			}
			if run == healedAfter {
				close(healed)
				return
			}
		}
	})
	for ctx.Err() == nil && f.keep(way, relay) {
		select {
		case <-healed:
			return true
		case <-ctx.Done():
		case <-time.After(detourStep):
		}
	}
	return false
}

// keep reports whether the stream is still on a detour. It gives up a silent one, unless the relay still follows the primary, which is then only slow.
func (f pathFinder) keep(way path, relay *conn) bool {
	f.d.mu.Lock()
	defer f.d.mu.Unlock()
	if f.l.detour == way && f.l.state == suspect && !relay.follows(f.l) {
		f.l.detour = nil
		f.d.closeStream(f.l, nil)
	}
	return f.l.detour == way
}

// leave retires the stream as if it had refused a change: those in flight get their answers, and the lease is given back.
func (f pathFinder) leave(ctx context.Context) {
	f.d.mu.Lock()
	if f.l.detour != nil && f.l.out != nil {
		f.l.refused = time.Now()
	}
	f.l.detour = nil
	f.d.reconsider(time.Now())
	f.d.mu.Unlock()
	wait.Sleep(ctx, drainLimit+tick+2*surrenderTime)
}
