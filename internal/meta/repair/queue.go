package repair

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	batchBlobs = 256     // in one command, and so in one transaction
	batchBytes = 4 << 20 // after which a batch is closed

	// Destaging goes on beside saves, which wait behind its transactions and its syncs.
	destageBlobs = 64
	destageBytes = 1 << 20
	// destageGap lets a batch gather, since each costs two syncs and a commit.
	destageGap = 8 * time.Millisecond
)

// A queueCursor is one queue of missing copies and the walk through it.
type queueCursor struct {
	need    catalog.Need
	proving bool // it makes no copies
	// A cursor may leave the blobs that only a slow store can give to another, which has no other work. See slow.go.
	aside, asideOf *queueCursor
	walk
}

func newQueueCursor(need catalog.Need) *queueCursor {
	return &queueCursor{need: need, walk: walk{longestPause: 10 * time.Second}}
}

// newProvingCursor returns a second walk through OneSite, for outages, in which the first
// rests. A copy that was taken back may then be the only one that readers can reach.
func newProvingCursor() *queueCursor {
	q := newQueueCursor(catalog.OneSite)
	q.proving = true
	return q
}

// setAside gives a cursor another, for the blobs that need a slow store.
func (q *queueCursor) setAside() *queueCursor {
	q.aside = &queueCursor{need: q.need, asideOf: q, walk: walk{longestPause: shortestPause}}
	return q.aside
}

// putOff asks for another look at an entry, after a pause that grows while nothing can be done.
func (q *queueCursor) putOff(place uint64) { cmp.Or(q.asideOf, q).skip(place) }

// rests reports whether the queue is to be left alone for now.
func (q *queueCursor) rests(sc *clusterState) bool {
	if q.proving {
		return sc.sites == wire.BothSites
	}
	return q.need == catalog.OneSite && sc.sites != wire.BothSites && !sc.anyDrain()
}

// filledBy reports whether a batch is as large as this queue's may be.
func (q *queueCursor) filledBy(blobs int, bytes uint64) bool {
	if q.need == catalog.Undestaged {
		return blobs >= destageBlobs || bytes >= destageBytes
	}
	return blobs >= batchBlobs || bytes >= batchBytes
}

func bytesOf(backlog []catalog.QueueEntry) (bytes uint64) {
	for _, d := range backlog {
		bytes += d.Size
	}
	return bytes
}

func (r *Repairer) workOffBacklog(ctx context.Context) {
	var queues, aside []*queueCursor
	for _, need := range []catalog.Need{catalog.Endangered, catalog.OneSite, catalog.Untidy} {
		q := newQueueCursor(need)
		queues, aside = append(queues, q), append(aside, q.setAside())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.tasks.Go(func() {
		r.keepRunning(ctx, func(ctx context.Context) { r.dispatch(ctx, shortestPause, new(throttle), aside...) })
	})
	r.dispatch(ctx, 100*time.Millisecond, new(throttle), append(queues, newProvingCursor())...)
}

// destage has workers of its own, since inline bytes weigh on the metadata
// servers and must not queue behind large copies. It is not paced: admission control that
// let the bytes into the journal has already fitted them to the link.
func (r *Repairer) destage(ctx context.Context) {
	r.dispatch(ctx, 50*time.Millisecond, nil, newQueueCursor(catalog.Undestaged))
}

// dispatch keeps a few batches in flight for each running store, always taking
// the next from the first queue that has any. The throttle may be nil.
func (r *Repairer) dispatch(ctx context.Context, idle time.Duration, b *throttle, queues ...*queueCursor) {
	const mostInFlight = 256
	type outcome struct {
		batch []catalog.QueueEntry
		took  time.Duration
	}
	done := make(chan outcome, mostInFlight)
	began := time.Now()
	for inFlight, blobs := 0, 0; ctx.Err() == nil; {
		if b != nil {
			changes, took := r.primary.Changes()
			b.adjust(time.Since(began), r.primary.Sites(), blobs, changes, took)
		}
		running := r.clusterState.Load().running
		if len(done) > 0 || inFlight >= min(8+2*(running[0]+running[1]), mostInFlight) || b.holds(blobs) {
			o := <-done
			b.finished(o.took, bytesOf(o.batch))
			inFlight, blobs = inFlight-1, blobs-len(o.batch)
			continue
		}
		if b.resting() {
			wait.Sleep(ctx, throttleEvery/4)
			continue
		}
		q, batch, err := r.nextBatch(ctx, queues)
		r.note(ctx, "reading the list of missing copies", err)
		if q == nil || err != nil {
			wait.Sleep(ctx, idle)
		} else if len(batch) > 0 {
			inFlight, blobs = inFlight+1, blobs+len(batch)
			r.tasks.Go(func() {
				start := time.Now()
				r.replicateBatch(ctx, q, batch)
				done <- outcome{batch, time.Since(start)}
			})
			if q.need == catalog.Undestaged && !q.filledBy(len(batch), bytesOf(batch)) {
				wait.Sleep(ctx, destageGap+idle/time.Duration(1+len(batch)))
			}
		}
	}
}

// nextBatch claims some missing copies. The queue is nil if there is nothing to look at.
func (r *Repairer) nextBatch(ctx context.Context, queues []*queueCursor) (from *queueCursor, batch []catalog.QueueEntry, err error) {
	sc := r.clusterState.Load()
	var last uint64
	if queues[0].asideOf == nil { // or else it has no new entries to look for
		if last, err = view(ctx, r, catalog.LastPlace); err != nil {
			return nil, nil, err
		}
	}
	for _, q := range queues {
		if sc.sites == 0 || q.rests(sc) {
			continue
		}
		if span, ok := q.next(last, sc.news); ok {
			batch, err = r.takeEntries(ctx, sc, q, span)
			return q, batch, err
		}
	}
	return nil, nil, nil
}

func (r *Repairer) takeEntries(ctx context.Context, sc *clusterState, q *queueCursor, span catalog.Span) (batch []catalog.QueueEntry, err error) {
	start, through := time.Now(), span.Through
	var seen int
	var bytes uint64
	err = r.primary.View(ctx, func(rd kv.Reader) error {
		return catalog.EachQueued(rd, q.need, span, func(d catalog.QueueEntry) bool {
			switch {
			case q.proving && !sc.awaitsProof(d):
				// It is not visited again, unless it takes back a copy and so gets a new place.
			case q.proving && sc.canProve(d):
				batch, bytes = append(batch, d), bytes+d.Size
			// A blob that is only untidy can wait to learn whether it still has a copy.
			case q.proving || !sc.canReplicate(d) || q.need == catalog.Untidy && d.Comparing:
				q.putOff(d.Place)
			case q.aside != nil && sc.needsSlowSource(d.Blob):
				q.aside.skip(d.Place)
			case q.asideOf != nil && !sc.needsSlowSource(d.Blob):
				q.putOff(d.Place)
			default:
				batch, bytes = append(batch, d), bytes+d.Size
			}
			seen++
			if seen == 4*batchBlobs || q.filledBy(len(batch), bytes) {
				through = d.Place
				return false
			}
			return true
		})
	})
	if err != nil {
		return nil, err
	}
	q.visited(through, time.Since(start))
	return slices.DeleteFunc(batch, func(d catalog.QueueEntry) bool {
		if !r.expedited.has(d.BlobName) {
			if taken := r.busy.take(d.BlobName); taken {
				return false
			}
		}
		q.putOff(d.Place)
		return true
	}), nil
}

// anyDrain reports whether a store that is up, at a site in sync, is being drained.
func (sc *clusterState) anyDrain() bool {
	for _, s := range sc.stores {
		if s.Draining && s.State == catalog.Up && sc.sites.Has(s.Site) {
			return true
		}
	}
	return false
}

// awaitsProof reports whether a site in sync has a copy that readers are denied until it is proven.
func (sc *clusterState) awaitsProof(d catalog.QueueEntry) bool {
	return d.Withheld && slices.ContainsFunc(d.Copies, func(c catalog.Copy) bool { return c.Unproven && sc.sites.Has(c.Site) })
}

// canProve reports whether such a copy can be read just now.
func (sc *clusterState) canProve(d catalog.QueueEntry) bool {
	return slices.ContainsFunc(d.Copies, func(c catalog.Copy) bool { return c.Unproven && sc.sites.Has(c.Site) && sc.up(c.Store) })
}

// canReplicate reports whether anything can be done about an entry just now.
func (sc *clusterState) canReplicate(d catalog.QueueEntry) bool {
	// What lacks only the site that is away can wait for it, but a drain cannot.
	leaving := slices.ContainsFunc(d.Copies, func(c catalog.Copy) bool { return c.Leaving && sc.sites.Has(c.Site) })
	switch {
	case d.Inline != 0:
		return leaving || d.Inline&^sc.sites == 0
	case !leaving && sc.sites != wire.BothSites && d.Need() == catalog.OneSite:
		return false
	}
	return slices.ContainsFunc(d.Copies, func(c catalog.Copy) bool {
		return sc.readable(c.Store) && (c.Unproven || !sc.unreadable.has(suspect{d.BlobName, c.Store, c.Serial}))
	})
}

// proveBatch proves what some claimed blobs have taken back, and gives up the claims.
func (r *Repairer) proveBatch(ctx context.Context, batch []catalog.QueueEntry) error {
	defer func() {
		for _, d := range batch {
			r.busy.drop(d.BlobName)
		}
	}()
	_, err := r.proveTakenBack(ctx, batch, false)
	return err
}

func (r *Repairer) replicateBatch(ctx context.Context, q *queueCursor, batch []catalog.QueueEntry) {
	if q.proving {
		r.note(ctx, "reading copies that were taken back", r.contain(func() error { return r.proveBatch(ctx, batch) }))
	} else {
		r.note(ctx, "making missing copies", r.contain(func() error { return r.replicate(ctx, batch, nil) }))
	}

	first, last := batch[0].Place, batch[len(batch)-1].Place
	err := r.primary.View(ctx, func(rd kv.Reader) error {
		return catalog.EachQueued(rd, q.need, catalog.Span{After: first - 1, Through: last}, func(d catalog.QueueEntry) bool {
			q.putOff(d.Place)
			return true
		})
	})
	if err != nil {
		q.putOff(first)
		q.putOff(last)
	}
}
