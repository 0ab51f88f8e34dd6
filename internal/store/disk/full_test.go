package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/testing/faultfs"
)

func TestX3048DeletionsFreePacksThoughAnotherProgramTakesAllFreeRoom(t *testing.T) {
	f, dir := &fixture{t: t}, t.TempDir()
	var err error
	f.Disk, err = Open(faultfs.Wrap(vfs.Default, dir, &f.faults), dir, Options{PackBytes: MaxPacked})
	f.check(err)
	defer func() { f.check(f.Close()) }()
	f.check(f.Begin(1))
	var names []Name
	for range 8 {
		names = append(names, f.add(MaxPacked).Name)
	}
	for range 3 {
		f.faults.Fill(vfs.Default, dir, 0)
		f.Check(t.Context())
	}
	f.check(f.Delete(0, names))
	f.faults.Fill(vfs.Default, dir, 0)
	f.check(f.Tend(t.Context()))
	if packs := f.v().index.allPacks(); len(packs) > 1 || f.v().space.ballast.Held() != ballastBytes {
		t.Errorf("the packs are %v, and the ballast has %d bytes", packs, f.v().space.ballast.Held())
	}
}
