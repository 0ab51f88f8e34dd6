package posix

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// TestMountsUnderFaults runs on one grid what kills, stops or cuts off a process.
func TestMountsUnderFaults(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--set=session_timeout=8s")
	mounts := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	for _, test := range []struct {
		name string
		run  func(*testing.T, *gridtest.Grid, twins)
	}{
		{"a killed mount loses its locks and can be mounted over", killedMount},
		{"SIGTERM unmounts a mount that is in use", busyMountIsUnmounted},
		{"an aborted mount ends, though a lock is awaited", abortedMountEnds},
		{"hundreds of waiting closes starve nobody", waitingClosesStarveNobody},
		{"Ctrl-C ends a call that no server answers", ctrlCEndsCall},
		{"a handled Ctrl-C ends a read that no store answers", handledCtrlCEndsRead},
		{"a cut-off site flags or refuses reads", cutOffSiteFlagsReads},
		{"a lost lock stops a save through a new descriptor", lostLockStopsRedirection},
		{"locks and open files survive a failover", locksSurviveFailover},
	} {
		t.Run(test.name, func(t *testing.T) {
			g.WaitHealthy()
			test.run(t, g, mounts)
		})
	}
}

func killedMount(t *testing.T, g *gridtest.Grid, mounts twins) {
	extra := mountAgain(t, g)
	file := twins{extra.dir, mounts.there}.fresh(t).join("file")
	var here, there *os.File
	func() {
		syscall.ForkLock.RLock() // another test's fork would close a copy of the descriptor, and so save
		defer syscall.ForkLock.RUnlock()
		here, there = openBoth(t, file)
		must(t, flock(here, unix.LOCK_EX))
		write(t, here, "unsaved")
		must(t, extra.process.Process.Kill())
		_ = extra.process.Wait()
	}()
	if here.Close() == nil {
		t.Error("a close succeeded on a dead mount")
	}
	mountOn(t, g, extra.dir)
	wantContents(t, file.here, "contents")
	must(t, flock(there, unix.LOCK_EX))
}

func busyMountIsUnmounted(t *testing.T, g *gridtest.Grid, _ twins) {
	extra := mountAgain(t, g)
	open(t, extra.dir, os.O_RDONLY)
	must(t, errors.Join(extra.process.Process.Signal(syscall.SIGTERM), extra.process.Wait()))
	if names, err := os.ReadDir(extra.dir); len(names) > 0 || err != nil {
		t.Fatalf("left %v, %v", names, err)
	}
}

func abortedMountEnds(t *testing.T, g *gridtest.Grid, mounts twins) {
	if gridtest.Need(t, "flock"); os.Geteuid() != 0 {
		gridtest.Skip(t, "only root can force an unmount")
	}
	extra := mountAgain(t, g)
	file := twins{extra.dir, mounts.there}.fresh(t).join("file")
	here, there := openBoth(t, file)
	must(t, flock(here, unix.LOCK_EX))
	waiter := exec.Command("flock", file.here, "true")
	must(t, waiter.Start())
	awaitThreadsIn(t, waiter.Process.Pid, unix.SYS_FLOCK, 1)

	must(t, unix.Unmount(extra.dir, unix.MNT_FORCE|unix.MNT_DETACH))
	if waiter.Wait() == nil {
		t.Error("the waiter got the lock")
	}
	gridtest.Eventually(t, "the lock to be free", func() error { return flock(there, unix.LOCK_EX|unix.LOCK_NB) })
	must(t, extra.process.Wait())
}

// threadsIn counts a process's threads that are blocked in a system call.
func threadsIn(pid, call int) (count int) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		at, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/syscall", pid, thread.Name()))
		if strings.HasPrefix(string(at), fmt.Sprint(call, " ")) {
			count++
		}
	}
	return count
}

func awaitThreadsIn(t *testing.T, pid, call, want int) {
	t.Helper()
	gridtest.Eventually(t, "calls to block", func() error {
		if got := threadsIn(pid, call); got < want {
			return fmt.Errorf("%d of %d have", got, want)
		}
		return nil
	})
}

func waitingClosesStarveNobody(t *testing.T, g *gridtest.Grid, mounts twins) {
	dir := mounts.fresh(t)
	save(t, dir.join("other").there, "readable")
	files := make([]*os.File, 200)
	for i := range files {
		files[i] = open(t, dir.join(fmt.Sprint(i)).there, os.O_WRONLY|os.O_CREATE)
	}
	farStores := []string{"southmere-store1", "southmere-store2", "southmere-store3"}
	g.Pause(farStores...)
	var closers errgroup.Group
	defer func() {
		g.Resume(farStores...)
		must(t, closers.Wait())
	}()
	for _, f := range files {
		write(t, f, strings.Repeat("too large to go inline in the journal", 8<<10))
		closers.Go(f.Close)
	}
	awaitThreadsIn(t, os.Getpid(), unix.SYS_CLOSE, len(files))
	wantContents(t, dir.join("other").there, "readable")
	must(t, os.Mkdir(dir.join("new").there, 0o755))
}

func ctrlCEndsCall(t *testing.T, g *gridtest.Grid, mounts twins) {
	g.Pause(gridtest.North, gridtest.South)
	defer g.Resume(gridtest.North, gridtest.South)
	shell := script(`cd "$1"`, mounts.join("anything").here)
	must(t, shell.Start())
	awaitThreadsIn(t, shell.Process.Pid, unix.SYS_CHDIR, 1)
	must(t, shell.Process.Signal(os.Interrupt))
	if _ = shell.Wait(); shell.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGINT {
		t.Fatalf("it ended with %v", shell.ProcessState)
	}
	if log := g.Log("southmere-mount"); strings.Contains(log, "a call failed") {
		t.Fatalf("the call ran until the mount gave up:\n%s", log)
	}
}

// The kernel reads pages ahead, and tells the mount of no signal to whoever waits for them.
func handledCtrlCEndsRead(t *testing.T, g *gridtest.Grid, mounts twins) {
	file := mounts.fresh(t).join("large")
	save(t, file.there, filled('x', 1<<20))
	stores := []string{"northgate-store1", "northgate-store2", "northgate-store3", "southmere-store1", "southmere-store2", "southmere-store3"}
	g.Pause(stores...)
	defer g.Resume(stores...)
	reader := exec.Command("bash", "-c", `trap "exit 7" INT; read -N 100 line <"$0"`, file.here)
	var said strings.Builder
	reader.Stderr = &said
	must(t, reader.Start())
	awaitThreadsIn(t, reader.Process.Pid, unix.SYS_READ, 1)
	must(t, reader.Process.Signal(os.Interrupt))
	if _ = reader.Wait(); reader.ProcessState.ExitCode() != 7 || strings.Contains(g.Log("southmere-mount"), "a call failed") {
		t.Fatalf("it ended with %v, or only when the mount gave up: %s", reader.ProcessState, &said)
	}
}

func cutOffSiteFlagsReads(t *testing.T, g *gridtest.Grid, mounts twins) {
	strict := mountAgain(t, g, "--stale=refuse")
	file := mounts.join("cut")
	save(t, file.there, "old")
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	save(t, file.there, "new")
	wantContents(t, file.here, "old")
	if xattr(t, file.here, "user.twinfs.stale") != "1" {
		t.Error("an old generation was not flagged")
	}
	f := open(t, file.here, os.O_RDONLY)
	wantError(t, os.WriteFile(file.here, nil, 0o644), unix.EROFS)
	_, err := os.ReadFile(strict.dir + "/cut")
	wantError(t, err, unix.EIO)

	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "a later open to have no flag, beside the one that is held", func() error {
		later := open(t, file.here, os.O_RDONLY)
		defer later.Close()
		if got := fileXattr(t, later, "user.twinfs.stale"); got != "0" {
			return fmt.Errorf("it is %s", got)
		}
		if got, err := io.ReadAll(later); string(got) != "new" {
			t.Fatalf("an open with no flag read %q, %v", got, err)
		}
		return nil
	})
	if fileXattr(t, f, "user.twinfs.stale") != "1" {
		t.Error("a file that was opened while stale lost its flag")
	}
	must(t, f.Close())
	gridtest.Eventually(t, "the flag to go", func() error {
		if got := xattr(t, file.here, "user.twinfs.stale"); got != "0" {
			return fmt.Errorf("it is %s", got)
		}
		return nil
	})
	wantContents(t, file.here, "new")
}

// The shell opens the file anew, so its descriptor never had the lock that flock(1) lost.
func lostLockStopsRedirection(t *testing.T, g *gridtest.Grid, mounts twins) {
	gridtest.Need(t, "flock")
	file := mounts.fresh(t).join("file")
	save(t, file.here, "first")
	holder := exec.Command("flock", file.here, "sh", "-c", `echo locked; read line; echo late >"$0" || echo late >>"$0"`, file.here)
	goAhead, inErr := holder.StdinPipe()
	said, outErr := holder.StdoutPipe()
	must(t, errors.Join(inErr, outErr, holder.Start()))
	defer goAhead.Close()
	_, err := bufio.NewReader(said).ReadString('\n')
	must(t, err)

	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	rival := open(t, file.there, os.O_RDWR)
	gridtest.Eventually(t, "the lock to be lost", func() error { return flock(rival, unix.LOCK_EX|unix.LOCK_NB) })
	write(t, rival, "the rival's")
	must(t, rival.Close())
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to save other files", func() error { return os.WriteFile(file.here+".other", []byte("x"), 0o644) })

	must(t, goAhead.Close())
	_ = holder.Wait() // a shell need not report a failed close
	wantContents(t, file.there, "the rival's")
	gridtest.Eventually(t, "saves to work once the holder has gone", func() error { return os.WriteFile(file.here, []byte("next"), 0o644) })
	wantContents(t, file.there, "next")
}

func locksSurviveFailover(t *testing.T, g *gridtest.Grid, mounts twins) {
	file := mounts.fresh(t).join("file")
	here, there := openBoth(t, file)
	must(t, flock(here, unix.LOCK_EX))
	must(t, lockRange(here, unix.F_WRLCK, 0, 0))
	write(t, here, "CONT")
	g.Kill(g.Status().Primary)

	wantError(t, flock(there, unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
	wantError(t, lockRange(there, unix.F_RDLCK, 0, 1), unix.EAGAIN)
	write(t, here, "ENTS")
	must(t, here.Close())
	must(t, flock(there, unix.LOCK_EX))
	wantContents(t, file.there, "CONTENTS")
}
