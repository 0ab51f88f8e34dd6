package namespace

import (
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// newGroupGrid has a user who may write in /shared and /other as a member of a group, and a way to take her out of that.
func newGroupGrid(t *testing.T) (g *grid, ada *client, leave func()) {
	g, _ = newHoldingGrid(t)
	const gid = 2000
	g.root.ok(&wire.AccountChange{Op: &wire.AccountChange_AddGroup_{AddGroup: &wire.AccountChange_AddGroup{Name: "physics", Gid: gid}}})
	g.root.ok(&wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "ada"}}})
	setMember := func(remove bool) {
		g.root.ok(&wire.AccountChange{Op: &wire.AccountChange_Membership_{Membership: &wire.AccountChange_Membership{User: "ada", Group: "physics", Remove: remove}}})
	}
	setMember(false)
	for _, dir := range []string{"/shared", "/other"} {
		g.root.as(0, gid).create(dir, typeDir|0o775)
	}
	return g, g.connect(auth.RoleUser, "ada"), func() { setMember(true) }
}

func TestX162WhatWasWrittenBehindOutlastsLeavingAGroup(t *testing.T) {
	g, ada, leave := newGroupGrid(t)
	h, other := ada.delegate("/shared"), ada.ref("/other")
	own := ada.create("/own", typeDir|0o755).Attr.Ref()
	leave()
	_, err := h.createIn(h.dir)
	g.must(err)

	_, err = h.createIn(other)
	failsWith(t, err, wire.AccessDenied)
	unanswered := ada.request(&wire.Create{Dir: h.dir, Name: []byte("new"), Mode: typeFIFO, Exclusive: true})
	unanswered.Delegated = &wire.Delegated{Id: h.id}
	_, err = ada.send(unanswered)
	failsWith(t, err, wire.AccessDenied)
	equal(t, "refused more directories", h.ask(&wire.Delegate{Id: h.id, Dirs: []*wire.Ref{own}}).Dependencies == nil, true)

	g.root.ok(&wire.AccountChange{Op: &wire.AccountChange_RemoveUser{RemoveUser: "ada"}})
	_, err = h.createIn(h.dir)
	failsWith(t, err, wire.Unauthorized)
}

func TestX162ADeferredCreationOutlastsLeavingAGroup(t *testing.T) {
	g, ada, leave := newGroupGrid(t)
	answered := func(p string) *wire.Create {
		create := ada.createOf(p, typeFile|0o644)
		create.Exclusive, create.Answered = true, true
		return create
	}
	before := g.count(delegationTable)
	equal(t, "held", ada.createAndHold("/shared/first"), true)
	leave()
	ada.ok(answered("/shared/second"))
	ada.refused(wire.AccessDenied, ada.createOf("/shared/unanswered", typeFile|0o644))
	ada.refused(wire.AccessDenied, answered("/other/elsewhere"))
	g.root.ok(&wire.EndHold{Dir: g.root.ref("/shared")})
	ada.refused(wire.AccessDenied, answered("/shared/late"))
	equal(t, "keys of leases", g.count(delegationTable), before)
}

func TestX162OnlyAChangeOfProjectsWaitsForAnsweredWork(t *testing.T) {
	g, table := newHoldingGrid(t)
	g.root.create("/p", typeDir|0o755)
	for _, want := range []bool{true, false} { // it is made, and then only its limit changes
		limitProject(g.root, "/p", 10)
		drains := false
		for _, s := range table.touched {
			drains = drains || s.Drains()
		}
		equal(t, "waits", drains, want)
	}
}

func TestX164NobodyLeasesAnothersStickyDirectory(t *testing.T) {
	g, ada, _ := newGroupGrid(t)
	g.root.create("/tmp", typeDir|sticky|0o777)
	ada.create("/own", typeDir|sticky|0o777)
	for dir, want := range map[string]bool{"/tmp": false, "/own": true, "/shared": true} {
		equal(t, "held "+dir, ada.createAndHold(dir+"/file"), want)
		ada.ok(&wire.EndHold{Dir: ada.ref(dir), Vacate: true})
		equal(t, "delegated "+dir, ada.delegate(dir) != nil, want)
	}
}
