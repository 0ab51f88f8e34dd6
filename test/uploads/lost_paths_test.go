package uploads

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The centre's two mounts prefer different sites.
func TestX1640ACentreThatLosesItsPathToASiteSavesThroughTheOther(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--centres=2")
	mounts := []string{g.Mount(gridtest.Centre), g.Mount(gridtest.Centre + "-2")}
	lost := gridtest.South
	if g.Status().LeaseSite == lost {
		lost = gridtest.North
	}
	g.Files["before"] = gridtest.Noise(3 << 20)
	g.Must(g.North.WriteFile(g.Ctx, "before", g.Files["before"], 0o644))
	g.Cut(gridtest.Centre, lost)
	for i, mount := range mounts {
		for _, size := range []int{1 << 20, 100 << 10, 9 << 20} {
			name, began := fmt.Sprint(i, "-", size), time.Now()
			g.Files[name] = gridtest.Noise(size)
			g.Must(os.WriteFile(mount+"/"+name, g.Files[name], 0o644))
			t.Logf("%s took %v", name, time.Since(began))
		}
		if got, err := os.ReadFile(mount + "/before"); err != nil || !bytes.Equal(got, g.Files["before"]) {
			t.Errorf("%s read other bytes: %v", mount, err)
		}
	}
	if r := g.Status(); r.Mode != status.TwoSite || r.SingleSiteFiles != 0 {
		t.Errorf("the grid is %s, with %d single-site files", r.Mode, r.SingleSiteFiles)
	}
	g.ReadFromOnly(lost)
}

func TestX1640AnUploadIsToppedUpAtASiteThatItsClientCannotReach(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--centres=1")
	lost := gridtest.South
	if g.Status().LeaseSite == lost {
		lost = gridtest.North
	}
	g.Kill(lost)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	g.Cut(gridtest.Centre, lost)
	g.Files["open"] = gridtest.Noise(40 << 20)
	f, err := os.Create(g.Mount(gridtest.Centre) + "/open")
	g.Must(err)
	defer f.Close()
	_, err = f.Write(g.Files["open"])
	g.Must(err)
	g.Start(lost)
	g.WaitFor("two-site mode", inMode(status.TwoSite))
	g.Must(f.Close())
	g.WaitFor("the file to be at both sites", func(r *status.Report) bool { return r.SingleSiteFiles == 0 })
	g.ReadFromOnly(lost)
}

func TestX1641AnEditWithNoRoomForItsCopyLeavesTheRoomAsItWas(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--stores=2", "--set=store_capacity=32MiB")
	g.Files["image"] = nil
	for range 6 { // in six blobs, most of which would fit
		part := gridtest.Noise(6 << 20)
		g.Files["image"] = append(g.Files["image"], part...)
		f, err := g.North.OpenFile(g.Ctx, "image", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		g.Must(err)
		_, err = f.Write(part)
		g.Must(errors.Join(err, f.Close()))
	}
	g.Kill(gridtest.South)
	g.WaitFor("single-site mode", inMode(status.SingleSite))
	used := func() int64 {
		return gridtest.BytesOfLargeCopies(g, "northgate-store1") + gridtest.BytesOfLargeCopies(g, "northgate-store2")
	}
	before := used()
	f, err := g.North.OpenFile(g.Ctx, "image", os.O_WRONLY, 0)
	g.Must(err)
	_, err = f.Write([]byte("edit"))
	if err = errors.Join(err, f.Close()); !errors.Is(err, syscall.ENOSPC) || used() != before {
		t.Errorf("the edit took %d bytes, and gave %v", used()-before, err)
	}
	g.Must(g.North.WriteFile(g.Ctx, "later", gridtest.Noise(1<<20), 0o644))
}

func TestX1642SavesWaitUntilASiteWhoseStoresAreAllDeadIsDropped(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for _, site := range []string{gridtest.North, gridtest.South} {
		t.Run(site, func(t *testing.T) {
			g := gridtest.StartCopyGrid(t, "--stores=2")
			g.Must(g.North.WriteFile(g.Ctx, "old", gridtest.Noise(1<<20), 0o644))
			g.Kill(site+"-store1", site+"-store2")
			began, edited := time.Now(), make(chan error)
			go func() {
				time.Sleep(5 * time.Second) // until the stores are listed as down
				f, err := g.North.OpenFile(g.Ctx, "old", os.O_WRONLY, 0)
				if err == nil {
					err = errors.Join(f.Truncate(1<<19), f.Close())
				}
				edited <- err
			}()
			g.Must(errors.Join(g.North.WriteFile(g.Ctx, "new", gridtest.Noise(1<<20), 0o644), <-edited))
			if took, mode := time.Since(began), g.Status().Mode; took > 45*time.Second || mode != status.SingleSite {
				t.Errorf("the saves took %v, and the grid is %s", took, mode)
			} else {
				t.Logf("the saves took %v", took)
			}
		})
	}
}

// The table of faults has the plain cut. Here the servers at both ends of the detour fail too.
func TestACentreThatLosesThePrimarysSiteGoesOnThroughFurtherFaults(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--centres=2")
	home, away := gridtest.North, gridtest.South
	if g.Status().LeaseSite != home {
		home, away = away, home
	}
	save := func(after string) {
		for i, mount := range []string{gridtest.Centre, gridtest.Centre + "-2"} {
			for _, size := range []int{1 << 20, 100} {
				name, began := fmt.Sprint(after, i, "-", size), time.Now()
				g.Files[name] = gridtest.Noise(size)
				g.Must(os.WriteFile(g.Mount(mount)+"/"+name, g.Files[name], 0o644))
				t.Logf("%s took %v", name, time.Since(began))
			}
		}
	}
	save("start")
	g.Cut(gridtest.Centre, home)
	save("cut")
	if r := g.Status(); len(r.CutPaths) != 1 || r.CutPaths[0].To != home || r.CutPaths[0].Clients != 2 || len(r.ToDo) == 0 {
		t.Errorf("the status shows %v, and advises %q", r.CutPaths, r.ToDo)
	}
	g.Run("lab", "kill", "centre-mount")
	g.Run("lab", "start", "centre-mount")
	save("restart")
	for _, relay := range []string{away + "-meta1", away + "-meta2"} {
		g.Run("lab", "pause", relay)
		save(relay)
		g.Run("lab", "resume", relay)
		g.WaitFor("a healthy grid", (*status.Report).Healthy)
	}
	g.Kill(g.Status().Primary)
	save("failover")
	if r := g.Status(); r.Mode != status.TwoSite {
		t.Errorf("the grid is %s", r.Mode)
	}
	g.Run("lab", "heal")
	g.WaitFor("the direct path", func(r *status.Report) bool { return len(r.CutPaths) == 0 })
	save("heal")
	g.ReadFromOnly(home)
}
