package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	throttleEvery = 100 * time.Millisecond
	// Changes are slow if they take this much longer than they do without repair, or
	// a third longer if that is more. Noise is allowed for on top of that.
	slowBy = 8 * time.Millisecond
	// throttleMemory is how long the time without repair is remembered, at least.
	throttleMemory = 20 * time.Second
	// Repair rests for learnPeriods to find that time, which it would otherwise be part of.
	learnPeriods = 5
	// mostRests is how many periods in a row it rests if even one batch is too much.
	mostRests = 3
	// A batch is slow if it takes slowTimes as long as the quickest, and slowBatch at least.
	slowTimes, slowBatch = 4, time.Second
)

// A throttle limits the blobs that are being copied at once while clients' changes, or most of its own
// batches, are slow. Pacing keeps repair from filling the link, but small blobs fill processors and
// disks first. It always allows one batch between rests, and so hardly holds back large blobs.
// See journal/417-repair-rests.md and journal/513-catching-up-among-noise.md.
type throttle struct {
	allowed        int // blobs
	busiest        int // the most blobs being copied, since the last adjustment
	sites          wire.Sites
	at, forgetAt   time.Duration
	changes        uint64
	took           time.Duration
	limit, earlier time.Duration   // beyond which a period's mean is slow, by this memory and the last; zero for none
	quiet          []time.Duration // the means of the periods in which limit is being learned
	toLearn        int             // periods, with this one
	rests          int             // in a row, with this period, to spare changes that are slow

	quickest time.Duration // of the batches; zero for none
	slow     int           // how many more batches were slow than not, since the last adjustment
}

// holds reports whether another batch must wait.
func (b *throttle) holds(copying int) bool { return b != nil && copying >= max(b.allowed, batchBlobs) }

// resting reports whether no batch may begin in this period.
func (b *throttle) resting() bool { return b != nil && b.toLearn+b.rests > 0 }

// finished is told of each batch. Stores that are choking delay saves before the primary hears of them, so only this shows it.
func (b *throttle) finished(took time.Duration, bytes uint64) {
	if b == nil || bytes > 2*batchBytes { // a large blob takes long in any case
		return
	}
	b.quickest = min(cmp.Or(b.quickest, took), took)
	if took > max(slowTimes*b.quickest, slowBatch) {
		b.slow++
	} else {
		b.slow--
	}
}

// adjust is given the primary's running totals.
func (b *throttle) adjust(now time.Duration, sites wire.Sites, copying int, changes uint64, took time.Duration) {
	// Time passes while batches are awaited, so a period usually ends just after one has.
	b.busiest = max(b.busiest, copying)
	if now-b.at < throttleEvery {
		return
	}
	room := 2*b.busiest + batchBlobs // an allowance that is not used proves nothing
	less, choking := max(min(b.allowed, room)*3/4, batchBlobs), b.slow > 0
	learning, rested, rests, atLeast := b.toLearn > 0, b.resting(), b.rests, b.allowed <= batchBlobs && b.busiest >= batchBlobs
	b.busiest, b.slow, b.toLearn, b.rests = 0, 0, max(b.toLearn-1, 0), 0
	count, total := changes-b.changes, took-b.took
	b.at, b.changes, b.took = now, changes, took
	if sites != b.sites { // changes now wait for other servers
		b.sites, b.limit, b.earlier, b.allowed, b.quiet = sites, 0, 0, batchBlobs, nil
		return
	}
	if now >= b.forgetAt {
		b.limit, b.earlier, b.forgetAt = 0, b.limit, now+throttleMemory
	}
	if choking {
		b.allowed = less
		return
	}
	if count == 0 {
		b.allowed = max(b.allowed, min(2*b.allowed, room))
		return
	}
	mean := total / time.Duration(count)
	switch {
	case b.limit == 0:
		b.limit, b.toLearn, b.quiet = limitAfter([]time.Duration{mean}), learnPeriods, nil
	case learning:
		b.quiet = append(b.quiet, mean)
		b.limit = limitAfter(b.quiet)
	case mean > min(b.limit, cmp.Or(b.earlier, b.limit)):
		b.allowed = less
		if (atLeast || rests > 0) && rests < mostRests {
			b.rests = rests + 1
		}
	case !rested:
		b.allowed = max(b.allowed, min(b.allowed+max(b.allowed/16, batchBlobs/4), room))
	}
}

// limitAfter returns the mean beyond which changes are slow, given those of some periods without repair. It goes by the middle
// one and by their spread. The best of them is so far below the usual, on noisy machines, that most periods would seem slow.
func limitAfter(quiet []time.Duration) time.Duration {
	sorted := slices.Sorted(slices.Values(quiet))
	usual := sorted[(len(sorted)-1)/2]
	noise := min(usual-sorted[0], usual/3) // the slower ones may have met the last batches
	return usual + max(slowBy, usual/3) + noise
}
