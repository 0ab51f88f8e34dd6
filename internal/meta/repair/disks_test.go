package repair

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var seeds = flag.Uint64("seeds", 4, "how many random histories of disks to try")

func emptyDisk() *disk { return &disk{copies: map[uint64]*held{}} }

func (d *disk) clone() *disk {
	image := *d
	image.copies = maps.Clone(d.copies)
	return &image
}

// swap restarts a store on another disk, and returns the one that it had.
func (g *rig) swap(id uint32, d *disk) (old *disk) {
	g.locked(func() { old, g.disks[id], d.life = g.disks[id], d, 0 })
	return old
}

// counted returns the stores on which the catalog counts a copy of the file, each of
// which must really have it.
func (g *rig) counted(ino uint64) (stores []uint32) {
	g.Helper()
	g.locked(func() {
		g.must(catalog.EachBlob(&g.keys, ino, func(b *catalog.Blob) bool {
			for _, c := range slices.DeleteFunc(b.Copies, func(c catalog.Copy) bool { return c.Damaged }) {
				stores = append(stores, c.Store)
				if h := g.disks[c.Store].copies[c.Serial]; h == nil || h.name != b.BlobName {
					g.Errorf("the catalog counts on a copy that store %d does not have", c.Store)
				}
			}
			return true
		}))
	})
	return stores
}

func (g *rig) wantSafe(ino uint64, text string) {
	g.Helper()
	if got, _ := g.read(ino); got != text || len(g.counted(ino)) != 2 || g.backlog().Files != 0 {
		g.Errorf("read %q from stores %v; backlog: %v", got, g.counted(ino), g.backlog())
	}
}

func TestRealDisksAreTakenBackAfterEmptyOnes(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "data", north1, south1)
		time.Sleep(aWhile)
		north, south := g.swap(north1, emptyDisk()), g.swap(south1, emptyDisk())
		time.Sleep(aWhile)
		if g.backlog().UnreachableFiles != 1 {
			g.Errorf("backlog: %v", g.backlog())
		}
		g.swap(north1, north)
		g.swap(south1, south)
		time.Sleep(2 * aMoment)
		g.wantSafe(file, "data")
	})
}

func TestACopyCountsOnlyOnTheDiskThatHasIt(t *testing.T) {
	for name, other := range map[string]func(*rig) *disk{
		"spare": func(*rig) *disk { return emptyDisk() },
		"clone": func(g *rig) (d *disk) { g.locked(func() { d = g.disks[north1].clone() }); return d },
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(g *rig) {
				g.locked(func() { g.disks[north2].full, g.disks[north3].full, g.disks[north1].full = true, true, true })
				next := other(g)
				next.full = true // so that nothing is copied, as if there were 80 TB of it
				g.write(file, "data", north1, south1)
				time.Sleep(aWhile)
				for turn := range uint64(5) {
					next = g.swap(north1, next)
					time.Sleep(2 * aMoment)
					g.write(file+1+turn, "more", north1, south1)
					time.Sleep(aWhile)
					for i := range turn + 2 {
						if on := slices.Contains(g.counted(file+i), north1); on != (i%2 != turn%2) {
							g.Fatalf("after swap %d, file %d counts on north1: %v", turn, i, on)
						}
					}
				}
			})
		})
	}
}

func TestADiskIsOfUseInAnotherStore(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "data", north1, south1)
		g.write(file+1, "other", north2, south2)
		g.swap(south1, emptyDisk())
		moved := g.swap(north1, emptyDisk())
		moved.stamp = 0 // it names the store
		g.swap(north2, moved)
		time.Sleep(aWhile)
		g.wantSafe(file, "data")
		g.wantSafe(file+1, "other")
	})
}

func TestARestartCostsOnlyTheNewestCopies(t *testing.T) {
	withRig(t, func(g *rig) {
		for i := range uint64(5 * catalog.InventoryPage) {
			g.write(file+i, "data", north1, south1)
		}
		time.Sleep(2 * grace)
		g.write(file-1, "new", north1, south1)
		g.locked(func() { g.disks[south1].life, g.listed = 0, 0 })
		time.Sleep(aMoment)
		var listed int
		if g.locked(func() { listed = g.listed }); listed > 2*catalog.InventoryPage+10 || g.backlog().StoresInSurvey != 0 { // a page of each audit
			g.Errorf("%d copies were listed; backlog: %v", listed, g.backlog())
		}
		g.must(g.save(file, g.upload(file, "more", north1, south1)))
	})
}

func TestTheAuditFindsWhatADiskLosesOrRegainsInSilence(t *testing.T) {
	withRig(t, func(g *rig) {
		lost, old := g.write(file, "data", north1, south1), g.write(file+1, "old", north1, south1)
		var backup *disk
		g.locked(func() { backup = g.disks[north1].clone() })
		g.write(file+1, "new", north2, south2)
		time.Sleep(aWhile)
		g.locked(func() {
			delete(g.disks[south1].copies, lost.Receipts[1].Copy.Serial)
			serial := old.Receipts[0].Copy.Serial
			g.disks[north1].copies[serial] = backup.copies[serial]
		})
		time.Sleep(aWhile)
		g.wantSafe(file, "data")
		g.wantCopies(2, 2)
	})
}

func TestASurplusCopyIsDeletedOnlyIfTheOthersAnswer(t *testing.T) {
	for name, harm := range map[string]func(*disk){
		"burnt": func(d *disk) { d.off, d.copies = true, map[uint64]*held{} },
		"rotten": func(d *disk) {
			for _, h := range d.copies {
				h.rotten = true
			}
		},
	} {
		// From before the old store's return, to the last moment before the deletion.
		for _, lead := range []time.Duration{-10 * time.Second, time.Second, grace, grace + aMoment} {
			t.Run(name+lead.String(), func(t *testing.T) {
				withRig(t, func(g *rig) {
					g.write(file, "data", north1, south1)
					g.power(false, north1)
					time.Sleep(goneAfter + aWhile)
					holders := g.counted(file)
					time.AfterFunc(-lead, func() { g.power(true, north1) })
					time.Sleep(lead)
					g.locked(func() {
						for _, id := range holders {
							harm(g.disks[id])
						}
					})
					time.Sleep(2*goneAfter + aWhile)
					g.wantSafe(file, "data")
				})
			})
		}
	}
}

func TestASurplusCopyIsKeptIfAnotherIsLostWhileItsDeletionCommits(t *testing.T) {
	withRig(t, func(g *rig) {
		blob := catalog.BlobName{Ino: file, ID: catalog.IDOf(g.write(file, "data", north1, south1).Id)}
		var once sync.Once
		onceRead := func(cmd *wire.StoreCommand) {
			if len(cmd.GetVerify()) > 0 {
				once.Do(func() {
					g.locked(func() { g.committing = time.Second })
					time.AfterFunc(time.Second/2, func() {
						g.locked(func() { g.disks[north1].off, g.disks[north1].copies, g.committing = true, nil, 0 })
					})
				})
			}
		}
		g.bug.Store(&onceRead)
		g.locked(func() { g.put(north2, blob, []byte("data")) })
		for range (2*goneAfter + aWhile) / roundTrip {
			time.Sleep(roundTrip)
			g.locked(func() {
				if intact([]*disk{g.disks[north1], g.disks[north2], g.disks[north3]}, blob) == 0 {
					g.Fatal("the site's last copy was deleted")
				}
			})
		}
		g.wantSafe(file, "data")
		g.wantCopies(1, 1)
	})
}

func TestAStoreIsTakenBackWhileDeletionIsStopped(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "data", north1, south1)
		g.upload(file+1, "of another history", north1, south1)
		g.must(g.Update(g.Context(), func(tx kv.Txn, _ catalog.Env) error {
			catalog.KeepOrphans(tx, 0)
			catalog.KeepOrphans(tx, 1)
			return nil
		}))
		g.power(false, north1, south1)
		time.Sleep(goneAfter + aWhile)
		g.power(true, north1, south1)
		time.Sleep(aWhile)
		g.wantSafe(file, "data")
		g.wantCopies(2, 2)
	})
}

func TestMostOfASitesStoresAreNotGivenUpTogether(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "data", north1, south1)
		g.power(false, south1, south2)
		time.Sleep(3 * goneAfter)
		if g.state(south1) != wire.StoreInfo_DOWN || len(g.copiesMade()) > 0 {
			g.Errorf("the store is %v", g.state(south1))
		}
		g.power(true, south2)
		time.Sleep(2 * aMoment)
		g.wantSafe(file, "data")
		g.wantCopies(1, 1)
	})
}

func TestAStoreWithAFailingDiskIsDownHoweverOftenItIsHeard(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "data", north1, south1)
		late := g.upload(file+1, "late", north1, south1)
		g.locked(func() { g.disks[south1].fault = &wire.DiskFault{Kind: wire.DiskFault_READ_ONLY} })
		time.Sleep(aMoment)
		if err := g.save(file+1, late); !errors.Is(err, wire.NeedsCopy) || g.state(south1) != wire.StoreInfo_DOWN {
			g.Errorf("the store is %v, and a save on it gave %v", g.state(south1), err)
		}
		time.Sleep(goneAfter + aMoment)
		if g.wantSafe(file, "data"); slices.Contains(g.counted(file), south1) {
			g.Error("its copy was not replaced")
		}
	})
}

func TestNoHeartbeatWaitsForACommit(t *testing.T) {
	withRig(t, func(g *rig) {
		g.locked(func() { g.committing, g.disks[north1].full = 10*downAfter, true })
		time.Sleep(aWhile)
		g.locked(func() { g.committing = 0 })
		for id := uint32(north1); id <= south3; id++ {
			if g.state(id) != wire.StoreInfo_UP || !g.repairer.HasStore(1) {
				g.Errorf("store %d is %v", id, g.state(id))
			}
		}
		time.Sleep(10 * downAfter)
	})
}

func TestSavesThatWaitForACopySleepAndWakeWhenTheStoreReturns(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, string(make([]byte, 2*batchBytes)), north1, south1)
		g.locked(func() { g.copying = time.Hour })
		g.power(false, south1)
		time.Sleep(2 * downAfter)
		views := func() (n int) {
			g.locked(func() { g.views = 0 })
			time.Sleep(grace)
			g.locked(func() { n = g.views })
			return n
		}
		idle := views()
		var saves sync.WaitGroup
		for range 1000 {
			saves.Go(func() {
				if err := g.repairer.Expedite(g.Context(), file); err != nil {
					g.Error(err)
				}
			})
		}
		if waiting := views(); waiting > idle+idle/10 {
			g.Errorf("the catalog was read %d times while saves waited, and %d while none did", waiting, idle)
		}
		g.locked(func() { g.disks[south1].off, g.disks[south1].life = false, 0 })
		back := time.Now()
		if saves.Wait(); time.Since(back) > aMoment {
			g.Errorf("they woke after %v", time.Since(back))
		}
		g.must(g.save(file, g.upload(file, "more", north1, south1)))
	})
}

func TestExpediteOutlastsAViewOfTheStoresThatIsBehindTheCatalog(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "data", north1, south1)
		time.Sleep(aWhile)
		g.power(false, south1)
		g.must(g.Update(g.Context(), func(tx kv.Txn, _ catalog.Env) error { _, err := catalog.MarkDown(tx, south1); return err }))
		g.must(g.repairer.Expedite(g.Context(), file))
	})
}

func TestExpediteLetsALargeFileBeChangedAtOneSite(t *testing.T) {
	withRig(t, func(g *rig) {
		g.stop() // no compaction
		for range 200 {
			g.must(g.save(file, g.upload(file, "x", north1, south1)))
		}
		g.setSites(northOnly)
		g.promote()
		more := g.upload(file, "y", north1, north2)
		if err := g.save(file, more); !errors.Is(err, wire.NeedsRepair) {
			g.Fatal(err)
		}
		g.must(g.repairer.Expedite(g.Context(), file))
		g.must(g.save(file, more))
	})
}

// A store that lost power has left a dead connection behind.
func TestAComparisonWhoseFirstOrderFailsIsTriedAgainAtOnce(t *testing.T) {
	withRig(t, func(g *rig) {
		g.write(file, "data", north1, south1)
		failed := make(chan struct{})
		var once sync.Once
		g.plant(func(cmd *wire.StoreCommand) {
			if cmd.GetList().GetThrough() > 0 && cmd.Incarnation == 2 {
				once.Do(func() { cmd.Epoch = 0; close(failed) }) // which the rig answers with Unreachable
			}
		})
		g.locked(func() { g.disks[north1].life = 0 })
		<-failed
		if time.Sleep(5 * roundTrip); g.backlog().StoresInSurvey != 0 {
			g.Errorf("backlog: %v", g.backlog())
		}
	})
}

func TestAComparisonDoesNotWaitForADeletion(t *testing.T) {
	withRig(t, func(g *rig) {
		u := g.write(file, "data", north1, south1)
		g.locked(func() {
			g.verifying = time.Hour
			g.put(north2, catalog.BlobName{Ino: file, ID: catalog.IDOf(u.Id)}, []byte("data"))
		})
		time.Sleep(aWhile) // the surplus copy's deletion now waits for the other two
		g.swap(north2, emptyDisk())
		if time.Sleep(aMoment); g.backlog().StoresInSurvey != 0 {
			g.Errorf("backlog: %v", g.backlog())
		}
	})
}

// intact counts the copies of a blob on the given disks.
func intact(disks []*disk, name catalog.BlobName) (n int) {
	for _, d := range disks {
		for _, h := range d.copies {
			if h.name == name {
				n++
			}
		}
	}
	return n
}

func TestWhateverIsDoneWithDisksNoLastCopyIsDeletedAndEveryCopyIsFound(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			withRig(t, func(g *rig) {
				random := rand.New(rand.NewPCG(seed, 0))
				shelves, saved := map[uint32][]*disk{}, map[uint64]catalog.BlobName{}
				for step := range 60 {
					id := north1 + random.Uint32N(6)
					switch random.IntN(8) {
					case 0:
						g.locked(func() { shelves[id] = append(shelves[id], g.disks[id].clone()) })
					case 1:
						shelves[id] = append(shelves[id], g.swap(id, emptyDisk()))
					case 2, 3:
						if n := len(shelves[id]); n > 0 {
							i := random.IntN(n)
							shelves[id][i] = g.swap(id, shelves[id][i])
						}
					case 4:
						g.power(random.IntN(2) == 0, id)
					case 5:
						g.promote()
					default:
						ino := file + random.Uint64N(8)
						u := g.upload(ino, fmt.Sprint(step), north1+id%3, south1+random.Uint32N(3))
						if !slices.Contains(u.Receipts, nil) && g.save(ino, u, &wire.Edit{Kind: wire.Edit_TRUNCATE}) == nil {
							saved[ino] = catalog.BlobName{Ino: ino, ID: catalog.IDOf(u.Id)}
						}
					}
					mounted := func() (copies map[uint64]int) {
						copies = map[uint64]int{}
						g.locked(func() {
							for ino, name := range saved {
								copies[ino] = intact(slices.Collect(maps.Values(g.disks)), name)
							}
						})
						return copies
					}
					before := mounted()
					time.Sleep([]time.Duration{roundTrip, time.Second, grace, goneAfter}[random.IntN(4)] * time.Duration(50+random.IntN(100)) / 100)
					for ino, n := range mounted() {
						if n == 0 && before[ino] > 0 {
							g.Fatalf("after step %d, the last copy of inode %d was deleted", step, ino)
						}
					}
				}
				g.power(true, north1, north2, north3, south1, south2, south3)
				time.Sleep(2 * aWhile)
				for ino, name := range saved {
					var copies int
					g.locked(func() { copies = intact(slices.Collect(maps.Values(g.disks)), name) })
					if counted := g.counted(ino); len(counted) != copies || copies != 0 && copies != 2 {
						g.Errorf("inode %d has %d copies, and is counted on %v", ino, copies, counted)
					}
				}
			})
		})
	}
}

func TestAReceiptIsRefusedOnceItsStoreHasFoundTheCopyDamaged(t *testing.T) {
	for name, story := range map[string]struct {
		open     time.Duration // between the upload and the damage
		reported bool
	}{
		"a new upload":                       {0, true},
		"an old upload":                      {2 * grace, true},
		"an old upload, and the report lost": {2 * grace, false},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(g *rig) {
				g.locked(func() { g.holds[file] = 0 })
				u := g.upload(file, "data", north1, south1)
				time.Sleep(story.open)
				bad := u.Receipts[1].Copy
				g.locked(func() {
					d := g.disks[south1]
					d.copies[bad.Serial].rotten, d.copies[bad.Serial].found = true, true
					d.findings++
				})
				if story.reported {
					report := &wire.ReportCopy{Ino: file, Blob: u.Id, Copy: bad}
					_, err := g.repairer.Handle(g.Context(), identity(south1), &wire.Upkeep{Op: &wire.Upkeep_Report{Report: report}})
					g.must(err)
				}
				if story.open == 0 || !story.reported {
					time.Sleep(2 * time.Second) // a heartbeat, and a comparison
				}
				if err := g.save(file, u); !errors.Is(err, wire.NeedsCopy) {
					g.Fatalf("a save with a copy that is known to be damaged: %v", err)
				}
				g.locked(func() {
					u.Receipts[1] = g.put(south2, catalog.BlobName{Ino: file, ID: catalog.IDOf(u.Id)}, []byte("data")).Receipt
				})
				g.must(g.save(file, u))
				time.Sleep(2 * aWhile)
				g.wantSafe(file, "data")
			})
		})
	}
}

func TestNoSaveCountsACopyOnceItsStoresReportIsAnswered(t *testing.T) {
	withRig(t, func(g *rig) {
		g.locked(func() { g.holds[file] = 0 })
		u := g.upload(file, "data", north1, south1)
		bad := u.Receipts[1]
		g.locked(func() {
			h := g.disks[south1].copies[bad.Copy.Serial]
			h.rotten, h.found = true, true
		})
		report := &wire.ReportCopy{Ino: file, Blob: u.Id, Copy: bad.Copy, Size: bad.Size, Checksum: bad.Checksum}
		for _, from := range []uint32{south2, south1} {
			if g.backlog().DeadCopies != 0 {
				g.Error("another store was believed")
			}
			_, err := g.repairer.Handle(g.Context(), identity(from), &wire.Upkeep{Op: &wire.Upkeep_Report{Report: report}})
			g.must(err)
		}
		if err := g.save(file, u); !errors.Is(err, wire.NeedsCopy) {
			g.Fatalf("a save with a copy that is known to be damaged: %v", err)
		}
		g.locked(func() {
			u.Receipts[1] = g.put(south2, catalog.BlobName{Ino: file, ID: catalog.IDOf(u.Id)}, []byte("data")).Receipt
		})
		g.must(g.save(file, u))
		g.locked(func() { delete(g.holds, file) })
		time.Sleep(2 * aWhile)
		g.wantSafe(file, "data")
		g.wantCopies(1, 1)
	})
}

func TestX61OnlyDeadStoresMakeASiteStoreless(t *testing.T) {
	for how, c := range map[string]struct {
		befall func(*disk)
		want   wire.Sites
	}{
		"silent":     {func(d *disk) { d.off = true }, wire.SiteSet(1)},
		"failing":    {func(d *disk) { d.fault = &wire.DiskFault{Kind: wire.DiskFault_FAILING} }, wire.SiteSet(1)},
		"hung":       {func(d *disk) { d.fault = &wire.DiskFault{Kind: wire.DiskFault_HUNG} }, wire.SiteSet(1)},
		"rebuilding": {func(d *disk) { d.fault = &wire.DiskFault{Kind: wire.DiskFault_REBUILDING} }, 0},
		"full":       {func(d *disk) { d.full = true }, 0},
	} {
		t.Run(how, func(t *testing.T) {
			withRig(t, func(g *rig) {
				g.locked(func() {
					for id := uint32(south1); id <= south3; id++ {
						c.befall(g.disks[id])
					}
				})
				if time.Sleep(storelessAfter - 2*downAfter); g.repairer.Storeless() != 0 {
					g.Error("the site is given up too soon")
				}
				if time.Sleep(4 * downAfter); g.repairer.Storeless() != c.want {
					g.Errorf("the storeless sites are %02b", g.repairer.Storeless())
				}
			})
		})
	}
}

func TestX1900DisksThatAreOnlySlowDoNotMakeASiteStoreless(t *testing.T) {
	withRig(t, func(g *rig) {
		setFault := func(fault *wire.DiskFault) {
			g.locked(func() {
				for id := uint32(south1); id <= south3; id++ {
					g.disks[id].fault = fault
				}
			})
		}
		for range 4 {
			setFault(&wire.DiskFault{Kind: wire.DiskFault_HUNG})
			if time.Sleep(storelessAfter - 2*downAfter); g.repairer.Storeless() != 0 {
				g.Fatal("a site whose disks still finish their probes is given up")
			}
			setFault(nil)
			time.Sleep(downAfter)
		}
	})
}

func TestX1088AStoreThatWasRemovedAndStillRunsDoesNotKeepItsSiteIn(t *testing.T) {
	withRig(t, func(g *rig) {
		g.must(g.remove(south3, true))
		g.locked(func() { g.disks[south1].off, g.disks[south2].off = true, true })
		if time.Sleep(storelessAfter + 2*downAfter); g.repairer.Storeless() != wire.SiteSet(1) {
			g.Errorf("the storeless sites are %02b", g.repairer.Storeless())
		}
		if g.repairer.HasStore(1) {
			g.Error("the site would rejoin at once")
		}
	})
}
