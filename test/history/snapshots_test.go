package history

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/fsck"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestSnapshotsExpireFreeTheirBytesAndOutliveARestoreFromBackup(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t)
	g.Must(g.North.Mkdir(g.Ctx, "p", 0o755))
	g.Must(g.North.LimitProject(g.Ctx, "p", client.Limits{Files: new(int64(100))}))
	g.Must(g.North.ScheduleSnapshots(g.Ctx, "p", client.SnapshotRule{Every: time.Second, Keep: time.Second}))
	awaitAudit(g, audit.ActsFile, "SCHEDULE")
	awaitAudit(g, audit.DiscardsFile, "delete the expired snapshot")
	g.Must(g.North.ScheduleSnapshots(g.Ctx, "p"))
	for _, name := range []string{"a", "b", "c"} {
		data := noise(1 << 20)
		g.Must(writeInPlace(g.Ctx, g.North, "p/f", data, 0o644))
		g.Must(g.North.CreateSnapshot(g.Ctx, "p", name, time.Hour))
		g.Files["p/.twinfs-snapshots/"+name+"/f"] = data
	}
	g.Must(g.North.Remove(g.Ctx, "p/f"))
	g.Must(g.North.DeleteSnapshot(g.Ctx, "p", "b"))
	delete(g.Files, "p/.twinfs-snapshots/b/f")
	g.EmptySafetyNet()
	g.WaitForOneCopyAtEachSite()

	backup := filepath.Join(t.TempDir(), "backup")
	g.Run("backup", backup)
	voters := []string{"northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2", "witness"}
	g.Kill(voters...)
	g.Wipe(voters...)
	g.Run("restore", backup, "southmere-meta1")
	g.Start(voters...)
	g.WantSound()
	g.ReadAll(gridtest.South)

	g.Rot(gridtest.North, "p/.twinfs-snapshots/a/f", 100)
	g.Rot(gridtest.South, "p/.twinfs-snapshots/a/f", 100)
	g.WantFindings(g.Fsck("--verify"), map[string]fsck.Kind{"/p/f (deleted)": fsck.Lost})
}

// awaitAudit waits until one of the metadata servers' audit logs has some text.
func awaitAudit(g *gridtest.CopyGrid, file, text string) {
	g.T.Helper()
	gridtest.Eventually(g.T, "a line in "+file, func() error {
		for _, server := range g.Config().Metas() {
			if lines, _ := os.ReadFile(filepath.Join(g.Disk(server.Name), file)); strings.Contains(string(lines), text) {
				return nil
			}
		}
		return fmt.Errorf("no line has %q", text)
	})
}

func TestX2275ATreeIsRestoredFromASnapshotWhileASiteIsDown(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t)
	g.Must(g.North.Mkdir(g.Ctx, "p", 0o755))
	g.Must(g.North.LimitProject(g.Ctx, "p", client.Limits{}))
	const files = 7 // more than one change may wait for
	for i := range files {
		name := fmt.Sprint("p/", i)
		g.Files[name] = noise(1 << 20)
		g.Must(writeInPlace(g.Ctx, g.North, name, g.Files[name], 0o644))
	}
	g.Must(g.North.CreateSnapshot(g.Ctx, "p", "s", 0))
	for name := range g.Files {
		g.Must(writeInPlace(g.Ctx, g.North, name, noise(1<<20), 0o644))
	}
	g.Kill(gridtest.South)
	g.WaitFor("one site to go on alone", inMode(status.SingleSite))
	if done, err := g.North.RestoreSnapshot(g.Ctx, "p", "s"); err != nil || done.Changed != files {
		t.Fatalf("the restore says %v: %v", done, err)
	}
	g.ReadAll(gridtest.North)
}
