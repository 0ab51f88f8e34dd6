// Package fairqueue orders the work of the primary's sequencer, by start-time fair queueing.
// Each person has a lane. The account that has had least of the sequencer's time goes next,
// and within it the lane that has had least. A job costs its time whether or not it succeeds.
//
// Equal shares are not enough, since a job cannot be interrupted: a flood of long ones would
// make everyone else's every job wait for one. So while others are at work, a lane rests after
// a long job. Others' total wait for a job grows as the square of its length, and so does the rest.
// It rests for bytes too, since one person's would queue ahead of everyone's at the disks and the link.
//
// Invariants:
//   - A lane's jobs keep their order, but for those that TakeResting picks.
//   - A flood delays another account's job by one of its own.
//   - Each job is called near once, before Take returns it.
//   - Put never waits. Whoever calls it bounds the jobs.
//   - Nothing here reads a clock.
//
// There is one lock, and no job runs under it.
package fairqueue

import (
	"container/heap"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/limits"
)

const (
	// A job that is longer than briefJob by x earns a rest of x²/restScale: 36 ms for a job
	// of 5 ms, 0.7 s for one of 15 ms, and maxRest for one of 37 ms.
	briefJob  = 2 * time.Millisecond
	restScale = 250 * time.Microsecond
	maxRest   = 5 * time.Second
	// restPerByte keeps one person to 32 MB of journal a second, or over 50,000 creations.
	restPerByte = 31 * time.Nanosecond
	// restForgiven is how much rest a person can have taken in advance, so that a long job now
	// and then costs no waiting.
	restForgiven = time.Second
	// cheapRest is the most that a job which passes a rest should earn: that of 5 ms, or a megabyte.
	cheapRest = 36 * time.Millisecond
	// atWorkFor is how long after a job its person counts as at work.
	atWorkFor = 2 * time.Second

	// maxWeight is for how many people an account counts at most. A centre's users each get
	// a full share up to there, and a centre that makes up users gains no more.
	maxWeight = 16

	// leastNear is how many of a lane's jobs are near, however many lanes there are.
	leastNear = 2
)

// Server is the lane of the server's own jobs. Nobody rests for its sake.
var Server limits.Person

// A Queue holds jobs of type J. Anyone may Put, but only one goroutine may Take and Charge.
type Queue[J any] struct {
	ready   atomic.Int64 // jobs in lanes that are not resting
	filled  wait.Notifier
	horizon int

	mu       wait.Latch
	root     flow[J] // its children are the accounts, and theirs the lanes
	accounts map[string]*flow[J]
	lanes    map[limits.Person]*lane[J]
	resting  []*lane[J]
	entered  int // lanes that have a job to run
	pruneAt  int
	closed   bool

	now     time.Duration // of the last Take
	serving *lane[J]      // whose job that returned
	coming  [3]*J         // the jobs behind that one
	neared  []*J          // by that Take
	// The last two people to have had a job.
	latest, previous visit
}

type visit struct {
	who limits.Person
	at  time.Duration
}

// A flow is a lane, an account or the whole queue. It is in its parent's heap while it has a job to run.
type flow[J any] struct {
	parent   *flow[J]
	children flowHeap[J]
	lane     *lane[J]      // nil unless it is one
	had      time.Duration // of the sequencer
	level    time.Duration // what the last child to be served had had
	index    int           // in the parent's heap, plus one; zero if it is not there
}

type lane[J any] struct {
	flow[J]
	who        limits.Person
	jobs       []*J
	near       int // so many of the first have been called near, by Put or Neared
	isResting  bool
	mustRest   bool          // TakeResting passes it by
	restedFrom time.Duration // when it will have taken all the rest that it has earned
}

// New returns an empty queue. About horizon jobs are near their turns, however many wait. The lanes share that number.
func New[J any](horizon int) *Queue[J] {
	return &Queue[J]{horizon: horizon, filled: wait.NewNotifier(), accounts: map[string]*flow[J]{}, lanes: map[limits.Person]*lane[J]{}}
}

// Len returns how many jobs could be taken just now.
func (q *Queue[J]) Len() int { return int(q.ready.Load()) }

// Filled is rung by each Put.
func (q *Queue[J]) Filled() <-chan struct{} { return q.filled }

// Put reports whether the job's turn is near. If not, Neared will tell of it. ok is false if the queue is closed.
func (q *Queue[J]) Put(who limits.Person, j *J) (near, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.closed {
		return false, false
	}
	l := q.laneOf(who)
	l.jobs = append(l.jobs, j)
	if !l.isResting {
		q.enterLane(l)
		q.ready.Add(1)
		q.filled.Notify()
	}
	if near = l.near == len(l.jobs)-1 && l.near < q.nearDepth(); near {
		l.near++
	}
	return near, true
}

// nearDepth is each lane's share of the horizon.
func (q *Queue[J]) nearDepth() int { return max(q.horizon/max(q.entered, 1), leastNear) }

func (q *Queue[J]) enterLane(l *lane[J]) {
	if l.index == 0 {
		q.entered++
		l.enter()
	}
}

func (q *Queue[J]) leaveLane(l *lane[J]) {
	if l.index != 0 {
		q.entered--
		l.leave()
	}
}

func (q *Queue[J]) laneOf(who limits.Person) *lane[J] {
	if l := q.lanes[who]; l != nil {
		return l
	}
	if len(q.lanes) >= q.pruneAt {
		q.prune()
	}
	if q.accounts[who.Account] == nil {
		q.accounts[who.Account] = &flow[J]{parent: &q.root}
	}
	l := &lane[J]{who: who, restedFrom: q.now - restForgiven}
	l.parent, l.lane = q.accounts[who.Account], l
	q.lanes[who] = l
	return l
}

// prune forgets those who have no job, and no rest to take.
func (q *Queue[J]) prune() {
	maps.DeleteFunc(q.lanes, func(_ limits.Person, l *lane[J]) bool {
		return len(l.jobs) == 0 && !l.isResting && l != q.serving && l.restedFrom <= q.now-restForgiven
	})
	clear(q.accounts)
	for who, l := range q.lanes {
		q.accounts[who.Account] = l.parent
	}
	q.pruneAt = 2*len(q.lanes) + 64
}

// Take returns the next job, or nil.
func (q *Queue[J]) Take(now time.Duration) *J {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.now = now
	clear(q.neared)
	q.neared = q.neared[:0]
	q.endRests()
	if len(q.root.children) == 0 {
		q.coming = [len(q.coming)]*J{}
		return nil
	}
	account := q.root.children[0]
	l := account.children[0].lane
	q.root.level, account.level = account.had, l.had
	j := l.jobs[0]
	l.jobs[0], l.jobs = nil, l.jobs[1:]
	if len(l.jobs) == 0 {
		q.leaveLane(l)
	}
	l.near = max(l.near-1, 0)
	if depth := q.nearDepth(); l.near <= depth-depth/16 && l.near < len(l.jobs) { // several at once cost their user less
		depth = min(depth, len(l.jobs))
		q.neared, l.near = append(q.neared, l.jobs[l.near:depth]...), depth
	}
	q.ready.Add(-1)
	q.serve(l)
	q.coming = [len(q.coming)]*J{}
	copy(q.coming[:], l.jobs)
	return j
}

// Coming returns the jobs that were next in the lane of the one that Take last returned, or nils. It is for the goroutine that takes.
func (q *Queue[J]) Coming() [3]*J { return q.coming }

// Neared returns the jobs whose turns came near at the last Take. It is for the goroutine that takes, until it takes again.
func (q *Queue[J]) Neared() []*J { return q.neared }

func (q *Queue[J]) serve(l *lane[J]) {
	q.serving = l
	if l.who != Server {
		if l.who != q.latest.who {
			q.previous = q.latest
		}
		q.latest = visit{l.who, q.now}
	}
}

// Resume is Take for a job that was taken before, and has been kept elsewhere since. Charge must follow.
func (q *Queue[J]) Resume(now time.Duration, who limits.Person) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.now = now
	l := q.laneOf(who)
	l.had, l.parent.had = max(l.had, l.parent.level), max(l.parent.had, q.root.level) // as on entering, or the charge might be lost
	q.serve(l)
}

// TakeResting is Take for the first job that pick chooses from a lane that is resting. The lanes take
// turns. One whose job then proves costly gives no more until its rest is over.
func (q *Queue[J]) TakeResting(now time.Duration, pick func(*J) bool) *J {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.now = now
	for turn, l := range q.resting {
		if l.mustRest {
			continue
		}
		if i := slices.IndexFunc(l.jobs, pick); i >= 0 {
			j := l.jobs[i]
			if l.jobs = slices.Delete(l.jobs, i, i+1); i < l.near {
				l.near--
			}
			q.serve(l)
			q.resting = append(slices.Delete(q.resting, turn, turn+1), l)
			return j
		}
	}
	return nil
}

// A Cost is what a job used.
type Cost struct {
	Took time.Duration
	// Own is as much of that as was surely the job's doing. Only it can earn a rest.
	Own time.Duration
	// Bytes are those that it wrote, unless something else limits them.
	Bytes int
}

func (c Cost) rest() time.Duration {
	excess := min(max(c.Own-briefJob, 0), time.Second)
	return min(excess*excess/restScale+restPerByte*time.Duration(c.Bytes), maxRest)
}

// Charge says what the job that was last taken has cost.
func (q *Queue[J]) Charge(c Cost) {
	q.mu.Lock()
	defer q.mu.Unlock()
	l := q.serving
	l.parent.charge(c.Took / time.Duration(min(max(len(l.parent.children), 1), maxWeight)))
	l.charge(c.Took)
	othersAtWork := q.previous.who != Server && q.now-q.previous.at < atWorkFor
	if l.who == Server || !othersAtWork {
		return
	}
	ended := q.now + c.Took
	l.restedFrom = max(l.restedFrom, ended-restForgiven) + c.rest()
	switch {
	case l.isResting:
		l.mustRest = c.rest() > cheapRest
	case l.restedFrom > ended:
		q.leaveLane(l)
		l.isResting, q.resting = true, append(q.resting, l)
		q.ready.Add(-int64(len(l.jobs)))
	}
}

func (q *Queue[J]) endRests() {
	q.resting = slices.DeleteFunc(q.resting, func(l *lane[J]) bool {
		if l.restedFrom > q.now && !q.closed {
			return false
		}
		l.isResting, l.mustRest = false, false
		if len(l.jobs) > 0 {
			q.enterLane(l)
			q.ready.Add(int64(len(l.jobs)))
		}
		return true
	})
}

// NextRestEnds returns when to Take again though nothing was Put, if ever.
func (q *Queue[J]) NextRestEnds() (at time.Duration, resting bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, l := range q.resting {
		if !resting || l.restedFrom < at {
			at, resting = l.restedFrom, true
		}
	}
	return at, resting
}

// Close refuses further jobs, and ends all rests. The jobs that are waiting must still be taken.
func (q *Queue[J]) Close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
}

func (f *flow[J]) enter() {
	if f.parent != nil && f.index == 0 {
		f.had = max(f.had, f.parent.level) // idleness earns no credit
		heap.Push(&f.parent.children, f)
		f.parent.enter()
	}
}

func (f *flow[J]) leave() {
	if f.index != 0 {
		heap.Remove(&f.parent.children, f.index-1)
		if len(f.parent.children) == 0 {
			f.parent.leave()
		}
	}
}

func (f *flow[J]) charge(cost time.Duration) {
	f.had += cost
	if f.index != 0 {
		heap.Fix(&f.parent.children, f.index-1)
	}
}

type flowHeap[J any] []*flow[J]

func (h flowHeap[J]) Len() int           { return len(h) }
func (h flowHeap[J]) Less(i, j int) bool { return h[i].had < h[j].had }

func (h flowHeap[J]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i+1, j+1
}

func (h *flowHeap[J]) Push(f any) {
	*h = append(*h, f.(*flow[J]))
	(*h)[len(*h)-1].index = len(*h)
}

func (h *flowHeap[J]) Pop() any {
	f := (*h)[len(*h)-1]
	*h, f.index = (*h)[:len(*h)-1], 0
	return f
}
