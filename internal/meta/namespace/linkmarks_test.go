package namespace

import (
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Otherwise restoring a backup brings back the links that have been withdrawn since.
func TestX1345RootNeitherCopiesNorRestoresTheMarkOfALink(t *testing.T) {
	g := newGrid(t)
	g.addUsers("ada")
	gateway := g.connectAs(auth.Identity{Role: auth.RoleUser, Name: "ada", Serial: "1", ViaGateway: true})
	gateway.create("f", 0o644)
	mark := &wire.SetXattr{File: gateway.ref("f"), Name: []byte(wire.LinkXattrs + "01"), Value: []byte("v")}
	gateway.ok(mark)
	equal(t, "the marks that a backup would copy", len(g.root.ok(&wire.ListXattr{File: g.root.ref("f")}).Names), 0)

	gateway.ok(&wire.SetXattr{File: mark.File, Name: mark.Name, Remove: true})
	g.root.refused(wire.NotPermitted, &wire.SetXattr{File: g.root.ref("f"), Name: mark.Name, Value: mark.Value})
	marked := g.root.createOf("d", typeDir|0o755)
	marked.Xattrs = []*wire.SetXattr{{Name: mark.Name}}
	g.root.refused(wire.NotPermitted, marked)
}
