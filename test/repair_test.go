package test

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
	g.fill("f", 100)
	victim := g.busiest(1)
	g.Kill(victim)
	g.fill("later", 20)
	g.readAll(gridtest.South)
	g.waitForOneCopyAtEachSite(victim)

	g.Start(victim)
	g.WaitHealthy()
	g.waitForOneCopyAtEachSite()
	g.readFromOnly(gridtest.South)
}

func TestAWipedOrRolledBackStoreIsRebuilt(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	g.fill("old", 60)
	victim := g.busiest(0)
	g.SaveDisk(victim, "old")
	g.fill("new", 60)
	for i := range 30 {
		name := fmt.Sprint("old", i)
		g.must(g.north.Remove(g.ctx, name))
		delete(g.files, name)
	}
	wiped := g.busiest(1)

	g.Rollback(victim, "old") // it loses new copies, and has deleted ones again
	g.Start(victim)
	g.waitForOneCopyAtEachSite()
	g.Wipe(wiped)
	g.Start(wiped)
	g.waitForOneCopyAtEachSite()
	g.readFromOnly(gridtest.South)
}

func TestADamagedBlockIsServedFromTheOtherCopyAndRepaired(t *testing.T) {
	g := startCopyGrid(t)
	g.fill("f", 2)
	g.files["small"] = noise(5000)
	g.must(g.north.WriteFile(g.ctx, "small", g.files["small"], 0o644))
	g.waitForOneCopyAtEachSite()
	g.rot(gridtest.South, "small", 100)
	g.rot(gridtest.South, "f0", 500_000)
	g.rot(gridtest.South, "f1", 100) // the two copies of f1 must heal each other
	g.rot(gridtest.North, "f1", 900_000)

	g.readAll(gridtest.South)
	g.readAll(gridtest.North)
	gridtest.Eventually(t, "sound copies", func() error {
		for name, data := range g.files {
			if !g.intactAt(gridtest.North, data) || !g.intactAt(gridtest.South, data) {
				return fmt.Errorf("%s is still damaged", name)
			}
		}
		return nil
	})
	g.waitForOneCopyAtEachSite()
	g.readFromOnly(gridtest.South)
}

func inMode(mode status.Mode) func(*status.Report) bool {
	return func(r *status.Report) bool { return r.Mode == mode }
}

func TestSingleSiteFilesAreCopiedWhenTheSiteReturns(t *testing.T) {
	g := startCopyGrid(t, "--set=store_gone_after=1s")
	g.fill("untouched", 20)
	g.fill("changed", 20)
	g.waitForOneCopyAtEachSite()
	before, err := g.census()
	g.must(err)

	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.fill("changed", 20)
	g.fill("new", 100)
	g.must(g.appendTo("untouched0", []byte("a line")))
	if n := g.Status().SingleSiteFiles; n != 121 {
		t.Errorf("%d files are counted as single-site", n)
	}

	g.Start(gridtest.South)
	g.WaitHealthy()
	g.emptySafetyNet()
	g.waitForOneCopyAtEachSite()
	after, err := g.census()
	g.must(err)
	rewritten := slices.DeleteFunc(before, func(old storedCopy) bool {
		return old.store.Site == 0 || slices.ContainsFunc(after, func(c storedCopy) bool { return c.store.Id == old.store.Id && c.Name.EqualVT(old.Name) })
	})
	if len(rewritten) != 20 {
		t.Errorf("%d of Southmere's copies were replaced, and 20 files had changed", len(rewritten))
	}
	g.readFromOnly(gridtest.South)
}

func TestAnAppendToASingleSiteFileTakesItsBaseAlong(t *testing.T) {
	gridtest.Long(t)
	// The link is so slow that repair cannot have reached most files by itself.
	g := startCopyGrid(t, "--mbit=40")
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	for i := range 4 {
		g.fill(fmt.Sprint("backlog", i), 2)
	}
	g.fill("base", 1)
	g.Start(gridtest.South)
	g.WaitFor("two-site mode", inMode(status.TwoSite))

	g.must(g.appendTo("base0", []byte("one more line")))
	g.Kill(gridtest.North)
	g.WaitFor("a failover", func(r *status.Report) bool { return r.LeaseSite == gridtest.South })
	g.files = map[string][]byte{"base0": g.files["base0"]}
	g.readAll(gridtest.South)
}

// uploading starts a file and waits until some of it is on stores, uncommitted.
func (g *copyGrid) uploading(c *client.Client, name string, data []byte) *client.File {
	g.t.Helper()
	f, err := c.Create(g.ctx, name)
	g.must(err)
	_, err = f.Write(data)
	g.must(err)
	gridtest.Eventually(g.t, "the upload to start", func() error {
		if !g.intactAt(gridtest.South, data[:4096]) {
			return errors.New("no store at Southmere has its first bytes")
		}
		return nil
	})
	return f
}

func TestAStoreWipedBeforeTheCommitDoesNotCount(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	g.files["file"] = noise(8 << 20)
	f := g.uploading(g.north, "file", g.files["file"])
	for _, store := range []string{"southmere-store1", "southmere-store2"} {
		g.Wipe(store)
		g.Start(store)
	}
	g.must(f.Close())
	g.readFromOnly(gridtest.South)
}

// Any child process that a writer starts closes its copy of the descriptor, and so saves.
func TestACloseVouchesForWhatAnEarlierFlushSaved(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	g.files["file"] = noise(8 << 20)
	f := g.uploading(g.north, "file", g.files["file"])
	g.must(f.Sync())
	victim := g.busiest(1)
	g.Wipe(victim)
	g.WaitFor("the store to be missed", func(r *status.Report) bool { return nodeIn(r, victim).State == status.Down })
	g.must(f.Close())
	g.readFromOnly(gridtest.South)
}

func TestAnOpenFileOutlastsItsReplacementAndThenSpaceComesBack(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.fill("f", 50)
	south := g.Client(gridtest.South)
	open := map[*client.File][]byte{}
	for _, name := range []string{"f0", "f1"} {
		f, err := south.Open(g.ctx, name)
		g.must(err)
		open[f] = g.files[name]
	}
	f, err := g.north.OpenFile(g.ctx, "f0", os.O_WRONLY|os.O_TRUNC, 0)
	g.must(err)
	g.must(f.Close())
	for name := range g.files {
		if name != "f0" {
			g.must(g.north.Remove(g.ctx, name))
		}
	}
	// Once all else is deleted, only the reader's hold can be keeping these two.
	g.files = map[string][]byte{"f0": g.files["f0"], "f1": g.files["f1"]}
	g.waitForOneCopyAtEachSite()
	for f, want := range open {
		if got, err := io.ReadAll(f); err != nil || !bytes.Equal(got, want) {
			t.Errorf("an open file gave %d bytes of %d: %v", len(got), len(want), err)
		}
		g.must(f.Close())
	}
	clear(g.files)
	g.waitForOneCopyAtEachSite()
	for _, site := range g.Config().Sites {
		g.eachStoreFile(site, func(path string, data []byte) {
			if len(data) >= 1<<20 && strings.Contains(path, "blobs") {
				t.Errorf("%s is still on disk", path)
			}
		})
	}
}

func TestManyAppendsAreMergedIntoFewCopies(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.fill("log", 1)
	for range 200 {
		g.must(g.appendTo("log0", noise(100)))
	}
	gridtest.Eventually(t, "compaction", func() error {
		copies, err := g.census()
		if err == nil && len(copies) > 2*40 {
			return fmt.Errorf("the file is in %d copies", len(copies))
		}
		return err
	})
	g.waitForOneCopyAtEachSite()
	g.readFromOnly(gridtest.South)
}

func TestAStoreIsAddedAndAnotherDrainedAndRemovedOnALiveGrid(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	g.fill("f", 60)
	old := g.busiest(1)
	var reserved ports.Set
	defer reserved.Release()
	address, err := reserved.Any()
	g.must(err)
	metrics, err := reserved.Any()
	g.must(err)
	remaining := append(slices.DeleteFunc(g.allStores(), func(name string) bool { return name == old }), "extra")
	g.Run("node", "add", "extra", "--site", gridtest.South, "--address", address, "--metrics", metrics)
	store := g.Command("store", "extra")
	g.must(store.Start())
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
	g.waitForKeepers(remaining...)
	g.fill("later", 20)
	g.waitForOneCopyAtEachSite()
	g.WaitHealthy()
	g.readFromOnly(gridtest.South)
}
