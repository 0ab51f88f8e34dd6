package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/admin/fsck"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/meta"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// fsck runs the command, and checks that its exit code goes with its report.
func (g *copyGrid) fsck(flags ...string) *fsck.Report {
	g.t.Helper()
	output, err := g.Command(append([]string{"fsck", "--json"}, flags...)...).Output()
	report := &fsck.Report{}
	if bad := json.Unmarshal(output, report); bad != nil || (report.Damaged || report.StoresSkipped > 0) != (err != nil) {
		g.t.Fatalf("fsck: %v, %v\n%s", err, bad, output)
	}
	return report
}

// wantFindings fails unless the report lists just these paths, under these kinds.
func (g *copyGrid) wantFindings(r *fsck.Report, want map[string]fsck.Kind) {
	g.t.Helper()
	got := map[string]fsck.Kind{}
	for _, f := range r.Findings {
		got[f.Path] = f.Kind
	}
	if !maps.Equal(got, want) {
		g.t.Fatalf("fsck found %+v, want %v", r.Findings, want)
	}
}

// wantSound waits for repair, then has fsck read every byte and compare all servers.
func (g *copyGrid) wantSound() {
	g.t.Helper()
	g.WaitHealthy()
	if r := g.fsck("--verify"); len(r.Findings) > 0 || !r.Complete || len(r.Compared) != 4 {
		g.t.Fatalf("fsck: %+v", r)
	}
}

// churn saves, reads, renames and removes files at a site until stop is called,
// and fails the test if any call fails.
func (g *copyGrid) churn(site string) (stop func()) {
	c, dir := g.Client(site), fmt.Sprintf("churn-%x", noise(4))
	g.must(c.Mkdir(g.ctx, dir, 0o755))
	until, cancel := context.WithCancel(g.ctx)
	var writers errgroup.Group
	for w := range 8 {
		writers.Go(func() (err error) {
			for i := 0; err == nil && until.Err() == nil; i++ {
				draft, name, data := fmt.Sprint(dir, "/draft", w), fmt.Sprint(dir, "/", w, "-", i%8), noise(1+i%3*2000)
				if err := errors.Join(c.WriteFile(g.ctx, draft, data, 0o644), c.Rename(g.ctx, draft, name)); err != nil {
					return err
				}
				var got []byte
				if got, err = c.ReadFile(g.ctx, name); err == nil && !slices.Equal(got, data) {
					err = fmt.Errorf("%s has the wrong bytes", name)
				}
			}
			return err
		})
	}
	g.t.Cleanup(func() { writers.Wait() })
	return func() {
		g.t.Helper()
		cancel()
		g.must(writers.Wait())
		g.must(c.RemoveAll(g.ctx, dir))
	}
}

func TestFsckComparesAllServersUnderLoadAndTakesNoChangeForDamage(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.fill("f", 50)
	g.must(errors.Join(g.north.MkdirAll(g.ctx, "a/b", 0o755), g.north.Link(g.ctx, "f3", "a/b/link"), g.north.Symlink(g.ctx, "f4", "a/symlink")))
	stop := g.churn(gridtest.South)
	for range 10 {
		g.wantSound()
	}
	stop()

	g.Run("user", "add", "ada")
	g.Run("credential", "issue", "user/ada")
	for _, command := range [][]string{{"fsck"}, {"salvage"}, {"backup", filepath.Join(t.TempDir(), "b")}} {
		output, err := g.Try(append(command, "--credential=ada")...)
		wantPhrases(t, fmt.Sprint(output, err), "only an administrator")
	}
}

func TestFsckListsByPathWhatIsDamagedOrAtRisk(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.fill("f", 2)
	g.waitForOneCopyAtEachSite()
	g.rot(gridtest.South, "f0", 100)
	g.rot(gridtest.South, "f1", 100)
	g.rot(gridtest.North, "f1", 100)
	g.wantFindings(g.fsck(), nil)
	g.wantFindings(g.fsck("--verify"), map[string]fsck.Kind{"/f0": fsck.BadCopy, "/f1": fsck.Lost})
	g.must(g.north.Remove(g.ctx, "f1"))
	delete(g.files, "f1")
	g.waitForOneCopyAtEachSite()
	g.wantSound()

	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.fill("new", 1)
	r := g.fsck()
	g.wantFindings(r, map[string]fsck.Kind{"/f0": fsck.Short, "/new0": fsck.SingleSite})
	if r.Damaged || r.Complete || len(r.Compared) != 2 {
		t.Errorf("with a site down: %+v", r)
	}

	// One metadata server is all that is left.
	g.Kill("witness", "northgate-meta1", "northgate-store1", "northgate-store2", "northgate-store3")
	g.wantFindings(g.fsck(), map[string]fsck.Kind{"/f0": fsck.Unreachable, "/new0": fsck.Unreachable})
	if r := g.fsck("--limit=1"); len(r.Findings) != 1 || r.Counts[fsck.Unreachable] != 2 {
		t.Errorf("with a limit: %+v", r)
	}
}

// dropKey takes the first key of a table from a stopped server's database.
func (g *copyGrid) dropKey(server string, table byte) {
	dir := filepath.Join(g.Disk(server), meta.DatabaseDir)
	l, err := metadb.Open(vfs.Default, dir, metadb.Options{})
	g.must(err)
	var keys kv.Changes
	view, dropped := l.View(metadb.Latest), false
	view.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		if dropped || key[0] != table {
			keys = keys.Append(key, value)
		}
		dropped = dropped || key[0] == table
		return true
	})
	head := &wire.StateHead{Seq: view.Seq(), Epochs: l.Epochs()}
	g.must(errors.Join(view.Close(), l.Close()))
	g.must(metadb.Seed(g.ctx, vfs.Default, dir, head, func() (kv.Changes, bool, error) { return keys, true, nil }))
}

// leaveNoRoomAt returns once a site's stores refuse new copies.
func (g *copyGrid) leaveNoRoomAt(site string) {
	g.t.Helper()
	stores := slices.DeleteFunc(g.Config().Stores(), func(n config.Node) bool { return n.Site != site })
	for _, store := range stores {
		g.must(os.WriteFile(filepath.Join(g.Disk(store.Name), "capacity"), []byte("1"), 0o644))
	}
	g.WaitFor("full stores at "+site, func(r *status.Report) bool {
		return !slices.ContainsFunc(stores, func(n config.Node) bool { return !nodeIn(r, n.Name).Full })
	})
}

func TestFsckFindsTheServerThatDiffersAndTheCopyThatVanished(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.fill("f", 1)
	g.wantSound() // so the server that is to lose the file's name has it
	g.Kill("southmere-meta2")
	g.dropKey("southmere-meta2", 'd')
	g.Start("southmere-meta2")
	g.WaitHealthy()
	output, err := g.Try("fsck")
	wantPhrases(t, fmt.Sprint(output, err), "southmere-meta2 differs from", "3 of 4 share, in table d (0 keys against 1)", "there is damage")

	// A store soon misses a file by itself. With room for a new copy, repair could leave fsck nothing to find.
	g.leaveNoRoomAt(gridtest.North)
	g.eachStoreFile(gridtest.North, func(path string, data []byte) {
		if len(data) >= 1<<20 && filepath.Base(filepath.Dir(filepath.Dir(path))) == "blobs" {
			g.must(os.Remove(path))
		}
	})
	g.wantFindings(g.fsck("--verify"), map[string]fsck.Kind{"": fsck.Differs, "/f0": fsck.BadCopy})

	g.Kill(gridtest.North, "southmere-meta1")
	output, _ = g.Try("fsck")
	wantPhrases(t, output, `its name "f0" in directory 1 does not lead to it`, "it has 0 entries with 0 directories, and counts 1")
}
