package recovery

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A file is saved at both sites while southmere-meta1 is away. Northgate is then destroyed, and Southmere
// restarts. Its second server, which has the file, is up a moment after the operator's order. The
// order gives up only what Northgate alone had, and that is nothing.
func TestM4APromotionKeepsWhatThePromotedSiteHas(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for name, late := range map[string]bool{"the newer server is late": true, "control, it is there first": false} {
		t.Run(name, func(t *testing.T) {
			const older, newer = "southmere-meta1", "southmere-meta2"
			g, data := startCopyGrid(t), noise(1<<20)
			g.Save("before", []byte("any"))
			g.WaitHealthy()
			g.Kill(older)
			g.Save("result", data)
			g.WaitForOneCopyAtEachSite()
			g.Kill(gridtest.North, newer)
			g.Wipe(gridtest.North)
			g.Start(older)
			if !late {
				g.Start(newer)
			}
			g.WaitFor("the running voters to hear one another", func(r *status.Report) bool {
				up := func(name string) bool {
					return slices.ContainsFunc(r.Nodes, func(n status.Node) bool { return n.Name == name && n.State != status.Down })
				}
				return up(older) && up(gridtest.Witness) && up(newer) != late
			})

			promoted := make(chan string, 1)
			go func() {
				output, _ := g.Try("promote", gridtest.South, "--lose", gridtest.North)
				promoted <- output
			}()
			if late {
				for end := time.Now().Add(5 * time.Second); time.Now().Before(end) && !strings.Contains(g.Log(older), "asked to promote itself"); {
					time.Sleep(50 * time.Millisecond)
				}
				g.Start(newer)
			}
			said := <-promoted
			if g.Status().LeaseSite == "" { // to refuse that order, or to let it lapse, is right too
				said = g.Run("promote", gridtest.South, "--lose", gridtest.North)
			}

			g.North = g.Client(gridtest.South)
			got, err := g.North.ReadFile(g.Ctx, "result")
			if bytes.Equal(got, data) {
				return
			}
			t.Errorf("a file that was saved at both sites is lost (%v), though the operator was told:\n%s", err, said)

			g.Start(gridtest.North)
			g.WaitHealthy()
			g.OutlastTheSweep(gridtest.South)
			salvaged := filepath.Join(t.TempDir(), "salvaged")
			_, err = g.Try("salvage", salvaged)
			if got, _ := os.ReadFile(filepath.Join(salvaged, "result")); !bytes.Equal(got, data) {
				t.Errorf("nor can it be salvaged (%v); Southmere's stores still have its bytes: %v", err, g.IntactAt(gridtest.South, data))
			}
		})
	}
}
