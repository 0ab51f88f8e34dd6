package posix

import (
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX4508FilesAreInTheOrderOfTheirWrites(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	gridtest.Need(t, "python3")
	g := gridtest.Start(t, "--stores=2")
	for _, here := range []string{g.Mount(gridtest.South), g.AddMount(gridtest.South, "--write-behind")} {
		dir := twins{here, g.Mount(gridtest.North)}.fresh(t)
		shell(t, `exec python3 -c "$1" "$2" "$3"`, `import os, sys, time
here, there = sys.argv[1:]
for how, flags in ("new", os.O_CREAT), ("emptied", os.O_TRUNC), ("longer", os.O_APPEND), ("overwritten", 0):
    for stats in False, True:
        first, second, stamp = (f"/{how}-{stats}-{name}" for name in ("first", "second", "stamp"))
        for name in (first, second) if how != "new" else ():
            with open(here + name, "w") as old:
                old.write("old")
        a, b = (os.open(here + name, os.O_WRONLY | flags) for name in (first, second))
        for fd in a, b:
            os.write(fd, b"new")
            time.sleep(0.05)
        os.close(os.open(here + stamp, os.O_WRONLY | os.O_CREAT))
        for fd in b, a:
            if stats:
                os.fstat(fd)
            os.close(fd)
        for top in here, there:
            times = [os.stat(top + name).st_mtime_ns for name in (first, second, stamp)]
            assert times[0] < times[1] < times[2], (how, stats, top, times)`, dir.here, dir.there)
	}
}
