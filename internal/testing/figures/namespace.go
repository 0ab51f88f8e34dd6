package figures

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/testing/bench"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// largeServers are the flags for a grid with a real server's cache, which gives no store up.
var largeServers = []string{"--set=cache_bytes=3GiB", "--set=store_gone_after=24h"}

// loadedGrid makes a stopped grid with a made-up namespace. The caller removes its folder.
func (t *trial) loadedGrid(files int) (stopped grid, loading time.Duration) {
	stopped = grid{mounts{trial: t}, t.tempDir(t.Scratch)}
	t.onGridIn(stopped.dir, func(g grid) { // the loader needs every store to have held a copy
		g.load("save", g.all(near, far), g.all(far, near), "--size=1MiB", "--files=200")
	}, largeServers...)
	return stopped, timed(func() { t.exec(stopped.command(t.TwinfsTest, "load", strconv.Itoa(files))...) })
}

func manyFiles(t *trial) {
	for _, files := range []int{t.scale(t.Namespace / 100), t.scale(t.Namespace)} {
		which := human.Count(files, "file")
		stopped, loading := t.loadedGrid(files)
		t.record(which, "loading, s", loading.Seconds())
		var bytes float64
		state := filepath.Join(stopped.dir, "nodes", near+"-meta1", "database", "state")
		fmt.Sscan(string(t.exec("du", "-sB1", state)), &bytes)
		t.record(which, "bytes a file on disk", bytes/float64(files))
		t.onGridIn(stopped.dir, func(g grid) {
			g.measureRates(which, files)
			g.measureRestarts(which)
		}, largeServers...)
		os.RemoveAll(stopped.dir)
	}
}

// measureRates repeats a round of about a minute, and records the median of each figure.
func (g grid) measureRates(which string, files int) {
	var names []string
	rounds := map[string][]float64{}
	note := func(name string, value float64) {
		names, rounds[name] = including(names, name), append(rounds[name], value)
	}
	for range g.scale(10) {
		on, from := g.nearSite()
		note("saves a second, flat out", g.load("save", on, from, append(small, "--workers=512", "--files=50000", "--limit=8s")...).rate("saved"))
		saves := g.load("save", on, from, g.steady(3000, 8)...).Latencies["save"]
		note("p50 at 3,000 saves a second, ms", saves.P50)
		note("p99 at 3,000 saves a second, ms", saves.P99)

		primary := flag("server", g.primary())
		for _, way := range [][]string{{"Zipf", primary}, {"uniform", primary, "--uniform"}, {"uniform, on all servers", "--uniform"}} {
			var result bench.MetadataResult
			g.bench(&result, append([]string{"meta", "--keep", "--limit=8s", flag("loaded", files)}, way[1:]...)...)
			note("operations a second, "+way[0], result.PerSecond)
			note("p99 of a read, ms, "+way[0], result.ReadP99)
		}
	}
	for _, name := range names {
		g.record(which, name, spreadOf(rounds[name]).median)
	}
	g.record(which, "primary's peak memory, GiB", g.peakMemory(g.primary())/(1<<30))
}

// measureRestarts kills the primary, and later empties a server at the other site.
func (g grid) measureRestarts(which string) {
	for _, result := range g.failover("kill-primary") {
		g.record(which, "longest write when the primary is killed, s", result.Write[0])
	}
	for _, fault := range []struct {
		what   string
		action lab.Action
	}{{"a killed", lab.Kill}, {"an emptied", lab.Wipe}} {
		const victim = far + "-meta2"
		g.awaitHealthy()
		g.do(fault.action, victim)
		g.sleep(3 * time.Second) // until it has been dropped
		took := timed(func() {
			g.do(lab.Start, victim)
			g.awaitHealthy()
		})
		g.record(which, fault.what+" server, from its start until in sync, s", took.Seconds())
	}
}

func longOutage(t *trial) {
	loaded, missed := t.scale(t.Namespace/5*3), t.scale(t.Namespace/5*2)
	g, _ := t.loadedGrid(loaded)
	defer os.RemoveAll(g.dir)
	t.exec(g.command(t.TwinfsTest, "load", strconv.Itoa(missed), flag("away", far))...)
	if t.err != nil {
		return
	}
	// A grid is not ready until both sites are in sync, so the return is watched while it starts.
	watcher := &trial{Rig: t.Rig, ctx: t.ctx}
	var watching sync.WaitGroup
	watching.Go(func() { grid{mounts{trial: watcher}, g.dir}.measureReturn(loaded, missed) })
	t.onGridIn(g.dir, func(grid) { watching.Wait() }, largeServers...)
	watching.Wait()
	t.figures = watcher.figures
	t.check(watcher.err)
}

// measureReturn times the other site's return from the grid's start. The load begins as soon as there is a primary.
func (g grid) measureReturn(loaded, missed int) {
	began := time.Now()
	g.await("the grid to start", func() bool {
		_, err := lab.Control(g.dir).State(g.ctx)
		return err == nil
	})
	g.await("a primary", func() bool { return g.status().Primary != "" })
	limit := max(time.Duration(missed/500_000)*time.Second, 3*time.Second)
	finish := g.start(g.benchCommand("meta", "--json", "--keep", flag("site", near), flag("loaded", loaded), flag("rate", g.scale(15_000)), flag("limit", limit))...)
	g.await("two-site mode", func() bool { return g.status().Mode == status.TwoSite })
	twoSite := time.Since(began)
	g.awaitHealthy()
	inSync := time.Since(began)

	which := human.Count(missed, "file") + " missed"
	g.record(which, "until saves are two-site, s", twoSite.Seconds())
	g.record(which, "until both servers are in sync, s", inSync.Seconds())
	g.record(which, "files a second", float64(missed)/inSync.Seconds())
	g.record(which, "sent over the link, MB", g.crossed()/1e6)
	g.record(which, "primary's peak memory, GiB", g.peakMemory(g.primary())/(1<<30))
	g.record(which, "a returning server's, GiB", g.peakMemory(far+"-meta1")/(1<<30))
	var live bench.MetadataResult
	g.decode(finish(), &live)
	g.record(which, "p99 of changes meanwhile, ms", live.ChangeP99)
}

// goBenchmark returns an experiment that runs one of the source tree's benchmarks, and records what
// that reports. Those are tests too, or look inside a node.
func goBenchmark(pkg, name string, iterations int) func(*trial) {
	return func(t *trial) {
		words := []string{"go", "test", "github.com/twinfs/twinfs/" + pkg, "-run=^$", "-bench=^Benchmark" + name + "$", "-timeout=2h"}
		for _, f := range benchmarkFigures(string(t.exec(append(words, fmt.Sprint("-benchtime=", t.scale(iterations), "x"))...))) {
			t.record(f.Case, f.Name, f.Value)
		}
	}
}

// benchmarkFigures reads lines such as "BenchmarkCatchUp/index-32  1  141.1 MB-sent".
func benchmarkFigures(output string) (figures []Figure) {
	for line := range strings.Lines(output) {
		fields := strings.Fields(line)
		if len(fields) < 4 || !strings.HasPrefix(fields[0], "Benchmark") {
			continue
		}
		which, _, _ := strings.Cut(strings.TrimPrefix(fields[0], "Benchmark"), "-")
		for i := 2; i+1 < len(fields); i += 2 {
			if value, err := strconv.ParseFloat(fields[i], 64); err == nil && fields[i+1] != "ns/op" {
				figures = append(figures, Figure{which, fields[i+1], value})
			}
		}
	}
	return figures
}
