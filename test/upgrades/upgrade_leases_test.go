package upgrades

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestDirectoriesAreLeasedFromTheLastReleaseAndOpenAfterIt(t *testing.T) {
	u := startUpgrade(t, "--both-kinds", "--stores=2")
	u.restartWith(gridtest.Binary(t), u.clients()...)
	holders := []struct{ mount, process, answered string }{
		{gridtest.South, gridtest.South + "-mount", "twinfs_mount_deferred_creates_total"},
		{gridtest.South + "-behind", gridtest.South + "-behind", "twinfs_mount_written_behind_total"},
	}
	files := map[string]int{} // by directory
	// fill returns a file that is open, and whose creation its mount has answered alone.
	fill := func(holder int, dir string) (last *os.File) {
		h := holders[holder]
		succeed(t, os.Mkdir(u.Mount(h.mount)+dir, 0o755))
		gridtest.Eventually(t, "a lease", func() (err error) {
			before := u.Metric(h.process, h.answered)
			files[dir]++
			last, err = os.Create(fmt.Sprint(u.Mount(h.mount), dir, "/", files[dir]))
			if succeed(t, err); u.Metric(h.process, h.answered) == before {
				return errors.Join(errors.New("the create waited for its commit"), last.Close())
			}
			return nil
		})
		return last
	}
	check := func(dir string) {
		if entries, err := os.ReadDir(u.Mount(gridtest.North) + dir); err != nil || len(entries) != files[dir] {
			t.Errorf("another mount sees %d of the %d files in %s: %v", len(entries), files[dir], dir, err)
		}
	}
	for i, h := range holders {
		recalled, stored := fmt.Sprint("/recalled", i), fmt.Sprint("/stored", i)
		open := fill(i, recalled)
		check(recalled)
		succeed(t, open.Close())
		succeed(t, fill(i, stored).Close())
		u.Kill(h.process) // which leaves its lease in the journal
	}
	for _, n := range u.Config().Nodes {
		u.restartWith(gridtest.Binary(t), n.Name)
		u.WaitHealthy()
	}
	for dir := range files {
		check(dir)
	}
}
