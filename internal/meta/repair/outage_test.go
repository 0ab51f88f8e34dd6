package repair

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// wantOn checks how many of some stores have an upload on their disks.
func (g *rig) wantOn(u *wire.Upload, want int, stores ...uint32) {
	g.Helper()
	got := 0
	g.locked(func() {
		for _, id := range stores {
			for _, h := range g.disks[id].copies {
				if h.name.ID == catalog.IDOf(u.Id) {
					got++
					break
				}
			}
		}
	})
	if got != want {
		g.Fatalf("%d of stores %v have blob %v, and %d should", got, stores, u.Id, want)
	}
}

func (g *rig) startDrain(store uint32) {
	g.must(g.Update(g.Context(), func(tx kv.Txn, _ catalog.Env) error { _, err := catalog.Drain(tx, store); return err }))
}

func TestY2WhatWasConfirmedInAnOutageStaysOnTwoMachines(t *testing.T) {
	for name, fault := range map[string]func(*rig){
		"drained": func(g *rig) { g.startDrain(north1) },
		"dead":    func(g *rig) { g.power(false, north1) },
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(g *rig) {
				u := g.write(file, "base", north1, south1)
				g.setSites(northOnly)
				g.must(g.repairer.Expedite(g.Context(), file))
				fault(g)
				time.Sleep(goneAfter + aWhile)
				g.wantOn(u, 2, north2, north3)

				g.setSites(wire.BothSites)
				time.Sleep(aWhile)
				g.wantOn(u, 1, north2, north3)
				if left := g.backlog(); left.UntidyBlobs != 0 {
					g.Errorf("repair has yet to finish: %v", left)
				}
			})
		})
	}
}

func TestY22SecondCopiesStayUntilTheWholeFileHasCrossed(t *testing.T) {
	withRig(t, func(g *rig) {
		g.setSites(northOnly)
		first := g.write(file, "first", north1, north2)
		g.must(g.save(file, g.upload(file, string(make([]byte, 2*batchBytes)), north1, north2)))
		g.locked(func() { g.copying = time.Hour })
		g.setSites(wire.BothSites)
		var crossed *wire.Receipt
		g.locked(func() {
			crossed = g.put(south1, catalog.BlobName{Ino: file, ID: catalog.IDOf(first.Id)}, []byte("first")).Receipt
		})
		g.must(g.Update(g.Context(), func(tx kv.Txn, env catalog.Env) error {
			_, err := catalog.AddCopies(tx, env, []*wire.Receipt{crossed}, catalog.NoAnswers)
			return err
		}))
		time.Sleep(aWhile)
		g.wantOn(first, 2, north1, north2, north3)

		time.Sleep(time.Hour)
		g.wantCopies(2, 2)
	})
}

func TestQ1CopiesOnStoresThatAreDownAreNotCounted(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "unreachable", north1, south1)
		g.must(g.save(file, g.upload(file, "twice", north1, south1)))
		g.write(file+1, "single-site", north2, south1)
		g.write(file+2, "whole", north2, south2)
		want := func(short, unreachable uint64) {
			g.Helper()
			time.Sleep(2 * downAfter)
			if got := g.backlog(); got.Files != short || got.SingleSiteFiles != short || got.UnreachableFiles != unreachable || got.StoresInSurvey != 0 {
				g.Errorf("%d files are short of a copy and %d cannot be read, but the backlog is %v", short, unreachable, got)
			}
		}
		g.power(false, north1, south1)
		want(2, 1)
		g.power(true, south1)
		want(1, 0)
		g.power(true, north1)
		want(0, 0)
	})
}

func TestX3302ADrainInAnOutageEnds(t *testing.T) {
	for name, before := range map[string]func(*rig){
		"half destaged": func(g *rig) {
			g.power(false, north2, north3, south1, south2, south3)
			g.write(file, "inline")
			time.Sleep(2*downAfter + firstPatience)
			g.setSites(northOnly)
			g.power(true, north2, north3)
		},
		"on three stores": func(g *rig) {
			g.setSites(northOnly)
			g.write(file, "stored", north1, north2)
			g.power(false, north1)
			time.Sleep(2 * downAfter)
			g.must(g.repairer.Expedite(g.Context(), file))
			g.power(true, north1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(g *rig) {
				holds := func() (found bool) {
					g.must(g.View(g.Context(), func(rd kv.Reader) error {
						return catalog.EachEntry(rd, north1, 0, func(e catalog.Entry) bool { found = !e.Dead(); return !found })
					}))
					return found
				}
				before(g)
				if time.Sleep(aWhile); !holds() {
					g.Fatal("there is nothing to drain")
				}
				g.startDrain(north1)
				if time.Sleep(aWhile); holds() {
					g.Error("the store still has its copy")
				}
			})
		})
	}
}

func TestX3305ASaveCopiesFromAStoreThatAnswersThoughItsSiteIsOutOfSync(t *testing.T) {
	withRig(t, func(g *rig) {
		u := g.write(file, "base", north1, south1)
		g.power(false, north1)
		g.setSites(northOnly)
		time.Sleep(2 * downAfter)
		began := time.Now()
		g.must(g.repairer.Expedite(g.Context(), file))
		if g.wantOn(u, 2, north2, north3); time.Since(began) > 5*time.Second {
			g.Errorf("it waited %v", time.Since(began))
		}
	})
}
