package namespace

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX3030TheUnmappedReadOnlyWhatIsOpenToAll(t *testing.T) {
	g := newGrid(t)
	c := g.root
	c.ok(&wire.AccountChange{Op: &wire.AccountChange_AddCentre{AddCentre: &wire.Centre{Name: "harwell"}}})
	stranger := g.connect(auth.RoleCentre, "harwell")
	reads := func(p string) bool {
		_, err := stranger.do(&wire.Open{File: stranger.ref(p), Read: true})
		return err == nil
	}
	c.as(7, accounts.Nobody).create("nogroup", 0o640)
	equal(t, "that nogroup's file is read", reads("nogroup"), false)
	c.ok(c.chmodOf("nogroup", 0o644))
	equal(t, "that an open file is read", reads("nogroup"), true)

	c.create("named", 0o600)
	for _, entry := range []acl.Entry{{Tag: acl.User, Perm: 4, ID: accounts.Nobody}, {Tag: acl.Group, Perm: 4, ID: accounts.Nobody}} {
		c.ok(&wire.SetXattr{File: c.ref("named"), Name: []byte(acl.AccessXattr), Value: aclOf(6, 0, 4, 0, entry)})
		equal(t, "that a file whose ACL names nobody is read", reads("named"), false)
	}
}

func TestX3000AnOlderStateGoesByTheNewestAccounts(t *testing.T) {
	for _, joins := range []bool{false, true} {
		g := newReturning(t)
		setMember := func(is bool) {
			g.ok(&wire.AccountChange{Op: &wire.AccountChange_Membership_{Membership: &wire.AccountChange_Membership{Group: "lab", User: "bob", Remove: !is}}})
		}
		g.ok(&wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "bob"}}})
		g.ok(&wire.AccountChange{Op: &wire.AccountChange_AddGroup_{AddGroup: &wire.AccountChange_AddGroup{Name: "lab", Gid: 5000}}})
		g.ok(&wire.SetAttr{File: g.ref("d/f"), Change: &wire.AttrChange{Gid: new(uint32(5000)), Mode: new(uint32(0o640))}})
		bob := g.connect(auth.RoleUser, "bob")
		old := bob.ref("d/f")
		if !joins {
			setMember(true)
		}
		g.leave()
		g.put("new", 7)
		g.ok(g.renameOf("new", "d/f"))
		g.reclaimAll()
		g.rejoin()
		setMember(joins)
		equal(t, "that bob reads the older contents", g.ask(bob, &wire.Open{File: old, Read: true}).Failure == nil, joins)
	}
}

func TestKJ29LeavingAGroupThatWasShutOutShowsNoFormerName(t *testing.T) {
	g := newGrid(t)
	g.project("p", 0, 0)
	g.keepVersions("p", time.Hour)
	c := g.root.as(0, 50)
	c.create("p/d", typeDir|0o705)
	c.write("p/d/secret", "x")
	c.ok(c.removeOf("p/d/secret", false))
	leaver := c.as(7, 7)
	entries := leaver.ok(&wire.HistoryQuery{Dir: leaver.ref("p/d")}).History.Entries
	equal(t, "the number of entries", len(entries), 1)
	equal(t, "the name", string(entries[0].Name), "")
}
