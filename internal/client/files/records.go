package files

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/client/files/saveplan"
	"github.com/twinfs/twinfs/internal/client/files/work"
)

// The kernel may cut one appended record into several requests, and FUSE does not say that it has:
//  1. The first part is appended, and saved, as O_DSYNC or any close demands.
//  2. Another machine's append is saved.
//  3. The second part is appended, and the record is torn.
//
// So an append that may have more to come takes a lease on the whole file. That lease takes appends, whatever
// becomes of it, until a moment that is known to lie between two calls.
// If the lease lapses, step 2 can happen all the same. The primary then refuses the save of step 3.
// See journal/152-appends-are-shown-once-saved.md.

// fenceWithin is how long another machine waits for a record's end, before the lease lapses.
const fenceWithin = 10 * time.Second

// A Fence calls between once, at a moment when no program is inside a write to the file, and then returns.
// If it cannot find such a moment, it returns without calling between.
type Fence func(ctx context.Context, between func())

// AppendPart is Append for bytes that the same call may follow with more.
func (h *writer) AppendPart(ctx context.Context, p []byte, fence Fence) error {
	return h.append(ctx, p, need{Range: everything.Range, appends: true}, fence)
}

// isInRecord reports whether the last append under a lease, which may be nil, may have more to come.
func (l *lease) isInRecord() bool { return l != nil && l.fence != nil && l.state != leaseEnded }

// handOver has a lease that is in a record end between two calls, and its edits saved. The caller holds v.mu.
func (v *sharedFile) handOver(l *lease) {
	if l.fenced != nil {
		return
	}
	l.fenced = make(chan struct{})
	fence := l.fence
	v.engine.workers.SpawnAlways(func() {
		fence(v.engine.workers.Context(), func() {
			v.mu.Lock()
			defer v.mu.Unlock()
			l.state = leaseEnded
		})
		v.mu.Lock()
		defer v.mu.Unlock()
		close(l.fenced)
		if d := v.open; d != nil && d.lease == l {
			v.demand(d, saveplan.Background)
		}
	})
}

// awaitRecordsEnd returns once a lease takes no more edits. It lets the lease lapse if that takes long.
func (v *sharedFile) awaitRecordsEnd(ctx context.Context, l *lease) error {
	for lapses := false; ; lapses = true {
		v.mu.Lock()
		if !l.isInRecord() {
			l.state = leaseEnded
			v.mu.Unlock()
			return nil
		}
		v.handOver(l)
		fenced := l.fenced
		v.mu.Unlock()
		if lapses {
			l.Lapse()
			if work.IsClosed(fenced) { // in vain
				fenced = nil
			}
		}
		select {
		case <-fenced:
		case <-time.After(fenceWithin):
		case <-ctx.Done():
			return work.Interrupted(ctx)
		}
	}
}
