package files

import (
	"context"

	"github.com/twinfs/twinfs/internal/client/files/saveplan"
	"github.com/twinfs/twinfs/internal/client/files/work"
)

// The kernel may cut one appended record into several requests, and FUSE does not say that it has:
//  1. The first part is appended, and saved, as O_DSYNC or any close demands.
//  2. Another machine's append is saved.
//  3. The second part is appended, and the record is torn.
//
// So an append that may have more to come takes a lease on the whole file. That lease takes appends, whatever
// becomes of it, until a moment that is known to lie between two calls. See journal/152-appends-are-shown-once-saved.md.

// A Fence calls between once, at a moment when no program is inside a write to the file, and then returns.
// If it cannot find such a moment in time, it calls between all the same.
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
		defer close(l.fenced)
		fence(v.engine.workers.Context(), func() {
			v.mu.Lock()
			defer v.mu.Unlock()
			l.state = leaseEnded
			if d := v.open; d != nil && d.lease == l {
				v.demand(d, saveplan.Background)
			}
		})
	})
}

// awaitRecordsEnd returns once a lease takes no more edits.
func (v *sharedFile) awaitRecordsEnd(ctx context.Context, l *lease) error {
	v.mu.Lock()
	if !l.isInRecord() {
		l.state = leaseEnded
		v.mu.Unlock()
		return nil
	}
	v.handOver(l)
	v.mu.Unlock()
	return work.Await(ctx, l.fenced)
}
