package meta

import (
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/cluster/replication"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/fairqueue"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	batchQueue = 16384
	// Transactions that are waiting together share a record, up to these limits.
	batchJobs  = 64
	batchBytes = 256 << 10
	batchTime  = 4 * time.Millisecond // the first in a batch waits for all the others
	// recordGap is the least time between records while several are in flight. Each
	// costs four syncs and six messages, however little it holds.
	recordGap = time.Millisecond
	// byteCost is what a byte of journal counts for beside the sequencer's time, since
	// everyone shares the window too.
	byteCost = 10 * time.Nanosecond
)

// A job is one transaction.
type job struct {
	from *caller       // nil for the server's own
	who  limits.Person // fairqueue.Server for the server's own
	save *wire.Save    // if it has one
	run  func(kv.Txn, namespace.Env)
	// done is called once: with nil when all that run read and wrote is committed,
	// with wire.WrongServer if nothing was changed, or else with wire.Deposed.
	done func(error)
	// provisional, if set, is called before done, once the job is part of a numbered record.
	provisional func(record *wire.Position)

	// putAside says that its last run changed nothing, and that the table of leases keeps it
	// until a recall is over. It is then resumed.
	putAside, resumed bool
}

// turnAway ends a job that cannot be confirmed, and with it its stream's turn.
func (j *job) turnAway(err error) {
	if j.from != nil {
		j.from.turnedAway.Store(true)
	}
	j.done(err)
}

// A batch is the jobs of one record, waiting for it to be committed.
type batch struct {
	jobs     []*job
	seq      uint64 // zero if they wrote nothing
	view     *metadb.View
	numbered time.Duration
}

func (o *office) submit(j *job) {
	if o.ctx.Err() != nil || !o.jobs.Put(j.who, j) {
		j.turnAway(wire.WrongServer)
	}
}

// prefetch brings a change's keys into the database's cache, if the sequencer is busy.
// Most of a change's time goes in looking them up, and streams can do that side by side.
// A creation's are known. Any other change is run, and its result thrown away, which
// is worth it only when the sequencer is far behind.
func (o *office) prefetch(c call) {
	farBehind := o.jobs.Len() >= batchJobs/2 && c.cost <= batchBytes
	began := o.holder.Now()
	if !farBehind && (c.GetCreate() == nil || len(o.batches) == 0) || began < c.from.prefetchFrom || !o.limits.turns.TryAcquire(c.person(), 1) {
		return
	}
	defer func() {
		o.limits.turns.Release(c.person(), 1)
		// The stream goes unread meanwhile, so costly changes are mostly left to the sequencer.
		if took := o.holder.Now() - began; took > batchTime {
			c.from.prefetchFrom = began + 100*took
		}
	}()
	view := o.database.View(metadb.Latest)
	defer view.Close()
	o.contain(c.from.peer, func() *wire.Reply {
		if !namespace.Prefetch(view, c.Request) {
			return namespace.Change(kv.NewDraft(view), o.env(c.from.peer, o.Sites()), c.Request)
		}
		if uploads := c.GetCreate().GetSave().GetUploads(); len(uploads) > 0 {
			catalog.PrefetchUpload(view, uploads[0]) // a new file seldom has more
		}
		return nil
	})
}

// sequence runs the jobs, one after another, until the office ends. It never
// waits for the link, unless the window is full.
func (o *office) sequence() {
	defer close(o.numbered)
	var last time.Time
	for o.ctx.Err() == nil {
		if j := o.next(o.holder.Now()); j != nil {
			if len(o.batches) > 0 && o.jobs.Len() < batchJobs {
				time.Sleep(time.Until(last.Add(recordGap)))
			}
			last = time.Now()
			o.runBatch(j)
			continue
		}
		var restEnds <-chan time.Time
		if at, resting := o.jobs.NextRestEnds(); resting {
			restEnds = time.After(at - o.holder.Now())
		}
		select {
		case <-o.jobs.Filled():
		case <-o.resumable:
		case <-restEnds:
		case <-o.ctx.Done():
		}
	}
	o.jobs.Close()
	for _, j := range append(o.resumed, o.leases.Abandon()...) {
		j.turnAway(wire.WrongServer)
	}
	for j := o.jobs.Take(0); j != nil; j = o.jobs.Take(0) {
		j.turnAway(wire.WrongServer)
	}
}

// next returns the job to run, or nil. Those that were put aside come first, or a later
// change to the same file could overtake them.
func (o *office) next(now time.Duration) *job {
	if len(o.resumed) == 0 {
		o.resumed = o.leases.Resume()
	}
	if len(o.resumed) == 0 {
		return o.jobs.Take(now)
	}
	j := o.resumed[0]
	o.resumed[0], o.resumed = nil, o.resumed[1:]
	j.putAside, j.resumed = false, true
	return j
}

func (o *office) runBatch(first *job) {
	sites, err := o.begin()
	if err != nil {
		first.turnAway(wire.WrongServer)
		return
	}
	b := &batch{view: o.database.View(metadb.Latest)}
	tx, env := &o.draft, o.env(auth.Identity{}, sites)
	env.Record = b.view.Seq() + 1
	env.Committed.Epoch, env.Committed.Seq = o.epoch, b.view.Seq() // as it will be, by any reply
	tx.Restart(b.view)
	defer tx.Restart(nil)
	closesAt := o.holder.Now() + batchTime
	for j := first; j != nil; j = o.nextInBatch(b, tx, closesAt) {
		if j.from != nil && (j.from.turnedAway.Load() || j.from.mayHaveGivenUp(o.holder.Now())) {
			j.turnAway(wire.WrongServer)
			continue
		}
		o.runJob(j, tx, env)
		if !j.putAside {
			b.jobs = append(b.jobs, j)
		}
	}
	if err = b.view.Close(); err != nil {
		o.fail(err) // another server's disk may be sound
		err = wire.WrongServer
	} else {
		changes := tx.Changes()
		err = wire.WrongServer
		o.step(func(r *replication.Replica, now time.Duration) {
			b.numbered, err = now, wire.Deposed // which stands if the step is abandoned half way
			b.seq, err = r.Propose(now, o.epoch, changes)
		})
	}
	if err != nil {
		for _, j := range b.jobs {
			j.turnAway(err)
		}
		return
	}
	o.numbered <- b
}

// runJob charges the job's person for it, whatever its outcome.
func (o *office) runJob(j *job, tx *kv.Draft, env namespace.Env) {
	began, size := o.holder.Now(), tx.Size()
	metered := &meter{Txn: tx, explained: perEdit * time.Duration(len(j.save.GetEdits()))}
	if j.from != nil {
		env.Callbacks = &jobCallbacks{o, j, env.Record}
	}
	j.run(metered, env)
	if j.resumed {
		return // its first run was charged
	}
	took := o.holder.Now() - began + byteCost*time.Duration(max(tx.Size()-size, 0))
	// Admission control limits the contents that go inline in the journal, for a client that heeds it.
	bytes := metered.written - min(inlineBytes(j.save), int(o.admission.Limit()))
	o.jobs.Charge(fairqueue.Cost{Took: took, Own: min(took, metered.explained), Bytes: max(bytes, 0)})
}

func inlineBytes(save *wire.Save) (n int) {
	for _, u := range save.GetUploads() {
		n += len(u.GetInline())
	}
	return n
}

func (o *office) nextInBatch(b *batch, tx *kv.Draft, closesAt time.Duration) *job {
	if now := o.holder.Now(); len(b.jobs) < batchJobs && tx.Size() < batchBytes && now < closesAt {
		return o.next(now)
	}
	return nil
}

// begin reserves the next record, waiting for room in the window.
func (o *office) begin() (sites wire.Sites, err error) {
	for {
		next := o.database.Committed() + 1
		err = wire.WrongServer
		o.step(func(r *replication.Replica, now time.Duration) { sites, err = r.Begin(now, o.epoch) })
		if !errors.Is(err, replication.ErrWindowFull) || o.ctx.Err() != nil {
			return sites, err
		}
		// Either a commit or the time-out is a reason to look again.
		ctx, cancel := context.WithTimeout(o.ctx, membership.Beat)
		o.database.WaitCommitted(ctx, o.epoch, next)
		cancel()
	}
}

// confirm ends each batch's jobs when its record is committed.
func (o *office) confirm() {
	for b := range o.batches {
		var err error
		// The lease is checked last. A paused primary may wake to find its record
		// committed, in a grid that has since come to ask more of a save.
		switch {
		case b.seq != 0 && (o.database.WaitCommitted(o.ctx, o.epoch, b.seq) != nil || !o.leasedAfterStep()):
			err = wire.Deposed
		case b.seq == 0 && (b.view.Wait(o.ctx) != nil || !o.leased()):
			err = wire.WrongServer
		case b.seq != 0:
			took := o.holder.Now() - b.numbered
			commitSeconds.Observe(took.Seconds())
			o.admission.Committed(took)
		}
		for _, j := range b.jobs {
			if err != nil {
				j.turnAway(err)
			} else {
				j.done(nil)
			}
		}
	}
}
