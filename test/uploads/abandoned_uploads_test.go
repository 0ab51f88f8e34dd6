package uploads

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/admin/status"
	"github.com/twinfs/twinfs/test/gridtest"
)

// A job that is over its quota goes on trying to save its checkpoint. Each try is uploaded, and then
// refused. Those uploads are in no file, and nobody has them open, so their space must come back.
func TestS7RefusedSavesDoNotFillTheStoresForGoodWhileASiteIsAway(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	for how, away := range map[string]bool{"control, with both sites": false, "with a site away": true} {
		t.Run(how, func(t *testing.T) {
			g := gridtest.StartCopyGrid(t, "--stores=2", "--set=store_capacity=32MiB")
			for _, line := range []string{"user add ada", "credential issue user/ada", "quota set user ada --bytes 1MiB"} {
				g.Run(strings.Fields(line)...)
			}
			if away {
				g.Kill(gridtest.South)
				g.WaitFor("single-site mode", inMode(status.SingleSite))
			}
			ada, checkpoint, refused := g.ClientOf("ada", gridtest.North), gridtest.Noise(2<<20), 0
			for range 40 {
				switch err := ada.WriteFile(g.Ctx, "checkpoint", checkpoint, 0o644); {
				case errors.Is(err, client.ErrOverQuota):
					refused++
				case !errors.Is(err, client.ErrNoSpace):
					t.Fatalf("a save over the quota gave %v", err)
				}
			}
			g.Must(ada.Close())

			gridtest.Eventually(t, "another user to be able to save", func() error {
				if err := g.North.WriteFile(g.Ctx, "result", checkpoint, 0o644); err != nil {
					return fmt.Errorf("the grid has no files, %d saves were refused, and now: %w", refused, err)
				}
				return nil
			})
		})
	}
}
