package failover

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Southmere is down, and Northgate's standby can take no more records, so the grid is read-only.
// One change was on its way. It was never confirmed, and must not make a closed file unreadable.
func TestM2ClosedFilesCanBeReadWhileAChangeCannotBeCommitted(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const standby = "northgate-meta2"
	for name, lose := range map[string]func(*gridtest.Grid){
		"the standby's disk hangs":  func(g *gridtest.Grid) { g.BreakDisk(faultfs.Hang, standby) },
		"control, the standby dies": func(g *gridtest.Grid) { g.Kill(standby) },
	} {
		t.Run(name, func(t *testing.T) {
			g, ctx := gridtest.Start(t, "--rtt=2ms"), t.Context()
			writer := g.Client(gridtest.North)
			succeed(t, writer.Mkdir(ctx, "results", 0o755))
			succeed(t, writer.WriteFile(ctx, "results/closed", []byte("saved at both sites"), 0o644))
			g.WaitHealthy()
			g.Kill(gridtest.South)
			g.WaitFor("single-site", inMode(status.SingleSite))
			gridtest.Eventually(t, "a single-site save", func() error { return writer.WriteFile(ctx, "other", nil, 0o644) })

			lose(g)
			defer g.MendDisk(standby)
			if err := writer.Chmod(ctx, "results", 0o775); err == nil {
				t.Fatal("a change was confirmed on one machine")
			}
			g.WaitFor("read-only", inMode(status.ReadOnly))

			began := time.Now()
			data, err := os.ReadFile(filepath.Join(g.Mount(gridtest.North), "results", "closed"))
			if string(data) != "saved at both sites" {
				t.Errorf("after %v, a read of a closed file gave %q (%v); the status says: %s",
					time.Since(began).Round(time.Second), data, err, g.Status().Summary)
			}
		})
	}
}

// Here no disk hangs. Southmere is on its way back over a slow link, and its votes keep the primary
// in office when the standby dies.
func TestM2ClosedFilesCanBeReadWhileCommitsWaitForASiteToCatchUp(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g, ctx := gridtest.Start(t, "--rtt=2ms"), t.Context()
	writer := g.Client(gridtest.North)
	succeed(t, writer.Mkdir(ctx, "results", 0o755))
	succeed(t, writer.WriteFile(ctx, "results/closed", []byte("saved at both sites"), 0o644))
	succeed(t, writer.WriteFile(ctx, "padding", nil, 0o644))
	g.WaitHealthy()
	g.Kill(gridtest.South)
	g.WaitFor("single-site", inMode(status.SingleSite))
	for range 800 { // more journal than a server keeps in memory, so that all of it is paced
		succeed(t, syscall.Setxattr(filepath.Join(g.Mount(gridtest.North), "padding"), "user.padding", noise(60<<10), 0))
	}
	g.Run("lab", "link", "--mbit", "5")
	g.Start(gridtest.South)
	time.Sleep(4 * time.Second)

	g.Kill("northgate-meta2")
	if err := writer.Chmod(ctx, "results", 0o775); err == nil {
		t.Skip("Southmere has caught up already")
	}
	began := time.Now()
	data, err := os.ReadFile(filepath.Join(g.Mount(gridtest.North), "results", "closed"))
	if string(data) != "saved at both sites" {
		t.Errorf("after %v, a read of a closed file gave %q (%v); the status says: %s",
			time.Since(began).Round(time.Second), data, err, g.Status().Summary)
	}
}

func TestX909ALiveClientKeepsItsLocksWhileCommitsStandStill(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const timeout = 15 * time.Second
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2", "--set=session_timeout="+timeout.String())
	path := filepath.Join(g.Mount(gridtest.North), "lock")
	holder, err := os.Create(path)
	succeed(t, err)
	defer holder.Close()
	succeed(t, syscall.Flock(int(holder.Fd()), syscall.LOCK_EX))
	g.Kill(gridtest.South)
	g.WaitFor("single-site", inMode(status.SingleSite))

	g.BreakDisk(faultfs.Hang, gridtest.Witness)
	_, _ = g.Try("mkdir", "/stuck") // which cannot be committed
	time.Sleep(timeout + timeout/5)
	g.MendDisk(gridtest.Witness)
	gridtest.Eventually(t, "a change", func() error { _, err := g.Try("mkdir", "-p", "/after"); return err })

	other, err := os.Open(filepath.Join(g.AddMount(gridtest.North), "lock"))
	succeed(t, err)
	defer other.Close()
	if err := syscall.Flock(int(other.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != syscall.EWOULDBLOCK {
		t.Errorf("another mount's try at the lock gave %v", err)
	}
}

func TestX978AClosedFileCanBeReadByACommandWhileEveryMetadataDiskHangs(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=9ms")
	local := filepath.Join(t.TempDir(), "f")
	succeed(t, os.WriteFile(local, noise(1<<20), 0o644))
	g.Run("cp", local, "twinfs:/f")
	time.Sleep(5 * time.Second) // for the journal to fall idle
	metas := []string{"northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2"}
	g.BreakDisk(faultfs.Hang, metas...)
	defer g.MendDisk(metas...)
	time.Sleep(3 * time.Second)
	if _, err := g.Try("cat", "/f"); err != nil {
		t.Error(err)
	}
}
