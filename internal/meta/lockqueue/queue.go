// Package lockqueue keeps the turns of those who wait for flock and fcntl locks. It is the primary's memory, does no I/O, and reads no clock.
//
// The journal alone says who has a lock. A queue only makes requests wait, so one that is lost in a failover costs the waiters their order.
//
// Invariants:
//   - A request is kept for at most KeptFor, and is then refused. Its place stays for placeLasts, in which its client asks again.
//     After that it bars nobody, but is remembered. If slow waiters went to the back, each would be behind another for ever.
//     One that comes back within slowPlaceLasts is waited for as long from then on, and one that is slower not at all.
//   - A request waits behind an earlier one that conflicts with it, unless its owner has a lock on the file, or the earlier one is stuck.
//     So the queue makes no deadlock: if the holder is waiting for a later request, that is let through after stuckAfter.
//   - A request that has been kept is never granted. Its client may have frozen meanwhile, and would hold the lock until its
//     session ended. It is summoned to ask again instead, and if it does not, it costs the others only the time that its place lasts.
//
// See journal/542-locks-are-queued.md.
package lockqueue

import (
	"maps"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/meta/namespace/locks"
)

const (
	// KeptFor is short, since a caller who is interrupted waits for the answer.
	KeptFor        = 200 * time.Millisecond
	placeLasts     = 500 * time.Millisecond
	slowPlaceLasts = 2 * time.Second
	forgottenAfter = 10 * time.Second
	stuckAfter     = time.Second
	sweepEvery     = 10 * time.Millisecond
	// Beyond these, a waiter has no place, and only asks again.
	maxPerFile, maxPlaces = 4096, 1 << 16
)

// A Verdict is what becomes of a request.
type Verdict int

// The verdicts. A request that is kept comes back from Next, to be asked about again.
const (
	Grant Verdict = iota
	Refuse
	Keep
	Summon // a refusal, after which the next request will be granted if it comes soon
)

// A Ticket is one request's state. The zero Ticket is a new request's, and belongs to the Queue from then on.
type Ticket struct {
	kept  bool
	until time.Duration
}

type place[R any] struct {
	wants locks.Claim

	request R
	kept    bool // that request is, until then
	until   time.Duration
	leftAt  time.Duration
	lasts   time.Duration // after that
	lapsed  bool

	blocker locks.Claim // the lock that was last in its way, if any
	since   time.Duration
}

func (p *place[R]) isStuck(now time.Duration) bool {
	return p.blocker != locks.Claim{} && now-p.since >= stuckAfter
}

// A Queue has the waiters of all files. The zero value is empty. It is not safe for concurrent use.
type Queue[R any] struct {
	byFile  map[uint64][]*place[R]
	places  int
	ready   []R
	sweepAt time.Duration
}

// Ask judges a request that is otherwise in order.
func (q *Queue[R]) Ask(now time.Duration, request R, t *Ticket, ino uint64, s locks.Standing) Verdict {
	if !t.kept {
		t.until = now + KeptFor
	}
	line := q.byFile[ino]
	at := slices.IndexFunc(line, func(p *place[R]) bool { return p.wants == s.Wants && !p.kept })
	if at < 0 {
		at = len(line)
	}
	isTurn := !s.IsBlocked() && (s.HasSome || !isBehind(now, s.Wants, line[:at]))
	if isTurn && !t.kept {
		if at < len(line) {
			q.store(ino, slices.Delete(line, at, at+1))
			q.places--
		}
		return Grant
	}
	if at == len(line) {
		if at >= maxPerFile || q.places >= maxPlaces {
			return Refuse
		}
		line = append(line, &place[R]{wants: s.Wants, lasts: placeLasts})
		q.store(ino, line)
		q.places++
	}
	p := line[at]
	if p.lapsed {
		if p.lasts = 0; now-p.leftAt < slowPlaceLasts {
			p.lasts = slowPlaceLasts
		}
	}
	if p.leftAt, p.lapsed = now, false; p.blocker != s.Blocker {
		p.blocker, p.since = s.Blocker, now
	}
	switch {
	case isTurn:
		return Summon
	case now >= t.until:
		return Refuse
	}
	p.request, p.kept, p.until, t.kept = request, true, t.until, true
	return Keep
}

func isBehind[R any](now time.Duration, wants locks.Claim, earlier []*place[R]) bool {
	return slices.ContainsFunc(earlier, func(p *place[R]) bool { return p.wants.Conflicts(wants) && !p.lapsed && !p.isStuck(now) })
}

func (q *Queue[R]) store(ino uint64, line []*place[R]) {
	if q.byFile == nil {
		q.byFile = map[uint64][]*place[R]{}
	}
	if q.byFile[ino] = line; len(line) == 0 {
		delete(q.byFile, ino)
	}
}

// Changed follows each lock or unlock of a file. It has the requests at the head of the line tried again. Those further back are tried when their time is up.
func (q *Queue[R]) Changed(now time.Duration, ino uint64) {
	const front = 256
	line := q.byFile[ino]
	for i, p := range line[:min(len(line), front)] {
		if p.kept && !isBehind(now, p.wants, line[:i]) {
			q.wake(now, p)
		}
	}
}

func (q *Queue[R]) wake(now time.Duration, p *place[R]) {
	q.ready = append(q.ready, p.request)
	p.request, p.kept, p.leftAt = *new(R), false, now
}

// Next returns a request whose wait may be over.
func (q *Queue[R]) Next(now time.Duration) (request R, ok bool) {
	if len(q.ready) == 0 && q.places > 0 && now >= q.sweepAt {
		q.sweepAt = now + sweepEvery
		q.sweep(now)
	}
	if len(q.ready) == 0 {
		return request, false
	}
	request, q.ready[0], q.ready = q.ready[0], *new(R), q.ready[1:]
	return request, true
}

func (q *Queue[R]) sweep(now time.Duration) {
	for _, ino := range slices.Sorted(maps.Keys(q.byFile)) {
		before := len(q.byFile[ino])
		line := slices.DeleteFunc(q.byFile[ino], func(p *place[R]) bool { return p.lapsed && now-p.leftAt >= forgottenAfter })
		q.store(ino, line)
		q.places -= before - len(line)
		opened := false
		for _, p := range line {
			switch {
			case p.kept && now >= p.until:
				q.wake(now, p)
			case !p.kept && !p.lapsed && now-p.leftAt >= p.lasts:
				p.lapsed, opened = true, true
			}
		}
		if opened {
			q.Changed(now, ino)
		}
	}
}

// IsEmpty reports whether nothing will come of Next until the next Ask.
func (q *Queue[R]) IsEmpty() bool { return q.places+len(q.ready) == 0 }

// Abandon empties the queue, and returns the requests that it kept.
func (q *Queue[R]) Abandon() (requests []R) {
	for _, ino := range slices.Sorted(maps.Keys(q.byFile)) {
		for _, p := range q.byFile[ino] {
			if p.kept {
				q.wake(0, p)
			}
		}
	}
	requests, *q = q.ready, Queue[R]{}
	return requests
}
