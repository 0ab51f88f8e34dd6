package saves

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestY32ASoleSiteWithOneStoreEmptiesNoFile(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--stores=2")
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Save("result", noise(1<<20))
	g.Kill("northgate-store2")
	gridtest.Eventually(t, "EROFS", func() error {
		if err := writeInPlace(g.Ctx, g.North, "probe", nil, 0o644); !errors.Is(err, client.ErrReadOnly) {
			return errors.Join(errors.New("an open for writing is not refused"), err)
		}
		return nil
	})
	if err := writeInPlace(g.Ctx, g.North, "result", noise(1<<20), 0o644); !errors.Is(err, client.ErrReadOnly) {
		t.Errorf("overwriting a file gave %v", err)
	}
	g.ReadAll(gridtest.North)
}

func TestX3044FullMetadataDisksEmptyNoFile(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	g.WaitHealthy()
	result, lock := filepath.Join(g.Mount(gridtest.North), "result"), filepath.Join(g.Mount(gridtest.North), "lock")
	old := strings.Repeat("the last good results\n", 1000)
	succeed(t, errors.Join(os.WriteFile(result, []byte(old), 0o644), os.WriteFile(lock, nil, 0o644)))
	g.FillDisk(0, "southmere-meta1", "southmere-meta2")
	g.WaitFor("saves to be refused", func(r *status.Report) bool { return strings.Contains(r.Summary, "ENOSPC") })
	time.Sleep(time.Second) // for the mount to hear of it too
	if err := os.WriteFile(lock, nil, 0o644); err != nil {
		t.Errorf("opening an empty file with O_TRUNC gave %v", err)
	}
	if err := os.WriteFile(result, []byte("shorter"), 0o644); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("overwriting a file gave %v", err)
	}
	if left := g.Run("cat", "/result"); left != old {
		t.Errorf("the file has %d of its %d bytes", len(left), len(old))
	}
}

func TestQ6AStoreIsNotRemovedWhileTooFewRunToRecordThat(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t)
	off := []string{"northgate-store1", "northgate-store2", "southmere-store1", "southmere-store2"}
	g.Run("node", "drain", off[0])
	time.Sleep(5 * time.Second) // a new grid names its keepers in its first second
	g.Kill(off...)
	g.WaitFor("the status to tell of the risk", func(r *status.Report) bool {
		return strings.Contains(fmt.Sprint(r.ToDo), "A failover needs")
	})
	wantRefusal(t, g.Grid, "half of one site's stores", "switchover", gridtest.South)
	wantRefusal(t, g.Grid, "half of one site's stores", "node", "remove", off[0])
	g.Start(off...)
	gridtest.Eventually(t, "the removal", func() error {
		_, err := g.Try("node", "remove", off[0])
		return err
	})
}

// startWithNoRoomAt stops Southmere's metadata servers, and starts some again on disks where they cannot run.
func startWithNoRoomAt(t *testing.T, servers ...string) *gridtest.CopyGrid {
	g := gridtest.StartCopyGrid(t, "--stores=2")
	g.Kill("southmere-meta1", "southmere-meta2")
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	for _, server := range servers {
		g.Must(os.Remove(filepath.Join(g.Disk(server), "ballast")))
	}
	g.FillDisk(0, servers...)
	for _, server := range servers { // more than a start could free
		g.Must(os.WriteFile(filepath.Join(g.Disk(server), "other.log"), nil, 0o600))
		g.Must(os.Truncate(filepath.Join(g.Disk(server), "other.log"), 1<<30))
	}
	g.Start(servers...)
	return g
}

func TestX3591OneFullServerAtAnAbsentSiteRefusesNoSave(t *testing.T) {
	gridtest.Long(t)
	g := startWithNoRoomAt(t, "southmere-meta1")
	for range 10 {
		time.Sleep(300 * time.Millisecond)
		g.Must(g.North.WriteFile(g.Ctx, "result", noise(100), 0o644))
	}
}

func TestX3002ASiteThatIsOutForWantOfRoomMakesNoSaveSingleSite(t *testing.T) {
	gridtest.Long(t)
	g := startWithNoRoomAt(t, "southmere-meta1", "southmere-meta2")
	saves := func(want error) func() error {
		return func() error {
			if err := g.North.WriteFile(g.Ctx, "result", noise(100), 0o644); !errors.Is(err, want) {
				return fmt.Errorf("a save gave %v", err)
			}
			return nil
		}
	}
	gridtest.Eventually(t, "ENOSPC", saves(syscall.ENOSPC))
	t.Log(g.Status().Summary)
	g.Run("mode", "single-site", gridtest.North)
	gridtest.Eventually(t, "the operator's order to let saves go on", saves(nil))
}
