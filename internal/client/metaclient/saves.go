package metaclient

import (
	"context"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var errTooFewStores = wire.Errorf(wire.ReadOnly, "too few stores are running to make a save safe; see `twinfs status`")

// AwaitWritable is Writable for an open, which may go on to truncate a file that no save could then fill, or for an upload that has failed.
// So it first waits for as long as the primary is waiting for stores, which is 15 s at most.
// Writable ignores the stores: a file that is open may have been truncated, so its saves are worth trying.
func (r *Router) AwaitWritable(ctx context.Context) error {
	for !r.dispatcher.servers.allWell.Load() {
		var held, refused bool
		r.dispatcher.withServers(func(s *serverSet) {
			held, refused = s.saves() == wire.Availability_HELD || s.meetingPrimary(), s.saves() == wire.Availability_REFUSED
		})
		if refused {
			return errTooFewStores
		}
		if !held {
			return r.Writable()
		}
		if !wait.Sleep(ctx, tick/10) {
			return wire.Errorf(wire.KindOf(ctx.Err()), "stopped waiting for stores: %v", ctx.Err())
		}
	}
	return nil
}

// restartPatience is as long as an upload waits for a store.
const restartPatience = 15 * time.Second

// AwaitRefillable is AwaitWritable for a truncation of a file that is open. Its job is under way, so it waits as long as a save would.
func (r *Router) AwaitRefillable(ctx context.Context) error {
	for began := time.Now(); ; {
		err := r.AwaitWritable(ctx)
		if err != errTooFewStores || time.Since(began) >= restartPatience || !wait.Sleep(ctx, tick) { //nolint:errorlint // errors.Is would match any of its kind
			return err
		}
	}
}

// HasRoom fails with wire.NoSpace while the primary refuses every save, for want of room on a metadata server's disk.
func (r *Router) HasRoom() (err error) {
	r.dispatcher.withServers(func(s *serverSet) {
		if l := s.primary(); l != nil && l.availability.Full {
			err = wire.Errorf(wire.NoSpace, "a metadata server's disk is nearly full")
		}
	})
	return err
}

func (s *serverSet) saves() wire.Availability_Saves {
	if l := s.primary(); l != nil {
		return l.availability.Saves
	}
	return wire.Availability_TAKEN
}

// meetingPrimary reports whether a new client has so far heard only followers.
func (s *serverSet) meetingPrimary() bool {
	return s.primary() == nil && time.Since(s.started) < suspectAfter &&
		slices.ContainsFunc(s.conns, func(l *conn) bool { return l.state == connecting })
}

// greetingTime allows for the two round trips to a far server's first word.
const greetingTime = 2 * time.Second

// noteMarooned spares a new client the wait for a failover, if the only servers in reach have long been cut off.
// One that has shaken hands is in reach, however long it takes to say more.
func (s *serverSet) noteMarooned(now time.Time) {
	if s.writable.last != nil || now.Sub(s.started) < suspectAfter {
		return
	}
	hopeful := func(l *conn) bool {
		if l.live() {
			return !l.availability.GetMarooned()
		}
		return !l.silent() || l.pulse.Greeted() || l.pulse.Accepted() && now.Sub(s.started) < greetingTime
	}
	if slices.ContainsFunc(s.conns, (*conn).live) && !slices.ContainsFunc(s.conns, hopeful) {
		s.writable.since = s.started.Add(-readOnlyAfter)
	}
}
