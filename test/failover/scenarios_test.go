package failover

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
func rewrite(g *gridtest.CopyGrid, c *client.Client, name string, data []byte) error {
	f, err := c.Create(g.Ctx, name)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Close())
}

func TestScenario1SimultaneousTruncatingOpensLeaveOneWholeVersion(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t)
	versions := [][]byte{noise(300_000), noise(300_000), noise(300_000), noise(300_000)}
	clients := []*client.Client{g.North, g.Client(gridtest.South)}
	for round := range 10 {
		name := fmt.Sprint("f", round%2)
		var writers errgroup.Group
		for i, data := range versions {
			writers.Go(func() error { return rewrite(g, clients[i%2], name, data) })
		}
		g.Must(writers.Wait())
		got, err := clients[round%2].ReadFile(g.Ctx, name)
		if err != nil || !slices.ContainsFunc(versions, func(v []byte) bool { return bytes.Equal(v, got) }) {
			t.Fatalf("%d bytes that nobody wrote: %v", len(got), err)
		}
		g.Files[name] = got
	}
	g.WaitForOneCopyAtEachSite()
	g.WantSound()
	g.ReadFromOnly(gridtest.South)
}

func TestScenario2AReaderThatRacesTheWriterSeesOnlyWholeVersionsInOrder(t *testing.T) {
	gridtest.Long(t)
	const last = 40
	g := gridtest.StartCopyGrid(t)
	south := g.Client(gridtest.South)
	version := func(n int) []byte { return bytes.Repeat([]byte{byte(n)}, n*10_000) }
	group, ctx := errgroup.WithContext(g.Ctx)
	group.Go(func() (err error) {
		for n := 1; n <= last && err == nil; n++ {
			err = rewrite(g, g.North, "f", version(n))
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
	g.Must(group.Wait())
	g.WantSound()
}

func TestScenario3TheMetadataServerIsLostAtEachStepOfASave(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t)
	g.Save("log", noise(100))
	for faultBefore := range 5 {
		var f *client.File
		record := noise(600_000)
		write := func(p []byte) error {
			_, err := f.Write(p)
			return err
		}
		var primary string
		for i, step := range []func() error{
			func() (err error) { f, err = g.North.OpenFile(g.Ctx, "log", os.O_WRONLY|os.O_APPEND, 0); return err },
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
			g.Must(step())
		}
		g.Resume(primary)
		g.WaitHealthy()
		g.Files["log"] = append(g.Files["log"], record...)
		g.ReadAll(gridtest.South)
	}
	g.WantSound()
}

func TestScenario4WritersThatAreOpenAcrossAFailoverKeepAllThatTheySynced(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t)
	const part = 300_000
	data := noise(4 * part)
	g.Files["f"] = data
	var writers []*client.File
	for _, site := range []string{gridtest.North, gridtest.South} {
		f, err := g.Client(site).OpenFile(g.Ctx, "f", os.O_WRONLY|os.O_CREATE, 0o644)
		g.Must(err)
		at := 2 * part * len(writers)
		_, synced := f.WriteAt(data[at:][:part], int64(at))
		g.Must(errors.Join(synced, f.Sync()))
		_, err = f.WriteAt(data[at+part:][:part], int64(at+part))
		g.Must(err)
		writers = append(writers, f)
	}
	g.Wipe(gridtest.North)
	g.Must(errors.Join(writers[0].Close(), writers[1].Close()))
	g.ReadAll(gridtest.South)
	g.Start(gridtest.North)
	g.WantSound()
	g.ReadFromOnly(gridtest.North)
}

func TestScenario5ARewriteOfTheSameSizeAndTimeReachesEveryCopy(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t)
	south := g.Client(gridtest.South)
	g.Save("f", noise(4096))
	first, err := south.Stat(g.Ctx, "f")
	g.Must(err)
	for round := range 40 {
		g.Files["f"] = noise(4096)
		if round < 20 {
			g.Must(g.North.Put(g.Ctx, "f", bytes.NewReader(g.Files["f"]), client.PutOptions{ModTime: first.ModTime()}))
		} else { // the same inode too
			g.Save("f", g.Files["f"])
			g.Must(g.North.Chtimes(g.Ctx, "f", time.Time{}, first.ModTime()))
		}
		if got, err := south.ReadFile(g.Ctx, "f"); err != nil || !bytes.Equal(got, g.Files["f"]) {
			t.Fatalf("Southmere read other bytes: %v", err)
		}
	}
	g.WantSound()
	g.ReadFromOnly(gridtest.South)
}

func TestScenario6ACopyThatWasInterruptedNeverCounts(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--mbit=40", "--stores=2")
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	data := noise(24 << 20)
	g.Save("f", data)
	g.Start(gridtest.South)
	gridtest.Eventually(t, "the copy to start", func() error {
		if !g.IntactAt(gridtest.South, data[:4096]) {
			return errors.New("no store at Southmere has its first bytes")
		}
		return nil
	})
	g.Kill("southmere-store1", "southmere-store2")
	if !g.IntactAt(gridtest.South, data) {
		g.WantFindings(g.Fsck(), map[string]fsck.Kind{"/f": fsck.SingleSite})
	}
	g.Start("southmere-store1", "southmere-store2")
	g.WaitForOneCopyAtEachSite()
	g.WantSound()
	g.ReadFromOnly(gridtest.South)
}

func TestScenario7TrimmingDrainingAndCopyingTogetherKeepTheNeededCopy(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--mbit=100")
	g.Fill("both", 100)
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Fill("single", 300) // each has a copy too many once Southmere has one
	g.Start(gridtest.South)
	for _, store := range []string{"northgate-store1", "northgate-store2", "southmere-store1"} {
		g.Run("node", "drain", "--wait=false", store)
	}
	gridtest.Eventually(t, "all to be done", func() error {
		g.Fill("single", 20)
		if r := g.Fsck(); r.Damaged {
			t.Fatalf("meanwhile: %+v", r.Findings)
		} else if len(r.Findings) > 0 {
			return fmt.Errorf("%v", r.Counts)
		}
		return nil
	})
	g.Run("node", "drain", "northgate-store1")
	g.Run("node", "drain", "northgate-store2")
	g.EmptySafetyNet()
	g.WaitForOneCopyAtEachSite()
	g.Kill("northgate-store1", "northgate-store2")
	g.ReadFromOnly(gridtest.North)
}

func TestScenario8AFileWhoseHoldersAreAllDownGivesAnErrorAndNotNothing(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t)
	g.Fill("f", 3)
	g.WaitForOneCopyAtEachSite()
	stores := slices.Concat(g.StoresAt(gridtest.North), g.StoresAt(gridtest.South))
	g.Kill(stores...)
	for name := range g.Files {
		if got, err := g.Client(gridtest.South).ReadFile(g.Ctx, name); !errors.Is(err, syscall.EIO) {
			t.Errorf("%s gave %d bytes and %v", name, len(got), err)
		}
	}
	g.Start(stores...)
	g.WantSound()
	g.ReadAll(gridtest.South)
}

func TestScenario8AFullStoreIsPassedOverAndAFullSiteRefusesUntilFilesAreDeleted(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"large files": 1 << 20, "small files": 20_000} {
		t.Run(name, func(t *testing.T) {
			gridtest.Long(t)
			g := gridtest.StartCopyGrid(t, "--stores=2")
			for store, capacity := range map[string]string{"southmere-store1": "1", "southmere-store2": "24MiB"} {
				g.Must(os.WriteFile(filepath.Join(g.Disk(store), "capacity"), []byte(capacity), 0o644))
			}
			g.WaitFor("the small disks", func(r *status.Report) bool {
				return !slices.ContainsFunc(r.Nodes, func(n status.Node) bool { return n.Site == gridtest.South && n.Capacity > 24<<20 })
			})
			var err error
			for err == nil && len(g.Files)*size < 100<<20 {
				name, data := fmt.Sprint("f", len(g.Files)), noise(size)
				if err = g.North.WriteFile(g.Ctx, name, data, 0o644); err == nil {
					g.Files[name] = data
				}
			}
			if !errors.Is(err, syscall.ENOSPC) || len(g.Files)*size < 8<<20 {
				t.Fatalf("after %d files: %v", len(g.Files), err)
			}
			if err := rewrite(g, g.North, "f0", noise(4<<20)); !errors.Is(err, syscall.ENOSPC) {
				t.Errorf("overwriting gave %v", err)
			}
			if r := g.Status(); r.Mode != status.TwoSite || r.SingleSiteFiles > 0 {
				t.Errorf("the grid is %s, with %d single-site files", r.Mode, r.SingleSiteFiles)
			}
			g.WantSound()
			g.ReadAll(gridtest.South) // f0 too is as it was

			var doomed []string
			for i := range len(g.Files) / 2 {
				doomed = append(doomed, fmt.Sprint("f", 2*i))
				delete(g.Files, doomed[i])
			}
			g.AtOnce(doomed, func(name string) error { return g.North.Remove(g.Ctx, name) })
			g.Files["again"] = noise(2 << 20)
			gridtest.Eventually(t, "room", func() error { return g.North.WriteFile(g.Ctx, "again", g.Files["again"], 0o644) })
			g.WaitForOneCopyAtEachSite()
			g.ReadFromOnly(gridtest.South)
		})
	}
}

func TestScenario9ARottenSourceDoesNotSpreadOrHoldUpRepair(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t)
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Fill("f", 20)
	rotten := g.Files["f0"]
	g.Rot(gridtest.North, "f0", 500_000) // both of its copies
	g.Start(gridtest.South)
	g.WaitFor("repair of all the others", func(r *status.Report) bool { return r.Mode == status.TwoSite && r.SingleSiteFiles == 1 })

	if _, err := g.North.ReadFile(g.Ctx, "f0"); !errors.Is(err, syscall.EIO) {
		t.Errorf("reading gave %v", err)
	}
	if err := g.AppendTo("f0", []byte("more")); !errors.Is(err, syscall.EIO) {
		t.Errorf("appending gave %v", err)
	}
	g.WantFindings(g.Fsck("--verify"), map[string]fsck.Kind{"/f0": fsck.Lost})
	copies, err := g.Census()
	g.Must(err)
	if n := len(slices.DeleteFunc(copies, func(c gridtest.StoredCopy) bool { return c.Store.Site == 0 || c.Size != uint64(len(rotten)) })); n != 1 {
		t.Errorf("Southmere has %d large copies, and should have only f1's", n)
	}
	g.Must(g.AppendTo("f1", []byte("more")))
	g.Save("f0", noise(100))
	g.WantSound()
	g.ReadFromOnly(gridtest.South)
}

func TestScenario10RestartsAsTheJournalWrapsApplyEachRecordOnce(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--set=journal_bytes=64KiB")
	g.Save("log", nil)
	for round, server := range g.Config().Metas() {
		g.Kill(server.Name)
		g.Fill(fmt.Sprint("round", round, "-"), 400)
		g.Must(g.AppendTo("log", []byte(server.Name)))
		g.Start(server.Name)
		g.WantSound()
	}
	g.Crash()
	g.Up()
	g.WantSound()
	g.ReadAll(gridtest.South)
}

func TestScenario11AStalledFollowerAndARevivedPrimaryLowerNoPromise(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t)
	stop := g.Churn(gridtest.North)
	for _, server := range []string{"southmere-meta1", "northgate-meta1"} {
		g.Pause(server)
		g.Fill(server, 20)
		if r := g.Status(); r.Mode != status.TwoSite || r.SingleSiteFiles > 0 || r.Primary == server {
			t.Errorf("without %s the grid is %s under %s, with %d single-site files", server, r.Mode, r.Primary, r.SingleSiteFiles)
		}
		g.Resume(server)
		g.WantSound()
	}
	stop()
	// Only the other site's own disks can show that nothing was lowered.
	g.Wipe(gridtest.North)
	g.ReadAll(gridtest.South)
}

func TestScenario12FilesThatMoveDuringRepairAndAFailoverKeepTheirNamesAndQuotas(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--mbit=20")
	g.Must(errors.Join(g.North.Mkdir(g.Ctx, "from", 0o755), g.North.Mkdir(g.Ctx, "to", 0o755)))
	g.Run("quota", "set", "project", "/from")
	g.Run("quota", "set", "project", "/to")
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Fill("from/f", 200)
	g.Start(gridtest.South)
	g.WaitFor("two-site mode", inMode(status.TwoSite))

	moved := map[string][]byte{}
	var movedBytes int64
	for name, data := range g.Files {
		if len(moved) == 20 {
			g.Kill("northgate-meta1")
		}
		to := strings.Replace(name, "from", "to", 1)
		g.Must(errors.Join(g.North.Rename(g.Ctx, name, name), g.North.Rename(g.Ctx, name, to)))
		moved[to], movedBytes = data, movedBytes+int64(len(data))
		from, into := gridtest.ProjectAt(t, g.North, "from"), gridtest.ProjectAt(t, g.North, "to")
		if into.Bytes != movedBytes || into.Files != int64(1+len(moved)) || from.Files+into.Files != int64(2+len(g.Files)) {
			t.Fatalf("with %d bytes moved in %d files, the projects are %+v and %+v", movedBytes, len(moved), from, into)
		}
	}
	g.Files = moved
	g.Must(errors.Join(g.North.Rename(g.Ctx, "to", "to"), g.North.Remove(g.Ctx, "from")))
	g.Start("northgate-meta1")
	g.WaitForOneCopyAtEachSite()
	g.WantSound() // which counts every directory, total and quota again
	g.ReadFromOnly(gridtest.South)
}
