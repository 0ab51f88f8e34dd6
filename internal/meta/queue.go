package meta

import (
	"container/heap"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/wait"
)

// laneJobs is how many jobs one account may have waiting before its streams do.
const laneJobs = 4096

// A jobQueue orders the sequencer's work. Each account has a lane, in which jobs keep
// their order, and the lane that has had the least of the sequencer goes next. So a
// flood, or a run of costly changes, delays another account by one job.
//
// Only the sequencer may take and charge.
type jobQueue struct {
	length atomic.Int64
	filled wait.Bell
	cost   time.Duration // not yet added to the serving lane's

	mu      sync.Mutex
	lanes   map[string]*lane // those used since the queue was last empty
	waiting laneHeap         // those with jobs, less the serving one
	serving *lane
	level   time.Duration // what the last lane to be served had had
	closed  bool
}

type lane struct {
	jobs []*job
	had  time.Duration
	room sync.Cond
}

func newJobQueue() *jobQueue {
	return &jobQueue{filled: wait.NewBell(), lanes: map[string]*lane{}}
}

// put reports false if the queue is closed.
func (q *jobQueue) put(account string, j *job) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	// Whoever is woken goes in, even if another was quicker, or it might starve.
	if l := q.lanes[account]; l != nil && len(l.jobs) >= laneJobs && !q.closed {
		l.room.Wait()
	}
	if q.closed {
		return false
	}
	l := q.lanes[account]
	if l == nil {
		l = &lane{room: sync.Cond{L: &q.mu}}
		q.lanes[account] = l
	}
	if l.jobs = append(l.jobs, j); len(l.jobs) == 1 && l != q.serving {
		l.had = max(l.had, q.level) // idleness earns no credit
		heap.Push(&q.waiting, l)
	}
	q.length.Add(1)
	q.filled.Ring()
	return true
}

// charge says what the job that was last taken has cost.
func (q *jobQueue) charge(cost time.Duration) { q.cost = cost }

// take returns the next job, or nil.
func (q *jobQueue) take() *job {
	q.mu.Lock()
	defer q.mu.Unlock()
	if l := q.serving; l != nil {
		if l.had, q.cost, q.serving = l.had+q.cost, 0, nil; len(l.jobs) > 0 {
			heap.Push(&q.waiting, l)
		}
	}
	if len(q.waiting) == 0 {
		clear(q.lanes)
		return nil
	}
	l := heap.Pop(&q.waiting).(*lane)
	j := l.jobs[0]
	l.jobs[0], l.jobs = nil, l.jobs[1:]
	q.serving, q.level = l, l.had
	q.length.Add(-1)
	if len(l.jobs) == 0 {
		l.room.Broadcast()
	} else if len(l.jobs) < laneJobs {
		l.room.Signal()
	}
	return j
}

// close refuses further jobs. Those that are waiting must still be taken.
func (q *jobQueue) close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
}

type laneHeap []*lane

func (h laneHeap) Len() int           { return len(h) }
func (h laneHeap) Less(i, j int) bool { return h[i].had < h[j].had }
func (h laneHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *laneHeap) Push(l any)        { *h = append(*h, l.(*lane)) }

func (h *laneHeap) Pop() any {
	l := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return l
}
