package namespace

import (
	"errors"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (c *client) freezeOf(p string, action wire.FreezeChange_Action) *wire.FreezeChange {
	c.Helper()
	return &wire.FreezeChange{Dir: c.ref(p), Action: action}
}

// surveyOf returns the shares of a whole survey, with one part in each request.
func (c *client) surveyOf(p string) (shares []*wire.SurveyProof, err error) {
	c.Helper()
	for op, left := (&wire.FreezeSurvey{Dir: c.ref(p)}), [][]byte(nil); ; op.Parts, left = left[:1], left[1:] {
		reply, err := c.do(op)
		if err != nil {
			return nil, err
		}
		if shares, left = append(shares, reply.Surveyed.Proof), append(left, reply.Surveyed.Parts...); len(left) == 0 {
			return shares, nil
		}
	}
}

func (c *client) finishOf(p string, shares []*wire.SurveyProof) *wire.FreezeChange {
	c.Helper()
	op := c.freezeOf(p, wire.FreezeChange_FINISH)
	op.Proof = new(wire.SurveyProof)
	for _, share := range shares {
		op.Proof.Add(share)
	}
	return op
}

func (c *client) tryFreeze(p string) error {
	c.Helper()
	_, err := c.do(c.freezeOf(p, wire.FreezeChange_BEGIN))
	if err != nil {
		return err
	}
	shares, err := c.surveyOf(p)
	if err == nil {
		_, err = c.do(c.finishOf(p, shares))
	}
	return err
}

func (c *client) freezesAt(p string) []*wire.Freeze {
	c.Helper()
	return c.ok(&wire.FreezeQuery{File: c.ref(p)}).Freezes
}

// envOf makes "env/lib/f", outside any project.
func envOf(t testing.TB) (root, ada, bob *client) {
	root = newGrid(t).root
	ada, bob = root.as(1000, 100), root.as(1001, 100)
	ada.create("env", typeDir|0o775)
	ada.create("env/lib", typeDir|0o775)
	ada.setText("env/lib/f", "one")
	return root, ada, bob
}

func (c *client) textIn(top *wire.Ref, p string) string {
	c.Helper()
	return inlineContents(c.ok(&wire.Lookup{Dir: top, Names: lookupOf(p).Names, Open: true}))
}

func TestEveryChangeInAnImmutableTreeIsRefused(t *testing.T) {
	root, ada, _ := envOf(t)
	ada.ok(ada.linkOf("env/lib/f", "outside"))
	ada.setText("other", "x")
	ada.must(ada.tryFreeze("env"))
	f := ada.ref("env/lib/f")
	for _, op := range []any{
		ada.createOf("env/new", typeDir|0o755), ada.createOf("env/lib/new", 0o644), ada.removeOf("env/lib/f", false),
		ada.renameOf("env/lib/f", "g"), ada.renameOf("other", "env/g"), ada.renameOf("env/lib", "lib"), ada.renameOf("env", "moved"),
		ada.linkOf("other", "env/g"), ada.chmodOf("env", 0o700), ada.chmodOf("env/lib", 0o700), ada.chmodOf("outside", 0o600),
		ada.appendOf(f, nil, "two"), &wire.Open{File: f, Write: true}, &wire.SetXattr{File: f, Name: []byte("user.a"), Value: []byte("b")},
		&wire.SetAttr{File: f, Change: &wire.AttrChange{Atime: new(int64)}}, &wire.TakeRanges{File: f, Lease: &wire.RangeLease{Id: 1, First: true}},
		&wire.Create{Dir: ada.ref("env/lib"), Name: []byte("f"), Write: true},
	} {
		root.refused(wire.Immutable, op)
	}
	top := ada.stat("env").FrozenRef()
	inside := &wire.Lookup{Dir: top, Names: lookupOf("lib/f").Names}
	was := ada.ok(inside).Attr
	ada.ok(ada.linkOf("outside", "third"))
	ada.ok(ada.linkOf("outside", "fourth"))
	ada.ok(ada.removeOf("outside", false))
	if is := ada.ok(inside).Attr; !is.EqualVT(was) {
		t.Errorf("links outside have changed %v to %v", was, is)
	}
}

func TestAThawedTreesSnapshotLastsAWeekAndCountsAgainstWhoeverFrozeIt(t *testing.T) {
	root, ada, bob := envOf(t)
	root.create("p", typeDir|0o755) // for passDays
	ada.must(ada.tryFreeze("env"))
	top := ada.stat("env").FrozenRef()
	root.passDays(40)
	ada.ok(ada.freezeOf("env", wire.FreezeChange_THAW))
	ada.ok(ada.renameOf("env/lib", "lib"))
	ada.setText("lib/f", "two")
	root.freeAll()
	root.passDays(6)
	equal(t, "the file as it was", bob.textIn(top, "lib/f"), "one")
	if kept, _ := catalog.KeptBytes(root.keys, snapshots.FreezePayer(1000)); kept != 3 || !bob.ok(&wire.GetAttr{File: top}).Attr.Thawed {
		t.Errorf("%d bytes are kept, or the snapshot is not flagged", kept)
	}
	ada.ok(ada.chmodOf("env", 0o700))
	bob.refused(wire.AccessDenied, &wire.GetAttr{File: top})
	root.passDays(2)
	ada.refused(wire.Gone, &wire.GetAttr{File: top})
	root.freeAll()
	root.requireNothingKept()
}

func TestOnlyAProjectsOwnerFreezesOthersFiles(t *testing.T) {
	root, owner, member := snapProject(t)
	member.create("p/env", typeDir|0o777)
	root.as(1002, 100).setText("p/env/theirs", "x")
	failsWith(t, root.as(1002, 100).tryFreeze("p/env"), wire.NotPermitted)
	if err := member.tryFreeze("p/env"); !errors.Is(err, wire.NotPermitted) || !strings.Contains(err.Error(), "/p/env/theirs") {
		t.Errorf("freezing another's file: %v", err)
	}
	member.setText("p/env/mine", "nothing is refused after a failed attempt")
	member.create("p/env/private", typeDir|0o700)
	root.ok(&wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: root.ref("p/env/private")})
	failsWith(t, owner.tryFreeze("p/env"), wire.NotPermitted)
	root.ok(&wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: root.ref("p/env/private"), Dissolve: true})
	owner.must(owner.tryFreeze("p/env"))
	root.as(1002, 100).refused(wire.NotPermitted, member.freezeOf("p/env", wire.FreezeChange_THAW))
	member.refused(wire.Immutable, member.freezeOf("p/env/private", wire.FreezeChange_BEGIN))
	member.ok(member.freezeOf("p/env", wire.FreezeChange_THAW))
}

func TestAFreezeNeedsEveryShareOfItsOwnSurvey(t *testing.T) {
	_, ada, _ := envOf(t)
	for i := range 2 * surveyedAtOnce {
		ada.create("env/lib/"+string(numbered(i)), 0o644)
	}
	begin := func() []*wire.SurveyProof {
		ada.ok(ada.freezeOf("env", wire.FreezeChange_BEGIN))
		shares, err := ada.surveyOf("env")
		ada.must(err)
		return shares
	}
	shares := begin()
	equal(t, "the shares", len(shares), 3)
	for _, some := range [][]*wire.SurveyProof{nil, shares[:1], shares[:2], shares[1:], {shares[0], shares[2]}, {shares[0], shares[1], shares[1]}} {
		ada.refused(wire.Changed, ada.finishOf("env", some))
	}
	ada.ok(ada.chmodOf("env/lib/"+string(numbered(surveyedAtOnce+5)), 0o640))
	ada.refused(wire.Changed, ada.finishOf("env", shares))
	again := begin()
	ada.refused(wire.Changed, ada.finishOf("env", shares))
	ada.ok(ada.finishOf("env", again))
	if f := ada.freezesAt("env/lib")[0]; f.Public || !f.Bare || string(f.Path) != "/env" {
		t.Errorf("a tree with one private file is frozen as %v", f)
	}
}

func TestNoTreeIsFrozenUnderAWriter(t *testing.T) {
	_, ada, _ := envOf(t)
	f := ada.ref("env/lib/f")
	ada.ok(ada.freezeOf("env", wire.FreezeChange_BEGIN))
	shares, err := ada.surveyOf("env")
	ada.must(err)
	ada.ok(&wire.TakeRanges{File: f, Length: 1, Lease: &wire.RangeLease{Id: 7, First: true}})
	ada.refused(wire.Changed, ada.finishOf("env", shares))
	failsWith(t, ada.tryFreeze("env"), wire.Busy)
	ada.ok(&wire.EndRangeLeases{Leases: []*wire.RangeLeaseName{{Ino: f.Ino, Id: 7}}})
	ada.must(ada.tryFreeze("env"))
}

func TestNoTreeIsFrozenUnderAHoldOrADelegation(t *testing.T) {
	root, ada, _ := envOf(t)
	root.callbacks, ada.callbacks = grantsAll{}, grantsAll{}
	delegate := func() bool {
		op := &wire.Delegate{Id: ada.session<<32 | ada.next(), First: true, Dirs: []*wire.Ref{ada.ref("env/lib")}}
		return ada.ok(op).Delegation.Dirs[0].Inode != nil
	}
	hold := ada.createOf("env/lib/g", 0o644)
	hold.Hold = true
	ada.ok(hold)
	failsWith(t, ada.tryFreeze("env"), wire.Held)
	ada.ok(&wire.EndHold{Dir: ada.ref("env/lib")})
	equal(t, "a delegation during the attempt", delegate(), false)
	ada.ok(ada.freezeOf("env", wire.FreezeChange_THAW))
	equal(t, "a delegation after it", delegate(), true)
	failsWith(t, ada.tryFreeze("env"), wire.Held)
}

func TestAFreezeReachesTheBottomOfTheDeepestTreeThatItTakes(t *testing.T) {
	_, ada, _ := envOf(t)
	deepest := "env"
	for range maxFrozenDepth + 1 {
		deepest += "/d"
		ada.create(deepest, typeDir|0o755)
	}
	failsWith(t, ada.tryFreeze("env"), wire.NameTooLong)
	ada.must(ada.tryFreeze("env/d"))
	ada.refused(wire.Immutable, ada.createOf(deepest+"/f", 0o644))
}

func TestNothingIsFrozenUntilAnUpgradeIsFinished(t *testing.T) {
	root, ada, _ := envOf(t)
	root.update(func(tx kv.Txn) error { tx.Delete(kv.ProtocolTable.Key()); return nil })
	failsWith(t, ada.tryFreeze("env"), wire.NotSupported)
}

func TestX4584AttributesThatAreSetToWhatTheyWereAreRefusedToo(t *testing.T) {
	_, ada, _ := envOf(t)
	ada.must(ada.tryFreeze("env"))
	ada.refused(wire.Immutable, ada.chmodOf("env/lib", 0o775))
	ada.refused(wire.Immutable, &wire.SetAttr{File: ada.ref("env/lib/f"), Change: &wire.AttrChange{Gid: new(uint32(100))}})
}

func TestX4580AThawedTreeSaysWhenItsTopMayShutSomeoneOut(t *testing.T) {
	_, ada, _ := envOf(t)
	ada.ok(ada.chmodOf("env", 0o750))
	ada.must(ada.tryFreeze("env"))
	top := ada.stat("env").FrozenRef()
	ada.ok(ada.freezeOf("env", wire.FreezeChange_THAW))
	for mode, narrowed := range map[uint32]bool{0o750: false, 0o700: true, 0o705: true, 0o711: false} {
		ada.ok(ada.chmodOf("env", mode))
		if got := ada.ok(&wire.GetAttr{File: top}).Attr.Narrowed; got != narrowed {
			t.Errorf("with a mode of %o it says %v", mode, got)
		}
	}
}
