package meta

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/primary"
)

func TestACrowdHearsTheNewsInTurnAndThoseAtWorkAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const idle = 30_000
		a := newSubscribers(wait.NewNotifier())
		join := func() *caller {
			c := &caller{Client: primary.Client{Wake: wait.NewNotifier()}}
			a.join(c)
			return c
		}
		woken := func() (n int) {
			for _, c := range a.list() {
				n += len(c.Wake)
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
		if synctest.Wait(); len(working.Wake) == 0 || len(waiting.Wake) == 0 || woken() > idle/100 {
			t.Errorf("at first it woke %d: of those at work %d, and of those waiting %d", woken(), len(working.Wake), len(waiting.Wake))
		}
		if time.Sleep(tellWithin); woken() != idle+2 {
			t.Errorf("in the end it had woken only %d", woken())
		}
	})
}
