package namespace

import (
	"bytes"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (c *client) putOf(p, text string, how wire.Create_Replace) *wire.Create {
	c.Helper()
	create := c.createOf(p, 0o666)
	create.Replace, create.Save = how, &wire.Save{Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE}}}
	if text != "" {
		create.Save = c.appendOf(nil, nil, text)
	}
	return create
}

func (c *client) xattr(p, name string) []byte {
	c.Helper()
	reply, _ := c.do(&wire.GetXattr{File: c.ref(p), Name: []byte(name)})
	return reply.Data
}

func TestAPutLeavesTheOldFileToItsOtherNames(t *testing.T) {
	c := newGrid(t).root
	last := c.ok(c.putOf("f", "first", wire.Create_OVERWRITE)).Attr
	c.ok(c.linkOf("f", "snapshot"))
	for _, text := range []string{"second!", "", "", "x"} {
		made := c.ok(c.putOf("f", text, wire.Create_OVERWRITE)).Attr
		equal(t, "the inode's being new", made.Ino != last.Ino, true)
		equal(t, "the generation", made.Generation, last.Generation+1)
		equal(t, "the size", c.stat("f").Size, uint64(len(text)))
		last = made
	}
	equal(t, "the snapshot's size", c.stat("snapshot").Size, 5)
	equal(t, "the snapshot's names", c.stat("snapshot").Nlink, 1)
	c.reclaimAll()
}

func TestX1305AChangeThatRacesWithAnOverwriteIsRefused(t *testing.T) {
	c := newGrid(t).root
	c.ok(c.putOf("f", "first", wire.Create_OVERWRITE))
	c.ok(c.linkOf("f", "snapshot"))
	chmod, before := c.chmodOf("f", 0o400), c.stat("f").Mode
	chmod.ByName, chmod.LastName = true, &wire.LastName{Dir: wire.RootIno, Name: []byte("f")}
	c.ok(c.putOf("f", "second", wire.Create_OVERWRITE))
	c.refused(wire.Gone, chmod)
	equal(t, "the old file's mode", c.stat("snapshot").Mode, before)
	equal(t, "the new file's mode", c.stat("f").Mode, before)
}

func TestX1455OnlyAnOverwriteRefusesAMountsChangeByName(t *testing.T) {
	g := newGrid(t)
	c := g.root
	lateChmod := func() *wire.SetAttr {
		c.ok(c.putOf("f", "first", wire.Create_UNLINK))
		chmod := c.chmodOf("f", 0o400)
		chmod.ByName = true
		return chmod
	}
	replaced := lateChmod()
	overwritten := lateChmod()
	c.ok(c.putOf("f", "second", wire.Create_OVERWRITE))
	c.ok(replaced)
	c.refused(wire.Gone, overwritten)
	c.reclaimAll()
	equal(t, "the marks that are left", g.count(copiedTable), 0)
}

func TestARetriedPutDoesNotReplaceALaterOne(t *testing.T) {
	c := newGrid(t).root
	first := c.request(c.putOf("f", "first", wire.Create_OVERWRITE))
	later := c.request(c.putOf("f", "and later", wire.Create_OVERWRITE))
	later.LowWater = first.Id
	for _, req := range []*wire.Request{first, later, first} {
		_, err := c.send(req)
		c.must(err)
		req.Retry = true
	}
	equal(t, "the size", c.stat("f").Size, 9)
}

func TestAnOverwriteKeepsWhoMayUseTheFile(t *testing.T) {
	root := newGrid(t).root
	owner, colleague := root.as(1, 10), root.as(2, 20, 10)
	owner.create("dir", typeDir|0o777)
	file := owner.create("dir/f", setuid|0o770).Attr.Ref()
	list := aclOf(7, 7, 7, 0, acl.Entry{Tag: acl.User, ID: 3})
	owner.ok(&wire.SetXattr{File: file, Name: []byte(acl.AccessXattr), Value: list})
	owner.ok(&wire.SetXattr{File: file, Name: []byte("user.a"), Value: []byte("b")})
	root.ok(&wire.SetXattr{File: file, Name: []byte(capabilityXattr), Value: []byte("all")})

	put := colleague.putOf("dir/f", "text", wire.Create_OVERWRITE)
	put.Change = &wire.AttrChange{Mode: new(uint32(0o777))}
	colleague.refused(wire.NotPermitted, put)
	put.Change = &wire.AttrChange{Mtime: new(int64(7))}
	a := colleague.ok(put).Attr
	equal(t, "the owner, group and mode", [3]uint32{a.Uid, a.Gid, a.Mode}, [3]uint32{1, 10, typeFile | 0o770})
	equal(t, "the time", a.Mtime, 7)
	equal(t, "the ACL's being kept", bytes.Equal(root.xattr("dir/f", acl.AccessXattr), list), true)
	equal(t, "the attributes", string(root.xattr("dir/f", "user.a"))+string(root.xattr("dir/f", capabilityXattr)), "b")
}

func TestWhoMayReplaceAFile(t *testing.T) {
	var allowed error
	for _, test := range []struct {
		dir, file, caller uint32 // user 1 owns both
		overwrite, unlink error
	}{
		{0o777, 0o666, 2, allowed, allowed},
		{0o777, 0o644, 2, wire.AccessDenied, allowed},
		{0o777, 0o622, 2, wire.AccessDenied, allowed},
		{0o777, 0o200, 1, allowed, allowed},
		{0o777, 0o444, 1, wire.AccessDenied, allowed},
		{0o755, 0o666, 2, wire.AccessDenied, wire.AccessDenied},
		{sticky | 0o777, 0o666, 2, wire.NotPermitted, wire.NotPermitted},
		{0o777, typeDir | 0o777, 1, wire.IsDirectory, wire.IsDirectory},
		{0o777, typeFIFO | 0o666, 1, wire.Exists, allowed},
	} {
		for how, want := range map[wire.Create_Replace]error{wire.Create_OVERWRITE: test.overwrite, wire.Create_UNLINK: test.unlink} {
			root := newGrid(t).root
			root.as(1, 1).create("dir", typeDir|test.dir)
			root.as(1, 1).create("dir/f", test.file)
			c := root.as(test.caller, test.caller)
			if _, err := c.do(c.putOf("dir/f", "x", how)); (err == nil) != (want == nil) || err != nil && wire.KindOf(err) != want {
				t.Errorf("%v by %d of %#o in %#o: got %v, want %v", how, test.caller, test.file, test.dir, err, want)
			}
		}
	}
}

func TestOnlyATokenThatMayModifyReplacesAFile(t *testing.T) {
	c := scopedGrid(t).withScopes(scopes{"/drop": auth.Create, "/in": auth.Modify})
	for _, how := range []wire.Create_Replace{wire.Create_OVERWRITE, wire.Create_UNLINK} {
		c.ok(c.putOf("drop/"+how.String(), "new", how))
		c.refused(wire.AccessDenied, c.putOf("drop/"+how.String(), "again", how))
		c.refused(wire.AccessDenied, c.putOf("drop/f", "again", how))
		c.ok(c.putOf("in/f", "again", how))
	}
}

func TestAReplacedFileMakesRoomUnlessItGoesToTheTrash(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 10, 0)
	c.ok(c.putOf("p/f", "12345678", wire.Create_OVERWRITE))
	c.refused(wire.OverQuota, c.putOf("p/f", "12345678901", wire.Create_OVERWRITE))
	c.ok(c.putOf("p/f", "1234567", wire.Create_OVERWRITE))
	g.keepTrash("p", time.Hour)
	c.refused(wire.OverQuota, c.putOf("p/f", "1234", wire.Create_OVERWRITE))
	c.ok(c.putOf("p/f", "123", wire.Create_OVERWRITE))
	equal(t, "the trash", c.trash("p"), "/p/f")
}

func TestACreationBringsItsAttributes(t *testing.T) {
	root := newGrid(t).root
	c := root.as(1, 10, 11)
	dir := c.create("dir", typeDir|0o700).Attr.Ref()
	c.ok(&wire.SetXattr{File: dir, Name: []byte(acl.DefaultXattr), Value: aclOf(7, 7, 7, 7, acl.Entry{Tag: acl.User, ID: 3, Perm: 7})})
	put := c.putOf("dir/f", "text", wire.Create_UNLINK)
	put.Change = &wire.AttrChange{Mode: new(uint32(setuid | 0o440)), Uid: new(uint32(2))}
	put.Xattrs = []*wire.SetXattr{{Name: []byte("user.a"), Value: []byte("b")}, {Name: []byte(acl.AccessXattr), Remove: true}}
	c.refused(wire.NotPermitted, put)
	put.Change.Uid, put.Change.Gid = nil, new(uint32(11))
	a := c.ok(put).Attr
	equal(t, "the group and mode", [2]uint32{a.Gid, a.Mode}, [2]uint32{11, typeFile | setuid | 0o440})
	equal(t, "the attributes", string(c.xattr("dir/f", "user.a"))+string(c.xattr("dir/f", acl.AccessXattr)), "b")

	put = c.putOf("dir/f", "text", wire.Create_UNLINK)
	put.Xattrs = []*wire.SetXattr{{Name: []byte(capabilityXattr), Value: []byte("all")}}
	c.refused(wire.NotPermitted, put)
	equal(t, "the inode after a refusal", c.stat("dir/f").Ino, a.Ino)
}

func TestG5ARenameSetsAsideOnlyWhatItWasToldOf(t *testing.T) {
	c := newGrid(t).root
	moved, old := c.create("new", 0o644).Attr.Ino, c.create("old", typeDir|0o755).Attr.Ino
	c.create("old/kept", 0o644)
	c.create("taken", 0o644)
	top := &wire.Ref{Ino: wire.RootIno}
	aside := func(ino uint64, name string) *wire.Rename {
		return &wire.Rename{FromDir: top, FromName: []byte("new"), ToDir: top, ToName: []byte("old"), Aside: &wire.Rename_Aside{Ino: ino, Name: []byte(name)}}
	}
	c.refused(wire.Changed, aside(moved, "spare"))
	for _, name := range []string{"taken", "new", "old", ".", ".."} {
		c.refused(wire.Exists, aside(old, name))
	}
	c.ok(aside(old, "spare"))
	equal(t, "what has the name", c.stat("old").Ino, moved)
	equal(t, "what was set aside", c.stat("spare").Ino, old)
	c.stat("spare/kept")
}
