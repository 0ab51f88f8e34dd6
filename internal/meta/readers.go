package meta

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/base/procs"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/rules"
	"github.com/twinfs/twinfs/internal/net/limits"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	readQueue = 1024
	// Waking a reader costs about as much as a read, so those of a large batch are
	// handed over in bundles. There are still several, in case they wait for the disk.
	bundlesInBatch = 4
	maxBundle      = 16
)

// The readers answer reads from the database.
type readers struct {
	driver   *driver
	database *metadb.DB
	rules    *rules.Runner
	turns    *limits.Pool
	now      func() time.Duration
	tasks    *tasks

	turnstile turnstile // of the streams that send the answers

	// A listing can cost a hundred other reads, which must not wait behind thousands of them.
	queue, listings chan []call
	listingTurns    *limits.Pool
	listingSlots    slots

	cold  coldness
	stall commitStall
}

// start starts their goroutines. There are more of them than processors, since some wait for the disk.
func (r *readers) start() {
	r.queue, r.listings = make(chan []call, readQueue), make(chan []call, readQueue)
	r.listingSlots = make(slots, max(procs.Most()/2, 1))
	for range 4 * procs.Most() {
		r.tasks.start(func(ctx context.Context) { r.serve(ctx, r.queue, r.turnstile.giveWay) })
		// Listings queue with the streams, and so get only the time that those leave. Otherwise pings would
		// go unanswered, and the clients would take their listings to another server.
		r.tasks.start(func(ctx context.Context) { r.serve(ctx, r.listings, func() { r.turnstile.pass(false) }) })
	}
}

func (r *readers) serve(ctx context.Context, queue chan []call, rest func()) {
	ctx, cancel := context.WithCancel(ctx) // a shared one's channel would be contended
	defer cancel()
	for {
		select {
		case reads := <-queue:
			r.answerReads(reads)
			rest()
		case <-ctx.Done():
			return
		}
	}
}

func (c call) isListing() bool {
	return c.GetReadDir() != nil || c.GetSnapshotDiff() != nil || c.IsSurvey()
}

func (r *readers) laneOf(reads []call) (queue chan []call, turns *limits.Pool) {
	if reads[0].isListing() {
		return r.listings, r.listingTurns
	}
	return r.queue, r.turns
}

// answerReads ends the turn that they share.
func (r *readers) answerReads(reads []call) {
	_, turns := r.laneOf(reads)
	defer turns.Release(reads[0].person(), 1)
	if reads[0].isListing() && r.turnstile.streams.Load() > crowdSize {
		defer r.listingSlots.take()()
	}
	for _, c := range reads {
		r.answerRead(c)
	}
}

// A bundler gathers one person's reads from one batch.
type bundler struct {
	readers *readers
	batch   int // requests
	reads   []call
}

func (b *bundler) add(c call) {
	listing := c.isListing() // which the others should not wait for
	if listing || len(b.reads) > 0 && b.reads[0].Caller.GetUid() != c.Caller.GetUid() {
		b.handOver()
	}
	size := min(max(b.batch/bundlesInBatch, 1), maxBundle)
	if b.reads == nil {
		b.reads = make([]call, 0, size)
	}
	b.reads = append(b.reads, c)
	if listing || len(b.reads) == size {
		b.handOver()
	}
}

// handOver has the gathered reads answered. One that came alone is not worth a reader,
// unless it is likely to wait for the disk.
func (b *bundler) handOver() {
	reads := b.reads
	b.reads = nil
	if len(reads) == 0 {
		return
	}
	r, ctx, who := b.readers, reads[0].from.Ctx, reads[0].person()
	queue, turns := r.laneOf(reads)
	// Even a read that has waited for its turn goes to a reader. Thirty centres have hundreds of turns between them.
	enqueue := func() {
		select {
		case queue <- reads:
		case <-ctx.Done():
			turns.Release(who, 1)
			refuseAll(reads)
		}
	}
	switch {
	case !turns.TryAcquire(who, 1):
		r.tasks.Go(func() { // the stream may have others' requests behind these
			if turns.Acquire(ctx, who, 1) == nil {
				enqueue()
			} else {
				refuseAll(reads)
			}
		})
	case b.batch == 1 && queue != r.listings && !r.cold.holds():
		r.answerReads(reads)
	default:
		enqueue()
	}
}

func refuseAll(calls []call) {
	for _, c := range calls {
		c.refuse(wire.WrongServer)
	}
}
