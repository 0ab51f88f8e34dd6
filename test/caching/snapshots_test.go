package caching

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/test/gridtest"
)

// project makes one, and returns its top on a site's mount and its list of snapshots at the centre.
func project(t *testing.T, g *gridtest.Grid) (top, snapshots string) {
	top = g.Mount(gridtest.North) + "/p"
	must(t, os.Mkdir(top, 0o755))
	g.Run("quota", "set", "project", "/p", "--bytes", "1GiB")
	return top, g.Mount(centre) + "/p/" + wire.SnapshotsDir
}

func TestASnapshotIsCachedApartFromThePresentUntilItIsDeleted(t *testing.T) {
	g := start(t)
	top, snapshots := project(t, g)
	const dirs, files, size = 4, 25, 100_000
	fill(t, top, "old", dirs, files, size)
	g.Run("snapshot", "create", "/p", "s")
	fill(t, top, "new", dirs, files, size)

	if rise(g, prefetched, func() { check(t, snapshots+"/s", "old", dirs*files, size) }) == 0 {
		t.Error("nothing was fetched ahead")
	}
	asked := func() (requests float64) {
		for _, server := range []string{"northgate-meta1", "northgate-meta2", "southmere-meta1", "southmere-meta2"} {
			for _, kind := range []string{"lookup", "open", "read_dir", "get_attr"} {
				requests += g.Metric(server, fmt.Sprintf(`twinfs_requests_total{kind=%q,outcome="ok"}`, kind))
			}
		}
		return requests
	}
	gridtest.Eventually(t, "a round that is cached", func() error {
		before := asked()
		check(t, g.Mount(centre)+"/p", "new", dirs*files, size)
		check(t, snapshots+"/s", "old", dirs*files, size)
		if rose := asked() - before; rose > afterALapse || before == 0 {
			return fmt.Errorf("the servers had %v requests, and then %v more", before, rose)
		}
		return nil
	})

	g.Run("snapshot", "delete", "/p", "s")
	if _, err := os.Stat(snapshots + "/s/d0/f000000"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a file of the deleted snapshot: %v", err)
	}
	g.Run("snapshot", "create", "/p", "s")
	check(t, snapshots+"/s", "new", dirs*files, size)
}

// The primary ends a scheduled snapshot by a transaction of its own.
func TestAnExpiredSnapshotLeavesTheCache(t *testing.T) {
	g := start(t)
	top, snapshots := project(t, g)
	fill(t, top, "old", 1, 1, 10)
	must(t, g.Client(gridtest.North).ScheduleSnapshots(t.Context(), "/p", client.SnapshotRule{Every: 2 * time.Second, Keep: 8 * time.Second}))
	listed := func() []fs.DirEntry {
		entries, err := os.ReadDir(g.Mount(gridtest.North) + "/p/" + wire.SnapshotsDir)
		must(t, err)
		return entries
	}
	var name string
	gridtest.Eventually(t, "a scheduled snapshot", func() error {
		if all := listed(); len(all) > 0 {
			name = all[0].Name()
			return nil
		}
		return errors.New("there is none")
	})
	path := snapshots + "/" + name + "/d0/f000000"
	gridtest.Eventually(t, "its expiry", func() error {
		expired := listed()[0].Name() != name
		switch err := checkFile(path, "old", 10); {
		case !expired:
			return errors.New("it is still listed")
		case !errors.Is(err, fs.ErrNotExist):
			t.Errorf("a file of the expired snapshot: %v", err)
		}
		return nil
	})
}
