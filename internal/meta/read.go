package meta

import (
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/cluster/gridclock"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (s *server) answerRead(c call) {
	before := s.standing.Load()
	began := s.holder.Now()
	if !before.Current(began) {
		s.answerStale(c, before)
		return
	}

	// All of the journal may be committed, for all that this server knows. That goes for the
	// primary too, since the far site finds out first. So it waits to hear.
	env := s.env(c.from.peer, before.Listed)
	env.Committed.Epoch, env.Committed.Seq = before.Epoch, s.database.Committed()
	view := s.database.View(metadb.Latest)
	reply := s.runRead(view, env, c.Request)
	s.readsCold.observe(s.holder.Now() - began)
	if err := view.Close(); err != nil {
		s.log.Error("a read failed", "error", err)
		c.refuse(wire.WrongServer)
		return
	}
	switch {
	case !s.stillCurrent(before):
		c.refuse(wire.WrongServer)
	case view.Needs() == 0:
		c.answer(reply)
	default:
		s.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(c.from.ctx, membership.Lease+time.Second)
			defer cancel()
			if view.Wait(ctx) != nil {
				c.refuse(wire.WrongServer)
				return
			}
			reply.Narrow(before.Listed, s.standing.Load().Listed)
			c.answer(reply)
		})
	}
}

// answerStale shows the whole journal, committed or not, or it would hide the last
// files that were saved.
func (s *server) answerStale(c call, st *standing) {
	if !c.AllowStale || st.Role == wire.Standing_NONE {
		c.refuse(wire.WrongServer)
		return
	}
	began := s.holder.Now()
	var reply *wire.Reply
	view := s.database.View(metadb.Latest)
	err := s.database.ReadCheckpoints(func(older []kv.Reader) {
		reply = s.runStaleRead(append([]kv.Reader{view}, older...), s.env(c.from.peer, st.Listed), c.Request)
	})
	s.readsCold.observe(s.holder.Now() - began)
	if err := errors.Join(err, view.Close()); err != nil {
		s.log.Error("a read failed", "error", err)
		c.refuse(wire.WrongServer)
		return
	}
	c.answer(reply)
}

// stillCurrent reports whether the lease under which a read began covers it yet.
// The time is read first, so a pause between the two can only refuse.
func (s *server) stillCurrent(before *standing) bool {
	now, after := s.holder.Now(), s.standing.Load()
	return after.edition == before.edition && after.Current(now)
}

func (s *server) env(peer auth.Identity, sites wire.Sites) namespace.Env {
	env := catalog.Env{Now: s.wall().UnixNano(), Sites: sites, Parted: s.standing.Load().Parted, Seal: s.holder.Dialer.Cred.Seal()}
	steady := s.steadyTime()
	return namespace.Env{Env: env, Peer: peer, GrantClock: steady.Clock, GrantSkew: steady.Now - env.Now, Lister: s}
}

// ListStores implements namespace.Lister.
func (s *server) ListStores(r kv.Reader, req *wire.ListStores, reply *wire.Reply) error {
	return s.editions.Answer(r, s.holder.Now(), req.GetHave(), reply)
}

// steadyTime reads the clock by which this server's grants and short-lived certificates end. It never
// steps, and each primary passes it on to the followers and the stores.
func (s *server) steadyTime() gridclock.Reading { return s.clocks.Own(s.wall) }

// Today implements sessions.Primary.
func (s *server) Today() int64 { return min(s.wall().UnixNano(), s.steadyTime().Now) }

// AgreedToday implements sessions.Primary.
func (s *server) AgreedToday(ctx context.Context) int64 { return s.clocks.Earliest(ctx, s.Today()) }
