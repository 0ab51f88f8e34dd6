package posix

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// pause is where a job waits, with its lock, to be told to go on.
const pause = `echo locked; read line; `

// A lockedJob is a script that runs in a directory with the files "lock" and "result".
type lockedJob struct {
	name, script string
	bystander    bool // it never had the lock, so its "mine" must be saved
	dir          twins
	finish       func()
}

func TestX21AJobThatHasLostItsLockChangesNoOtherFile(t *testing.T) {
	gridtest.Long(t)
	loseLocks(t, []lockedJob{
		{name: "an overwrite", script: `cd "$1"; flock lock sh -c '` + pause + `echo late >result'`},
		{name: "a rename", script: `cd "$1"; flock lock sh -c 'echo late >new; ` + pause + `mv new result'`},
		{name: "a removal", script: `cd "$1"; flock lock sh -c '` + pause + `rm result'`},
		{name: "a file that it had open", script: `cd "$1"; flock lock sh -c 'exec 3>>result; ` + pause + `echo late >&3'`},
		{name: "a lock that the shell holds", script: `cd "$1"; exec 9<lock; flock 9; ` + pause + `echo late >result`},
	})
}

// The shell opens the file of "flock LOCK job >>FILE" before the lock is taken.
func TestX141ALostLockStopsWritesToAFileThatWasOpenedBeforeIt(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	loseLocks(t, []lockedJob{
		{name: "a late write", script: `cd "$1"; flock lock sh -c '` + pause + `echo late >&3' 3>>result`},
		{name: "a late save", script: `cd "$1"; flock lock python3 -c 'import os; os.write(3, b"late"); print(flush=True); input()' 3>>result`},
		{name: "a lock that the shell holds", script: `cd "$1"; exec 3>>result 9<lock; flock 9; ` + pause + `echo late >&3`},
	})
}

func TestX222ALostLockStopsOtherChangesToAFileThatWasOpenedBeforeIt(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	late := func(change string) string {
		return `cd "$1"; flock lock python3 -c 'import os; print(flush=True); input(); ` + change + `' 3<>result`
	}
	loseLocks(t, []lockedJob{
		{name: "ftruncate", script: late(`os.ftruncate(3, 0)`)},
		{name: "fallocate", script: late(`os.posix_fallocate(3, 0, 100)`)},
	})
}

func TestX223ALostLockStopsStoresToAFileThatWasOpenedBeforeIt(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	loseLocks(t, []lockedJob{
		{name: "a mapping", script: `cd "$1"; flock lock python3 -c 'import mmap; print(flush=True); input()
m = mmap.mmap(3, 4); m[:] = b"late"; m.flush()' 3<>result`},
		{name: "a mapping that is older than the lock", script: `cd "$1"; python3 -c 'import fcntl, mmap
m = mmap.mmap(3, 4); m[0]; lock = open("lock"); fcntl.flock(lock, fcntl.LOCK_EX); print(flush=True); input()
m[:] = b"late"; m.flush()' 3<>result`},
	})
}

func TestX440StoresUnderALostLockAreNotSavedOnceItIsLetGo(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	job := func(letGo string) string {
		return `cd "$1"; python3 -c 'import fcntl, mmap, os
lock = open("lock", "w"); fcntl.flock(lock, fcntl.LOCK_EX); result = os.open("result", os.O_RDWR)
m = mmap.mmap(result, 4); print(flush=True); input(); m[:] = b"late"; ` + letGo + `; m.flush()'`
	}
	// Each has a grid to itself, or the others' lost locks would stop its stores.
	for _, job := range []lockedJob{
		{name: "an unlock", script: job("fcntl.flock(lock, fcntl.LOCK_UN)")},
		{name: "a close", script: job("lock.close()")},
	} {
		t.Run(job.name, func(t *testing.T) {
			t.Parallel()
			loseLocks(t, []lockedJob{job})
		})
	}
}

func TestX148ALostLockStopsAJobThatWasLeftInTheBackground(t *testing.T) {
	gridtest.Long(t)
	loseLocks(t, []lockedJob{
		{name: "an orphan", script: `cd "$1"; exec 4<&0; (flock lock sh -c '(` + pause + `echo late >result) <&4 &'; true) | cat`},
	})
}

func TestX221ALostLockStopsAnOrphanInAContainer(t *testing.T) {
	gridtest.Long(t)
	if err := script(`unshare -pf true`).Run(); err != nil {
		t.Skipf("cannot make a namespace of processes: %v", err)
	}
	loseLocks(t, []lockedJob{
		{name: "an orphan", script: `cd "$1"; exec 4<&0; export job='(` + pause + `echo late >result) <&4 &'
unshare -pf sh -c '(flock lock sh -c "$job"; true) | cat'`},
	})
}

// Each starts a job that opens the lock for itself, and keeps it in the background until the script ends.
func TestX220ALostLockDoesNotStopWhatOnlyStartedItsJob(t *testing.T) {
	gridtest.Long(t)
	const (
		start = `cd "$1"; `
		job   = `flock lock sh -c "(while kill -0 $$; do sleep 1; done) >/dev/null 2>&1 &"; `
		work  = pause + `echo saved | cat >mine`
	)
	loseLocks(t, []lockedJob{
		{name: "a shell", bystander: true, script: start + job + work},
		{name: "a service that ran a script", bystander: true, script: start + `(` + job + `true); ` + work},
	})
}

func TestX145ALostLockStopsAHolderWithThreadsAndADaemon(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	loseLocks(t, []lockedJob{
		{name: "threads", script: `cd "$1"; python3 -c 'import fcntl, threading, time
threading.Thread(target=time.sleep, args=[600], daemon=True).start()
lock = open("lock"); fcntl.flock(lock, fcntl.LOCK_EX); print(flush=True); input()
with open("result", "w") as f: f.write("late")'`},
		{name: "a daemon", script: `cd "$1"; exec 4<&0; flock lock sh -c 'setsid sh -c "` + pause + `echo late >result" <&4 &' | cat`},
		{name: "a daemon whose starter waits", script: `cd "$1"; flock lock sh -c 'setsid -f sh -c "` + pause + `echo late >result" | cat'`},
	})
}

// The process that took the lock has gone, and the mount cannot see that the shell has its descriptor.
func TestX560ALostLockStopsAJobWhoseDescriptorsAreHidden(t *testing.T) {
	gridtest.Long(t)
	mount := func(g *gridtest.Grid) string { return g.AddMountThatCannotTrace(gridtest.South) }
	loseLocksOn(t, mount, finds, []lockedJob{{name: "a subshell", script: `cd "$1"; (flock 9; ` + pause + `echo late >result) 9<lock`}})
}

// finds saves nothing on the mount, as this process is as hidden from it as the job.
func finds(other twins) error {
	err := os.WriteFile(other.there, nil, 0o644)
	return errors.Join(err, unix.Access(other.here, unix.R_OK))
}

func loseLockAsAnotherUser(t *testing.T, mount func(*gridtest.Grid) string) {
	gridtest.Need(t, "setpriv")
	if os.Geteuid() != 0 {
		gridtest.Skip(t, "it needs root, to become another user")
	}
	job := `setpriv --reuid=1234 sh -c 'echo late >result'; true`
	loseLocksOn(t, mount, finds, []lockedJob{{name: "a subshell", script: `cd "$1"; chmod a+rwX . result; (flock 9; ` + pause + job + `) 9<lock`}})
}

func TestX720ALostLockStopsAHiddenJobThatBecomesAnotherUser(t *testing.T) {
	gridtest.Long(t)
	loseLockAsAnotherUser(t, func(g *gridtest.Grid) string { return g.AddMountThatCannotTrace(gridtest.South) })
}

func TestX721SoDoesOneOnAMountThatCannotSeeItsCallers(t *testing.T) {
	gridtest.Long(t)
	loseLockAsAnotherUser(t, func(g *gridtest.Grid) string {
		return g.AddMountWith(&unix.SysProcAttr{Cloneflags: unix.CLONE_NEWPID}, gridtest.South)
	})
}

// loseLocks has each job take a lock, and lose it in a cut. Another is given it, and saves a result, which must stay.
func loseLocks(t *testing.T, jobs []lockedJob) {
	saves := func(other twins) error { return os.WriteFile(other.here, []byte("x"), 0o644) }
	loseLocksOn(t, func(g *gridtest.Grid) string { return g.Mount(gridtest.South) }, saves, jobs)
}

func loseLocksOn(t *testing.T, mount func(*gridtest.Grid) string, serves func(other twins) error, jobs []lockedJob) {
	gridtest.Long(t)
	gridtest.Need(t, "flock")
	g := gridtest.Start(t, "--rtt=2ms", "--set=session_timeout=4s")
	mounts := twins{mount(g), g.Mount(gridtest.North)}
	for i := range jobs {
		job := &jobs[i]
		job.dir = mounts.fresh(t)
		save(t, job.dir.join("lock").here, "")
		save(t, job.dir.join("result").here, "first")
		holder := script(job.script, job.dir.here)
		holder.SysProcAttr = &unix.SysProcAttr{Setpgid: true} // as a shell or a scheduler does
		goAhead, inErr := holder.StdinPipe()
		said, outErr := holder.StdoutPipe()
		must(t, errors.Join(inErr, outErr, holder.Start()))
		job.finish = func() {
			_, _ = goAhead.Write([]byte("\n"))
			_ = holder.Wait() // a shell need not report a failed close
		}
		t.Cleanup(job.finish)
		_, err := bufio.NewReader(said).ReadString('\n')
		must(t, err)
	}

	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	for _, job := range jobs {
		rival := open(t, job.dir.join("lock").there, os.O_RDONLY)
		gridtest.Eventually(t, "the lock to be lost", func() error { return flock(rival, unix.LOCK_EX|unix.LOCK_NB) })
		save(t, job.dir.join("result").there, "the rival's")
	}
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to serve others", func() error { return serves(mounts.join("other")) })

	for _, job := range jobs {
		t.Run(job.name, func(t *testing.T) {
			job.finish()
			wantContents(t, job.dir.join("result").there, "the rival's")
			if job.bystander {
				wantContents(t, job.dir.join("mine").there, "saved\n")
			}
		})
	}
}

func TestX1280AnUnlockSavesWhatWasWrittenUnderItToOtherFiles(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	mounts := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	byFlock := func(f *os.File) error { return flock(f, unix.LOCK_EX) }
	byFcntl := func(f *os.File) error { return lockRange(f, unix.F_WRLCK, 0, 0) }
	for name, way := range map[string]struct{ take, letGo func(*os.File) error }{
		"an unlock":          {byFlock, func(f *os.File) error { return flock(f, unix.LOCK_UN) }},
		"a weakening":        {byFcntl, func(f *os.File) error { return lockRange(f, unix.F_RDLCK, 0, 0) }},
		"a close with flock": {byFlock, (*os.File).Close},
		"a close with fcntl": {byFcntl, (*os.File).Close},
	} {
		t.Run(name, func(t *testing.T) {
			dir := mounts.fresh(t)
			ours, theirs := openBoth(t, dir.join("lock"))
			result := dir.join("result")
			save(t, result.here, "old")
			f := open(t, result.here, os.O_WRONLY)
			must(t, way.take(ours))
			write(t, f, "new")
			must(t, way.letGo(ours))
			must(t, errors.Join(flock(theirs, unix.LOCK_SH), lockRange(theirs, unix.F_RDLCK, 0, 0)))
			wantContents(t, result.there, "new")
		})
	}
}

func TestX1280AnUnlockDuringACutDropsNothingFromOtherFiles(t *testing.T) {
	gridtest.Long(t) // not parallel: another test's child would close a copy of the descriptor, which saves
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	lock, log := open(t, dir.here+"/lock", os.O_RDWR|os.O_CREATE), open(t, dir.here+"/log", os.O_RDWR|os.O_CREATE)
	must(t, log.Sync())
	must(t, flock(lock, unix.LOCK_EX))
	write(t, log, "a line")
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "the mount to refuse changes", func() error {
		if err := os.Mkdir(dir.here+"/probe", 0o755); !errors.Is(err, unix.EROFS) {
			return fmt.Errorf("mkdir gives %v", err)
		}
		return nil
	})
	_ = flock(lock, unix.LOCK_UN)
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to take changes", func() error { return os.MkdirAll(dir.here+"/healed", 0o755) })
	must(t, log.Close())
	wantContents(t, dir.there+"/log", "a line")
}

func TestX1400AnUnlockAtTheStartOfACutDropsNothingFromOtherFiles(t *testing.T) {
	gridtest.Long(t) // not parallel, as above
	for site, other := range map[string]string{gridtest.South: gridtest.North, gridtest.North: gridtest.South} {
		t.Run(site, func(t *testing.T) { // one of them has the primary, which still answers for a while
			g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
			dir := twins{g.Mount(site), g.Mount(other)}
			ours, theirs := openBoth(t, dir.join("lock"))
			log := open(t, dir.here+"/log", os.O_RDWR|os.O_CREATE)
			must(t, log.Sync())
			must(t, flock(ours, unix.LOCK_EX))
			write(t, log, "a line")
			g.Cut(site, gridtest.Witness)
			g.Cut(site, other)
			if flock(ours, unix.LOCK_UN) == nil {
				t.Error("the unlock succeeded")
			}
			g.Heal()
			g.WaitHealthy()
			gridtest.Eventually(t, "the lock to be free", func() error { return flock(theirs, unix.LOCK_EX|unix.LOCK_NB) })
			gridtest.Eventually(t, "the mount to take changes", func() error { return os.MkdirAll(dir.here+"/healed", 0o755) })
			must(t, log.Close())
			wantContents(t, dir.there+"/log", "a line")
		})
	}
}

func TestX1401AnUnlockDropsNothingFromOtherFilesIfACutBeginsDuringTheirSave(t *testing.T) {
	gridtest.Long(t) // not parallel, as above
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	dir := g.Mount(gridtest.South)
	lock, log := open(t, dir+"/lock", os.O_RDWR|os.O_CREATE), open(t, dir+"/log", os.O_RDWR|os.O_CREATE)
	must(t, log.Sync())
	must(t, flock(lock, unix.LOCK_EX))
	stores := []string{gridtest.South + "-store1", gridtest.South + "-store2", gridtest.North + "-store1", gridtest.North + "-store2"}
	g.Pause(stores...) // so that the save lasts
	write(t, log, strings.Repeat("a line\n", 100_000))
	unlocked := make(chan error, 1)
	go func() { unlocked <- flock(lock, unix.LOCK_UN) }()
	time.Sleep(500 * time.Millisecond)
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	g.Resume(stores...)
	<-unlocked
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to take changes", func() error { return os.MkdirAll(dir+"/healed", 0o755) })
	must(t, log.Close())
	wantContents(t, g.Mount(gridtest.North)+"/log", strings.Repeat("a line\n", 100_000))
}

func wantOldOrNew(t *testing.T, path string) {
	t.Helper()
	if got, err := os.ReadFile(path); string(got) != "old" && string(got) != "new" {
		t.Errorf("the file has %q, %v", got, err)
	}
}

// Written bytes may stay unseen until their own file's close, fsync or unlock. These two are not parallel, as above.
func TestX1284UnlockingARangeLeavesOtherFilesToTheirOwnFsync(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	ours, theirs := openBoth(t, dir.join("lock"))
	result := dir.join("result")
	save(t, result.here, "old")
	must(t, lockRange(ours, unix.F_WRLCK, 0, 1))
	f := open(t, result.here, os.O_WRONLY)
	write(t, f, "new")
	must(t, errors.Join(lockRange(ours, unix.F_UNLCK, 0, 1), lockRange(theirs, unix.F_WRLCK, 0, 1)))
	wantOldOrNew(t, result.there)
	must(t, f.Sync())
	wantContents(t, result.there, "new")
}

func TestX1284AnUnlockLeavesAnotherFilesMappingToItsOwnMsync(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	ours, theirs := openBoth(t, dir.join("lock"))
	result := dir.join("result")
	save(t, result.here, "old")
	mapped := mapFile(t, open(t, result.here, os.O_RDWR), 3, unix.PROT_READ|unix.PROT_WRITE)
	must(t, flock(ours, unix.LOCK_EX))
	copy(mapped, "new")
	must(t, errors.Join(flock(ours, unix.LOCK_UN), flock(theirs, unix.LOCK_EX)))
	wantOldOrNew(t, result.there)
	must(t, unix.Msync(mapped, unix.MS_SYNC))
	wantContents(t, result.there, "new")
}
