package posix

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// HDF5, netCDF-4 and SQLite take a shared lock on a file before they read it.
func TestF17ProgramsThatLockCanReadAtACutOffSite(t *testing.T) {
	knownbug.Open(t, "F17")
	gridtest.Need(t, "sqlite3")
	g := gridtest.Start(t, "--rtt=2ms")
	db := twins{g.Mount(gridtest.South), g.Mount(gridtest.North)}.fresh(t).join("db")
	shell(t, `sqlite3 "$1" 'create table t(n); insert into t values(42)'`, db.there)
	read := func(t *testing.T) {
		if out, _ := exec.Command("sqlite3", "-readonly", db.here, "select n from t").CombinedOutput(); strings.TrimSpace(string(out)) != "42" {
			t.Errorf("SQLite says %q", out)
		}
		f := open(t, db.here, os.O_RDONLY)
		if err := flock(f, unix.LOCK_SH|unix.LOCK_NB); err != nil {
			t.Errorf("the lock with which HDF5 opens a file to read it: %v", err)
		}
	}
	t.Run("while connected", read)

	g.Cut(gridtest.South, gridtest.Witness)
	g.Cut(gridtest.South, gridtest.North)
	gridtest.Eventually(t, "flagged answers", func() error {
		if got := xattr(t, db.here, "user.twinfs.stale"); got != "1" {
			return fmt.Errorf("the flag is %s", got)
		}
		return nil
	})
	_, err := os.ReadFile(db.here)
	must(t, err)
	t.Run("while cut off", read)
}
