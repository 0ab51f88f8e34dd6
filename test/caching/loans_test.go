package caching

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func openPath(t *testing.T, path string) int {
	t.Helper()
	fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	must(t, err)
	t.Cleanup(func() { unix.Close(fd) })
	return fd
}

// as makes calls on a thread of a user's, which then ends.
func as(uid uintptr, calls func() error) error {
	outcome := make(chan error)
	go func() {
		runtime.LockOSThread()
		_, _, noGroups := unix.RawSyscall(unix.SYS_SETGROUPS, 0, 0, 0)
		_, _, noGID := unix.RawSyscall(unix.SYS_SETFSGID, uid, 0, 0)
		_, _, noUID := unix.RawSyscall(unix.SYS_SETFSUID, uid, 0, 0)
		if failed := max(noGroups, noGID, noUID); failed != 0 {
			outcome <- fmt.Errorf("cannot become user %d: %v", uid, failed)
			return
		}
		outcome <- calls()
	}()
	return <-outcome
}

func statAs(uid uintptr, dir int, name string) error {
	return as(uid, func() error { return unix.Fstatat(dir, name, new(unix.Stat_t), 0) })
}

func TestTheKernelAnswersInsideASnapshot(t *testing.T) {
	g := start(t)
	top, snapshots := project(t, g)
	const files, size = 100, 10_000
	fill(t, top, "old", 1, files, size)
	g.Run("snapshot", "create", "/p", "s")
	inside := fmt.Sprintf("/proc/self/fd/%d/d0", openPath(t, snapshots+"/s"))
	// Another test's fork may close a descriptor of this one's, which is a call too.
	eventuallyAtMost(t, g, kernelCalls, 5, func() {
		entries, err := os.ReadDir(inside)
		if must(t, err); len(entries) != files {
			t.Fatalf("%d files are listed", len(entries))
		}
		for _, e := range entries {
			if info, err := os.Stat(inside + "/" + e.Name()); err != nil || info.Size() != size {
				t.Fatalf("%s: %v, %v", e.Name(), info, err)
			}
			if _, err := os.Stat(inside + "/no" + e.Name()); !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("a name that is free: %v", err)
			}
		}
	})
	if err := os.WriteFile(inside+"/nof000000", nil, 0o644); !errors.Is(err, unix.EROFS) {
		t.Errorf("making a file whose absence is lent: %v", err)
	}

	g.Run("snapshot", "delete", "/p", "s")
	if err := checkFile(inside+"/f000000", "old", size); !errors.Is(err, unix.ESTALE) {
		t.Errorf("opening a file of the deleted snapshot: %v", err)
	}
	time.Sleep(kernelcache.LoanTerm)
	if _, err := os.Stat(inside + "/f000001"); !errors.Is(err, unix.ESTALE) {
		t.Errorf("a file of the deleted snapshot, a term later: %v", err)
	}
}

func TestWhatTheKernelKeepsOfASnapshotLetsNobodyIn(t *testing.T) {
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can act as several users")
	}
	const ada, bob = 5001, 5002
	for _, kernelJudges := range []bool{false, true} {
		t.Run(fmt.Sprint("default-permissions=", kernelJudges), func(t *testing.T) {
			g := start(t)
			top, _ := project(t, g)
			fill(t, top, "old", 2, 1, 10)
			for path, mode := range map[string]fs.FileMode{top: 0o755, top + "/d1": 0o700} {
				must(t, errors.Join(os.Chown(path, ada, ada), os.Chmod(path, mode)))
			}
			g.Run("snapshot", "create", "/p", "s")
			mount := g.AddMount(gridtest.South, "--allow-other", fmt.Sprint("--default-permissions=", kernelJudges))
			const s = "p/" + wire.SnapshotsDir + "/s"
			root, open, closed := openPath(t, mount), openPath(t, mount+"/"+s+"/d0"), openPath(t, mount+"/"+s+"/d1")
			expect := func(what string, got, want error) {
				t.Helper()
				if got != want {
					t.Errorf("%s: %v, and not %v", what, got, want)
				}
			}
			for name, outcome := range map[string]error{"f000001": nil, "free": unix.ENOENT} {
				expect("Ada in her own directory", statAs(ada, root, s+"/d1/"+name), outcome)
				expect("Bob there next, by the path", statAs(bob, root, s+"/d1/"+name), unix.EACCES)
				expect("Ada again", statAs(ada, closed, name), outcome)
				expect("Bob there next, by a descriptor", statAs(bob, closed, name), unix.EACCES)
			}
			expect("Bob in an open directory", statAs(bob, root, s+"/d0/f000000"), nil)

			must(t, os.Chmod(top, 0o700))
			shutOut := time.Now()
			expect("Bob opening from inside, once he is shut out", as(bob, func() error {
				fd, err := unix.Openat(open, "f000000", unix.O_RDONLY|unix.O_CLOEXEC, 0)
				if err == nil {
					unix.Close(fd)
				}
				return err
			}), unix.EACCES)
			expect("Bob by the path", statAs(bob, root, s+"/d0/f000000"), unix.EACCES)
			for time.Since(shutOut) < 2*kernelcache.LoanTerm+time.Second {
				expect("Ada, who keeps the names in use", statAs(ada, open, "f000000"), nil)
				if time.Since(shutOut) > kernelcache.LoanTerm+100*time.Millisecond { // the kernel rounds a term up to its ticks
					expect("Bob from inside, a term later", statAs(bob, open, "f000000"), unix.EACCES)
				}
				time.Sleep(100 * time.Millisecond)
			}
		})
	}
}

// No term ends a listing that the kernel has kept, so only the mount's message can.
func TestX4560AnOpenDirectoryOfASnapshotIsEmptiedToo(t *testing.T) {
	gridtest.Long(t)
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can act as several users")
	}
	const bob = 5002
	g := start(t)
	top, _ := project(t, g)
	fill(t, top, "old", 1, 3, 10)
	mount := g.AddMount(gridtest.South, "--allow-other")
	for _, end := range []struct {
		snapshot string
		do       func()
		want     error
	}{
		{"deleted", func() { g.Run("snapshot", "delete", "/p", "deleted") }, unix.ESTALE},
		{"closed", func() { must(t, os.Chmod(top, 0o700)) }, unix.EACCES},
	} {
		g.Run("snapshot", "create", "/p", end.snapshot)
		root := openPath(t, mount)
		var dir *os.File
		must(t, as(bob, func() error {
			fd, err := unix.Openat(root, "p/"+wire.SnapshotsDir+"/"+end.snapshot+"/d0", unix.O_RDONLY|unix.O_CLOEXEC, 0)
			dir = os.NewFile(uintptr(fd), "d0")
			return err
		}))
		defer dir.Close()
		list := func() error {
			_, rewound := dir.Seek(0, io.SeekStart)
			_, err := dir.Readdirnames(0)
			return errors.Join(rewound, err)
		}
		must(t, errors.Join(as(bob, list), statAs(bob, int(dir.Fd()), "f000000")))
		end.do()
		gridtest.Eventually(t, "the end of the listing", func() error {
			if err := as(bob, list); !errors.Is(err, end.want) {
				return fmt.Errorf("in the snapshot that is %s, it gives: %s", end.snapshot, fmt.Sprint(err))
			}
			return nil
		})
		if err := statAs(bob, int(dir.Fd()), "f000000"); err != end.want { // names go before listings
			t.Errorf("a name in the snapshot that is %s: %v", end.snapshot, err)
		}
	}
}
