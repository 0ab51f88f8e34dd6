package repair

import (
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

func (d *disk) free() uint64 {
	free := d.capacity
	for _, c := range d.copies {
		free -= min(free, uint64(len(c.data)))
	}
	return free
}

// loseSouth leaves files of the given blobs with one copy, on north1, and the other northern stores with the given room.
func (g *rig) loseSouth(room2, room3 uint64, files ...[]int) {
	for i, blobs := range files {
		for _, size := range blobs {
			g.must(g.save(file+uint64(i), g.upload(file+uint64(i), strings.Repeat("x", size), north1, south1)))
		}
	}
	g.locked(func() { g.disks[north2].capacity, g.disks[north3].capacity = room2, room3 })
	g.power(false, south1, south2, south3)
	g.setSites(northOnly)
	time.Sleep(2 * downAfter)
}

func TestX1641AFileIsCopiedForASaveOnlyIfAllOfItFits(t *testing.T) {
	for name, c := range map[string]struct {
		blobs        []int
		room2, room3 uint64
		fits         bool
	}{
		"with room to spare":          {[]int{300, 300, 300}, 9000, 9000, true},
		"in only one way":             {[]int{600, 200, 200}, 640, 420, true},
		"but for its last blob":       {[]int{300, 300, 300}, 320, 320, false},
		"but for the room for saves":  {[]int{500, 500}, 505, 505, false},
		"in all, but not in one blob": {[]int{900}, 640, 640, false},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(g *rig) {
				g.loseSouth(c.room2, c.room3, c.blobs)
				began := time.Now()
				err := g.repairer.Expedite(g.Context(), file)
				if made := len(g.copiesMade()); c.fits && (err != nil || made != len(c.blobs)) {
					g.Errorf("%d copies were made: %v", made, err)
				} else if !c.fits && (!errors.Is(err, wire.NoSpace) || made != 0 || time.Since(began) != 0) {
					g.Errorf("%d copies were made in %v: %v", made, time.Since(began), err)
				}
				g.locked(func() {
					if g.disks[north2].free() == 0 || g.disks[north3].free() == 0 {
						g.Error("a store was filled")
					}
				})
			})
		})
	}
}

func TestX1641TwoFilesDoNotEachTakeHalfOfTheRoomThatOneNeeds(t *testing.T) {
	withRig(t, func(g *rig) {
		g.loseSouth(700, 700, []int{300, 300, 300}, []int{300, 300, 300})
		g.locked(func() { g.copying = 5 * time.Second })
		var errs [2]error
		var both sync.WaitGroup
		for i := range errs {
			both.Go(func() { errs[i] = g.repairer.Expedite(g.Context(), file+uint64(i)) })
		}
		both.Wait()
		if made := g.copiesMade(); (errs[0] == nil) == (errs[1] == nil) || !errors.Is(errors.Join(errs[:]...), wire.NoSpace) || len(made) != 3 {
			g.Errorf("copies of %v were made: %v", made, errs)
		}
	})
}

func TestX1642TheNextPrimaryGoesOnFromTheFindingThatASiteIsStoreless(t *testing.T) {
	withRig(t, func(g *rig) {
		g.power(false, north1, north2, north3)
		time.Sleep(storelessAfter / 2)
		g.promote()
		if time.Sleep(storelessAfter - downAfter); g.repairer.Storeless() != 0 {
			g.Fatal("a count that had not ended was carried over")
		}
		time.Sleep(2 * downAfter)
		g.promote()
		if time.Sleep(downAfter); g.repairer.Storeless() != northOnly {
			g.Fatalf("the storeless sites are %02b", g.repairer.Storeless())
		}
		g.power(true, north1)
		time.Sleep(downAfter)
		g.locked(func() {
			if marked := catalog.Storeless(&g.keys); marked != 0 {
				g.Errorf("with a store back, the marked sites are %02b", marked)
			}
		})
	})
}

func TestX4205AFailoverDoesNotPutOffTheDropOfAStorelessSite(t *testing.T) {
	knownbug.Open(t, "X4205")
	const promised, failover = 45 * time.Second, storelessAfter - 5*time.Second
	withRig(t, func(g *rig) {
		g.power(false, north1, north2, north3)
		time.Sleep(failover)
		g.promote()
		if time.Sleep(promised - failover); g.repairer.Storeless() != northOnly {
			g.Errorf("after %v the storeless sites are %02b", promised, g.repairer.Storeless())
		}
	})
}

func TestX1642AnEditWaitsUntilAStorelessSiteIsDropped(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "base", north1, south1)
		g.power(false, south1, south2, south3)
		time.Sleep(2 * downAfter)
		time.AfterFunc(storelessAfter, func() { g.setSites(northOnly) })
		g.must(g.repairer.Expedite(g.Context(), file))
		g.wantCopies(2, 0)
	})
}
