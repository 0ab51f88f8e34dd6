package metaclient

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// outage tracks how long no server has offered some service.
type outage struct {
	limit     time.Duration // for how long callers wait for a failover
	hindsight time.Duration // the most of it that can pass unnoticed
	announced bool          // a server says that it has stopped only a lease after the fault
	last      *line         // the server that offered it most recently
	since     time.Time     // zero while one does
	noticed   time.Time     // when since was set
}

// note records which server offers the service now, if any.
func (o *outage) note(l *line, now time.Time) {
	switch {
	case l != nil:
		o.last, o.since = l, time.Time{}
	case o.since.IsZero() && o.announced && o.last.live():
		o.since, o.noticed = now.Add(-o.hindsight), now
	case o.since.IsZero():
		// An idle client, or one that was itself suspended, may have heard from the
		// server long before the fault. It still gives the failover most of the limit.
		o.since, o.noticed = later(o.last.heard, now.Add(-o.hindsight)), now
	}
}

// overdue reports whether the outage has outlasted any failover.
func (o *outage) overdue(now time.Time) bool {
	return !o.since.IsZero() && now.Sub(o.since) >= o.limit
}

// stranded reports whether the outage has outlasted most failovers, but callers still wait.
func (o *outage) stranded(now time.Time) bool {
	return !o.since.IsZero() && now.Sub(o.since) >= strandedAfter && !o.overdue(now)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// reconsider acts on whatever has changed in the servers' standing.
func (r *Router) reconsider(now time.Time) {
	r.retireRefusing(now)
	primary := r.primary()
	if primary != nil && primary.standing.Sites != 0 {
		r.sites.Store(primary.standing.Sites)
		r.inlineLimit.Store(primary.standing.InlineLimit)
	}
	r.writable.note(r.writablePrimary(), now)
	r.current.note(r.choose(func(l *line) bool { return l.role() >= wire.Standing_FOLLOWER }), now)
	r.readable.note(r.choose(func(l *line) bool { return l.role() >= wire.Standing_STALE }), now)
	best := r.bestStale()
	r.newest.note(r.choose(func(l *line) bool { return l.role() >= wire.Standing_FOLLOWER || l == best && !l.standing.Lagging }), now)
	r.advanceChanges(now)
	r.advanceQueries(now)
}

// primary returns the answering primary with the highest epoch, or nil.
func (r *Router) primary() (best *line) {
	for _, l := range r.lines {
		if l.role() == wire.Standing_PRIMARY && (best == nil || l.standing.Epoch > best.standing.Epoch) {
			best = l
		}
	}
	return best
}

func (r *Router) writablePrimary() *line {
	if l := r.primary(); l != nil && l.takesChanges() {
		return l
	}
	return nil
}

// watch notices silence and ends waits. With nothing in flight it wakes only
// to ping the primary.
func (r *Router) watch(ctx context.Context) {
	timer := time.NewTimer(tick)
	defer timer.Stop()
	var swept time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.wake:
		case <-timer.C:
		}
		now := time.Now()
		r.mu.Lock()
		r.listen(now)
		if len(r.changes.pending) > 0 {
			r.cache.Renew(leaseclock.Now())
		}
		if now.Sub(swept) >= time.Second {
			swept = now
			r.expireQueries(now)
			r.expireChanges(now)
		}
		r.reconsider(now)
		pause := r.pause(now)
		r.dozing = pause > tick
		r.mu.Unlock()
		timer.Reset(pause)
	}
}

// listen pings the servers that should have spoken, and suspects those that
// have not answered.
func (r *Router) listen(now time.Time) {
	r.resolveDoubt(now)
	for _, l := range r.lines {
		if now.Sub(r.worked) < workLasts {
			l.declare(now)
		}
		l.renewEcho(now)
		switch {
		case l.suspect:
		case !l.asked.IsZero():
			if now.Sub(l.asked) >= suspectAfter {
				r.log.Info("a metadata server is silent", "server", l.name)
				l.suspect = true
				r.takeBackQueries(l)
				r.probeAll(now)
			}
		case !l.provenAt.IsZero() && !now.Before(l.provenAt):
			l.probe(now)
		case len(l.calls) > 0 && now.Sub(later(l.heard, l.busySince)) >= pingAfter:
			// If this one is gone, the next choice should not cost another second.
			for _, other := range r.lines {
				if now.Sub(other.heard) >= pingAfter {
					other.probe(now)
				}
			}
		case l.role() == wire.Standing_PRIMARY && !now.Before(l.idlePingDue()):
			l.probe(now)
		}
	}
}

func (l *line) idlePingDue() time.Time { return wait.Floor(l.heard.Add(idlePing)) }

// pause returns how long the watcher may sleep.
func (r *Router) pause(now time.Time) time.Duration {
	if len(r.queries.unsent) > 0 || len(r.changes.pending) > 0 {
		return tick
	}
	pause := idlePing
	if !r.doubtDue.IsZero() {
		pause = min(pause, r.doubtDue.Sub(now))
	}
	for _, l := range r.lines {
		switch {
		case len(l.calls) > 0:
			return tick
		case l.suspect:
		case l.live() && !l.provenAt.IsZero():
			return tick
		case !l.asked.IsZero():
			pause = min(pause, l.asked.Add(suspectAfter).Sub(now))
		case l.role() == wire.Standing_PRIMARY:
			pause = min(pause, l.idlePingDue().Sub(now))
		}
	}
	return max(pause, tick)
}

// rouse makes sure that the watcher is ticking.
func (r *Router) rouse() {
	if r.dozing {
		r.dozing = false
		r.wake.Notify()
	}
}

// describeServers says what each server is doing, for an error message.
func (r *Router) describeServers() string {
	states := make([]string, len(r.lines))
	for i, l := range r.lines {
		var state string
		switch {
		case errors.Is(l.err, transport.ErrIncompatible):
			state = "runs an incompatible build"
		case l.err != nil:
			state = "is out of reach"
		case !l.live():
			state = "does not answer"
		case l.standing.Writable:
			state = "has only just come within reach"
		case l.role() == wire.Standing_PRIMARY:
			state = "has too few servers in sync"
		case l.role() == wire.Standing_NONE:
			state = "is being restored"
		default:
			state = "does not hold the lease"
		}
		states[i] = fmt.Sprintf("%s %s", l.name, state)
	}
	return strings.Join(states, ", ")
}
