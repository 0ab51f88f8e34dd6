package posix

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// These tests hold the commands, on a mount's paths, to what their twins among the system's programs do there.

// withCommand begins a script that has twinfs with no credential, and runs in "$1".
func withCommand(t *testing.T) string {
	return `export twinfs="env -i ` + gridtest.Binary(t) + `"; cd "$1"; `
}

// bind mounts a directory on another until the test ends.
func bind(t *testing.T, from, on string, flags uintptr) {
	t.Helper()
	if err := unix.Mount(from, on, "", unix.MS_BIND, ""); err != nil {
		gridtest.Skip(t, "it needs to make a bind mount: %v", err)
	}
	t.Cleanup(func() { must(t, unix.Unmount(on, unix.MNT_DETACH)) })
	must(t, unix.Mount("", on, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_NOSUID|unix.MS_NODEV|flags, ""))
}

// A desk runs scripts in a directory on a mount, with a local one as "$2".
type desk struct {
	*testing.T
	dir, local string
}

func (d desk) says(text, want string) {
	d.Helper()
	out, err := script(withCommand(d.T)+text, d.dir, d.local).CombinedOutput()
	if got := strings.Join(strings.Fields(string(out)), " "); err != nil || got != want {
		d.Errorf("%s: got %q and %v, want %q", text, got, err, want)
	}
}

func (d desk) refuses(text, reason string) {
	d.Helper()
	if out, err := script(withCommand(d.T)+text, d.dir, d.local).CombinedOutput(); err == nil || !strings.Contains(string(out), reason) {
		d.Errorf("%s: got %q and %v, want a failure with %q", text, out, err, reason)
	}
}

func newDesk(t *testing.T) (*gridtest.Grid, desk) {
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	return g, desk{t, g.Mount(gridtest.South), t.TempDir()}
}

func TestJ4AJobThatHasLostItsLockChangesNothingByACommand(t *testing.T) {
	gridtest.Long(t)
	job := func(name, before, after string) lockedJob {
		return lockedJob{name: name, script: withCommand(t) + `flock lock sh -c '` + before + pause + after + `'`}
	}
	loseLocks(t, []lockedJob{
		job("cp", "echo late >new; ", "$twinfs cp new result"),
		job("sync", "echo late >new; ", "$twinfs sync new result"),
		job("rm", "", "$twinfs rm result"),
		job("an upload that was under way", "exec 3>&1; { head -c 20000000 /dev/zero; { ", "} >&3; } | $twinfs cp - result"),
		{name: "another job", bystander: true, script: withCommand(t) + pause + `echo saved | $twinfs cp - mine`},
	})
}

func TestU10ACommandChangesNothingThroughAReadOnlyBind(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, d := newDesk(t)
	d.says("mkdir raw", "")
	g.Run("trash", "on", "/raw")
	d.says("echo 1 >raw/a; echo 2 >other; echo 3 >raw/gone; rm raw/gone", "")
	bind(t, d.dir+"/raw", d.local, unix.MS_RDONLY)
	for _, change := range []string{"rm $2/a", "cp other $2/a", "sync other $2/a", "cp - $2/a <other", "trash restore $2/gone"} {
		d.refuses("$twinfs "+change, "read-only")
	}
	if _, err := g.Try("trash", "restore", d.local+"/gone"); err == nil {
		t.Error("a command with a credential restored a file through the bind")
	}
	d.says("$twinfs cp $2/a copy >/dev/null; $twinfs cp $2/a twinfs:/second >/dev/null; ls raw; cat raw/a copy second", "a 1 1 1")
}

func TestU12ACommandSeesWhatIsMountedBelowAPath(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	_, d := newDesk(t)
	d.says("mkdir -p run/data run/tmp sets $2/tmp; echo covered >run/data/a; echo 1 >sets/a; echo 2 >$2/tmp/b", "")
	bind(t, d.dir+"/sets", d.dir+"/run/data", 0)
	bind(t, d.local+"/tmp", d.dir+"/run/tmp", 0)
	d.says("cp -a run $2/backup; $twinfs sync --delete run $2/backup >/dev/null; diff -r run $2/backup", "")
	d.says("$twinfs cp -r run copy >/dev/null; diff -r run copy; $twinfs sum run/data/a | sha256sum -c --quiet", "")
	d.says("echo 3 >copy/tmp/c; $twinfs sync copy run >/dev/null; cat $2/tmp/c", "3")
	for _, walk := range []string{"rm -r", "sum -r", "du", "find"} {
		d.refuses("$twinfs "+walk+" run", "has a mount in it")
	}
	d.refuses("$twinfs sync --delete sets run", "inside the other")
	d.says("$twinfs rm run/data/a; ls sets", "")
}

func TestV8ACopyThroughTheKernelHeedsTheStaleFlag(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, d := newDesk(t)
	d.says("mkdir run empty $2/backup $2/scratch; echo old >run/state; ln -s run current; ln -s empty none; ln -s run/state file; ln -s $2/scratch off; echo newer >$2/backup/state", "")
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "flagged answers", func() error {
		return script(withCommand(t)+"$twinfs stat run | grep -q possibly", d.dir).Run()
	})
	for _, command := range []string{
		"sync --delete current/ $2/backup", "sync --delete none/ $2/backup", "sync --delete $1 $2/backup", "sync --delete off $2/backup",
		"cp --stale refuse file $2/backup/state", "cp -r --stale refuse current $2/backup", "cp --stale refuse file -",
	} {
		d.refuses("$twinfs "+command, "stale")
	}
	d.says("ls -A $2/backup; cat $2/backup/state", "state newer")
	d.says("$twinfs cp file $2/copy 2>&1 | grep -c 'possibly stale'; cat $2/copy", "1 old")
	g.Heal()
}

func TestX3028ACopyBetweenLocalPathsMayNotOverlap(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	_, d := newDesk(t)
	d.says("mkdir -p $2/scratch/run $2/other; echo 42 >$2/scratch/run/step; ln -s $2/scratch latest; ln -s $2/other apart", "")
	d.refuses("$twinfs sync --delete $2/scratch/run latest", "inside the other")
	d.refuses("$twinfs cp $2/scratch/run/step latest/run/step", "the same file")
	d.says("$twinfs sync --delete $2/scratch/run apart >/dev/null; cat $2/scratch/run/step $2/other/step", "42 42")
}

func TestU3ACommandSeesTheMountsUnsavedWrites(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	t.Parallel()
	_, d := newDesk(t)
	d.says("mkdir run; printf 'step 1' >run/state; printf old >run/mapped; $twinfs sync run $2/backup >/dev/null", "")
	// It is a process of its own, since a child's close of an inherited descriptor would save.
	job := script(`cd "$1/run"; python3 -c 'import mmap, os
os.write(os.open("state", os.O_WRONLY), b"step 2 of 2"); os.write(os.open("log", os.O_WRONLY | os.O_CREAT), b"begun")
m = mmap.mmap(os.open("mapped", os.O_RDWR), 3); m[:] = b"new"; print(flush=True); os.read(0, 1)'`, d.dir)
	goAhead, err := job.StdinPipe()
	must(t, err)
	said, err := job.StdoutPipe()
	must(t, err)
	must(t, job.Start())
	defer func() { goAhead.Close(); must(t, job.Wait()) }()
	_, err = said.Read(make([]byte, 1))
	must(t, err)
	d.says("$twinfs find run -size 11c | xargs basename", "state")
	d.says("$twinfs sum -r run >$2/sums; $twinfs cp -r run copy >/dev/null; $twinfs sync run $2/backup >/dev/null", "")
	d.says("sha256sum -c --quiet $2/sums; diff -r run copy; cat copy/* $2/backup/state", "begunnewstep 2 of 2step 2 of 2")
}

func TestU6NoCommandDeniesThatAnEarlierVersionExists(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, d := newDesk(t)
	d.says("mkdir p", "")
	g.Run("versions", "on", "/p")
	d.says("echo 1 >p/notes; echo 2 >p/notes; cat p/.twinfs-versions/notes@*", "1")
	for _, command := range []string{"sum", "stat", "du", "find", "rm -f"} {
		d.refuses("$twinfs "+command+" p/.twinfs-versions/notes@*", "use an ordinary program")
	}
}

func TestX3032AMoveOfALinkWithASlashReplacesNothing(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, d := newDesk(t)
	d.says("echo 42 >run7; ln -s run7 latest", "")
	if _, err := g.Try("mv", "/latest/", "/run7"); err == nil {
		t.Error("the move succeeded")
	}
	d.says("cat run7 latest", "42 42")
}

func TestX3027ACommandGoesOnPastAPathThatIsDone(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, d := newDesk(t)
	d.says("mkdir made; touch moved removed", "")
	for _, command := range []string{"mkdir /made /new", "mv /gone /moved /made", "rm /gone /removed"} {
		if _, err := g.Try(strings.Fields(command)...); err == nil {
			t.Errorf("%s succeeded", command)
		}
	}
	d.says("find * | sort", "made made/moved new")
}

func TestX3024ACommandGoesByTheMountsNumbers(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, d := newDesk(t)
	g.Run("centre", "add", "harwell", "--allow-root")
	g.Run("credential", "issue", "centre/harwell")
	g.Run("user", "add", "ada", "--uid", "5001")
	g.Run("user", "add", "bob", "--uid", "7001")
	g.Run("centre", "map", "harwell", "ada", "7001")
	d.says("touch thesis litter; chown 5001 thesis; chown 7001 litter", "")
	d.dir = g.AddMount(gridtest.North, "--credential=harwell")
	d.says("$twinfs find . -user 7001 | xargs basename -a; $twinfs find . -user $(stat -c %u litter) | xargs basename -a", "thesis litter")
	d.says(`for f in *; do $twinfs stat $f | grep -c "owner *$(stat -c %u:%g $f)$"; done`, "1 1")
}

func TestX3532ACommandGoesOnPastAPathThatCannotBeFollowed(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	_, d := newDesk(t)
	d.says("echo 1 >last; ln -s loop loop", "")
	for _, command := range []string{"sum", "du", "find", "stat"} {
		d.refuses("$twinfs "+command+" loop/a missing last", "last")
	}
	d.refuses("$twinfs rm loop/a last", "loop/a")
	d.says("ls", "loop")
}

func TestX3531ACopyOfUnsavedWritesIsWholeOrFails(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	t.Parallel()
	_, d := newDesk(t)
	// The copy is started first, since a child's close of an inherited descriptor would save.
	d.says(`python3 -c 'import os, subprocess
for offset in 0, 6 << 20:
    open("state", "w").close()
    copy = subprocess.Popen("read go; $twinfs cp state - 2>/dev/null", shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    fd = os.open("state", os.O_WRONLY); os.write(fd, b"B" * (6 << 20)); os.pwrite(fd, b"B", 0)
    copy.stdin.close(); got = copy.stdout.read(1)
    os.pwrite(fd, b"C" * (6 << 20), offset); os.close(fd)
    whole = got + copy.stdout.read() == b"B" * (6 << 20)
    print(whole if copy.wait() == 0 else offset == 0)'`, "True True")
}

func TestX3895SoIsOneOfAFileThatIsRewrittenThroughAMapping(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	t.Parallel()
	_, d := newDesk(t)
	d.says(`python3 -c 'import mmap, os, subprocess
size = 6 << 20
with open("state", "wb") as f: f.write(b"A" * size)
copy = subprocess.Popen("read go; $twinfs cp state - 2>/dev/null", shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
fd = os.open("state", os.O_RDWR); array = mmap.mmap(fd, size); os.write(fd, b"A")
copy.stdin.close(); got = copy.stdout.read(1)
array[:] = b"B" * size; array.flush()
print(got + copy.stdout.read() == b"A" * size or copy.wait() != 0)'`, "True")
}

func TestX3896LengtheningItsSourceFailsNoSuchCopy(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	t.Parallel()
	_, d := newDesk(t)
	d.says(`python3 -c 'import os, subprocess
size = 6 << 20
for end in size + 9, 9:
    with open("state", "wb") as f: f.write(b"A" * size)
    copy = subprocess.Popen("read go; $twinfs cp state - 2>/dev/null", shell=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    fd = os.open("state", os.O_WRONLY); os.write(fd, b"A")
    copy.stdin.close(); copy.stdout.read(1)
    os.ftruncate(fd, end); copy.stdout.read()
    print(copy.wait() == 0); os.close(fd)'`, "True False")
}

func TestX3703SyncCopiesWhatAMappingHasStored(t *testing.T) {
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	t.Parallel()
	_, d := newDesk(t)
	d.says("mkdir run; printf old >run/stored; printf old >run/read; touch -d 2020-01-01 run/*; $twinfs sync run $2/backup >/dev/null", "")
	defer startJob(t, `cd "$1/run"; exec python3 -c 'import mmap, os
stored, read = (mmap.mmap(os.open(name, os.O_RDWR), 3) for name in ("stored", "read"))
stored[:] = read[:].upper(); print(flush=True); input()'`, d.dir)()
	d.says("$twinfs sync run $2/backup >/dev/null; cat $2/backup/stored; date -r $2/backup/read +%Y", "OLD2020")
}
