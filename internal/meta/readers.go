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

	cold  coldness
	stall commitStall
}

// start starts their goroutines. There are more of them than processors, since some wait for the disk.
func (r *readers) start() {
	r.queue, r.listings = make(chan []call, readQueue), make(chan []call, readQueue)
	for range 4 * procs.Most() {
		r.tasks.start(func(ctx context.Context) {
			ctx, cancel := context.WithCancel(ctx) // a shared one's channel would be contended
			defer cancel()
			for {
				select {
				case reads := <-r.queue:
					r.answerReads(reads)
				case listing := <-r.listings:
					r.answerReads(listing)
				case <-ctx.Done():
					return
				}
				r.turnstile.giveWay()
			}
		})
	}
}

// answerReads ends the turn that they share.
func (r *readers) answerReads(reads []call) {
	defer r.turns.Release(reads[0].person(), 1)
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
	listing := c.GetReadDir() != nil // which the others should not wait for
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
	queue := r.queue
	if reads[0].GetReadDir() != nil {
		queue = r.listings
	}
	switch {
	case !r.turns.TryAcquire(who, 1):
		r.tasks.Go(func() { // the stream may have others' requests behind these
			if r.turns.Acquire(ctx, who, 1) == nil {
				r.answerReads(reads)
			} else {
				refuseAll(reads)
			}
		})
	case b.batch == 1 && queue != r.listings && !r.cold.holds():
		r.answerReads(reads)
	default:
		select {
		case queue <- reads:
		case <-ctx.Done():
			r.turns.Release(who, 1)
			refuseAll(reads)
		}
	}
}

func refuseAll(calls []call) {
	for _, c := range calls {
		c.refuse(wire.WrongServer)
	}
}
