package repair

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	aMoment = 2 * time.Second
	aWhile  = 3 * grace // long enough for anything dead to be deleted
)

var reader = auth.Identity{Role: auth.RoleUser, Name: "reader"}

func (g *rig) state(id uint32) wire.StoreInfo_State {
	stores, err := g.repairer.listStores(g.Context())
	g.must(err)
	return stores[id-1].State
}

func TestAnIdleGridWritesNothing(t *testing.T) {
	withRig(t, func(g *rig) {
		var before, after int
		g.locked(func() { before = g.records })
		time.Sleep(aWhile)
		if g.locked(func() { after = g.records }); after != before || !g.repairer.HasStore(1) {
			g.Errorf("%d transactions", after-before)
		}
	})
}

func TestAShortOutageCausesNoCopyingAndALongOneDoes(t *testing.T) {
	withRig(t, func(g *rig) {
		for i := range uint64(600) {
			g.write(file+i, "data", north1, south1)
		}
		g.power(false, south1)
		time.Sleep(goneAfter * 3 / 4)
		g.promote()
		time.Sleep(goneAfter * 3 / 4)
		if state := g.state(south1); state != wire.StoreInfo_DOWN || len(g.copiesMade()) > 0 {
			g.Fatalf("the store is %v, and %d copies were made", state, len(g.copiesMade()))
		}
		time.Sleep(goneAfter / 2)
		g.wantCopies(600, 600)

		g.power(true, south1)
		time.Sleep(aWhile)
		if g.wantCopies(600, 600); g.state(south1) != wire.StoreInfo_UP {
			g.Error("the store was not taken back")
		}
	})
}

func TestAWipedStoreIsRebuiltAtOnce(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "data", north1, south1)
		g.locked(func() { g.disks[south1] = &disk{copies: map[uint64]*held{}} })
		time.Sleep(2 * aMoment)
		g.wantCopies(1, 1)
	})
}

func TestASiteThatReturnsGetsOnlyWhatChanged(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "untouched", north1, south1)
		g.write(file+1, "old", north1, south1)
		g.power(false, south1, south2, south3)
		g.setSites(northOnly)
		for range 100 {
			g.write(file+1, "new", north1, north2)
		}
		time.Sleep(3 * goneAfter)
		if g.wantCopies(3, 0); g.backlog().SingleSiteFiles != 1 || g.repairer.HasStore(1) {
			g.Errorf("backlog: %v", g.backlog())
		}

		g.power(true, south2)
		g.setSites(wire.BothSites)
		time.Sleep(aMoment)
		g.power(true, south1, south3)
		time.Sleep(grace - 2*aMoment)
		g.wantCopies(3, 3) // the site's stale readers may still be reading the old generation
		time.Sleep(aWhile)
		if g.wantCopies(2, 2); !slices.Equal(g.copiesMade(), []uint64{file + 1}) {
			g.Errorf("copied %v", g.copiesMade())
		}
	})
}

// The blob has a copy to spare, from an append while the site was away, and so is in a queue.
func TestACopyIsNotMadeAgainWhileItsRestartedStoreIsCompared(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "base", north1, south1)
		g.power(false, south1, south2, south3)
		g.setSites(northOnly)
		time.Sleep(aMoment)
		g.must(g.repairer.Expedite(g.Context(), file))
		g.locked(func() { g.copied, g.listing, g.disks[south1].life = nil, 3*aMoment, 0 })
		g.power(true, south1, south2, south3)
		time.Sleep(aMoment)
		g.setSites(wire.BothSites)
		time.Sleep(aWhile)
		if len(g.copiesMade()) > 0 || g.backlog().UntidyBlobs > 0 {
			g.Errorf("copied %v", g.copiesMade())
		}
	})
}

func TestTheMostEndangeredGoFirstAndABadFileHoldsUpNothing(t *testing.T) {
	withRig(t, func(g *rig) {
		const many = 8000
		g.stop()
		g.setSites(northOnly)
		bad := g.write(file, "bad", north1, north2)
		for i := range uint64(many) {
			g.write(file+2+i, "data", north1, north2)
		}
		g.write(file+1, "lone", north1, north3)
		g.locked(func() {
			g.disks[north3] = &disk{copies: map[uint64]*held{}}
			for _, r := range bad.Receipts {
				g.disks[r.Copy.Store].copies[r.Copy.Serial].rotten = true
			}
		})
		g.power(false, north1) // so that nothing can be done for the lone copy yet
		g.promote()
		time.Sleep(2 * downAfter)
		g.power(true, north1)
		g.setSites(wire.BothSites)
		g.stop()
		g.beat(g.Context(), g.repairer, north1)
		g.promote()
		time.Sleep(aMoment)
		if at := slices.Index(g.copiesMade(), file+1); at < 0 || at > 20*batchBlobs || g.backlog().Files != 1 {
			g.Errorf("the lone copy was number %d; backlog: %v", at, g.backlog())
		}
		time.Sleep(aWhile)
		g.wantCopies(many+1+2, many+1)
	})
}

func TestExpediteMakesABaseWholeForTheMode(t *testing.T) {
	for name, c := range map[string]struct {
		fault  func(*rig)
		stores []uint32
	}{
		"site away":  {func(g *rig) { g.setSites(northOnly) }, []uint32{north1, north2}},
		"store down": {func(g *rig) { g.power(false, south1) }, []uint32{north1, south2}},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(g *rig) {
				g.write(file, "base", north1, south1)
				c.fault(g)
				time.Sleep(2 * downAfter)
				more := g.upload(file, "more", c.stores...)
				if err := g.save(file, more); !errors.Is(err, wire.NeedsRepair) {
					g.Fatal(err)
				}
				g.must(g.repairer.Expedite(g.Context(), file))
				time.Sleep(aMoment)
				g.must(g.save(file, more))

				g.setSites(wire.BothSites)
				g.power(true, south1)
				time.Sleep(aWhile)
				g.wantCopies(2, 2)
			})
		})
	}
}

func TestExpediteSaysWhyItCannotHelp(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "base", north1, south1)
		g.setSites(northOnly)
		g.locked(func() { g.disks[north2].full, g.disks[north3].full = true, true })
		if err := g.repairer.Expedite(g.Context(), file); !errors.Is(err, wire.NoSpace) {
			g.Error(err)
		}
	})
}

// Stores that lost power register again before the primary finds that its connections to them are dead.
func TestX480ExpediteOutlastsThePrimarysOwnReconnection(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "base", north1, south1)
		g.locked(func() { g.connectsAt = time.Now().Add(time.Hour) })
		g.setSites(northOnly)
		began := time.Now()
		if err := g.repairer.Expedite(g.Context(), file); !errors.Is(err, wire.Unreachable) || time.Since(began) > 6*time.Second {
			g.Errorf("with no store in reach, it gave %v after %v", err, time.Since(began))
		}
		g.locked(func() { g.connectsAt = time.Now().Add(3 * time.Second) })
		g.must(g.repairer.Expedite(g.Context(), file))
	})
}

func TestInlineBlobsDestageInBatches(t *testing.T) {
	withRig(t, func(g *rig) {
		for i := range uint64(2000) {
			g.write(file+i, "inline")
		}
		time.Sleep(aMoment)
		g.wantCopies(2000, 2000)
		if text, layout := g.read(file); text != "inline" || layout.Blobs[0].Inline != nil || g.backlog().Files != 0 {
			g.Errorf("layout %v; missing copies %v", layout, g.backlog())
		}
		g.setSites(northOnly)
		g.write(file-1, "inline")
		time.Sleep(aMoment)
		g.wantCopies(2002, 2000)
	})
}

func TestAnUploadIsSweptUnlessItsWriterHoldsTheFile(t *testing.T) {
	withRig(t, func(g *rig) {
		g.locked(func() { g.holds[file], g.holds[file+1] = 0, 0 })
		slow := g.upload(file, "slow", north1, south1)
		g.upload(file+1, "abandoned later", north1, south1)
		late := g.upload(file+2, "abandoned", north1, south1)
		time.Sleep(aWhile)
		g.wantCopies(2, 2)
		if err := g.save(file+2, late); !errors.Is(err, wire.NeedsCopy) {
			g.Error(err)
		}
		g.must(g.save(file, slow))
		g.locked(func() { clear(g.holds) })
		time.Sleep(aWhile)
		g.wantCopies(1, 1)
	})
}

func TestADeadCopyOutlastsItsGraceAndItsReaders(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "held", north1, south1)
		g.write(file+1, "not held", north1, south1)
		time.Sleep(aWhile)
		g.locked(func() { g.holds[file] = 1 })
		g.write(file, "new", north1, south1)
		g.write(file+1, "new", north1, south1)
		time.Sleep(grace - aMoment)
		g.promote()
		time.Sleep(grace - aMoment)
		g.wantCopies(4, 4)
		time.Sleep(aWhile)
		g.wantCopies(3, 3)
		g.locked(func() { g.holds[file] = 2 })
		time.Sleep(grace)
		g.wantCopies(2, 2)
	})
}

func TestADeadCopyWaitsForAClientThatHasNotReportedSinceItDied(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "old", north1, south1)
		g.write(file+1, "old", north1, south1)
		time.Sleep(aWhile)
		g.write(file, "replaced before the silence", north1, south1)
		time.Sleep(grace / 2)
		g.locked(func() { g.silentSince = time.Now() })
		g.write(file+1, "replaced during it", north1, south1)
		time.Sleep(10 * grace)
		g.wantCopies(3, 3)
		g.locked(func() { g.silentSince = time.Time{} })
		time.Sleep(grace)
		g.wantCopies(2, 2)
	})
}

func TestAReadersReportIsVerifiedBeforeItIsBelieved(t *testing.T) {
	withRig(t, func(g *rig) {
		u := g.write(file, "data", north1, south1)
		g.locked(func() { g.disks[south1].copies[u.Receipts[1].Copy.Serial].rotten = true })
		for _, r := range u.Receipts {
			report := &wire.ReportCopy{Ino: file, Blob: u.Id, Copy: r.Copy}
			_, err := g.repairer.Handle(g.Context(), reader, &wire.Upkeep{Op: &wire.Upkeep_Report{Report: report}})
			g.must(err)
		}
		time.Sleep(aWhile)
		g.wantCopies(1, 1)
		g.power(false, north1)
		if text, _ := g.read(file); text != "data" || len(g.copiesMade()) != 1 {
			g.Errorf("read %q after %d copies", text, len(g.copiesMade()))
		}
	})
}

func TestAStoreIsRemovedOnlyOnceItIsDrained(t *testing.T) {
	withRig(t, func(g *rig) {
		ask := func(who auth.Identity, action wire.ChangeStore_Action) error {
			change := &wire.ChangeStore{Name: identity(north1).Name, Action: action}
			_, err := g.repairer.Handle(g.Context(), who, &wire.Upkeep{Op: &wire.Upkeep_ChangeStore{ChangeStore: change}})
			return err
		}
		admin := auth.Identity{Role: auth.RoleAdmin}
		g.write(file, "data", north1, south1)
		if err := ask(reader, wire.ChangeStore_DRAIN); !errors.Is(err, wire.Unauthorized) {
			g.Error(err)
		}
		if err := ask(admin, wire.ChangeStore_REMOVE); !errors.Is(err, wire.NotPermitted) {
			g.Error(err)
		}
		g.must(ask(admin, wire.ChangeStore_DRAIN))
		time.Sleep(aMoment)
		g.must(ask(admin, wire.ChangeStore_REMOVE))
		time.Sleep(aWhile)
		g.power(false, north1)
		if g.wantCopies(1, 1); g.backlog().DeadCopies != 0 {
			g.Errorf("backlog: %v", g.backlog())
		}
	})
}

func (g *rig) remove(store uint32, force bool) error {
	_, err := g.repairer.obey(g.Context(), &wire.ChangeStore{Name: identity(store).Name, Action: wire.ChangeStore_REMOVE, Force: force})
	return err
}

func TestX529AStoreStaysWhileItsOverwrittenContentsAreRead(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "old", north1, south1)
		g.locked(func() { g.holds[file] = 0 })
		g.must(g.save(file, g.upload(file, "new", north1, south1), &wire.Edit{Kind: wire.Edit_TRUNCATE}))
		_, err := g.repairer.obey(g.Context(), &wire.ChangeStore{Name: identity(north1).Name, Action: wire.ChangeStore_DRAIN})
		g.must(err)
		time.Sleep(aWhile)
		if err := g.remove(north1, false); !errors.Is(err, wire.NotEmpty) {
			g.Fatalf("with the file open: %v", err)
		}
		g.locked(func() { delete(g.holds, file) })
		g.must(g.remove(north1, false))
	})
}

func TestX555AStoreRegistersThoughAnotherHistoryGaveItTheSameIncarnation(t *testing.T) {
	withRig(t, func(g *rig) {
		g.power(false, north1)
		var row *catalog.Store
		g.must(g.Update(g.Context(), func(tx kv.Txn, _ catalog.Env) (err error) {
			catalog.KeepOrphans(tx, 0) // as a restore does
			row, err = catalog.StoreByName(tx, identity(north1).Name)
			return err
		}))
		beat := &wire.Upkeep_Heartbeat{Heartbeat: &wire.StoreHeartbeat{Incarnation: row.Incarnation}}
		if reply, err := g.repairer.Handle(g.Context(), identity(north1), &wire.Upkeep{Op: beat}); !reply.GetRegister() {
			g.Errorf("it is not told to register: %v", err)
		}
	})
}

// If the file were then overwritten, nothing could tell the reader where its generation had been moved.
func TestX580AStoreStaysWhileAReaderKnowsOnlyOfItsCopy(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "old", north1, south1)
		g.locked(func() { g.holds[file], g.pinned = 0, true })
		_, err := g.repairer.obey(g.Context(), &wire.ChangeStore{Name: identity(north1).Name, Action: wire.ChangeStore_DRAIN})
		g.must(err)
		time.Sleep(aWhile)
		if err := g.remove(north1, false); !errors.Is(err, wire.NotEmpty) {
			g.Fatalf("with the file open: %v", err)
		}
		g.locked(func() { g.pinned = false }) // as on a mount, which goes on to the newest generation
		g.must(g.remove(north1, false))
	})
}

func TestX977AStoreStaysUntilReadersHaveReportedSinceItWasDrained(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "old", north1, south1)
		g.locked(func() { g.silentSince, g.silentPins = time.Now(), true })
		_, err := g.repairer.obey(g.Context(), &wire.ChangeStore{Name: identity(north1).Name, Action: wire.ChangeStore_DRAIN})
		g.must(err)
		time.Sleep(aWhile)
		if err := g.remove(north1, false); !errors.Is(err, wire.NotEmpty) {
			g.Fatalf("with a reader silent: %v", err)
		}
		g.locked(func() { g.silentPins = false }) // as a dead mount, or a killed upload
		time.Sleep(aWhile)
		g.must(g.remove(north1, false))
	})
}

// The catalog forgets the copies of a store that it has given up, so that one looks drained.
func TestAStoreThatMayHaveALastCopyIsRemovedOnlyByForce(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "data", north1, south1)
		g.power(false, north1, south1)
		time.Sleep(2 * goneAfter)
		if err := g.remove(north1, false); !errors.Is(err, wire.Invalid) {
			g.Fatalf("removing a store with one of the last copies: %v", err)
		}
		g.power(true, north1)
		time.Sleep(aWhile)
		if text, _ := g.read(file); text != "data" {
			g.Errorf("read %q", text)
		}
		g.must(g.remove(south1, false))
	})
}

func TestX4202AStoreIsNotRemovedOnTheStrengthOfOneThatHasJustDied(t *testing.T) {
	removeBesideADeath(t, wire.BothSites)
}

func TestX4340NorIfThatOnesSiteHasBeenDropped(t *testing.T) { removeBesideADeath(t, wire.SiteSet(0)) }

func removeBesideADeath(t *testing.T, inSync wire.Sites) {
	withRig(t, func(g *rig) {
		g.write(file, "data", north1, south1)
		g.power(false, north1)
		time.Sleep(goneAfter - time.Second)
		g.power(false, south1)
		g.setSites(inSync)
		err := g.remove(north1, false)
		for ; errors.Is(err, wire.NotPermitted); err = g.remove(north1, false) { // until it has been given up
			time.Sleep(10 * time.Millisecond)
		}
		if !errors.Is(err, wire.Invalid) {
			g.Fatalf("removing a store with one of the last copies: %v", err)
		}
	})
}

func TestAStoreWhoseOrphansAreKeptIsRemovedOnlyByForce(t *testing.T) {
	withRig(t, func(g *rig) {
		g.must(g.Update(g.Context(), func(tx kv.Txn, _ catalog.Env) error { catalog.KeepOrphans(tx, 1); return nil }))
		g.changeStores(catalog.Drain, north1, south1)
		if err := g.remove(south1, false); !errors.Is(err, wire.Invalid) {
			g.Fatalf("removing a store that has not been released: %v", err)
		}
		g.must(g.remove(north1, false))
		g.must(g.remove(south1, true))
	})
}

func TestX911AStoreThatARestoreHasForgottenIsRemovedOnlyByForce(t *testing.T) {
	withRig(t, func(g *rig) {
		remove := func(force bool, want wire.Kind) {
			_, err := g.repairer.obey(g.Context(), &wire.ChangeStore{Name: "added-later", Action: wire.ChangeStore_REMOVE, Force: force})
			if !errors.Is(err, want) {
				g.Errorf("it gave %v, want %v", err, want)
			}
		}
		remove(false, wire.NotFound) // which the command takes for one that never joined
		g.must(g.Update(g.Context(), func(tx kv.Txn, _ catalog.Env) error { catalog.KeepOrphans(tx, 1); return nil }))
		remove(false, wire.Invalid)
		remove(true, wire.NotFound)
	})
}

func TestAppendsAreCompactedWhileTheyGoOn(t *testing.T) {
	withRig(t, func(g *rig) {
		var want strings.Builder
		for i := range 1000 {
			line := strings.Repeat(string(rune('a'+i%26)), 50)
			want.WriteString(line)
			g.must(g.save(file, g.upload(file, line, north1, south1)))
			time.Sleep(roundTrip)
		}
		time.Sleep(aWhile)
		text, layout := g.read(file)
		if text != want.String() {
			g.Errorf("wrong bytes, in %d blobs", len(layout.Blobs))
		}
		g.wantCopies(len(layout.Blobs), len(layout.Blobs))
	})
}

func TestCopiesThatAGivenUpHistoryDeletedAreReplaced(t *testing.T) {
	withRig(t, func(g *rig) {
		const files = 3000
		for i := range uint64(files) {
			u := g.write(file+i, "data", north1, south1)
			if i%3 == 0 || i > files-600 {
				g.locked(func() { delete(g.disks[south1].copies, u.Receipts[1].Copy.Serial) })
			}
		}
		g.setSites(northOnly)
		g.must(g.Update(g.Context(), func(tx kv.Txn, _ catalog.Env) error {
			catalog.KeepOrphans(tx, 1)
			return nil
		}))
		g.promote()
		time.Sleep(aMoment)
		g.setSites(wire.BothSites)
		time.Sleep(2 * aMoment)
		// What was found missing while Southmere was away got a second copy at Northgate.
		g.wantCopies(files+int(g.backlog().DeadCopies), files)
		time.Sleep(aWhile)
		g.wantCopies(files, files)
	})
}

// The try fails only after the last news of the stores, so no news comes to cancel its failure.
func TestFailureToReadOneCopyDoesNotHoldUpCopyingFromAnother(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "the only text", north1, south1)
		own := g.disks[south1]
		g.locked(func() { g.copying, g.disks[south1] = 5*time.Second, &disk{copies: map[uint64]*held{}} })
		time.Sleep(2 * time.Second) // Northgate's copy is about to be read
		g.locked(func() {
			own.life, g.copying = 0, 0
			g.disks[north1], g.disks[south1] = &disk{copies: map[uint64]*held{}}, own
		})
		time.Sleep(10 * time.Second)
		g.wantCopies(1, 1)
	})
}
