package disk

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
)

func (f *fixture) expectFault(want wire.DiskFault_Kind) {
	f.t.Helper()
	f.Check(f.t.Context())
	if fault := f.Fault(); fault == nil || fault.Kind != want {
		f.t.Fatalf("the fault is %v, want %v", fault, want)
	}
}

// expectMended checks that the disk comes back by itself, with all its copies.
func (f *fixture) expectMended(copies []Copy) {
	f.t.Helper()
	f.openedAt = time.Time{} // as if reopenEvery had passed
	f.Check(f.t.Context())
	if f.Fault() != nil || !slices.Equal(f.all(), copies) {
		f.t.Fatalf("the fault is %v, and the disk holds %v", f.Fault(), f.all())
	}
	if !f.Active() {
		f.begin()
	}
	for _, c := range append(copies, f.add(100), f.add(large)) {
		f.expect(c, nil)
	}
}

func (f *fixture) doChores() {
	_ = f.Tend(f.t.Context())
	_ = f.Audit(f.t.Context())
	_ = f.Scrub(f.t.Context(), ScrubPace{MinRate: 1 << 40})
	_ = f.Tend(f.t.Context())
}

func TestADeadDiskIsNoticedAndNoCopyIsBlamed(t *testing.T) {
	f := newFixture(t)
	copies := []Copy{f.add(100), f.add(large)}
	f.faults.Set(faultfs.Fail)
	for range 2 { // before it is noticed, and after
		for _, c := range copies {
			f.expect(c, wire.Unreachable)
		}
		f.doChores()
		f.expectFault(wire.DiskFault_FAILING)
	}
	f.damaged.Range(func(name, _ any) bool {
		t.Errorf("%v was reported", name)
		return true
	})
	f.faults.Set(faultfs.None)
	f.expectMended(copies)
	if f.Findings() != 0 {
		t.Error("the index was rebuilt for nothing")
	}
}

func TestAnUnwritableDiskServesReads(t *testing.T) {
	for _, kind := range []wire.DiskFault_Kind{wire.DiskFault_READ_ONLY, wire.DiskFault_FULL} {
		for _, when := range []string{"in use", "at a start", "at a start without the index"} {
			t.Run(kind.Word()+" "+when, func(t *testing.T) {
				f := newFixture(t)
				copies := []Copy{f.add(100), f.add(large)}
				mem := f.mem
				if when != "in use" {
					mem = mem.CrashClone(vfs.CrashCloneCfg{})
					f.check(f.Close())
				}
				if strings.HasSuffix(when, "index") {
					f.check(mem.RemoveAll("/data/index"))
				}
				if kind == wire.DiskFault_FULL {
					f.faults.Fill(mem, "/data", 0)
				} else {
					f.faults.Set(faultfs.ReadOnly)
				}
				if when != "in use" {
					f.attach(mem)
				}
				for range 2 {
					f.expectFault(kind)
					f.doChores()
					for _, c := range copies {
						f.expect(c, nil)
					}
				}
				if f.Accepting(1) == nil {
					t.Error("it would take a copy")
				}
				f.faults.Set(faultfs.None)
				f.expectMended(copies)
			})
		}
	}
}

// Pebble would end the process for some of these.
func TestTheIndexOutlivesTheFailureOfAnyWrite(t *testing.T) {
	for failAt, reached := int32(1), true; reached; failAt++ {
		f := newFixture(t)
		copies := []Copy{f.add(100), f.add(large)}
		mem := f.mem.CrashClone(vfs.CrashCloneCfg{})
		f.check(f.Close())
		var writes atomic.Int32
		f.indexToo.Store(true)
		f.inject(func(op errorfs.Op) error {
			if strings.Contains(op.Path, indexDir) && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && writes.Add(1) >= failAt {
				return syscall.EIO
			}
			return nil
		})
		f.attach(mem)
		f.doChores()
		for _, c := range copies {
			f.expect(c, nil)
		}
		reached = writes.Load() >= failAt
		f.fault.Store(nil)
		f.expectMended(copies)
		if f.Findings() != 0 {
			t.Errorf("after write %d failed, the index was rebuilt", failAt)
		}
		f.losePower()
		f.expect(copies[0], nil)
		f.check(f.Close())
	}
}

func TestADiskThatTakesNoLargeCopiesIsFaulty(t *testing.T) {
	f := newFixture(t)
	f.inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, filesDir) {
			return syscall.EIO
		}
		return nil
	})
	if _, err := f.tryAdd(large); err == nil {
		t.Fatal("the copy was taken")
	}
	f.expectFault(wire.DiskFault_FAILING)
	f.expectFault(wire.DiskFault_FAILING)
	f.fault.Store(nil)
	f.expectMended(nil)
}

func TestAHungDiskIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		copies := []Copy{f.add(100)}
		f.faults.Set(faultfs.Hang)
		go f.Check(t.Context())
		time.Sleep(hangLimit + time.Second)
		if fault := f.Fault(); fault.GetKind() != wire.DiskFault_HUNG || f.Accepting(0) == nil {
			t.Errorf("the fault is %v", fault)
		}
		f.faults.Set(faultfs.None)
		time.Sleep(time.Second)
		synctest.Wait()
		f.expectMended(copies)
	})
}

func TestOnlyADiskThatFinishesNoWriteIsSoonTakenForHung(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		defer f.device.Waits.End(f.device.Waits.Begin())
		for range 2 * standstillLimit / time.Second {
			f.Check(t.Context())
			time.Sleep(time.Second)
			if fault := f.Fault(); fault != nil {
				t.Fatalf("a disk that takes writes has the fault %v", fault)
			}
		}
		time.Sleep(standstillLimit)
		if fault := f.Fault(); fault.GetKind() != wire.DiskFault_HUNG {
			t.Errorf("the fault is %v", fault)
		}
	})
}

// Renaming real folders does to paths and open files what mounting does.
func TestMountsComeAndGoUnderARunningStore(t *testing.T) {
	root := t.TempDir()
	data, real, spare := filepath.Join(root, "data"), filepath.Join(root, "real"), filepath.Join(root, "spare")
	f := &fixture{t: t}
	start := func() {
		var err error
		f.Disk, err = Open(vfs.Default, data, Options{PackBytes: 1})
		f.check(err)
		f.begin()
	}
	start()
	id, copies := f.ID(), []Copy{f.add(100), f.add(large)}

	// Unmounted: nothing may be written to the bare mount point.
	f.check(errors.Join(os.Rename(data, real), os.Mkdir(data, 0o700)))
	for range 2 {
		for _, size := range []int64{1, large} {
			if _, err := f.tryAdd(size); err == nil {
				t.Errorf("%d bytes were taken with no disk", size)
			}
		}
		f.doChores()
		f.expectFault(wire.DiskFault_FAILING)
	}
	if names, _ := os.ReadDir(data); len(names) > 0 {
		t.Errorf("the mount point holds %v", names)
	}

	// Started without its disk, which is then mounted over what it has begun.
	f.check(f.Close())
	f.incarnation = 0 // so that even the serials are the same
	start()
	doomed := []Name{f.add(100).Name, f.add(large).Name}
	f.check(errors.Join(os.Rename(data, spare), os.Rename(real, data)))
	_ = f.Delete(0, doomed)
	_, _ = f.tryAdd(large)
	f.doChores()
	f.expectMended(copies)
	if f.ID() != id || f.Quarantined().Files != 0 {
		t.Errorf("it is disk %x, with %v in quarantine", f.ID(), f.Quarantined())
	}
	f.check(f.Close())
}

func TestTheScrubKeepsItsPeriodAcrossRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		const copies = 200
		for range copies {
			f.add(MaxPacked)
		}
		pace := ScrubPace{Period: 20 * time.Minute, MinRate: 1, Rest: time.Minute}
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), pace.Rest+pace.Period/2)
		defer cancel()
		if f.Scrub(ctx, pace) == nil {
			t.Fatal("the pass took half its period")
		}
		read := f.Scrubbed()
		f.check(f.Tend(t.Context()))
		f.losePower()
		f.check(f.Scrub(t.Context(), pace))
		read += f.Scrubbed()
		age, known := f.ScrubAge()
		if took := time.Since(began) - pace.Rest; took > pace.Period || age != took || !known || read > (copies+1)*MaxPacked {
			t.Errorf("the pass took %v and read %d bytes, and its age is %v", took, read, age)
		}
	})
}
