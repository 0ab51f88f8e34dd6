package failover

import (
	"testing"

	"github.com/twinfs/twinfs/internal/testing/faultfs"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Read-only disks stand for full ones of a copy-on-write file system, which refuse even a write in place.
func TestX3558FilesCanBeDeletedAfterAFailoverThoughNoStoreCanWrite(t *testing.T) {
	knownbug.Open(t, "X3558")
	gridtest.Long(t)
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2")
	c := g.Client(gridtest.North)
	for _, name := range []string{"before", "after"} {
		succeed(t, c.WriteFile(t.Context(), name, noise(1<<20), 0o644))
	}
	g.WaitHealthy()
	g.BreakDisk(faultfs.ReadOnly, "northgate-store1", "northgate-store2", "southmere-store1", "southmere-store2")
	succeed(t, c.Remove(t.Context(), "before"))
	g.Kill(g.Status().Primary)
	succeed(t, c.Remove(t.Context(), "after"))
}
