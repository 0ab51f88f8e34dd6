package test

// Twelve situations in which other replicated file systems have lost data. The
// table in journal/186-what-left-the-operators-manual.md names further tests for each.

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/fsck"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// rewrite saves a file as a program would, and not in one step as WriteFile does.
func (g *copyGrid) rewrite(c *client.Client, name string, data []byte) error {
	f, err := c.Create(g.ctx, name)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Close())
}

func TestScenario1SimultaneousTruncatingOpensLeaveOneWholeVersion(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	versions := [][]byte{noise(300_000), noise(300_000), noise(300_000), noise(300_000)}
	clients := []*client.Client{g.north, g.Client(gridtest.South)}
	for round := range 10 {
		name := fmt.Sprint("f", round%2)
		var writers errgroup.Group
		for i, data := range versions {
			writers.Go(func() error { return g.rewrite(clients[i%2], name, data) })
		}
		g.must(writers.Wait())
		got, err := clients[round%2].ReadFile(g.ctx, name)
		if err != nil || !slices.ContainsFunc(versions, func(v []byte) bool { return bytes.Equal(v, got) }) {
			t.Fatalf("%d bytes that nobody wrote: %v", len(got), err)
		}
		g.files[name] = got
	}
	g.waitForOneCopyAtEachSite()
	g.wantSound()
	g.readFromOnly(gridtest.South)
}

func TestScenario2AReaderThatRacesTheWriterSeesOnlyWholeVersionsInOrder(t *testing.T) {
	gridtest.Long(t)
	const last = 40
	g := startCopyGrid(t)
	south := g.Client(gridtest.South)
	version := func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, n*10_000) }
	group, ctx := errgroup.WithContext(g.ctx)
	group.Go(func() (err error) {
		for n := 1; n <= last && err == nil; n++ {
			err = g.rewrite(g.north, "f", version(n))
		}
		return err
	})
	group.Go(func() error {
		for seen := 0; seen < last; {
			got, err := south.ReadFile(ctx, "f")
			if n := len(got) / 10_000; n < seen || !bytes.Equal(got, version(n)) || err != nil && !errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%d bytes after version %d: %v", len(got), seen, err)
			}
			seen = len(got) / 10_000
		}
		return nil
	})
	g.must(group.Wait())
	g.wantSound()
}

func TestScenario3TheMetadataServerIsLostAtEachStepOfASave(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.save("log", noise(100))
	for faultBefore := range 5 {
		var f *client.File
		record := noise(600_000)
		write := func(p []byte) error {
			_, err := f.Write(p)
			return err
		}
		var primary string
		for i, step := range []func() error{
			func() (err error) { f, err = g.north.OpenFile(g.ctx, "log", os.O_WRONLY|os.O_APPEND, 0); return err },
			func() error { return write(record[:300_000]) },
			func() error { return f.Sync() },
			func() error { return write(record[300_000:]) },
			func() error { return f.Close() },
		} {
			if i == faultBefore {
				// A paused server takes the request in, and acts on it after the retry.
				primary = g.Status().Primary
				g.Pause(primary)
			}
			g.must(step())
		}
		g.Resume(primary)
		g.WaitHealthy()
		g.files["log"] = append(g.files["log"], record...)
		g.readAll(gridtest.South)
	}
	g.wantSound()
}

func TestScenario4WritersThatAreOpenAcrossAFailoverKeepAllThatTheySynced(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	const part = 300_000
	data := noise(4 * part)
	g.files["f"] = data
	var writers []*client.File
	for _, site := range []string{gridtest.North, gridtest.South} {
		f, err := g.Client(site).OpenFile(g.ctx, "f", os.O_WRONLY|os.O_CREATE, 0o644)
		g.must(err)
		at := 2 * part * len(writers)
		_, synced := f.WriteAt(data[at:][:part], int64(at))
		g.must(errors.Join(synced, f.Sync()))
		_, err = f.WriteAt(data[at+part:][:part], int64(at+part))
		g.must(err)
		writers = append(writers, f)
	}
	g.Wipe(gridtest.North)
	g.must(errors.Join(writers[0].Close(), writers[1].Close()))
	g.readAll(gridtest.South)
	g.Start(gridtest.North)
	g.wantSound()
	g.readFromOnly(gridtest.North)
}

func TestScenario5ARewriteOfTheSameSizeAndTimeReachesEveryCopy(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	south := g.Client(gridtest.South)
	g.save("f", noise(4096))
	first, err := south.Stat(g.ctx, "f")
	g.must(err)
	for round := range 40 {
		g.files["f"] = noise(4096)
		if round < 20 {
			g.must(g.north.Put(g.ctx, "f", bytes.NewReader(g.files["f"]), client.PutOptions{ModTime: first.ModTime()}))
		} else { // the same inode too
			g.save("f", g.files["f"])
			g.must(g.north.Chtimes(g.ctx, "f", time.Time{}, first.ModTime()))
		}
		if got, err := south.ReadFile(g.ctx, "f"); err != nil || !bytes.Equal(got, g.files["f"]) {
			t.Fatalf("Southmere read other bytes: %v", err)
		}
	}
	g.wantSound()
	g.readFromOnly(gridtest.South)
}

func TestScenario6ACopyThatWasInterruptedNeverCounts(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--mbit=40", "--stores=2")
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	data := noise(24 << 20)
	g.save("f", data)
	g.Start(gridtest.South)
	gridtest.Eventually(t, "the copy to start", func() error {
		if !g.intactAt(gridtest.South, data[:4096]) {
			return errors.New("no store at Southmere has its first bytes")
		}
		return nil
	})
	g.Kill("southmere-store1", "southmere-store2")
	if !g.intactAt(gridtest.South, data) {
		g.wantFindings(g.fsck(), map[string]fsck.Kind{"/f": fsck.SingleSite})
	}
	g.Start("southmere-store1", "southmere-store2")
	g.waitForOneCopyAtEachSite()
	g.wantSound()
	g.readFromOnly(gridtest.South)
}

func TestScenario7TrimmingDrainingAndCopyingTogetherKeepTheNeededCopy(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--mbit=100")
	g.fill("both", 100)
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.fill("single", 300) // each has a copy too many once Southmere has one
	g.Start(gridtest.South)
	for _, store := range []string{"northgate-store1", "northgate-store2", "southmere-store1"} {
		g.Run("node", "drain", "--wait=false", store)
	}
	gridtest.Eventually(t, "all to be done", func() error {
		g.fill("single", 20)
		if r := g.fsck(); r.Damaged {
			t.Fatalf("meanwhile: %+v", r.Findings)
		} else if len(r.Findings) > 0 {
			return fmt.Errorf("%v", r.Counts)
		}
		return nil
	})
	g.Run("node", "drain", "northgate-store1")
	g.Run("node", "drain", "northgate-store2")
	g.emptySafetyNet()
	g.waitForOneCopyAtEachSite()
	g.Kill("northgate-store1", "northgate-store2")
	g.readFromOnly(gridtest.North)
}

func (g *copyGrid) storesAt(site string) (names []string) {
	for _, store := range g.Config().Stores() {
		if store.Site == site {
			names = append(names, store.Name)
		}
	}
	return names
}

func TestScenario8AFileWhoseHoldersAreAllDownGivesAnErrorAndNotNothing(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.fill("f", 3)
	g.waitForOneCopyAtEachSite()
	stores := slices.Concat(g.storesAt(gridtest.North), g.storesAt(gridtest.South))
	g.Kill(stores...)
	for name := range g.files {
		if got, err := g.Client(gridtest.South).ReadFile(g.ctx, name); !errors.Is(err, syscall.EIO) {
			t.Errorf("%s gave %d bytes and %v", name, len(got), err)
		}
	}
	g.Start(stores...)
	g.wantSound()
	g.readAll(gridtest.South)
}

func TestScenario8AFullStoreIsPassedOverAndAFullSiteRefusesUntilFilesAreDeleted(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"large files": 1 << 20, "small files": 20_000} {
		t.Run(name, func(t *testing.T) {
			gridtest.Long(t)
			g := startCopyGrid(t, "--stores=2")
			for store, capacity := range map[string]string{"southmere-store1": "1", "southmere-store2": "24MiB"} {
				g.must(os.WriteFile(filepath.Join(g.Disk(store), "capacity"), []byte(capacity), 0o644))
			}
			g.WaitFor("the small disks", func(r *status.Report) bool {
				return !slices.ContainsFunc(r.Nodes, func(n status.Node) bool { return n.Site == gridtest.South && n.Capacity > 24<<20 })
			})
			var err error
			for err == nil && len(g.files)*size < 100<<20 {
				name, data := fmt.Sprint("f", len(g.files)), noise(size)
				if err = g.north.WriteFile(g.ctx, name, data, 0o644); err == nil {
					g.files[name] = data
				}
			}
			if !errors.Is(err, syscall.ENOSPC) || len(g.files)*size < 8<<20 {
				t.Fatalf("after %d files: %v", len(g.files), err)
			}
			if err := g.rewrite(g.north, "f0", noise(4<<20)); !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("overwriting gave %v", err)
			}
			if r := g.Status(); r.Mode != status.TwoSite || r.SingleSiteFiles > 0 {
				t.Errorf("the grid is %s, with %d single-site files", r.Mode, r.SingleSiteFiles)
			}
			g.wantSound()
			g.readAll(gridtest.South) // f0 too is as it was

			var doomed []string
			for i := range len(g.files) / 2 {
				doomed = append(doomed, fmt.Sprint("f", 2*i))
				delete(g.files, doomed[i])
			}
			g.atOnce(doomed, func(name string) error { return g.north.Remove(g.ctx, name) })
			g.files["again"] = noise(2 << 20)
			gridtest.Eventually(t, "room", func() error { return g.north.WriteFile(g.ctx, "again", g.files["again"], 0o644) })
			g.waitForOneCopyAtEachSite()
			g.readFromOnly(gridtest.South)
		})
	}
}

func TestScenario9ARottenSourceDoesNotSpreadOrHoldUpRepair(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.fill("f", 20)
	rotten := g.files["f0"]
	g.rot(gridtest.North, "f0", 500_000) // both of its copies
	g.Start(gridtest.South)
	g.WaitFor("repair of all the others", func(r *status.Report) bool { return r.Mode == status.TwoSite && r.SingleSiteFiles == 1 })

	if _, err := g.north.ReadFile(g.ctx, "f0"); !errors.Is(err, syscall.EIO) {
		t.Errorf("reading gave %v", err)
	}
	if err := g.appendTo("f0", []byte("more")); !errors.Is(err, syscall.EIO) {
		t.Errorf("appending gave %v", err)
	}
	g.wantFindings(g.fsck("--verify"), map[string]fsck.Kind{"/f0": fsck.Lost})
	copies, err := g.census()
	g.must(err)
	if n := len(slices.DeleteFunc(copies, func(c storedCopy) bool { return c.store.Site == 0 || c.Size != uint64(len(rotten)) })); n != 1 {
		t.Errorf("Southmere has %d large copies, and should have only f1's", n)
	}
	g.must(g.appendTo("f1", []byte("more")))
	g.save("f0", noise(100))
	g.wantSound()
	g.readFromOnly(gridtest.South)
}

func TestScenario10RestartsAsTheJournalWrapsApplyEachRecordOnce(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--set=journal_bytes=64KiB")
	g.save("log", nil)
	for round, server := range g.Config().Metas() {
		g.Kill(server.Name)
		g.fill(fmt.Sprint("round", round, "-"), 400)
		g.must(g.appendTo("log", []byte(server.Name)))
		g.Start(server.Name)
		g.wantSound()
	}
	g.Crash()
	g.Up()
	g.wantSound()
	g.readAll(gridtest.South)
}

func TestScenario11AStalledFollowerAndARevivedPrimaryLowerNoPromise(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	stop := g.churn(gridtest.North)
	for _, server := range []string{"southmere-meta1", "northgate-meta1"} {
		g.Pause(server)
		g.fill(server, 20)
		if r := g.Status(); r.Mode != status.TwoSite || r.SingleSiteFiles > 0 || r.Primary == server {
			t.Errorf("without %s the grid is %s under %s, with %d single-site files", server, r.Mode, r.Primary, r.SingleSiteFiles)
		}
		g.Resume(server)
		g.wantSound()
	}
	stop()
	// Only the other site's own disks can show that nothing was lowered.
	g.Wipe(gridtest.North)
	g.readAll(gridtest.South)
}

func TestScenario12FilesThatMoveDuringRepairAndAFailoverKeepTheirNamesAndQuotas(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--mbit=20")
	g.must(errors.Join(g.north.Mkdir(g.ctx, "from", 0o755), g.north.Mkdir(g.ctx, "to", 0o755)))
	g.Run("quota", "set", "project", "/from")
	g.Run("quota", "set", "project", "/to")
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.fill("from/f", 200)
	g.Start(gridtest.South)
	g.WaitFor("two-site mode", inMode(status.TwoSite))

	moved := map[string][]byte{}
	var movedBytes int64
	for name, data := range g.files {
		if len(moved) == 20 {
			g.Kill("northgate-meta1")
		}
		to := strings.Replace(name, "from", "to", 1)
		g.must(errors.Join(g.north.Rename(g.ctx, name, name), g.north.Rename(g.ctx, name, to)))
		moved[to], movedBytes = data, movedBytes+int64(len(data))
		from, into := projectAt(t, g.north, "from"), projectAt(t, g.north, "to")
		if into.Bytes != movedBytes || into.Files != int64(1+len(moved)) || from.Files+into.Files != int64(2+len(g.files)) {
			t.Fatalf("with %d bytes moved in %d files, the projects are %+v and %+v", movedBytes, len(moved), from, into)
		}
	}
	g.files = moved
	g.must(errors.Join(g.north.Rename(g.ctx, "to", "to"), g.north.Remove(g.ctx, "from")))
	g.Start("northgate-meta1")
	g.waitForOneCopyAtEachSite()
	g.wantSound() // which counts every directory, total and quota again
	g.readFromOnly(gridtest.South)
}
