package repair

import (
	"bufio"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/fsck"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/bulk"
	"github.com/twinfs/twinfs/test/gridtest"
)

// load restarts the grid with a large namespace, and returns some evenly spread paths.
func (g *copyGrid) load(files, paths int) (sample []string) {
	gridtest.Eventually(g.T, "a copy on every store", func() error {
		g.Fill(fmt.Sprintf("seed%x-", noise(2)), 20)
		copies, err := g.Census()
		for _, store := range g.Config().Stores() {
			if !slices.ContainsFunc(copies, func(c gridtest.StoredCopy) bool { return c.Store.Name == store.Name }) {
				return fmt.Errorf("%s has none: %v", store.Name, err)
			}
		}
		return nil
	})
	g.WaitForOneCopyAtEachSite()
	g.Stop()
	g.Must(bulk.Load(g.Ctx, g.Config(), files))
	g.Up()
	g.WaitHealthy()
	names := bulk.NamesOf(files)
	for i := range paths {
		sample = append(sample, path.Join(names.Path(i*(files/paths))...))
	}
	return sample
}

func TestALoadedNamespaceKeepsEveryRule(t *testing.T) {
	gridtest.Long(t)
	const files = 120_000
	g := startCopyGrid(t)
	sample := g.load(files, 10)
	g.Save(sample[9], []byte("real"))
	g.ReadAll(gridtest.South)
	if r := g.Fsck("--limit=1"); len(r.Counts) != 1 || r.Counts[fsck.Lost] != files-1 {
		t.Errorf("fsck should miss only the contents: %+v", r)
	}
}

func TestASiteCatchesUpWithAnOutageMadeInBulk(t *testing.T) {
	gridtest.Long(t)
	const loaded, missed = 1000, 110_000
	g := startCopyGrid(t, "--set=journal_bytes=4MiB")
	g.load(loaded, 0)
	g.Stop()
	g.Must(bulk.Outage(g.Ctx, g.Config(), missed, gridtest.South))
	g.Up()
	// The backlog stays, since there are no contents to copy.
	g.WaitFor("every server to be in sync", func(r *status.Report) bool { return r.Healthy() && r.SingleSiteFiles == missed })
	if r := g.Fsck("--limit=1"); r.Counts[fsck.Differs]+r.Counts[fsck.Inconsistent] != 0 || r.Counts[fsck.Lost] != loaded+missed {
		t.Errorf("fsck should miss only the contents: %+v", r)
	}
}

// metric sums a counter over Northgate's metadata servers.
func (g *copyGrid) metric(name string) (sum float64) {
	for _, p := range g.State().Processes {
		if !strings.HasPrefix(p.Name, gridtest.North+"-meta") {
			continue
		}
		page, err := http.Get(p.Metrics + "/metrics")
		g.Must(err)
		for lines := bufio.NewScanner(page.Body); lines.Scan(); {
			if text, ok := strings.CutPrefix(lines.Text(), name+" "); ok {
				value, err := strconv.ParseFloat(text, 64)
				g.Must(err)
				sum += value
			}
		}
		page.Body.Close()
	}
	return sum
}

// settle waits until the missing copies meet a condition, for as long as they keep changing.
func (g *copyGrid) settle(done func(*wire.Backlog) bool) {
	g.T.Helper()
	for last := (*wire.Backlog)(nil); last == nil || !done(last); time.Sleep(200 * time.Millisecond) {
		gridtest.Eventually(g.T, "repair to get on", func() error {
			reply, err := g.Router.Do(g.Ctx, &wire.Request{Op: &wire.Request_Upkeep{Upkeep: &wire.Upkeep{
				Op: &wire.Upkeep_SurveyStores{SurveyStores: &wire.SurveyStores{}},
			}}})
			if err != nil {
				return err
			}
			backlog := reply.Upkeep.Backlog
			if backlog.BytesPerSecond, backlog.FilesPerSecond = 0, 0; backlog.EqualVT(last) {
				return fmt.Errorf("it is stuck at %v", backlog)
			}
			last = backlog
			return nil
		})
	}
}

func settled(d *wire.Backlog) bool { return d.Files+d.UntidyBlobs+d.DeadCopies == 0 }

// A catchUpCost runs from the start of the returning site to the end of all repair.
type catchUpCost struct{ keysRead, bytesSent float64 }

func measureCatchUp(b *testing.B, files int, byIndex bool) catchUpCost {
	const changed, size = 100_000, 256 // small contents, so that they hide no metadata
	journal := map[bool]string{false: "1GiB", true: "4MiB"}[byIndex]
	g := startCopyGrid(b, "--rtt=9ms", "--set=store_gone_after=24h", "--set=journal_bytes="+journal)
	began := time.Now()
	names := g.load(files, changed)
	b.Logf("loaded %d files in %v; a server's disk holds %s", files, time.Since(began).Round(time.Second), human.Bytes(diskUse(g.Disk("northgate-meta1"))))

	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	for _, name := range names {
		g.Files[name] = noise(size)
	}
	g.AtOnce(names, func(name string) error { return writeInPlace(g.Ctx, g.North, name, g.Files[name], 0o644) })
	// What Northgate can do alone is no part of catching up.
	g.settle(func(d *wire.Backlog) bool { return d.DeadCopies <= changed && d.InlineFiles == 0 })

	const keysRead, exported = "twinfs_metadb_keys_read_total", "twinfs_metadb_export_bytes_total"
	keys, state, bytes := g.metric(keysRead), g.metric(exported), g.LinkBytes(gridtest.North, gridtest.South)
	began = time.Now()
	g.Start(gridtest.South)
	g.WaitFor("two-site mode", inMode(status.TwoSite))
	rejoined := time.Since(began)
	g.settle(func(d *wire.Backlog) bool { return d.SingleSiteFiles == 0 })
	safe := time.Since(began)
	g.settle(settled)
	cost := catchUpCost{g.metric(keysRead) - keys, float64(g.LinkBytes(gridtest.North, gridtest.South) - bytes)}
	if state = g.metric(exported) - state; (state > 0) != byIndex {
		b.Fatalf("the wrong path was taken: %.0f bytes of state were sent", state)
	}
	b.Logf("two-site after %v, all files at both sites after %v, tidy after %v; %.0f bytes of state were sent",
		rejoined.Round(100*time.Millisecond), safe.Round(100*time.Millisecond), time.Since(began).Round(time.Second), state)
	b.ReportMetric(rejoined.Seconds(), "two-site-s")
	b.ReportMetric(safe.Seconds(), "all-at-both-sites-s")
	b.ReportMetric(cost.keysRead, "keys-read")
	b.ReportMetric(cost.bytesSent, "bytes-sent")
	b.ReportMetric(0, "ns/op")

	g.WaitHealthy()
	g.Wipe(gridtest.North)
	g.ReadAll(gridtest.South)
	return cost
}

// BenchmarkCatchUp fails if catching up costs more in a larger namespace.
func BenchmarkCatchUp(b *testing.B) {
	for _, path := range []string{"journal", "index"} {
		var costs []catchUpCost
		for _, files := range []int{200_000, 10_000_000} {
			b.Run(fmt.Sprint(path, "/", files), func(b *testing.B) { costs = append(costs, measureCatchUp(b, files, path == "index")) })
		}
		apart := func(a, b float64) bool { return max(a, b) > 1.2*min(a, b) }
		if n := len(costs) - 1; n > 0 && (apart(costs[0].keysRead, costs[n].keysRead) || apart(costs[0].bytesSent, costs[n].bytesSent)) {
			b.Errorf("by the %s, the costs differ by over 20%%: %+v", path, costs)
		}
	}
}

// diskUse counts the blocks that a folder's files take.
func diskUse(dir string) (bytes int64) {
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				bytes += info.Sys().(*syscall.Stat_t).Blocks * 512
			}
		}
		return nil
	})
	return bytes
}

// steadyDiskUse returns what each role uses, once that has stood still for a while.
func (g *copyGrid) steadyDiskUse() (used map[string]int64) {
	for before := int64(0); ; time.Sleep(5 * time.Second) {
		used = map[string]int64{}
		for _, node := range g.Config().Nodes {
			used[node.Role] += diskUse(node.Data)
		}
		if used[config.RoleStore]>>20 == before>>20 {
			return used
		}
		before = used[config.RoleStore]
	}
}

// The disk that a node may use whatever it holds, as docs/repair.md states.
const (
	storeOverhead = 16 << 20
	metaOverhead  = 128 << 20
)

// BenchmarkCreateAndDelete fails unless the space of deleted files comes back. The
// survivors of each round are scattered among the others, so no pack dies whole.
func BenchmarkCreateAndDelete(b *testing.B) {
	const rounds, perRound, keepOneIn = 10, 20_000, 5
	g := startCopyGrid(b)
	source := noise(8 << 20)
	var written, live int64
	for round := range rounds {
		var names, doomed []string
		for i := range perRound {
			name, size := fmt.Sprint(round, "-", i), 1+rand.IntN(32<<10)
			if i%1001 == 0 {
				size = 1 + rand.IntN(4<<20)
			}
			g.Files[name], names, written = source[i:][:size], append(names, name), written+int64(size)
			if i%keepOneIn == 0 {
				live += int64(size)
			} else {
				doomed = append(doomed, name)
			}
		}
		g.AtOnce(names, func(name string) error { return g.North.WriteFile(g.Ctx, name, g.Files[name], 0o644) })
		g.AtOnce(doomed, func(name string) error { return g.North.Remove(g.Ctx, name) })
		for _, name := range doomed {
			delete(g.Files, name)
		}
	}
	began := time.Now()
	g.settle(settled)
	used := g.steadyDiskUse()
	if stores := int64(len(g.Config().Stores())); used[config.RoleStore] > 2*live*11/10+stores*storeOverhead || used[config.RoleMeta] > 4*metaOverhead {
		b.Errorf("%d bytes are live, and the nodes use %v", live, used)
	}
	b.Logf("wrote %s and kept %s; %v after the last deletion, the stores use %s and the metadata servers %s", human.Bytes(written),
		human.Bytes(live), time.Since(began).Round(time.Second), human.Bytes(used[config.RoleStore]), human.Bytes(used[config.RoleMeta]))
	b.ReportMetric(float64(used[config.RoleStore])/float64(2*live), "used/live")
	b.ReportMetric(float64(used[config.RoleMeta]>>20), "metadata-MiB")
	b.ReportMetric(0, "ns/op")
	g.ReadAll(gridtest.South)
	g.WantSound()
}
