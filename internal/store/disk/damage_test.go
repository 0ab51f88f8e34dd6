package disk

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinfs/twinfs/internal/base/durable"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk/device"
)

// A specimen is a small disk with something of every kind on it.
type specimen struct {
	mem         *vfs.MemFS
	id          uint64
	incarnation uint64
	copies      map[Copy]extent
	deleted     []Copy
}

// An extent is the bytes that describe or hold a copy.
type extent struct {
	path string
	span
}

func newSpecimen(t *testing.T) *specimen {
	f := newFixture(t)
	f.check(f.Fence(7))
	moved, dead, deadFile := f.add(20), f.add(MaxPacked), f.add(large)
	f.check(f.Delete(7, []Name{dead.Name, deadFile.Name}))
	f.check(f.Tend(t.Context()))
	copies := []Copy{moved, f.add(large)}
	f.reopen(f.mem) // which flushes the index, and starts another pack
	var group []Small
	for _, size := range []int64{30, 0, 10} {
		blob := Blob{Ino: 5, Session: 1, Number: f.blobs.Add(1)}
		group = append(group, Small{blob, contents(blob, size), wire.Checksum(0, contents(blob, size))})
	}
	together, err := f.PutAll(group)
	f.check(err)
	copies = append(append(copies, together...), f.add(large), f.add(40))

	s := &specimen{mem: f.mem.CrashClone(vfs.CrashCloneCfg{}), id: f.ID(), incarnation: f.incarnation, copies: map[Copy]extent{}, deleted: []Copy{dead, deadFile}}
	for _, c := range copies {
		path, start := f.locate(c)
		s.copies[c] = extent{path, span{max(start-headerSize, 0), start + storedSize(c.Size)}}
	}
	return s
}

func filesUnder(mem *vfs.MemFS, dir string) (paths []string) {
	names, _ := mem.List(dir)
	slices.Sort(names)
	for _, name := range names {
		if info, err := mem.Stat(dir + "/" + name); err == nil && info.IsDir() {
			paths = append(paths, filesUnder(mem, dir+"/"+name)...)
		} else {
			paths = append(paths, dir+"/"+name)
		}
	}
	return paths
}

// rewrite changes a file in place, so that those who have it open see that too.
func (f *fixture) rewrite(path string, change func([]byte) []byte) {
	f.t.Helper()
	old, err := durable.ReadFile(f.mem, path)
	f.check(err)
	b := change(slices.Clone(old))
	var file vfs.File
	if len(b) < len(old) { // a MemFS cannot truncate
		file, err = f.mem.Create(path, device.WriteCategory)
	} else {
		file, err = f.mem.OpenReadWrite(path, device.WriteCategory)
	}
	f.check(err)
	_, err = file.WriteAt(b, 0)
	f.check(errors.Join(err, file.Sync(), file.Close(), durable.SyncDirVia(f.mem.OpenDir, f.mem.PathDir(path))))
}

// examine harms a copy of the specimen, starts on it, and checks that only the copies
// in the span that was hit are lost, and that the disk owns up to those.
func (s *specimen) examine(t *testing.T, what string, hit extent, harm func(*fixture)) {
	f := &fixture{t: t, mem: s.mem.CrashClone(vfs.CrashCloneCfg{}), incarnation: s.incarnation}
	f.blobs.Store(100)
	harm(f)
	f.open(f.mem)
	defer func() { f.check(f.Close()) }()
	for range 2 { // damage to the index may show only when it is read
		_ = f.Audit(t.Context())
		_ = f.Scrub(t.Context(), ScrubPace{MinRate: 1 << 40})
		_ = f.Tend(t.Context())
		f.Check(t.Context())
	}
	if f.Fault() != nil || f.ID() != s.id {
		t.Fatalf("%s: disk %x, which was %x, has the fault %v", what, f.ID(), s.id, f.Fault())
	}
	listed := f.all()
	for c, at := range s.copies {
		spared := at.path != hit.path || at.to <= hit.from || hit.to <= at.from
		err, sound := f.read(c), slices.Contains(listed, c)
		if spared && err != nil || sound != (err == nil) {
			t.Fatalf("%s: copy %#x (spared: %v, listed as sound: %v) gives %v", what, c.Serial, spared, sound, err)
		}
		// The loss of the log's very end leaves no trace but a lower last serial.
		if err != nil && f.Findings() == 0 && f.LastSerial() >= c.Serial {
			t.Fatalf("%s: copy %#x was lost in silence", what, c.Serial)
		}
		if at.path == hit.path && errors.Is(err, wire.NotFound) && strings.HasPrefix(what, "flip") && f.Quarantined().Files == 0 {
			t.Fatalf("%s: the bytes of copy %#x were not kept", what, c.Serial)
		}
	}
	for _, c := range listed {
		c.Damaged = false
		if _, known := s.copies[c]; !known && !slices.Contains(s.deleted, c) {
			t.Fatalf("%s: %+v was never there", what, c)
		}
	}
	if err := f.Delete(6, nil); !errors.Is(err, wire.OldEpoch) {
		t.Fatalf("%s: an old epoch got %v", what, err)
	}
	f.begin()
	f.expect(f.add(1), nil)
	f.expect(f.add(large), nil)
}

func TestDamageToAnyFileLosesOnlyTheCopiesThatItHits(t *testing.T) {
	s := newSpecimen(t)
	for _, path := range filesUnder(s.mem, "/data") {
		info, err := s.mem.Stat(path)
		if err != nil {
			t.Fatal(err)
		}
		size, samples := info.Size(), int64(4)
		switch long := os.Getenv("TWINFS_TEST_LONG") != ""; {
		case long && (strings.Contains(path, indexDir) || size > MaxPacked):
			samples = 40
		case long:
			samples = size
		case strings.Contains(path, packsDir):
			samples = 16
		}
		for _, loseIndex := range []bool{false, true} {
			if loseIndex && strings.Contains(path, indexDir) {
				continue
			}
			t.Run(fmt.Sprint(s.mem.PathBase(path), " without the index: ", loseIndex), func(t *testing.T) {
				t.Parallel()
				try := func(what string, hit span, harm func(*fixture)) {
					s.examine(t, what, extent{path, hit}, func(f *fixture) {
						harm(f)
						if loseIndex {
							f.check(f.mem.RemoveAll("/data/index"))
						}
					})
				}
				try("remove", span{0, size}, func(f *fixture) { f.check(f.mem.Remove(path)) })
				for i := range min(size, samples) {
					at := size - 1 - i*size/min(size, samples)
					try(fmt.Sprint("flip byte ", at), span{at, at + 1}, func(f *fixture) {
						f.rewrite(path, func(b []byte) []byte { b[at] ^= 1 << (at % 8); return b })
					})
					try(fmt.Sprint("cut at ", at), span{at, size}, func(f *fixture) {
						f.rewrite(path, func(b []byte) []byte { return b[:at] })
					})
				}
			})
		}
	}
}

func TestTheLargeCopiesAloneAreEnough(t *testing.T) {
	f := newFixture(t)
	c, id := f.add(large), f.ID()
	mem := f.mem.CrashClone(vfs.CrashCloneCfg{})
	f.check(errors.Join(mem.RemoveAll("/data/index"), mem.RemoveAll("/data/packs"), mem.Remove("/data/identity")))
	f.reopen(mem)
	f.expect(c, nil)
	if f.ID() != id || f.LastSerial() != c.Serial || f.Findings() == 0 {
		t.Errorf("disk %x, last serial %#x, %d findings", f.ID(), f.LastSerial(), f.Findings())
	}
}

func TestAnOrdinaryCrashFindsNothing(t *testing.T) {
	f := newFixture(t)
	f.add(100)
	f.add(large)
	f.losePower()
	f.check(f.Audit(t.Context()))
	if f.Findings() != 0 || f.Quarantined().Files != 0 {
		t.Errorf("%d findings, and %v in quarantine", f.Findings(), f.Quarantined())
	}
}

func TestAUsersBytesNeverPassForRecords(t *testing.T) {
	f := newFixture(t)
	victim := f.add(100)
	path, _ := f.locate(victim)
	pack, _ := f.v().index.pack(1)
	start, order := pack.size+2*headerSize, &record{op: opDelete, place: place{Copy: victim}}
	// One who knows all but the marker, and one who has a backup of the pack.
	forged := framing{pack: 1}.append(nil, order, start)
	forged = framing{f.v().marker, 1}.append(forged, order, pack.size)
	carrier, err := f.Put(Blob{Ino: 6}, forged, wire.Checksum(0, forged))
	f.check(err)
	if _, at := f.locate(carrier); at != start {
		t.Fatalf("the forgery is at %d of %s, not %d", at, path, start)
	}
	after := f.add(100)
	f.flip(carrier, -1)
	f.losePower()
	if got := f.all(); !slices.Equal(got, []Copy{victim, after}) {
		t.Errorf("the disk holds %v", got)
	}
}

func TestReclaimingKeepsWhatWasNotUnderstood(t *testing.T) {
	f := newFixture(t)
	lost, dead := f.add(1000), f.add(MaxPacked)
	path, start := f.locate(lost)
	f.flip(lost, -1)
	f.losePower()
	f.check(f.Delete(0, []Name{dead.Name}))
	f.check(f.Tend(t.Context()))
	if _, err := f.mem.Stat(path); err == nil {
		t.Error("the pack was not reclaimed")
	}
	kept, err := durable.ReadFile(f.mem, "/data/quarantine/"+f.mem.PathBase(path))
	f.check(err)
	if !slices.Equal(kept[start:][:lost.Size], contents(lost.Blob, lost.Size)) {
		t.Error("the bytes are gone")
	}
	f.check(f.mem.RemoveAll("/data/quarantine"))
	f.check(f.Audit(t.Context()))
	if f.Quarantined().Files != 0 {
		t.Error("what an operator removed is still counted")
	}
}

func TestStrangersAreSetAside(t *testing.T) {
	f, other := newFixture(t), newFixture(t)
	own := []Copy{f.add(10), f.add(large)}
	for _, c := range []Copy{other.add(20), other.add(large + 1)} { // with the same serials
		path, _ := other.locate(c)
		f.check(vfs.CopyAcrossFS(other.mem, path, f.mem, path))
	}
	f.check(durable.Replace(f.mem, "/data/blobs/notes.txt", []byte("x")))
	f.check(f.Audit(t.Context()))
	if q := f.Quarantined(); q.Files != 3 || q.Bytes < large || !slices.Equal(f.all(), own) {
		t.Errorf("%v in quarantine, and the disk holds %v", q, f.all())
	}
}

func TestFilesThatGoAndComeBackAreNoticedWithoutARead(t *testing.T) {
	f := newFixture(t)
	inOldPack, file := f.add(MaxPacked), f.add(large)
	whole, cut := f.add(100), f.add(100)
	copies := []Copy{inOldPack, file, whole, cut}
	backup := f.mem.CrashClone(vfs.CrashCloneCfg{})
	var paths []string
	for _, c := range []Copy{inOldPack, file, cut} {
		path, start := f.locate(c)
		paths = append(paths, path)
		if c == cut { // the pack that is being written
			f.rewrite(path, func(b []byte) []byte { return b[:start+1] })
		} else {
			f.check(f.mem.Remove(path))
		}
	}
	copies = append(copies, f.add(100))
	f.check(f.Audit(t.Context()))
	for i, c := range f.all() {
		_, reported := f.damaged.Load(c.Name)
		if want := i != 2 && i != 4; c.Damaged != want || reported != want {
			t.Errorf("copy %d is listed as damaged: %v, and reported: %v", i, c.Damaged, reported)
		}
	}
	f.expect(copies[4], nil)

	for _, path := range paths {
		f.check(vfs.CopyAcrossFS(backup, path, f.mem, path))
	}
	before := f.Findings()
	f.check(f.Audit(t.Context()))
	if !slices.Equal(f.all(), copies) || f.Findings() == before {
		t.Errorf("with its files back, the disk holds %v", f.all())
	}
}

func TestAnOldIndexCatchesUp(t *testing.T) {
	f := newFixture(t)
	moved, dead := f.add(100), f.add(MaxPacked)
	f.reopen(f.mem)
	old := f.mem.CrashClone(vfs.CrashCloneCfg{})
	file, alsoDead := f.add(large), f.add(MaxPacked)
	f.check(f.Delete(0, []Name{dead.Name, alsoDead.Name}))
	f.check(f.Tend(t.Context())) // removes the pack that logged the file
	mem := f.mem.CrashClone(vfs.CrashCloneCfg{})
	f.check(mem.RemoveAll("/data/index"))
	_, err := vfs.Clone(old, mem, "/data/index", "/data/index")
	f.check(err)
	f.reopen(mem)
	f.check(f.Tend(t.Context()))
	f.expect(moved, nil)
	f.expect(file, nil)
}

func TestAnIndexThatRotsInUseIsRebuilt(t *testing.T) { synctest.Test(t, rotTheIndexInUse) }

func rotTheIndexInUse(t *testing.T) {
	f := newFixture(t)
	copies := []Copy{f.add(100), f.add(large)}
	f.check(flushIndex(t.Context(), f.v().index, f.v().space))
	// A compaction follows the flush. Until it is over, tables come and go, and one could escape the rot.
	time.Sleep(time.Minute)
	synctest.Wait()
	for _, path := range filesUnder(f.mem, "/data/index") {
		if strings.HasSuffix(path, ".sst") {
			f.rewrite(path, func(b []byte) []byte { clear(b); return b })
		}
	}
	f.expect(copies[0], wire.Unreachable)
	if list, _, err := f.List(0, 1<<62, 10); err == nil && !slices.Equal(list, copies) {
		t.Errorf("a broken index gave the list %v", list)
	}
	f.Check(t.Context())
	if f.Fault() != nil || f.Active() || f.Findings() == 0 || !slices.Equal(f.all(), copies) {
		t.Errorf("fault %v, living %v, %d findings, copies %v", f.Fault(), f.Active(), f.Findings(), f.all())
	}
	if f.Begin(f.incarnation+1) == nil {
		t.Error("an incarnation began that was granted before the rebuild")
	}
	f.begin()
}

func TestABadSectorCostsOnlyWhatIsInIt(t *testing.T) {
	f := newFixture(t)
	var copies []Copy
	for range 30 {
		copies = append(copies, f.add(1000))
	}
	f.check(f.v().probe())
	bad := span{2 * device.SectorSize, 3 * device.SectorSize}
	var spared []Copy
	for _, c := range copies {
		if _, start := f.locate(c); start+storedSize(c.Size) <= bad.from || bad.to <= start-headerSize {
			spared = append(spared, c)
		}
	}
	mem := f.mem.CrashClone(vfs.CrashCloneCfg{})
	f.check(f.Close())
	// The injector is not told a read's length: a scan's first read, from 0, covers the sector too.
	first := true
	f.inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, packSuffix) && (first || bad.from <= op.Offset && op.Offset < bad.to) {
			first = false
			return syscall.EIO
		}
		return nil
	})
	f.open(mem)
	for _, c := range spared {
		f.expect(c, nil)
	}
	if len(f.all()) == len(copies) || f.Quarantined().Files != 1 {
		t.Errorf("%d copies, and %v in quarantine", len(f.all()), f.Quarantined())
	}
}
