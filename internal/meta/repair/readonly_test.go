package repair

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func (g *rig) turnReadOnly(id uint32) {
	g.locked(func() { g.disks[id].fault = &wire.DiskFault{Kind: wire.DiskFault_READ_ONLY} })
}

func TestALastCopyOnAReadOnlyDiskIsCopiedAtOnce(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "data", north1, south1)
		g.turnReadOnly(south1)
		time.Sleep(aMoment)
		g.swap(north1, emptyDisk())
		time.Sleep(2 * aMoment)
		if len(g.copiesMade()) != 1 {
			g.Errorf("%d copies were made; backlog: %v", len(g.copiesMade()), g.backlog())
		}
		time.Sleep(goneAfter + aWhile)
		g.wantSafe(file, "data")
	})
}

func TestAReadOnlyDiskIsReadAndCopiedAfterItsStoreIsGivenUp(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "data", north1, south1)
		g.locked(func() {
			for _, d := range g.disks {
				d.full = true // so that nothing can be replaced yet
			}
		})
		g.turnReadOnly(south1)
		g.power(false, north1)
		time.Sleep(goneAfter + aWhile)
		if text, _ := g.read(file); text != "data" || g.state(south1) != wire.StoreInfo_GONE || len(g.counted(file)) > 0 {
			g.Errorf("read %q, with copies counted on %v, and the store %v", text, g.counted(file), g.state(south1))
		}
		g.promote()
		g.read(file)
		g.locked(func() { g.disks[north2].full, g.disks[south2].full = false, false })
		time.Sleep(aWhile)
		g.wantSafe(file, "data")
		if backlog := g.backlog(); backlog.DeadCopies+backlog.UntidyBlobs != 0 {
			g.Errorf("backlog: %v", backlog)
		}
	})
}

func TestAStoreThatWasGivenUpReturnsWithAReadOnlyDisk(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "data", north1, south1)
		g.power(false, north1, south1)
		time.Sleep(goneAfter + aWhile)
		if g.backlog().UnreachableFiles != 1 {
			g.Errorf("backlog: %v", g.backlog())
		}
		g.turnReadOnly(south1)
		g.power(true, south1)
		time.Sleep(aWhile)
		g.wantSafe(file, "data")

		g.locked(func() { g.disks[south1].fault = nil })
		time.Sleep(2 * aWhile)
		g.wantSafe(file, "data")
		g.wantCopies(1, 1)
	})
}
