package primary

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/invariant"
	"github.com/twinfs/twinfs/internal/base/prefetch"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// While the sequencer is busy, other goroutines run the jobs in its queue ahead of their turns, each on a
// snapshot. The queue alone decides the order. In a job's turn, the sequencer checks that the run ahead read
// nothing which has been written since, and then only adds the run's differences to the counters (kv.Speculation).
// A job is run in its turn if its run ahead has failed, is out of date, or has not ended.
// A creation's run ahead reuses what earlier ones found out about its directory (namespace/mould.go).
//
// Only jobs near their turns are run ahead. A result goes out of date as it waits, so otherwise
// a long queue would make every job dearer, and stay long. See journal/720-running-ahead-near-the-head.md.
//
// A change keeps the time of its run ahead. That is later than the time of every change which it could
// see, so dates are out of order only among changes that were in flight together, and read nothing of each other.
//
// See journal/211-rules-on-all-cores.md.

// CheckRunsAhead is for simulations. It has changes run ahead however light the load, and then run in their
// turns as well. An invariant is broken unless the two agree. It gains nothing else, and so is off in servers.
var CheckRunsAhead atomic.Bool

const (
	// busyQueue is how many jobs must be waiting for a run ahead to be worth waking a goroutine.
	busyQueue = 2
	// aheadHorizon is how many jobs are near their turns. Even if each were run twice, they would pass within namespace.MaxEarly.
	aheadHorizon = 1024
	// aheadChunk is how many changes share a snapshot.
	aheadChunk = 8
	// maxAhead bounds the changes that wait to be run ahead.
	maxAhead = 1 << 14
	// maxKept bounds the result of a client's run ahead, apart from the request's own inline bytes. A stream
	// is charged only for its requests, and may have thousands waiting while its person rests.
	maxKept = 4 << 10
	// restAfterWaste is how long a stream has no runs ahead after one that was too large to keep.
	// Otherwise one user's flood of large changes would keep every core busy for nothing.
	restAfterWaste = 50 * time.Millisecond
	// writtenBits sizes the table of recent writes, at 4 MiB.
	writtenBits = 18
)

func horizon() int {
	if CheckRunsAhead.Load() {
		return 1 // so that a simulation's short queues reach beyond it
	}
	return aheadHorizon
}

// A race is between a job's run ahead and its turn. The sequencer never sleeps for a run ahead: a processor
// that is taken from that goroutine, by Go, the kernel or a host, would be taken from every change in the grid.
type race struct{ state atomic.Uint32 }

const (
	raceOpen = iota
	raceRunning
	raceWon // by the run ahead, whose result is then the sequencer's
	raceLost
)

// earliness is what the sequencer has of a job from before its turn.
type earliness uint8

const (
	beforeTurn earliness = iota
	ranAhead
	turnCameFirst // and its run ahead, if any, may still be writing its result
	spent
)

// endTries take about as long as a run ahead.
const endTries = 1 << 16

// run calls do, unless the turn has come.
func (r *race) run(do func()) {
	if r.state.CompareAndSwap(raceOpen, raceRunning) {
		do()
		r.state.CompareAndSwap(raceRunning, raceWon)
	}
}

// end is the turn's coming.
func (r *race) end() earliness {
	for tries := 0; tries < endTries && r.state.Load() == raceRunning; tries++ {
	}
	switch r.state.Swap(raceLost) {
	case raceWon:
		return ranAhead
	case raceRunning:
		runsOvertaken.Inc()
	}
	return turnCameFirst
}

// A runAhead is the result of a job's run on a snapshot. The zero value is none.
type runAhead struct {
	speculation *kv.Speculation
	env         namespace.Env
}

// proposed is a client's change as it was run ahead.
type proposed struct {
	runAhead
	proposal namespace.Proposal
}

// runAhead may be called by any goroutine. do reports whether the transaction succeeded.
func (s *sequencer) runAhead(view *metadb.View, peer auth.Identity, lines *prefetch.List, do func(kv.Txn, namespace.Env) bool) runAhead {
	mode := s.replica.Availability()
	env := s.env(peer, mode.Sites, mode.Parted, view)
	env.Early = true
	return runAhead{kv.SpeculateFor(s.written, lines, view, view.Seq(), func(tx kv.Txn) bool { return do(tx, env) }), env}
}

// settle returns the writes of a run ahead as they are in its turn, until the next call, or nil if the job must be run again.
func (s *sequencer) settle(a *runAhead, tx kv.Txn, env namespace.Env) *kv.Draft {
	speculation := a.speculation
	if a.speculation = nil; speculation == nil {
		return nil
	}
	age := time.Duration(env.Now - a.env.Now)
	if age < 0 || age >= namespace.MaxEarly || env.Sites != a.env.Sites || env.Parted != a.env.Parted || env.GrantClock != a.env.GrantClock ||
		!s.settlement.Settle(speculation, tx, env.Record, s.written) {
		runsRepeated.Inc()
		return nil
	}
	runsStood.Inc()
	return &s.settlement.Draft
}

// check runs a job in its turn, with the time and position of its run ahead. do reports whether its other results are the same.
// A reply's dependencies are dated with that position, and an earlier one only makes a callback harder to get.
func (a *runAhead) check(settled *kv.Draft, tx kv.Txn, inTurn namespace.Env, do func(kv.Txn, namespace.Env) bool) {
	serial, env := kv.NewDraft(tx), a.env
	env.Record = inTurn.Record
	if same := do(serial, env); !same || !bytes.Equal(settled.Sorted(), serial.Sorted()) {
		invariant.Panicf("a run ahead differs (reply and claims agree: %v). It wrote %.2000q, and in its turn %.2000q", same, settled.Sorted(), serial.Sorted())
	}
}

// aheadQueue has the changes that wait to be run ahead.
type aheadQueue struct {
	filled wait.Notifier

	mu      wait.Latch
	changes []*change
	takers  int // that are awake
}

func (q *aheadQueue) put(jobs ...*job) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, j := range jobs {
		if j.toRunAhead != nil && len(q.changes) < maxAhead {
			q.changes = append(q.changes, j.toRunAhead)
		}
	}
	if len(q.changes) > q.takers*aheadChunk {
		q.filled.Notify()
	}
}

// drain passes the changes to run, a few at a time, until there are none.
func (q *aheadQueue) drain(run func([]*change)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.takers++; len(q.changes) > 0; {
		n := min(len(q.changes), aheadChunk)
		some := q.changes[:n]
		if q.changes = q.changes[n:]; len(q.changes) >= aheadChunk {
			q.filled.Notify()
		}
		q.mu.Unlock()
		run(some)
		clear(some)
		q.mu.Lock()
	}
	q.takers--
}

// workAhead runs changes ahead of their turns until the primary ends.
func (p *Primary) workAhead() {
	for {
		select {
		case <-p.ahead.filled:
			p.ahead.drain(p.runAhead)
		case <-p.ctx.Done():
			return
		}
	}
}

func (p *Primary) runAhead(changes []*change) {
	view := p.database.View(metadb.Latest)
	defer view.Close()
	view.ExpectCreations()
	for _, c := range changes {
		c.race.run(func() { c.runOn(view) })
	}
}

// isWorthRunningAhead reports whether the sequencer is busy, and the change is cheap.
// Nobody is charged a rest for a run ahead.
func (c *change) isWorthRunningAhead() bool {
	return (c.primary.sequencer.jobs.Len() >= busyQueue || CheckRunsAhead.Load()) && c.isCheap()
}

// isCheap reports whether a change is small, and its run ahead likely to stand.
func (c *change) isCheap() bool {
	const few = 8
	simple := c.GetCreate() != nil || c.GetSave() != nil || c.GetRemove() != nil || c.GetRename() != nil || c.GetSetAttr() != nil || c.GetSetXattr() != nil
	return simple && !c.Retry && !c.diskFull && c.repairs == maxRepairs && c.Cost.Stream <= batchBytes && len(c.save.GetEdits())+len(c.save.GetUploads()) <= few
}

// castInTurn is for a creation whose turn has come first. Only a speculation can use a mould, and even with its settling that is the quicker way.
func (s *sequencer) castInTurn(env namespace.Env, req *wire.Request) {
	s.cast.env = env
	s.cast.speculation = kv.Speculate(s.view, s.view.Seq(), &s.written.Findings, func(tx kv.Txn) bool {
		s.cast.proposal = namespace.Propose(tx, env, req)
		return s.cast.proposal.Reply.Failure == nil
	})
}

func (c *change) runOn(view *metadb.View) {
	p := c.primary
	if p.clocks.Now() < time.Duration(c.From.aheadFrom.Load()) {
		return
	}
	p.rules.Contain(c.From.Peer, func() *wire.Reply {
		if c.Delegated != nil { // it follows its holder's last change, which no snapshot is likely to have
			namespace.Prefetch(view, c.Request)
			return nil
		}
		var proposal namespace.Proposal
		a := p.sequencer.runAhead(view, c.From.Peer, c.lines, func(tx kv.Txn, env namespace.Env) bool {
			proposal = namespace.Propose(tx, env, c.Request)
			return proposal.Reply.Failure == nil && (c.GetRename() == nil || !proposal.Reroutes())
		})
		switch {
		case view.Err() != nil || a.speculation == nil: // after an error of the disk, a key may have seemed absent
		case a.speculation.Size()+proposal.Reply.SizeVT() > maxKept+2*inlineBytes(c.save):
			c.From.aheadFrom.Store(int64(p.clocks.Now() + restAfterWaste))
		default:
			c.ahead = proposed{a, proposal}
			c.foresee()
		}
		return nil
	})
}

// foresee ends the list of the memory that the change's turn will touch.
func (c *change) foresee() {
	prefetch.Add(c.lines, c)
	prefetch.Add(c.lines, c.Request)
	prefetch.Add(c.lines, c.GetCreate())
	prefetch.Add(c.lines, c.save)
	prefetch.AddSlice(c.lines, c.save.GetUploads())
	for _, u := range c.save.GetUploads() {
		prefetch.Add(c.lines, u)
	}
	c.primary.sequencer.overtaken.foresee(c.lines, c.ahead.proposal.Foresee(c.lines))
	c.lines.Ready()
}

// make is the change's turn.
func (c *change) make(tx kv.Txn, env namespace.Env) *wire.Reply {
	s, early := c.primary.sequencer, c.early
	c.early = spent
	return s.rules.Contain(env.Peer, func() *wire.Reply {
		var a *proposed
		var writes *kv.Draft
		switch {
		case env.NoInline && inlineBytes(c.save) > 0:
		case early == ranAhead:
			a = &c.ahead
		case early == turnCameFirst && c.isCheap() && namespace.FitsAMould(&env.Peer, c.Request):
			s.castInTurn(env, c.Request)
			a = &s.cast
		}
		if a != nil {
			writes = s.settle(&a.runAhead, tx, env)
		}
		if writes == nil {
			return namespace.Change(tx, env, c.Request)
		}
		if CheckRunsAhead.Load() {
			a.check(writes, tx, env, func(tx kv.Txn, env namespace.Env) bool {
				inTurn := namespace.Propose(tx, env, c.Request)
				return inTurn.Equal(&a.proposal)
			})
		}
		return a.proposal.Make(tx, writes, env, c.Request)
	})
}
