package repair

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
)

// plantCopy writes a file, and leaves other bytes with its blob's name, size and checksum on another store.
func (g *rig) plantCopy(store uint32) (genuine string) { return g.plantBeside(store, north1, south1) }

func (g *rig) plantBeside(store uint32, real ...uint32) (genuine string) {
	u := g.write(file, string(sealed("genuine")), real...)
	g.locked(func() {
		g.put(store, catalog.BlobName{Ino: file, ID: catalog.IDOf(u.Id)}, sealed("planted"))
		g.holds[file] = 0 // which keeps it, as an upload that may yet be committed
	})
	time.Sleep(aWhile)
	return string(sealed("genuine"))
}

func (g *rig) wantOnly(text string) {
	g.Helper()
	g.locked(func() {
		layout, err := catalog.Layout(&g.keys, catalog.Env{Sites: g.sites}, file, *g.files[file], 0)
		g.must(err)
		for _, c := range layout.Blobs[0].Copies {
			if h := g.disks[c.Store].copies[c.Serial]; h != nil && string(h.data) != text {
				g.Errorf("the file has %q on store %d", h.data, c.Store)
			}
		}
	})
}

func TestK7APlantedCopyDoesNotReplaceALostOne(t *testing.T) {
	withRig(t, func(g *rig) {
		genuine := g.plantCopy(south2)
		g.swap(south1, emptyDisk())
		time.Sleep(3 * aWhile)
		g.wantSafe(file, genuine)
		g.wantOnly(genuine)
	})
}

func TestX132APlantedCopyIsNotBelievedWhileTheSoundOnesAreAway(t *testing.T) {
	withRig(t, func(g *rig) {
		genuine := g.plantCopy(south2)
		g.power(false, north1)
		g.swap(south1, emptyDisk())
		time.Sleep(aWhile)
		g.power(true, north1)
		time.Sleep(3 * aWhile)
		g.wantSafe(file, genuine)
		g.wantOnly(genuine)
	})
}

func TestX132APlantedCopyIsNeverOfferedToReaders(t *testing.T) {
	for name, test := range map[string]struct {
		real     []uint32
		readOnly bool
	}{
		"uploaded":            {real: []uint32{north1, south1}},
		"saved inline":        {},
		"on a read-only disk": {real: []uint32{north1, south1}, readOnly: true},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(g *rig) {
				genuine := g.plantBeside(south2, test.real...)
				_, layout := g.read(file)
				g.locked(func() { g.verifying = aMoment })
				if test.readOnly {
					g.turnReadOnly(south2)
				}
				for _, c := range layout.Blobs[0].Copies {
					g.locked(func() {
						delete(g.disks[c.Store].copies, c.Serial)
						g.disks[c.Store].life, g.disks[c.Store].stamp = 0, 0
					})
				}
				for end := time.Now().Add(goneAfter + aWhile); time.Now().Before(end) && !g.Failed(); time.Sleep(aMoment / 2) {
					g.wantOnly(genuine)
				}
			})
		})
	}
}

func TestX532OrphansFromBeforeThePrimaryWaitUntilEveryVoterIsCompared(t *testing.T) {
	withRig(t, func(g *rig) {
		g.uncompared.Store(true)
		g.upload(file, "saved in another history", north1, south1)
		g.promote()
		time.Sleep(aWhile)
		g.upload(file+1, "abandoned under this primary", north1, south1)
		time.Sleep(3 * aWhile)
		g.wantCopies(1, 1)
		g.uncompared.Store(false)
		time.Sleep(3 * aWhile)
		g.wantCopies(0, 0)
	})
}

func TestX1001OrphansThatNothingAccountsForAreKeptThroughFailovers(t *testing.T) {
	for name, end := range map[string]func(*rig){
		"until their time is up": func(g *rig) { time.Sleep(g.orphanGrace / 2); g.wantCopies(0, 0) },
		"until they are released": func(g *rig) {
			g.must(g.Update(g.Context(), func(tx kv.Txn, _ catalog.Env) error { return catalog.ReleaseOrphans(tx, 1) }))
			time.Sleep(aWhile)
			g.wantCopies(1, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withRig(t, func(g *rig) {
				g.orphanGrace = 30 * time.Minute
				g.upload(file, "saved in a history that is lost", north1, south1)
				g.promote()
				time.Sleep(aWhile)
				g.upload(file+1, "abandoned under this primary", north1, south1)
				time.Sleep(g.orphanGrace / 3)
				g.wantCopies(1, 1)
				g.promote()
				time.Sleep(g.orphanGrace / 2)
				g.wantCopies(1, 1)
				end(g)
			})
		})
	}
}
