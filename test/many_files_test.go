package test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/testing/bench"
	"github.com/twinfs/twinfs/internal/testing/bulk"
	"github.com/twinfs/twinfs/test/gridtest"
)

var (
	manyFiles  = flag.Int("files", 1_000_000, "how many files BenchmarkManyFiles loads")
	manySteady = flag.Duration("steady", time.Minute, "how long it keeps up the load")
	manyOutage = flag.Duration("outage", 30*time.Second, "how long it overwrites files with a site down")
)

const workloadTime = 8 * time.Second

// A largeGrid is a loaded grid, with a real server's cache.
type largeGrid struct {
	*copyGrid
	names *bulk.Names
	began time.Time
}

// BenchmarkManyFiles prints the figures for the "Many files" part of docs/scale.md.
func BenchmarkManyFiles(b *testing.B) {
	g := &largeGrid{
		copyGrid: startCopyGrid(b, "--rtt=9ms", "--mounts=4", "--set=grace=30s", "--set=store_gone_after=24h", "--set=cache_bytes=3GiB"),
		names:    bulk.NamesOf(*manyFiles), began: time.Now(),
	}
	g.load(*manyFiles, 0)
	size := diskUse(filepath.Join(g.Disk("northgate-meta1"), "database", "state"))
	g.report("loaded %d files: %s, %d bytes a file", *manyFiles, human.Bytes(size), size/int64(*manyFiles))
	for end := time.Now().Add(*manySteady); time.Now().Before(end); {
		g.measureRates()
	}
	g.reportMemory()
	g.measureRestarts()
	g.measureOutage()
	g.measureRebuild()
	g.reportMemory()
}

func (g *largeGrid) report(format string, args ...any) {
	fmt.Printf("%3.0f s: %s\n", time.Since(g.began).Seconds(), fmt.Sprintf(format, args...))
}

func (g *largeGrid) bench(result any, args ...string) {
	g.must(json.Unmarshal([]byte(g.Run(append(append([]string{"bench"}, args...), "--json")...)), result))
}

func (g *largeGrid) measureRates() {
	limit, loaded := fmt.Sprint("--limit=", workloadTime), fmt.Sprint("--loaded=", g.names.Len())
	var flatOut, paced bench.Result
	saves := []string{"--workers=512", "--census", "--size=64KiB", "--files=50000", "--keep", limit}
	g.bench(&flatOut, saves...)
	g.bench(&paced, append(saves, "--rate=10000")...)
	line := fmt.Sprintf("saves %.0f/s; at 10000, %.0f/s p50 %.0f p99 %.0f ms", flatOut.Phases[0].PerSecond,
		paced.Phases[0].PerSecond, paced.Latencies["save"].P50, paced.Latencies["save"].P99)
	for _, load := range [][]string{{"own", "--files=50000"}, {"Zipf", loaded}, {"uniform", loaded, "--uniform"}} {
		var r bench.MetadataResult
		g.bench(&r, append([]string{"meta", "--keep", limit}, load[1:]...)...)
		line += fmt.Sprintf("; %s %.0f/s", load[0], r.PerSecond)
	}
	g.report("%s; compacted %.0f MB, owing %.0f", line,
		g.metric("twinfs_metadb_compacted_bytes_total")/2e6, g.metric("twinfs_metadb_compaction_debt_bytes")/2e6)
}

var memoryLines = regexp.MustCompile(`Vm(?:HWM|RSS):\s*(\d+) kB`)

// reportMemory gives each metadata server's peak and present resident size.
func (g *largeGrid) reportMemory() {
	line := "memory, peak/now in MiB:"
	for _, p := range g.State().Processes {
		if text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.PID)); err == nil && strings.Contains(p.Name, "-meta") {
			var peak, now int
			found := memoryLines.FindAllSubmatch(text, 2)
			fmt.Sscanf(string(found[0][1])+" "+string(found[1][1]), "%d %d", &peak, &now)
			line += fmt.Sprintf(" %d/%d", peak>>10, now>>10)
		}
	}
	g.report("%s; heap at Northgate %.0f each", line, g.metric("go_memstats_heap_alloc_bytes")/2/(1<<20))
}

// overwrite saves over loaded files, chosen uniformly, until stop is called. That
// returns how many, and the longest that one took.
func (g *largeGrid) overwrite(clients, workers int) (stop func() (files int64, longest time.Duration)) {
	running, cancel := context.WithCancel(g.ctx)
	var group errgroup.Group
	var count, slowest atomic.Int64
	for range clients {
		c := g.Client(gridtest.North)
		for range workers {
			group.Go(func() (err error) {
				for err == nil && running.Err() == nil {
					began := time.Now()
					err = c.WriteFile(g.ctx, path.Join(g.names.Path(rand.IntN(g.names.Len()))...), noise(64), 0o644)
					count.Add(1)
					for took, old := int64(time.Since(began)), slowest.Load(); took > old && !slowest.CompareAndSwap(old, took); {
						old = slowest.Load()
					}
				}
				return err
			})
		}
	}
	return func() (int64, time.Duration) {
		cancel()
		g.must(group.Wait())
		return count.Load(), time.Duration(slowest.Load())
	}
}

// bringBack starts servers under live load, and times their return to the membership.
func (g *largeGrid) bringBack(what, target string) (took time.Duration) {
	stop, began := g.overwrite(1, 64), time.Now()
	g.Start(target)
	for !g.Status().Healthy() {
		if time.Since(began) > time.Hour {
			g.t.Fatalf("%s never came back", target)
		}
		time.Sleep(100 * time.Millisecond)
	}
	took = time.Since(began)
	files, longest := stop()
	g.report("%s in %.1f s; meanwhile %.0f saves/s, the longest %d ms", what, took.Seconds(), float64(files)/took.Seconds(), longest.Milliseconds())
	return took
}

func (g *largeGrid) measureRestarts() {
	for range 3 {
		stop, primary := g.overwrite(1, 64), g.Status().Primary
		time.Sleep(time.Second)
		g.Kill(primary)
		g.WaitFor("a new primary", func(r *status.Report) bool { return r.Primary != "" && r.Primary != primary })
		time.Sleep(time.Second)
		_, longest := stop()
		g.bringBack(fmt.Sprintf("failover paused saves for %.2f s; restarted", longest.Seconds()), primary)
	}
}

func (g *largeGrid) measureRebuild() {
	stop := g.overwrite(1, 64)
	time.Sleep(3 * time.Second)
	files, longest := stop()
	g.report("at rest %d saves/s, the longest %d ms", files/3, longest.Milliseconds())
	const victim = "southmere-meta2"
	g.Wipe(victim)
	time.Sleep(3 * time.Second) // until it has been dropped
	g.bringBack("rebuilt an empty server", victim)
}

func (g *largeGrid) measureOutage() {
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	stop := g.overwrite(8, 256)
	for range 3 {
		time.Sleep(*manyOutage / 3)
		g.reportMemory()
	}
	files, _ := stop()
	g.report("overwrote %d files; %d lack a copy", files, g.Status().CatchUp.Files)
	exported := g.metric("twinfs_metadb_export_bytes_total")
	took := g.bringBack("the site caught up", gridtest.South)
	g.report("that is %.0f files/s, with %.0f MB of state to each server",
		float64(files)/took.Seconds(), (g.metric("twinfs_metadb_export_bytes_total")-exported)/2e6)
	for line := range strings.Lines(g.Log("southmere-meta1")) {
		if _, detail, ok := strings.Cut(line, "fetched the state"); ok {
			g.report("fetched%s", strings.TrimRight(detail, "\n"))
		}
	}
}
