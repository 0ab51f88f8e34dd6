package failover

import (
	"errors"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// Northgate is down, and Southmere's metadata servers come back on backups from long before it went.
// The witness keeps its own disk throughout. That disk has a membership which says how far the
// journal had got when the sites parted, so the backups can be seen to be old.
func TestM3ASoleSiteOnOldDisksDoesNotServeBecauseTheWitnessRestarted(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for name, restarts := range map[string]bool{"the witness restarts": true, "control, it runs on": false} {
		t.Run(name, func(t *testing.T) {
			g, ctx := gridtest.Start(t, "--mounts=0", "--rtt=2ms"), t.Context()
			servers := []string{"southmere-meta1", "southmere-meta2"}
			writer := g.Client(gridtest.North)
			succeed(t, writer.WriteFile(ctx, "result", []byte("old"), 0o644))
			g.WaitHealthy()
			for _, server := range servers {
				g.SaveDisk(server, "backup")
			}
			g.WaitHealthy()
			succeed(t, writer.WriteFile(ctx, "result", []byte("saved at both sites"), 0o644))
			g.WaitHealthy()

			g.Kill(gridtest.North)
			g.WaitFor("single-site", inMode(status.SingleSite))
			for _, server := range servers {
				g.Rollback(server, "backup")
			}
			if restarts {
				g.Terminate(gridtest.Witness)
				g.Start(gridtest.Witness)
			}
			g.Start(servers...)

			c := g.Client(gridtest.South)
			if err := c.Mkdir(ctx, "later", 0o755); !errors.Is(err, client.ErrReadOnly) {
				t.Errorf("a change on top of the backups gave %v", err)
			}
			info, err := c.Stat(ctx, "result")
			succeed(t, err)
			if data, err := c.ReadFile(ctx, "result"); err == nil && !info.Stale() && string(data) != "saved at both sites" {
				t.Errorf("a file that was saved at both sites reads as %q, and is not flagged", data)
			}
		})
	}
}
