package store

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX960AStoreRemembersItsMilestoneThroughAPowerCut(t *testing.T) {
	r := newRig(t, 0)
	n, given := r.nodes[0], &wire.Milestone{Epoch: 3, Version: 7, Boot: 1 << 63}
	n.given.Store(given)
	r.eventually("the milestone is written", func() bool {
		_, err := n.fs.Stat("/data/" + milestoneFile)
		return err == nil
	})
	n.given.Store(nil)
	n.stop() // which waits for the write to end
	if r.restart(n); !n.shown.Load().EqualVT(given) {
		t.Errorf("it registered with %v", n.shown.Load())
	}
}
