package repair

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX3042ASyncPutsBackALostFile(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	source, text := t.TempDir(), strings.Repeat(rand.Text(), 20_000)
	succeed(t, os.WriteFile(source+"/results", []byte(text), 0o644))
	g.Run("sync", source, "twinfs:/plain")
	g.Run("sync", source, "twinfs:/thorough")
	stores := append(g.StoresAt(gridtest.North), g.StoresAt(gridtest.South)...)
	g.Wipe(stores...)
	g.Start(stores...)
	g.WaitFor("files with no copy", func(r *status.Report) bool {
		return r.UnreachableFiles == 2 && !strings.Contains(g.Run("stat", "--json", "/plain/results", "/thorough/results"), `"sites"`)
	})
	gridtest.Eventually(t, "the stores to take saves", func() error {
		_, err := g.Try("sync", source, "twinfs:/other")
		return err
	})
	g.Run("sync", source, "twinfs:/plain")
	g.Run("sync", "--checksum", source, "twinfs:/thorough")
	if g.Run("cat", "/plain/results", "/thorough/results") != text+text {
		t.Error("the files are not back")
	}
}

func TestX3043AnOlderConfigurationAsksForNoRemovedStore(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	older, store := filepath.Join(filepath.Dir(g.ConfigPath()), "older.toml"), g.StoresAt(gridtest.North)[1]
	text, err := os.ReadFile(g.ConfigPath())
	succeed(t, err)
	succeed(t, os.WriteFile(older, text, 0o644))
	g.Run("node", "drain", store)
	g.Run("node", "remove", store)
	if said, _ := g.Try("status", "--json", "--config", older); strings.Contains(said, `"`+store+`"`) || !strings.Contains(said, "two-site") {
		t.Errorf("the status is %s", said)
	}
}

func TestX3455ARestoreGoesOnPastAFileThatIsOutOfReach(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Run("mkdir", "/p")
	g.Run("trash", "on", "/p")
	holders := g.storesOf("/p/a", 300_001)
	var later []string // more than one step's worth
	for i := range 200 {
		later = append(later, fmt.Sprint("/p/dir", i))
	}
	g.AtOnce(later, func(name string) error { return g.North.Mkdir(g.Ctx, name, 0o755) })
	g.Run("snapshot", "create", "/p", "s")
	g.AtOnce(append(later, "/p/a"), func(name string) error { return g.North.Remove(g.Ctx, name) })
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Kill(slices.Min(holders)) // northgate's
	g.WaitFor("news of the store", func(r *status.Report) bool { return r.UnreachableFiles > 0 })

	if _, err := g.North.RestoreSnapshot(t.Context(), "/p", "s"); err == nil {
		t.Error("the restore succeeded without a copy")
	}
	g.AtOnce(later, func(name string) error { _, err := g.North.Stat(t.Context(), name); return err })
}
