package namespace

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (c *client) beginUpload(dir, name string) *wire.Ref {
	c.Helper()
	return c.ok(&wire.Create{Dir: c.ref(dir), Name: []byte(name), Multipart: []byte("label")}).Attr.Ref()
}

func (c *client) addPart(upload *wire.Ref, text string) error {
	c.Helper()
	req := c.request(c.appendOf(upload, nil, text))
	req.Expect = &wire.Expect{Ino: upload.Ino, Multipart: true}
	_, err := c.send(req)
	return err
}

func (c *client) joinOf(upload *wire.Ref, dir, name string, generation uint64, ranges ...*wire.Join_Range) *wire.Link {
	as := &wire.Create{Mode: 0o666, Umask: 0o022, Replace: wire.Create_OVERWRITE}
	return &wire.Link{File: upload, Dir: c.ref(dir), Name: []byte(name), Join: &wire.Join{Generation: generation, Ranges: ranges, As: as}}
}

func TestAnUploadCountsAgainstQuotasUntilItIsJoined(t *testing.T) {
	g := newGrid(t)
	g.project("p", 20, 10)
	ada, bob := g.root.as(1, 10), g.root.as(2, 10)
	old := ada.ok(ada.putOf("p/f", "old", wire.Create_NEVER)).Attr
	ada.ok(ada.chmodOf("p/f", 0o640))

	upload := ada.beginUpload("p", "f")
	g.must(ada.addPart(upload, "world-"))
	g.must(ada.addPart(upload, "hello-"))
	failsWith(t, ada.addPart(upload, "far too much"), wire.OverQuota)
	failsWith(t, bob.addPart(upload, "x"), wire.Gone)
	bob.refused(wire.AccessDenied, &wire.Open{File: upload, Read: true})
	bob.refused(wire.Gone, &wire.AbortMultipart{Ino: upload.Ino})
	bob.refused(wire.Gone, bob.joinOf(upload, "p", "stolen", 2))
	equal(t, "Bob's uploads", len(bob.ok(&wire.MultipartQuery{}).Multiparts), 0)
	ada.refused(wire.NotFound, &wire.Link{File: upload, Dir: ada.ref("p"), Name: []byte("plain")})
	g.reclaimAll()
	g.projectUses("p", 15, 3)
	g.check()

	ada.refused(wire.Changed, ada.joinOf(upload, "p", "f", 1))
	made := ada.ok(ada.joinOf(upload, "p", "f", 2, &wire.Join_Range{Offset: 6, Length: 6}, &wire.Join_Range{Length: 5})).Attr
	equal(t, "the size", ada.stat("p/f").Size, 11)
	equal(t, "the mode", made.Mode, typeFile|0o640)
	equal(t, "the generation's having risen", made.Generation > old.Generation, true)
	g.projectUses("p", 11, 2)
	failsWith(t, ada.addPart(upload, "late"), wire.Gone)
	equal(t, "Ada's uploads", len(ada.ok(&wire.MultipartQuery{}).Multiparts), 0)
}

func TestAJoinNeedsTheRightsOfAPut(t *testing.T) {
	g := newGrid(t)
	g.root.create("closed", typeDir|0o755)
	ada, bob := g.root.as(1, 10), g.root.as(2, 20)
	bob.create("his", 0o644)
	ada.refused(wire.AccessDenied, &wire.Create{Dir: ada.ref("closed"), Name: []byte("f"), Multipart: []byte("label")})
	ada.refused(wire.Invalid, &wire.Create{Dir: ada.ref("."), Name: []byte("a/../f"), Multipart: []byte("label")})
	upload := ada.beginUpload(".", "f")
	ada.refused(wire.AccessDenied, ada.joinOf(upload, "closed", "f", 0))
	ada.refused(wire.AccessDenied, ada.joinOf(upload, ".", "his", 0))
	ada.refused(wire.IsDirectory, ada.joinOf(upload, ".", "closed", 0))
	equal(t, "the mode", ada.ok(ada.joinOf(upload, ".", "f", 0)).Attr.Mode, typeFile|0o644)
}

func TestAnUploadExpiresAWeekAfterItsLastPart(t *testing.T) {
	g := newGrid(t)
	c := g.root
	idle, busy, aborted := c.beginUpload(".", "a"), c.beginUpload(".", "b"), c.beginUpload(".", "c")
	g.must(c.addPart(idle, "x"))
	c.ok(&wire.AbortMultipart{Ino: aborted.Ino})
	g.env.Now += int64(MultipartLife - time.Hour)
	g.must(c.addPart(busy, "x"))
	g.env.Now += int64(2 * time.Hour)
	var due []Multipart
	IdleMultiparts(g.keys, g.env.Now, func(m Multipart) bool { due = append(due, m); return true })
	equal(t, "the uploads that are due", len(due), 1)
	for _, m := range append(due, Multipart{Ino: busy.Ino}) {
		g.finish(func(tx kv.Txn) (bool, error) { return ExpireMultipart(tx, g.env, m) })
	}
	g.reclaimAll()
	equal(t, "the inodes, with the root", g.count(inodeTable), 2)
	g.must(c.addPart(busy, "x"))
}

func TestAnAttributeOfTheContentsGoesWithThem(t *testing.T) {
	const name = wire.ContentsXattrs + "x"
	c := newGrid(t).root
	put := func() {
		create := c.putOf("f", "text", wire.Create_OVERWRITE)
		create.Xattrs = []*wire.SetXattr{{Name: []byte(name), Value: []byte("v")}}
		c.ok(create)
		equal(t, "the attribute", string(c.xattr("f", name)), "v")
	}
	put()
	equal(t, "the attributes listed", len(c.ok(&wire.ListXattr{File: c.ref("f")}).Names), 0)
	c.refused(wire.NotPermitted, &wire.SetXattr{File: c.ref("f"), Name: []byte(name)})
	c.ok(c.appendOf(c.ref("f"), nil, "more"))
	equal(t, "the attribute after a write", string(c.xattr("f", name)), "")
	put()
	c.ok(c.putOf("f", "other", wire.Create_OVERWRITE))
	equal(t, "the attribute after an overwrite", string(c.xattr("f", name)), "")
}

func TestAnAttributeOfTheContentsGoesWhenAVersionIsPutBack(t *testing.T) {
	const name = wire.ContentsXattrs + "x"
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.keepVersions("p", time.Hour)
	create := c.putOf("p/f", "text", wire.Create_OVERWRITE)
	create.Xattrs = []*wire.SetXattr{{Name: []byte(name), Value: []byte("v")}}
	c.ok(create)
	equal(t, "the attribute", string(c.xattr("p/f", name)), "v")
	c.ok(&wire.VersionChange{File: c.ref("p/f")})
	equal(t, "the attribute of the file that is empty again", string(c.xattr("p/f", name)), "")
}

func TestTheStepsOfAnUploadAreNoVersionsOfItsFile(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.keepVersions("p", time.Hour)
	upload := c.beginUpload("p", "f")
	for _, part := range []string{"one-", "two-"} {
		g.env.Now += int64(time.Minute)
		g.must(c.addPart(upload, part))
	}
	c.ok(c.joinOf(upload, "p", "f", 2, &wire.Join_Range{Offset: 4, Length: 3}))
	equal(t, "the versions", c.versionsOf("p/f"), "")
	g.projectUses("p", 3, 2)
}

// connectAs opens a session for a short-lived certificate.
func (g *grid) connectAs(peer auth.Identity) *client {
	c := &client{grid: g, peer: peer, last: new(uint64)}
	reply := c.ok(&wire.OpenSession{})
	c.session, c.secret = reply.Session, reply.Secret
	return c
}

func (g *grid) addUsers(names ...string) {
	for _, name := range names {
		g.root.ok(&wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: name}}})
	}
}

func TestAnUploadWithScopesOutlastsItsDirectory(t *testing.T) {
	g := newGrid(t)
	g.addUsers("ada")
	with := func(access auth.Access) *client {
		scopes, err := auth.NewScopes(map[string]auth.Access{"/b": access})
		g.must(err)
		return g.connectAs(auth.Identity{Role: auth.RoleUser, Name: "ada", Subject: "s", TokenIssued: 1, Scopes: scopes})
	}
	g.root.create("b", typeDir|0o777)
	g.root.create("b/d", typeDir|0o777)
	// It could send every part, and then not read them back to join them.
	blind := with(auth.Create | auth.Modify)
	blind.refused(wire.AccessDenied, &wire.Create{Dir: blind.ref("b/d"), Name: []byte("f"), Multipart: []byte("label")})

	ada := with(auth.Read | auth.Create | auth.Modify)
	upload := ada.beginUpload("b/d", "f")
	g.root.ok(&wire.Remove{Dir: g.root.ref("b"), Name: []byte("d"), Directory: true}) // as S3 does when its last key goes
	g.reclaimAll()
	g.must(ada.addPart(upload, "text"))
	g.root.create("b/d", typeDir|0o777)
	ada.refused(wire.AccessDenied, ada.joinOf(upload, ".", "f", 1))
	ada.ok(ada.joinOf(upload, "b/d", "f", 1, &wire.Join_Range{Length: 4}))
}

func TestAJoinIsHeldToTheQuotaOfWhereItEndsUp(t *testing.T) {
	g := newGrid(t)
	g.project("p", 3, 10)
	ada := g.root.as(1, 10)
	upload := ada.beginUpload(".", "f")
	g.must(ada.addPart(upload, "too much"))
	ada.refused(wire.OverQuota, ada.joinOf(upload, "p", "f", 1, &wire.Join_Range{Length: 8}))
	ada.ok(ada.joinOf(upload, "p", "f", 1, &wire.Join_Range{Length: 3}))
	g.projectUses("p", 3, 2)
}

func TestARevokedKeyIsNotRevivedByAnotherWithItsID(t *testing.T) {
	g := newGrid(t)
	g.addUsers("ada", "bob")
	const id = "AAAAAAAAAAAAAAAA"
	add := &wire.KeyChange{Add: &wire.AccessKey{Id: id, Secret: id + id, Root: "/"}}
	ada, bob := g.connect(auth.RoleUser, "ada"), g.connect(auth.RoleUser, "bob")
	ada.ok(add)
	_, who, err := Key(g.keys, id)
	g.must(err)
	thief := g.connectAs(who)
	thief.create("f", 0o600)
	ada.ok(&wire.KeyChange{Revoke: id})
	for _, maker := range []*client{bob, ada} {
		maker.ok(add)
		thief.refused(wire.Unauthorized, lookupOf("f"))
		maker.ok(&wire.KeyChange{Revoke: id})
		g.env.Now++
	}
}

// Otherwise whoever has a link, even a withdrawn one, and may write where it leads, could mark a
// directory of their own there, move its maker's private files into that, and read them.
func TestOnlyAGatewayMarksAFileAsShared(t *testing.T) {
	g := newGrid(t)
	g.addUsers("ada")
	ada := g.connect(auth.RoleUser, "ada")
	gateway := g.connectAs(auth.Identity{Role: auth.RoleUser, Name: "ada", Serial: "1", ViaGateway: true})
	ada.create("f", 0o644)
	mark := &wire.SetXattr{File: ada.ref("f"), Name: []byte(wire.LinkXattrs + "01"), Value: []byte("v")}
	ada.refused(wire.NotPermitted, mark)
	marked := ada.createOf("d", typeDir|0o755)
	marked.Xattrs = []*wire.SetXattr{{Name: mark.Name}}
	ada.refused(wire.NotPermitted, marked)

	gateway.ok(mark)
	equal(t, "the marks that a gateway lists", len(gateway.ok(&wire.ListXattr{File: mark.File}).Names), 1)
	equal(t, "the marks that cp -a would try to copy", len(ada.ok(&wire.ListXattr{File: mark.File}).Names), 0)
	g.root.ok(&wire.SetXattr{File: g.root.ref("f"), Name: mark.Name, Remove: true})
}

func TestAnAccessKeyAllowsNoMoreThanItsMaker(t *testing.T) {
	g := newGrid(t)
	change := func(op *wire.AccountChange) { g.root.ok(op) }
	g.addUsers("ada", "bob")
	add := func(id string) *wire.KeyChange {
		return &wire.KeyChange{Add: &wire.AccessKey{Id: id, Secret: id + id, Root: "/"}}
	}
	const first, scoped, given = "AAAAAAAAAAAAAAAA", "BBBBBBBBBBBBBBBB", "CCCCCCCCCCCCCCCC"
	ada, bob := g.connect(auth.RoleUser, "ada"), g.connect(auth.RoleUser, "bob")
	ada.ok(add(first))
	equal(t, "the secret that is shown", ada.ok(&wire.KeyQuery{}).Keys[0].Secret, "")
	bob.refused(wire.Exists, add(first))
	bob.refused(wire.NotFound, &wire.KeyChange{Revoke: first})
	bob.refused(wire.Unauthorized, &wire.KeyQuery{User: "ada"})
	g.root.as(1, 1).refused(wire.Unauthorized, add(given)) // a mount's user who has no account
	g.root.ok(&wire.KeyChange{User: "ada", Add: add(given).Add})

	scopes, err := auth.NewScopes(map[string]auth.Access{"/": auth.Read})
	g.must(err)
	token := g.connectAs(auth.Identity{Role: auth.RoleUser, Name: "ada", Subject: "s", TokenIssued: 1, Scopes: scopes})
	token.ok(add(scoped))
	token.refused(wire.NotFound, &wire.KeyChange{Revoke: first})
	withKey := func(id string) *client {
		_, who, err := Key(g.keys, id)
		g.must(err)
		return g.connectAs(who)
	}
	reader, writer, other := withKey(scoped), withKey(first), withKey(given)
	reader.refused(wire.AccessDenied, reader.createOf("f", 0o644))
	writer.create("f", 0o644)
	writer.refused(wire.Unauthorized, add("DDDDDDDDDDDDDDDD"))
	g.connectAs(auth.Identity{Role: auth.RoleUser, Name: "ada", Serial: "1", ViaGateway: true}).refused(wire.Unauthorized, add("DDDDDDDDDDDDDDDD"))

	change(&wire.AccountChange{Op: &wire.AccountChange_AddCentre{AddCentre: &wire.Centre{Name: "c"}}})
	mapping := &wire.AccountChange_Map{Centre: "c", Name: "ada", Local: 1001}
	change(&wire.AccountChange{Op: &wire.AccountChange_Map_{Map: mapping}})
	const atCentre = "EEEEEEEEEEEEEEEE"
	g.connect(auth.RoleCentre, "c").as(writer.stat("f").Uid, 0).ok(add(atCentre))
	fromCentre := withKey(atCentre)
	mapping.Remove = true
	change(&wire.AccountChange{Op: &wire.AccountChange_Map_{Map: mapping}})
	fromCentre.refused(wire.Unauthorized, lookupOf("f"))

	revoke := func(serial string) {
		change(&wire.AccountChange{Op: &wire.AccountChange_Revoke_{Revoke: &wire.AccountChange_Revoke{Holder: "user/ada", Serial: serial}}})
	}
	revoke(ada.peer.Serial)
	writer.refused(wire.Unauthorized, lookupOf("f"))
	other.stat("f")
	revoke("")
	other.refused(wire.Unauthorized, lookupOf("f"))
	reader.refused(wire.Unauthorized, lookupOf("f"))
}

func TestAJoinWaitsForASiteThatReturnsBeforeItIsConfirmed(t *testing.T) {
	g := newReturning(t)
	g.leave()
	upload := g.beginUpload("d", "joined")
	g.addTo(upload, 7)
	v := g.vouchedBy(g.request(g.joinOf(upload, "d", "joined", 1, &wire.Join_Range{Length: 7})))
	equal(t, "its being safe with one site", v.Safe(wire.SiteSet(0)), true)
	equal(t, "its being safe with both", v.Safe(wire.BothSites), false)
}

func TestX233AFormerMemberCannotKeepAProjectsQuotaInUse(t *testing.T) {
	g := newGrid(t)
	g.project("p", 100, 10)
	ada := g.root.as(1, 10)
	upload := ada.beginUpload("p", "f")
	g.must(ada.addPart(upload, "a large part"))
	g.root.ok(g.root.chmodOf("p", 0o700))
	ada.refused(wire.AccessDenied, &wire.Create{Dir: ada.ref("p"), Name: []byte("g"), Multipart: []byte("label")})
	for range 10 {
		g.env.Now += int64(MultipartLife - time.Hour)
		_ = ada.addPart(upload, "x") // a refusal would be right
		g.finish(func(tx kv.Txn) (bool, error) { return ExpireMultipart(tx, g.env, Multipart{1, upload.Ino}) })
	}
	g.reclaimAll()
	g.projectUses("p", 0, 1)
}

func TestX233AnUploadGoesOnOnlyWhileItsMakerCouldBeginIt(t *testing.T) {
	g := newGrid(t)
	g.project("p", 100, 10)
	ada := g.root.as(1, 10)
	ada.create("p/own", typeDir|0o700)
	ada.create("p/own/brief", typeDir|0o700)
	g.root.ok(g.root.chmodOf("p", 0o755))
	upload := ada.beginUpload("p/own/brief", "below/f")
	ada.ok(&wire.Remove{Dir: ada.ref("p/own"), Name: []byte("brief"), Directory: true})
	g.reclaimAll()
	g.must(ada.addPart(upload, "the directory has gone"))

	g.root.ok(g.root.chmodOf("p", 0o700))
	failsWith(t, ada.addPart(upload, "x"), wire.AccessDenied)
	ada.refused(wire.AccessDenied, &wire.SetAttr{File: upload, Change: &wire.AttrChange{MtimeNow: true}})
	ada.refused(wire.AccessDenied, &wire.SetXattr{File: upload, Name: []byte("user.x"), Value: []byte("x")})

	g.root.ok(g.root.chmodOf("p", 0o755))
	g.must(ada.addPart(upload, "x"))
	g.check()
}

func TestX645AnUploadFollowsALinkThatIsLeftForItsDirectory(t *testing.T) {
	g := newGrid(t)
	g.project("p", 100, 10)
	ada := g.root.as(1, 10)
	ada.create("p/own", typeDir|0o700)
	g.root.ok(g.root.chmodOf("p", 0o755))
	g.root.create("p/new", typeDir|0o755)
	upload := ada.beginUpload("p/own", "below/f")
	g.root.ok(g.root.renameOf("p/own", "p/new/own"))
	linkTo := func(target string) error {
		g.root.ok(&wire.Create{Dir: g.root.ref("p"), Name: []byte("own"), Mode: typeSymlink | 0o777, Target: []byte(target)})
		defer g.root.ok(g.root.removeOf("p/own", false))
		return ada.addPart(upload, "x")
	}
	g.must(linkTo("new/own"))
	g.must(linkTo("/../p/./new/../new//own/"))
	failsWith(t, linkTo("own"), wire.AccessDenied)
	g.root.ok(g.root.chmodOf("p/new", 0o700))
	failsWith(t, linkTo("/p/new/own"), wire.AccessDenied)
	g.check()
}

func TestX361AForcedPromotionRevokesEveryAccessKey(t *testing.T) {
	g := newGrid(t)
	g.addUsers("ada")
	for _, id := range []string{"AAAAAAAAAAAAAAAA", "BBBBBBBBBBBBBBBB"} {
		ada := g.connect(auth.RoleUser, "ada")
		equal(t, "the keys that are listed", len(ada.ok(&wire.KeyQuery{}).Keys), 0)
		ada.ok(&wire.KeyChange{Add: &wire.AccessKey{Id: id, Secret: id + id, Root: "/"}})
		_, who, err := Key(g.keys, id)
		g.must(err)
		g.update(func(tx kv.Txn) error { return RecoverFromForce(tx, 1, 0) })
		equal(t, "the answer to the key", wire.KindOf(Admit(g.keys, who)), wire.Unauthorized)
	}
}
