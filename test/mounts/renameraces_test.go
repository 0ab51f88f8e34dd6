package mounts

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// Workers claim a job by renaming it. One's rename may fall between the kernel's two look-ups for the other's.
func TestX521OnlyOneOfTwoMountsWinsARename(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, north, unseeing := gridtest.StartWithMountInContainer(t)
	mounts, ctx := [2]string{g.AddMount(gridtest.North), unseeing}, t.Context()
	save := func(name, data string) error { return north.WriteFile(ctx, name, []byte(data), 0o644) }
	for kind, prepare := range map[string]func(from, to string) error{
		"file":      func(from, _ string) error { return save(from, "job") },
		"linked":    func(from, _ string) error { return errors.Join(save(from, "job"), north.Link(ctx, from, from+".link")) },
		"directory": func(from, _ string) error { return north.Mkdir(ctx, from, 0o755) },
		"exchange":  func(from, to string) error { return errors.Join(save(from, "first"), save(to, "second")) },
	} {
		t.Run(kind, func(t *testing.T) {
			flags := map[string]uint{"exchange": unix.RENAME_EXCHANGE}[kind]
			for i := range 80 {
				from, to := fmt.Sprint(kind, i, ".new"), fmt.Sprint(kind, i, ".taken")
				succeed(t, prepare(from, to))
				var errs [2]error
				var both sync.WaitGroup
				for m, mount := range mounts {
					both.Go(func() {
						if m == i%2 {
							time.Sleep(time.Duration(i) * 200 * time.Microsecond)
						}
						errs[m] = unix.Renameat2(unix.AT_FDCWD, mount+"/"+from, unix.AT_FDCWD, mount+"/"+to, flags)
					})
				}
				both.Wait()
				if flags == 0 {
					if errs != [2]error{nil, unix.ENOENT} && errs != [2]error{unix.ENOENT, nil} {
						t.Errorf("two renames of %s gave %v", from, errs)
					}
				} else if data, err := os.ReadFile(mounts[i%2] + "/" + to); errs != [2]error{} || string(data) != "second" {
					t.Errorf("two exchanges gave %v, and %s holds %q, %v", errs, to, data, err)
				}
			}
		})
	}
}

// wantOneNode has one thread look at "old" in a mount's root, and go on once that is "new". The kernel
// must then give it the inode that it had before: a FIFO's bytes, and a directory's lock, are that inode's.
func wantOneNode(t *testing.T, mount string, mode uint32, move func() error, goOn func() (name string)) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if mode == unix.S_IFDIR {
		succeed(t, unix.Mkdir(mount+"/old", 0o755))
	} else {
		succeed(t, unix.Mkfifo(mount+"/old", 0o644))
	}
	lock := func(name string) error {
		fd, err := unix.Open(mount+"/"+name, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		succeed(t, err)
		t.Cleanup(func() { unix.Close(fd) })
		return unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB)
	}
	succeed(t, lock("old"))
	succeed(t, move())
	if err := lock(goOn()); !errors.Is(err, unix.EWOULDBLOCK) {
		t.Errorf("a second lock on the same mount gave %v", err)
	}
}

func TestX561ALookUpAfterAnothersRenameGivesTheSameNode(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, north, unseeing := gridtest.StartWithMountInContainer(t)
	seeing, untracing, ctx := g.AddMount(gridtest.North), g.AddMountThatCannotTrace(gridtest.North), t.Context()
	open := func() string { return "new" }
	t.Run("moved by another machine, and then by the thread", func(t *testing.T) {
		wantOneNode(t, seeing, unix.S_IFDIR, func() error { return north.Rename(ctx, "old", "new") }, func() string {
			succeed(t, unix.Rename(seeing+"/new", seeing+"/done"))
			return "done"
		})
	})
	t.Run("moved by another process", func(t *testing.T) {
		wantOneNode(t, untracing, unix.S_IFDIR, exec.Command("mv", untracing+"/old", untracing+"/new").Run, open)
	})
	t.Run("linked by another machine", func(t *testing.T) {
		wantOneNode(t, unseeing, unix.S_IFIFO, func() error { return north.Link(ctx, "old", "link") }, func() string { return "link" })
	})
}

func TestX563AnUnseenLookUpAfterAnotherMachinesRenameGivesTheSameNode(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	_, north, mount := gridtest.StartWithMountInContainer(t)
	wantOneNode(t, mount, unix.S_IFDIR, func() error { return north.Rename(t.Context(), "old", "new") }, func() string { return "new" })
}

func TestX563AnUnseenOpenAfterAnotherMachinesRenameSharesMappedPages(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	_, north, mount := gridtest.StartWithMountInContainer(t)
	succeed(t, north.WriteFile(t.Context(), "old", []byte("0"), 0o644))
	mapped := func(name string) []byte {
		f, err := os.OpenFile(mount+"/"+name, os.O_RDWR, 0)
		succeed(t, err)
		defer f.Close()
		page, err := unix.Mmap(int(f.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		succeed(t, err)
		t.Cleanup(func() { unix.Munmap(page) })
		return page
	}
	first := mapped("old")
	succeed(t, north.Rename(t.Context(), "old", "new"))
	second := mapped("new")
	before := second[0]
	if first[0] = '1'; second[0] != '1' {
		t.Errorf("the second mapping had %q, and has %q after a store through the first", before, second[0])
	}
}

// twoNodesOfADirectory returns handles that are like working directories, from before and after another machine renamed one to "new".
func twoNodesOfADirectory(t *testing.T) (mount string, first, second int) {
	_, north, mount := gridtest.StartWithMountInContainer(t)
	succeed(t, north.Mkdir(t.Context(), "old", 0o755))
	handle := func(name string) int { // like a working directory, it is no open
		fd, err := unix.Open(mount+"/"+name, unix.O_PATH|unix.O_CLOEXEC, 0)
		succeed(t, err)
		t.Cleanup(func() { unix.Close(fd) })
		return fd
	}
	first = handle("old")
	succeed(t, north.Rename(t.Context(), "old", "new"))
	return mount, first, handle("new")
}

func TestX972TwoNodesOfADirectoryAreNotBothLocked(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	_, first, second := twoNodesOfADirectory(t)
	winners := 0
	for _, at := range []int{second, first} {
		if fd, err := unix.Openat(at, ".", unix.O_CLOEXEC, 0); err == nil {
			defer unix.Close(fd)
			if unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB) == nil {
				winners++
			}
		}
	}
	if winners != 1 {
		t.Errorf("%d have the lock", winners)
	}
}

func TestX1101FourNodesOfADirectoryAreLockedOnce(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	_, north, mount := gridtest.StartWithMountInContainer(t)
	succeed(t, north.Mkdir(t.Context(), "0", 0o755))
	above, err := unix.Open(mount, unix.O_PATH|unix.O_CLOEXEC, 0)
	succeed(t, err)
	defer unix.Close(above)
	var handles []int // like working directories
	for i := range 4 {
		if i > 0 {
			succeed(t, north.Rename(t.Context(), fmt.Sprint(i-1), fmt.Sprint(i)))
		}
		fd, err := unix.Openat(above, fmt.Sprint(i), unix.O_PATH|unix.O_CLOEXEC, 0)
		succeed(t, err)
		defer unix.Close(fd)
		handles = append(handles, fd)
	}
	first, err := unix.Openat(handles[3], ".", unix.O_CLOEXEC, 0) // but not yet locked, which /proc/locks would show
	succeed(t, err)
	defer unix.Close(first)
	for _, at := range handles {
		if lockDir(t, at, ".") == nil && unix.Flock(first, unix.LOCK_EX|unix.LOCK_NB) == nil {
			t.Error("two have the lock")
		}
	}
	_, err = os.ReadDir(mount + "/3")
	succeed(t, err)
}

func TestX980ADirectoryCanBeListedByNameWhicheverNodeIsOpen(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	mount, first, second := twoNodesOfADirectory(t)
	for _, at := range []int{first, second} {
		var fd int
		gridtest.Eventually(t, "the other's close to reach the mount", func() (err error) {
			fd, err = unix.Openat(at, ".", unix.O_CLOEXEC, 0)
			return err
		})
		_, err := os.ReadDir(mount + "/new")
		succeed(t, errors.Join(err, unix.Close(fd)))
	}
}

func TestX820AnUnseenOpenAfterAnotherMachinesRenameGivesTheSameFIFO(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	_, north, mount := gridtest.StartWithMountInContainer(t)
	wantOneNode(t, mount, unix.S_IFIFO, func() error { return north.Rename(t.Context(), "old", "new") }, func() string { return "new" })
}

// The kernel asks twice about a target that it knew, and the other rename may fall between those.
func TestX562ARenameThatIsOvertakenBetweenTwoLookUpsOfItsTargetFails(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.NeedFUSE(t)
	g := gridtest.Start(t, "--mounts=0")
	north, mount, ctx := g.Client(gridtest.North), g.AddMount(gridtest.South), t.Context()
	for i := range 100 {
		from, to := fmt.Sprint(i, ".new"), fmt.Sprint(i, ".taken")
		succeed(t, errors.Join(north.WriteFile(ctx, from, nil, 0o644), north.WriteFile(ctx, to, nil, 0o644)))
		_, err := os.Stat(mount + "/" + to)
		succeed(t, errors.Join(err, north.Remove(ctx, to)))
		var rivals error
		var rival sync.WaitGroup
		rival.Go(func() {
			time.Sleep(time.Duration(i) * 300 * time.Microsecond)
			rivals = north.Rename(ctx, from, to)
		})
		err = unix.Rename(mount+"/"+from, mount+"/"+to)
		if rival.Wait(); err == nil && rivals == nil {
			t.Errorf("two renames of %s both succeeded", from)
		}
	}
}

// Which rename must begin first for that depends on the machine, so this gives each a range of leads.
func TestX562OnlyOneOfTwoMountsWinsARenameToANameThatOneKnew(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.NeedFUSE(t)
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	here, there := g.Mount(gridtest.South), g.Mount(gridtest.North)
	for i := range 200 {
		from, to := fmt.Sprint("/", i, ".new"), fmt.Sprint("/", i, ".taken")
		succeed(t, errors.Join(os.WriteFile(there+from, nil, 0o644), os.WriteFile(there+to, nil, 0o644)))
		_, err := os.Stat(here + to)
		succeed(t, errors.Join(err, os.Remove(there+to)))
		lead := time.Duration(i-80) * 50 * time.Microsecond
		var rivals error
		var rival sync.WaitGroup
		rival.Go(func() {
			time.Sleep(-lead)
			rivals = unix.Rename(there+from, there+to)
		})
		time.Sleep(lead)
		err = unix.Rename(here+from, here+to)
		if rival.Wait(); err == nil && rivals == nil {
			t.Errorf("two renames of %s both succeeded", from)
		}
	}
}
