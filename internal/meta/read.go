package meta

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (r *readers) answerRead(c call) {
	before := r.driver.availability.Load()
	began := r.now()
	if !before.Current(began) {
		r.answerStale(c, before)
		return
	}

	// All of the journal may be committed, for all that this server knows. That goes for the
	// primary too, since the far site finds out first. So it waits to hear.
	env := r.env(c, before)
	env.Committed.Epoch, env.Committed.Seq = before.Epoch, r.database.Committed()
	view := r.database.View(metadb.Latest)
	reply := r.rules.Read(view, env, c.Request)
	r.cold.observe(r.now() - began)
	if err := view.Close(); err != nil {
		r.rules.Log.Error("a read failed", "error", err)
		c.refuse(wire.WrongServer)
		return
	}
	switch {
	case !r.driver.stillCurrent(before):
		c.refuse(wire.WrongServer)
	case view.Needs() == 0:
		c.answer(reply)
	case c.GetListStores() != nil && reply.Failure == nil:
		r.tasks.Go(func() { answerStoreList(c, view, reply) })
	case r.stall.lasted(env.Committed.Seq, began) > stalledAfter:
		c.refuse(errStalled)
	default:
		r.tasks.Go(func() {
			ctx, cancel := context.WithTimeout(c.from.Ctx, membership.Lease+time.Second)
			defer cancel()
			if view.Wait(ctx) != nil {
				c.refuse(wire.WrongServer)
				return
			}
			reply.Narrow(before.Listed, r.driver.availability.Load().Listed)
			c.answer(reply)
		})
	}
}

// storeListWait is less than a client waits at a server whose disk has long hung.
const storeListWait = 500 * time.Millisecond

// answerStoreList flags a list whose records are slow to be committed. Stores' heartbeats change it all the
// time, and no file can be read without it, so it would be the first thing to wait when commits stand still.
func answerStoreList(c call, view *metadb.View, reply *wire.Reply) {
	ctx, cancel := context.WithTimeout(c.from.Ctx, storeListWait)
	defer cancel()
	err := view.Wait(ctx)
	if err != nil && ctx.Err() == nil {
		c.refuse(wire.WrongServer)
		return
	}
	reply.Stale = err != nil
	c.answer(reply)
}

// stalledAfter is longer than it takes to drop a server whose disk hangs, and for the primary to
// stop taking changes if it cannot.
const stalledAfter = 20 * time.Second

var errStalled = wire.Errorf(wire.Unreachable, "the answer depends on a change that cannot be committed, since too many disks hang")

// A commitStall times how long reads have been waiting for one record. Without it each would
// be sent from server to server for its whole minute.
type commitStall struct {
	mu        sync.Mutex
	committed uint64
	since     time.Duration
}

// lasted is told of each read that must wait, and of the last record that is committed.
func (s *commitStall) lasted(committed uint64, now time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if committed != s.committed || s.since == 0 {
		s.committed, s.since = committed, now
	}
	return now - s.since
}

// answerStale shows the whole journal, committed or not, or it would hide the last
// files that were saved.
func (r *readers) answerStale(c call, st *availability) {
	if !c.AllowStale || st.Role == wire.Availability_NONE {
		c.refuse(wire.WrongServer)
		return
	}
	began := r.now()
	var reply *wire.Reply
	view := r.database.View(metadb.Latest)
	err := r.database.Checkpoints.Read(func(older []kv.Reader) {
		reply = r.rules.ReadStale(append([]kv.Reader{view}, older...), r.env(c, st), c.Request)
	})
	r.cold.observe(r.now() - began)
	if err := errors.Join(err, view.Close()); err != nil {
		r.rules.Log.Error("a read failed", "error", err)
		c.refuse(wire.WrongServer)
		return
	}
	if c.GetListStores() == nil {
		r.driver.flagged.Store(true)
	}
	c.answer(reply)
}

func (r *readers) env(c call, st *availability) namespace.Env {
	return r.rules.Env(c.from.Peer, st.Listed, r.driver.Availability().Parted)
}
