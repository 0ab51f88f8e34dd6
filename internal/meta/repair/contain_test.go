package repair

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// plant has every call that the Repairer makes to a store, or for the sites in sync, pass through
// a function that may panic. The command is nil for the second kind.
func (g *rig) plant(bug func(*wire.StoreCommand)) { g.bug.Store(&bug) }

func (g *rig) meetBug(cmd *wire.StoreCommand) {
	if bug := g.bug.Load(); bug != nil {
		(*bug)(cmd)
	}
}

func TestABugInCopyingOneFileFailsThatFileAlone(t *testing.T) {
	withRig(t, func(g *rig) {
		g.plant(func(cmd *wire.StoreCommand) {
			if slices.ContainsFunc(cmd.GetReplicate(), func(b *wire.InodeBlob) bool { return b.Ino == file }) {
				panic("planted")
			}
		})
		g.write(file, "cursed", north1, south1)
		g.write(file+1, "data", north1, south2)
		g.power(false, south1, south2)
		time.Sleep(downAfter + aMoment)

		// The second must not wait for the first to finish.
		for range 2 {
			if err := g.repairer.Expedite(g.Context(), file); !errors.Is(err, wire.Internal) {
				g.Fatalf("a save that waits was told %v", err)
			}
		}
		g.must(g.repairer.Expedite(g.Context(), file+1))
		g.plant(func(*wire.StoreCommand) {})
		g.must(g.repairer.Expedite(g.Context(), file))
	})
}

func TestCopiesWhoseDeletionMetABugAreDeletedLater(t *testing.T) {
	withRig(t, func(g *rig) {
		g.plant(func(cmd *wire.StoreCommand) {
			if len(cmd.GetDelete()) > 0 {
				panic("planted")
			}
		})
		g.write(file, "old", north1, south1)
		g.write(file, "new", north1, south1)
		time.Sleep(aWhile)
		g.plant(func(*wire.StoreCommand) {})
		time.Sleep(aWhile)
		g.wantCopies(1, 1)
	})
}

// Bugs strike all over, while there is every kind of work to do. They must destroy nothing, and
// leave no loop ended and no file claimed.
func TestRepairFinishesItsWorkAfterBugsAnywhere(t *testing.T) {
	for _, every := range []int64{1, 2, 3, 7, 20} {
		t.Run(fmt.Sprint("one call in ", every), func(t *testing.T) {
			withRig(t, func(g *rig) {
				const files, appends = 30, 200
				for i := range uint64(files) {
					g.write(file+i, "old", north1, south1)
				}
				var calls atomic.Int64
				g.plant(func(*wire.StoreCommand) {
					if calls.Add(1)%every == 0 {
						panic("planted")
					}
				})
				want := map[uint64]string{}
				for i := range uint64(files) {
					switch want[file+i] = "new"; i % 3 {
					case 0:
						g.write(file+i, "new")
					case 1:
						g.write(file+i, "new", north2, south2)
					case 2:
						g.write(file+i, "new", north1, south1)
					}
				}
				for range appends {
					g.must(g.save(file+2, g.upload(file+2, "+", north1, south1)))
					want[file+2] += "+"
				}
				g.power(false, south2)
				time.Sleep(goneAfter + aWhile)
				expedite, cancel := context.WithTimeout(g.Context(), time.Minute)
				defer cancel()
				_ = g.repairer.Expedite(expedite, file+1) // it may fail, and must return

				g.plant(func(*wire.StoreCommand) {})
				time.Sleep(goneAfter + 2*aWhile)
				blobs := 0
				for ino, text := range want {
					got, layout := g.read(ino)
					if blobs += len(layout.Blobs); got != text || len(layout.Blobs) >= appends {
						g.Errorf("inode %d has %q in %d blobs", ino, got, len(layout.Blobs))
					}
				}
				g.wantCopies(blobs, blobs)
			})
		})
	}
}
