package test

import (
	"fmt"
	"io/fs"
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
	for how, overwrite := range map[string]func(g *copyGrid, name string) error{
		"control, by a new file": func(g *copyGrid, name string) error { return g.north.WriteFile(g.ctx, name, g.files[name], 0o644) },
		"in place":               func(g *copyGrid, name string) error { return writeInPlace(g.ctx, g.north, name, g.files[name], 0o644) },
	} {
		t.Run(how, func(t *testing.T) {
			g := startCopyGrid(t, "--stores=2", "--set=session_timeout=10s")
			for _, store := range []string{"southmere-store1", "southmere-store2"} {
				g.must(os.WriteFile(filepath.Join(g.Disk(store), "capacity"), []byte(capacity), 0o644))
				g.WaitFor("the capacity of "+store, func(r *status.Report) bool { return nodeIn(r, store).Capacity < 2*size })
			}
			names := []string{"checkpoint1", "checkpoint2"}
			for _, name := range names {
				g.files[name] = noise(size)
				g.must(g.north.WriteFile(g.ctx, name, g.files[name], 0o644))
			}
			g.waitForOneCopyAtEachSite()

			g.Kill(gridtest.South)
			g.WaitFor("single-site mode", inMode(status.SingleSite))
			for _, name := range names {
				g.files[name] = noise(size)
				g.must(overwrite(g, name))
			}
			g.Start(gridtest.South)
			g.WaitFor("every file to be at both sites again", func(r *status.Report) bool {
				return r.Mode == status.TwoSite && r.SingleSiteFiles == 0
			})
			g.readFromOnly(gridtest.South)
		})
	}
}

func sBytesOfLargeCopies(g *copyGrid, store string) (bytes int64) {
	filepath.WalkDir(filepath.Join(g.Disk(store), "blobs"), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if info, err := entry.Info(); err == nil {
				bytes += info.Size()
			}
		}
		return nil
	})
	return bytes
}

// Something else on a store's machine takes the last byte of its disk. A full store "serves reads
// and deletions" (docs/runbook.md), and removing a large copy needs no space.
func TestS2AStoreWithNoByteFreeStillDeletesAfterAFailover(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for how, failover := range map[string]bool{"control, with the same primary": false, "after a failover": true} {
		t.Run(how, func(t *testing.T) {
			g := startCopyGrid(t, "--stores=1", "--set=session_timeout=10s")
			const store = "southmere-store1"
			g.files["large"] = noise(40 << 20)
			g.must(g.north.WriteFile(g.ctx, "large", g.files["large"], 0o644))
			g.waitForOneCopyAtEachSite()

			// Its ballast is gone, and that space is taken too.
			g.FillDisk(0, store)
			g.WaitFor("the store to be full", func(r *status.Report) bool { return nodeIn(r, store).Full })
			g.must(os.Remove(filepath.Join(g.Disk(store), "ballast")))
			g.FillDisk(0, store)
			g.WaitFor("the store to be full", func(r *status.Report) bool { return nodeIn(r, store).Full })
			time.Sleep(2 * time.Second)

			if failover {
				epoch := g.Status().Epoch
				g.Terminate("northgate-meta1")
				g.Start("northgate-meta1")
				g.WaitFor("a new primary", func(r *status.Report) bool { return r.Epoch > epoch && r.Mode == status.TwoSite })
			}
			g.must(g.north.Remove(g.ctx, "large"))
			gridtest.Eventually(t, "the deleted file's space to come back", func() error {
				if bytes := sBytesOfLargeCopies(g, store); bytes > 0 {
					return fmt.Errorf("%s still has %d bytes of it, and Northgate's store has %d", store, bytes, sBytesOfLargeCopies(g, "northgate-store1"))
				}
				return nil
			})
		})
	}
}
