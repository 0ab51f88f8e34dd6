package catalog

import (
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1420DeadCopiesMakeWayForALargerBlobThatTheSiteLacks(t *testing.T) {
	for free, want := range map[uint64]int{50: 1, 100: 0} {
		w := newWorld(t)
		w.write("x", north1, south1)
		w.sweep(south1)
		w.env.Sites = northOnly
		w.must(w.save(ino, nil, truncate(0)))
		w.write(strings.Repeat("y", 100), north1, north2)
		w.release()
		w.env.Sites = wire.BothSites
		w.alter(func(tx kv.Txn, id uint32) (*Store, error) {
			return Heard(tx, id, w.store(id).Incarnation, Room{Capacity: 150, Free: free})
		}, south1)
		if got := w.deleteDead(south1); got != want {
			t.Errorf("with %d bytes free for a blob of 100, %d dead copies went, want %d", free, got, want)
		}
	}
}
