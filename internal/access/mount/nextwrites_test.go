package mount

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/base/ranges"
)

type descriptorsOf struct {
	caller.Inodes
	node uint64
}

func (d descriptorsOf) NodeAt(uint32, int32) uint64 { return d.node }

func TestX4840AWriteThroughAnotherMountIsNotForeseen(t *testing.T) {
	t.Parallel()
	w := startWalker(t, "file")
	n := w.mount.node(w.follow("file"))
	n.writers.Store(&recentWriters{wrote: map[thread]time.Time{walkerPID + 1: time.Now().Add(time.Hour)}})
	w.with(func() {
		w.call = caller.Call{Number: unix.SYS_PWRITE64, Args: [6]uint64{0: 3, 2: 10, 3: 500}}
		w.fdinfo = fmt.Sprintf("pos:\t0\nino:\t%d\n", w.mount.stIno(n.Ino))
	})
	for _, through := range []uint64{n.ID, 0} {
		w.mount.inodes = descriptorsOf{w.mount.inodes, through}
		foreseen := (&call{fs: w.mount, nodeID: n.ID}).NextWrites()
		if foreseen.Covers(ranges.Of(500, 10)) != (through == n.ID) {
			t.Errorf("for a write through node %d, node %d foresees %v", through, n.ID, foreseen)
		}
	}
}
