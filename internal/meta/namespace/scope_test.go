package namespace

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

type scopes = map[string]auth.Access

// scopedGrid has a tree that Ada owns, so that only scopes can refuse her.
func scopedGrid(t *testing.T) (ada *client) {
	g := newGrid(t)
	g.root.ok(&wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "ada"}}})
	ada = g.connect(auth.RoleUser, "ada")
	for _, dir := range []string{"in", "in/sub", "inner", "out", "drop"} {
		ada.create(dir, typeDir|0o700)
		ada.ok(ada.appendOf(ada.create(dir+"/f", 0o600).Attr.Ref(), nil, "secret"))
	}
	return ada
}

func (c *client) withScopes(paths scopes) *client {
	narrow := &client{grid: c.grid, peer: c.peer, last: new(uint64)}
	var err error
	narrow.peer.Scopes, err = auth.NewScopes(paths)
	c.must(err)
	reply := narrow.ok(&wire.OpenSession{})
	narrow.session, narrow.secret, narrow.grant = reply.Session, reply.Secret, reply.Grant
	return narrow
}

// forged returns a handle signature that is good for c, as one from before a rename would be.
func (c *client) forged(ref *wire.Ref) *wire.Ref {
	return &wire.Ref{Ino: ref.Ino, Signature: c.env.Seal.Signature(c.peer.Holder(), ref.Ino)}
}

func TestATokenRestoresOnlyWithinItsScopes(t *testing.T) {
	ada := scopedGrid(t)
	ada.keepTrash("", time.Hour)
	ada.adoptAll()
	inside, outside := ada.stat("in/f").Ino, ada.stat("out/f").Ino
	ada.ok(ada.removeOf("in/f", false))
	ada.ok(ada.removeOf("out/f", false))
	restore := func(c *client, ino uint64, dir string) *wire.TrashChange {
		return &wire.TrashChange{Ino: ino, Dir: c.forged(ada.ref(dir)), Name: []byte("back")}
	}
	writer, c := ada.withScopes(scopes{"/in": auth.Modify}), ada.withScopes(scopes{"/in": auth.Read | auth.Modify})
	writer.refused(wire.AccessDenied, restore(writer, inside, "in"))
	c.refused(wire.AccessDenied, restore(c, outside, "in"))
	c.refused(wire.AccessDenied, restore(c, inside, "out"))
	c.refused(wire.AccessDenied, &wire.TrashChange{Ino: inside, Discard: true})
	c.ok(restore(c, inside, "in"))
}

func TestScopesHoldEvenAgainstGoodSignatures(t *testing.T) {
	ada := scopedGrid(t)
	c := ada.withScopes(scopes{"/in": auth.Read | auth.Modify})
	dir, file, in, x := c.forged(ada.ref("out")), c.forged(ada.ref("out/f")), c.ref("in"), []byte("x")
	f := []byte("f")
	for _, op := range []any{
		lookupOf("out"), lookupOf("inner/f"), lookupOf("missing"), lookupOf("in/../out/f"), lookupOf("out/../in"),
		&wire.Lookup{Dir: dir, Names: [][]byte{f}}, &wire.Lookup{Dir: file},
		&wire.GetAttr{File: file}, &wire.Access{File: file}, &wire.ReadLink{File: file},
		&wire.ReadDir{Dir: dir}, &wire.ReadDir{Dir: c.ref("")},
		&wire.Open{File: file, Read: true}, &wire.Open{File: file, Execute: true}, &wire.Open{File: file, Write: true},
		&wire.GetXattr{File: file, Name: []byte("user.x")}, &wire.ListXattr{File: file},
		&wire.SetXattr{File: file, Name: []byte("user.x")}, &wire.SetAttr{File: file}, c.appendOf(file, nil, "x"),
		&wire.TestLock{File: file, Lock: &wire.Lock{}}, &wire.SetLock{File: file, Lock: &wire.Lock{Kind: wire.Lock_SHARED}},
		&wire.Create{Dir: dir, Name: x}, &wire.Create{Dir: dir, Name: f, Read: true}, &wire.Remove{Dir: dir, Name: f},
		&wire.Link{File: file, Dir: in, Name: x}, &wire.Link{File: c.ref("in/f"), Dir: dir, Name: x},
		&wire.Rename{FromDir: dir, FromName: f, ToDir: in, ToName: x}, &wire.Rename{FromDir: in, FromName: f, ToDir: dir, ToName: x},
		&wire.AccountQuery{Table: wire.AccountQuery_USERS},
	} {
		c.refused(wire.AccessDenied, op)
	}
	c.ok(c.appendOf(c.ref("in/sub/f"), nil, "more"))
	c.ok(c.linkOf("in/f", "in/sub/g"))
	c.ok(c.renameOf("in/sub", "in/moved"))
	c.ok(c.removeOf("in/f", false))
}

func TestAFileThatLeavesTheScopeIsLostToItsGrant(t *testing.T) {
	ada := scopedGrid(t)
	c := ada.withScopes(scopes{"/in": auth.Read | auth.Modify})
	file := c.ref("in/sub/f")
	grant := c.ok(&wire.Open{File: file, Read: true, Write: true}).Grant
	ada.ok(ada.renameOf("in/sub", "out/sub"))
	c.refused(wire.AccessDenied, &wire.Open{File: file, Held: grant})
	c.refused(wire.AccessDenied, c.appendOf(file, grant, "x"))

	ada.ok(ada.linkOf("out/sub/f", "in/again"))
	c.ok(&wire.Open{File: file, Read: true})
}

func TestANewNameNeverWidensAScope(t *testing.T) {
	c := scopedGrid(t).withScopes(scopes{
		"/in": auth.Read | auth.Modify, "/out": auth.Modify, "/out/later/f": auth.Read, "/inner": auth.Read, "/drop": auth.Modify,
	})
	exchange := c.renameOf("in/f", "out/f")
	exchange.Exchange = true
	for _, op := range []any{
		c.renameOf("out/f", "in/x"), c.linkOf("out/f", "in/x"), exchange, // to read it
		c.linkOf("inner/f", "in/x"),     // to write it
		c.renameOf("drop", "out/later"), // to read what is beneath it
	} {
		c.refused(wire.AccessDenied, op)
	}
	c.ok(c.renameOf("in/f", "out/x"))
}

func TestCreateScopeNeitherReadsNorReplaces(t *testing.T) {
	c := scopedGrid(t).withScopes(scopes{"/drop": auth.Create, "/new/deep": auth.Create})
	old, reopen := c.ref("drop/f"), c.createOf("drop/f", 0o600)
	reopen.Exclusive, reopen.Write = false, true
	made := c.create("drop/g", 0o600)
	equal(t, "the right to read", made.Grant.Read, false)
	saved := c.ok(c.appendOf(made.Attr.Ref(), made.Grant, "mine"))
	equal(t, "inline bytes", len(saved.Layout.Blobs[0].Inline), 0)
	for _, op := range []any{
		reopen, c.appendOf(old, nil, "x"), c.chmodOf("drop/f", 0o777), c.removeOf("drop/f", false), c.renameOf("drop/g", "drop/f"),
		&wire.Open{File: old, Read: true}, &wire.Open{File: made.Attr.Ref(), Write: true}, &wire.ReadDir{Dir: c.ref("drop")},
		c.createOf("new", 0o600),
	} {
		c.refused(wire.AccessDenied, op)
	}
	c.ok(c.renameOf("drop/g", "drop/h"))
	c.create("new", typeDir|0o700)
	c.create("new/deep", typeDir|0o700)
}

func TestALookupOffersOnlyWhatTheScopesAllow(t *testing.T) {
	c := scopedGrid(t).withScopes(scopes{"/in": auth.Read, "/drop": auth.Create})
	for dir, reads := range map[string]bool{"in": true, "drop": false} {
		opening := lookupOf(dir + "/f")
		opening.Open = true
		equal(t, "an open in "+dir, c.ok(opening).Layout != nil, reads)
	}
}

func TestANarrowTokenCannotUseItsUsersOtherSessions(t *testing.T) {
	ada := scopedGrid(t)
	c := ada.withScopes(scopes{"/in": auth.Read})
	c.session = ada.session
	c.refused(wire.Unauthorized, &wire.KeepAlive{})
	c.refused(wire.Unauthorized, &wire.CloseSession{})
}

func TestAConditionalChangeNeedsTheSameFileAndGeneration(t *testing.T) {
	ada := scopedGrid(t)
	saveIf := func(seen *wire.Attr) error {
		req := ada.request(ada.appendOf(seen.Ref(), nil, "x"))
		req.Expect = &wire.Expect{Dir: ada.ref("in"), Name: []byte("f"), Ino: seen.Ino, Generation: seen.Generation}
		_, err := ada.send(req)
		return err
	}
	first := ada.stat("in/f")
	ada.must(saveIf(first))
	failsWith(t, saveIf(first), wire.Changed)
	second := ada.stat("in/f")
	ada.ok(ada.renameOf("out/f", "in/f"))
	failsWith(t, saveIf(second), wire.Changed)
}

// storage.create is for jobs that may add results, and may not overwrite or delete any.
func TestT16ATokenThatMayOnlyCreateCannotReplaceAFile(t *testing.T) {
	ada := scopedGrid(t)
	before := ada.stat("drop/f").Ino
	c := ada.withScopes(scopes{"/drop": auth.Create})

	// The controls: it can publish a file of its own by a rename, and cannot replace one in one step.
	c.create("drop/own.tmp", 0o600)
	c.ok(c.renameOf("drop/own.tmp", "drop/own"))
	c.refused(wire.AccessDenied, c.renameOf("drop/own", "drop/f"))

	c.do(c.renameOf("drop/f", "drop/.aside"))
	c.do(c.renameOf("drop/own", "drop/f"))
	if now := ada.stat("drop/f").Ino; now != before {
		t.Errorf("drop/f was inode %d, and is now the token's own file, %d", before, now)
	}
}
