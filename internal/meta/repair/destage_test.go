package repair

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (g *rig) wantDestaged() {
	g.Helper()
	if backlog := g.backlog(); backlog.InlineFiles != 0 || backlog.InlineBytes != 0 {
		g.Fatalf("backlog: %v", backlog)
	}
}

func (g *rig) changeStores(change func(kv.Txn, uint32) (*catalog.Store, error), stores ...uint32) {
	for _, id := range stores {
		g.must(g.Update(g.Context(), func(tx kv.Txn, _ catalog.Env) error {
			_, err := change(tx, id)
			return err
		}))
	}
}

func TestBlobsDestageThoughAStoreNeverAnswersAnOrder(t *testing.T) {
	withRig(t, func(g *rig) {
		g.locked(func() { g.mislays = 1 })
		for i := range uint64(7) {
			g.write(file+i, "inline")
		}
		time.Sleep(firstPatience + aMoment)
		g.wantDestaged()
	})
}

func TestBlobsDestageOverAVerySlowLink(t *testing.T) {
	withRig(t, func(g *rig) {
		g.locked(func() { g.destaging = 3 * firstPatience })
		g.write(file, "inline")
		time.Sleep(8 * firstPatience)
		g.wantDestaged()
	})
}

func TestABlobDestagesOnACopyThatCannotBeBettered(t *testing.T) {
	withRig(t, func(g *rig) {
		// Each site gets its copy while the other's stores are down.
		g.power(false, south1, south2, south3)
		g.write(file, "inline")
		time.Sleep(2 * downAfter)
		g.power(false, north1, north2, north3)
		time.Sleep(2 * downAfter)
		g.power(true, south1, south2, south3)
		time.Sleep(2 * aMoment)
		g.changeStores(catalog.Drain, north1, north2, north3)
		g.power(true, north1, north2, north3)
		time.Sleep(2 * aMoment)
		g.wantDestaged()
	})
}

func TestEveryBlobDestagesOnceTheFaultsHaveStopped(t *testing.T) {
	all := []uint32{north1, north2, north3, south1, south2, south3}
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withRig(t, func(g *rig) {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 40 {
					for range random.IntN(8) {
						g.write(file+random.Uint64N(50), "inline")
					}
					g.randomFault(random, all[random.IntN(len(all))])
					time.Sleep([]time.Duration{roundTrip / 2, 3 * roundTrip, watchEvery, 2 * downAfter}[random.IntN(4)])
				}
				g.setSites(wire.BothSites)
				g.power(true, all...)
				g.changeStores(catalog.Reinstate, all...)
				g.locked(func() {
					for _, d := range g.disks {
						d.full = false
					}
					g.mislays = 0
				})
				time.Sleep(aWhile)
				g.wantDestaged()
			})
		})
	}
}

func (g *rig) randomFault(random *rand.Rand, store uint32) {
	switch random.IntN(10) {
	case 0:
		g.promote()
	case 1, 2:
		g.setSites(wire.Sites(1 + random.IntN(3)))
	case 3, 4:
		g.power(random.IntN(2) == 0, store)
	case 5:
		g.locked(func() { g.disks[store] = &disk{copies: map[uint64]*held{}} })
	case 6:
		g.locked(func() { g.disks[store].life = 0 })
	case 7:
		g.locked(func() { g.disks[store].full = !g.disks[store].full })
	case 8:
		g.changeStores(catalog.Drain, store)
	case 9:
		g.locked(func() { g.mislays = random.IntN(2) })
	}
}

// inlineOrAtBothSites reports whether a file's bytes are still in the catalog, or are intact on a
// running store at each site.
func (g *rig) inlineOrAtBothSites(blob catalog.BlobName) (safe bool) {
	if _, layout := g.read(blob.Ino); layout.Blobs[0].Inline != nil {
		return true
	}
	g.locked(func() {
		var sites wire.Sites
		for id, d := range g.disks {
			for _, h := range d.copies {
				if h.name == blob && !h.rotten && !d.off {
					sites |= wire.SiteSet(int(id-1) / 3)
				}
			}
		}
		safe = sites == wire.BothSites
	})
	return safe
}

func TestInlineBytesAreKeptIfTheFirstCopyIsLostBeforeTheSecondIsMade(t *testing.T) {
	for name, harm := range map[string]func(*disk){
		"burnt":   func(d *disk) { d.off, d.copies = true, map[uint64]*held{} },
		"swapped": func(d *disk) { *d = disk{copies: map[uint64]*held{}} },
		"rotten": func(d *disk) {
			for _, h := range d.copies {
				h.rotten = true
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(g *rig) {
				g.power(false, south1, south2, south3)
				blob := catalog.BlobName{Ino: file, ID: catalog.IDOf(g.write(file, "inline").Id)}
				time.Sleep(watchEvery)
				_, layout := g.read(file)
				g.locked(func() { harm(g.disks[layout.Blobs[0].Copies[0].Store]) })
				g.power(true, south1, south2, south3)
				g.wantDestagedSafely(blob)
			})
		})
	}
}

func TestInlineBytesAreKeptIfOneStoreDiesWhileTheOtherIsSlowToTakeThem(t *testing.T) {
	withRig(t, func(g *rig) {
		var orders atomic.Int32
		g.plant(func(cmd *wire.StoreCommand) {
			if len(cmd.GetPut()) == 0 || orders.Add(1) != 2 {
				return
			}
			time.Sleep(time.Second)
			g.locked(func() {
				for _, d := range g.disks {
					d.off = len(d.copies) > 0
				}
			})
		})
		g.wantDestagedSafely(catalog.BlobName{Ino: file, ID: catalog.IDOf(g.write(file, "inline").Id)})
	})
}

func (g *rig) wantDestagedSafely(blob catalog.BlobName) {
	g.Helper()
	for range 4 * downAfter / roundTrip {
		if time.Sleep(roundTrip); !g.inlineOrAtBothSites(blob) {
			g.Fatal("the inline bytes were given up while a site had no copy")
		}
	}
	g.wantDestaged()
}
