package caller

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A local folder stands in for the mount, and this process for its caller.
func openLocally(t *testing.T) (_ *Proc, _ Thread, f *os.File, ino uint64) {
	p, dir := new(Proc), t.TempDir()
	t.Cleanup(p.Close)
	must(t, p.MountedOn(dir))
	must(t, os.WriteFile(filepath.Join(dir, "f"), []byte("contents"), 0o644))
	f, err := os.OpenFile(filepath.Join(dir, "f"), os.O_RDWR, 0)
	must(t, err)
	t.Cleanup(func() { f.Close() })
	var stat unix.Stat_t
	must(t, unix.Fstat(int(f.Fd()), &stat))
	return p, Thread{uint32(os.Getpid()), p}, f, stat.Ino
}

func TestAThreadIsKnownByItsProcess(t *testing.T) {
	p, self, _, _ := openLocally(t)
	groups, err := os.Getgroups()
	must(t, err)
	if got := self.Groups(); !slices.EqualFunc(got, groups, func(a uint32, b int) bool { return int(a) == b }) {
		t.Errorf("its groups are %v, not %v", got, groups)
	}
	if id, parent := self.Process(); int(id) != os.Getpid() || int(parent) != os.Getppid() {
		t.Errorf("it is in process %d, the child of %d", id, parent)
	}
	child := exec.Command("true")
	must(t, child.Run())
	gone := uint32(child.Process.Pid)
	if !self.IsInProcessOf(uint32(unix.Gettid())) || self.IsInProcessOf(gone) || (Thread{0, p}).IsInProcessOf(0) {
		t.Error("a thread was put in the wrong process")
	}
	if p.Exited(self.ID) || !p.Exited(gone) || p.Exited(0) || self.Started() == "" || (Thread{gone, p}).Started() != "" {
		t.Error("a live thread and one that has ended were confused")
	}
}

func TestTheBuffersOfABlockedReadAreFound(t *testing.T) {
	p, _, _, _ := openLocally(t)
	var pipe [2]int
	must(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1]) // which ends the read
	buffer, err := unix.Mmap(-1, 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	must(t, err)
	copy(buffer, "a/path")
	tids := make(chan int)
	go func() {
		runtime.LockOSThread()
		tids <- unix.Gettid()
		_, _ = unix.Readv(pipe[0], [][]byte{buffer[:10], buffer[20:50]})
	}()
	reader, in := Thread{uint32(<-tids), p}, Unknown
	for deadline := time.Now().Add(time.Minute); !in.Reads() && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		in = reader.Call(func() {})
	}
	address, parts := uint64(uintptr(unsafe.Pointer(&buffer[0]))), reader.ReadBuffers(in)
	if len(parts) != 2 || parts[0].From != address || parts[1].To != address+50 {
		t.Errorf("the call %+v reads into %v", in, parts)
	}
	if path, ok := reader.PathAt(address); !ok || path != "a/path" {
		t.Errorf("its memory has %q", path)
	}
}

func TestAThreadsFilesOnTheMountAreFound(t *testing.T) {
	p, self, f, ino := openLocally(t)
	if !p.ShowsDescriptors(self.ID) || !p.OpenInodes(self.ID)[ino] {
		t.Error("its descriptor was not seen")
	}
	memory, err := unix.Mmap(int(f.Fd()), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	defer func() { must(t, unix.Munmap(memory)) }()
	address := uint64(uintptr(unsafe.Pointer(&memory[0])))
	if all := p.Mappings(self.ID, address+1); len(all) != 1 || all[0].Ino != ino || all[0].Memory.From != address {
		t.Errorf("its mappings are %v", all)
	}
	read := Call{Number: unix.SYS_PREAD64, Args: [6]uint64{0: uint64(f.Fd()), 3: 5}}
	if at, ok := self.ReadsFrom(read, ino); !ok || at != 5 {
		t.Errorf("a pread at 5 begins at %d", at)
	}
	if _, ok := self.ReadsFrom(read, ino+1); ok {
		t.Error("a read was taken for one of another file")
	}
	must(t, unix.Flock(int(f.Fd()), unix.LOCK_EX))
	if !p.IsLocked(ino) {
		t.Error("its lock was not seen")
	}
}

func TestAnInodeIsReachedThroughAThreadOrAChild(t *testing.T) {
	p, self, f, ino := openLocally(t)
	wanted := Wanted{Ino: ino}
	if handle, _, err := unix.NameToHandleAt(int(f.Fd()), "", unix.AT_EMPTY_PATH); err == nil && handle.Size() >= 8 {
		words := unsafe.Slice((*uint32)(unsafe.Pointer(&handle.Bytes()[0])), 2)
		wanted.Node = uint64(words[0])<<32 | uint64(words[1])
	}
	for how, found := range map[string]Inode{"a thread": p.Among(self.ID, wanted), "a child": p.Find("f", wanted, time.Minute)} {
		if found == nil || found.Size() != uint64(len("contents")) || found.Links() != 1 {
			t.Fatalf("through %s it found %v", how, found)
		}
		wait, err := found.Stat(Statter)
		must(t, err)
		if pid := p.statters.pids[0]; p.RoleOf(pid) != Statter || wait() != nil || p.RoleOf(pid) != Program {
			t.Error("the child that asks was not known for just as long as it ran")
		}
		must(t, found.Close())
	}
	if p.Find("absent", wanted, time.Minute) != nil || p.Among(self.ID, Wanted{wanted.Node, 0}) != nil {
		t.Error("it found what is not there")
	}
}

func TestX1781ALockOnAnotherFileSystemIsNotTheMounts(t *testing.T) {
	dir := t.TempDir()
	locked, err := os.Open(dir)
	must(t, err)
	defer locked.Close()
	var stat unix.Stat_t
	must(t, unix.Stat(dir, &stat))
	must(t, unix.Flock(int(locked.Fd()), unix.LOCK_EX))
	var elsewhere Proc
	must(t, elsewhere.MountedOn("/proc"))
	if elsewhere.IsLocked(stat.Ino) {
		t.Error("a lock was found by its inode's number alone")
	}
}
