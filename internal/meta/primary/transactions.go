package primary

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/leases"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/rules"
	"github.com/twinfs/twinfs/internal/meta/sessions"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// transactions is how the primary's own work, which is that of sessions and repair, reaches the state.
type transactions struct {
	lease     writeLease
	database  *metadb.DB
	sequencer *sequencer
	rules     *rules.Runner
}

// View reads the committed state. It fails unless the lease held throughout.
func (t transactions) View(ctx context.Context, do func(kv.Reader) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	view := t.database.View(metadb.Committed)
	err := t.rules.Background(func() error { return do(view) })
	if err := view.Close(); err != nil {
		return err
	}
	if !t.lease.holds() {
		return wire.WrongServer
	}
	return err
}

// Update runs a transaction, and returns once it is committed. Even if ctx ends,
// it does not return while do may still be called. One that takes or ends a snapshot may wait for a recall, and is then run again.
func (t transactions) Update(ctx context.Context, do func(kv.Txn, catalog.Env) error) error {
	return t.update(ctx, func(tx kv.Txn, env namespace.Env) error { return do(tx, env.Env) })
}

// UpdateAhead is Update for a transaction that may be run more than once. Its first run is on the caller's goroutine.
func (t transactions) UpdateAhead(ctx context.Context, do func(kv.Txn, catalog.Env) error) error {
	var ahead runAhead
	succeeds := func(tx kv.Txn, env namespace.Env) bool { return do(tx, env.Env) == nil }
	view := t.database.View(metadb.Latest)
	bug := t.rules.Background(func() error {
		ahead = t.sequencer.runAhead(view, auth.Identity{}, nil, succeeds)
		return nil
	})
	if view.Close() != nil || bug != nil {
		return t.Update(ctx, do)
	}
	return t.update(ctx, func(tx kv.Txn, env namespace.Env) error {
		writes := t.sequencer.settle(&ahead, tx, env)
		if writes == nil {
			return do(tx, env.Env)
		}
		if CheckRunsAhead.Load() {
			ahead.check(writes, tx, env, succeeds)
		}
		writes.MergeInto(tx)
		return nil
	})
}

func (t transactions) update(ctx context.Context, do func(kv.Txn, namespace.Env) error) error {
	var failed error
	ran, done := make(chan struct{}), make(chan error, 1)
	j := &job{done: func(err error) { done <- err }}
	j.run = func(tx kv.Txn, env namespace.Env) {
		draft := kv.NewDraft(tx)
		failed = ctx.Err()
		if failed == nil {
			failed = t.rules.Background(func() error { return do(draft, env) })
		}
		if failed == nil {
			failed = namespace.CheckSize(draft)
		}
		if failed == nil {
			if !t.admit(j, namespace.TouchedSnapshots(draft), env.Record) {
				return
			}
			draft.MergeInto(tx)
		}
		close(ran)
	}
	t.sequencer.submit(j)
	select {
	case err := <-done:
		return cmp.Or(err, failed)
	case <-ran:
	}
	select {
	case err := <-done:
		return cmp.Or(err, failed)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// admit puts a job aside if some client may be using a callback that it touches.
func (t transactions) admit(j *job, touched []wire.Subject, record uint64) bool {
	change := leases.Change[*job]{Job: j, Touched: touched, Record: record, Resumed: j.resumed}
	return len(touched) == 0 || j.waitUnless(t.sequencer.leases.Admit(t.sequencer.now(), change), forRecall)
}

// forSessions implements sessions.Primary.
type forSessions struct {
	transactions
	rules.Clocks
}

func (s forSessions) Committed() uint64 { return s.database.Committed() }

func (s forSessions) MetadataFull() bool { return s.lease.replica.Availability().Full }

// forRepair implements repair.Primary.
type forRepair struct {
	transactions
	sessions *sessions.Manager
	changes  *changeTotals
}

// changeTotals counts the clients' changes that have been answered, and their nanoseconds.
type changeTotals struct{ count, took atomic.Int64 }

func (r forRepair) Epoch() uint64     { return r.lease.epoch }
func (r forRepair) Sites() wire.Sites { return r.lease.sites() }

func (r forRepair) Membership() *wire.Membership { return r.lease.replica.Membership() }

func (r forRepair) Milestone() *wire.Milestone { return r.lease.replica.Milestone(r.lease.epoch) }

func (r forRepair) Uncompared() bool { return r.lease.replica.Availability().Uncompared }

func (r forRepair) Retains(ctx context.Context, store uint32, d catalog.Dead) bool {
	return r.sessions.Retains(ctx, store, d)
}

func (r forRepair) Pins(d catalog.Dead) bool { return r.sessions.Pins(d) }

func (r forRepair) ReliesOn(session uint64, store uint32, age time.Duration) bool {
	return r.sessions.ReliesOn(session, store, age)
}

func (r forRepair) Unreported() time.Duration { return r.sessions.Unreported() }

func (r forRepair) UnreportedPins() time.Duration { return r.sessions.UnreportedPins() }

func (r forRepair) Changes() (uint64, time.Duration) {
	return uint64(r.changes.count.Load()), time.Duration(r.changes.took.Load())
}
