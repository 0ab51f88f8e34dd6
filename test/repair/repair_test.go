package repair

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/provision/ports"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestADeadStoresCopiesAreMadeAgainAndItIsTakenBack(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--set=store_gone_after=4s")
	g.Fill("f", 100)
	victim := g.Busiest(1)
	g.Kill(victim)
	g.Fill("later", 20)
	g.ReadAll(gridtest.South)
	g.WaitForOneCopyAtEachSite(victim)

	g.Start(victim)
	g.WaitHealthy()
	g.WaitForOneCopyAtEachSite()
	g.ReadFromOnly(gridtest.South)
}

func TestAWipedOrRolledBackStoreIsRebuilt(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	g.Fill("old", 60)
	victim := g.Busiest(0)
	g.SaveDisk(victim, "old")
	g.Fill("new", 60)
	for i := range 30 {
		name := fmt.Sprint("old", i)
		g.Must(g.North.Remove(g.Ctx, name))
		delete(g.Files, name)
	}
	wiped := g.Busiest(1)

	g.Rollback(victim, "old") // it loses new copies, and has deleted ones again
	g.Start(victim)
	g.WaitForOneCopyAtEachSite()
	g.Wipe(wiped)
	g.Start(wiped)
	g.WaitForOneCopyAtEachSite()
	g.ReadFromOnly(gridtest.South)
}

func TestADamagedBlockIsServedFromTheOtherCopyAndRepaired(t *testing.T) {
	g := startCopyGrid(t)
	g.Fill("f", 2)
	g.Files["small"] = noise(5000)
	g.Must(g.North.WriteFile(g.Ctx, "small", g.Files["small"], 0o644))
	g.WaitForOneCopyAtEachSite()
	g.Rot(gridtest.South, "small", 100)
	g.Rot(gridtest.South, "f0", 500_000)
	g.Rot(gridtest.South, "f1", 100) // the two copies of f1 must heal each other
	g.Rot(gridtest.North, "f1", 900_000)

	g.ReadAll(gridtest.South)
	g.ReadAll(gridtest.North)
	gridtest.Eventually(t, "sound copies", func() error {
		for name, data := range g.Files {
			if !g.IntactAt(gridtest.North, data) || !g.IntactAt(gridtest.South, data) {
				return fmt.Errorf("%s is still damaged", name)
			}
		}
		return nil
	})
	g.WaitForOneCopyAtEachSite()
	g.ReadFromOnly(gridtest.South)
}

func TestSingleSiteFilesAreCopiedWhenTheSiteReturns(t *testing.T) {
	g := startCopyGrid(t, "--set=store_gone_after=1s")
	g.Fill("untouched", 20)
	g.Fill("changed", 20)
	g.WaitForOneCopyAtEachSite()
	before, err := g.Census()
	g.Must(err)

	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Fill("changed", 20)
	g.Fill("new", 100)
	g.Must(g.AppendTo("untouched0", []byte("a line")))
	if n := g.Status().SingleSiteFiles; n != 121 {
		t.Errorf("%d files are counted as single-site", n)
	}

	g.Start(gridtest.South)
	g.WaitHealthy()
	g.EmptySafetyNet()
	g.WaitForOneCopyAtEachSite()
	after, err := g.Census()
	g.Must(err)
	rewritten := slices.DeleteFunc(before, func(old gridtest.StoredCopy) bool {
		return old.Store.Site == 0 || slices.ContainsFunc(after, func(c gridtest.StoredCopy) bool { return c.Store.Id == old.Store.Id && c.Name.EqualVT(old.Name) })
	})
	if len(rewritten) != 20 {
		t.Errorf("%d of Southmere's copies were replaced, and 20 files had changed", len(rewritten))
	}
	g.ReadFromOnly(gridtest.South)
}

func TestAnAppendToASingleSiteFileTakesItsBaseAlong(t *testing.T) {
	gridtest.Long(t)
	// The link is so slow that repair cannot have reached most files by itself.
	g := startCopyGrid(t, "--mbit=40")
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	for i := range 4 {
		g.Fill(fmt.Sprint("backlog", i), 2)
	}
	g.Fill("base", 1)
	g.Start(gridtest.South)
	g.WaitFor("two-site mode", inMode(status.TwoSite))

	g.Must(g.AppendTo("base0", []byte("one more line")))
	g.Kill(gridtest.North)
	g.WaitFor("a failover", func(r *status.Report) bool { return r.LeaseSite == gridtest.South })
	g.Files = map[string][]byte{"base0": g.Files["base0"]}
	g.ReadAll(gridtest.South)
}

// uploading starts a file and waits until some of it is on stores, uncommitted.
func (g *copyGrid) uploading(c *client.Client, name string, data []byte) *client.File {
	g.T.Helper()
	f, err := c.Create(g.Ctx, name)
	g.Must(err)
	_, err = f.Write(data)
	g.Must(err)
	gridtest.Eventually(g.T, "the upload to start", func() error {
		if !g.IntactAt(gridtest.South, data[:4096]) {
			return errors.New("no store at Southmere has its first bytes")
		}
		return nil
	})
	return f
}

func TestAStoreWipedBeforeTheCommitDoesNotCount(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	g.Files["file"] = noise(8 << 20)
	f := g.uploading(g.North, "file", g.Files["file"])
	for _, store := range []string{"southmere-store1", "southmere-store2"} {
		g.Wipe(store)
		g.Start(store)
	}
	g.Must(f.Close())
	g.ReadFromOnly(gridtest.South)
}

// Any child process that a writer starts closes its copy of the descriptor, and so saves.
func TestACloseVouchesForWhatAnEarlierFlushSaved(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	g.Files["file"] = noise(8 << 20)
	f := g.uploading(g.North, "file", g.Files["file"])
	g.Must(f.Sync())
	victim := g.Busiest(1)
	g.Wipe(victim)
	g.WaitFor("the store to be missed", func(r *status.Report) bool { return gridtest.NodeIn(r, victim).State == status.Down })
	g.Must(f.Close())
	g.ReadFromOnly(gridtest.South)
}

func TestAnOpenFileOutlastsItsReplacementAndThenSpaceComesBack(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Fill("f", 50)
	south := g.Client(gridtest.South)
	open := map[*client.File][]byte{}
	for _, name := range []string{"f0", "f1"} {
		f, err := south.Open(g.Ctx, name)
		g.Must(err)
		open[f] = g.Files[name]
	}
	f, err := g.North.OpenFile(g.Ctx, "f0", os.O_WRONLY|os.O_TRUNC, 0)
	g.Must(err)
	g.Must(f.Close())
	for name := range g.Files {
		if name != "f0" {
			g.Must(g.North.Remove(g.Ctx, name))
		}
	}
	// Once all else is deleted, only the reader's hold can be keeping these two.
	g.Files = map[string][]byte{"f0": g.Files["f0"], "f1": g.Files["f1"]}
	g.WaitForOneCopyAtEachSite()
	for f, want := range open {
		if got, err := io.ReadAll(f); err != nil || !bytes.Equal(got, want) {
			t.Errorf("an open file gave %d bytes of %d: %v", len(got), len(want), err)
		}
		g.Must(f.Close())
	}
	clear(g.Files)
	g.WaitForOneCopyAtEachSite()
	for _, site := range g.Config().Sites {
		g.EachStoreFile(site, func(path string, data []byte) {
			if len(data) >= 1<<20 && strings.Contains(path, "blobs") {
				t.Errorf("%s is still on disk", path)
			}
		})
	}
}

func TestManyAppendsAreMergedIntoFewCopies(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Fill("log", 1)
	for range 200 {
		g.Must(g.AppendTo("log0", noise(100)))
	}
	gridtest.Eventually(t, "compaction", func() error {
		copies, err := g.Census()
		if err == nil && len(copies) > 2*40 {
			return fmt.Errorf("the file is in %d copies", len(copies))
		}
		return err
	})
	g.WaitForOneCopyAtEachSite()
	g.ReadFromOnly(gridtest.South)
}

func TestAStoreIsAddedAndAnotherDrainedAndRemovedOnALiveGrid(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	g.Fill("f", 60)
	old := g.Busiest(1)
	var reserved ports.Set
	defer reserved.Release()
	address, err := reserved.Any()
	g.Must(err)
	metrics, err := reserved.Any()
	g.Must(err)
	remaining := append(slices.DeleteFunc(g.AllStores(), func(name string) bool { return name == old }), "extra")
	g.Run("node", "add", "extra", "--site", gridtest.South, "--address", address, "--metrics", metrics)
	store := g.Command("store", "extra")
	g.Must(store.Start())
	defer store.Wait()
	defer store.Process.Kill()
	gridtest.Eventually(t, "the new store to join", func() error {
		if listing := g.Run("node", "list"); !strings.Contains(listing, address) {
			return errors.New(listing)
		}
		return nil
	})

	if _, err := g.Try("node", "remove", old); err == nil || !strings.Contains(err.Error(), "node drain") {
		t.Errorf("removing a store that has copies: %v", err)
	}
	g.Run("node", "drain", old)
	g.Run("node", "remove", old)
	g.Kill(old)
	g.WaitForKeepers(remaining...)
	g.Fill("later", 20)
	g.WaitForOneCopyAtEachSite()
	g.WaitHealthy()
	g.ReadFromOnly(gridtest.South)
}
