package test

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
	g := startCopyGrid(t)
	g.must(g.north.Mkdir(g.ctx, "p", 0o755))
	g.must(g.north.LimitProject(g.ctx, "p", client.Limits{Files: new(int64(100))}))
	g.must(g.north.ScheduleSnapshots(g.ctx, "p", client.SnapshotRule{Every: time.Second, Keep: time.Second}))
	g.awaitAudit(audit.ActsFile, "SCHEDULE")
	g.awaitAudit(audit.DiscardsFile, "delete the expired snapshot")
	g.must(g.north.ScheduleSnapshots(g.ctx, "p"))
	for _, name := range []string{"a", "b", "c"} {
		data := noise(1 << 20)
		g.must(writeInPlace(g.ctx, g.north, "p/f", data, 0o644))
		g.must(g.north.CreateSnapshot(g.ctx, "p", name, time.Hour))
		g.files["p/.twinfs-snapshots/"+name+"/f"] = data
	}
	g.must(g.north.Remove(g.ctx, "p/f"))
	g.must(g.north.DeleteSnapshot(g.ctx, "p", "b"))
	delete(g.files, "p/.twinfs-snapshots/b/f")
	g.emptySafetyNet()
	g.waitForOneCopyAtEachSite()

	backup := filepath.Join(t.TempDir(), "backup")
	g.Run("backup", backup)
	voters := []string{"northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2", "witness"}
	g.Kill(voters...)
	g.Wipe(voters...)
	g.Run("restore", backup, "southmere-meta1")
	g.Start(voters...)
	g.wantSound()
	g.readAll(gridtest.South)

	g.rot(gridtest.North, "p/.twinfs-snapshots/a/f", 100)
	g.rot(gridtest.South, "p/.twinfs-snapshots/a/f", 100)
	g.wantFindings(g.fsck("--verify"), map[string]fsck.Kind{"/p/f (deleted)": fsck.Lost})
}

// awaitAudit waits until one of the metadata servers' audit logs has some text.
func (g *copyGrid) awaitAudit(file, text string) {
	g.t.Helper()
	gridtest.Eventually(g.t, "a line in "+file, func() error {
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
	g := startCopyGrid(t)
	g.must(g.north.Mkdir(g.ctx, "p", 0o755))
	g.must(g.north.LimitProject(g.ctx, "p", client.Limits{}))
	const files = 7 // more than one change may wait for
	for i := range files {
		name := fmt.Sprint("p/", i)
		g.files[name] = noise(1 << 20)
		g.must(writeInPlace(g.ctx, g.north, name, g.files[name], 0o644))
	}
	g.must(g.north.CreateSnapshot(g.ctx, "p", "s", 0))
	for name := range g.files {
		g.must(writeInPlace(g.ctx, g.north, name, noise(1<<20), 0o644))
	}
	g.Kill(gridtest.South)
	g.WaitFor("one site to go on alone", inMode(status.SingleSite))
	if done, err := g.north.RestoreSnapshot(g.ctx, "p", "s"); err != nil || done.Changed != files {
		t.Fatalf("the restore says %v: %v", done, err)
	}
	g.readAll(gridtest.North)
}
