package failover

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// While Southmere is away, the primary's disk loses an old segment of the journal. Its own state is
// whole, and so is everything at its standby.
func TestM6ASiteRejoinsThoughThePrimaryCannotReadAnOldSegment(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for name, harm := range map[string]func(path string) error{
		"it cannot be read":        os.Remove,
		"control, it is cut short": func(path string) error { return os.Truncate(path, 5000) },
	} {
		t.Run(name, func(t *testing.T) {
			// With a small cache, few records stay in memory.
			g := gridtest.Start(t, "--mounts=0", "--rtt=2ms", "--set=cache_bytes=4MiB", "--set=journal_bytes=16MiB")
			c := g.Client(gridtest.North)
			g.WaitHealthy()
			g.Kill(gridtest.South)
			g.WaitFor("single-site", inMode(status.SingleSite))
			for i := range 600 {
				succeed(t, c.Symlink(t.Context(), strings.Repeat("x", 4000), fmt.Sprint("link", i)))
			}
			primary := g.Status().Primary
			segments, _ := filepath.Glob(filepath.Join(g.Disk(primary), "database", "journal", "*.segment"))
			if len(segments) < 4 {
				t.Fatalf("the journal has only the segments %v", segments)
			}
			succeed(t, harm(segments[len(segments)-3]))

			g.Start(gridtest.South)
			for end := time.Now().Add(30 * time.Second); g.Status().Mode != status.TwoSite; time.Sleep(200 * time.Millisecond) {
				if time.Now().After(end) {
					t.Fatalf("30 s after Southmere returned, it has failed %d times to fetch the state, and the status says:\n%s",
						strings.Count(g.Log("southmere-meta1"), "fetching the state failed"), g.Run("status"))
				}
			}
		})
	}
}
