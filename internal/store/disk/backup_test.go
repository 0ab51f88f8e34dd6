package disk

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The catalog takes a disk with no findings to have all that it was given, up to its last serial.
func TestX1424ASnapshotDoesNotVouchForALargeCopyThatItLacks(t *testing.T) {
	f := newFixture(t)
	naming, resume, added := make(chan struct{}), make(chan struct{}), make(chan Copy)
	f.add(MaxPacked + 1)
	f.inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && strings.Contains(op.Path, filesDir) && !strings.Contains(op.Path, incomingDir) {
			f.fault.Store(nil)
			close(naming)
			<-resume
		}
		return nil
	})
	go func() {
		c, _ := f.tryAdd(MaxPacked + 1)
		added <- c
	}()
	<-naming
	f.add(10)
	snapshot := f.mem.CrashClone(vfs.CrashCloneCfg{})
	close(resume)
	large := <-added

	f.check(f.Close())
	f.attach(snapshot)
	for _, when := range []string{"at once", "after a probe and another restart"} {
		if vouched := f.Suspend(); vouched != large.Serial-1 {
			t.Errorf("%s, the disk vouches for serials through %#x, and lacks %#x", when, vouched, large.Serial)
		}
		if slices.Contains(f.all(), large) || f.Findings() != 0 {
			t.Fatalf("%s, the snapshot has the large copy, or %d findings", when, f.Findings())
		}
		f.Check(t.Context())
		f.check(f.Close())
		f.attach(f.mem)
	}
	f.check(f.Begin(large.Serial>>wire.IncarnationShift + 1))
	if next := f.add(MaxPacked + 1); f.Suspend() != next.Serial {
		t.Errorf("in the next incarnation, the disk vouches through %#x, and has %#x", f.Suspend(), next.Serial)
	}
}
