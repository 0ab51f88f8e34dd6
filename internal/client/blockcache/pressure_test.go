package blockcache

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheCacheGrowsIntoSpareMemoryAndGivesItBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		share, s := Share{Least: 2 * Large, Most: 20 * Large, Reserve: 10 * Large}, newStored(1, 8*Large)
		c := New(share.Least, nil)
		var programs atomic.Int64
		go c.KeepWithin(t.Context(), share, func() int64 { return 100*Large - programs.Load() - c.Used() })
		synctest.Wait()
		want(t, "at first", s.fetches(t, c, 0, s.name.Size), s.name.Size)
		want(t, "again", s.fetches(t, c, 0, s.name.Size), 0)
		programs.Store(85 * Large)
		time.Sleep(time.Second)
		want(t, "beside a program", c.Used(), 4*(Large+blockOverhead))
		programs.Store(100 * Large)
		time.Sleep(time.Second)
		want(t, "on a full machine", c.Used(), Large+blockOverhead)
	})
}
