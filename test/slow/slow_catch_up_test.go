package slow

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// An oSlowDisk writes at a fixed rate, in the order that it is asked to. It never stands still.
type oSlowDisk struct {
	fuse.RawFileSystem
	rate     float64      // bytes a second
	syncTime atomic.Int64 // in nanoseconds

	mu     sync.Mutex
	idleAt time.Time
}

func (d *oSlowDisk) Writev(cancel <-chan struct{}, in *fuse.WriteIn, data [][]byte) (uint32, fuse.Status) {
	d.mu.Lock()
	if now := time.Now(); d.idleAt.Before(now) {
		d.idleAt = now
	}
	d.idleAt = d.idleAt.Add(time.Duration(float64(in.Size) / d.rate * float64(time.Second)))
	done := d.idleAt
	d.mu.Unlock()
	time.Sleep(time.Until(done))
	return d.RawFileSystem.Writev(cancel, in, data)
}

// Init keeps the server from the loopback, which would have the kernel pass writes straight through.
func (d *oSlowDisk) Init(*fuse.Server) {}

// Fsync only takes its time. That keeps the machine's own disk out of the test.
func (d *oSlowDisk) Fsync(<-chan struct{}, *fuse.FsyncIn) fuse.Status {
	time.Sleep(time.Duration(d.syncTime.Load()))
	return fuse.OK
}

func (d *oSlowDisk) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return d.Fsync(cancel, in)
}

// oSlowDown puts the folder of a node that is not running on such a disk.
func oSlowDown(t *testing.T, g *gridtest.Grid, node string, rate float64) *oSlowDisk {
	dir, behind := g.Disk(node), g.Disk(node)+".behind"
	succeed(t, os.Rename(dir, behind))
	succeed(t, os.Mkdir(dir, 0o700))
	root, err := fs.NewLoopbackRoot(behind)
	succeed(t, err)
	options := &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true}}
	disk := &oSlowDisk{RawFileSystem: fs.NewNodeFS(root, options), rate: rate}
	server, err := fuse.NewServer(disk, dir, &options.MountOptions)
	succeed(t, err)
	go server.Serve()
	succeed(t, server.WaitMount())
	t.Cleanup(func() {
		g.Kill(node)
		if err := server.Unmount(); err != nil {
			t.Error(err)
		}
	})
	return disk
}

// The brief: a returning site "must catch up ... without starving live traffic". Here its stores' disks
// are the narrow part, and not the link or the primary. One writer saves a file of 200 KiB five times a second.
func TestO8CatchingUpLeavesTheStoresRoomForSaves(t *testing.T) {
	gridtest.Long(t)
	gridtest.NeedFUSE(t)
	for name, owed := range map[string]int{"control, nothing owed": 0, "1200 files owed": 1200} {
		t.Run(name, func(t *testing.T) {
			g := gridtest.Start(t, "--mounts=0", "--stores=2")
			c, data := g.Client(gridtest.North), noise(200<<10)
			g.Kill(gridtest.South)
			g.WaitFor("single-site", inMode(status.SingleSite))
			var backlog, live oTally
			oEach(owed, 32, func(i int) {
				backlog.do(func() error { return c.WriteFile(t.Context(), fmt.Sprint("owed", i), data, 0o644) })
			})
			backlog.check(t, "single-site saves")
			for _, store := range []string{"southmere-store1", "southmere-store2"} {
				oSlowDown(t, g, store, 2e6)
			}
			g.Start(gridtest.South)
			g.WaitFor("the site's return", func(r *status.Report) bool {
				return len(r.Events) > 0 && strings.Contains(fmt.Sprint(r.Events), "two-site again")
			})
			for end := time.Now().Add(40 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
				live.do(func() error { return c.WriteFile(t.Context(), fmt.Sprint("live", live.calls), data, 0o644) })
			}
			live.check(t, "live saves")
			t.Logf("%d files are still owed", g.Status().SingleSiteFiles)
			// That is longer than the pause which the loss of a whole site may cost.
			if live.longest > 5*time.Second {
				t.Errorf("a live save waited %v behind repair, and %d were made in 40 s; its own bytes take the disk 0.1 s",
					live.longest.Round(100*time.Millisecond), live.calls)
			}
		})
	}
}

// The lease holder's disks are busy, and take a second over each sync. It goes on slowly. Then the other
// site returns, which is no fault and needs no failover.
func TestO12ASiteThatReturnsToBusyDisksFailsNoChange(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	gridtest.NeedFUSE(t)
	for name, returns := range map[string]bool{"control, it stays away": false, "it returns": true} {
		t.Run(name, func(t *testing.T) {
			g := gridtest.Start(t, "--mounts=0", "--stores=2")
			var disks []*oSlowDisk
			for _, node := range []string{"northgate-meta2", "northgate-meta1"} {
				g.Terminate(node)
				disks = append(disks, oSlowDown(t, g, node, 1e12))
				g.Start(node)
				g.WaitHealthy()
			}
			g.Kill(gridtest.South)
			g.WaitFor("single-site", inMode(status.SingleSite))
			c := g.Client(gridtest.North)
			succeed(t, c.Mkdir(t.Context(), "before", 0o755))
			for _, d := range disks {
				d.syncTime.Store(int64(time.Second))
				defer d.syncTime.Store(0)
			}
			if returns {
				g.Start(gridtest.South)
			}
			var live oTally
			for end := time.Now().Add(40 * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
				live.do(func() error { return c.Mkdir(t.Context(), fmt.Sprint(live.calls), 0o755) })
			}
			live.check(t, "changes")
		})
	}
}
