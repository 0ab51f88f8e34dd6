package namespace

import (
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func keepOf(of *wire.Attr, sum string) *wire.SetAttr {
	digests := []*wire.Digest{{Algorithm: wire.Digest_ADLER32, Sum: []byte(sum)}}
	return &wire.SetAttr{File: of.Ref(), Keep: &wire.KeepDigests{Generation: of.Generation, Ctime: of.Ctime, Digests: digests}}
}

func TestADigestLastsAsLongAsItsGeneration(t *testing.T) {
	c := newGrid(t).root
	read := c.ok(c.putOf("f", "first", wire.Create_OVERWRITE)).Attr
	c.refused(wire.Invalid, keepOf(read, "too long"))
	equal(t, "the ctime", c.ok(keepOf(read, "1234")).Attr.Ctime, read.Ctime)
	c.ok(c.chmodOf("f", 0o640))
	c.ok(c.renameOf("f", "g"))
	equal(t, "the digests after a chmod and a rename", len(c.stat("g").Digests), 1)
	equal(t, "those shown to one who may not read", len(c.as(7, 7).stat("g").Digests), 0)

	read = c.stat("g")
	equal(t, "the digests in a save's reply", len(c.ok(c.appendOf(read.Ref(), nil, "more")).Attr.Digests), 0)
	c.refused(wire.Changed, keepOf(read, "1234"))
	equal(t, "the digests after a save", len(c.stat("g").Digests), 0)

	c.ok(keepOf(c.stat("g"), "5678"))
	equal(t, "the digests after an overwrite", len(c.ok(c.putOf("g", "new", wire.Create_OVERWRITE)).Attr.Digests), 0)
}

func TestOnlyAGatewayRecordsADigestForAUser(t *testing.T) {
	g := newGrid(t)
	g.root.ok(&wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "ada"}}})
	g.root.ok(g.root.putOf("public", "text", wire.Create_NEVER))
	g.root.ok(g.root.putOf("private", "text", wire.Create_NEVER))
	g.root.ok(g.root.chmodOf("private", 0o600))
	ada := g.connect(auth.RoleUser, "ada")
	own := ada.putOf("own", "text", wire.Create_NEVER)
	own.Digests = keepOf(ada.stat("public"), "1234").Keep.Digests
	ada.refused(wire.NotPermitted, own)
	ada.refused(wire.NotPermitted, keepOf(ada.stat("public"), "1234"))

	ada.peer.ViaGateway = true
	equal(t, "a new file's digests", len(ada.ok(own).Attr.Digests), 1)
	ada.ok(keepOf(ada.stat("public"), "1234"))
	ada.refused(wire.AccessDenied, keepOf(ada.stat("private"), "1234"))
}
