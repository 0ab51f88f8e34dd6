package metaclient

import (
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// What a client has answered under a hold or a delegation keeps others waiting until it reaches
// the primary. All changes share one stream, on which none can overtake. So answered work
// and a backlog are never there together:
//
//   - Nothing is answered while the unfinished changes are more than the path has lately carried in a moment.
//   - A save that would make them more first waits until all that has been answered is committed.

const (
	// leastRoom takes 3 s at 250 kbit/s.
	leastRoom = 96 << 10
	// The room grows to the bytes that were committed in one drainPeriod. Only changes that were prompt
	// count, since those that end together after a stall say nothing of the path.
	drainPeriod, promptChange = 250 * time.Millisecond, 500 * time.Millisecond
	// One long change that took under swiftChange shows that the path would carry twice as much in a moment. That is believed for swiftLasts.
	swiftChange, swiftLasts = 100 * time.Millisecond, 10 * time.Second
	// inlineShare is the share of the room that inline saves may fill, once that is more than the primary's burst.
	inlineShare = 4
)

// ErrBacklog refuses a save that would take a deferred creation or deferred attributes into a backlog.
// Nothing was sent. Those must be committed first, by themselves.
var ErrBacklog = errors.New("too many changes are queued for a save to take answered work along")

// A backlog measures the changes that have been started and have no outcome. Its lock is taken last.
type backlog struct {
	mu      wait.Latch
	bytes   int
	period  time.Time // when the present one began
	drained [2]int    // in that period, and the one before

	swift   int // the last such change's bytes
	swiftAt time.Time
}

// hasRoom reports whether so many more bytes would soon be at the primary.
func (b *backlog) hasRoom(more int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bytes+more <= b.room()
}

// inlineLimit narrows the primary's limit to what is left of its burst, or of what has lately been committed in a
// few round trips. The limit follows the load only once that has arrived, and by then a job's first saves have all been sent.
func (b *backlog) inlineLimit(limit, burst int) int {
	if burst == 0 {
		return limit
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	return min(limit, max(max(burst, b.room()/inlineShare)-b.bytes, wire.TinyInline))
}

func (b *backlog) room() int {
	switch age := time.Since(b.period); {
	case age >= 2*drainPeriod:
		b.period, b.drained = time.Now(), [2]int{}
	case age >= drainPeriod:
		b.period, b.drained = b.period.Add(drainPeriod), [2]int{0, b.drained[0]}
	}
	if b.swift > 0 && time.Since(b.swiftAt) >= swiftLasts {
		b.swift = 0
	}
	return max(leastRoom, b.drained[0], b.drained[1], 2*b.swift)
}

// noteLong is for a change that has been answered, so that a writer of middling files keeps its room through a pause.
func (b *backlog) noteLong(size int, took time.Duration) {
	if size <= leastRoom {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.swift, b.swiftAt = 0, time.Now(); took < swiftChange {
		b.swift = size
	}
}

// add counts a change, and reports whether there was room for it.
func (b *backlog) add(size int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.bytes += size
	return b.bytes <= b.room()
}

func (b *backlog) remove(size int, prompt bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.room()
	b.bytes -= size
	if prompt {
		b.drained[0] += size
	}
}

// yieldToAnswered is for a change that the backlog has no room for, and has counted, so that no more is answered.
// Only the kinds that can be long wait, as answered work may need any of the others.
func (r *Router) yieldToAnswered(ctx context.Context, req *wire.Request) error {
	save := wire.SaveIn(req)
	switch {
	case save == nil && req.GetSetXattr() == nil, req.Delegated.GetBehind():
		return nil
	case save != nil && save.IfCtime != nil, req.GetCreate() != nil && r.leases.IsDeferredWork(req):
		if len(save.Uploads) > 0 {
			return ErrBacklog
		}
		return nil
	}
	return r.leases.CommitAnswered(ctx)
}
