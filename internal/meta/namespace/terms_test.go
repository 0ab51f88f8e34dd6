package namespace

import (
	"slices"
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

// recallTable notes whose lease it is told that a change takes.
type recallTable struct {
	*willingTable
	account string
}

func (r *recallTable) Recall(l RecalledLease) { r.account = l.Account }

// Whoever a recall waits for can keep everybody else from ending the directory's lease.
func TestX1723OnlyItsHolderIsWaitedForUnderADelegatedDirectory(t *testing.T) {
	g, ada, _ := newGroupGrid(t)
	g.addUsers("mallory")
	mallory := g.connect(auth.RoleUser, "mallory")
	mallory.create("/own", typeDir|0o755)
	adas, own := ada.delegate("/shared"), mallory.delegate("/own")
	for _, end := range []struct {
		by *client
		id uint64
	}{{mallory, mallory.session<<32 | mallory.next()}, {mallory, own.id}, {ada, ada.session<<32 | ada.next()}} {
		table := &recallTable{willingTable: new(willingTable)}
		g.callbacks = table
		req := end.by.request(new(wire.Access))
		req.Op = &wire.Request_EndDelegation{EndDelegation: &wire.EndDelegation{Id: end.id, Dir: adas.dir.Ino}}
		_, err := end.by.send(req)
		g.must(err)
		recalls := slices.Contains(table.touched, wire.HoldSubject(adas.dir.Ino))
		equal(t, "recalls the directory", recalls, end.by == ada)
		if recalls {
			equal(t, "whose clients are waited for", table.account, "user/ada")
		}
	}
}

// Their recalls would have one subject, so that ending the delegation would take the hold's callback without a wait.
func TestX1724NoDelegationHasTheNumberOfAHeldDirectory(t *testing.T) {
	g, ada, _ := newGroupGrid(t)
	g.addUsers("mallory")
	mallory := g.connect(auth.RoleUser, "mallory")
	mallory.create("/own", typeDir|0o755)
	held := mallory.create("/held", typeDir|0o777).Attr.Ino
	equal(t, "held", ada.createAndHold("/held/file"), true)
	req := mallory.request(new(wire.Access))
	req.Op = &wire.Request_Delegate{Delegate: &wire.Delegate{Id: held, First: true, Dirs: []*wire.Ref{mallory.ref("/own")}}}
	_, err := mallory.send(req)
	failsWith(t, err, wire.Invalid)

	later := mallory.createOf("/later", typeDir|0o777)
	later.Ino = mallory.delegate("/own").id
	mallory.ok(later)
	equal(t, "held", ada.createAndHold("/later/file"), false)
}
