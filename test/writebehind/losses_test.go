package writebehind

import (
	"errors"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// loseChanges cuts the mount off while it makes changes, and has another client end its delegation.
func loseChanges(t *testing.T, g *gridtest.Grid, strict string, changes func()) {
	t.Helper()
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, "witness")
	changes()
	names(t, strict)
	g.Heal()
	g.WaitFor("the loss to be named", func(r *status.Report) bool { return len(r.LostChanges) > 0 })
}

// The program is resting when its changes are lost, so it has no call under way that could fail.
func TestNothingIsBuiltOnALossUnawares(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--both-kinds", "--stores=2", "--rtt=100ms")
	succeed(t, os.WriteFile(g.Mount(behind)+"/input", []byte("x"), 0o644))
	dir, strict := delegated(t, g)
	var marker *os.File
	loseChanges(t, g, strict, func() {
		var err error
		marker, err = os.OpenFile(dir+"/marker", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		succeed(t, err, os.Mkdir(dir+"/result", 0o755))
	})
	// Some other program of the user's is the first to be told, and takes no notice.
	_, _ = os.ReadFile(g.Mount(behind) + "/input")
	if err := syscall.Unlink(g.Mount(behind) + "/input"); !errors.Is(err, syscall.EIO) {
		t.Errorf("the first change after the loss gave %v", err)
	}
	if err := syncDir(dir); !errors.Is(err, syscall.EIO) {
		t.Errorf("the next fsync gave %v", err)
	}
	if err := marker.Close(); err == nil {
		t.Error("a file that was never made has been closed with success")
	}
	succeed(t, syscall.Unlink(g.Mount(behind)+"/input"), syncDir(dir))
}

// loseRename loses the rename that was to put a file out of harm's way.
func loseRename(t *testing.T) (g *gridtest.Grid, dir, strict string) {
	t.Helper()
	g = gridtest.Start(t, "--both-kinds", "--stores=2", "--rtt=100ms")
	succeed(t, os.Mkdir(g.Mount(gridtest.North)+"/elsewhere", 0o755))
	dir, strict = delegated(t, g)
	shell(t, dir, "mkdir tree; printf old >tree/part; printf old >results")
	warmUp(t, g, dir)
	loseChanges(t, g, strict, func() {
		succeed(t, syscall.Rename(dir+"/results", dir+"/results.old"))
	})
	return g, dir, strict
}

// warmUp returns once the mount is answering alone in a directory.
func warmUp(t *testing.T, g *gridtest.Grid, dir string) {
	t.Helper()
	gridtest.Eventually(t, "a delegation", func() error {
		before := answered(g)
		succeed(t, os.Symlink("x", dir+"/warm"), syscall.Unlink(dir+"/warm"))
		names(t, dir)
		if succeed(t, syncDir(dir)); answered(g) != before+2 {
			return errors.New("the changes were strict")
		}
		return nil
	})
}

func TestJ33NoWritePassesALostRename(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	_, dir, strict := loseRename(t)
	f, err := os.OpenFile(dir+"/results", os.O_RDWR|os.O_CREATE, 0o644)
	if err == nil {
		_, err = f.WriteString("new")
		err = errors.Join(err, f.Close())
	}
	if got := shell(t, strict, "cat results"); got != "old" || !errors.Is(err, syscall.EIO) {
		t.Errorf("the only copy has %q, and the write gave %v", got, err)
	}
	if err := syncDir(dir); !errors.Is(err, syscall.EIO) {
		t.Errorf("the directory's fsync gave %v", err)
	}
}

func TestJ34ALossStaysUntilItIsReportedInItsDirectory(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, dir, strict := loseRename(t)
	elsewhere := g.Mount(behind) + "/elsewhere"
	if err := syncDir(elsewhere); !errors.Is(err, syscall.EIO) {
		t.Errorf("the user's next fsync gave %v", err)
	}
	succeed(t, os.WriteFile(elsewhere+"/log", []byte("another job goes on"), 0o644))
	for _, name := range []string{"/results", "/tree/part", "/done"} {
		if err := os.WriteFile(dir+name, []byte("new"), 0o644); !errors.Is(err, syscall.EIO) {
			t.Errorf("writing %s gave %v", name, err)
		}
	}
	if got := shell(t, strict, "cat results tree/part; ls"); got != "oldoldresults\ntree\n" {
		t.Errorf("the directory has %q", got)
	}
	if err := syncDir(dir); !errors.Is(err, syscall.EIO) {
		t.Errorf("the directory's fsync gave %v", err)
	}
	shell(t, dir, "mv results results.old; printf new >results; printf new >tree/part; sync .")
}

func TestX3707AnotherJobsFsyncOfADirectoryAboveTakesNoReportAway(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, dir, strict := loseRename(t)
	defer func() { _ = syncDir(dir) }() // a mount with an unreported loss exits non-zero
	shell(t, g.Mount(behind), "setsid --wait sync . || true")
	err := os.WriteFile(dir+"/results", []byte("new"), 0o644)
	if got := shell(t, strict, "cat results"); got != "old" {
		t.Errorf("the only copy has %q, and the write gave %v", got, err)
	}
}

func TestX3707NorDoesItsFsyncOfTheSameDirectory(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, dir, _ := loseRename(t)
	shell(t, dir, "setsid --wait sync . || true")
	shell(t, g.Mount(behind), "setsid --wait sync .") // other jobs go on above it
	if err := os.WriteFile(dir+"/results", []byte("new"), 0o644); !errors.Is(err, syscall.EIO) {
		t.Errorf("the write gave %v", err)
	}
	if err := syncDir(g.Mount(behind)); !errors.Is(err, syscall.EIO) {
		t.Errorf("the job's own fsync gave %v", err)
	}
	shell(t, dir, "mv results results.old; sync .")
}

func TestX3707AnyJobCanOpenADirectoryOnceItsLoserHasEnded(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--both-kinds", "--stores=2", "--rtt=100ms")
	dir, strict := delegated(t, g)
	job := exec.Command("sh", "-c", `read go; exec mkdir "$0"`, dir+"/result")
	job.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	goAhead, err := job.StdinPipe()
	succeed(t, err, job.Start())
	warmUp(t, g, dir)
	loseChanges(t, g, strict, func() { succeed(t, goAhead.Close(), job.Wait()) })
	if err := syncDir(dir); !errors.Is(err, syscall.EIO) {
		t.Errorf("the fsync gave %v", err)
	}
	shell(t, dir, "mkdir again; sync .")
}

func TestX4123ALostCreationHasItsJobToo(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--both-kinds", "--stores=2", "--rtt=100ms")
	dir, strict := delegated(t, g)
	warmUp(t, g, dir)
	loseChanges(t, g, strict, func() { succeed(t, syscall.Mknod(dir+"/marker", syscall.S_IFREG|0o644, 0)) })
	shell(t, dir, "setsid --wait sync . || true")
	if err := syscall.Mkdir(dir+"/next", 0o755); !errors.Is(err, syscall.EIO) {
		t.Errorf("the job's next change gave %v", err)
	}
	if err := syncDir(dir); !errors.Is(err, syscall.EIO) {
		t.Errorf("the job's own fsync gave %v", err)
	}
}

func TestX4060NorDoesAJobInTheSameSessionTakeTheReport(t *testing.T) {
	knownbug.Open(t, "X4060")
	gridtest.Long(t)
	t.Parallel()
	_, dir, strict := loseRename(t)
	defer func() { _ = syncDir(dir) }() // a mount with an unreported loss exits non-zero
	shell(t, dir, "sync . & wait")
	err := os.WriteFile(dir+"/results", []byte("new"), 0o644)
	if got := shell(t, strict, "cat results"); got != "old" {
		t.Errorf("the only copy has %q, and the write gave %v", got, err)
	}
}

func TestX3192ALossStopsCommandsThatGoThroughTheMount(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, dir, strict := loseRename(t)
	_ = syncDir(g.Mount(behind) + "/elsewhere")                                      // another program takes the one EIO
	defer func() { _ = syncDir(dir) }()                                              // a mount with an unreported loss exits non-zero
	shell(t, strict, "mkdir -p tree/unseen/deep; printf old >tree/unseen/deep/part") // which the other mount's kernel does not know
	remove := exec.Command(gridtest.Binary(t), "rm", "-r", dir+"/tree/unseen")
	remove.Env = []string{} // so that it has no credential of its own
	said, err := remove.CombinedOutput()
	if _, gone := os.Stat(strict + "/tree/unseen/deep/part"); gone != nil || err == nil {
		t.Errorf("the command gave %v (%s), and a stat of a file in the tree %v", err, said, gone)
	}
	shell(t, g.Mount(gridtest.North), "mkdir -p elsewhere/unseen/deep; printf old >elsewhere/unseen/deep/part")
	remove = exec.Command(gridtest.Binary(t), "rm", "-r", g.Mount(behind)+"/elsewhere/unseen")
	remove.Env = []string{}
	if said, err := remove.CombinedOutput(); err != nil {
		t.Errorf("another job's command gave %v: %s", err, said)
	}
}

func TestJ31AFullProjectElsewhereUndoesNoRename(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--both-kinds", "--stores=2")
	north, work := g.Mount(gridtest.North), g.Mount(behind)+"/work"
	shell(t, north, "mkdir home work")
	g.Run("quota", "set", "project", "/home", "--bytes", "3MiB", "--scratch")
	g.Run("quota", "set", "project", "/work", "--bytes", "1GiB", "--scratch")
	g.Run("versions", "on", "/home")
	shell(t, north+"/home", `echo draft >table; sleep 1.2; head -c 2000000 /dev/urandom >table; mv table ../work
		head -c 2000000 /dev/urandom >thesis; echo new >../work/table.tmp`)
	warmUp(t, g, work)
	err := syscall.Rename(work+"/table.tmp", work+"/table")
	if lost := syncDir(work); lost != nil || err != nil && !errors.Is(err, syscall.EDQUOT) {
		t.Errorf("the rename gave %v, and the fsync %v", err, lost)
	}
}
