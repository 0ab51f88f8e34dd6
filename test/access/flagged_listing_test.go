package access

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/test/gridtest"
)

func TestX4043AFlaggedListingGuardsItsFilesAndTheirFolder(t *testing.T) {
	gridtest.Long(t)
	t.Parallel()
	w := newWorld(t, time.Hour)
	north, south := w.visit(t, gridtest.North, "ada"), w.visit(t, gridtest.South, "ada")
	north.makes("/d/", "/d/changed", "/d/same", "/d/also-same", "/other/", "/other/f")
	succeed(t, w.ClientOf("ada", gridtest.North).Symlink(t.Context(), "changed", "/d/link"))
	w.Cut(gridtest.South, gridtest.North)
	w.Cut(gridtest.South, gridtest.Witness)
	north.eventually(204, "PUT /d/changed") // South has then been dropped
	equal(t, "the flag", south.eventually(207, "PROPFIND /d", "Depth: 1", "Twinfs-Stale: accept").Header.Get("Twinfs-Stale"), "1")
	w.Heal()
	w.WaitHealthy()
	south.eventually(204, "DELETE /other")
	south.eventually(412, "DELETE /d/changed")
	south.eventually(412, "DELETE /d")
	south.eventually(204, "DELETE /d/same")
	south.eventually(204, "DELETE /d/link")
	south.eventually(200, "GET /d/changed", "Twinfs-Stale: refuse")
	south.eventually(204, "DELETE /d")
}
