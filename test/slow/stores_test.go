package slow

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// keepSaving saves files that need the stores, and reads each back at the other site, until it is stopped or the test ends.
func keepSaving(t *testing.T, g *gridtest.Grid) (stop func()) {
	t.Helper()
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for writer := range 8 {
		writers.Go(func() {
			data := make([]byte, 100<<10)
			for n := 0; ctx.Err() == nil; n++ {
				name := fmt.Sprint(writer, "-", n%20)
				rand.Read(data)
				if err := os.WriteFile(filepath.Join(g.Mount("northgate"), name), data, 0o600); err != nil {
					t.Error(err)
					return
				}
				if got, err := os.ReadFile(filepath.Join(g.Mount("southmere"), name)); !bytes.Equal(got, data) {
					t.Errorf("%s has wrong bytes, or %v", name, err)
					return
				}
			}
		})
	}
	t.Cleanup(func() { stop(); writers.Wait() })
	return stop
}

func TestTheStatusNamesASlowStoreUntilItKeepsUp(t *testing.T) {
	gridtest.NeedFUSE(t)
	gridtest.Long(t)
	t.Parallel()
	const store = "southmere-store2"
	for _, slowness := range []string{"--disk-sync=400ms", "--path-rtt=600ms"} {
		t.Run(slowness, func(t *testing.T) {
			t.Parallel()
			g := gridtest.Start(t)
			stopSaving := keepSaving(t, g)
			named := func(r *status.Report) bool {
				return slices.ContainsFunc(r.Nodes, func(n status.Node) bool { return n.Name == store && n.Slow })
			}
			g.Run("lab", "slow", store, slowness)
			r := g.WaitFor("word of the slow store", named)
			if !strings.Contains(strings.Join(r.ToDo, " "), store) || r.Mode != status.TwoSite {
				t.Errorf("the grid is %s, and the status advises %q", r.Mode, r.ToDo)
			}
			g.Run("lab", "slow", store)
			// A marked store gets a request only by chance, and on busy processors any may be slow. With none at all, the mark lapses.
			defer time.AfterFunc(10*time.Second, stopSaving).Stop()
			g.WaitFor("the store to be cleared", func(r *status.Report) bool { return r.Primary != "" && !named(r) })
		})
	}
}

func TestTheCopiesThatLoseToARepeatAreDeleted(t *testing.T) {
	gridtest.Long(t)
	const size = 100 << 10
	g := gridtest.StartCopyGrid(t)
	save := func() {
		for range 8 {
			g.Save(fmt.Sprint(len(g.Files)), noise(size))
		}
	}
	stores := g.AllStores()
	gridtest.Eventually(t, "copies that no save has", func() error {
		save()
		slow := stores[len(g.Files)/16%len(stores)]
		g.Run("lab", "slow", slow, "--disk-sync=500ms")
		save()
		g.Run("lab", "slow", slow)
		copies, err := g.Census()
		if err == nil && len(copies) <= 2*len(g.Files) {
			return fmt.Errorf("%d files have %d copies", len(g.Files), len(copies))
		}
		return err
	})
	g.WaitForOneCopyAtEachSite()
	g.ReadAll(gridtest.South)
	g.WantSound()
}
