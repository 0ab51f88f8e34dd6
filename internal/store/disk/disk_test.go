package disk

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk/device"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
)

// A fixture is a Disk in memory, which can fail and lose power.
type fixture struct {
	*Disk
	t           *testing.T
	mem         *vfs.MemFS
	faults      faultfs.Switch
	incarnation uint64
	blobs       atomic.Uint64
	fault       atomic.Pointer[func(errorfs.Op) error]
	indexToo    atomic.Bool // the index is not spared by fault
	damaged     sync.Map
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t}
	f.open(vfs.NewCrashableMem())
	t.Cleanup(func() { f.check(f.Close()) })
	return f
}

func (f *fixture) open(mem *vfs.MemFS) {
	f.t.Helper()
	f.attach(mem)
	if f.Fault() != nil {
		f.Check(f.t.Context())
	}
	f.begin()
}

func (f *fixture) attach(mem *vfs.MemFS) {
	f.t.Helper()
	faulty := errorfs.Wrap(faultfs.Wrap(mem, "/data", &f.faults), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fault := f.fault.Load(); fault != nil && (f.indexToo.Load() || !strings.Contains(op.Path, "index")) {
			return (*fault)(op)
		}
		return nil
	}))
	d, err := Open(faulty, "/data", Options{PackBytes: 256 << 10, OnDamage: func(n Name) { f.damaged.Store(n, true) }})
	f.check(err)
	f.Disk, f.mem = d, mem
}

func (f *fixture) begin() {
	f.t.Helper()
	f.incarnation++
	f.Suspend()
	f.check(f.Begin(f.incarnation))
}

func (f *fixture) v() *volume { return f.volume.Load() }

func (f *fixture) scrub() { f.check(f.Scrub(f.t.Context(), ScrubPace{MinRate: 1 << 40})) }

func (f *fixture) inject(fault func(errorfs.Op) error) { f.fault.Store(&fault) }

func (f *fixture) reopen(mem *vfs.MemFS) {
	f.t.Helper()
	f.fault.Store(nil)
	f.check(f.Close())
	f.open(mem)
}

func (f *fixture) losePower() { f.reopen(f.mem.CrashClone(vfs.CrashCloneCfg{})) }

func (f *fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func contents(blob Blob, size int64) []byte {
	p := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(blob.Number), byte(blob.Number >> 8)}).Read(p)
	return p
}

func (f *fixture) tryAdd(size int64) (Copy, error) {
	blob := Blob{Ino: 5, Session: 1, Number: f.blobs.Add(1)}
	w := f.Create(blob)
	defer w.Close()
	for data := contents(blob, size); len(data) > 0; {
		n, err := w.Write(data[:min(len(data), 100_000)])
		if err != nil {
			return Copy{}, err
		}
		data = data[n:]
	}
	return w.Commit()
}

func (f *fixture) add(size int64) Copy {
	f.t.Helper()
	c, err := f.tryAdd(size)
	f.check(err)
	return c
}

func (f *fixture) read(c Copy) error {
	r, err := f.Reader(c.Name)
	if err != nil {
		return err
	}
	defer r.Close()
	got := make([]byte, c.Size)
	if err := r.Fill(got, 0); err != nil {
		return err
	}
	if !bytes.Equal(got, contents(c.Blob, c.Size)) {
		f.t.Errorf("copy %#x gave wrong bytes", c.Serial)
	}
	return nil
}

func (f *fixture) expect(c Copy, want error) {
	f.t.Helper()
	if err := f.read(c); !errors.Is(err, want) {
		f.t.Fatalf("reading copy %#x: got %v, want %v", c.Serial, err, want)
	}
}

func (f *fixture) all() []Copy {
	copies, _, err := f.List(0, math.MaxUint64, math.MaxInt)
	f.check(err)
	return copies
}

// usage returns the number and total size of the files under dir.
func (f *fixture) usage(dir string) (files int, size int64) {
	names, err := f.mem.List(dir)
	f.check(err)
	for _, name := range names {
		info, err := f.mem.Stat(dir + "/" + name)
		f.check(err)
		n, bytes := 1, info.Size()
		if info.IsDir() {
			n, bytes = f.usage(dir + "/" + name)
		}
		files, size = files+n, size+bytes
	}
	return files, size
}

// locate returns the file that holds a copy, and where in it the copy starts.
func (f *fixture) locate(c Copy) (string, int64) {
	p, err := f.v().index.find(c.Name)
	f.check(err)
	return f.v().pathOf(p), p.offset
}

// flip durably changes a byte, at an offset from the start of a copy.
func (f *fixture) flip(c Copy, offset int64) {
	path, start := f.locate(c)
	file, err := f.mem.OpenReadWrite(path, device.WriteCategory)
	f.check(err)
	b := make([]byte, 1)
	_, err = file.ReadAt(b, start+offset)
	f.check(err)
	_, err = file.WriteAt([]byte{^b[0]}, start+offset)
	f.check(errors.Join(err, file.Sync(), file.Close()))
}

const large = MaxPacked + 3*blockSize + 7

func TestEveryRangeReadsBack(t *testing.T) {
	f := newFixture(t)
	for _, size := range []int64{0, 1, blockSize - 1, blockSize, blockSize + 1, MaxPacked, MaxPacked + 1, large} {
		c := f.add(size)
		f.check(f.Verify(t.Context(), c.Name))
		r, err := f.Reader(c.Name)
		f.check(err)
		want := contents(c.Blob, size)
		edges := []int64{0, 1, blockSize - 1, blockSize, 2*blockSize + 1, size - 1, size}
		for _, from := range edges {
			for _, to := range edges {
				if from < 0 || to < from || to > size {
					continue
				}
				got := make([]byte, to-from)
				if err := r.Fill(got, from); err != nil || !bytes.Equal(got, want[from:to]) {
					t.Errorf("bytes %d to %d of %d: wrong, or %v", from, to, size, err)
				}
			}
		}
		r.Close()
	}
}

func TestAGroupOfSmallCopiesCostsOneSync(t *testing.T) {
	f := newFixture(t)
	f.add(1)
	var syncs atomic.Int32
	gate := make(chan struct{})
	f.inject(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			syncs.Add(1)
			<-gate
		}
		return nil
	})
	var adders sync.WaitGroup
	adders.Go(func() { f.add(100) })
	for syncs.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	for range 50 {
		adders.Go(func() { f.add(100) })
	}
	for len(f.v().log.jobs) < 50 {
		time.Sleep(time.Millisecond)
	}
	if f.Stalled() == 0 {
		t.Error("a sync that hangs is not noticed")
	}
	close(gate)
	adders.Wait()
	if syncs.Load() != 2 {
		t.Errorf("%d syncs for two groups", syncs.Load())
	}
}

func TestLastSerialOutlivesItsCopyAndItsPack(t *testing.T) {
	f := newFixture(t)
	c := f.add(MaxPacked)
	f.check(f.Fence(3))
	f.check(f.Delete(3, []Name{c.Name}))
	f.check(f.Tend(t.Context()))
	f.losePower()
	if last := f.Suspend(); last != c.Serial {
		t.Errorf("the last serial is %#x, want %#x", last, c.Serial)
	}
	if _, err := f.tryAdd(1); !errors.Is(err, wire.Unreachable) {
		t.Errorf("between incarnations, a copy got %v", err)
	}
	if f.Begin(c.Serial>>wire.IncarnationShift) == nil {
		t.Error("an incarnation began twice")
	}
	if err := f.Delete(2, nil); !errors.Is(err, wire.OldEpoch) {
		t.Errorf("an old epoch got %v", err)
	}
}

func TestRotIsFoundWhereverItIs(t *testing.T) {
	f := newFixture(t)
	good := f.add(100)
	var bad []Copy
	for _, size := range []int64{100, MaxPacked, large} {
		for _, offset := range []int64{0, size - 1, storedSize(size) - 1} {
			bad = append(bad, f.add(size))
			f.flip(bad[len(bad)-1], offset)
		}
	}
	bad = append(bad, f.add(large))
	path, _ := f.locate(bad[len(bad)-1])
	f.check(f.mem.Remove(path))

	f.scrub()
	for _, c := range bad {
		if _, reported := f.damaged.Load(c.Name); !reported {
			t.Errorf("the scrub missed copy %#x", c.Serial)
		}
		f.expect(c, wire.Damaged)
	}
	if _, reported := f.damaged.Load(good.Name); reported {
		t.Error("a good copy was reported")
	}
}

func TestAnotherBlobsBytesDoNotPass(t *testing.T) {
	f := newFixture(t)
	a, b := f.add(large), f.add(large)
	from, _ := f.locate(a)
	to, _ := f.locate(b)
	f.check(f.mem.Rename(from, to))
	f.expect(b, wire.Damaged)
}

func TestRunningOutOfDescriptorsIsNotDamage(t *testing.T) {
	f := newFixture(t)
	c := f.add(100)
	f.inject(func(errorfs.Op) error { return syscall.EMFILE })
	f.expect(c, syscall.EMFILE)
	if _, reported := f.damaged.Load(c.Name); reported {
		t.Error("a good copy was reported")
	}
}

func TestRotInTheLogsTailLosesOnlyTheCopyThatItHits(t *testing.T) {
	f := newFixture(t)
	var copies []Copy
	for range 12 {
		copies = append(copies, f.add(blockSize))
	}
	f.flip(copies[5], -1) // its header
	f.losePower()
	if got := f.all(); !slices.Equal(got, slices.Delete(copies, 5, 6)) || f.Findings() == 0 || f.Quarantined().Files != 1 {
		t.Errorf("%d copies, %d findings, and %v in quarantine", len(got), f.Findings(), f.Quarantined())
	}
	later := f.add(1)
	f.losePower()
	f.expect(later, nil)
}

func TestDeadSpaceComesBackAndDamageStaysVisible(t *testing.T) {
	f := newFixture(t)
	var kept []Copy
	var dead []Name
	var live int64
	for i := range 300 {
		if c := f.add(int64(50 * i)); i%3 == 0 {
			kept, live = append(kept, c), live+c.Size
		} else {
			dead = append(dead, c.Name)
		}
	}
	rotten := kept[50]
	f.flip(rotten, 9)
	open, err := f.Reader(kept[1].Name)
	f.check(err)
	defer open.Close()
	f.check(f.Delete(0, append(dead, f.add(large).Name)))
	f.check(f.Tend(t.Context()))
	f.check(open.Fill(make([]byte, open.Size), 0))

	_, packed := f.usage("/data/packs")
	if files, _ := f.usage("/data/blobs"); files > 0 || packed > live*11/10+f.opts.PackBytes/16 {
		t.Errorf("%d files and %d bytes of packs hold %d live bytes", files, packed, live)
	}
	f.losePower()
	for _, c := range kept {
		if c == rotten {
			f.expect(c, wire.Damaged)
		} else {
			f.expect(c, nil)
		}
	}
}

func TestFullDiskRefusesCopiesAndStillDeletes(t *testing.T) {
	f := newFixture(t)
	f.mem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 29})
	f.check(f.Tend(t.Context()))
	c := f.add(100)
	f.mem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: minReserve})
	f.check(f.Tend(t.Context()))
	for _, size := range []int64{1, large} {
		if _, err := f.tryAdd(size); !errors.Is(err, wire.NoSpace) || !f.Space().Full {
			t.Errorf("%d bytes on a disk with only its reserve got %v", size, err)
		}
	}
	// Someone else now takes the reserve too.
	f.inject(func(op errorfs.Op) error {
		if _, err := f.mem.Stat("/data/ballast"); err == nil && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	f.check(f.Delete(0, []Name{c.Name}))
	f.losePower()
	f.expect(c, wire.NotFound)
}

func TestAFrameWithTornDataNeverCounts(t *testing.T) {
	f := newFixture(t)
	whole, torn := f.add(100), f.add(blockSize)
	f.flip(torn, 5000) // as if its header had reached the disk and this page had not
	f.losePower()
	f.expect(torn, wire.Damaged)
	torn.Damaged = true
	if copies := f.all(); !slices.Equal(copies, []Copy{whole, torn}) {
		t.Errorf("the disk holds %v", copies)
	}
}

func TestReclaimingNeverTakesTheLastOfTheDisk(t *testing.T) {
	f := newFixture(t)
	kept, dead := f.add(blockSize), f.add(MaxPacked)
	f.check(f.Delete(0, []Name{dead.Name}))
	home, _ := f.locate(kept)
	for _, c := range []struct {
		room  uint64
		moves bool
	}{{ballastBytes, false}, {minReserve, true}} {
		f.mem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: c.room})
		f.check(f.Tend(t.Context()))
		if now, _ := f.locate(kept); (now != home) != c.moves {
			t.Errorf("with %d bytes of room, the copy went from %s to %s", c.room, home, now)
		}
	}
}

// A disk in memory cannot be written directly, so this uses a real one.
func TestLongCopiesReadBackWhicheverWayTheyWent(t *testing.T) {
	d, err := Open(vfs.Default, t.TempDir(), Options{})
	f := &fixture{Disk: d, t: t}
	f.check(err)
	defer func() { f.check(d.Close()) }()
	f.check(d.Begin(1))
	const whole = device.CachedBytes + 3*device.SegmentSize
	for _, size := range []int64{whole - 1, whole, whole + 1, whole - (storedSize(whole) - whole)} {
		f.expect(f.add(size), nil)
	}

	abandoned := d.Create(Blob{Ino: 5})
	_, err = abandoned.Write(make([]byte, whole+1))
	f.check(err)
	abandoned.Close()
	var taken int
	for d.device.Segments.Take() != nil {
		taken++
	}
	if taken != device.MaxSegments {
		t.Errorf("%d of %d segments were given back", taken, device.MaxSegments)
	}
	f.expect(f.add(whole), nil) // with none to be had
}
