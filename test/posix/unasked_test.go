package posix

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The writers here are processes of their own, as any fork of this one would close a copy of the descriptor, and so save.

func TestX1580ACloseLeavesTheTimesThatFstatShowed(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--stores=2")
	for _, here := range []string{g.Mount(gridtest.South), g.AddMount(gridtest.South, "--write-behind")} {
		dir := twins{here, g.Mount(gridtest.North)}.fresh(t)
		shell(t, `exec python3 -c "$1" "$2" "$3"`, `import os, sys, time
here, there = sys.argv[1:]
times = lambda s: (s.st_size, s.st_mtime_ns, s.st_ctime_ns)
def nothing(fd): pass
def pause(fd): time.sleep(0.3)
def chmod(fd): os.fchmod(fd, 0o600)
def touch(fd): os.utime(fd, (1, 2))
shown = {}
for flags in os.O_EXCL, os.O_TRUNC, os.O_APPEND:
    for size in 0, 100, 200_000:
        for before, after in (nothing, nothing), (nothing, pause), (pause, nothing), (chmod, nothing), (touch, nothing):
            name = f"/{flags}-{size}-{before.__name__}-{after.__name__}"
            for again in range(1 if flags == os.O_EXCL else 2):
                fd = os.open(here + name, os.O_WRONLY | os.O_CREAT | flags)
                os.write(fd, b"x" * size)
                before(fd)
                shown[name] = times(os.fstat(fd))
                after(fd)
                os.close(fd)
                assert times(os.stat(here + name)) == shown[name], (name, again, shown[name], times(os.stat(here + name)))
for name in shown:
    assert times(os.stat(there + name)) == shown[name], name`, dir.here, dir.there)
	}
}

func TestX1581AnOpenLogIsSavedInTheBackgroundAndMakesNoVersion(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--stores=2")
	must(t, os.Mkdir(g.Mount(gridtest.South)+"/project", 0o777))
	g.Run("versions", "on", "/project")
	log := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.join("project/log")
	job := script(`exec python3 -c "$1" "$2"`, `import sys
with open(sys.argv[1], "w", buffering=1) as log:
    for line in sys.stdin:
        log.write(line)
        print(flush=True)`, log.here)
	input, err := job.StdinPipe()
	must(t, err)
	output, err := job.StdoutPipe()
	must(t, err)
	must(t, job.Start())
	written, want := bufio.NewScanner(output), ""
	add := func(line string) {
		_, err := input.Write([]byte(line))
		must(t, err)
		written.Scan()
		want += line
	}
	for _, line := range []string{"one\n", "two\n"} {
		add(line)
		gridtest.Eventually(t, "the line to be saved", func() error {
			got, _ := os.ReadFile(log.there) // a failure shows as nothing
			return expect(string(got), want)
		})
	}
	add("three\n")
	must(t, input.Close())
	must(t, job.Wait())
	wantContents(t, log.there, want)
	versions := func() int { return strings.Count(g.Run("versions", "list", "/project/log"), "log@") }
	must(t, expect(versions(), 0))
	shell(t, `echo more >>"$1"`, log.here)
	must(t, expect(versions(), 1))
}

// The logs' timers are spread out, so that the cut finds saves at every stage: some committed and unanswered, some unsent.
func TestX1401LogsWhoseSavesACutInterruptsLoseAndRepeatNothing(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--stores=2", "--rtt=40ms")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t)
	job := script(`exec python3 -c "$1" "$2" "$3"`, `import os, sys, threading, time
here, there = sys.argv[1:]
done, failures = threading.Event(), []
def log(i):
    try:
        fd, want = os.open(f"{here}/{i}", os.O_WRONLY | os.O_CREAT | os.O_APPEND), b""
        time.sleep(i / 50)
        while not done.wait(0.5):
            line = b"line at %d\n" % len(want)
            try:
                want += line[:os.write(fd, line)]
            except OSError:
                pass  # refused during the cut
        os.close(fd)
        with open(f"{there}/{i}", "rb") as saved:
            got = saved.read()
        assert got == want, (got, want)
    except Exception as failure:
        failures.append((i, failure))
logs = [threading.Thread(target=log, args=[i]) for i in range(200)]
for thread in logs: thread.start()
while not all(os.path.getsize(f"{there}/{i}") if os.path.exists(f"{there}/{i}") else 0 for i in (0, 199)): time.sleep(0.1)
print(flush=True)
sys.stdin.read()
done.set()
for thread in logs: thread.join()
sys.exit(f"{len(failures)} logs are wrong: {failures[0]!r}" if failures else 0)`, dir.here, dir.there)
	runThroughACut(t, g, gridtest.South, dir, job, nil)
}

// runThroughACut cuts a site off once a job there has printed a line. It ends the job's input after the heal.
func runThroughACut(t *testing.T, g *gridtest.Grid, site string, dir twins, job *exec.Cmd, meanwhile func() (afterHeal func())) {
	var complaints strings.Builder
	job.Stderr = &complaints
	input, err := job.StdinPipe()
	must(t, err)
	output, err := job.StdoutPipe()
	must(t, err)
	must(t, job.Start())
	bufio.NewScanner(output).Scan()

	g.Cut(gridtest.South, gridtest.North)
	g.Cut(site, gridtest.Witness)
	gridtest.Eventually(t, "the mount to refuse changes", func() error {
		_, err := os.MkdirTemp(dir.here, "probe") // a flagged look-up may find an earlier one
		return expect(errors.Is(err, unix.EROFS), true)
	})
	afterHeal := func() {}
	if meanwhile != nil {
		afterHeal = meanwhile()
	}
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to take changes", func() error { return os.MkdirAll(dir.here+"/healed", 0o755) })
	afterHeal()
	must(t, input.Close())
	if err := job.Wait(); err != nil {
		t.Fatalf("%v: %s", err, &complaints)
	}
}

func TestJ6NoOverwriteIsDatedBeforeAReadThatLackedIt(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	save(t, dir.there+"/input", "old")
	finish := startJob(t, `exec python3 -c "$1" "$2/input"`, `import os, sys, time
fd = os.open(sys.argv[1], os.O_WRONLY); os.write(fd, b"new"); os.fstat(fd); time.sleep(0.1)
print(flush=True); input(); os.close(fd)`, dir.here)
	shell(t, `cd "$1"; cp input output`, dir.there)
	finish()
	shell(t, `cd "$1"; cp -u input output`, dir.there)
	wantContents(t, dir.there+"/output", "new")
}

func TestX3190HalfOfARewriteIsNotSavedSomeTimeAfterAStat(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	file := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.join("state")
	save(t, file.there, "oooo")
	startJob(t, `exec python3 -c "$1" "$2"`, `import os, sys
os.write(os.open(sys.argv[1], os.O_RDWR), b"NN"); print(flush=True); input()`, file.here)
	shell(t, `stat "$1"`, file.here)
	time.Sleep(wire.MaxShownSkew)
	g.Kill(gridtest.South + "-mount")
	wantContents(t, file.there, "oooo")
}

func TestX3390ALateCloseKeepsTheTimeShownForARewrite(t *testing.T) {
	knownbug.Open(t, "X3390")
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	file := gridtest.Start(t, "--rtt=2ms", "--stores=2").Mount(gridtest.South) + "/state"
	save(t, file, "old")
	finish := startJob(t, `exec python3 -c "$1" "$2"`, `import os, sys
fd = os.open(sys.argv[1], os.O_WRONLY); os.write(fd, b"new"); shown = os.fstat(fd).st_mtime_ns
print(flush=True); input(); os.close(fd); print(os.stat(sys.argv[1]).st_mtime_ns - shown)`, file)
	time.Sleep(wire.MaxShownSkew + time.Second)
	must(t, expect(finish(), "0"))
}

// The other machine has read the log before, so that its cache could answer the open.
func TestB4CopyAndTruncateElsewhereLosesNoLine(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	log := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.join("log")
	save(t, log.there, "one ")
	for range 20 {
		wantContents(t, log.there, "one ")
		time.Sleep(100 * time.Millisecond)
	}
	finish := startJob(t, `exec python3 -c "$1" "$2"`, `import os, sys
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND); os.write(fd, b"two ")
print(flush=True); input(); os.write(fd, b"three"); os.close(fd)`, log.here)
	shell(t, `cp "$1" "$1.1"; : >"$1"`, log.there)
	finish()
	wantContents(t, log.there+".1", "one two ")
	wantContents(t, log.there, "three")
}

func TestX3732TheFirstOpenAfterASwitchoverHasALogsLastLines(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--stores=2")
	for i := range 6 {
		sites := [2]string{gridtest.South, gridtest.North}
		name := fmt.Sprint("/log", i)
		here, there := g.Mount(sites[i/2%2])+name, g.Mount(sites[1-i/2%2])+name
		save(t, here, "one ")
		finish := startJob(t, `exec python3 -c "$1" "$2"`, `import os, sys
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND); os.write(fd, b"two")
print(flush=True); input()`, here)
		g.Run("switchover", sites[i%2])
		wantContents(t, there, "one two")
		finish()
	}
}

func TestZ6AnotherMachineSeesAFinishedProgramsStores(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--stores=2")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	for _, size := range []string{"4096", "1048576", "33554432"} {
		file := dir.join(size)
		shell(t, `truncate -s "$3" "$2"; exec python3 -c "$1" "$2"`, `import ctypes, mmap, os, sys
libc, size, fd = ctypes.CDLL(None), os.path.getsize(sys.argv[1]), os.open(sys.argv[1], os.O_RDWR)
libc.mmap.restype = ctypes.c_void_p
memory = libc.mmap(None, ctypes.c_size_t(size), mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, fd, ctypes.c_long(0))
os.close(fd); ctypes.memset(memory, ord("x"), size); os._exit(0)`, file.here, size)
		must(t, expect(shell(t, `tr -cd x <"$1" | wc -c`, file.there), size))
	}
}

func TestX3572AReaderGetsTheLinesSinceALogsLastFsync(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	readARunningLog(t, "os.fsync(fd)")
}

func TestX3396AReaderGetsALogsFirstLines(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	readARunningLog(t, "pass")
}

func readARunningLog(t *testing.T, betweenLines string) {
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	log := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.join("log")
	finish := startJob(t, `exec python3 -c "$1" "$2"`, `import os, sys
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT); os.write(fd, b"one "); `+betweenLines+`; os.write(fd, b"two")
print(flush=True); input()`, log.here)
	wantContents(t, log.there, "one two")
	finish()
}

func TestX3705AStoreOfWhatAnOutdatedPageShowsIsNotLostInSilence(t *testing.T) {
	knownbug.Open(t, "X3705")
	gridtest.Long(t)
	t.Parallel()
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	m, size := mountAgain(t, g), 2*os.Getpagesize()
	for name, at := range map[string]int{"same": 0, "apart": size - 1} {
		file := twins{m.dir, g.Mount(gridtest.North)}.join(name)
		save(t, file.there, strings.Repeat("a", size))
		said := shell(t, `exec python3 -c "$@"`, `import mmap, os, signal, sys
here, there, mount, at = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4])
m = mmap.mmap(os.open(here, os.O_RDWR), 0); m[9:10] = b"c"
os.kill(mount, signal.SIGSTOP)
try:
    other = os.open(there, os.O_WRONLY); os.pwrite(other, b"b", at); os.close(other)
    m[:1] = b"a"
finally: os.kill(mount, signal.SIGCONT)
try: m.flush()
except OSError: print("refused")
else: saved = open(there).read(); print(saved[0] + saved[9] + saved[-1])`, file.here, file.there, fmt.Sprint(m.process.Process.Pid), fmt.Sprint(at))
		if name != "same" || said != "refused" {
			must(t, expect(said, map[string]string{"same": "aca", "apart": "acb"}[name]))
		}
	}
}

func TestX3892AReaderGetsTheLinesSinceALogsLastRotation(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	readARunningLog(t, `os.fsync(fd); os.ftruncate(fd, 0); os.fsync(fd); os.pwrite(fd, b"one ", 0)`)
}
