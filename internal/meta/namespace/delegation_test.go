package namespace

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (w *willingTable) MayDelegate(uint64) bool { return true }

// A testHolder writes behind in one directory.
type testHolder struct {
	*client
	dir      *wire.Ref
	id, made uint64
}

// delegate returns nil if it is refused.
func (c *client) delegate(p string) *testHolder {
	h := &testHolder{client: c, dir: c.ref(p), id: c.session<<32 | c.next()}
	if reply := h.ask(&wire.Delegate{Id: h.id, First: true, Dirs: []*wire.Ref{h.dir}}); reply.Dependencies == nil {
		return nil
	}
	return h
}

func (h *testHolder) ask(op *wire.Delegate) *wire.Reply {
	req := h.request(new(wire.Access))
	req.Op = &wire.Request_Delegate{Delegate: op}
	reply, err := h.send(req)
	if err != nil {
		h.Fatal(err)
	}
	return reply
}

func (h *testHolder) createIn(dir *wire.Ref) (*wire.Reply, error) {
	req := h.request(&wire.Create{Dir: dir, Name: fmt.Append(nil, h.id, "-", h.made), Mode: typeFIFO | 0o644, Exclusive: true})
	req.Delegated = &wire.Delegated{Id: h.id, Follows: h.made, Behind: true}
	reply, err := h.send(req)
	if err == nil {
		h.made++
	}
	return reply, err
}

func limitProject(c *client, p string, files int64) {
	limit := c.projectOf(p)
	limit.MaxFiles = &files
	c.ok(limit)
}

// Each holder has answered a whole window before it hears that the room has run out.
func TestNoQuotaRefusesWhatSeveralHoldersHaveAnswered(t *testing.T) {
	g, _ := newHoldingGrid(t)
	ada := g.connect(auth.RoleAdmin, "ada")
	ada.create("/p", typeDir|0o755)
	limitProject(ada, "/p", wire.MaxBehind+10)
	g.adoptAll()
	var holders []*testHolder
	for _, dir := range []string{"/p/a", "/p/b", "/p/c"} {
		ada.create(dir, typeDir|0o755)
		holders = append(holders, ada.delegate(dir))
	}
	for _, h := range holders {
		for range wire.MaxBehind {
			if _, err := h.createIn(h.dir); err != nil {
				t.Fatalf("after %d changes: %v", h.made, err)
			}
		}
	}

	// One that will not stop is stopped.
	var err error
	for h := holders[0]; err == nil && h.made <= 2*wire.MaxBehind+10; {
		_, err = h.createIn(h.dir)
	}
	failsWith(t, err, wire.OverQuota)
}

func TestAHolderHasNoOverdraftElsewhere(t *testing.T) {
	g, _ := newHoldingGrid(t)
	ada := g.connect(auth.RoleAdmin, "ada")
	ada.create("/own", typeDir|0o755)
	full := ada.create("/full", typeDir|0o755).Attr.Ref()
	limitProject(ada, "/full", 1)
	_, err := ada.delegate("/own").createIn(full)
	failsWith(t, err, wire.OverQuota)
}

// The project may turn out to be far beyond its limit, with the holder's changes on their way.
func TestNothingIsDelegatedInAProjectThatIsBeingCounted(t *testing.T) {
	g, _ := newHoldingGrid(t)
	ada := g.connect(auth.RoleAdmin, "ada")
	for _, dir := range []string{"/p", "/p/in", "/out"} {
		ada.create(dir, typeDir|0o755)
	}
	limitProject(ada, "/p", 1<<20)
	equal(t, "refused inside", ada.delegate("/p/in") == nil, true)
	equal(t, "refused outside", ada.delegate("/out") == nil, false)
	g.adoptAll()
	equal(t, "refused afterwards", ada.delegate("/p/in") == nil, false)
}

// After newgrp, a user's files count against a quota that nobody has looked at.
func TestAHolderCannotActInAGroupThatHasNoRoom(t *testing.T) {
	g, _ := newHoldingGrid(t)
	ada := g.connect(auth.RoleAdmin, "ada")
	ada.create("/d", typeDir|0o777)
	ada.ok(&wire.QuotaChange{Kind: wire.Quota_GROUP, Id: 77, MaxFiles: new(int64(1))})
	ada.caller = &wire.Caller{Uid: 5, Gid: 5}
	h := ada.delegate("/d")
	ada.caller = &wire.Caller{Uid: 5, Gid: 77}
	equal(t, "refused", h.ask(&wire.Delegate{Id: h.id}).Dependencies == nil, true)
}

func TestAShadowCountsItsAttributes(t *testing.T) {
	g, _ := newHoldingGrid(t)
	ada := g.connect(auth.RoleAdmin, "ada")
	h := &testHolder{client: ada, dir: ada.ref("/")}
	file := ada.create("/f", typeFile|0o644).Attr.Ref()
	given := h.ask(&wire.Delegate{Id: ada.session<<32 | ada.next(), First: true, Dirs: []*wire.Ref{h.dir}}).Delegation
	s := NewShadow(given)
	s.Add(h.dir, given.Dirs[0])
	set := &wire.SetXattr{File: file, Name: []byte("user.large"), Value: make([]byte, MaxXattrValue)}
	s.Try(given.Principal, 1, ada.request(set)).Commit(1)
	equal(t, "counted", s.Size() > MaxXattrValue, true)
}

// A delegation's number is its holder's choice, and has the same kind of subject as a directory's hold.
func TestEndingADelegationLeavesOthersHoldsAlone(t *testing.T) {
	g, table := newHoldingGrid(t)
	ada, bob := g.connect(auth.RoleAdmin, "ada"), g.connect(auth.RoleAdmin, "bob")
	held := ada.create("/held", typeDir|0o777).Attr.Ino
	h := &testHolder{client: ada, dir: ada.create("/own", typeDir|0o755).Attr.Ref()}
	equal(t, "held", bob.createAndHold("/held/file"), true)
	end := func(id uint64, op *wire.EndDelegation) {
		h.ask(&wire.Delegate{Id: id, First: true, Dirs: []*wire.Ref{h.dir}})
		req := ada.request(new(wire.Access))
		op.Id, req.Op = id, &wire.Request_EndDelegation{EndDelegation: op}
		if _, err := ada.send(req); err != nil {
			t.Fatal(err)
		}
	}
	// Only a primary of release 0.2.0 begins a delegation that has an inode's number.
	g.update(func(tx kv.Txn) error { tx.Put(delegationKey(ada.session, held), nil); return nil })
	end(held, &wire.EndDelegation{Vacate: true})
	equal(t, "forgotten with no recall", table.vacated, false)
	for dir, want := range map[uint64]bool{held: false, h.dir.Ino: true} {
		end(ada.session<<32|ada.next(), &wire.EndDelegation{Dir: dir})
		equal(t, "recalled", slices.Contains(table.touched, wire.HoldSubject(dir)), want)
	}
}

func TestAListingOfTheTrashRecallsTheDelegationsOfItsProjects(t *testing.T) {
	g, _ := newHoldingGrid(t)
	ada, bob := g.connect(auth.RoleAdmin, "ada"), g.connect(auth.RoleAdmin, "bob")
	for _, p := range []string{"/p", "/other"} {
		g.project(p, 0, 0)
		g.keepTrash(p, time.Hour)
	}
	for _, dir := range []string{"/p/a", "/p/b", "/p/later"} {
		ada.create(dir, typeDir|0o755)
	}
	want := []uint64{ada.delegate("/p/a").id, ada.delegate("/p/b").id}
	ada.delegate("/other")
	_, err := bob.do(&wire.HistoryQuery{Dir: bob.ref("/p/a")})
	failsWith(t, err, wire.Held)

	var recalled []uint64
	for query := (&wire.TrashQuery{Dir: bob.ref("/p")}); ; {
		reply, err := bob.do(query)
		if err == nil {
			if query.From = reply.Trash.Next; query.From == nil {
				break
			}
			continue
		}
		failsWith(t, err, wire.Held)
		end := bob.request(new(wire.Access))
		end.Op = &wire.Request_EndDelegation{EndDelegation: reply.Recall}
		_, err = bob.send(end)
		g.must(err)
		if recalled = append(recalled, reply.Recall.Id); len(recalled) == 1 {
			ada.delegate("/p/later") // which the listing must not chase
		}
	}
	slices.Sort(recalled)
	equal(t, "the delegations recalled", fmt.Sprint(recalled), fmt.Sprint(want))
}

func (c *client) endDelegation(op *wire.EndDelegation) {
	c.Helper()
	req := c.request(new(wire.Access))
	req.Op = &wire.Request_EndDelegation{EndDelegation: op}
	_, err := c.send(req)
	c.must(err)
}

// Directories keep the mark of a delegation that has ended, and would all be its again with no check.
func TestADelegationThatHasEndedCannotBeginAgain(t *testing.T) {
	g, _ := newHoldingGrid(t)
	ada, bob := g.connect(auth.RoleAdmin, "ada"), g.connect(auth.RoleAdmin, "bob")
	ada.create("/shared", typeDir|0o777)
	own := ada.create("/own", typeDir|0o755).Attr.Ref()
	h := ada.delegate("/shared")
	ada.endDelegation(&wire.EndDelegation{Id: h.id, Vacate: true})

	again := ada.request(new(wire.Access))
	again.Op = &wire.Request_Delegate{Delegate: &wire.Delegate{Id: h.id, First: true, Dirs: []*wire.Ref{own}}}
	_, err := ada.send(again)
	failsWith(t, err, wire.Changed)
	bob.create("/shared/file", 0o644)
}

// Otherwise a holder that kept exchanging one delegation for another would keep everyone out.
func TestADirectoryIsWantedEvenIfItsDelegationHasBeenReplaced(t *testing.T) {
	g, table := newHoldingGrid(t)
	ada, bob := g.connect(auth.RoleAdmin, "ada"), g.connect(auth.RoleAdmin, "bob")
	ada.create("/shared", typeDir|0o777)
	h := ada.delegate("/shared")
	refusal, err := bob.do(lookupOf("/shared/file"))
	failsWith(t, err, wire.Held)
	ada.endDelegation(&wire.EndDelegation{Id: h.id, Vacate: true})
	ada.delegate("/shared")

	table.touched = nil
	bob.endDelegation(refusal.Recall)
	equal(t, "noted as wanted", slices.Contains(table.touched, wire.HoldSubject(h.dir.Ino)), true)
}
