package disk

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk/device"
)

// These stories put an old part of the log beside a newer one.

// backUp returns a function that puts a file back as it is now.
func (f *fixture) backUp(path string) (putBack func()) {
	image, err := durable.ReadFile(f.mem, path)
	f.check(err)
	return func() {
		file, err := f.mem.Create(path, device.WriteCategory)
		f.check(err)
		_, err = file.Write(slices.Clone(image))
		f.check(errors.Join(err, file.Sync(), file.Close(), f.v().SyncDir(f.mem.PathDir(path))))
	}
}

// reclaim moves the copies out of a copy's pack, and removes it.
func (f *fixture) reclaim(p place) {
	f.check(f.v().reclaimer.emptyPack(f.t.Context(), p.pack))
	f.check(f.v().reclaimer.removeEmptyPacks(f.t.Context()))
}

func (f *fixture) placeOf(c Copy) place {
	p, err := f.v().index.find(c.Name)
	f.check(err)
	return p
}

func (f *fixture) loseIndex() {
	image := f.mem.CrashClone(vfs.CrashCloneCfg{})
	f.check(image.RemoveAll("/data/" + indexDir))
	f.reopen(image)
}

func TestACopyThatWasPutBackOutlastsTheRecordOfItsDeletion(t *testing.T) {
	f := newFixture(t)
	c := f.add(1000)
	old := f.placeOf(c)
	f.check(f.v().log.leave(old.pack))
	putBack := f.backUp(f.v().pathOf(old))
	f.check(f.Delete(0, []Name{c.Name}))
	f.reclaim(old)

	putBack()
	f.check(f.Audit(t.Context()))
	f.expect(c, nil) // so the grid may take it back, and count on it
	f.loseIndex()
	f.expect(c, nil)
}

func TestATornMoveDoesNotTaintALaterOneInARebuild(t *testing.T) {
	f := newFixture(t)
	c := f.add(1000)
	f.reclaim(f.placeOf(c))
	first := f.placeOf(c)
	f.check(f.v().reclaimer.emptyPack(t.Context(), first.pack))
	// This is what is left if the first move was torn, and the second came from the original.
	f.rewrite(f.v().pathOf(first), func(b []byte) []byte { return b[:first.offset+500] })

	f.loseIndex()
	if listed := f.all(); len(listed) != 1 || listed[0] != c {
		t.Errorf("the list is %+v", listed)
	}
}

func TestAPackThatIsPutBackDisplacesOnlyCopiesThatAreDamaged(t *testing.T) {
	f := newFixture(t)
	rottenThen, rottenNow := f.add(1000), f.add(1000)
	f.add(1) // so that neither is in the last frame, which alone is checked for tears
	old := f.placeOf(rottenThen)
	f.check(f.v().log.leave(old.pack))
	f.flip(rottenThen, 500)
	putBack := f.backUp(f.v().pathOf(old))
	f.flip(rottenThen, 500)
	f.reclaim(old)
	f.flip(rottenNow, 500)
	f.scrub()

	putBack()
	f.check(f.Audit(t.Context()))
	if _, reported := f.damaged.Load(rottenThen.Name); reported {
		t.Error("a good copy was reported as damaged")
	}
	for range 2 {
		f.expect(rottenThen, nil)
		f.expect(rottenNow, nil)
		if all := f.all(); slices.ContainsFunc(all, func(c Copy) bool { return c.Damaged }) {
			t.Errorf("the disk lists %v", all)
		}
		f.loseIndex()
	}
}

func TestAPackThatIsPutBackWhileTheDiskIsClosedIsNoLongerListedAsDamaged(t *testing.T) {
	f := newFixture(t)
	c := f.add(1000)
	old := f.placeOf(c)
	f.check(f.v().log.leave(old.pack))
	f.add(1000)
	putBack := f.backUp(f.v().pathOf(old))
	f.check(f.mem.Remove(f.v().pathOf(old)))
	f.check(f.Audit(t.Context()))
	f.check(f.v().index.db.Flush())
	if all := f.all(); !all[0].Damaged {
		t.Fatalf("without the pack, the disk lists %v", all)
	}

	putBack()
	f.losePower()
	f.check(f.Audit(t.Context()))
	if all := f.all(); len(all) != 2 || all[0].Damaged {
		t.Errorf("the disk lists %v", all)
	}
}

func (f *fixture) failToDelete(c Copy) {
	f.inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		return nil
	})
	if err := f.Delete(0, []Name{c.Name}); err == nil {
		f.t.Fatal("a deletion succeeded without a sync")
	}
	f.fault.Store(nil)
}

// Otherwise the grid could take the copy back, and lose it when the record is replayed.
func TestADeletionThatMayHaveBeenLoggedIsNotUndone(t *testing.T) {
	f := newFixture(t)
	c := f.add(1000)
	f.failToDelete(c)
	before := f.all()
	image := f.mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	if f.reopen(image); !slices.Equal(f.all(), before) {
		t.Errorf("the disk listed %v, and after a restart %v", before, f.all())
	}
}

func TestADeletionThatSucceedsAtTheSecondTryIsDurable(t *testing.T) {
	f := newFixture(t)
	c := f.add(1000)
	f.failToDelete(c)
	f.check(f.Delete(0, []Name{c.Name}))
	f.losePower()
	f.expect(c, wire.NotFound)
}

// The later packs keep the last serial up, and no frame is missing.
func TestAPackThatEndsInTheMiddleOfAFrameIsNoticed(t *testing.T) {
	f := newFixture(t)
	lost := f.placeOf(f.add(1000))
	f.check(f.v().log.leave(lost.pack))
	f.add(1000)
	f.rewrite(f.v().pathOf(lost), func(b []byte) []byte { return b[:lost.offset-headerSize/2] })
	if f.losePower(); len(f.all()) != 1 || f.Findings() == 0 {
		t.Errorf("%d copies are left, with %d findings", len(f.all()), f.Findings())
	}
}
