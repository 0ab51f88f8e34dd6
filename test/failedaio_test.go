package test

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// writeByAIO writes a page at the start of a file, from memory with the given protection.
func writeByAIO(t *testing.T, f *os.File, protection int) error {
	page, err := unix.Mmap(-1, 0, 4096, protection, unix.MAP_PRIVATE|unix.MAP_ANON)
	succeed(t, err)
	defer unix.Munmap(page)
	var aio uintptr
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&aio)), 0); errno != 0 {
		t.Fatal(errno)
	}
	defer unix.Syscall(unix.SYS_IO_DESTROY, aio, 0, 0)
	const opWrite = 1
	iocb := &[8]uint64{2: opWrite | uint64(f.Fd())<<32, 3: uint64(uintptr(unsafe.Pointer(&page[0]))), 4: uint64(len(page))}
	var pinned runtime.Pinner
	pinned.Pin(iocb)
	defer pinned.Unpin()
	if _, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, aio, 1, uintptr(unsafe.Pointer(&iocb))); errno != 0 {
		t.Fatal(errno)
	}
	var event [4]int64
	for errno := unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, aio, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	if event[2] < 0 {
		return unix.Errno(-event[2])
	}
	return nil
}

// failAIOBesideAnotherWriter opens an empty file, has another client fill it, and then has a write fail.
func failAIOBesideAnotherWriter(t *testing.T, other *client.Client, mount string, protection int) {
	ctx, saved := t.Context(), noise(100)
	succeed(t, other.WriteFile(ctx, "shared", nil, 0o644))
	f, err := os.OpenFile(mount+"/shared", os.O_WRONLY, 0)
	succeed(t, err)
	defer f.Close()
	theirs, err := other.OpenFile(ctx, "shared", os.O_WRONLY, 0)
	succeed(t, err)
	_, err = theirs.Write(saved)
	succeed(t, errors.Join(err, theirs.Close()))
	if writeByAIO(t, f, protection) == nil {
		t.Fatal("the write succeeded")
	}
	_ = f.Close()
	if got, err := other.ReadFile(ctx, "shared"); !bytes.Equal(got, saved) {
		t.Errorf("%d of the other's %d bytes are left, %v", len(got), len(saved), err)
	}
}

func TestX551AFailedAsynchronousWriteCutsNothingOff(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	failAIOBesideAnotherWriter(t, g.Client(gridtest.North), g.Mount(gridtest.South), unix.PROT_NONE)
}

func TestX552AnUnseenWriteFromABadBufferCutsNothingOff(t *testing.T) {
	knownbug.Open(t, "X552")
	gridtest.Long(t)
	t.Parallel()
	_, north, mount := startWithMountInContainer(t)
	failAIOBesideAnotherWriter(t, north, mount, unix.PROT_NONE)
}
