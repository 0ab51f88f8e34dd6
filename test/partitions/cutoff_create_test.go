package partitions

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The create begins once the primary's lease is over, and before the mount has given up waiting for another.
func TestX4402TheFirstCreateAtACutOffSiteGivesEROFS(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--stores=2")
	path := filepath.Join(g.Mount(gridtest.North), "new")
	g.Cut(gridtest.North, config.WitnessSite)
	g.Cut(gridtest.North, gridtest.South)
	time.Sleep(2 * time.Second)
	if err := os.WriteFile(path, nil, 0o600); !errors.Is(err, unix.EROFS) {
		t.Errorf("the create gave %v, want EROFS", err)
	}
	g.Heal()
	g.WaitHealthy()
	if _, err := os.Stat(path); !errors.Is(err, unix.ENOENT) {
		t.Errorf("after the heal, a stat of the refused file gave %v", err)
	}
}
