package test

import (
	"crypto/rand"
	"os"
	"path/filepath"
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
	stores := append(g.storesAt(gridtest.North), g.storesAt(gridtest.South)...)
	g.Wipe(stores...)
	g.Start(stores...)
	g.WaitFor("files with no copy", func(r *status.Report) bool { return r.UnreachableFiles == 2 })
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
	older, store := filepath.Join(filepath.Dir(g.ConfigPath()), "older.toml"), g.storesAt(gridtest.North)[1]
	text, err := os.ReadFile(g.ConfigPath())
	succeed(t, err)
	succeed(t, os.WriteFile(older, text, 0o644))
	g.Run("node", "drain", store)
	g.Run("node", "remove", store)
	if said, _ := g.Try("status", "--json", "--config", older); strings.Contains(said, `"`+store+`"`) || !strings.Contains(said, "two-site") {
		t.Errorf("the status is %s", said)
	}
}
