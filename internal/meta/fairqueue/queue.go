// Package fairqueue orders the work of the primary's sequencer. Each account has a lane,
// and the lane that has had the least of the sequencer goes next.
//
// Invariants:
//   - A lane's jobs keep their order.
//   - A flood, or a run of costly jobs, delays another account by one job.
//   - A lane that is full holds up only its own account.
//
// There is one lock, and no job runs under it.
package fairqueue

import (
	"container/heap"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/wait"
)

// laneJobs is how many jobs one account may have waiting before its streams do.
const laneJobs = 4096

// A Queue holds jobs of type J. Anyone may Put, but only one goroutine may Take and Charge.
type Queue[J any] struct {
	length atomic.Int64
	filled wait.Bell
	cost   time.Duration // not yet added to the serving lane's

	mu      sync.Mutex
	lanes   map[string]*lane[J] // those used since the queue was last empty
	waiting laneHeap[J]         // those with jobs, less the serving one
	serving *lane[J]
	level   time.Duration // what the last lane to be served had had
	closed  bool
}

type lane[J any] struct {
	jobs []*J
	had  time.Duration
	room sync.Cond
}

// New returns an empty queue.
func New[J any]() *Queue[J] {
	return &Queue[J]{filled: wait.NewBell(), lanes: map[string]*lane[J]{}}
}

// Len returns how many jobs are waiting.
func (q *Queue[J]) Len() int { return int(q.length.Load()) }

// Filled is rung by each Put.
func (q *Queue[J]) Filled() <-chan struct{} { return q.filled }

// Put waits while the lane is full, and reports false if the queue is closed.
func (q *Queue[J]) Put(account string, j *J) bool {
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
		l = &lane[J]{room: sync.Cond{L: &q.mu}}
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

// Charge says what the job that was last taken has cost.
func (q *Queue[J]) Charge(cost time.Duration) { q.cost = cost }

// Take returns the next job, or nil.
func (q *Queue[J]) Take() *J {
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
	l := heap.Pop(&q.waiting).(*lane[J])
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

// Close refuses further jobs. Those that are waiting must still be taken.
func (q *Queue[J]) Close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.closed = true
}

type laneHeap[J any] []*lane[J]

func (h laneHeap[J]) Len() int           { return len(h) }
func (h laneHeap[J]) Less(i, j int) bool { return h[i].had < h[j].had }
func (h laneHeap[J]) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *laneHeap[J]) Push(l any)        { *h = append(*h, l.(*lane[J])) }

func (h *laneHeap[J]) Pop() any {
	l := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return l
}
