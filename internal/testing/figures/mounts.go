package figures

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/testing/bench"
)

// Given is a file system that is running already: another kind, or a grid that spans machines.
type Given struct {
	// The mounts of one folder at each place. There need be none at a centre.
	PrimarySite, OtherSite, Centre []string

	Fsync  bool          // its close does not wait for its disks
	Settle time.Duration // how long after a close other mounts may not see the file
	// Outage is a shell command that kills the primary's site, and returns once that is back.
	Outage string
}

// mounts are a file system as programs see it. An experiment that needs no more runs on any.
type mounts struct {
	*trial
	at map[string][]string // by place
}

// onMounts does some work in a new folder of the given file system, or else on a new grid.
func (t *trial) onMounts(work func(mounts), gridFlags ...string) {
	if t.Given == nil {
		t.onGrid(func(g grid) { work(g.mounts) }, gridFlags...)
		return
	}
	folder := t.tempDir(t.Given.PrimarySite[0])
	defer func() { t.check(removeTree(folder)) }()
	t.settle()
	m := mounts{t, map[string][]string{}}
	for place, roots := range map[string][]string{near: t.Given.PrimarySite, far: t.Given.OtherSite, centre: t.Given.Centre} {
		for _, root := range roots {
			path := filepath.Join(root, filepath.Base(folder))
			if _, err := os.Stat(path); err != nil {
				t.check(fmt.Errorf("%s and %s are not mounts of one folder: %w", root, t.Given.PrimarySite[0], err))
			}
			m.at[place] = append(m.at[place], path)
		}
	}
	if t.err == nil {
		work(m)
	}
}

// settle waits until every mount of a given file system is sure to see what has been closed.
func (t *trial) settle() {
	if t.Given != nil {
		t.sleep(t.Given.Settle)
	}
}

// removeTree empties folders side by side, since each removal may wait for the link.
func removeTree(path string) error {
	entries, err := os.ReadDir(path)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(64)
	for _, entry := range entries {
		if entry.IsDir() {
			group.Go(func() error { return removeTree(filepath.Join(path, entry.Name())) })
		}
	}
	return errors.Join(group.Wait(), os.RemoveAll(path))
}

func (m mounts) has(place string) bool { return len(m.at[place]) > 0 }

// among returns those of the places that have a mount.
func (m mounts) among(some []place) []place {
	return slices.DeleteFunc(slices.Clone(some), func(p place) bool { return !m.has(p.name) })
}

// mount returns the path of a place's nth mount, from 1. If there are fewer, they take turns.
func (m mounts) mount(place string, n int) string { return m.at[place][(n-1)%len(m.at[place])] }

// all lists the mounts of some places, for --on and --from.
func (m mounts) all(places ...string) string {
	var paths []string
	for _, place := range places {
		paths = append(paths, m.at[place]...)
	}
	return strings.Join(paths, ",")
}

// bothSites returns two mounts at each site to write through, and one more at each to read through.
func (m mounts) bothSites() (on, from string) {
	return strings.Join([]string{m.mount(near, 1), m.mount(near, 2), m.mount(far, 1), m.mount(far, 2)}, ","), m.mount(far, 3) + "," + m.mount(near, 3)
}

func (m mounts) nearSite() (on, from string) { return m.all(near), m.all(far) }

// startBench starts `twinfs-test bench` on some mounts. The function that it returns waits for the output.
func (m mounts) startBench(workload, on, from string, flags ...string) (finish func() []byte) {
	return m.start(append([]string{m.TwinfsTest, "bench", workload, "--json", flag("on", on), flag("from", from)}, flags...)...)
}

// startLoad starts a workload through some mounts. The function that it returns waits for the result.
func (m mounts) startLoad(workload, on, from string, flags ...string) (finish func() loadResult) {
	if m.Given != nil {
		flags = append(slices.Clip(flags), flag("fsync", m.Given.Fsync), flag("settle", m.Given.Settle))
	}
	output := m.startBench(workload, on, from, flags...)
	return func() (r loadResult) {
		m.decode(output(), &r)
		return r
	}
}

func (m mounts) load(workload, on, from string, flags ...string) loadResult {
	return m.startLoad(workload, on, from, flags...)()
}

type loadResult struct{ bench.Result }

func (r loadResult) phase(name string) bench.Phase {
	if i := slices.IndexFunc(r.Phases, func(p bench.Phase) bool { return p.Name == name }); i >= 0 {
		return r.Phases[i]
	}
	return bench.Phase{}
}

// rate returns the files a second of a phase.
func (r loadResult) rate(phase string) float64 { return r.phase(phase).PerSecond }

func (r loadResult) bytes(phase string) float64 {
	p := r.phase(phase)
	return p.MBPerSecond * 1e6 * float64(p.Count) / p.PerSecond
}
