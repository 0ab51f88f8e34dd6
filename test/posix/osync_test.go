package posix

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/test/gridtest"
)

// In Linux an O_SYNC write is an fsync too, so what it has reported is not reported to a descriptor that is opened later.
func TestX170AFailedSyncedWriteIsNotReportedAgain(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--rtt=2ms")
	must(t, os.Mkdir(g.Mount(gridtest.South)+"/project", 0o755))
	g.Run("quota", "set", "project", "/project", "--bytes", "64KiB")
	path := g.Mount(gridtest.South) + "/project/file"
	save(t, path, "first")

	synced := open(t, path, os.O_WRONLY|os.O_SYNC)
	if _, err := synced.Write(make([]byte, 100<<10)); !errors.Is(err, unix.EDQUOT) {
		t.Fatal("a write beyond the quota gave", err)
	}
	_ = synced.Close()

	later := open(t, path, os.O_WRONLY)
	write(t, later, "later")
	must(t, later.Sync())
}
