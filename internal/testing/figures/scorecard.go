package figures

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/testing/lab"
)

// roundTrip is the link's, and a centre's to either site.
const roundTrip = 9 * time.Millisecond

// A sharing says whether each mount of a many-writer load fills directories of its own.
type sharing struct {
	label string
	flags []string
	trips int // that the p99 of a save may take
}

var sharings = []sharing{{"own directories", []string{"--own"}, 3}, {"shared directories", nil, 4}}

// manyWriters saves small files from 1,024 callers at both sites.
func (m mounts) manyWriters(s sharing, flags ...string) loadResult {
	return m.startManyWriters(s, flags...)()
}

func (m mounts) startManyWriters(s sharing, flags ...string) (finish func() loadResult) {
	on, from := m.bothSites()
	return m.startLoad("save", on, from, slices.Concat(small, s.flags, flags, []string{"--workers=1024", "--dirs=64"})...)
}

// theNumber finds the highest rate whose p99 is within its round trips. One bad rate does not end the
// search unless it is twice over, since a low rate can miss where a higher one does not.
func theNumber(t *trial) {
	rates := []int{250, 1000, 2000, 4000, 6000, 8000, 12_000, 15_000, 20_000, 25_000, 30_000, 40_000, 50_000}
	seconds := t.scale(20)
	for _, s := range sharings {
		best, allowed := 0, float64(s.trips)*ms(roundTrip)
		for _, rate := range rates {
			var p99 float64
			rate = t.scale(rate)
			t.onMounts(func(m mounts) {
				limit := flag("limit", 4*time.Duration(seconds)*time.Second)
				p99 = m.manyWriters(s, flag("rate", rate), flag("files", rate*seconds), limit).Latencies["save"].P99
			})
			t.record(fmt.Sprintf("%s: %d a second", s.label, rate), "p99, ms", p99)
			if t.err != nil || p99 > 2*allowed {
				break
			} else if p99 <= allowed {
				best = rate
			}
		}
		t.record(s.label, fmt.Sprintf("saved a second, with p99 within %d round trips", s.trips), float64(best))
	}
}

// stream times one large file at a centre. The file that is read was written elsewhere, so no cache there has it.
func stream(t *trial) {
	mebibytes := t.scale(512)
	local := t.tempDir(t.Scratch)
	defer os.RemoveAll(local)
	source := filepath.Join(local, "large")
	t.check(writeRandom(source, int64(mebibytes)<<20))
	dd := func(from, to string, words ...string) float64 {
		took := timed(func() { t.exec(append([]string{"dd", "if=" + from, "of=" + to}, words...)...) })
		return float64(mebibytes<<20) / 1e6 / took.Seconds()
	}
	t.atCentre(func(m mounts, here string) {
		t.record("written", "MB/s", dd(source, here+"/written", "bs=1M", "conv=fsync"))
		dd(source, m.mount(near, 1)+"/read", "bs=1M", "conv=fsync")
		t.settle()
		t.exec("cmp", source, m.mount(far, 1)+"/written")
		t.record("read for the first time", "MB/s", dd(here+"/read", os.DevNull, "bs=1M"))
		onDisk, again := dd(source, os.DevNull, "bs=4k"), dd(here+"/read", os.DevNull, "bs=4k")
		t.record("read again, 4 KiB at a time", "MB/s", again)
		t.record("read again, 4 KiB at a time", "times a local disk's time", onDisk/again)
		t.exec("cmp", source, here+"/read")
	})
}

func writeRandom(path string, size int64) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	if _, err := io.CopyN(file, rand.Reader, size); err != nil {
		file.Close()
		return err
	}
	return file.Close()
}

// atCentre is onMounts for work that needs a mount at a centre. Without one it measures nothing.
func (t *trial) atCentre(work func(m mounts, here string)) {
	t.onMounts(func(m mounts) {
		if m.has(centre) {
			work(m, m.mount(centre, 1))
		}
	}, "--centres=1")
}

const (
	systemPython = "/usr/bin/python3"
	// copyLibrary makes a home for Python. The compiled files stay valid when they are copied without their times.
	copyLibrary = `
import compileall, os, py_compile, shutil, sys
library, home = os.path.dirname(os.__file__), sys.argv[1]
shutil.copytree(library, f"{home}/lib/{os.path.basename(library)}", ignore=shutil.ignore_patterns("__pycache__", "test", "config-*"))
compileall.compile_dir(home, quiet=2, invalidation_mode=py_compile.PycInvalidationMode.UNCHECKED_HASH)`
	importMuch = "import asyncio, email.mime.multipart, http.server, json, logging.handlers, unittest.mock, xml.dom.minidom; print(json.__file__)"
)

// software starts Python with its library on the file system, and lists that library.
func software(t *trial) {
	local := t.tempDir(t.Scratch)
	defer os.RemoveAll(local)
	t.exec(systemPython, "-c", copyLibrary, local)
	start := func(home string) {
		used := t.exec("env", "PYTHONHOME="+home, systemPython, "-BS", "-c", importMuch)
		if t.err == nil && !strings.HasPrefix(string(used), home) {
			t.check(fmt.Errorf("the library in %s was not used, but %s", home, used))
		}
	}
	list := func(home string) { t.exec("ls", "-lR", home) }
	t.atCentre(func(m mounts, here string) {
		t.check(copyTree(local, m.mount(near, 1)+"/python"))
		t.settle()
		t.sleep(3 * time.Second) // twinfs caches nothing that has just changed
		measure := func(which string, run func(home string)) {
			run(local)
			onDisk := timed(func() { run(local) })
			t.record(which+", first", "s", timed(func() { run(here + "/python") }).Seconds())
			t.record(which+", again", "times a local disk's time", timed(func() { run(here + "/python") }).Seconds()/onDisk.Seconds())
		}
		measure("Python starts", start)
		measure("ls -lR", list)
		t.exec("diff", "-r", local, here+"/python")
	})
}

// copyTree copies files side by side, since each may wait for the link.
func copyTree(from, to string) error {
	var group errgroup.Group
	group.SetLimit(64)
	err := fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		} else if entry.IsDir() {
			return os.Mkdir(filepath.Join(to, name), 0o755)
		}
		group.Go(func() error {
			contents, err := os.ReadFile(filepath.Join(from, name))
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(to, name), contents, 0o644)
		})
		return nil
	})
	return errors.Join(err, group.Wait())
}

// siteDiesFlatOut wipes a site's servers, so every file that is read back was at the other site when its close returned.
func siteDiesFlatOut(t *trial) {
	const longestPause = 2500 * time.Millisecond
	var tooLong error
	for _, site := range sites {
		for _, s := range sharings {
			t.onGrid(func(g grid) {
				finish := g.startManyWriters(s, flag("files", t.scale(600_000)), "--limit=8s")
				t.sleep(4 * time.Second)
				g.do(lab.Wipe, site.name)
				result, which := finish(), site.label+", "+s.label
				pause := result.Latencies["close"].Max
				t.record(which, "files saved and read back", float64(result.phase("saved").Count))
				t.record(which, "longest close, ms", pause)
				if pause > ms(longestPause) && !t.Quick {
					tooLong = errors.Join(tooLong, fmt.Errorf("%s: a close took %.0f ms, and may take %v", which, pause, longestPause))
				}
			})
		}
	}
	t.check(tooLong)
}
