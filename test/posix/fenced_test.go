package posix

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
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
	gridtest.Long(t)
	t.Parallel()
	restartUnderAnUnseenJob(t, func(string) {})
}

func TestX3959NorThatOfAContainerThatLosesItsNotes(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	restartUnderAnUnseenJob(t, func(mountPoint string) { removeLockNotes(t, mountPoint) })
}

func TestX3959WithoutNotesOnlyAMountThatHadALockStopsJobs(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "flock")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2", "--set=session_timeout=4s")
	dir := g.Mount(gridtest.South)
	for want, locking := range map[string]string{"made": "flock 9; flock -u 9; ", "refused": "flock 9; "} {
		finish := startJob(t, `exec 9>"$1.lock"; `+locking+pause+`mkdir "$1" 2>/dev/null && echo made || echo refused`, dir+"/"+want)
		g.Terminate(gridtest.South + "-mount")
		removeLockNotes(t, dir)
		g.Start(gridtest.South + "-mount")
		gridtest.Eventually(t, "the new mount to serve others", func() error { return os.WriteFile(dir+"/other", nil, 0o644) })
		must(t, expect(finish(), want))
	}
}

func TestX4061NorThatOfOneWhoseMountPointIsMadeAgainToo(t *testing.T) {
	knownbug.Open(t, "X4061")
	gridtest.Long(t)
	t.Parallel()
	restartUnderAnUnseenJob(t, func(mountPoint string) {
		removeLockNotes(t, mountPoint)
		must(t, errors.Join(unix.Unmount(mountPoint, unix.MNT_DETACH), os.Remove(mountPoint), os.Mkdir(mountPoint, 0o755)))
	})
}

func removeLockNotes(t *testing.T, mountPoint string) {
	t.Helper()
	notes, err := filepath.Glob(fmt.Sprintf("/run/twinfs-locks/%.16x *", sha256.Sum256([]byte(mountPoint))))
	must(t, err)
	for _, note := range notes {
		must(t, os.Remove(note))
	}
}

func restartUnderAnUnseenJob(t *testing.T, whileDown func(mountPoint string)) {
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
	whileDown(dir.here)
	second := start().process
	takeOver(t, dir.there+"/lock", dir.there+"/result")
	finish()
	wantContents(t, dir.there+"/result", "the rival's")
	// Another test's mount namespace may have a copy of the dead mount, which goes only with its directory.
	must(t, errors.Join(second.Process.Signal(unix.SIGTERM), second.Wait(), os.Remove(dir.here), os.Mkdir(dir.here, 0o755)))
	start()
	gridtest.Eventually(t, "others to be let in once the job has ended", func() error { return os.WriteFile(dir.here+"/other", nil, 0o644) })
}

func TestX3702ADeadlockIsReportedThoughOtherThreadsWait(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	dir := gridtest.Start(t, "--rtt=2ms", "--stores=2").Mount(gridtest.North)
	must(t, expect(shell(t, `timeout 60 python3 -c "$1" "$2/records" || true`, `import errno, fcntl, multiprocessing, os, sys, threading
both, fd = multiprocessing.Barrier(2), os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
def lock(byte): fcntl.lockf(fd, fcntl.LOCK_EX, 1, byte)
lock(9)
for mine in 0, 1:
    if os.fork() == 0:
        threading.Thread(target=lock, args=[9]).start()
        lock(mine); both.wait()
        try: lock(1 - mine)
        except OSError as e: print(e.errno == errno.EDEADLK, flush=True)
        os._exit(0)
os.wait(); os.wait()`, dir), "True"))
}

func TestX3706ALostLockOnOneByteStopsItsJob(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2", "--set=session_timeout=4s")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	save(t, dir.there+"/lock", "free")
	finish := startJob(t, `cd "$2"; exec python3 -c "$1"`, `import contextlib, fcntl, os
fd = os.open("lock", os.O_RDWR); fcntl.lockf(fd, fcntl.LOCK_EX, 1)
print(flush=True); input()
for name in "result", "lock":
    with contextlib.suppress(OSError): late = os.open(name, os.O_WRONLY); os.write(late, b"late"); os.fsync(late)
with contextlib.suppress(OSError): os.write(fd, b"late"); os.fsync(fd)`, dir.here)
	g.Pause(gridtest.South + "-mount")
	rival := open(t, dir.there+"/lock", os.O_RDWR)
	gridtest.Eventually(t, "the lock to be lost", func() error {
		return unix.FcntlFlock(rival.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Len: 1})
	})
	save(t, dir.there+"/result", "the rival's")
	g.Resume(gridtest.South + "-mount")
	finish()
	wantContents(t, dir.there+"/lock", "free")
	wantContents(t, dir.there+"/result", "the rival's")
}

// Each job has a lock file of its own. It takes some locks, and makes a directory once they have been lost.
func TestX3706AJobIsStoppedWhileItHasAnyByteLeft(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2", "--set=session_timeout=4s")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	jobs := []struct{ file, locking, want string }{
		{"a", "lock(EX, 1, 0); lock(EX, 1, 5); lock(UN, 1, 0)", "refused"},
		{"b", "lock(EX, 0, 0); lock(UN, 1, 0)", "refused"},
		{"c", "lock(EX, 1, 0); lock(SH, 1, 5)", "refused"},
		{"d", "lock(EX, 1, 0); fcntl.flock(fd, EX); lock(UN, 0, 0)", "refused"},
		{"e", "lock(EX, 1, 0); lock(EX, 1, 1); lock(UN, 2, 0)", "made"},
		{"f", "lock(EX, 1, 0); lock(SH, 1, 0)", "made"},
		{"g", "lock(EX, 1, 0); os.close(os.dup(fd))", "made"},
		{"a", "pass", "made"},
	}
	var finish []func() string
	for i, job := range jobs {
		finish = append(finish, startJob(t, `cd "$1"; shift; exec python3 -c "$@"`, dir.here, `import fcntl, os, sys
EX, SH, UN, fd = fcntl.LOCK_EX, fcntl.LOCK_SH, fcntl.LOCK_UN, os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
def lock(*how): fcntl.lockf(fd, *how)
`+job.locking+`
print(flush=True); input()
try: os.mkdir(sys.argv[2]); print("made")
except OSError: print("refused")`, job.file, fmt.Sprint(i)))
	}
	g.Pause(gridtest.South + "-mount")
	takeOver(t, dir.there+"/d", dir.there+"/result")
	g.Resume(gridtest.South + "-mount")
	gridtest.Eventually(t, "the mount to serve others", func() error { return os.WriteFile(dir.here+"/other", nil, 0o644) })
	for i, job := range slices.Backward(jobs) {
		if got := finish[i](); got != job.want {
			t.Errorf("%s after %s on %s", got, job.locking, job.file)
		}
	}
}

func TestX4120ADroppedFileFailsNoDatabasesCommit(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	must(t, os.Mkdir(g.Mount(gridtest.North)+"/full", 0o755))
	g.Run("quota", "set", "project", "/full", "--bytes", "1KiB")
	must(t, expect(shell(t, `cd "$1"; exec /usr/bin/python3 -c "$2"`, g.Mount(gridtest.South), `import os, sqlite3
db = sqlite3.connect("db", isolation_level=None); db.execute("create table t (n)")
for closed_first in True, False:
    db.execute("begin"); db.execute("insert into t values (1)")
    log = os.open(f"full/{closed_first}", os.O_WRONLY | os.O_CREAT)
    try:
        os.write(log, os.urandom(100000))
        if closed_first: os.close(log)
    except OSError: print("told", end=" "); db.execute("commit"); continue
    db.execute("commit")
    try: os.close(log)
    except OSError: print("told", end=" ")
print(db.execute("select count(*) from t").fetchone()[0], end="")`), "told told 2"))
}

func TestX4121ARefusedSharedLockEndsNoGuard(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2", "--set=session_timeout=4s")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	rival := open(t, dir.there+"/lock", os.O_RDWR|os.O_CREATE)
	lockByte := func(at int64) error {
		return unix.FcntlFlock(rival.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: 1})
	}
	must(t, lockByte(5))
	finish := startJob(t, `cd "$2"; exec python3 -c "$1"`, `import contextlib, fcntl, os
fd = os.open("lock", os.O_RDWR); fcntl.lockf(fd, fcntl.LOCK_EX, 1)
with contextlib.suppress(BlockingIOError): fcntl.lockf(fd, fcntl.LOCK_SH | fcntl.LOCK_NB, 10)
print(flush=True); input()
with contextlib.suppress(OSError): os.unlink("result")`, dir.here)
	g.Pause(gridtest.South + "-mount")
	gridtest.Eventually(t, "the lock to be lost", func() error { return lockByte(0) })
	save(t, dir.there+"/result", "the rival's")
	g.Resume(gridtest.South + "-mount")
	finish()
	wantContents(t, dir.there+"/result", "the rival's")
}

func TestX4122ALostRangeDropsOnlyItsOwnJobsStores(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	loseARangeBesideMappings(t, openingItself, lockingAByte)
}

func TestX4124AlsoIfTheThreadsThatOpenedTheFilesHaveEnded(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	loseARangeBesideMappings(t, `import concurrent.futures
with concurrent.futures.ThreadPoolExecutor() as pool: fd = pool.submit(os.open, sys.argv[1], os.O_RDWR).result()`, lockingAByte)
}

func TestX4161AlsoIfTheirProcessesHaveExited(t *testing.T) {
	knownbug.Open(t, "X4161")
	gridtest.Long(t)
	t.Parallel()
	loseARangeBesideMappings(t, openingByAChild, lockingAByte)
}

func TestX4290AlsoIfTheLockIsAnOpenFiles(t *testing.T) {
	knownbug.Open(t, "X4290")
	gridtest.Long(t)
	t.Parallel()
	loseARangeBesideMappings(t, openingByAChild, `lock = os.open("lock", os.O_RDWR); `+lockingAnOpenFilesByte)
}

// The process that takes the lock has nothing else of the job's open.
func TestX4290AnOpenFilesLostRangeDropsTheStoresOfAllWhoShareIt(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	loseARange(t, openingByAChild, `lock = os.open("lock", os.O_RDWR); taken, tell = os.pipe(); ended, living = os.pipe()
if os.fork() == 0:
    pages.close(); os.close(fd); os.close(living); `+lockingAnOpenFilesByte+`
    os.close(tell); os.read(ended, 1); os._exit(0)
os.close(tell); os.read(taken, 1)`, false)
}

func TestX4220ALostRangeDropsItsJobsStoresThoughTheDescriptorIsClosed(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	loseARange(t, openingByAChild, `os.closerange(3, 64); `+lockingAByte, false)
}

func TestX4220ALostRangeDropsAWorkersStoresToItsParentsMapping(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	loseARange(t, openingItself, `if os.fork(): os.wait(); os._exit(0)
`+lockingAByte, false)
}

func TestX4220AlsoIfTheDescriptorIsClosed(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	loseARange(t, openingItself, `os.closerange(3, 64)
if os.fork(): os.wait(); os._exit(0)
`+lockingAByte, false)
}

func TestX4227ALostRangeDropsStoresThoughNobodyHasWaitedForTheOpener(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	// The lock's taker is the opener's sibling.
	loseARange(t, `import socket
ours, theirs = socket.socketpair()
if os.fork() == 0: socket.send_fds(theirs, [b"f"], [os.open(sys.argv[1], os.O_RDWR)]); os._exit(0)
os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOWAIT); fd = socket.recv_fds(ours, 1, 1)[1][0]
if taker := os.fork(): os.waitpid(taker, 0); os._exit(0)`, lockingAByte, false)
}

func TestX4291ALostRangeDropsStoresToAFileThatItsJobWasHanded(t *testing.T) {
	knownbug.Open(t, "X4291")
	gridtest.Long(t)
	t.Parallel()
	loseARange(t, `import socket
ours, theirs = socket.socketpair()
if os.fork() == 0: ours.close(); socket.send_fds(theirs, [b"f"], [os.open(sys.argv[1], os.O_RDWR)]); theirs.recv(1); os._exit(0)
fd = socket.recv_fds(ours, 1, 1)[1][0]
if os.fork(): os.wait(); os._exit(0)`, lockingAByte, false)
}

// As in "( flock 9; job ) 9>LOCK", the lock's taker is the job's sibling.
func TestX4311ALostLockDropsTheStoresOfAnotherUserWhoHasItsDescriptor(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can change its user")
	}
	loseARange(t, `lock = os.open("lock", os.O_RDWR); os.chmod(sys.argv[1], 0o666)
if os.fork() == 0: `+lockingAnOpenFilesByte+`; os._exit(0)
os.wait()
if os.fork(): os.wait(); os._exit(0)
os.setuid(6000); `+openingItself, "", false)
}

func TestX4225ALostLockDropsStoresToWhatItsJobOpenedAsAnotherUser(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can change its user")
	}
	const lock = `lock = os.open("lock", os.O_RDWR); `
	for name, job := range map[string][2]string{
		"before it locked": {openingItself, lock + `os.setuid(6000); fcntl.lockf(lock, fcntl.LOCK_EX)`},
		"in a child": {lock + `fcntl.lockf(lock, fcntl.LOCK_EX); os.chmod(sys.argv[1], 0o666)
if os.fork(): os.wait(); os._exit(0)
os.setuid(6000); ` + openingItself, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loseARange(t, job[0], job[1], false)
		})
	}
}

const (
	openingItself   = `fd = os.open(sys.argv[1], os.O_RDWR)`
	openingByAChild = `import socket
ours, theirs = socket.socketpair()
if os.fork() == 0: socket.send_fds(theirs, [b"f"], [os.open(sys.argv[1], os.O_RDWR)]); os._exit(0)
os.wait(); fd = socket.recv_fds(ours, 1, 1)[1][0]`
	lockingAByte           = `fcntl.lockf(os.open("lock", os.O_RDWR), fcntl.LOCK_EX, 1)`
	lockingAnOpenFilesByte = `import struct; fcntl.fcntl(lock, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 1, 0))`
)

func loseARangeBesideMappings(t *testing.T, opening, locking string) {
	loseARange(t, opening, locking, true)
}

// loseARange has a job store through a mapping once its lock has been lost. Another program, with no lock, may do so too.
func loseARange(t *testing.T, opening, locking string, beside bool) {
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2", "--set=session_timeout=4s")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	mapper := func(name, locking string) func() string {
		save(t, dir.there+"/"+name, "old")
		return startJob(t, `cd "$2"; exec python3 -c "$1" "$3"`, `import contextlib, fcntl, mmap, os, sys
`+opening+`
pages = mmap.mmap(fd, 3); pages[:] = b"old"; pages.flush()
`+locking+`
print(flush=True); input()
with contextlib.suppress(OSError): pages[:] = b"new"; pages.flush()`, dir.here, name)
	}
	rival := open(t, dir.there+"/lock", os.O_RDWR|os.O_CREATE)
	var other func() string
	if beside {
		other = mapper("other", "")
	}
	holder := mapper("result", locking)
	g.Pause(gridtest.South + "-mount")
	gridtest.Eventually(t, "the lock to be lost", func() error {
		return unix.FcntlFlock(rival.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK, Len: 1})
	})
	g.Resume(gridtest.South + "-mount")
	gridtest.Eventually(t, "the mount to serve others", func() error { return os.WriteFile(dir.here+"/probe", nil, 0o644) })
	if beside {
		other()
	}
	holder()
	if beside {
		wantContents(t, dir.there+"/other", "new")
	}
	wantContents(t, dir.there+"/result", "old")
}

func TestX3914AStoppingMountEndsAWaitForALockWithARealError(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	m := mountAgain(t, g)
	finish := startJob(t, `exec python3 -c "$@"`, `import errno, fcntl, sys, threading
held, wanted = open(sys.argv[1], "x"), open(sys.argv[2])
fcntl.flock(held, fcntl.LOCK_EX)
threading.Timer(2, lambda: print(flush=True)).start()
try: fcntl.flock(wanted, fcntl.LOCK_EX)
except OSError as e: print("ended" if e.errno in (errno.ENOTCONN, errno.ECONNABORTED) else e)`, g.Mount(gridtest.North)+"/lock", m.dir+"/lock")
	must(t, errors.Join(m.process.Process.Signal(unix.SIGTERM), m.process.Wait()))
	must(t, expect(finish(), "ended"))
}
