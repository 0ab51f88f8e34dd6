// Package writebehind tests mounts that write behind, on grids of real processes. Package check
// has the test of random calls through random faults.
package writebehind

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestMain(m *testing.M) { gridtest.Main(m) }

// behind is the mount under test. Northgate leads, so it is at the site that can be cut off.
const behind = gridtest.South + "-behind"

func succeed(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func syncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer f.Close()
	return f.Sync()
}

func names(t *testing.T, dir string) (all []string) {
	t.Helper()
	entries, err := os.ReadDir(dir)
	succeed(t, err)
	for _, e := range entries {
		all = append(all, e.Name())
	}
	return all
}

func answered(g *gridtest.Grid) float64 { return g.Metric(behind, "twinfs_mount_written_behind_total") }

// delegated returns a new directory in which the mount is answering alone, and its path through a strict mount.
func delegated(t *testing.T, g *gridtest.Grid) (dir, strict string) {
	t.Helper()
	var name string
	gridtest.Eventually(t, "a delegation", func() error {
		name = fmt.Sprint("d", time.Now().UnixNano())
		dir = filepath.Join(g.Mount(behind), name)
		succeed(t, os.Mkdir(dir, 0o755))
		before := answered(g)
		succeed(t, os.Mkdir(dir+"/first", 0o755), syscall.Rmdir(dir+"/first"), syncDir(dir))
		if answered(g) != before+2 {
			return errors.New("the changes were strict")
		}
		return nil
	})
	return dir, filepath.Join(g.Mount(gridtest.North), name)
}

func shell(t *testing.T, dir, script string) string {
	t.Helper()
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return string(out)
}

func TestWithNoFault(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--both-kinds", "--stores=2", "--rtt=20ms")
	for name, test := range map[string]func(*testing.T, *gridtest.Grid){
		"others see the same":       othersSeeTheSame,
		"copies keep their times":   copiesKeepTheirTimes,
		"bytes come with the times": bytesComeWithTheTimes,
		"a tree is removed":         aTreeIsRemoved,
		"a quota is not passed":     aQuotaIsNotPassed,
		"users are kept apart":      usersAreKeptApart,
		"the trash is up to date":   theTrashIsUpToDate,
		"so it is from elsewhere":   theTrashIsUpToDateElsewhere,
		"another has it open":       anotherHasItOpen,
		"the past is a barrier too": thePastIsABarrierToo,
	} {
		t.Run(name, func(t *testing.T) { test(t, g) })
	}
	if lost := g.Metric(behind, "twinfs_mount_lost_changes_total"); lost != 0 {
		t.Errorf("%v changes were lost", lost)
	}
}

// A change cannot be safe in less than a round trip.
func thePastIsABarrierToo(t *testing.T, g *gridtest.Grid) {
	project := g.Mount(gridtest.North) + "/past"
	succeed(t, os.Mkdir(project, 0o755))
	g.Run("versions", "on", "/past", "--keep", "1h")
	version := shell(t, project, "echo old >f; rm f; printf %s .twinfs-versions/f@*")
	for _, name := range []string{version, filepath.Dir(version)} {
		f, err := os.Open(g.Mount(behind) + "/past/" + name)
		succeed(t, err)
		defer f.Close()
		dir, _ := delegated(t, g)
		began := time.Now()
		if succeed(t, os.Mkdir(dir+"/d", 0o755), f.Sync()); time.Since(began) < 15*time.Millisecond {
			t.Errorf("an fsync of %s did not wait for what was written behind", name)
		}
	}
}

func lstat(t *testing.T, path string) (st unix.Stat_t) {
	t.Helper()
	succeed(t, unix.Lstat(path, &st))
	st.Dev = 0
	return st
}

// Each change is the last before another mount's look, which must show even the same times.
func othersSeeTheSame(t *testing.T, g *gridtest.Grid) {
	for name, change := range map[string]func(dir string) error{
		"mkdir":   func(dir string) error { return os.Mkdir(dir+"/x", 0o750) },
		"symlink": func(dir string) error { return os.Symlink("f", dir+"/x") },
		"rename":  func(dir string) error { return os.Rename(dir+"/f", dir+"/x") },
		"chmod":   func(dir string) error { return errors.Join(os.Rename(dir+"/f", dir+"/x"), os.Chmod(dir+"/x", 0o400)) },
		"utimes": func(dir string) error {
			return errors.Join(os.Mkdir(dir+"/x", 0o700), os.Chtimes(dir+"/x", time.Unix(1, 2), time.Unix(3, 4)))
		},
	} {
		dir, strict := delegated(t, g)
		succeed(t, os.WriteFile(dir+"/f", []byte("saved"), 0o644))
		before := answered(g)
		succeed(t, change(dir))
		here, hereDir := lstat(t, dir+"/x"), lstat(t, dir)
		if there, thereDir := lstat(t, strict+"/x"), lstat(t, strict); here != there || hereDir != thereDir {
			t.Errorf("after %s, the mount shows\n%+v in\n%+v, and another\n%+v in\n%+v", name, here, hereDir, there, thereDir)
		}
		if answered(g) == before {
			t.Errorf("%s was not written behind", name)
		}
	}
}

func copiesKeepTheirTimes(t *testing.T, g *gridtest.Grid) {
	source := t.TempDir()
	shell(t, source, `mkdir -p t/a/b; for f in t/1 t/a/2 t/a/b/3; do echo $f > $f; done; head -c 300000 /dev/urandom > t/large
		ln -s 1 t/link; chmod 4711 t/1; chmod 444 t/a/2; find t -exec touch -h -d '2001-02-03 04:05:06' {} +; tar cf t.tar t`)
	const describe = `find t -printf '%p %y %m %T@ %l\n' | sort; cat t/1 t/a/2 t/a/b/3 t/large | cksum`
	want := shell(t, source, describe)
	for _, tool := range []string{"cp -a " + source + "/t .", "tar xpf " + source + "/t.tar", "cp -a " + source + "/t u; mv u t; chmod +0 t/a/2; cmp t/a/2 " + source + "/t/a/2"} {
		dir, strict := delegated(t, g)
		shell(t, dir, tool)
		for _, through := range []string{dir, strict} {
			if got := shell(t, through, describe); got != want {
				t.Errorf("%s left\n%s\nand not\n%s", tool, got, want)
			}
		}
	}
}

// A strict mount saves a file before it sets its times, so this one must not show the times alone.
func bytesComeWithTheTimes(t *testing.T, g *gridtest.Grid) {
	dir, strict := delegated(t, g)
	f, err := os.Create(dir + "/f")
	succeed(t, err)
	defer f.Close()
	_, err = f.WriteString("data")
	succeed(t, err, os.Chtimes(f.Name(), time.Unix(1, 0), time.Unix(2, 0)))
	if st := lstat(t, strict+"/f"); st.Size != 4 || st.Mtim.Sec != 2 {
		t.Errorf("another mount sees %d bytes, from %d", st.Size, st.Mtim.Sec)
	}
}

// The tree is from an earlier delegation, and one directory has more entries than are fetched at once.
func aTreeIsRemoved(t *testing.T, g *gridtest.Grid) {
	dir, strict := delegated(t, g)
	const entries = 1500 + 20*6
	for i := range 1500 {
		succeed(t, os.MkdirAll(dir+"/t/wide", 0o755), os.Symlink("x", fmt.Sprint(dir, "/t/wide/", i)))
	}
	for i := range 100 {
		succeed(t, os.MkdirAll(fmt.Sprint(dir, "/t/", i/5, "/", i), 0o755))
	}
	names(t, strict) // which ends the delegation
	before := answered(g)
	shell(t, dir, "rm -r t")
	if left := names(t, strict); len(left) > 0 {
		t.Errorf("%v is left", left)
	}
	if got := answered(g) - before; got < entries/2 {
		t.Errorf("only %v of %d removals were written behind", got, entries)
	}
}

func aQuotaIsNotPassed(t *testing.T, g *gridtest.Grid) {
	dir := g.Mount(behind) + "/project"
	succeed(t, os.Mkdir(dir, 0o755), syncDir(dir))
	g.Run("quota", "set", "project", "/project", "--files", "100000")
	succeed(t, os.Mkdir(dir+"/in", 0o755))
	const links = 2000
	for i := range links {
		succeed(t, os.Symlink("x", fmt.Sprint(dir, "/in/", i)))
	}
	// The limit is lowered under a delegation, by more than any overdraft.
	g.Run("quota", "set", "project", "/project", "--files", "10")
	if err := os.Symlink("x", dir+"/in/more"); !errors.Is(err, syscall.EDQUOT) {
		t.Errorf("beyond the limit: %v", err)
	}
	g.Run("quota", "set", "project", "/project", "--files", fmt.Sprint(2+links+5))
	for i := range 6 {
		if err := os.Symlink("x", fmt.Sprint(dir, "/in/last", i)); errors.Is(err, syscall.EDQUOT) != (i == 5) {
			t.Errorf("with room for five, number %d: %v", i+1, err)
		}
	}
	succeed(t, syncDir(dir))
}

// A restoration goes by the same list, and would leave files out.
func theTrashIsUpToDate(t *testing.T, g *gridtest.Grid) {
	dir := g.Mount(behind) + "/kept"
	succeed(t, os.Mkdir(dir, 0o755), syncDir(dir))
	g.Run("trash", "on", "/kept")
	succeed(t, os.MkdirAll(dir+"/a/b", 0o755))
	made := mkdirs(t, dir+"/a/b", 0, 100)
	succeed(t, syncDir(dir))
	g.Run("lab", "link", "--rtt", "200ms")
	defer g.Run("lab", "link", "--rtt", "20ms")
	for _, name := range made {
		succeed(t, syscall.Rmdir(dir+"/a/b/"+name))
	}
	if listed := strings.Count(g.Run("trash", "list", dir), "/a/b/"); listed != len(made) {
		t.Errorf("the trash has %d of %d", listed, len(made))
	}
}

// The command does not know of the mount, and names only a directory above those that changed.
func theTrashIsUpToDateElsewhere(t *testing.T, g *gridtest.Grid) {
	dir := g.Mount(behind) + "/seen"
	succeed(t, os.Mkdir(dir, 0o755), syncDir(dir))
	g.Run("trash", "on", "/seen")
	succeed(t, os.MkdirAll(dir+"/a/b", 0o755))
	made := mkdirs(t, dir+"/a/b", 0, 100)
	succeed(t, syncDir(dir))
	g.Run("lab", "link", "--rtt", "200ms")
	defer g.Run("lab", "link", "--rtt", "20ms")
	for _, name := range made {
		succeed(t, syscall.Rmdir(dir+"/a/b/"+name))
	}
	if listed := strings.Count(g.Run("trash", "list", "/seen"), "/a/b/"); listed != len(made) {
		t.Errorf("the trash has %d of %d", listed, len(made))
	}
}

func usersAreKeptApart(t *testing.T, g *gridtest.Grid) {
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can act as another user")
	}
	dir, _ := delegated(t, g)
	succeed(t, os.Mkdir(dir+"/open", 0o755), os.Mkdir(dir+"/open/shut", 0o700), os.Symlink("x", dir+"/open/shut/secret"))
	open, err := os.Open(dir + "/open")
	succeed(t, err)
	defer open.Close()
	result := make(chan [2]error)
	go func() {
		runtime.LockOSThread() // and the thread ends with the goroutine
		unix.Setfsuid(1234)
		result <- [2]error{unix.Fstatat(int(open.Fd()), "shut", new(unix.Stat_t), 0), unix.Unlinkat(int(open.Fd()), "shut/secret", 0)}
	}()
	if got := <-result; got[0] != nil || !errors.Is(got[1], syscall.EACCES) {
		t.Errorf("another user's stat gave %v, and their unlink %v", got[0], got[1])
	}
}

// A descriptor needs no look-up, and a save under it must not be undone or refused.
func anotherHasItOpen(t *testing.T, g *gridtest.Grid) {
	dir := g.Mount(behind) + "/shared"
	succeed(t, os.Mkdir(g.Mount(gridtest.North)+"/shared", 0o755))
	f, err := os.Create(g.Mount(gridtest.North) + "/shared/f")
	succeed(t, err, f.Sync())
	defer f.Close()
	time.Sleep(2200 * time.Millisecond) // or the primary would take the two for at work there together
	gridtest.Eventually(t, "a change that is written behind", func() error {
		before := answered(g)
		succeed(t, os.Mkdir(dir+"/x", 0o755), syscall.Rmdir(dir+"/x"))
		if answered(g) == before {
			time.Sleep(time.Second)
			return errors.New("it was strict")
		}
		return nil
	})
	succeed(t, os.Chmod(dir+"/f", 0o604))
	if info, err := f.Stat(); err != nil || info.Mode() != 0o604 {
		t.Errorf("fstat gave %v, %v", info.Mode(), err)
	}
	_, err = f.WriteString("later")
	succeed(t, err, unix.Flock(int(f.Fd()), unix.LOCK_EX), f.Sync())
	if data, err := os.ReadFile(dir + "/f"); string(data) != "later" {
		t.Errorf("the file has %q, %v", data, err)
	}
}

func mkdirs(t *testing.T, dir string, from, to int) (made []string) {
	t.Helper()
	for i := from; i < to; i++ {
		made = append(made, fmt.Sprintf("%03d", i))
		succeed(t, os.Mkdir(filepath.Join(dir, made[len(made)-1]), 0o755))
	}
	return made
}

func TestAFailoverLosesNothing(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--both-kinds", "--stores=2")
	dir, strict := delegated(t, g)
	g.Pause("northgate-meta1")
	made := mkdirs(t, dir, 0, 20)
	g.Kill("northgate-meta1")
	// Another client is waiting for the directory when the new primary begins.
	gridtest.Eventually(t, "a look", func() error { _, err := os.ReadDir(strict); return err })
	succeed(t, syncDir(dir))
	if got := names(t, strict); !slices.Equal(got, made) {
		t.Errorf("%v are left of %v", got, made)
	}
}

func TestACutLosesOnlyTheLastChangesAndSaysSo(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	// The link is slow, so that the cut finds changes on their way, well within the lease.
	g := gridtest.Start(t, "--both-kinds", "--stores=2", "--rtt=100ms")
	dir, strict := delegated(t, g)
	succeed(t, os.WriteFile(dir+"/closed", []byte("safe"), 0o644))
	safe := append(mkdirs(t, dir, 0, 5), "closed")
	succeed(t, syncDir(dir))
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, "witness")
	before := answered(g)
	var err error
	for i := 5; err == nil; i++ { // it must stop answering alone
		err = os.Mkdir(fmt.Sprintf("%s/%03d", dir, i), 0o755)
		time.Sleep(10 * time.Millisecond)
	}
	if !errors.Is(err, syscall.EROFS) || answered(g) == before {
		t.Fatalf("%v changes were answered in the cut, and then: %v", answered(g)-before, err)
	}
	if got := names(t, strict); !slices.Equal(got, safe) {
		t.Errorf("the other site has %v, and not %v", got, safe)
	}

	g.Heal()
	g.WaitFor("the loss to be named", func(r *status.Report) bool {
		return len(r.LostChanges) > 0 && r.LostChanges[0].Path == "/"+filepath.Base(dir)+"/005"
	})
	if err := syncDir(dir); !errors.Is(err, syscall.EIO) {
		t.Errorf("the next fsync gave %v", err)
	}
	succeed(t, syncDir(dir))
	if got := names(t, dir); !slices.Equal(got, safe) {
		t.Errorf("the mount shows %v, and not %v", got, safe)
	}
	for _, text := range []string{g.Log(behind), g.Run("status")} {
		if !strings.Contains(text, filepath.Base(dir)+"/005") {
			t.Errorf("the first lost path is not named in:\n%s", text)
		}
	}
}

func TestStoppingAMountLosesNothing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--both-kinds", "--stores=2", "--rtt=100ms")
	dir, strict := delegated(t, g)
	made := mkdirs(t, dir, 0, 50)
	began := time.Now()
	g.Terminate(behind)
	if took := time.Since(began); took > 8*time.Second { // the lab waits longer, in case of a failover
		t.Errorf("it took %v to stop", took)
	}
	if got := names(t, strict); !slices.Equal(got, made) {
		t.Errorf("%v are left of %v", got, made)
	}
}
