package partitions

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// cutOffAfterChanges makes a tree, cuts the south off, and changes the tree in the north.
// All that is confirmed only then has "new" in it.
func cutOffAfterChanges(t *testing.T, g *gridtest.Grid) (north string) {
	north = g.Mount(gridtest.North)
	gridtest.Shell(t, north, "mkdir -p run/sub swapped && for f in run/same run/sub/same run/changed run/replaced run/reread run/before single; do echo old > $f; done")
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	gridtest.Shell(t, north, `rm run/replaced && mv run/before run/after && rmdir swapped && mkdir -p swapped run/dir/deep &&
		for f in run/after run/changed run/replaced run/reread run/sub/added run/dir/deep/added swapped/added single; do echo new > $f; done`)
	return north
}

func healUntilCurrent(t *testing.T, g *gridtest.Grid, south string) {
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to be writable", func() error { return os.WriteFile(south+"/probe", nil, 0o644) })
}

// The test's own process does as mv does, and so must not ask for the flag.
func TestX1100AMoveOutOfACutOffMountRemovesOnlyWhatItCopied(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	south := g.Mount(gridtest.South)
	north := cutOffAfterChanges(t, g)
	for _, dir := range []string{"/run", "/swapped"} {
		succeed(t, os.CopyFS(t.TempDir(), os.DirFS(south+dir)))
	}
	single, err := os.Open(south + "/single")
	succeed(t, err)
	old, err := io.ReadAll(single)
	succeed(t, errors.Join(err, single.Close()))
	if string(old) != "old\n" {
		t.Fatalf("the cut-off site read %q", old)
	}
	healUntilCurrent(t, g, south)

	_, err = os.ReadFile(south + "/run/reread")
	succeed(t, errors.Join(err, os.Mkdir(south+"/run/own", 0o755), os.WriteFile(south+"/run/own/f", nil, 0o644)))
	for _, name := range []string{"/run", "/swapped", "/single"} {
		if err := os.RemoveAll(south + name); !errors.Is(err, unix.EIO) {
			t.Errorf("removing %s: %v", name, err)
		}
	}
	gridtest.Shell(t, north, `grep new run/after run/changed run/replaced run/sub/added run/dir/deep/added swapped/added single &&
		test $(find run swapped single -type f | wc -l) = 7 && test ! -e run/own`)
	gridtest.Shell(t, south, "rm -r run swapped") // a process that saw nothing flagged

	_, err = unix.Getxattr(south, "user.twinfs.stale", nil)
	succeed(t, errors.Join(err, os.Remove(south+"/single")))
}

func TestX1100AMountThatCannotSeeProcessesRefusesTheirUserOnce(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.NeedFUSE(t)
	if err := exec.Command("unshare", "--pid", "--fork", "true").Run(); err != nil {
		gridtest.Skip(t, "it needs a process namespace, and so root: %v", err)
	}
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	south := g.AddMountWith(&unix.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}, gridtest.South)
	cutOffAfterChanges(t, g)
	gridtest.Shell(t, south, "grep old single && ls run/sub")
	healUntilCurrent(t, g, south)
	gridtest.Shell(t, south, "! rm single && ! rm run/sub/added && rm run/sub/same && rm single run/sub/added")
}

// What was only listed or described is read by its name later, and by then that may be another file's.
func TestX1103AMoveOutOfACutOffMountKeepsWhatWasRenamedUnread(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	north, south := g.Mount(gridtest.North), g.Mount(gridtest.South)
	gridtest.Shell(t, north, "mkdir -p run/out run/entered && for f in same log described out/f entered/f; do echo old > run/$f; done")
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, gridtest.Witness)
	gridtest.Shell(t, north+"/run", `for f in log described out entered; do mv $f $f.1; done &&
		mkdir out entered && for f in log described out/f entered/f; do echo new > $f; done`)
	_, errRun := os.ReadDir(south + "/run")
	_, errEntered := os.ReadDir(south + "/run/entered")
	_, err := os.Lstat(south + "/run/described")
	succeed(t, errors.Join(errRun, errEntered, err))
	healUntilCurrent(t, g, south)

	for _, name := range []string{"log.1", "described.1", "out.1/f", "entered.1/f"} {
		if err := os.Remove(south + "/run/" + name); !errors.Is(err, unix.EIO) {
			t.Errorf("removing %s: %v", name, err)
		}
	}
	succeed(t, os.Remove(south+"/run/same"))
}

// listedWhileCutOff returns a mount's directory, which the test's own process has listed flagged.
func listedWhileCutOff(t *testing.T) (dir string) {
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	south := g.Mount(gridtest.South)
	cutOffAfterChanges(t, g)
	_, err := os.ReadDir(south + "/run")
	succeed(t, err)
	healUntilCurrent(t, g, south)
	return south + "/run"
}

func TestX1106AProgramMayRemoveTheFileThatItMadeWithMknod(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	own := listedWhileCutOff(t) + "/own"
	succeed(t, errors.Join(unix.Mknod(own, unix.S_IFREG|0o644, 0), os.Remove(own)))
}

func TestX1283AProgramMayRemoveAnUnchangedFileThatItHasTouched(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2", "--rtt=1ms")
	south := g.Mount(gridtest.South)
	cutOffAfterChanges(t, g)
	wants := map[string]error{south + "/run/same": nil, south + "/run/changed": unix.EIO}
	for path := range wants {
		_, err := os.Lstat(path)
		succeed(t, err)
	}
	healUntilCurrent(t, g, south)
	for path, want := range wants {
		succeed(t, os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0)))
		if err := os.Remove(path); !errors.Is(err, want) {
			t.Errorf("removing %s: %v", path, err)
		}
	}
}

func TestX1107AProgramMayRemoveAFileThatWasMadeAfterTheCut(t *testing.T) {
	knownbug.Open(t, "X1107")
	gridtest.Long(t)
	t.Parallel()
	dir := listedWhileCutOff(t)
	gridtest.Shell(t, dir, "echo later > job")
	succeed(t, os.Remove(dir+"/job"))
}
