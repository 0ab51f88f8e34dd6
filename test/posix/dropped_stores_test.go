package posix

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX1760AnotherCallsFailedSaveKeepsAMappingsStores(t *testing.T) {
	gridtest.Long(t) // not parallel: another test's fork would close a copy of the descriptor
	g := gridtest.Start(t, "--rtt=1ms", "--stores=2")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}
	file := dir.join("mapped")
	save(t, file.here, "old")
	f := open(t, file.here, os.O_RDWR)
	memory := mapFile(t, f, 3, unix.PROT_READ|unix.PROT_WRITE)
	copy(memory, "new")
	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	if os.Chmod(file.here, 0o600) == nil {
		t.Fatal("the chmod succeeded")
	}
	g.Heal()
	g.WaitHealthy()
	gridtest.Eventually(t, "the mount to take changes", func() error { return os.MkdirAll(dir.here+"/healed", 0o755) })
	must(t, unix.Msync(memory, unix.MS_SYNC))
	wantContents(t, file.there, "new")
}

// The cut meets some files unsent, and others in flight.
func TestX1760NewFilesOutlastACut(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--stores=2", "--rtt=40ms")
	dir := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t)
	job := script(`exec python3 -c "$1" "$2" "$3"`, `import os, select, sys
here, there = sys.argv[1:]
made, i = {}, 0
while len(made) < 900 and not select.select([0], [], [], 0.02)[0]:
    i += 1
    try:
        fd = os.open(f"{here}/{i}", os.O_WRONLY | os.O_CREAT, 0o644)
        os.write(fd, b"%d" % i)
        if i % 2: os.fchmod(fd, 0o600)
        made[i] = fd
    except OSError:
        pass  # refused during the cut
    if i == 30: print(flush=True)
for i, fd in made.items():
    os.close(fd)
    assert open(f"{there}/{i}").read() == str(i), i
    assert os.stat(f"{there}/{i}").st_mode & 0o777 == (0o600 if i % 2 else 0o644), i`, dir.here, dir.there)
	runThroughACut(t, g, gridtest.South, dir, job, nil)
}

func TestX1760ASaveThatIsRefusedAfterACutIsKept(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--stores=2", "--rtt=40ms")
	dir := twins{g.Mount(gridtest.North), g.Mount(gridtest.South)}.join("project")
	must(t, os.Mkdir(dir.here, 0o755))
	g.Run("quota", "set", "project", "/project", "--bytes", "1GiB")
	job := script(`exec python3 -c "$1" "$2" "$3"`, `import os, sys
here, there = sys.argv[1:]
log, want = os.open(here, os.O_WRONLY | os.O_CREAT | os.O_APPEND), b""
tail = os.open(here, os.O_RDONLY)
try:
    while True:
        line = b"line at %d\n" % len(want)
        want += line[:os.write(log, line)]
        os.fsync(tail)  # so a save is nearly always in flight
        if want.count(b"\n") == 5: print(flush=True)
except OSError:
    sys.stdin.read()
os.close(log)
assert open(there, "rb").read() == want`, dir.join("log").here, dir.join("log").there)
	runThroughACut(t, g, gridtest.North, dir, job, func() (afterHeal func()) {
		gridtest.Eventually(t, "the south to take changes", func() error { return os.MkdirAll(dir.there+"/alone", 0o755) })
		g.Run("quota", "set", "project", "/project", "--bytes", "1", "--site", gridtest.South)
		return func() { g.Run("quota", "set", "project", "/project", "--bytes", "1GiB") }
	})
}
