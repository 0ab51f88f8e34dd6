package repair

import (
	"errors"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1121AStoreStaysWhileAWriterReliesOnIt(t *testing.T) {
	withRig(t, func(g *rig) {
		g.locked(func() { g.holds[file] = 0 })
		g.writing.Store(true)
		g.write(file, "saved", north2, south1)
		g.upload(file, "unsaved", north1, south1)
		for _, store := range []uint32{north1, north2} {
			_, err := g.repairer.obey(g.Context(), &wire.ChangeStore{Name: identity(store).Name, Action: wire.ChangeStore_DRAIN})
			g.must(err)
		}
		for _, pause := range []time.Duration{0, aWhile} { // before an inventory has found it, and after
			time.Sleep(pause)
			if err := g.remove(north1, false); !errors.Is(err, wire.NotEmpty) {
				g.Fatalf("after %v: %v", pause, err)
			}
		}
		g.must(g.remove(north2, false))
		g.writing.Store(false)
		g.must(g.remove(north1, false))
	})
}
