package figures

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/bench"
	"github.com/twinfs/twinfs/internal/testing/lab"
	"github.com/twinfs/twinfs/internal/testing/scrape"
)

// The places of a new grid. The primary starts at the near site.
const near, far, centre = "northgate", "southmere", "centre"

// small are the flags for files with the sizes of a real file system's, up to 64 KiB.
var small = []string{"--census", "--size=64KiB"}

// A grid is a running `twinfs up`.
type grid struct {
	mounts
	dir string
}

// onGrid does some work on a new grid, which has four mounts at each site unless the flags say otherwise.
func (t *trial) onGrid(work func(grid), flags ...string) {
	dir := t.tempDir(t.Scratch)
	defer os.RemoveAll(dir)
	t.onGridIn(dir, work, flags...)
}

// onGridIn is onGrid for a folder of the caller's. A grid that is there resumes with its data.
func (t *trial) onGridIn(dir string, work func(grid), flags ...string) {
	if t.err != nil {
		return
	}
	stop, err := t.StartGrid(dir, append([]string{"--mounts=4"}, flags...)...)
	if t.check(err); err != nil {
		return
	}
	defer stop()
	g := grid{mounts{t, map[string][]string{}}, dir}
	for _, p := range places {
		g.at[p.name] = bench.Mounts(dir, p.name)
	}
	if !g.has(near) {
		t.check(fmt.Errorf("the grid in %s has no mounts; this needs FUSE", dir))
		return
	}
	t.sleep(time.Second) // for the work of starting to end
	work(g)
}

func (g grid) command(program string, words ...string) []string {
	return append([]string{program, flag("config", filepath.Join(g.dir, config.FileName))}, words...)
}

func (g grid) twinfs(words ...string) []byte { return g.exec(g.command(g.Twinfs, words...)...) }

func (g grid) benchCommand(words ...string) []string {
	return g.command(g.TwinfsTest, append([]string{"bench"}, words...)...)
}

// bench runs `twinfs-test bench`, and decodes its result.
func (g grid) bench(result any, words ...string) {
	g.decode(g.exec(g.benchCommand(append(words, "--json")...)...), result)
}

func (g grid) do(action lab.Action, target string) {
	g.check(lab.Control(g.dir).Do(g.ctx, action, target))
}

func (g grid) processes() []lab.ProcessState {
	state, err := lab.Control(g.dir).State(g.ctx)
	if g.check(err); err != nil {
		return nil
	}
	return state.Processes
}

func (g grid) process(name string) lab.ProcessState {
	for _, p := range g.processes() {
		if p.Name == name {
			return p
		}
	}
	g.check(fmt.Errorf("the grid has no process named %q", name))
	return lab.ProcessState{}
}

func (g grid) status() (report status.Report) {
	g.decode(g.twinfs("status", "--json"), &report)
	return report
}

// awaitHealthy returns how long it was until every node was up and in sync.
func (g grid) awaitHealthy() time.Duration {
	return g.await("a healthy grid", func() bool {
		report := g.status()
		return report.Healthy()
	})
}

func (g grid) primary() string {
	report := g.status()
	if report.Primary == "" {
		g.check(errors.New("the grid has no primary"))
	}
	return report.Primary
}

func (g grid) epoch() float64 { return g.metric("witness", "twinfs_epoch") }

// metric returns the sum of a process's counters or gauges that have the name.
func (g grid) metric(process, name string) float64 {
	metrics, err := scrape.Metrics(g.ctx, &http.Client{Timeout: time.Minute}, g.process(process).Metrics)
	g.check(err)
	return metrics[name]
}

// peakMemory returns the most that a process has had resident, in bytes.
func (g grid) peakMemory(process string) (bytes float64) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", g.process(process).PID))
	_, rest, _ := strings.Cut(string(text), "VmHWM:")
	_, scanErr := fmt.Sscan(rest, &bytes)
	g.check(cmp.Or(err, scanErr))
	return bytes * 1024
}

const cpuSeconds, residentBytes = "process_cpu_seconds_total", "process_resident_memory_bytes"

// cpu returns the processor seconds that all nodes and mounts have used.
func (g grid) cpu() (seconds float64) {
	for _, p := range g.processes() {
		seconds += g.metric(p.Name, cpuSeconds)
	}
	return seconds
}

// written returns the bytes that have been written to the device under the grid, by anyone. What Linux
// charges to a process would not do: that counts a large page in full whenever a part of it changes.
func (g grid) written() float64 {
	const sectorsWritten, sectorBytes = 6, 512
	var folder unix.Stat_t
	g.check(unix.Stat(g.dir, &folder))
	text, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(folder.Dev), unix.Minor(folder.Dev)))
	fields := strings.Fields(string(text))
	if len(fields) <= sectorsWritten {
		return 0 // it is on no device
	}
	sectors, err := strconv.ParseFloat(fields[sectorsWritten], 64)
	g.check(err)
	return sectors * sectorBytes
}

// crossed returns the bytes that the emulated link has delivered.
func (g grid) crossed() (bytes float64) {
	state, err := lab.Control(g.dir).State(g.ctx)
	if g.check(err); err != nil {
		return 0
	}
	for _, path := range state.Paths {
		bytes += float64(path.Bytes)
	}
	return bytes
}
