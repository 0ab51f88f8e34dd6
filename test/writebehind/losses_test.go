package writebehind

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// loseChanges cuts the mount off while it makes changes, and has another client end its delegation.
func loseChanges(t *testing.T, g *gridtest.Grid, strict string, changes func()) {
	t.Helper()
	g.Cut(gridtest.South, gridtest.North)
	g.Cut(gridtest.South, "witness")
	changes()
	names(t, strict)
	g.Heal()
	g.WaitFor("the loss to be named", func(r *status.Report) bool { return len(r.LostChanges) > 0 })
}

// The program is resting when its changes are lost, so it has no call under way that could fail.
func TestNothingIsBuiltOnALossUnawares(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--both-kinds", "--stores=2", "--rtt=100ms")
	succeed(t, os.WriteFile(g.Mount(behind)+"/input", []byte("x"), 0o644))
	dir, strict := delegated(t, g)
	var marker *os.File
	loseChanges(t, g, strict, func() {
		var err error
		marker, err = os.OpenFile(dir+"/marker", os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		succeed(t, err, os.Mkdir(dir+"/result", 0o755))
	})
	// Some other program of the user's is the first to be told, and takes no notice.
	_, _ = os.ReadFile(g.Mount(behind) + "/input")
	if err := syscall.Unlink(g.Mount(behind) + "/input"); !errors.Is(err, syscall.EIO) {
		t.Errorf("the first change after the loss gave %v", err)
	}
	if err := syncDir(dir); !errors.Is(err, syscall.EIO) {
		t.Errorf("the next fsync gave %v", err)
	}
	if err := marker.Close(); err == nil {
		t.Error("a file that was never made has been closed with success")
	}
	succeed(t, syscall.Unlink(g.Mount(behind)+"/input"), syncDir(dir))
}
