package repair

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/admin/fsck"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/meta"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestFsckComparesAllServersUnderLoadAndTakesNoChangeForDamage(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Fill("f", 50)
	g.Must(errors.Join(g.North.MkdirAll(g.Ctx, "a/b", 0o755), g.North.Link(g.Ctx, "f3", "a/b/link"), g.North.Symlink(g.Ctx, "f4", "a/symlink")))
	stop := g.Churn(gridtest.South)
	for range 10 {
		g.WantSound()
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
	g.Fill("f", 2)
	g.WaitForOneCopyAtEachSite()
	g.Rot(gridtest.South, "f0", 100)
	g.Rot(gridtest.South, "f1", 100)
	g.Rot(gridtest.North, "f1", 100)
	g.WantFindings(g.Fsck(), nil)
	g.WantFindings(g.Fsck("--verify"), map[string]fsck.Kind{"/f0": fsck.BadCopy, "/f1": fsck.Lost})
	g.Must(g.North.Remove(g.Ctx, "f1"))
	delete(g.Files, "f1")
	g.WaitForOneCopyAtEachSite()
	g.WantSound()

	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Fill("new", 1)
	r := g.Fsck()
	g.WantFindings(r, map[string]fsck.Kind{"/f0": fsck.Short, "/new0": fsck.SingleSite})
	if r.Damaged || r.Complete || len(r.Compared) != 2 {
		t.Errorf("with a site down: %+v", r)
	}

	// One metadata server is all that is left.
	g.Kill("witness", "northgate-meta1", "northgate-store1", "northgate-store2", "northgate-store3")
	g.WantFindings(g.Fsck(), map[string]fsck.Kind{"/f0": fsck.Unreachable, "/new0": fsck.Unreachable})
	if r := g.Fsck("--limit=1"); len(r.Findings) != 1 || r.Counts[fsck.Unreachable] != 2 {
		t.Errorf("with a limit: %+v", r)
	}
}

// dropKey takes the first key of a table from a stopped server's database.
func (g *copyGrid) dropKey(server string, table byte) {
	dir := filepath.Join(g.Disk(server), meta.DatabaseDir)
	l, err := metadb.Open(vfs.Default, dir, metadb.Options{})
	g.Must(err)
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
	g.Must(errors.Join(view.Close(), l.Close()))
	g.Must(metadb.Seed(g.Ctx, vfs.Default, dir, head, func() (kv.Changes, bool, error) { return keys, true, nil }))
}

// leaveNoRoomAt returns once a site's stores refuse new copies.
func (g *copyGrid) leaveNoRoomAt(site string) {
	g.T.Helper()
	stores := slices.DeleteFunc(g.Config().Stores(), func(n config.Node) bool { return n.Site != site })
	for _, store := range stores {
		g.Must(os.WriteFile(filepath.Join(g.Disk(store.Name), "capacity"), []byte("1"), 0o644))
	}
	g.WaitFor("full stores at "+site, func(r *status.Report) bool {
		return !slices.ContainsFunc(stores, func(n config.Node) bool { return !gridtest.NodeIn(r, n.Name).Full })
	})
}

func TestFsckFindsTheServerThatDiffersAndTheCopyThatVanished(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Fill("f", 1)
	g.WantSound() // so the server that is to lose the file's name has it
	g.Kill("southmere-meta2")
	g.dropKey("southmere-meta2", 'd')
	g.Start("southmere-meta2")
	g.WaitHealthy()
	output, err := g.Try("fsck")
	wantPhrases(t, fmt.Sprint(output, err), "southmere-meta2 differs from", "3 of 4 share, in table d (0 keys against 1)", "there is damage")

	// A store soon misses a file by itself. With room for a new copy, repair could leave fsck nothing to find.
	g.leaveNoRoomAt(gridtest.North)
	g.EachStoreFile(gridtest.North, func(path string, data []byte) {
		if len(data) >= 1<<20 && filepath.Base(filepath.Dir(filepath.Dir(path))) == "blobs" {
			g.Must(os.Remove(path))
		}
	})
	g.WantFindings(g.Fsck("--verify"), map[string]fsck.Kind{"": fsck.Differs, "/f0": fsck.BadCopy})

	g.Kill(gridtest.North, "southmere-meta1")
	output, _ = g.Try("fsck")
	wantPhrases(t, output, `its name "f0" in directory 1 does not lead to it`, "it has 0 entries with 0 directories, and counts 1")
}
