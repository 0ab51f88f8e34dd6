package storeclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func beginReads(c *Client, store *wire.StoreInfo, count int) (reads []*readWatch) {
	for range count {
		reads = append(reads, &readWatch{client: c, store: store, began: time.Now(), size: SmallBlob, timed: true})
	}
	return reads
}

func endReadsAfter(took time.Duration, reads []*readWatch) {
	time.Sleep(took)
	for _, w := range reads {
		w.ended()
	}
}

func TestAStoreLagsOnlyIfOthersLeaveItsReadsBehind(t *testing.T) {
	const usual = 10 * time.Millisecond
	quick, near, far := &wire.StoreInfo{Id: 1}, &wire.StoreInfo{Id: 2}, &wire.StoreInfo{Id: 3, Site: 1}
	for what, c := range map[string]struct {
		store           *wire.StoreInfo
		reads           int
		othersEnd, lags bool
	}{
		"a store with a queue":   {near, 30, true, true},
		"two unlucky reads":      {near, 2, true, false},
		"the client's own pause": {near, 30, false, false},
		"a long link":            {far, 30, true, false},
	} {
		t.Run(what, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := new(Client)
				endReadsAfter(usual, beginReads(client, quick, 26))
				endReadsAfter(time.Second, beginReads(client, quick, 6)) // enough to raise the limit for a repeat
				waiting := beginReads(client, c.store, c.reads)
				if time.Sleep(100 * time.Millisecond); c.othersEnd {
					endReadsAfter(usual, beginReads(client, quick, 1))
				}
				for _, w := range waiting {
					w.compare()
					w.compare()
				}
				if got := client.experience.slowToRead(c.store); got != c.lags {
					t.Fatalf("reads go round it: %v", got)
				}
				if time.Sleep(declineLasts); client.experience.slowToRead(c.store) {
					t.Error("it is never tried again")
				}
			})
		})
	}
}
