package catalog

import (
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1420DeadCopiesMakeWayForALargerBlobThatTheSiteLacks(t *testing.T) {
	deadCopiesThatGo(t, 150, map[uint64]int{50: 1, 103: 1, 104: 0}) // repair leaves 4 bytes to saves
}

// Repair leaves 32 GiB of this store to saves, so it stops long before the store is nearly full.
func TestX1702DeadCopiesMakeWayBeforeRepairStopsForRoom(t *testing.T) {
	deadCopiesThatGo(t, 1<<40, map[uint64]int{5 << 30: 1, 32 << 30: 1, 35 << 30: 1, 36 << 30: 0})
}

// deadCopiesThatGo has a store with one replaced copy, at a site that lacks a blob of 100 bytes.
func deadCopiesThatGo(t *testing.T, capacity uint64, byFreeBytes map[uint64]int) {
	for free, want := range byFreeBytes {
		w := newWorld(t)
		w.write("x", north1, south1)
		w.sweep(south1)
		w.env.Sites = northOnly
		w.must(w.save(ino, nil, truncate(0)))
		w.write(strings.Repeat("y", 100), north1, north2)
		w.release()
		w.env.Sites = wire.BothSites
		w.alter(func(tx kv.Txn, id uint32) (*Store, error) {
			return Heard(tx, id, w.store(id).Incarnation, Room{Capacity: capacity, Free: free})
		}, south1)
		if got := w.deleteDead(south1); got != want {
			t.Errorf("with %d bytes free for a blob of 100, %d dead copies went, want %d", free, got, want)
		}
	}
}
