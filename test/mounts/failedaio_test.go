package mounts

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/test/gridtest"
)

// writeByAIO writes at the start of a file, from memory with the given protection.
func writeByAIO(t *testing.T, f *os.File, size, protection int) error {
	page, err := unix.Mmap(-1, 0, size, protection, unix.MAP_PRIVATE|unix.MAP_ANON)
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
	if writeByAIO(t, f, 4096, protection) == nil {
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
	gridtest.Long(t)
	t.Parallel()
	_, north, mount := gridtest.StartWithMountInContainer(t)
	failAIOBesideAnotherWriter(t, north, mount, unix.PROT_NONE)
}

func TestX552AnUnseenProgramCanStillTruncate(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	_, north, mount := gridtest.StartWithMountInContainer(t)
	f, err := os.Create(mount + "/shared")
	succeed(t, err)
	defer f.Close()
	truncate := func(size int64) {
		t.Helper()
		succeed(t, f.Truncate(size))
		info, err := f.Stat()
		if succeed(t, err); info.Size() != size || info.ModTime().Unix() == 1 {
			t.Errorf("a truncation to %d left %d bytes, of %v", size, info.Size(), info.ModTime())
		}
	}
	for _, size := range []int64{0, 1000, 500, 500, 0, 0} {
		truncate(size)
		succeed(t, os.Chtimes(f.Name(), time.Unix(1, 0), time.Unix(1, 0)))
	}
	succeed(t, saveAt(t, north, "shared", 0))
	succeed(t, unix.Flock(int(f.Fd()), unix.LOCK_EX))
	truncate(0)
	succeed(t, unix.Fallocate(int(f.Fd()), 0, 0, 1000))
	truncate(500)
}

func TestX913AnUnseenTruncationDoesNotSucceedOverAnothersUnsavedBytes(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, north, mount := gridtest.StartWithMountInContainer(t)
	succeed(t, north.WriteFile(t.Context(), "shared", nil, 0o666))
	theirs, err := os.OpenFile(g.AddMount(gridtest.North)+"/shared", os.O_WRONLY, 0)
	succeed(t, err)
	ours, err := os.OpenFile(mount+"/shared", os.O_WRONLY, 0)
	succeed(t, err)
	_, err = theirs.WriteString("to be cut off")
	succeed(t, err)
	refusal := ours.Truncate(0)
	succeed(t, ours.Close())
	if err := theirs.Close(); err != nil {
		t.Log(err) // as it may, if its mount was too slow to answer the recall
	}
	if left, err := north.ReadFile(t.Context(), "shared"); refusal == nil && len(left) > 0 || err != nil {
		t.Errorf("the truncation succeeded, and left %q, %v", left, err)
	}
}

func TestX971AnUnseenTruncationDoesNotSucceedAndKeepASetIDBit(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, _, mount := gridtest.StartWithMountInContainer(t)
	g.Run("user", "add", "ada", "--uid", "2001")
	f, err := os.Create(mount + "/program")
	succeed(t, err)
	defer f.Close()
	succeed(t, f.Chmod(os.ModeSetuid|0o777))
	refusal := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends with its user
		_ = unix.Setfsuid(2001)
		refusal <- f.Truncate(0)
	}()
	if <-refusal != nil {
		return
	}
	if info, err := f.Stat(); err != nil || info.Mode()&os.ModeSetuid != 0 {
		t.Errorf("the truncation succeeded, and left %v, %v", info, err)
	}
}

// saveAt has another client save some bytes.
func saveAt(t *testing.T, other *client.Client, name string, offset int64) error {
	f, err := other.OpenFile(t.Context(), name, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteAt([]byte("theirs"), offset)
	return errors.Join(err, f.Close())
}

// The mount sees only the first part of such a write, and that ends within the kernel's size.
func TestX620ALargeUnseenWriteThatFailsCutsNothingOff(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const far = 64 << 20
	g, north, _ := gridtest.StartWithMountInContainer(t)
	spool := t.TempDir()
	mount := g.AddMountWith(&syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}, gridtest.South, "--spool", spool)
	succeed(t, os.RemoveAll(spool))
	succeed(t, north.WriteFile(t.Context(), "shared", noise(8<<20), 0o644))
	f, err := os.OpenFile(mount+"/shared", os.O_WRONLY, 0)
	succeed(t, err)
	defer f.Close()
	succeed(t, saveAt(t, north, "shared", far))
	gridtest.Eventually(t, "a write to need the spool", func() error {
		if writeByAIO(t, f, far/2, unix.PROT_READ) == nil {
			return errors.New("some of it was taken")
		}
		return nil
	})
	_ = f.Close()
	info, err := north.Stat(t.Context(), "shared")
	succeed(t, err)
	if info.Size() < far {
		t.Errorf("the file was cut to %d bytes", info.Size())
	}
}

func TestX621ACutOffSiteDoesNotPretendToTruncate(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, north, mount := gridtest.StartWithMountInContainer(t)
	succeed(t, north.WriteFile(t.Context(), "shared", nil, 0o644))
	f, err := os.OpenFile(mount+"/shared", os.O_WRONLY, 0)
	succeed(t, err)
	defer f.Close()
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	defer g.Heal()
	gridtest.Eventually(t, "a save at the other site", func() error { return saveAt(t, north, "shared", 0) })
	gridtest.Eventually(t, "the mount to refuse changes", func() error {
		if err := os.Mkdir(mount+"/probe", 0o755); !errors.Is(err, unix.EROFS) {
			return fmt.Errorf("mkdir gives %v", err)
		}
		return nil
	})
	if _, err := f.WriteString("mine"); err == nil {
		t.Fatal("the write succeeded")
	}
	if f.Truncate(0) == nil {
		t.Error("the truncation succeeded")
	}
}

// Where the machine sends core files elsewhere, or allows none, there is nothing to judge.
func TestX622AProgramThatIsKilledInAWriteLeavesItsCore(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	cmd := exec.Command("sh", "-c", `cd "$0" && ulimit -c "$(ulimit -Hc)" && while :; do echo more; done`, g.Mount(gridtest.South))
	out, err := cmd.StdoutPipe()
	succeed(t, err)
	succeed(t, cmd.Start())
	defer cmd.Process.Kill()
	_, err = out.Read(make([]byte, 1))
	succeed(t, err)
	gridtest.Eventually(t, "the pipe to fill", func() error {
		if stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", cmd.Process.Pid)); !bytes.Contains(stat, []byte(") S ")) {
			return fmt.Errorf("%s, %v", stat, err)
		}
		return nil
	})
	succeed(t, cmd.Process.Signal(unix.SIGABRT))
	_ = cmd.Wait()
	cores, _ := filepath.Glob(g.Mount(gridtest.South) + "/core*")
	for _, core := range cores {
		if data, err := os.ReadFile(core); len(data) == 0 {
			t.Errorf("the core file is empty, %v", err)
		}
	}
}
