package caching

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func heldOpen(t *testing.T, dir string) string { return fmt.Sprint("/proc/self/fd/", openPath(t, dir)) }

func wantFlag(t *testing.T, path, want string) {
	t.Helper()
	if got := gridtest.StaleFlagOf(path); got != want {
		t.Errorf("%s has the flag %q, and not %q", path, got, want)
	}
}

func TestAnImmutableTreeRefusesChangesAndIsThawedAsIfByARename(t *testing.T) {
	g := start(t)
	const dirs, files, size = 2, 10, 70_000
	here, there := g.Mount(centre)+"/env", g.Mount(gridtest.South)+"/env"
	fill(t, here, "old", dirs, files, size)
	must(t, os.Link(here+"/d0/f000000", g.Mount(centre)+"/outside"))
	enteredBefore := heldOpen(t, there)
	check(t, there, "old", dirs*files, size)
	g.Run("immutable", "on", here)
	g.Run("immutable", "on", "/env")

	for _, top := range []string{here, there, enteredBefore} {
		check(t, top+"/", "old", dirs*files, size)
		for what, err := range map[string]error{
			"create": os.WriteFile(top+"/d0/new", nil, 0o644), "overwrite": os.WriteFile(top+"/d0/f000002", nil, 0o644),
			"mkdir": os.Mkdir(top+"/new", 0o755), "unlink": unix.Unlink(top + "/d0/f000002"), "chmod": os.Chmod(top+"/d0", 0o700),
			"rename": os.Rename(top+"/d0", top+"/d9"), "truncate": os.Truncate(top+"/d0/f000002", 1),
			"writing by a link": os.WriteFile(g.Mount(centre)+"/outside", nil, 0o644), "moving the top": os.Rename(here, here+"2"),
		} {
			if !errors.Is(err, unix.EROFS) {
				t.Errorf("%s in %s: %v", what, top, err)
			}
		}
	}
	c := g.Client(gridtest.North)
	if err := c.RemoveAll(t.Context(), "/env"); !errors.Is(err, client.ErrImmutable) || errors.Is(err, client.ErrReadOnly) {
		t.Errorf("removing it through the Go client: %v", err)
	}
	must(t, os.Remove(g.Mount(centre)+"/outside"))
	var state struct {
		Immutable bool
		Top       string
	}
	if must(t, json.Unmarshal([]byte(g.Run("immutable", "status", "--json", "/env/d1")), &state)); !state.Immutable || state.Top != "/env" {
		t.Errorf("the status is %+v", state)
	}

	inside := heldOpen(t, here)
	wantFlag(t, inside+"/d0/f000000", "0")
	g.Pause(centre + "-mount")
	g.Run("immutable", "off", "/env")
	fill(t, there, "new", dirs, files, size)
	must(t, os.Rename(there+"/d1", there+"/moved"))
	g.Resume(centre + "-mount")
	check(t, here, "new", dirs*files, size)
	check(t, inside+"/", "old", dirs*files, size)
	wantFlag(t, inside+"/d1/f000001", "1")
	wantFlag(t, here+"/d0/f000000", "0")
	if err := os.Mkdir(inside+"/new", 0o755); !errors.Is(err, unix.EROFS) {
		t.Errorf("a change to the tree as it was: %v", err)
	}
	g.Run("fsck")

	g.Run("immutable", "off", "/env", "--keep", "0")
	if err := checkFile(inside+"/d0/f000000", "old", size); !errors.Is(err, unix.ESTALE) {
		t.Errorf("the tree as it was, once it is dropped: %v", err)
	}
}

func TestATreeIsFrozenWithWhatWasWrittenBehindAndNotUnderAWriter(t *testing.T) {
	g := start(t)
	top := g.AddMount(gridtest.South, "--write-behind") + "/env"
	fill(t, top, "old", 2, 10, 10)
	// The writer is a process of its own, since any fork of this one would close the file, and so save it.
	gridtest.Need(t, "python3")
	writer := exec.Command("python3", "-c", "import sys; f = open(sys.argv[1], 'wb', 0); f.write(b'unsaved'); print(flush=True); sys.stdin.read(); f.close()", top+"/log")
	goOn, err := writer.StdinPipe()
	must(t, err)
	written, err := writer.StdoutPipe()
	must(t, errors.Join(err, writer.Start()))
	_, err = written.Read(make([]byte, 1))
	must(t, err)
	gridtest.WantRefusal(t, g, "/env/log is open for writing", "immutable", "on", "/env")
	must(t, errors.Join(goOn.Close(), writer.Wait()))
	c := g.Client(gridtest.North)
	must(t, os.MkdirAll(top+"/a/b/c", 0o755))
	must(t, c.Freeze(t.Context(), "/env"))
	for _, top := range []string{top, g.Mount(centre) + "/env"} {
		if _, err := os.Stat(top + "/a/b/c"); err != nil || gridtest.FileText(t, top+"/log") != "unsaved" {
			t.Errorf("%s lacks what was written: %v", top, err)
		}
		if err := os.Mkdir(top+"/a/b/d", 0o755); !errors.Is(err, unix.EROFS) {
			t.Errorf("a change in %s: %v", top, err)
		}
	}
}

func TestX5100AFileThatMknodMadeHasNoWriter(t *testing.T) {
	gridtest.Long(t)
	g := start(t)
	top := g.Mount(centre) + "/env"
	must(t, errors.Join(os.Mkdir(top, 0o755), unix.Mknod(top+"/marker", unix.S_IFREG|0o644, 0)))
	c := g.Client(gridtest.North)
	gridtest.Eventually(t, "the tree to be frozen", func() error { return c.Freeze(t.Context(), "/env") })
}

func TestX4830AStoreToAMappingThatWasUntouchedWhenItsTreeFrozeFails(t *testing.T) {
	gridtest.Long(t)
	g := start(t)
	top := g.Mount(centre) + "/env"
	fill(t, top, "old", 1, 1, 8192)
	fd, err := unix.Open(top+"/d0/f000000", unix.O_RDWR|unix.O_CLOEXEC, 0)
	must(t, err)
	mapped, err := unix.Mmap(fd, 0, 8192, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, errors.Join(err, unix.Close(fd)))
	store := func() error { // by the kernel, so that SIGBUS is EFAULT
		_, err := unix.Getcwd(mapped)
		return err
	}
	g.Run("immutable", "on", "/env")
	for range 2 {
		if err := store(); err != unix.EFAULT {
			t.Errorf("a store that can never be saved: %v", err)
		}
	}
	check(t, top, "old", 1, 8192)

	g.Run("immutable", "off", "/env")
	must(t, store()) // at once, which is X4910
	stored := string(mapped)
	must(t, errors.Join(unix.Msync(mapped, unix.MS_SYNC), unix.Munmap(mapped)))
	if gridtest.FileText(t, g.Mount(gridtest.South)+"/env/d0/f000000") != stored {
		t.Error("the store after the thaw was not saved")
	}
}

func TestAFrozenProjectStillTakesAndShowsSnapshots(t *testing.T) {
	g := start(t)
	top, snapshots := project(t, g)
	fill(t, top, "old", 1, 2, 10)
	g.Run("snapshot", "create", "/p", "before")
	fill(t, top, "new", 1, 2, 10)
	g.Run("immutable", "on", "/p")
	g.Run("snapshot", "create", "/p", "during")
	check(t, snapshots+"/before", "old", 2, 10)
	check(t, snapshots+"/during", "new", 2, 10)
	gridtest.WantRefusal(t, g, "immutable", "snapshot", "restore", "/p/d0", "--from", "before")
	check(t, g.Mount(centre)+"/p", "new", 2, 10)
}

func TestAMountOfAnImmutableTreeKeepsItThroughAThaw(t *testing.T) {
	g := start(t)
	const dirs, files, size = 2, 150, 5000 // more than the mount keeps open
	top := g.Mount(gridtest.North) + "/env"
	fill(t, top+"/lib", "old", dirs, files, size)
	g.Run("immutable", "on", "/env")
	whole, part := g.AddMount(gridtest.South, "--subdir", "/env"), g.AddMount(gridtest.South, "--subdir", "/env/lib")
	check(t, whole, "old", dirs*files, size)
	wantFlag(t, part+"/d0/f000000", "0")
	gridtest.WantPhrases(t, g.Run("immutable", "status", part+"/d0"), "is immutable")
	if _, err := os.Stat(whole + "/" + wire.SnapshotsDir); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the snapshots of what is no project: %v", err)
	}
	g.Run("immutable", "off", "/env")
	must(t, os.RemoveAll(top))
	for _, mount := range []string{whole + "/lib", part} {
		check(t, mount, "old", dirs*files, size)
		wantFlag(t, mount+"/d0/f000000", "1")
		if err := os.WriteFile(mount+"/d0/f000000", nil, 0o644); !errors.Is(err, unix.EROFS) {
			t.Errorf("writing in %s: %v", mount, err)
		}
	}
}

func TestWhatTheKernelKeepsOfAnImmutableTreeLetsNobodyIn(t *testing.T) {
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can act as several users")
	}
	const ada, bob = 5001, 5002
	g := start(t)
	top := g.Mount(gridtest.North) + "/env"
	fill(t, top, "old", 2, 2, 10)
	for path, mode := range map[string]fs.FileMode{top + "/d0/f000000": 0o600, top + "/d1": 0o700} {
		must(t, errors.Join(os.Chown(path, ada, ada), os.Chmod(path, mode)))
	}
	g.Run("immutable", "on", "/env")
	for _, judges := range []string{"--default-permissions=false", "--default-permissions=true"} {
		for _, dir := range []string{g.AddMount(gridtest.South, "--allow-other", judges) + "/env", g.AddMount(gridtest.South, "--allow-other", judges, "--subdir", "/env")} {
			inside := openPath(t, dir)
			read := func(uid uintptr, name string) error {
				return as(uid, func() error {
					fd, err := unix.Openat(inside, name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
					if err == nil {
						_, _ = unix.Read(fd, make([]byte, 10)) // a directory refuses
						unix.Close(fd)
					}
					return err
				})
			}
			for name, forBob := range map[string]error{"d0/f000000": unix.EACCES, "d0/f000002": nil, "d1": unix.EACCES, "d1/f000001": unix.EACCES} {
				if first, next := read(ada, name), read(bob, name); first != nil || next != forBob {
					t.Errorf("%s in %s, %s: Ada has %v, and then Bob %v", name, dir, judges, first, next)
				}
			}
		}
	}
}

func TestX4580ClosingAThawedTopShutsOutThoseWhoNeverAsked(t *testing.T) {
	gridtest.Long(t)
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can act as several users")
	}
	const bob = 5002
	g := start(t)
	top := g.Mount(gridtest.North) + "/env"
	fill(t, top, "old", 1, 1, 10)
	g.Run("immutable", "on", "/env")
	own := openPath(t, g.AddMount(gridtest.South, "--allow-other", "--default-permissions=false", "--subdir", "/env"))
	read := func(uid uintptr, name string) error {
		return as(uid, func() error {
			path := fmt.Sprint("/proc/self/fd/", own, "/", name)
			if name == "." {
				_, err := os.ReadDir(path)
				return err
			}
			return checkFile(path, "old", 10)
		})
	}
	g.Run("immutable", "off", "/env")
	must(t, os.Chmod(top, 0o700))
	// Bob must not be seen before the kernel has it all, and then it answers him for as long as root keeps it filled.
	for _, name := range []string{"d0/f000000", "."} {
		must(t, read(0, name))
	}
	for _, name := range []string{"d0/f000000", "."} {
		gridtest.Eventually(t, "Bob's refusal of "+name, func() error {
			if mine, his := read(0, name), read(bob, name); mine != nil || !errors.Is(his, unix.EACCES) {
				return fmt.Errorf("root has %v, and then Bob %v", mine, his)
			}
			return nil
		})
	}
}

func TestX4581AFIFOInAnImmutableTreeJoinsNoTwoUsers(t *testing.T) {
	gridtest.Long(t)
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can act as several users")
	}
	const ada, bob = 5001, 5002
	g := start(t)
	top := g.Mount(gridtest.North) + "/env"
	must(t, errors.Join(os.Mkdir(top, 0o755), unix.Mkfifo(top+"/pipe", 0o600), os.Chown(top+"/pipe", ada, ada)))
	g.Run("immutable", "on", "/env")
	inside := openPath(t, g.AddMount(gridtest.South, "--allow-other", "--default-permissions=false")+"/env")
	open := func(uid uintptr) (fd int) {
		must(t, as(uid, func() (err error) {
			fd, err = unix.Openat(inside, "pipe", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
			return err
		}))
		t.Cleanup(func() { unix.Close(fd) })
		return fd
	}
	_, err := unix.Write(open(ada), []byte("secret"))
	must(t, err)
	if n, err := unix.Read(open(bob), make([]byte, 10)); err != unix.EAGAIN {
		t.Errorf("Bob read %d bytes from Ada's FIFO: %v", n, err)
	}
	if n, err := unix.Read(open(ada), make([]byte, 10)); n != len("secret") {
		t.Errorf("Ada read %d bytes from her own FIFO: %v", n, err)
	}
}
