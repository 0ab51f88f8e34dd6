package caching

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount"
	"github.com/twinfs/twinfs/test/gridtest"
)

// startLending is start for mounts that lend live directories to the kernel. It returns the centre's, and another.
func startLending(t *testing.T) (g *gridtest.Grid, here, there string) {
	gridtest.Long(t)
	if err := mount.CheckSleepless(); err != nil {
		t.Skipf("nothing is lent here: %v", err)
	}
	t.Parallel()
	g = gridtest.Start(t, "--rtt=1ms", "--stores=2", "--centres=1", "--kernel-cache")
	return g, g.Mount(centre), g.Mount(gridtest.North)
}

// lend uses a directory's path until that costs less than a request for each call. Without loans it costs two or more for each name.
func lend(t *testing.T, g *gridtest.Grid, dir string) {
	t.Helper()
	const calls = 500
	use := func() {
		for range calls {
			must(t, unix.Stat(dir, new(unix.Stat_t)))
		}
	}
	eventuallyAtMost(t, g, kernelCalls, calls, use)
	use() // the terms may have run out while the metric was read
}

func TestLentDirectoriesShowEachChangeAtOnce(t *testing.T) {
	g, here, there := startLending(t)
	for i, by := range []string{there, here} {
		top := fmt.Sprint("/top", i)
		fill(t, there+top+"/a", "old", 1, 1, 10)
		fill(t, there+top+"/b", "new", 1, 1, 10)
		dir := here + top + "/a/d0"

		lend(t, g, dir)
		must(t, unix.Renameat2(unix.AT_FDCWD, by+top+"/a", unix.AT_FDCWD, by+top+"/b", unix.RENAME_EXCHANGE))
		must(t, checkFile(dir+"/f000000", "new", 10))

		lend(t, g, dir)
		must(t, os.Mkdir(by+top+"/a/d0/sub", 0o755))
		var st unix.Stat_t
		if must(t, unix.Stat(dir, &st)); st.Nlink != 3 {
			t.Errorf("after a mkdir by %s the directory has %d links", by, st.Nlink)
		}

		lend(t, g, dir+"/sub")
		must(t, errors.Join(unix.Rmdir(by+top+"/a/d0/sub"), os.WriteFile(there+top+"/a/d0/sub", nil, 0o644)))
		if must(t, unix.Stat(dir+"/sub", &st)); st.Mode&unix.S_IFMT != unix.S_IFREG {
			t.Errorf("after an rmdir by %s the name has the mode %o", by, st.Mode)
		}

		// The kernel takes a name's term along when it moves the name itself.
		lend(t, g, dir)
		must(t, errors.Join(os.Rename(by+top+"/a/d0", by+top+"/moved"), os.Rename(there+top+"/moved", there+top+"/again")))
		for _, gone := range []string{here + top + "/moved", dir} {
			if err := unix.Stat(gone, &st); err != unix.ENOENT {
				t.Errorf("after a move by %s, %s gives %v", by, gone, err)
			}
		}

		lend(t, g, here+top+"/again")
		g.Run("immutable", "on", top+"/again")
		if err := unix.Link(here+top+"/again/f000000", here+top+"/link"); err != unix.EXDEV {
			t.Errorf("a link out of a tree that has just been frozen: %v", err)
		}
	}
}

func TestLentDirectoriesLetNobodyIn(t *testing.T) {
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can act as several users")
	}
	const bob = 5002
	g, here, there := startLending(t)
	must(t, os.MkdirAll(there+"/a/b/c", 0o755))
	root := openPath(t, here)
	for _, step := range []struct {
		mode uint32
		want error
	}{{0o755, nil}, {0o700, unix.EACCES}, {0o700, unix.EACCES}, {0o711, nil}} {
		lend(t, g, here+"/a/b/c")
		must(t, unix.Chmod(there+"/a/b", step.mode))
		if err := statAs(bob, root, "a/b/c"); err != step.want {
			t.Errorf("below a mode of %o Bob has %v", step.mode, err)
		}
		lend(t, g, here+"/a/b/c")
		if err := statAs(bob, root, "a/b/c"); err != step.want {
			t.Errorf("below a mode of %o that is lent Bob has %v", step.mode, err)
		}
	}
}

// The kernel goes by this machine's groups, and the servers by the grid's.
func TestACentresLocalGroupOpensNoLentDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can act as several users")
	}
	const ada, bob = 5001, 5002
	g, _, there := startLending(t)
	g.Run("user", "add", "ada", "--uid", "7001")
	g.Run("user", "add", "bob", "--uid", "7002")
	g.Run("centre", "add", "harwell")
	g.Run("centre", "map", "harwell", "ada", fmt.Sprint(ada))
	g.Run("centre", "map", "harwell", "bob", fmt.Sprint(bob))
	g.Run("centre", "map", "harwell", "ada", fmt.Sprint(bob), "--group")
	g.Run("credential", "issue", "centre/harwell")
	must(t, errors.Join(os.MkdirAll(there+"/a/b/c", 0o755), os.Chown(there+"/a", 7001, 7001), os.Chmod(there+"/a", 0o750)))
	closed := openPath(t, g.AddMount(gridtest.South, "--credential", "harwell", "--kernel-cache")+"/a")
	for range 200 {
		if hers, his := statAs(ada, closed, "b/c"), statAs(bob, closed, "b/c"); hers != nil || his != unix.EACCES {
			t.Fatalf("Ada has %v, and then Bob %v", hers, his)
		}
	}
}

func TestDotDotFromAMovedDirectoryPassesNoLentOne(t *testing.T) {
	g, here, there := startLending(t)
	fill(t, there+"/old", "old", 1, 1, 10)
	must(t, errors.Join(os.Mkdir(there+"/old/job", 0o755), os.Mkdir(there+"/new", 0o755)))
	job := openPath(t, here+"/old/job")
	lend(t, g, here+"/old/job")
	must(t, os.Rename(there+"/old/job", there+"/new/job"))
	lend(t, g, here+"/old/d0")
	for range 100 {
		must(t, unix.Stat(here+"/old/d0", new(unix.Stat_t)))
		if err := unix.Fstatat(job, "../d0/f000000", new(unix.Stat_t), 0); err != unix.ESTALE {
			t.Fatalf("a path by way of the old parent: %v", err)
		}
	}
}
