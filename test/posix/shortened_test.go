package posix

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// besideATruncator has readers and a writer use a file on one mount, while another mount empties it and appends.
// Nobody writes a zero or leaves a hole, so no read may give a zero. A read of the page cache may give way with EINTR, but few do.
func besideATruncator(t *testing.T, flags int, sizes []int, mountFlags ...string) {
	var mayGiveWay int64
	if slices.Contains(mountFlags, "--old-kernel") {
		mayGiveWay = 500 // because of X3551
	}
	besideATruncatorOf(t, "", preadStart, mayGiveWay, flags, sizes, mountFlags...)
}

func preadStart(fd int, buf []byte) (int, error) { return unix.Pread(fd, buf, 0) }

// besideATruncatorOf is given what the file has when the readers open it, which is before the writers do,
// and how many reads may give EINTR.
func besideATruncatorOf(t *testing.T, contents string, read func(int, []byte) (int, error), mayGiveWay int64, flags int, sizes []int, mountFlags ...string) {
	g := gridtest.Start(t, "--stores=2")
	file := twins{g.AddMount(gridtest.North, mountFlags...), g.Mount(gridtest.South)}.fresh(t).join("f")
	save(t, file.there, contents)
	var busy sync.WaitGroup
	var bytesRead, reads, gaveWay atomic.Int64
	until := time.Now().Add(12 * time.Second)
	repeat := func(path string, flags int, pause time.Duration, step func(fd int) error) {
		fd, err := unix.Open(path, flags|unix.O_CLOEXEC, 0)
		must(t, err)
		busy.Go(func() {
			defer func() { _ = unix.Close(fd) }() // only the reads are judged
			for ; time.Now().Before(until) && !t.Failed(); time.Sleep(pause) {
				if err := step(fd); err != nil {
					t.Error(err)
				}
			}
		})
	}
	for range 3 {
		buf := make([]byte, 128<<10)
		repeat(file.here, os.O_RDONLY, 0, func(fd int) error {
			n, err := read(fd, buf)
			if reads.Add(1); errors.Is(err, unix.EINTR) {
				gaveWay.Add(1)
			} else if err != nil {
				return err
			}
			bytesRead.Add(int64(max(n, 0)))
			if at := bytes.IndexByte(buf[:max(n, 0)], 0); at >= 0 {
				t.Errorf("a read of %d bytes has zeros from %d on", n, at)
			}
			return nil
		})
	}
	write := func(fd int) error {
		_, err := unix.Pwrite(fd, bytes.Repeat([]byte("x"), sizes[rand.N(len(sizes))]), 0)
		return err
	}
	repeat(file.here, flags, 2*time.Millisecond, write)
	repeat(file.there, os.O_WRONLY|os.O_APPEND, 2*time.Millisecond, func(fd int) error {
		return []func(int) error{write, write, unix.Fsync, func(fd int) error { return unix.Ftruncate(fd, 0) }}[rand.N(4)](fd)
	})
	ended := make(chan struct{})
	go func() { busy.Wait(); close(ended) }()
	select {
	case <-ended:
	case <-time.After(time.Until(until) + 15*time.Second):
		t.Error("a call hangs")
		must(t, unix.Unmount(filepath.Dir(filepath.Dir(file.here)), unix.MNT_FORCE|unix.MNT_DETACH)) // which aborts the calls
		<-ended
	}
	if bytesRead.Load() == 0 {
		t.Error("nothing was read")
	}
	if t.Logf("%d of %d reads gave way", gaveWay.Load(), reads.Load()); gaveWay.Load() > min(mayGiveWay, reads.Load()/4) {
		t.Error("that is too many")
	}
}

func TestX1680AWriteDoesNotHangBesideReadersAndARecall(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	besideATruncator(t, os.O_RDWR, []int{10, 4096, 20000})
}

func TestX1681AnAppendToAShortenedFileShowsNoZeros(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	besideATruncator(t, os.O_WRONLY|os.O_APPEND, []int{10, 5000})
}

func TestX1682NorDoesOneThroughThePageCache(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	besideATruncator(t, os.O_WRONLY|os.O_APPEND, []int{10, 5000}, "--old-kernel")
}

func TestX1800NoSizeCutsAWriteThroughThePageCache(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	besideATruncator(t, os.O_RDWR, []int{10, 4096, 20000}, "--old-kernel")
}

func TestX2250AReadOfALargeFileIsNotInterrupted(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	besideATruncatorOf(t, filled('x', 2<<20), preadStart, 0, os.O_WRONLY|os.O_APPEND, []int{10, 5000})
}

func TestX3551NoReadOfThePageCacheIsInterrupted(t *testing.T) {
	knownbug.Open(t, "X3551")
	gridtest.Long(t)
	t.Parallel()
	besideATruncatorOf(t, "", preadStart, 0, os.O_WRONLY|os.O_APPEND, []int{10, 5000}, "--old-kernel")
}

func TestX3551NoSendfileIsInterrupted(t *testing.T) {
	knownbug.Open(t, "X3551")
	gridtest.Long(t)
	t.Parallel()
	besideATruncatorOf(t, "", func(fd int, buf []byte) (int, error) {
		sent, err := bySendfile(fd, 0)
		return copy(buf, sent), err
	}, 0, os.O_WRONLY|os.O_APPEND, []int{10, 5000})
}

func oneWriteIsOneSave(t *testing.T, mountFlags ...string) {
	g := gridtest.Start(t, "--stores=2", "--mounts=0")
	file := g.AddMount(gridtest.North, mountFlags...) + "/f"
	save(t, file, filled('a', 500_000))
	generation := func() int {
		n, err := strconv.Atoi(xattr(t, file, "user.twinfs.generation"))
		must(t, err)
		return n
	}
	before := generation()
	_, err := open(t, file, os.O_RDWR|os.O_SYNC).WriteAt(make([]byte, 70_001), 107_332)
	must(t, err)
	must(t, expect(generation(), before+1))
}

func TestX1740AnUnalignedSynchronousWriteIsOneSave(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	oneWriteIsOneSave(t)
}

func TestX1683SoIsOneThroughThePageCache(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	oneWriteIsOneSave(t, "--old-kernel")
}
