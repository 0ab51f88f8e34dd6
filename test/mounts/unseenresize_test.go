package mounts

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1041AnUnseenDescriptorOutlivesARenameDuringACut(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, north, mount := gridtest.StartWithMountInContainer(t)
	succeed(t, north.WriteFile(t.Context(), "log", noise(100), 0o644))
	f := gridtest.OpenUntilTheEnd(t, mount+"/log", os.O_RDWR)
	succeed(t, saveAt(t, north, "log", 200))
	_, err := f.Stat()
	succeed(t, err)
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "the mount to refuse changes", func() error {
		if err := os.Mkdir(mount+"/probe", 0o755); !errors.Is(err, unix.EROFS) {
			return fmt.Errorf("mkdir gives %v", err)
		}
		return nil
	})
	gridtest.Eventually(t, "a stale look-up", func() error { _, err := os.Stat(mount + "/log"); return err })
	gridtest.Eventually(t, "a rename at the other site", func() error { return north.Rename(t.Context(), "log", "log.1") })
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to take changes", func() error { return os.MkdirAll(mount+"/healed", 0o755) })
	succeed(t, unix.Fallocate(int(f.Fd()), 0, 0, 10))
}

// truncateAsStranger truncates as user 2001, who may not write the file by its mode.
func truncateAsStranger(f *os.File, size int64) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with its user
		_, _ = unix.Setfsgid(2001), unix.Setfsuid(2001)
		result <- f.Truncate(size)
	}()
	return <-result
}

func TestX1042AnUnseenDescriptorLengthensAfterItsUserHasChanged(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, north, mount := gridtest.StartWithMountInContainer(t)
	g.Run("user", "add", "ada", "--uid", "2001")
	succeed(t, north.WriteFile(t.Context(), "shared", noise(1000), 0o644))
	f := gridtest.OpenUntilTheEnd(t, mount+"/shared", os.O_RDWR|os.O_TRUNC)
	succeed(t, truncateAsStranger(f, 500))
	if info, err := north.Stat(t.Context(), "shared"); err != nil || info.Size() != 500 {
		t.Errorf("the truncation left %v, %v", info, err)
	}
}

func TestX1042SuchALengtheningDoesNotSucceedOverAnothersUnsavedBytes(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, north, mount := gridtest.StartWithMountInContainer(t)
	g.Run("user", "add", "ada", "--uid", "2001")
	succeed(t, north.WriteFile(t.Context(), "shared", noise(1000), 0o644))
	ours := gridtest.OpenUntilTheEnd(t, mount+"/shared", os.O_RDWR|os.O_TRUNC)
	theirs := gridtest.OpenUntilTheEnd(t, g.AddMount(gridtest.North)+"/shared", os.O_WRONLY)
	_, err := theirs.Write(noise(700))
	succeed(t, err)
	refusal := truncateAsStranger(ours, 500)
	if err := theirs.Close(); err != nil {
		t.Log(err) // as it may, if its mount was too slow to answer the recall
	}
	if left, err := north.ReadFile(t.Context(), "shared"); refusal == nil && len(left) != 500 || err != nil {
		t.Errorf("the truncation succeeded, and left %d bytes, %v", len(left), err)
	}
}

func TestX1281AnUnseenUserCanLengthenASetIDFile(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, north, mount := gridtest.StartWithMountInContainer(t)
	g.Run("user", "add", "ada", "--uid", "2001")
	for _, size := range []int64{0, 500} {
		name := fmt.Sprint("program", size)
		succeed(t, north.WriteFile(t.Context(), name, noise(1000), 0o644))
		succeed(t, os.Chmod(mount+"/"+name, os.ModeSetuid|os.ModeSetgid|0o777))
		f := gridtest.OpenUntilTheEnd(t, mount+"/"+name, os.O_RDWR|os.O_TRUNC)
		succeed(t, truncateAsStranger(f, size))
		if info, err := north.Stat(t.Context(), name); err != nil || info.Size() != size || info.Mode() != 0o777 {
			t.Errorf("a truncation to %d left %v, %v", size, info, err)
		}
	}
}

func TestX1043AnUnseenProgramCanEmptyAFileBesideAnIdleDescriptor(t *testing.T) {
	knownbug.Open(t, "X1043")
	gridtest.Long(t) // not parallel: another test's child would close a copy of the descriptor, which is a use
	_, north, mount := gridtest.StartWithMountInContainer(t)
	succeed(t, north.WriteFile(t.Context(), "log", nil, 0o644))
	idle, err := unix.Open(mount+"/log", unix.O_WRONLY|unix.O_TRUNC|unix.O_CLOEXEC, 0)
	succeed(t, err)
	defer unix.Close(idle)
	f := gridtest.OpenUntilTheEnd(t, mount+"/log", os.O_WRONLY|os.O_APPEND)
	_, err = f.WriteString("a line")
	succeed(t, errors.Join(err, f.Sync(), f.Truncate(0)))
}

// whileResizing repeats some calls, while another client lengthens and shortens "shared" and then checks each size.
func whileResizing(t *testing.T, other *client.Client, check func(size int64), calls ...func()) {
	var over atomic.Bool
	var loops sync.WaitGroup
	defer loops.Wait()
	defer over.Store(true)
	for _, call := range calls {
		loops.Go(func() {
			for ; !over.Load(); time.Sleep(2 * time.Millisecond) {
				call()
			}
		})
	}
	for began := time.Now(); time.Since(began) < 15*time.Second && !t.Failed(); {
		size := 1 + rand.Int64N(3000)
		f, err := other.OpenFile(t.Context(), "shared", os.O_WRONLY, 0)
		succeed(t, err)
		succeed(t, errors.Join(f.Truncate(size), f.Close()))
		time.Sleep(10 * time.Millisecond)
		check(size)
	}
}

func TestX1044AFailedUnseenWriteLengthensNothingBesideARemovalOfCapabilities(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	_, north, mount := gridtest.StartWithMountInContainer(t)
	succeed(t, north.WriteFile(t.Context(), "shared", nil, 0o644))
	f := gridtest.OpenUntilTheEnd(t, mount+"/shared", os.O_RDWR|unix.O_DIRECT)
	check := func(size int64) {
		if left, err := north.ReadFile(t.Context(), "shared"); err != nil || int64(len(left)) != size {
			t.Errorf("a truncation to %d left %d bytes, %v", size, len(left), err)
		}
	}
	fail := func() { _ = writeByAIO(t, f, 4096, unix.PROT_NONE) }
	whileResizing(t, north, check, fail, fail, fail, fail,
		func() { _, _ = f.Stat() },
		func() { _ = unix.Fremovexattr(int(f.Fd()), "security.capability") })
}

func TestX1045AReadBesideAnAllocationDoesNotHang(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2")
	north := g.Client(gridtest.North)
	const truncating = ^uint32(0)
	usual, old := g.AddMount(gridtest.North), g.AddMount(gridtest.North, "--old-kernel")
	for name, c := range map[string]struct {
		mount string
		flags int
		mode  uint32
	}{
		"lengthening":                  {usual, os.O_RDWR, 0},
		"lengthening on an old kernel": {old, os.O_RDWR, 0},
		"a descriptor that only reads": {usual, os.O_RDONLY, 0},
		"punching":                     {usual, os.O_RDONLY, unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE},
		"truncating (X1602)":           {usual, os.O_RDONLY, truncating},
		"zeroing":                      {usual, os.O_RDWR, unix.FALLOC_FL_ZERO_RANGE},
	} {
		t.Run(name, func(t *testing.T) {
			_ = north.Remove(t.Context(), "shared") // the last case's
			succeed(t, north.WriteFile(t.Context(), "shared", nil, 0o644))
			f, reader := gridtest.OpenUntilTheEnd(t, c.mount+"/shared", os.O_RDWR), gridtest.OpenUntilTheEnd(t, c.mount+"/shared", c.flags)
			read := func() {
				began := time.Now()
				_, err := unix.Pread(int(reader.Fd()), make([]byte, 99999), 0)
				if time.Since(began) > 20*time.Second || err != nil && c.mode&unix.FALLOC_FL_ZERO_RANGE == 0 {
					t.Errorf("a read took %v, and gave %v", time.Since(began), err)
				}
			}
			allocate := func() {
				var err error
				if c.mode == truncating {
					err = f.Truncate(2000)
				} else {
					err = unix.Fallocate(int(f.Fd()), c.mode, 0, 1)
				}
				if err != nil && err != unix.EINTR {
					t.Errorf("an allocation gave %v", err)
				}
			}
			whileResizing(t, north, func(int64) {}, read, func() { _, _ = f.Stat() }, allocate)
		})
	}
}
