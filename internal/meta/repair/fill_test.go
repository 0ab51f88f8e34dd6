package repair

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestAFillIsPlannedFromTheFullestStoresToTheEmptiest(t *testing.T) {
	for name, c := range map[string]struct {
		stores [][2]uint64 // used, of a capacity
		want   []string
	}{
		"no stores":                  {},
		"nearly even":                {stores: [][2]uint64{{600, 1024}, {500, 1024}, {450, 1024}}},
		"a nearly empty site":        {stores: [][2]uint64{{128, 1024}, {128, 1024}, {0, 1024}}},
		"one new store":              {[][2]uint64{{640, 1024}, {896, 1024}, {0, 1024}}, []string{"1>2 384", "0>2 128"}},
		"two, of different sizes":    {[][2]uint64{{1024, 1024}, {0, 1024}, {0, 2048}}, []string{"0>2 512", "0>1 256"}},
		"a site that is nearly full": {[][2]uint64{{7168, 7168}, {0, 1024}}, []string{"0>1 768"}},
	} {
		var stores []*catalog.Store
		for id, s := range c.stores {
			stores = append(stores, &catalog.Store{ID: uint32(id), Room: catalog.Room{Capacity: s[1], Free: s[1] - s[0]}})
		}
		var got []string
		for _, step := range planFill(stores) {
			got = append(got, fmt.Sprintf("%d>%d %d", step.from.ID, step.to.ID, step.bytes))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: %q, want %q", name, got, c.want)
		}
	}
}

const lopsidedFiles = 24

func lopsidedText(i uint64) string { return fmt.Sprintf("%64d", i) }

// lopsided leaves two of the northern stores three quarters full, and the third empty.
func (g *rig) lopsided() {
	for i := range uint64(lopsidedFiles) {
		g.write(file+i, lopsidedText(i), north1+uint32(i%2), south1)
	}
	g.locked(func() {
		g.disks[north1].capacity, g.disks[north2].capacity, g.disks[north3].capacity = 1024, 1024, 1024
	})
}

// wantNorth counts the copies on each northern store, and reads every file from that site alone.
func (g *rig) wantNorth(want [3]int) {
	g.Helper()
	var got [3]int
	g.locked(func() {
		for i := range got {
			got[i] = len(g.disks[north1+uint32(i)].copies)
		}
	})
	if got != want {
		g.Errorf("the northern stores have %v copies, want %v", got, want)
	}
	g.power(false, south1)
	defer g.power(true, south1)
	for i := range uint64(lopsidedFiles) {
		if text, _ := g.read(file + i); text != lopsidedText(i) {
			g.Errorf("file %d has %q", i, text)
		}
	}
}

func TestANewStoreIsFilledOnceAndFromItsOwnSite(t *testing.T) {
	withRig(t, func(g *rig) {
		g.bug.Store(new(func(cmd *wire.StoreCommand) {
			for _, item := range cmd.GetReplicate() {
				if from := item.Blob.Copies; len(from) != 1 || from[0].Store > north2 || cmd.Urgent {
					g.Errorf("a copy was ordered from %v", from)
				}
			}
		}))
		g.lopsided()
		time.Sleep(6 * goneAfter)
		g.wantNorth([3]int{8, 8, 8})
		if made := len(g.copiesMade()); made != 8 {
			g.Errorf("%d copies were made", made)
		}
	})
}

func TestNoStoreIsFilledWhileASiteIsAway(t *testing.T) {
	withRig(t, func(g *rig) {
		g.lopsided()
		g.setSites(northOnly)
		time.Sleep(3 * goneAfter)
		g.wantNorth([3]int{12, 12, 0})
	})
}

func TestAMovedCopyStaysForItsReader(t *testing.T) {
	withRig(t, func(g *rig) {
		g.lopsided()
		_, layout := g.read(file)
		g.locked(func() { g.holds[file] = layout.Version })
		time.Sleep(3 * goneAfter)
		g.wantNorth([3]int{9, 8, 8})
	})
}

func TestMovedCopiesAreTakenBackIfTheNewStoreDies(t *testing.T) {
	withRig(t, func(g *rig) {
		ordered := make(chan struct{})
		notify := sync.OnceFunc(func() { close(ordered) })
		g.bug.Store(new(func(cmd *wire.StoreCommand) {
			if len(cmd.GetReplicate()) > 0 {
				notify()
			}
		}))
		g.lopsided()
		<-ordered
		time.Sleep(time.Second)
		g.power(false, north3)
		time.Sleep(2 * grace)
		g.wantNorth([3]int{12, 12, 8})
		if made := len(g.copiesMade()); made != 8 {
			g.Errorf("%d copies were made", made)
		}
	})
}
