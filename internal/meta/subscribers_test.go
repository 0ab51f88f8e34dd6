package meta

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
)

func TestACrowdHearsTheNewsInTurnAndThoseAtWorkAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const idle = 30_000
		a := newSubscribers()
		join := func() *caller {
			c := &caller{wake: wait.NewNotifier()}
			a.join(c)
			return c
		}
		woken := func() (n int) {
			for _, c := range a.list() {
				n += len(c.wake)
			}
			return n
		}
		for range idle {
			join()
		}
		working, waiting := join(), join()
		working.worksUntil.Store(int64(time.Minute))
		waiting.waiting.Add(1)
		go a.run(t.Context(), func() time.Duration { return time.Second })

		a.news.Notify()
		if synctest.Wait(); len(working.wake) == 0 || len(waiting.wake) == 0 || woken() > idle/100 {
			t.Errorf("at first it woke %d: of those at work %d, and of those waiting %d", woken(), len(working.wake), len(waiting.wake))
		}
		if time.Sleep(tellWithin); woken() != idle+2 {
			t.Errorf("in the end it had woken only %d", woken())
		}
	})
}
