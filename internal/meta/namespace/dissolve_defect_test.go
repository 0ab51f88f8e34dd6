package namespace

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// The files are under a trash before the inner project is dissolved, and after. So they must be meanwhile too.
func TestN5ATreeKeepsItsTrashWhileItsProjectIsDissolved(t *testing.T) {
	knownbug.Open(t, "N5")
	for _, adopted := range []bool{true, false} {
		t.Run(fmt.Sprint("adopted=", adopted), func(t *testing.T) {
			g := newGrid(t)
			g.project("outer", 0, 0)
			g.keepVersions("outer", 24*time.Hour)
			g.project("outer/inner", 1<<30, 0) // it inherits both
			ada := g.root.as(1, 10)
			ada.write("outer/inner/removed", "a thesis")
			ada.write("outer/inner/overwritten", "results")

			dissolve := g.root.projectOf("outer/inner")
			dissolve.Dissolve = true
			g.root.ok(dissolve)
			if adopted {
				g.adoptAll()
			}
			ada.ok(ada.removeOf("outer/inner/removed", false))
			ada.overwrite("outer/inner/overwritten", "a mistake")
			g.adoptAll()
			g.reclaimAll()

			equal(t, "the trash", ada.trash("outer"), "/outer/inner/removed")
			equal(t, "the versions", ada.versionsOf("outer/inner/overwritten"), "results")
		})
	}
}
