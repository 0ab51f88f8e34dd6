package posix

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// startJob runs a script until it has printed a line. Finish sends it one, and returns what else it prints.
func startJob(t *testing.T, text string, args ...string) (finish func() string) {
	t.Helper()
	job := script(text, args...)
	goAhead, inErr := job.StdinPipe()
	out, outErr := job.StdoutPipe()
	must(t, errors.Join(inErr, outErr, job.Start()))
	t.Cleanup(func() { _, _ = job.Process.Kill(), job.Wait() })
	said := bufio.NewReader(out)
	_, err := said.ReadString('\n')
	must(t, err)
	return func() string {
		_, _ = goAhead.Write([]byte("\n")) // it may have ended
		rest, err := io.ReadAll(said)
		must(t, err)
		return strings.TrimSpace(string(rest))
	}
}

// takeOver waits for a lock, keeps it, and saves a result.
func takeOver(t *testing.T, lock, result string) {
	t.Helper()
	rival := open(t, lock, os.O_RDONLY)
	gridtest.Eventually(t, "the lock to be lost", func() error { return flock(rival, unix.LOCK_EX|unix.LOCK_NB) })
	save(t, result, "the rival's")
}

func TestJ1BytesDoNotOutliveALostLockThatIsLetGo(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	job := func(letGo string) string {
		return `cd "$1"; python3 -c 'import contextlib, fcntl, os
lock = open("lock"); fcntl.flock(lock, fcntl.LOCK_EX); result = os.open("result", os.O_WRONLY | os.O_APPEND)
other = os.open("other", os.O_RDWR | os.O_CREAT); os.write(other, b"old"); os.fsync(other); os.pwrite(other, b"new", 0)
print(flush=True); input()
with contextlib.suppress(OSError): ` + letGo + `
os.close(other); os.write(result, b", and then bytes from under the lost lock were saved"); os.close(result)'`
	}
	loseLocks(t, []lockedJob{{name: "an unlock", script: job("fcntl.flock(lock, fcntl.LOCK_UN)")}, {name: "a close", script: job("lock.close()")}})
}

func TestJ2AnUnlockReportsWhatWasDroppedUnderIt(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "flock")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2", "--set=session_timeout=4s")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	must(t, os.Mkdir(dir.there+"/full", 0o755))
	g.Run("quota", "set", "project", "/full", "--bytes", "1KiB")
	const lock, unlock = `cd "$1"; : >>lock; exec 9<lock; flock 9; `, `flock -u 9 2>/dev/null || echo failed`
	if got := shell(t, lock+`head -c 100000 /dev/urandom >full/log 2>/dev/null || true; `+unlock, dir.here); got != "failed" {
		t.Error("an unlock succeeded after bytes were dropped")
	}
	finish := startJob(t, lock+pause+unlock, dir.here)
	g.Pause(gridtest.South + "-mount")
	takeOver(t, dir.there+"/lock", dir.there+"/result")
	g.Resume(gridtest.South + "-mount")
	if finish() != "failed" {
		t.Error("the unlock of a lost lock succeeded")
	}
}

func TestJ3AJobDoesNotOutliveTheRestartOfItsMount(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "flock")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2", "--set=session_timeout=4s")
	for _, stop := range []func(...string){g.Terminate, g.Kill} {
		dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t)
		finish := startJob(t, `exec 9>"$1/lock"; flock 9; `+pause+`(echo late >"$1/result") || true; exec 9>&-; echo free >"$1/mine"`, dir.here)
		stop(gridtest.South + "-mount")
		g.Start(gridtest.South + "-mount")
		takeOver(t, dir.there+"/lock", dir.there+"/result")
		gridtest.Eventually(t, "the new mount to serve others", func() error { return os.WriteFile(dir.here+"/other", nil, 0o644) })
		finish()
		wantContents(t, dir.there+"/result", "the rival's")
		wantContents(t, dir.there+"/mine", "free\n")
	}
}

// The calls begin apart, so that the freeze meets each step of one.
func TestJ5ATruncationThatAFreezeHasCaughtIsNotSentAgain(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=60ms", "--stores=2", "--centres=1", "--set=session_timeout=4s")
	const jobs = 12
	name := func(i int, kind string) string { return fmt.Sprint(g.Mount(gridtest.North), "/", i, kind) }
	for i := range jobs {
		save(t, name(i, ".lock"), "")
		save(t, name(i, ".queue"), "done")
	}
	finish := startJob(t, `cd "$1"; exec python3 -c 'import fcntl, os, sys, threading
jobs = range(int(sys.argv[1]))
for i in jobs: fcntl.flock(os.open(f"{i}.lock", os.O_RDONLY), fcntl.LOCK_EX)
for i in jobs: threading.Timer(i / 40, os.truncate, [f"{i}.queue", 0]).start()
print(flush=True); input()' "$2"`, g.Mount("centre"), fmt.Sprint(jobs))
	time.Sleep(150 * time.Millisecond)
	g.Pause("centre-mount")
	for i := range jobs {
		takeOver(t, name(i, ".lock"), name(i, ".queue"))
	}
	g.Resume("centre-mount")
	finish()
	for i := range jobs {
		wantContents(t, name(i, ".queue"), "the rival's")
	}
}

func TestX3061ARestartRefusesNoJobThatHadUnlocked(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "flock")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	dir := g.Mount(gridtest.South)
	job := func(name, locking string) func() string {
		return startJob(t, `exec 9>"$1.lock"; `+locking+pause+`mkdir "$1" 2>/dev/null && echo made || echo refused`, dir+name)
	}
	unlocked, relocked := job("/unlocked", "flock 9; flock -u 9; "), job("/relocked", "flock 9; flock -u 9; flock 9; ")
	g.Terminate(gridtest.South + "-mount")
	g.Start(gridtest.South + "-mount")
	gridtest.Eventually(t, "the new mount to serve others", func() error { return os.WriteFile(dir+"/other", nil, 0o644) })
	must(t, errors.Join(expect(unlocked(), "made"), expect(relocked(), "refused")))
}

// lockCrosswise has two processes lock two bytes in opposite orders, each by its own path. It returns how many got EDEADLK.
func lockCrosswise(t *testing.T, one, other string) (refused int) {
	t.Helper()
	gridtest.Need(t, "python3")
	return strings.Count(shell(t, `exec timeout 60 python3 -c "$1" "$2/records" "$3/records"`, `import errno, fcntl, multiprocessing, os, sys
both = multiprocessing.Barrier(2)
mine = int(os.fork() == 0)
fd = os.open(sys.argv[1 + mine], os.O_RDWR | os.O_CREAT)
fcntl.lockf(fd, fcntl.LOCK_EX, 1, mine)
both.wait()
try: fcntl.lockf(fd, fcntl.LOCK_EX, 1, 1 - mine)
except OSError as e: print(e.errno == errno.EDEADLK, flush=True)
os._exit(0)`, one, other), "True")
}

func TestZ10ADeadlockOnOneMountIsReported(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	dir := gridtest.Start(t, "--rtt=2ms", "--stores=2").Mount(gridtest.North)
	if lockCrosswise(t, dir, dir) == 0 {
		t.Error("no waiter was told of the deadlock")
	}
}

func TestX3063ADeadlockFailsOnlyOneWaiter(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	dir := gridtest.Start(t, "--rtt=40ms", "--stores=2", "--centres=1").Mount("centre")
	for range 4 {
		must(t, expect(lockCrosswise(t, dir, dir), 1))
	}
}

func TestX3191ADeadlockAcrossMountsIsReported(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	must(t, expect(lockCrosswise(t, g.Mount(gridtest.North), g.Mount(gridtest.South)), 1))
}

func TestX3614AJobDoesNotOutliveTheRestartOfAMountThatCannotSeeIt(t *testing.T) {
	knownbug.Open(t, "X3614")
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "flock")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2", "--set=session_timeout=4s")
	dir := twins{t.TempDir(), g.Mount(gridtest.North)}
	start := func() extraMount {
		cmd := g.Command("mount", dir.here, "--site", gridtest.South, "--allow-unseen")
		cmd.SysProcAttr = &unix.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}
		return mountBy(t, cmd, dir.here)
	}
	first := start().process
	finish := startJob(t, `exec 9>"$1/lock"; flock 9; `+pause+`(echo late >"$1/result") || true`, dir.here)
	_, _ = first.Process.Kill(), first.Wait()
	start()
	takeOver(t, dir.there+"/lock", dir.there+"/result")
	finish()
	wantContents(t, dir.there+"/result", "the rival's")
}
