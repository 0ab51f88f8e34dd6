package namespace

import (
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	adaUID     = 1001
	malloryUID = 1002
	physicsGID = 5000
)

// campus has two users. Ada is in the physics group; Mallory's centre is harwell.
type campus struct {
	*grid
	ada, mallory, harwell *client

	private *wire.Attr  // a directory that only Ada may enter
	inside  *wire.Attr  // a file in it whose own mode is open to all
	secret  *wire.Reply // a file in the root that Ada may write and her group read
}

func newCampus(t testing.TB) *campus {
	c := &campus{grid: newGrid(t)}
	for _, change := range []*wire.AccountChange{
		{Op: &wire.AccountChange_AddGroup_{AddGroup: &wire.AccountChange_AddGroup{Name: "physics", Gid: physicsGID}}},
		{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "ada", Uid: adaUID, Group: "physics"}}},
		{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "mallory", Uid: malloryUID}}},
		{Op: &wire.AccountChange_AddCentre{AddCentre: &wire.Centre{Name: "harwell"}}},
		{Op: &wire.AccountChange_Map_{Map: &wire.AccountChange_Map{Centre: "harwell", Name: "mallory", Local: 500}}},
	} {
		c.root.ok(change)
	}
	c.ada, c.mallory = c.connect(auth.RoleUser, "ada"), c.connect(auth.RoleUser, "mallory")
	c.harwell = c.connect(auth.RoleCentre, "harwell")
	c.private = c.ada.create("private", typeDir|0o700).Attr
	c.inside = c.ada.create("private/inside", 0o666).Attr
	c.secret = c.ada.create("secret", 0o640)
	c.ada.ok(c.ada.appendOf(c.secret.Attr.Ref(), nil, "the secret"))
	c.ada.ok(&wire.SetXattr{File: c.secret.Attr.Ref(), Name: []byte("user.note"), Value: []byte("the secret")})
	return c
}

func TestModesHoldWhateverIsClaimed(t *testing.T) {
	c := newCampus(t)
	anonymous := []*client{c.harwell, c.harwell.as(0, 0)}
	for _, m := range append(anonymous,
		c.mallory, c.mallory.as(0, 0), c.mallory.as(adaUID, physicsGID, physicsGID), c.harwell.as(malloryUID, physicsGID, physicsGID),
	) {
		inRoot := wire.NotPermitted
		if slices.Contains(anonymous, m) { // they may not even write the directory
			inRoot = wire.AccessDenied
		}
		secret, private := m.ref("secret"), m.ref("private")
		m.refused(wire.AccessDenied, &wire.Open{File: secret, Read: true})
		m.refused(wire.AccessDenied, &wire.Open{File: secret, Execute: true})
		m.refused(wire.Invalid, &wire.Open{File: secret})
		m.refused(wire.AccessDenied, m.appendOf(secret, nil, "x"))
		m.refused(wire.AccessDenied, &wire.Create{Dir: m.ref(""), Name: []byte("secret"), Save: m.appendOf(nil, nil, "x")})
		m.refused(wire.AccessDenied, &wire.SetLock{File: secret, Lock: &wire.Lock{Kind: wire.Lock_SHARED, Flock: true}})
		m.refused(wire.AccessDenied, &wire.GetXattr{File: secret, Name: []byte("user.note")})
		m.refused(wire.NotPermitted, m.chmodOf("secret", 0o666))
		m.refused(wire.NotPermitted, &wire.Save{File: secret, Change: &wire.AttrChange{Mode: new(uint32(0o666))}})
		m.refused(wire.NotPermitted, &wire.SetAttr{File: secret, Change: &wire.AttrChange{Uid: new(uint32(malloryUID))}})
		m.refused(wire.NotPermitted, &wire.SetXattr{File: secret, Name: []byte(acl.AccessXattr), Value: aclOf(7, 7, 7, 7)})
		m.refused(inRoot, m.removeOf("secret", false))
		m.refused(wire.NotPermitted, m.linkOf("secret", "kept"))
		m.refused(inRoot, m.createOf("device", typeBlock|0o666))
		m.refused(wire.AccessDenied, lookupOf("private/inside"))
		m.refused(wire.AccessDenied, &wire.ReadDir{Dir: private})
		m.refused(wire.AccessDenied, m.createOf("private/new", 0o644))
		if reply := m.ok(&wire.Save{File: secret}); reply.Layout != nil {
			t.Error("an empty save shows the layout")
		}
	}
}

func TestAnInodeCannotBeReachedByItsNumber(t *testing.T) {
	c := newCampus(t)
	m := c.mallory
	for _, ref := range []*wire.Ref{{Ino: c.inside.Ino}, c.inside.Ref(), {Ino: c.inside.Ino, Signature: m.ref("private").Signature}} {
		m.refused(wire.Unauthorized, &wire.Open{File: ref, Read: true})
		m.refused(wire.Unauthorized, &wire.GetAttr{File: ref})
		m.refused(wire.Unauthorized, &wire.Link{File: ref, Dir: m.ref(""), Name: []byte("mine")})
	}

	// A directory that may be read but not searched gives names, and no handle signatures.
	c.ada.ok(c.ada.chmodOf("private", 0o744))
	attr := m.ok(&wire.ReadDir{Dir: m.ref("private"), Attrs: true}).Entries[0].Attr
	if !attr.EqualVT(&wire.Attr{Ino: c.inside.Ino, Mode: typeFile}) {
		t.Errorf("the entry shows %v", attr)
	}
	c.ada.ok(&wire.GetAttr{File: &wire.Ref{Ino: c.inside.Ino}})
}

func TestAnothersSessionCannotBeUsed(t *testing.T) {
	c := newCampus(t)
	theirs := c.mallory.createOf("f", 0o644)
	theirs.Ino = c.ada.session<<32 | 999
	c.mallory.refused(wire.Unauthorized, theirs)

	m := *c.mallory
	m.session = c.ada.session
	m.refused(wire.Unauthorized, &wire.GetAttr{File: &wire.Ref{Ino: c.inside.Ino}})
	m.refused(wire.Unauthorized, m.createOf("f", 0o644))
	m.refused(wire.Unauthorized, &wire.KeepAlive{})
	m.refused(wire.Unauthorized, &wire.CloseSession{})
	own := c.mallory.create("own", 0o644).Attr.Ref()
	equal(t, "the session in a grant", m.ok(&wire.Open{File: own, Write: true}).Grant.Session, 0)
}

func TestGrantsCannotBeForgedOrBorrowed(t *testing.T) {
	c := newCampus(t)
	m := c.mallory
	secret, own := m.ref("secret"), m.create("own", 0o644).Grant
	forged, renamed := own.CloneVT(), c.secret.Grant.CloneVT()
	forged.Ino, renamed.Holder = secret.Ino, own.Holder
	for _, grant := range []*wire.Grant{own, forged, renamed, m.grant, c.secret.Grant, c.ada.grant} {
		m.refused(wire.AccessDenied, &wire.Open{File: secret, Read: true, Held: grant})
		m.refused(wire.AccessDenied, m.appendOf(secret, grant, "x"))
	}
}

func TestContentsMustBeTheSaversOwnAndOnTheStores(t *testing.T) {
	c := newCampus(t)
	m := c.mallory
	own := m.create("own", 0o644).Attr.Ref()
	save := m.appendOf(own, nil, "x")
	save.Uploads[0].Id.Session = c.ada.session
	m.refused(wire.Unauthorized, save)

	save = m.appendOf(own, nil, "x")
	upload := save.Uploads[0]
	upload.Inline = nil
	m.refused(wire.NeedsCopy, save)
	upload.Receipts = []*wire.Receipt{{Ino: own.Ino, Blob: upload.Id, Size: 1, Checksum: upload.Checksum, Copy: &wire.Copy{Store: 1, Serial: 1}}}
	m.refused(wire.Unauthorized, save)
}

func TestAWriterCannotReadThroughTheLayout(t *testing.T) {
	c := newCampus(t)
	c.ada.ok(c.ada.chmodOf("secret", 0o622))
	m := c.mallory
	opened := m.ok(&wire.Open{File: m.ref("secret"), Write: true})
	saved := m.ok(m.appendOf(m.ref("secret"), opened.Grant, "x"))
	for _, blob := range slices.Concat(opened.Layout.Blobs, saved.Layout.Blobs) {
		equal(t, "what a blob shows", string(blob.Inline), "")
	}
}

func TestARetryCannotAskForMoreThanTheOriginal(t *testing.T) {
	c := newCampus(t)
	c.ada.ok(c.ada.chmodOf("secret", 0o644))
	m := c.mallory
	create := &wire.Create{Dir: m.ref(""), Name: []byte("secret"), Read: true}
	req := m.request(create)
	_, err := m.send(req)
	c.must(err)
	create.Write = true
	reply, err := m.send(req)
	c.must(err)
	equal(t, "the grant's right to write", reply.Grant.Write, false)
}

func TestACentreActsOnlyForItsOwnUsers(t *testing.T) {
	c := newCampus(t)
	c.harwell.as(adaUID, physicsGID).refused(wire.Unauthorized, lookupOf("secret"))
	c.harwell.as(4242, 4242).refused(wire.Unauthorized, lookupOf("secret"))
	for _, uid := range []uint32{0, accounts.Nobody} { // though the root directory is open to all
		c.harwell.as(uid, uid).refused(wire.AccessDenied, &wire.Create{Dir: &wire.Ref{Ino: wire.RootIno}, Name: []byte("shared"), Mode: 0o644})
		c.harwell.as(uid, uid).stat("secret")
	}

	c.root.ok(&wire.AccountChange{Op: &wire.AccountChange_SetCentre{SetCentre: &wire.Centre{Name: "harwell", AllowRoot: true}}})
	c.harwell.as(0, 0).stat("private/inside")
}

func TestMembershipTakesEffectAtOnce(t *testing.T) {
	c := newCampus(t)
	membership := &wire.AccountChange_Membership{User: "mallory", Group: "physics"}
	change := &wire.AccountChange{Op: &wire.AccountChange_Membership_{Membership: membership}}
	c.mallory.as(0, 0).refused(wire.Unauthorized, change)
	c.harwell.as(0, 0).refused(wire.Unauthorized, change)

	open := &wire.Open{File: c.mallory.ref("secret"), Read: true}
	c.root.ok(change)
	c.mallory.ok(open)
	equal(t, "a file's group after newgrp", c.mallory.as(0, physicsGID).create("f", 0o644).Attr.Gid, physicsGID)
	membership.Remove = true
	c.root.ok(change)
	c.mallory.refused(wire.AccessDenied, open)
}

func TestARevokedCredentialCanDoNothing(t *testing.T) {
	c := newCampus(t)
	renewed := *c.ada
	renewed.peer.Serial = "2"
	c.root.ok(&wire.AccountChange{Op: &wire.AccountChange_Revoke_{Revoke: &wire.AccountChange_Revoke{Holder: "user/ada", Serial: "1"}}})
	for _, op := range []any{
		lookupOf("secret"), &wire.KeepAlive{}, &wire.OpenSession{}, &wire.ListStores{},
		&wire.Open{File: c.secret.Attr.Ref(), Read: true, Held: c.secret.Grant},
		c.ada.appendOf(c.secret.Attr.Ref(), c.secret.Grant, "x"),
	} {
		c.ada.refused(wire.Unauthorized, op)
		renewed.ok(op)
	}
}

func TestServersAndStrangersCannotUseTheNamespace(t *testing.T) {
	c := newCampus(t)
	for _, role := range []auth.Role{auth.RoleStore, auth.RoleMeta, auth.RoleWitness, auth.RoleUser, auth.RoleCentre, ""} {
		peer := *c.root
		peer.peer = auth.Identity{Role: role, Name: "stranger"}
		for _, op := range []any{lookupOf(""), &wire.OpenSession{}, &wire.KeepAlive{}, &wire.AccountQuery{}} {
			peer.refused(wire.Unauthorized, op)
		}
		_, err := peer.do(&wire.ListStores{})
		equal(t, "whether "+string(role)+" may list the stores", err == nil, role.Server())
	}
}

func TestOneUserCannotHaveEndlessSessions(t *testing.T) {
	c := newCampus(t)
	for range MaxUserSessions - 1 {
		c.mallory.ok(&wire.OpenSession{})
	}
	c.mallory.refused(wire.OverLimit, &wire.OpenSession{})
	c.ada.ok(&wire.OpenSession{})
	c.expire(c.mallory)
	c.mallory.ok(&wire.OpenSession{})
}

func TestAChangeTooLargeToReplicateIsRefused(t *testing.T) {
	tx := kv.NewDraft(newGrid(t).keys)
	c := new(call)
	err := c.atomically(tx, func() error { c.tx.Put([]byte("key"), make([]byte, maxChange)); return nil })
	if wire.KindOf(err) != wire.TooLarge || tx.Size() != 0 {
		t.Errorf("it gave %v, and wrote %d bytes", err, tx.Size())
	}
}
