package disks

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Southmere's stores are 94% full. While it is away, its files are given new contents of the same
// size. It has room for those as soon as it deletes the old ones, which a store that is short of
// space is meant to do (docs/limits.md).
func TestS1ANearlyFullSiteCatchesUpWithFilesThatWereOverwrittenWhileItWasAway(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	const size, capacity = 8 << 20, "8704KiB"
	for how, overwrite := range map[string]func(g *gridtest.CopyGrid, name string) error{
		"control, by a new file": func(g *gridtest.CopyGrid, name string) error {
			return g.North.WriteFile(g.Ctx, name, g.Files[name], 0o644)
		},
		"in place": func(g *gridtest.CopyGrid, name string) error {
			return writeInPlace(g.Ctx, g.North, name, g.Files[name], 0o644)
		},
	} {
		t.Run(how, func(t *testing.T) {
			g := gridtest.StartCopyGrid(t, "--stores=2", "--set=session_timeout=10s")
			for _, store := range []string{"southmere-store1", "southmere-store2"} {
				g.Must(os.WriteFile(filepath.Join(g.Disk(store), "capacity"), []byte(capacity), 0o644))
				g.WaitFor("the capacity of "+store, func(r *status.Report) bool { return gridtest.NodeIn(r, store).Capacity < 2*size })
			}
			names := []string{"checkpoint1", "checkpoint2"}
			for _, name := range names {
				g.Files[name] = noise(size)
				g.Must(g.North.WriteFile(g.Ctx, name, g.Files[name], 0o644))
			}
			g.WaitForOneCopyAtEachSite()

			g.Kill(gridtest.South)
			g.WaitFor("single-site mode", inMode(status.SingleSite))
			for _, name := range names {
				g.Files[name] = noise(size)
				g.Must(overwrite(g, name))
			}
			g.Start(gridtest.South)
			g.WaitFor("every file to be at both sites again", func(r *status.Report) bool {
				return r.Mode == status.TwoSite && r.SingleSiteFiles == 0
			})
			g.ReadFromOnly(gridtest.South)
		})
	}
}

// Something else on a store's machine takes the last byte of its disk. A full store "serves reads
// and deletions" (docs/runbook.md), and removing a large copy needs no space.
func TestS2AStoreWithNoByteFreeStillDeletesAfterAFailover(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for how, failover := range map[string]bool{"control, with the same primary": false, "after a failover": true} {
		t.Run(how, func(t *testing.T) {
			g := gridtest.StartCopyGrid(t, "--stores=1", "--set=session_timeout=10s")
			const store = "southmere-store1"
			g.Files["large"] = noise(40 << 20)
			g.Must(g.North.WriteFile(g.Ctx, "large", g.Files["large"], 0o644))
			g.WaitForOneCopyAtEachSite()

			// Its ballast is gone, and that space is taken too.
			g.FillDisk(0, store)
			g.WaitFor("the store to be full", func(r *status.Report) bool { return gridtest.NodeIn(r, store).Full })
			g.Must(os.Remove(filepath.Join(g.Disk(store), "ballast")))
			g.FillDisk(0, store)
			g.WaitFor("the store to be full", func(r *status.Report) bool { return gridtest.NodeIn(r, store).Full })
			time.Sleep(2 * time.Second)

			if failover {
				epoch := g.Status().Epoch
				g.Terminate("northgate-meta1")
				g.Start("northgate-meta1")
				g.WaitFor("a new primary", func(r *status.Report) bool { return r.Epoch > epoch && r.Mode == status.TwoSite })
			}
			g.Must(g.North.Remove(g.Ctx, "large"))
			gridtest.Eventually(t, "the deleted file's space to come back", func() error {
				if bytes := gridtest.BytesOfLargeCopies(g, store); bytes > 0 {
					return fmt.Errorf("%s still has %d bytes of it, and Northgate's store has %d", store, bytes, gridtest.BytesOfLargeCopies(g, "northgate-store1"))
				}
				return nil
			})
		})
	}
}
