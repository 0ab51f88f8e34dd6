package repair

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A storeWorker does the work that concerns one store alone: it compares the store's
// inventory with the index, and works through its deletion queue. It does one thing
// at a time, since each step makes the others' findings out of date.
type storeWorker struct {
	*Repairer
	id   uint32
	news wait.Notifier // the store's row has changed
	// stopChores ends the work that can wait, some of which waits long for other stores.
	stopChores atomic.Pointer[context.CancelFunc]

	serials        delay         // of the last on its disk
	newestAt       time.Duration // when its newest copies are next compared
	newestFindings uint64        // the store's findings when they last were
	// witnessed is a serial that the store had reached after it took an order from this
	// primary, in the incarnation that gives the serial its upper bits.
	witnessed uint64
	audit     audit
	dead      walk
}

// An audit goes round and round what has been compared before, to find what a disk
// has lost or regained without a word.
type audit struct {
	after uint64 // the last serial of the page before
	at    time.Duration
	// findings is the store's count of what it has found wrong. When that passes
	// covered, a whole round is made in a hurry.
	findings atomic.Uint64
	covered  uint64
	hurry    bool
	bookmark uint64 // the place that is on record
	resumed  bool   // it has read where the last primary stopped
	pages    int    // since it last recorded its place
}

const (
	// pagesPerRound bounds each kind of work, so that the others have their turn.
	pagesPerRound = 64
	// pagesPerBookmark is how much of an audit a new primary may have to repeat.
	pagesPerBookmark = 4
	// answerTime bounds the wait for a store to list or delete one page.
	answerTime = time.Minute

	// In a large grid each store worker's pauses grow, so that all together make at most
	// 500 rounds, 100 looks at new copies and 10 pages of audit a second.
	roundPerStore  = 2 * time.Millisecond
	newestPerStore = 10 * time.Millisecond
	auditPerStore  = 100 * time.Millisecond
)

func (r *Repairer) newStoreWorker(id uint32) *storeWorker {
	return &storeWorker{Repairer: r, id: id, news: wait.NewNotifier(), dead: walk{longestPause: min(r.tuning.Grace, 10*time.Second), retries: &r.retries}}
}

func (k *storeWorker) run(ctx context.Context) {
	// A new primary must not shake hands with a thousand stores at once.
	k.newestAt = k.clock.now() + 2*watchEvery + rand.N(k.spread(newestPerStore)+1)
	k.audit.at = k.newestAt + rand.N(k.spread(auditPerStore)+1)
	timer := time.NewTimer(rand.N(k.spread(roundPerStore) + 1))
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-k.news:
		case <-ctx.Done():
			return
		}
		k.round(ctx)
		timer.Reset(wait.Coarse(max(2*watchEvery, k.spread(roundPerStore))))
	}
}

// wake has the store worker look at its store's row at once. Saves may be waiting for a comparison.
func (k *storeWorker) wake() {
	k.news.Notify()
	if stop := k.stopChores.Load(); stop != nil {
		(*stop)()
	}
}

// spread returns the time in which every store gets a turn of the given length.
func (r *Repairer) spread(perStore time.Duration) time.Duration {
	return time.Duration(len(r.clusterState.Load().stores)) * perStore
}

func (k *storeWorker) round(ctx context.Context) {
	s := k.clusterState.Load().stores[k.id]
	if s == nil {
		return
	}
	err := k.resolveDoubt(ctx, s)
	if errors.Is(err, wire.Unreachable) {
		// A store that lost power has not closed its old connection, so the first order fails on that.
		// The next makes a new one, and saves may be waiting (journal/128-the-last-failing-seeds.md).
		err = k.resolveDoubt(ctx, s)
	}
	k.note(ctx, "comparing a store's inventory", err)
	k.note(ctx, "draining a store", k.markLeaving(ctx, s))
	if s.State != catalog.Up || s.InDoubt() {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	k.stopChores.Store(&cancel)
	if len(k.news) > 0 {
		return
	}
	if now := k.clock.now(); now >= k.newestAt || k.audit.findings.Load() != k.newestFindings {
		k.newestAt = now + max(k.tuning.Grace/8, k.spread(newestPerStore))
		k.note(ctx, "comparing a store's new copies", k.compareNewest(ctx))
	}
	k.note(ctx, "auditing a store", k.auditSome(ctx))
	// Until its heartbeat has been taken, the store may be one that has served another history.
	if h, _ := k.heartbeats.last(s); h.incarnation == s.Incarnation {
		k.note(ctx, "deleting dead copies", k.deleteDead(ctx))
	}
}

func (k *storeWorker) markLeaving(ctx context.Context, s *catalog.Store) (err error) {
	for err == nil && s.Marking() {
		s, err = k.changeStore(ctx, func(tx kv.Txn) (*catalog.Store, error) { return catalog.MarkLeaving(tx, k.id) })
	}
	return err
}

func (k *storeWorker) row(ctx context.Context) (*catalog.Store, error) {
	return view(ctx, k.Repairer, func(rd kv.Reader) (*catalog.Store, error) { return catalog.StoreByID(rd, k.id) })
}

// resolveDoubt compares the copies of earlier incarnations, as fast as it can: until
// then they do not count.
func (k *storeWorker) resolveDoubt(ctx context.Context, s *catalog.Store) (err error) {
	if s.InDoubt() {
		s, err = k.row(ctx)
	}
	for err == nil && s.InDoubt() && s.State != catalog.Down {
		_, s, err = k.compare(ctx, catalog.Span{After: s.Compared, Through: s.Began()})
	}
	return err
}

// compareNewest compares the copies that have been on the store for a grace period.
// By then nearly all have been committed, and need no entry as orphans. If the disk has
// found something wrong, it compares them all: their receipts are believed until then.
func (k *storeWorker) compareNewest(ctx context.Context) error {
	findings := k.audit.findings.Load()
	s, err := k.row(ctx)
	if err != nil {
		return err
	}
	probe, err := k.order(ctx, s, 0, &wire.StoreCommand{List: &wire.ListCopies{After: s.Compared, Limit: 1}})
	if err != nil {
		return err
	}
	if k.witnessed>>wire.IncarnationShift != s.Incarnation {
		k.witnessed = max(probe.LastSerial, s.Began())
	}
	through := k.serials.observe(k.clock.now(), probe.LastSerial, k.tuning.Grace)
	if findings != k.newestFindings {
		through = probe.LastSerial
	}
	for err == nil && s.Compared < through && s.State == catalog.Up {
		_, s, err = k.compare(ctx, catalog.Span{After: s.Compared, Through: through})
	}
	if err == nil {
		k.newestFindings = findings
	}
	return err
}

func (k *storeWorker) auditSome(ctx context.Context) error {
	a := &k.audit
	if findings := a.findings.Load(); findings != a.covered && !a.hurry {
		a.after, a.covered, a.hurry = 0, findings, findings != 0
	}
	for range pagesPerRound {
		now, began := k.clock.now(), time.Now()
		if due := now >= a.at || a.hurry && k.hurries.allows(); !due {
			break
		}
		a.at = now + max(k.tuning.Grace/8, k.spread(auditPerStore))
		s, err := k.row(ctx)
		if err == nil {
			err = k.keepBookmark(ctx)
		}
		if err != nil {
			return err
		}
		c, _, err := k.compare(ctx, catalog.Span{After: max(a.after, catalog.FirstSerial), Through: s.Compared})
		if err != nil {
			return err
		}
		if a.hurry && c.Differences() == 0 {
			k.hurries.spend(time.Since(began))
		}
		a.after, a.pages = c.Through, a.pages+1
		if c.Through >= s.Compared {
			a.after, a.pages, a.hurry = 0, 0, false
		} else if c.Missing() > 0 {
			a.hurry = true // where there is one there are more
		}
	}
	return nil
}

// keepBookmark lets an audit outlast its primary. A round of a large store can take longer than the time between failovers.
func (k *storeWorker) keepBookmark(ctx context.Context) (err error) {
	a, key := &k.audit, kv.AuditTable.Key(uint64(k.id))
	switch {
	case !a.resumed:
		a.bookmark, err = view(ctx, k.Repairer, func(rd kv.Reader) (uint64, error) {
			value, _ := rd.Get(key)
			fields := codec.NewReader(value)
			return fields.Uint(), nil
		})
		if a.resumed = err == nil; !a.hurry {
			a.after = a.bookmark
		}
	case a.after != a.bookmark && !a.hurry && (a.pages >= pagesPerBookmark || a.after == 0):
		after := a.after
		err = k.primary.Update(ctx, func(tx kv.Txn, _ catalog.Env) error {
			tx.Put(key, codec.NewWriter(10).Uint(after))
			return nil
		})
		k.note(ctx, "recording an audit's place", err)
		a.bookmark, a.pages, err = after, 0, nil
	}
	return err
}

// compareOnly compares one page, from the start of the span.
func (r *Repairer) compareOnly(ctx context.Context, store uint32, span catalog.Span) (*catalog.Comparison, error) {
	c, err := view(ctx, r, func(rd kv.Reader) (*catalog.Comparison, error) { return catalog.Expect(rd, store, span) })
	if err != nil {
		return nil, err
	}
	reply := new(wire.StoreCommandReply)
	if !c.Store.Abandoned() && !empty(c.Span) {
		list := &wire.ListCopies{After: c.After, Through: c.Through, Limit: catalog.InventoryPage}
		if reply, err = r.order(ctx, c.Store, 0, &wire.StoreCommand{List: list}); err != nil {
			return nil, err
		}
	}
	c.Observe(reply.Copies, reply.More)
	return c, nil
}

// compare is compareOnly, and records what it finds.
func (k *storeWorker) compare(ctx context.Context, span catalog.Span) (*catalog.Comparison, *catalog.Store, error) {
	c, err := k.compareOnly(ctx, k.id, span)
	if err != nil {
		return nil, nil, err
	}
	if c.Differences() == 0 && c.Through <= c.Store.Compared {
		return c, c.Store, nil
	}
	if c.Lost() > 0 && !c.Store.GivenUp() {
		k.complain("missing", "a store lacks copies that it was thought to have", "store", c.Store.Name, "copies", c.Lost())
	}
	if dead := c.Missing() - c.Lost(); dead > 0 && !c.Store.GivenUp() {
		k.complain("gone", "copies in the deletion queue are gone already, as is usual after a failover", "store", c.Store.Name, "copies", dead)
	}
	s, err := k.changeStore(ctx, func(tx kv.Txn) (*catalog.Store, error) { return catalog.Reconcile(tx, c) })
	return c, s, err
}

// order is command for work that only the incarnation in the given row may do.
func (r *Repairer) order(ctx context.Context, s *catalog.Store, items int, cmd *wire.StoreCommand) (*wire.StoreCommandReply, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	if s.GivenUp() {
		// Its disk is read-only, so it has no incarnation and cannot record an epoch. It will only list.
		return r.client.Command(ctx, s.Info(), cmd)
	}
	cmd.Incarnation = s.Incarnation
	return r.command(ctx, s.Info(), items, cmd)
}
