package failover

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// The reader is frozen while a file changes, so only the journal can tell the next primary of that.
func TestACacheOutlivesAFailoverButForWhatHasChanged(t *testing.T) {
	gridtest.NeedFUSE(t)
	gridtest.Long(t)
	t.Parallel()
	const reader = "southmere-mount"
	g := gridtest.Start(t, "--rtt=2ms", "--stores=2")
	writer, texts := g.Client(gridtest.North), map[string]string{"quiet/file": "as it was", "busy/file": "the first"}
	for name, text := range texts {
		succeed(t, writer.Mkdir(t.Context(), filepath.Dir(name), 0o755))
		gridtest.PutText(t, writer, name, text)
	}
	// rises reads the files, and reports whether that raised one of the reader's counters.
	rises := func(counter string) bool {
		before := g.Metric(reader, counter)
		for name, want := range texts {
			if got, err := os.ReadFile(filepath.Join(g.Mount(gridtest.South), name)); string(got) != want {
				t.Fatalf("%s has %q and not %q, or %v", name, got, want, err)
			}
		}
		return g.Metric(reader, counter) > before
	}
	for range 10 { // a server or a stream that has been starved meanwhile cannot vouch for the cache
		gridtest.Eventually(t, "a full cache", func() error {
			if rises("twinfs_mount_metadata_misses_total") {
				return errors.New("it still misses")
			}
			return nil
		})
		last, resumed := g.Status(), g.Metric(reader, "twinfs_mount_callbacks_resumed_total")
		g.Pause(reader)
		texts["busy/file"] = fmt.Sprint("written in epoch ", last.Epoch)
		gridtest.PutText(t, writer, "busy/file", texts["busy/file"])
		g.Kill(last.Primary)
		g.WaitFor("another primary", func(r *status.Report) bool { return r.Primary != "" && r.Epoch > last.Epoch })
		g.Resume(reader)
		g.Start(last.Primary)
		g.WaitHealthy()
		if rises("twinfs_mount_metadata_misses_total"); g.Metric(reader, "twinfs_mount_callbacks_resumed_total") > resumed {
			return
		}
	}
	t.Error("no callback outlived any of ten failovers")
}
