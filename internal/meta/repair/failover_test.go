package repair

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A primary that dies between a store's deleting a copy and the record of that leaves an entry
// with no copy. The next must forget it, and must not take it for a loss, nor a loss for it.
func TestADeletionThatAFailoverInterruptedIsNotReportedAsALoss(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "old", north1, south1)
		g.write(file, "new", north1, south1)
		lost := g.write(file+1, "data", north2, south2)
		g.plant(func(cmd *wire.StoreCommand) {
			if len(cmd.GetDelete()) > 0 {
				g.locked(func() { g.deposed = true })
			}
		})
		time.Sleep(aWhile)
		g.stop()
		g.plant(func(*wire.StoreCommand) {})
		g.locked(func() {
			if left := len(g.disks[north1].copies) + len(g.disks[south1].copies); left == 4 {
				g.Fatal("nothing was deleted before the failover")
			}
			delete(g.disks[south2].copies, lost.Receipts[1].Copy.Serial)
		})

		var warnings strings.Builder
		g.log = slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
		g.promote()
		time.Sleep(aWhile)
		g.wantSafe(file, "new")
		g.wantSafe(file+1, "data")
		g.wantCopies(2, 2)
		g.stop()
		if got := warnings.String(); strings.Count(got, "lacks copies") != 1 || !strings.Contains(got, "store=store5 copies=1") {
			g.Errorf("only store5 has lost a copy, but the warnings are:\n%s", got)
		}
	})
}
