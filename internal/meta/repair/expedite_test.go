package repair

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// withoutBackground runs a test with a file whose copy only a save would ask for: its store at Southmere has just died.
func withoutBackground(t *testing.T, test func(*rig)) {
	withRig(t, func(g *rig) {
		g.write(file, "base", north1, south1)
		g.power(false, south1)
		time.Sleep(2 * downAfter)
		g.locked(func() { g.copying = 8 * time.Second })
		test(g)
	})
}

func TestY31ACopyThatSucceedsLateIsNoFailure(t *testing.T) {
	withoutBackground(t, func(g *rig) {
		g.locked(func() { g.connectsAt = time.Now().Add(800 * time.Millisecond) })
		g.must(g.repairer.Expedite(g.Context(), file))
	})
}

func TestY21ALongCopyOutlastsTheDeathOfItsSite(t *testing.T) {
	withoutBackground(t, func(g *rig) {
		time.AfterFunc(7900*time.Millisecond, func() {
			g.power(false, south2, south3)
			g.locked(func() { g.connectsAt = time.Now().Add(3 * time.Second) })
		})
		drop := time.AfterFunc(11*time.Second, func() { g.setSites(northOnly) })
		defer drop.Stop()
		g.must(g.repairer.Expedite(g.Context(), file))
	})
}

func TestY30ASaveTakesOverACopyFromTheCatchUp(t *testing.T) {
	withRig(t, func(g *rig) {
		g.setSites(northOnly)
		g.write(file, string(make([]byte, 2*batchBytes)), north1, north2)
		g.locked(func() { g.copying = time.Hour })
		g.setSites(wire.BothSites)
		time.Sleep(aMoment)
		g.locked(func() { g.copying = time.Second })
		ctx, cancel := context.WithTimeout(g.Context(), 2*time.Second)
		defer cancel()
		g.must(g.repairer.Expedite(ctx, file))
		if time.Sleep(2 * time.Hour); len(g.copiesMade()) != 1 {
			g.Errorf("the file crossed %d times", len(g.copiesMade()))
		}
	})
}

func TestQ32AskingStoresEndsOnlyOnceADeadOneIsMissed(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "saved unasked", north1, south1)
		began := time.Now()
		if g.must(g.repairer.AskStores(g.Context(), file)); time.Since(began) > roundTrip {
			g.Errorf("asking live stores took %v", time.Since(began))
		}
		g.power(false, south1)
		if g.must(g.repairer.AskStores(g.Context(), file)); g.state(south1) != wire.StoreInfo_DOWN {
			g.Errorf("the dead store is still %v", g.state(south1))
		}
	})
}

func TestY5ASurveyLetsAWholeFileGrowAndCopiesNothing(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file+1, "short", north1, south1)
		g.setSites(northOnly)
		g.stop() // no compaction
		for range 65 {
			g.must(g.save(file, g.upload(file, "x", north1, north2)))
		}
		more := g.upload(file, "y", north1, north2)
		if err := g.save(file, more); wire.KindOf(err) != wire.NeedsRepair {
			g.Fatalf("the file needs no survey: %v", err)
		}
		g.must(g.repairer.Survey(g.Context(), file))
		g.must(g.save(file, more))
		if g.must(g.repairer.Survey(g.Context(), file+1)); len(g.copiesMade()) > 0 {
			g.Error("a survey made a copy")
		}
	})
}

func TestX3451ASnapshotFindsTheFilesOfAStoreThatIsDown(t *testing.T) {
	withoutBackground(t, func(g *rig) {
		g.write(file+1, "whole", north1, south2)
		g.locked(func() {
			if !catalog.AnySingleSite(&g.keys) {
				g.Error("a snapshot would look at no file")
			}
		})
		var short []uint64
		g.must(g.repairer.EachSingleSite(g.Context(), func(kv.Reader, uint64) bool { return true }, func(ino uint64) { short = append(short, ino) }))
		if !slices.Equal(short, []uint64{file}) {
			g.Errorf("a snapshot would wait for the files %v", short)
		}
	})
}

func TestX3791ARestoreDoesNotWaitWithASaveForAStore(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "base", north1, south1)
		g.power(false, north1, south1, south2, south3)
		g.setSites(northOnly)
		saved := make(chan error, 1)
		go func() { saved <- g.repairer.Expedite(g.Context(), file) }()
		defer time.AfterFunc(time.Minute, func() { g.power(true, north1) }).Stop()
		time.Sleep(time.Second)
		if err := g.repairer.Expedite(WithoutAwaitingStores(g.Context()), file); err == nil {
			g.Error("the restore waited until the store was back")
		}
		g.must(<-saved)
	})
}

func TestX3452ASaveWaitsForTheStoreThatHasItsFilesStart(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "base", north1, south1)
		g.power(false, north1, south1, south2, south3)
		g.setSites(northOnly)
		defer time.AfterFunc(time.Minute, func() { g.power(true, north1) }).Stop()
		g.must(g.repairer.Expedite(g.Context(), file))
		g.wantCopies(2, 0)
	})
}

func TestX3850ASaveWaitsForTheSiteThatHasItsFilesStart(t *testing.T) {
	knownbug.Open(t, "X3850")
	withRig(t, func(g *rig) {
		g.setSites(wire.BothSites &^ northOnly)
		g.write(file, "base", south1, south2)
		g.power(false, south1, south2, south3)
		g.setSites(northOnly)
		defer time.AfterFunc(time.Minute, func() { g.power(true, south1) }).Stop()
		g.must(g.repairer.Expedite(g.Context(), file))
	})
}
