package limits

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// A Rate limits how much people use in a second. It is safe for concurrent use.
type Rate struct {
	policy Policy
	burst  time.Duration

	mu      sync.Mutex
	buckets map[bucketKey]*rate.Limiter
	pruneAt int
}

type bucketKey struct {
	who     Person
	account bool
}

// NewRate returns a rate that can be saved up for as long as burst.
func NewRate(burst time.Duration, perSecond Policy) *Rate {
	return &Rate{policy: perSecond, burst: burst, buckets: map[bucketKey]*rate.Limiter{}}
}

// Allow uses n if that needs no waiting.
func (r *Rate) Allow(who Person, n int) bool {
	own, shared := r.bucketsOf(who)
	now := time.Now()
	taken := own.ReserveN(now, n)
	if taken.DelayFrom(now) > 0 || !shared.AllowN(now, n) {
		taken.CancelAt(now)
		return false
	}
	return true
}

// Wait uses n as soon as it may. A person draws on the account's rate only at their
// own, so one who is far behind does not put the others behind too.
func (r *Rate) Wait(ctx context.Context, who Person, n int) error {
	own, _ := r.bucketsOf(who)
	if err := own.WaitN(ctx, n); err != nil {
		return err
	}
	_, shared := r.bucketsOf(who)
	return shared.WaitN(ctx, n)
}

func (r *Rate) bucketsOf(who Person) (own, shared *rate.Limiter) {
	limit := r.policy(who.role())
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.buckets) >= r.pruneAt {
		maps.DeleteFunc(r.buckets, func(_ bucketKey, b *rate.Limiter) bool { return b.Tokens() >= float64(b.Burst()) })
		r.pruneAt = 2*len(r.buckets) + 64
	}
	return r.bucket(bucketKey{who: who}, limit.Person), r.bucket(bucketKey{Person{Account: who.Account}, true}, limit.Account)
}

func (r *Rate) bucket(key bucketKey, perSecond int64) *rate.Limiter {
	if perSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	if r.buckets[key] == nil {
		r.buckets[key] = rate.NewLimiter(rate.Limit(perSecond), int(float64(perSecond)*r.burst.Seconds()))
	}
	return r.buckets[key]
}
