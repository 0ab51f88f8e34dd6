package posix

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// startWithBlindMount returns the mounts of a new grid. The one here is in a process namespace of its own.
func startWithBlindMount(t *testing.T) twins {
	_, mounts := startGridWithBlindMount(t)
	return mounts
}

func startGridWithBlindMount(t *testing.T) (*gridtest.Grid, twins) {
	if err := script(`unshare -pf true`).Run(); err != nil {
		gridtest.Skip(t, "it needs a process namespace, and so root: %v", err)
	}
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	return g, twins{g.AddMountWith(&syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID}, gridtest.South), g.Mount(gridtest.North)}
}

// What the fixes of F11 and F13 need, the mount learns from /proc where it can.
func TestX203AMountThatCannotSeeItsCallersIsStillRight(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	mounts := startWithBlindMount(t)
	t.Run("reads into a mapping", func(t *testing.T) {
		dir := mounts.fresh(t)
		gatherInputs(t, os.O_RDONLY, readWhole, dir, dir.here)
	})
	t.Run("an appender's offset", func(t *testing.T) {
		file := mounts.fresh(t).join("file")
		save(t, file.here, strings.Repeat("x", 1000))
		f := open(t, file.here, os.O_WRONLY|os.O_APPEND)
		must(t, os.Truncate(file.there, 0))
		must(t, flock(f, unix.LOCK_EX))
		write(t, f, "record")
		if end, err := f.Seek(0, io.SeekCurrent); end != int64(len("record")) {
			t.Errorf("the only record ends at %d: %v", end, err)
		}
	})
}

// A write through the page cache is cut at a page's end, so another machine's record could come between its parts.
func TestX441ADescriptorThatIsMadeToAppendDoesNotTearRecords(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	appendAfterFcntl(t, startWithBlindMount(t))
}

func TestX564AnAppendThroughThePageCacheDoesNotTearRecords(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	appendAfterFcntl(t, twins{g.AddMount(gridtest.South, "--old-kernel"), g.Mount(gridtest.North)})
}

func appendAfterFcntl(t *testing.T, mounts twins) {
	const size, records = 3000, 120
	file := mounts.fresh(t).join("log")
	save(t, file.here, "")
	var writers errgroup.Group
	for i, path := range file.both() {
		fd := int(open(t, path, os.O_RDWR).Fd())
		_, err := unix.FcntlInt(uintptr(fd), unix.F_SETFL, unix.O_APPEND)
		must(t, err)
		var done atomic.Bool
		writers.Go(func() error {
			defer done.Store(true)
			for range records {
				if n, err := unix.Write(fd, []byte(filled('a'+byte(i), size))); n != size {
					return fmt.Errorf("wrote %d bytes: %v", n, err)
				}
				time.Sleep(time.Millisecond)
			}
			return unix.Fsync(fd)
		})
		writers.Go(func() (err error) { // each close saves
			for err == nil && !done.Load() {
				var other int
				if other, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0); err == nil {
					err = unix.Close(other)
				}
			}
			return err
		})
	}
	must(t, writers.Wait())
	all, err := os.ReadFile(file.there)
	must(t, err)
	must(t, expect(len(all), 2*records*size))
	for record := range slices.Chunk(all, size) {
		if bytes.Count(record, record[:1]) != size {
			t.Fatal("a record is torn")
		}
	}
}

// A rename keeps the root locked for as long as it waits for the stores.
func TestX442AFileThatHasShrunkShowsNoZerosWhileTheRootIsLocked(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	g, mounts := startGridWithBlindMount(t)
	file := mounts.fresh(t).join("file")
	save(t, file.there, filled('x', 3000))
	reader, direct := open(t, file.here, os.O_RDONLY), open(t, file.here, os.O_RDONLY|unix.O_DIRECT)
	must(t, os.Truncate(file.there, 100))
	must(t, reader.Sync())
	_, err := direct.ReadAt(make([]byte, 100), 0) // into the mount's own cache
	must(t, err)

	// A process of its own, as any fork of this one would close a copy of the descriptor, and so wait too.
	publisher := script(`exec python3 -c "$1" "$2"`, `import os, sys
os.chdir(sys.argv[1]); os.write(os.open("large", os.O_WRONLY | os.O_CREAT | os.O_EXCL), b"l" * 2**20)
print(flush=True); os.rename("large", "published")`, mounts.here)
	said, err := publisher.StdoutPipe()
	must(t, err)
	stores := []string{"northgate-store1", "northgate-store2", "southmere-store1", "southmere-store2"}
	g.Pause(stores...)
	must(t, publisher.Start())
	_, _ = said.Read(make([]byte, 1)) // it has written, or failed to
	var others errgroup.Group
	others.Go(publisher.Wait)
	time.Sleep(500 * time.Millisecond)
	got, n := make([]byte, 2000), 0
	others.Go(func() (err error) { n, err = reader.ReadAt(got, 0); return err })
	time.Sleep(500 * time.Millisecond)
	others.Go(func() error { // this open voids the size in the read's reply
		f, err := os.OpenFile(fmt.Sprint("/proc/self/fd/", reader.Fd()), os.O_RDWR, 0)
		return errors.Join(err, f.Close())
	})
	time.Sleep(3 * time.Second)
	g.Resume(stores...)
	_ = others.Wait() // any of them may fail, if the stores are missed for long
	if n > 100 {
		t.Errorf("read %d bytes of a file of 100", n)
	}
}
