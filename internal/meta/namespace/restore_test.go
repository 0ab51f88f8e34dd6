package namespace

import (
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// replacedFile makes p/f, overwrites it, deletes it and makes another. It returns the change that restores its first version.
func replacedFile(t *testing.T) (*client, *wire.TrashChange) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.keepVersions("p", time.Hour)
	c.write("p/f", "one")
	c.overwrite("p/f", "three")
	restore := &wire.TrashChange_Restore{Ino: c.stat("p/f").Ino, Version: c.historyOf("p/f")[0].Versions[0].Until}
	c.ok(c.removeOf("p/f", false))
	c.write("p/f", "another")
	restore.Replaces = c.stat("p/f").Ino
	return c, wire.RestoreAs(c.ref("p"), "f", restore)
}

func TestX1125ARestoreHappensWhollyOrNotAtAll(t *testing.T) {
	c, change := replacedFile(t)
	trash := c.trash("p")
	noVersion, overAnother := change.CloneVT(), change.CloneVT()
	noVersion.Restore.Version++
	overAnother.Restore.Replaces++
	c.refused(wire.NotFound, noVersion)
	c.refused(wire.Exists, overAnother)
	equal(t, "the trash", c.trash("p"), trash)
	equal(t, "the file", c.stat("p/f").Ino, change.Restore.Replaces)

	req := c.request(change)
	reply, err := c.send(req)
	c.must(err)
	equal(t, "the contents", textOf(reply.Layout), "one")
	equal(t, "the file", c.stat("p/f").Ino, change.Restore.Ino)
	equal(t, "whether it is confirmed as a save is", slices.Contains(c.vouchedBy(req).Files, change.Restore.Ino), true)
	c.ok(&wire.TrashChange{Ino: change.Restore.Replaces, Dir: change.Dir, Name: []byte("kept")})
	c.check()
}

func TestX1125ATokenThatMayOnlyCreateReplacesNothingByARestore(t *testing.T) {
	ada := scopedGrid(t)
	ada.keepTrash("", time.Hour)
	ada.adoptAll()
	restore := &wire.TrashChange_Restore{Ino: ada.stat("in/f").Ino, Replaces: ada.stat("drop/f").Ino}
	ada.ok(ada.removeOf("in/f", false))
	c := ada.withScopes(scopes{"/in": auth.Read | auth.Modify, "/drop": auth.Create})
	c.refused(wire.AccessDenied, &wire.TrashChange{Dir: c.forged(ada.ref("drop")), Name: []byte("f"), Restore: restore})
}
