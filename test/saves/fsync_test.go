package saves

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// "While both sites are up, a close or fsync that succeeds has put the whole file and its metadata on
// disk at both", even one "with nothing left to save". `sync FILE` is such an fsync.
func TestS6AnFsyncThroughANewDescriptorPutsTheFileAtBothSites(t *testing.T) {
	t.Parallel()
	gridtest.Long(t)
	for how, reopen := range map[string]bool{"control, by the writer's descriptor": false, "by a new descriptor": true} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			g := gridtest.Start(t, "--stores=2", "--rtt=2ms", "--mbit=8")
			want, path := noise(12<<20), filepath.Join(g.Mount(gridtest.North), "result")
			g.Kill(gridtest.South)
			g.WaitFor("single-site mode", inMode(status.SingleSite))
			f, err := os.Create(path)
			succeed(t, err)
			_, err = f.Write(want)
			succeed(t, errors.Join(err, f.Sync()))
			if reopen {
				succeed(t, f.Close())
			}

			g.Start(gridtest.South)
			g.WaitFor("both sites to be up", func(r *status.Report) bool { return r.Healthy() })
			time.Sleep(3 * time.Second) // so that the mount has heard
			if reopen {
				f, err = os.OpenFile(path, os.O_RDWR, 0)
				succeed(t, err)
			}
			began := time.Now()
			succeed(t, errors.Join(f.Sync(), f.Close()))
			took := time.Since(began)

			g.Wipe(gridtest.North)
			g.WaitFor("a failover", func(r *status.Report) bool { return r.LeaseSite == gridtest.South })
			if got, err := g.Client(gridtest.South).ReadFile(t.Context(), "result"); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("fsync and close succeeded in %v with both sites up, and the file is lost with Northgate: %v", took, err)
			}
		})
	}
}
