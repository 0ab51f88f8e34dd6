package metaclient

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// reconsider acts on whatever has changed in the servers' availability.
func (d *dispatcher) reconsider(now time.Time) {
	d.retireRefusing(now)
	primary := d.servers.primary()
	if primary != nil && primary.availability.Sites != 0 {
		sites, epoch := primary.availability.Sites, primary.availability.Epoch
		if oldSites, oldEpoch := d.sites.Swap(sites), d.epoch.Swap(epoch); (oldSites != sites || oldEpoch != epoch) && d.onPrimary != nil {
			d.onPrimary()
		}
		d.inlineLimit.Store(primary.availability.InlineLimit)
		d.middlingLimit.Store(primary.availability.MiddlingLimit)
		d.inlineBurst.Store(primary.availability.InlineBurst)
	}
	d.servers.noteOutages(now)
	if d.servers.needsPathFinder() != nil {
		d.wakeWatcher()
	}
	d.advanceChanges(now)
	d.advanceQueries(now)
}

// A watcher is the goroutine that acts on the passing of time.
type watcher struct{ d *dispatcher }

// watch notices silence and ends waits. With nothing in flight it wakes only
// to ping the primary.
func (w watcher) watch(ctx context.Context) {
	timer := time.NewTimer(tick)
	defer timer.Stop()
	var swept time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-w.d.wake:
		case <-timer.C:
		}
		now := time.Now()
		w.d.mu.Lock()
		w.listen(now)
		w.announceDetour(ctx, now)
		w.leaveHungDisks(now)
		if len(w.d.changes.pending) > 0 {
			w.d.leases.renew()
		}
		if now.Sub(swept) >= time.Second {
			swept = now
			w.expireQueries(now)
			w.expireChanges(now)
		}
		w.d.reconsider(now)
		if l := w.d.servers.needsPathFinder(); l != nil {
			l.hasFinder = true
			w.d.workers.Go(func() { pathFinder{w.d, l}.run(ctx) })
		}
		pause := w.pause(now)
		w.d.watcherIdle = pause > tick
		w.d.mu.Unlock()
		timer.Reset(pause)
	}
}

// listen pings the servers that should have spoken, and suspects those that
// have not answered.
func (w watcher) listen(now time.Time) {
	w.runDeferredProbe(now)
	for _, l := range w.d.servers.conns {
		if now.Sub(w.d.worked) < workLasts {
			l.declareAtWork(now)
		}
		l.renewEcho(now)
		switch {
		case l.state == suspect:
		case !l.asked.IsZero():
			if !now.Before(l.suspectDue()) {
				w.d.log.Info("a metadata server is silent", "server", l.name)
				l.state = suspect
				w.takeBackQueries(l)
				w.d.probeAll(now)
			}
		case !l.probationEnds.IsZero() && !now.Before(l.probationEnds):
			l.probe(now)
		case len(l.calls) > 0 && !now.Before(l.pingDue()):
			// If this one is gone, the next choice should not cost another second.
			for _, other := range w.d.servers.conns {
				if now.Sub(other.heard) >= pingAfter {
					other.probe(now)
				}
			}
		case l.role() == wire.Availability_PRIMARY && !now.Before(l.idlePingDue()):
			l.probe(now)
		}
	}
}

// pause returns how long the watcher may sleep.
func (w watcher) pause(now time.Time) time.Duration {
	if len(w.d.queries.unsent) > 0 || len(w.d.changes.pending) > 0 {
		return tick
	}
	pause := idlePing
	if !w.d.probeDue.IsZero() {
		pause = min(pause, w.d.probeDue.Sub(now))
	}
	for _, l := range w.d.servers.conns {
		switch {
		case len(l.calls) > 0:
			return tick
		case l.state == suspect:
		case l.live() && !l.probationEnds.IsZero():
			return tick
		case !l.asked.IsZero():
			pause = min(pause, l.suspectDue().Sub(now))
		case l.role() == wire.Availability_PRIMARY:
			pause = min(pause, l.idlePingDue().Sub(now))
		}
	}
	return max(pause, tick)
}

// wakeWatcher makes sure that the watcher is ticking.
func (d *dispatcher) wakeWatcher() {
	if d.watcherIdle {
		d.watcherIdle = false
		d.wake.Notify()
	}
}

// idle reports whether the client can take its time to find a new primary. That would let a range lease lapse.
func (d *dispatcher) idle(now time.Time) bool {
	return now.Sub(d.worked) > workLasts && len(d.changes.pending) == 0 && d.leases.ranges.isEmpty()
}

// work notes that a call has begun.
func (d *dispatcher) work(c *Call) {
	if c.req.GetKeepAlive() == nil {
		d.worked = c.started
	}
}

// probeAll finds out which servers remain, since faults seldom come alone. An idle
// client takes its time: all have seen the same fault, and the servers are dealing with it.
func (d *dispatcher) probeAll(now time.Time) {
	defer d.wakeWatcher()
	if !d.idle(now) {
		for _, l := range d.servers.conns {
			l.probe(now)
		}
		return
	}
	d.probeWanted = now
	if d.probeDue.IsZero() {
		d.probeDue = now.Add(idleDelay + rand.N(idleDelay))
	}
}

// runDeferredProbe pings the servers that have not spoken since probeAll put that off.
func (w watcher) runDeferredProbe(now time.Time) {
	if w.d.probeDue.IsZero() || now.Before(w.d.probeDue) && w.d.idle(now) {
		return
	}
	w.d.probeDue = time.Time{}
	for _, l := range w.d.servers.conns {
		if l.heard.Before(w.d.probeWanted) {
			l.probe(now)
		}
	}
}
