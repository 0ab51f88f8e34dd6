package posix

import (
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The kernel takes the size without asking. So sendfile ends where the file did, and nothing that it sends is wrong.
func TestX526SendfileFollowsAnotherMountsAppendsAfterAnFstat(t *testing.T) {
	gridtest.Long(t)
	followBySendfile(t, "first", "first, more")
}

func TestX526SendfileFollowsAnotherMountsAppendsAtOnce(t *testing.T) {
	knownbug.Open(t, "X526")
	gridtest.Long(t)
	followBySendfile(t, "first, more")
}

func followBySendfile(t *testing.T, allowedBeforeFstat ...string) {
	t.Parallel()
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	file := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t).join("log")
	save(t, file.there, "first")
	reader, writer := open(t, file.here, os.O_RDONLY), open(t, file.there, os.O_WRONLY|os.O_APPEND)
	_, err := bySendfile(int(reader.Fd()), 0)
	must(t, err)
	write(t, writer, ", more")
	must(t, writer.Sync())
	if got, err := bySendfile(int(reader.Fd()), 0); !slices.Contains(allowedBeforeFstat, string(got)) {
		t.Errorf("before the fstat it sent %q, %v", got, err)
	}
	_, err = reader.Stat()
	must(t, err)
	if got, err := bySendfile(int(reader.Fd()), 0); string(got) != "first, more" {
		t.Errorf("it sent %q, %v", got, err)
	}
}

// readByAIO reads a page, or less.
func readByAIO(t *testing.T, f *os.File, offset int) string {
	page, err := unix.Mmap(-1, 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	must(t, err)
	defer unix.Munmap(page)
	return string(page[:submitAIO(t, aioRead, 0, f, page, offset)])
}

const aioRead, aioWrite = 0, 1

// submitAIO waits for one transfer, whose buffer must not be on the Go heap, and returns its length.
func submitAIO(t *testing.T, op, flags uint64, f *os.File, buffer []byte, offset int) int64 {
	result := tryAIO(t, op, flags, f, buffer, offset)
	if result < 0 {
		t.Fatal(unix.Errno(-result))
	}
	return result
}

// tryAIO is submitAIO, but returns a failure as a negative errno. It calls the functions once the transfer has been submitted.
func tryAIO(t *testing.T, op, flags uint64, f *os.File, buffer []byte, offset int, meanwhile ...func()) int64 {
	var aio uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&aio)), 0); errno != 0 {
		t.Fatal(errno)
	}
	defer unix.Syscall(unix.SYS_IO_DESTROY, aio, 0, 0)
	iocb := &[8]uint64{1: flags << 32, 2: op | uint64(f.Fd())<<32, 3: uint64(uintptr(unsafe.Pointer(&buffer[0]))), 4: uint64(len(buffer)), 5: uint64(offset)}
	var pinned runtime.Pinner
	pinned.Pin(iocb)
	defer pinned.Unpin()
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, aio, 1, uintptr(unsafe.Pointer(&iocb))); errno != 0 {
		t.Fatal(errno)
	}
	for _, do := range meanwhile {
		do()
	}
	var event [4]int64
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, aio, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	return event[2]
}

func followByAIO(t *testing.T, flags int, mountFlags ...string) {
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	file := twins{g.AddMount(gridtest.South, mountFlags...), g.Mount(gridtest.North)}.fresh(t).join("log")
	save(t, file.there, "")
	reader, writer := open(t, file.here, flags), open(t, file.there, os.O_WRONLY|os.O_APPEND)
	for i, letter := range []string{"a", "b", "c"} {
		block := strings.Repeat(letter, 4096)
		write(t, writer, block)
		must(t, writer.Sync())
		if got := readByAIO(t, reader, i*len(block)); got != block {
			t.Fatalf("of block %d it read %d bytes: %.10q", i, len(got), got)
		}
	}
	if flags&unix.O_DIRECT == 0 { // a read short of the end does not bring such a reader up to date
		return
	}
	must(t, writer.Truncate(2))
	must(t, writer.Sync())
	if got := readByAIO(t, reader, 0); got != "aa" {
		t.Errorf("after a truncation it read %d bytes: %.10q", len(got), got)
	}
}

func TestX603ADirectReadByAIOSeesAnotherMountsAppends(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	followByAIO(t, os.O_RDONLY|unix.O_DIRECT)
}

func TestAReadOnlyMountQueuesDirectReadsAndStillSeesAppends(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	file := twins{g.AddMount(gridtest.South, "--ro"), g.Mount(gridtest.North)}.join("log")
	want := strings.Repeat("a", 1<<20)
	save(t, file.there, want)
	reader, writer := open(t, file.here, os.O_RDONLY|unix.O_DIRECT), open(t, file.there, os.O_WRONLY|os.O_APPEND)
	buffer, err := unix.Mmap(-1, 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	must(t, err)
	defer func() { must(t, unix.Munmap(buffer)) }()

	// No store answers until the read has been submitted. So one that was made within that call would fail.
	stores := []string{"northgate-store1", "northgate-store2", "southmere-store1", "southmere-store2"}
	g.Pause(stores...)
	if n := tryAIO(t, aioRead, 0, reader, buffer, 0, func() { g.Resume(stores...) }); n != 4096 || string(buffer) != want[:4096] {
		t.Fatalf("the queued read gave %d", n)
	}
	write(t, writer, strings.Repeat("b", 4096))
	must(t, writer.Sync())
	if got := readByAIO(t, reader, len(want)); got != strings.Repeat("b", 4096) {
		t.Errorf("of the appended block it read %d bytes: %.10q", len(got), got)
	}
}

func TestX526SoDoesOneThroughADescriptorThatCanWrite(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	followByAIO(t, os.O_RDWR|unix.O_DIRECT)
}

func TestX526SoDoesOneThroughThePageCache(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	followByAIO(t, os.O_RDONLY, "--old-kernel")
}
