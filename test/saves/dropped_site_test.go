package saves

import (
	"bytes"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A save that succeeds while the other site is down is "on two machines", and "survives the loss of a
// server" (promise 4). One that was waiting for that site when it was dropped is no exception.
func TestS3ASaveThatIsConfirmedAsSingleSiteSurvivesTheLossOfAStore(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for how, inFlight := range map[string]bool{"control, begun after the drop": false, "in flight at the drop": true} {
		t.Run(how, func(t *testing.T) {
			g := gridtest.StartCopyGrid(t, "--stores=2")
			want := noise(1 << 20)
			f, err := g.North.Create(g.Ctx, "result")
			g.Must(err)
			closed := make(chan error, 1)
			save := func() {
				_, err := f.Write(want)
				if err == nil {
					err = f.Close()
				}
				closed <- err
			}
			if inFlight {
				// Southmere dies after a store there has given its receipt, and before its
				// metadata servers have the record. The pause only widens that moment.
				g.Pause("southmere-meta1", "southmere-meta2")
				go save()
				time.Sleep(500 * time.Millisecond)
				if len(closed) > 0 {
					t.Fatal("the close did not wait for Southmere")
				}
				g.Wipe(gridtest.South)
			} else {
				g.Wipe(gridtest.South)
				g.WaitFor("single-site mode", inMode(status.SingleSite))
				go save()
			}
			g.Must(<-closed)
			info, err := g.North.Stat(g.Ctx, "result")
			g.Must(err)
			report := g.Status()
			t.Logf("the close succeeded; the grid is %s, the file is at %v, and %d files are counted as single-site", report.Mode, info.Sites(), report.SingleSiteFiles)

			time.Sleep(10 * time.Second) // for repair, if that were to make the second copy
			copies, err := g.Census("southmere-store1", "southmere-store2")
			g.Must(err)
			g.Wipe(copies[0].Store.Name)
			g.Start(copies[0].Store.Name)
			if got, err := g.Client(gridtest.North).ReadFile(g.Ctx, "result"); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("Northgate had %d copies, and the file is lost with one store's disk: %v", len(copies), err)
			}
		})
	}
}
