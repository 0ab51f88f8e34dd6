package failover

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

func TestAnOperatorGoesOnWithoutASiteWhoseStoresHaveDied(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t)
	g.Fill("before", 4)
	g.WaitForOneCopyAtEachSite()
	stores := g.StoresAt(gridtest.North) // the lease holder's
	g.Kill(stores...)
	waiting := make(chan error, 1)
	go func() { waiting <- g.North.WriteFile(g.Ctx, "waiting", noise(1<<20), 0o644) }()
	g.WaitFor("the status to say so", func(r *status.Report) bool {
		return r.Mode == status.TwoSite && strings.Contains(r.Summary, "they must reach northgate") &&
			!slices.ContainsFunc(stores, func(name string) bool { return gridtest.NodeIn(r, name).State != status.Down })
	})
	output, err := g.Try("mode", "single-site", gridtest.North)
	wantPhrases(t, fmt.Sprint(output, err), "two running stores")

	wantPhrases(t, g.Run("mode", "single-site", gridtest.South), "southmere holds the lease", "single-site")
	g.Must(<-waiting)
	g.Save("alone", noise(1<<20))
	if info, err := g.North.Stat(g.Ctx, "alone"); err != nil || !slices.Equal(info.Sites(), []string{gridtest.South}) {
		t.Errorf("it is %v, %v", info, err)
	}
	g.ReadAll(gridtest.North)
	g.Start(stores...)
	g.WaitFor("the stores, and still one site", func(r *status.Report) bool {
		down := func(n status.Node) bool { return n.State != status.Up && n.State != status.LeftOut }
		return r.Mode == status.SingleSite && r.OnlySite == gridtest.South && !slices.ContainsFunc(r.Nodes, down)
	})

	g.Run("mode", "two-site")
	g.WaitHealthy()
	g.Kill(gridtest.South)
	g.ReadAll(gridtest.North)
}

func TestASaveFailsIfASiteHasNoStoresAndTheOtherCannotGoOnAlone(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--stores=2")
	g.Kill("northgate-store1", "northgate-store2", "southmere-store1")
	err := g.North.WriteFile(g.Ctx, "refused", noise(1<<20), 0o644)
	if !errors.Is(err, client.ErrReadOnly) {
		t.Errorf("the save gave %v", err)
	}
	wantPhrases(t, fmt.Sprint(err), "too few stores", "twinfs status")
	wantPhrases(t, g.Run("status"), "two-site", "Saves fail", "reach northgate")
}

func TestX3821AnOpenFileIsNotEmptiedWhileNoSaveCouldFillIt(t *testing.T) {
	gridtest.Long(t)
	g := gridtest.StartCopyGrid(t, "--stores=1", "--mounts=1")
	path, contents := g.Mount(gridtest.North)+"/state", noise(1<<20)
	unaware, err := os.Create(g.Mount(gridtest.South) + "/state") // X3912
	g.Must(err)
	defer unaware.Close()
	g.Must(unaware.Sync())
	g.Must(os.WriteFile(path, contents, 0o644))
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	g.Must(err)
	defer f.Close()
	leaveTooFewStores(t, g, path)
	for _, open := range []*os.File{f, unaware} {
		if err := open.Truncate(0); !errors.Is(err, syscall.EROFS) {
			t.Errorf("ftruncate of %s gave %v", open.Name(), err)
		}
	}
	if got, err := g.North.ReadFile(g.Ctx, "state"); err != nil || !bytes.Equal(got, contents) {
		t.Errorf("the file has %d bytes of %d: %v", len(got), len(contents), err)
	}
	g.Start("southmere-store1")
	g.WaitHealthy()
	g.Must(f.Truncate(0))
}

func TestX3955NoHoleIsPunchedWhileNoSaveCouldFillIt(t *testing.T) {
	gridtest.Long(t)
	const punch = unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE
	g := gridtest.StartCopyGrid(t, "--stores=1", "--mounts=1")
	path, contents := g.Mount(gridtest.North)+"/image", noise(1<<20)
	g.Must(os.WriteFile(path, contents, 0o644))
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	g.Must(err)
	defer f.Close()
	leaveTooFewStores(t, g, path)
	for _, mode := range []uint32{punch, unix.FALLOC_FL_ZERO_RANGE} {
		if err := unix.Fallocate(int(f.Fd()), mode, 0, int64(len(contents))); !errors.Is(err, syscall.EROFS) {
			t.Errorf("fallocate with mode %#x gave %v", mode, err)
		}
	}
	if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, contents) {
		t.Errorf("the file has lost bytes: %v", err)
	}
	g.Start("southmere-store1")
	g.WaitHealthy()
	g.Must(unix.Fallocate(int(f.Fd()), punch, 0, 100))
	clear(contents[:100])
	if got, err := g.North.ReadFile(g.Ctx, "image"); err != nil || !bytes.Equal(got, contents) {
		t.Errorf("the file should have the last hole, and no other: %v", err)
	}
}

// leaveTooFewStores kills one of a grid's two stores, and waits until the path's mount knows.
func leaveTooFewStores(t *testing.T, g *gridtest.CopyGrid, path string) {
	t.Helper()
	g.Kill("southmere-store1")
	gridtest.Eventually(t, "opens to be refused", func() error {
		other, err := os.OpenFile(path, os.O_RDWR, 0)
		if errors.Is(err, syscall.EROFS) {
			return nil
		}
		return errors.Join(errors.New("one was not"), err, other.Close())
	})
}
