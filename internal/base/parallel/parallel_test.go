package parallel

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestATreeDeeperThanTheCrewIsWalkedWithinItsBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const depth, width = 2 * Size / 4, 10
		c := New()
		var running, done atomic.Int64
		var walk func(level int)
		walk = func(level int) {
			var children sync.WaitGroup
			defer children.Wait()
			if level < depth {
				c.Branch(&children, func() { walk(level + 1) })
			}
			for range width {
				c.Leaf(t.Context(), &children, 1, func() {
					if running.Add(1) > Size {
						t.Error("too many leaves at once")
					}
					time.Sleep(time.Second)
					running.Add(-1)
					done.Add(1)
				})
			}
		}
		walk(1)
		if done.Load() != depth*width {
			t.Errorf("%d leaves were done, want %d", done.Load(), depth*width)
		}
	})
}
