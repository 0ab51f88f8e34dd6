package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
)

func TestManyDeadStoresAreRedialledNoMoreOftenThanAFew(t *testing.T) {
	for channels, want := range map[int][2]int64{4: {18, 21}, 100: {150, 250}, 500: {150, 250}} {
		synctest.Test(t, func(t *testing.T) {
			const seconds = 60
			ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
			defer cancel()
			var r redials
			var attempts atomic.Int64
			var all sync.WaitGroup
			for i := range channels {
				all.Go(func() {
					time.Sleep(time.Duration(i)) // so that none wake at the same instant, in an order left to chance
					for wait.Sleep(ctx, reconnect.Backoff.MaxDelay) {
						r.await(ctx)
						attempts.Add(1)
					}
				})
			}
			all.Wait()
			if rate := attempts.Load() / seconds; rate < want[0] || rate > want[1] {
				t.Errorf("%d channels made %d attempts a second", channels, rate)
			}
		})
	}
}
