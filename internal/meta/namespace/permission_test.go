package namespace

import (
	"bytes"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestStickyAndSetgidDirectories(t *testing.T) {
	root := newGrid(t).root
	ada, bob := root.as(1, 1, 50), root.as(2, 2)
	ada.create("d", typeDir|0o777)
	ada.ok(&wire.SetAttr{File: ada.ref("d"), Change: &wire.AttrChange{Gid: new(uint32(50)), Mode: new(uint32(0o3777))}})

	sub, program := bob.create("d/sub", typeDir|0o755).Attr, bob.create("d/program", 0o2755).Attr
	equal(t, "a new directory's group and mode", [2]uint32{sub.Gid, sub.Mode}, [2]uint32{50, typeDir | 0o2755})
	equal(t, "an outsider's program's", [2]uint32{program.Gid, program.Mode}, [2]uint32{50, typeFile | 0o755})

	ada.create("d/ada", 0o666)
	bob.refused(wire.NotPermitted, bob.removeOf("d/ada", false))
	bob.refused(wire.NotPermitted, bob.renameOf("d/program", "d/ada"))
	ada.ok(ada.removeOf("d/program", false))
}

func TestWritingAndChownClearPrivileges(t *testing.T) {
	root := newGrid(t).root
	bob := root.as(2, 2)
	file := root.create("f", 0o6777).Attr.Ref()
	capability := []byte(capabilityXattr)
	root.ok(&wire.SetXattr{File: file, Name: capability, Value: []byte{1}})
	equal(t, "the mode after root's write", root.ok(root.appendOf(file, nil, "x")).Attr.Mode, typeFile|0o6777)
	root.refused(wire.NoAttribute, &wire.GetXattr{File: file, Name: capability})

	grant := bob.ok(&wire.Open{File: file, Write: true}).Grant
	equal(t, "the mode after the kernel wrote back Bob's pages", root.ok(root.appendOf(file, grant, "x")).Attr.Mode, typeFile|0o777)

	root.ok(root.chmodOf("f", 0o6777))
	keep := bob.appendOf(file, grant, "x")
	keep.Change = &wire.AttrChange{Mode: new(uint32(0o2777))}
	equal(t, "the mode after Bob tried to keep setgid", bob.ok(keep).Attr.Mode, typeFile|0o777)

	root.ok(root.chmodOf("f", 0o6755))
	equal(t, "the mode after a chown", root.ok(&wire.SetAttr{File: file, Change: &wire.AttrChange{Uid: new(uint32(2))}}).Attr.Mode, typeFile|0o755)
}

func TestX1402ClearingSetIDBitsKeepsAChmodThatCameFirst(t *testing.T) {
	root := newGrid(t).root
	ada, bob := root.as(1, 1), root.as(2, 2)
	file := root.create("f", 0o777).Attr.Ref()
	root.ok(&wire.SetAttr{File: file, Change: &wire.AttrChange{Uid: new(uint32(1))}})
	late := &wire.SetAttr{File: file, Change: &wire.AttrChange{Mode: new(uint32(0o777))}, ClearSetId: true}
	for mode, want := range map[uint32]uint32{0o700: 0o700, 0o6750: 0o750} {
		root.ok(root.chmodOf("f", mode))
		equal(t, "the mode", ada.ok(late).Attr.Mode, typeFile|want)
	}
	root.ok(root.chmodOf("f", 0o4755))
	bob.refused(wire.NotPermitted, late)
	root.ok(root.chmodOf("f", 0o4766))
	equal(t, "the mode that another writer leaves", bob.ok(late).Attr.Mode, typeFile|0o766)
}

func TestOthersMaySetTimesOnlyToNow(t *testing.T) {
	root := newGrid(t).root
	bob := root.as(2, 2)
	open, closed := root.create("open", 0o666).Attr.Ref(), root.create("closed", 0o644).Attr.Ref()
	now, then := &wire.AttrChange{AtimeNow: true, MtimeNow: true}, &wire.AttrChange{Mtime: new(int64(1))}
	bob.ok(&wire.SetAttr{File: open, Change: now})
	bob.refused(wire.AccessDenied, &wire.SetAttr{File: closed, Change: now})
	bob.refused(wire.NotPermitted, &wire.SetAttr{File: open, Change: then})

	save := bob.appendOf(open, nil, "x")
	save.Change = then
	bob.refused(wire.NotPermitted, save)
	equal(t, "the size", bob.stat("open").Size, 0)
}

func TestADescriptorOutlivesAChmod(t *testing.T) {
	g := newGrid(t)
	bob := g.root.as(2, 2)
	file, dir := g.root.create("f", 0o666).Attr.Ref(), g.root.create("d", typeDir|0o755).Attr.Ref()
	writing := bob.ok(&wire.Open{File: file, Write: true}).Grant
	listing := bob.ok(&wire.Open{File: dir, Read: true}).Grant
	g.root.ok(g.root.chmodOf("f", 0))
	g.root.ok(g.root.chmodOf("d", 0))
	g.env.Now += 2 * int64(GrantLifetime)

	bob.ok(bob.appendOf(file, writing, "x"))
	bob.ok(&wire.ReadDir{Dir: dir, Held: listing})
	equal(t, "a renewed grant's end", bob.ok(&wire.Open{File: file, Write: true, Held: writing}).Grant.Expires, g.env.Now+int64(GrantLifetime))
	bob.refused(wire.AccessDenied, &wire.Open{File: file, Read: true, Held: writing})
}

func TestADefaultACLReplacesTheUmaskAndChmodSetsTheMask(t *testing.T) {
	root := newGrid(t).root
	bob := root.as(2, 2)
	named := acl.Entry{Tag: acl.User, ID: 2, Perm: 7}
	defaults := aclOf(7, 5, 7, 0, named)
	dir := root.create("d", typeDir|0o755).Attr.Ref()
	root.ok(&wire.SetXattr{File: dir, Name: []byte(acl.DefaultXattr), Value: defaults})

	create := root.createOf("d/f", 0o666)
	create.Umask = 0o077
	file := root.ok(create).Attr
	equal(t, "the mode", file.Mode, typeFile|0o660)
	bob.ok(&wire.Open{File: file.Ref(), Read: true, Write: true})
	bob.refused(wire.AccessDenied, &wire.Open{File: file.Ref(), Execute: true})

	root.ok(root.chmodOf("d/f", 0o640))
	bob.refused(wire.AccessDenied, &wire.Open{File: file.Ref(), Write: true})
	got := bob.ok(&wire.GetXattr{File: file.Ref(), Name: []byte(acl.AccessXattr)}).Data
	equal(t, "the ACL", string(got), string(aclOf(6, 5, 4, 0, named)))

	sub := root.create("d/sub", typeDir|0o777).Attr.Ref()
	equal(t, "the inherited default", string(bob.ok(&wire.GetXattr{File: sub, Name: []byte(acl.DefaultXattr)}).Data), string(defaults))
}

func TestExtendedAttributes(t *testing.T) {
	root := newGrid(t).root
	ada := root.as(1, 1)
	file := ada.create("f", 0o644).Attr.Ref()
	set := func(name string, size int) *wire.SetXattr {
		return &wire.SetXattr{File: file, Name: []byte(name), Value: make([]byte, size)}
	}
	root.ok(set("trusted.t", 1))
	ada.ok(set("user.empty", 0))
	ada.ok(set("user.large", MaxXattrValue))
	ada.refused(wire.TooLarge, set("user.larger", MaxXattrValue+1))
	ada.refused(wire.NoSpace, set("user.second", MaxXattrValue))
	ada.refused(wire.NotPermitted, set("trusted.t", 1))
	ada.refused(wire.NotPermitted, set("security.s", 1))
	root.refused(wire.NotPermitted, set("user.twinfs.stale", 1))
	root.refused(wire.NotSupported, set("other.o", 1))
	ada.refused(wire.NoAttribute, &wire.GetXattr{File: file, Name: []byte("trusted.t")})
	names := ada.ok(&wire.ListXattr{File: file}).Names
	equal(t, "the list", string(bytes.Join(names, []byte(" "))), "user.empty user.large")
}

func TestLeftOutGroupsRefuseOnlyWhatTheyCouldDecide(t *testing.T) {
	root := newGrid(t).root
	bob := root.as(2, 2)
	bob.caller.GroupsLeftOut = true
	open := func(name string, mode uint32) *wire.Open {
		return &wire.Open{File: root.create(name, mode).Attr.Ref(), Read: true}
	}
	bob.ok(open("all", 0o664))
	bob.refused(wire.AccessDenied, open("all but the group", 0o604))
	own := bob.create("own", 0o644).Attr.Ref()
	bob.refused(wire.AccessDenied, &wire.SetAttr{File: own, Change: &wire.AttrChange{Gid: new(uint32(50))}})
}

func TestX523AReadersFsyncDoesNotDependOnWhoMayWrite(t *testing.T) {
	root := newGrid(t).root
	bob := root.as(2, 2)
	bob.caller.GroupsLeftOut = true
	file := root.create("shared", 0o664).Attr.Ref()
	bob.ok(&wire.Save{File: file})
	bob.refused(wire.AccessDenied, &wire.Save{File: file, Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE}}})
}
