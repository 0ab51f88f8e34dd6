package disk

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// The catalog takes a disk with no findings to have all that it was given, up to its last serial.
func TestX1424ASnapshotDoesNotVouchForALargeCopyThatItLacks(t *testing.T) {
	knownbug.Open(t, "X1424")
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
	if f.LastSerial() >= large.Serial && f.Findings() == 0 && !slices.Contains(f.all(), large) {
		t.Errorf("the disk vouches for serials through %#x, and lacks %#x", f.LastSerial(), large.Serial)
	}
}
