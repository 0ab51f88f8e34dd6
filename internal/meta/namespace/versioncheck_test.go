package namespace

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX1165AServerThatDoesNotKnowTheCheckOfAVersionChangesNothing(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.keepVersions("p", time.Hour)
	c.write("p/f", "one")
	c.overwrite("p/f", "three")
	check := wire.VersionCheck(c.ref("p/f"), c.historyOf("p/f")[0].Versions[0].Until)
	c.ok(check)
	check.OnlyCheck = false // as release 0.1.0 reads it
	c.refused(wire.NotFound, check)
	equal(t, "the size", c.stat("p/f").Size, 5)
}
