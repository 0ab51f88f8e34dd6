package repair

import (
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

	// Settling goes on beside saves, which wait behind its transactions and its syncs.
	settleBlobs = 64
	settleBytes = 1 << 20
	// settleGap lets a batch gather, since each costs two syncs and a commit.
	settleGap = 8 * time.Millisecond
)

// A debtor is one queue of debts and the walk through it.
type debtor struct {
	need catalog.Need
	walk
}

func newDebtor(need catalog.Need) *debtor {
	return &debtor{need, walk{longestPause: 10 * time.Second}}
}

// filledBy reports whether a batch is as large as this queue's may be.
func (q *debtor) filledBy(blobs int, bytes uint64) bool {
	if q.need == catalog.Unsettled {
		return blobs >= settleBlobs || bytes >= settleBytes
	}
	return blobs >= batchBlobs || bytes >= batchBytes
}

func bytesOf(debts []catalog.Debt) (bytes uint64) {
	for _, d := range debts {
		bytes += d.Size
	}
	return bytes
}

func (r *Repairer) payDebts(ctx context.Context) {
	r.dispatch(ctx, 100*time.Millisecond, new(brake), newDebtor(catalog.Endangered), newDebtor(catalog.OneSite), newDebtor(catalog.Untidy))
}

// settle has workers of its own, since inline bytes weigh on the metadata
// servers and must not queue behind large copies. It is not paced: the valve that
// let the bytes into the journal has already fitted them to the link.
func (r *Repairer) settle(ctx context.Context) {
	r.dispatch(ctx, 50*time.Millisecond, nil, newDebtor(catalog.Unsettled))
}

// dispatch keeps a few batches in flight for each running store, always taking
// the next from the first queue that has any. The brake may be nil.
func (r *Repairer) dispatch(ctx context.Context, idle time.Duration, b *brake, queues ...*debtor) {
	const mostInFlight = 256
	done := make(chan int, mostInFlight)
	began := time.Now()
	for inFlight, blobs := 0, 0; ctx.Err() == nil; {
		if b != nil {
			changes, took := r.primary.Changes()
			b.adjust(time.Since(began), r.primary.Sites(), blobs, changes, took)
		}
		running := r.scene.Load().running
		if len(done) > 0 || inFlight >= min(8+2*(running[0]+running[1]), mostInFlight) || b.holds(blobs) {
			inFlight, blobs = inFlight-1, blobs-<-done
			continue
		}
		q, batch, err := r.nextBatch(ctx, queues)
		if r.note(ctx, "reading the list of missing copies", err); q == nil || err != nil {
			wait.Sleep(ctx, idle)
		} else if len(batch) > 0 {
			inFlight, blobs = inFlight+1, blobs+len(batch)
			r.tasks.Go(func() {
				r.payBatch(ctx, q, batch)
				done <- len(batch)
			})
			if q.need == catalog.Unsettled && !q.filledBy(len(batch), bytesOf(batch)) {
				wait.Sleep(ctx, settleGap+idle/time.Duration(1+len(batch)))
			}
		}
	}
}

// nextBatch claims some debts. The queue is nil if there is nothing to look at.
func (r *Repairer) nextBatch(ctx context.Context, queues []*debtor) (from *debtor, batch []catalog.Debt, err error) {
	sc := r.scene.Load()
	last, err := view(ctx, r, catalog.LastPlace)
	if err != nil {
		return nil, nil, err
	}
	for _, q := range queues {
		if sc.sites == 0 || q.need == catalog.OneSite && sc.sites != wire.BothSites {
			continue
		}
		if span, ok := q.next(last, sc.news); ok {
			batch, err = r.takeDebts(ctx, sc, q, span)
			return q, batch, err
		}
	}
	return nil, nil, nil
}

func (r *Repairer) takeDebts(ctx context.Context, sc *scene, q *debtor, span catalog.Span) (batch []catalog.Debt, err error) {
	start, through := time.Now(), span.Through
	var seen int
	var bytes uint64
	err = r.primary.View(ctx, func(rd kv.Reader) error {
		return catalog.EachDebt(rd, q.need, span, func(d catalog.Debt) bool {
			// A blob that is only untidy can wait to learn whether it still has a copy.
			if r.payable(sc, d) && !(q.need == catalog.Untidy && d.Comparing) {
				batch, bytes = append(batch, d), bytes+d.Size
			} else {
				q.skip(d.Place)
			}
			if seen++; seen == 4*batchBlobs || q.filledBy(len(batch), bytes) {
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
	return slices.DeleteFunc(batch, func(d catalog.Debt) bool {
		if !r.urged.has(d.BlobName) && r.busy.take(d.BlobName) {
			return false
		}
		q.skip(d.Place)
		return true
	}), nil
}

// payable reports whether anything can be done about a debt just now.
func (r *Repairer) payable(sc *scene, d catalog.Debt) bool {
	if d.Inline != 0 {
		return d.Inline&^sc.sites == 0
	}
	// A blob is hopeless because of the copies that were tried. One that has been taken back since was not.
	hopeless := r.hopeless.has(d.BlobName)
	return slices.ContainsFunc(d.Copies, func(c catalog.Copy) bool { return sc.readable(c.Store) && (c.Unproven || !hopeless) })
}

func (r *Repairer) payBatch(ctx context.Context, q *debtor, batch []catalog.Debt) {
	r.note(ctx, "making missing copies", r.contain(func() error { return r.pay(ctx, batch, false) }))

	first, last := batch[0].Place, batch[len(batch)-1].Place
	err := r.primary.View(ctx, func(rd kv.Reader) error {
		return catalog.EachDebt(rd, q.need, catalog.Span{After: first - 1, Through: last}, func(d catalog.Debt) bool {
			q.skip(d.Place)
			return true
		})
	})
	if err != nil {
		q.skip(first)
		q.skip(last)
	}
}
