package recovery

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// No user changes anything after the backup, and no store is lost.
func TestT10AFileThatNobodyTouchedSinceTheBackupIsRestored(t *testing.T) {
	gridtest.Long(t)
	restoreAfterCompaction(t, func(g *copyGrid, file string) { g.Run("backup", file) })
}

// Nothing can be noted while there is no primary, so the next one would compact files that the backup lists.
func TestX108ABackupThatSucceedsRestoresEveryUntouchedFile(t *testing.T) {
	gridtest.Long(t)
	restoreAfterCompaction(t, func(g *copyGrid, file string) {
		g.Kill("witness", "northgate-meta2")
		g.WaitFor("the primary to step down", inMode(status.ReadOnly))
		_, err := g.Try("backup", "--from", "northgate-meta1", file)
		g.Run("backup", "--unguarded", "--from", "northgate-meta1", file+".unguarded")
		g.Start("witness", "northgate-meta2")
		if err != nil {
			g.WaitFor("single-site mode", inMode(status.SingleSite))
			g.Run("backup", "--from", "northgate-meta1", file)
		}
	})
}

// The primary may have compacted files since that server's state.
func TestX108ABackupFromAServerThatIsBehindIsRefused(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	g.Cut(gridtest.North, gridtest.South)
	r := g.WaitFor("single-site mode", inMode(status.SingleSite))
	behind := map[string]string{gridtest.North: gridtest.South, gridtest.South: gridtest.North}[r.LeaseSite]
	file := filepath.Join(t.TempDir(), "backup")
	wantRefusal(t, g.Grid, "--unguarded", "--site", behind, "backup", "--from", behind+"-meta1", file)
	if _, err := os.Stat(file); err == nil {
		t.Error("it left a file")
	}
}

func restoreAfterCompaction(t *testing.T, backUp func(g *copyGrid, file string)) {
	gridtest.Long(t)
	g := startCopyGrid(t)
	g.Fill("plain", 1) // the control
	g.Save("log", nil)
	for range 14 {
		g.Must(g.AppendTo("log", noise(100<<10)))
	}
	g.WaitForOneCopyAtEachSite()
	// Compaction leaves those pieces alone while a site is away, so the backup is sure to come before it.
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	for range 3 {
		g.Must(g.AppendTo("log", noise(100<<10)))
	}
	file := filepath.Join(t.TempDir(), "backup")
	backUp(g, file)
	g.Start(gridtest.South)
	g.WaitHealthy()
	for end := time.Now().Add(30 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		if copies, err := g.Census(); err == nil && len(copies) < 12 {
			break
		}
	}

	voters := []string{"northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2", "witness"}
	g.Kill(voters...)
	g.Wipe(voters[:4]...)
	g.Run("restore", file, "northgate-meta1")
	g.Start(voters...)
	g.WaitFor("two-site mode", func(r *status.Report) bool { return r.Healthy() && r.StoresInSurvey == 0 })
	c := g.Client(gridtest.North)
	for name, want := range g.Files {
		if got, err := c.ReadFile(g.Ctx, name); err != nil || !bytes.Equal(got, want) {
			t.Errorf("%s has %d bytes of %d: %v", name, len(got), len(want), err)
		}
	}
}

// A backup of a restored grid is restored, found wanting, and an older one is taken instead.
func TestT18StoresObeyAGridThatIsRestoredFromAnOlderBackup(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	g.Fill("f", 10)
	g.WaitForOneCopyAtEachSite()
	older, newer := filepath.Join(t.TempDir(), "older"), filepath.Join(t.TempDir(), "newer")
	restore := func(file string) {
		voters := []string{"northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2", "witness"}
		g.Wipe(voters...)
		g.Run("restore", file, "northgate-meta1")
		g.Start(voters...)
		r := g.WaitFor("two-site mode", (*status.Report).Healthy)
		t.Logf("the epoch is %d", r.Epoch)
		g.WaitFor("the stores' inventories to be compared", func(r *status.Report) bool { return r.Healthy() && r.StoresInSurvey == 0 })
	}
	g.Run("backup", older)
	restore(older) // this and the next are the controls
	g.Run("backup", newer)
	restore(newer)
	restore(older)
}

// An earlier restore, by a clock that was a day ahead, would have left the stores with such an epoch.
func TestX363StoresObeyARestoreAfterOneByAFastClock(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	g.Fill("f", 3)
	g.WaitForOneCopyAtEachSite()
	file := filepath.Join(t.TempDir(), "backup")
	g.Run("backup", file)
	voters := []string{"northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2", "witness"}
	g.Wipe(voters...)
	_, dialer, err := transport.NodeDialer(g.Config(), voters[0], config.RoleMeta)
	g.Must(err)
	ahead := uint64(time.Now().Add(24 * time.Hour).UnixMilli())
	for _, store := range g.Config().Stores() {
		conn, err := dialer.Dial(store)
		g.Must(err)
		defer conn.Close()
		gridtest.Eventually(t, "the store to take the epoch", func() error {
			_, err := wire.NewStoreClient(conn).Command(g.Ctx, &wire.StoreCommand{Epoch: ahead})
			return err
		})
	}
	g.Run("restore", file, voters[0])
	g.Start(voters...)
	if r := g.WaitFor("two-site mode", inMode(status.TwoSite)); r.Epoch <= ahead {
		t.Fatalf("the epoch is %d, and the stores have seen %d", r.Epoch, ahead)
	}
	g.WaitFor("the stores' inventories to be compared", func(r *status.Report) bool { return r.Healthy() && r.StoresInSurvey == 0 })
}

func TestX54TwoRestoresOfOneBackupGiveOtherUserNumbers(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	file := filepath.Join(t.TempDir(), "backup")
	g.Run("backup", file)
	voters := []string{"northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2", "witness"}
	given := map[int]bool{}
	for _, users := range []int{30, 1} {
		g.Wipe(voters...)
		g.Run("restore", file, "northgate-meta1")
		g.Start(voters...)
		g.WaitHealthy()
		for i := range users {
			var name string
			var uid int
			_, err := fmt.Sscanf(g.Run("user", "add", fmt.Sprint("user", i)), "added user %s with uid %d", &name, &uid)
			if succeed(t, err); given[uid] {
				t.Errorf("the number %d was given after each restore", uid)
			}
			given[uid] = true
		}
	}
}

// From a site that is cut off, a grid that goes on at the other looks dead.
func TestQ26ARestoredServerStandsAsideForALiveGrid(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	file, lost := filepath.Join(t.TempDir(), "backup"), []string{"northgate-meta1", "northgate-meta2"}
	g.Save("results", []byte("old"))
	g.Run("backup", file)
	g.Save("results", []byte("new"))
	g.Wipe(lost...)
	g.Cut(gridtest.North, gridtest.South)
	g.Cut(gridtest.North, "witness")
	g.Run("restore", file, lost[0])
	g.Heal()
	g.Start(lost...)
	g.WaitHealthy()
	g.ReadAll(gridtest.South)
}

func TestQ26ARestoreWaitsForASilentSiteUnlessItsLossIsNamed(t *testing.T) {
	gridtest.Long(t)
	g := startCopyGrid(t, "--stores=2")
	file, voters := filepath.Join(t.TempDir(), "backup"), []string{"northgate-meta1", "northgate-meta2", "witness"}
	g.Save("results", []byte("old"))
	g.Run("backup", file)
	g.Kill(gridtest.South)
	g.Wipe(voters[:2]...)
	restore := func(flags ...string) {
		g.Kill(voters...)
		g.Run(append([]string{"restore", file, voters[0]}, flags...)...)
		g.Start(voters...)
	}
	restore()
	g.WaitFor("the status to tell of the wait", func(r *status.Report) bool {
		return r.Mode == status.ReadOnly && strings.Contains(fmt.Sprint(r.Why), "once southmere-meta1 and southmere-meta2 can show")
	})
	restore("--lose", gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	wantPhrases(t, g.Run("cat", "/results"), "old")
}

// restoreOlderThenNewer leaves the newer of two backups unused, with a note on the first server.
func restoreOlderThenNewer(t *testing.T) (g *copyGrid, note string, restoreAgain func()) {
	g = startCopyGrid(t, "--stores=2")
	older, newer := filepath.Join(t.TempDir(), "older"), filepath.Join(t.TempDir(), "newer")
	g.Run("backup", older)
	g.Save("results", noise(1<<20))
	g.Run("backup", newer)
	voters := []string{"northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2", "witness"}
	restore := func(file string, emptied int) (note string) {
		g.Kill(voters...)
		g.Wipe(voters[:emptied]...)
		g.Run("restore", file, voters[0])
		g.Start(voters...)
		g.WaitFor("two-site mode", (*status.Report).Healthy)
		return g.Status().UnusedRestores[voters[0]] // only that server knows, and a wait may not have heard it
	}
	restore(older, 4)
	return g, restore(newer, 1), func() { restore(newer, 4) }
}

func TestX3473NothingIsReleasedWhileARestoredBackupIsUnused(t *testing.T) {
	gridtest.Long(t)
	g, note, restoreAgain := restoreOlderThenNewer(t)
	wantRefusal(t, g.Grid, "a restored backup is not in use", "node", "release", gridtest.North)
	succeed(t, os.Remove(note))
	g.WaitFor("the backup to be given up", func(r *status.Report) bool { return r.Healthy() && len(r.UnusedRestores) == 0 })
	restoreAgain()
	g.Run("node", "release", gridtest.North)
	if got, err := g.Client(gridtest.North).ReadFile(g.Ctx, "results"); !bytes.Equal(got, g.Files["results"]) {
		t.Errorf("the newer backup's file has %d bytes: %v", len(got), err)
	}
}

func TestX3616NorWhileTheServerThatKnowsOfItIsDown(t *testing.T) {
	gridtest.Long(t)
	g, _, _ := restoreOlderThenNewer(t)
	g.Kill("northgate-meta1")
	gridtest.Eventually(t, "a primary", func() error { _, err := g.Try("mkdir", "-p", "/after"); return err })
	wantRefusal(t, g.Grid, "northgate-meta1 does not answer", "node", "release", gridtest.North)
	g.Run("node", "release", "--force", gridtest.North)
}
