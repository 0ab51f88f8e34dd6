package namespace

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// report has the primary note reads, and returns how many were news.
func (c *client) report(op *wire.NoteReads) int {
	c.env.Now += 1000
	found := NewReadings(c.keys, Env{Env: c.env, Peer: c.peer}, op)
	c.update(func(tx kv.Txn) error { NoteReadings(tx, found); return nil })
	return len(found)
}

func (c *client) readOf(p string, nanosAgo int64) *wire.NoteReads {
	c.Helper()
	grant := c.ok(&wire.Open{File: c.ref(p), Read: true}).Grant
	return &wire.NoteReads{Files: []*wire.NoteReads_File{{Ino: grant.Ino, OpenProof: grant.OpenProof, NanosAgo: nanosAgo}}}
}

func (c *client) enter(inside *wire.Ref) int {
	return c.report(&wire.NoteReads{Trees: []*wire.NoteReads_Tree{{Inside: inside}}})
}

// wantUnread requires that a file was last read so many days ago.
func (c *client) wantUnread(p string, days int64) {
	c.Helper()
	equal(c.TB, "the days since "+p+" was read", c.env.Now/fullDay-c.stat(p).Atime/fullDay, days)
}

func (c *client) setAtime(p string, daysAgo int64) {
	c.Helper()
	c.ok(&wire.SetAttr{File: c.ref(p), Change: &wire.AttrChange{Atime: new(c.env.Now - daysAgo*fullDay)}})
}

func TestAReadMovesOnlyTheAtimeAndOnlyOnceADay(t *testing.T) {
	root, owner, member := snapProject(t)
	owner.setText("p/f", "one")
	equal(t, "the news on the day that it was made", member.report(member.readOf("p/f", 0)), 0)
	owner.snap("s")
	root.env.Now += 40 * fullDay
	const old = "p/" + wire.SnapshotsDir + "/s/f"
	was, then, keys := member.stat("p/f"), member.stat(old), root.count('~')

	forged := member.readOf("p/f", 0)
	forged.Files[0].OpenProof++
	equal(t, "the news without a proof", member.report(forged), 0)
	equal(t, "the news", member.report(member.readOf("p/f", 3*fullDay)), 1)
	member.wantUnread("p/f", 3)
	equal(t, "the news today", member.report(member.readOf("p/f", 0)), 1)
	equal(t, "the news again", member.report(member.readOf("p/f", 0)), 0)
	member.wantUnread("p/f", 0)
	is := member.stat("p/f")
	if is.Atime = was.Atime; !is.EqualVT(was) || !member.stat(old).EqualVT(then) || root.count('~') != keys {
		t.Errorf("a read has changed the file to %v, or its snapshot", is)
	}
	member.wantText("p/f", "one")
}

func TestAnAtimeThatIsSetHidesTheReadsBefore(t *testing.T) {
	_, ada, _ := envOf(t)
	ada.env.Now += 10 * fullDay
	ada.report(ada.readOf("env/lib/f", 0))
	late := ada.readOf("env/lib/f", 1_000_000)
	ada.setAtime("env/lib/f", 100)
	ada.report(late)
	ada.wantUnread("env/lib/f", 100)
	ada.report(ada.readOf("env/lib/f", 0))
	ada.wantUnread("env/lib/f", 0)
}

func TestAFileFromBeforeReadsWereNotedCountsAsReadThen(t *testing.T) {
	root, ada, _ := envOf(t)
	root.update(func(tx kv.Txn) error { tx.Delete(notingKey); return nil })
	ada.setText("copied", "x")
	ada.setAtime("copied", 500)
	root.env.Now += 100 * fullDay
	equal(t, "the news before the upgrade is finished", ada.report(ada.readOf("copied", 0)), 0)
	ada.wantUnread("copied", 600)
	ada.refused(wire.NotSupported, &wire.AgeSurvey{Dir: ada.ref("env")})
	root.update(func(tx kv.Txn) error { BeginNotingReads(tx, root.env.Now); return nil })
	root.env.Now += 5 * fullDay
	ada.ok(ada.chmodOf("env/lib/f", 0o600))
	ada.wantUnread("env/lib/f", 5)
	ada.wantUnread("copied", 5)
	ada.setAtime("copied", 50)
	ada.wantUnread("copied", 50)
}

func TestAllOfATreeIsReadWhenAMountEntersIt(t *testing.T) {
	root, ada, _ := envOf(t)
	ada.setText("env/g", "x")
	ada.setText("env/h", "x")
	ada.setText("outside", "x")
	ada.must(ada.tryFreeze("env"))
	root.env.Now += 50 * fullDay
	top := ada.stat("env").FrozenRef()
	equal(t, "the news without a proof", ada.enter(&wire.Ref{Ino: top.Ino, Snapshot: top.Snapshot}), 0)
	equal(t, "the news", ada.enter(top), 1)
	equal(t, "the news again", ada.enter(top), 0)
	ada.ok(ada.freezeOf("env", wire.FreezeChange_THAW))
	root.env.Now += 2 * fullDay
	ada.ok(ada.renameOf("env/lib", "lib"))
	ada.ok(ada.renameOf("env/g", "g"))
	for p, days := range map[string]int64{"env/h": 2, "lib/f": 2, "g": 2, "outside": 52} {
		ada.wantUnread(p, days)
	}
	ada.setAtime("env/h", 9)
	ada.wantUnread("env/h", 9)
}

func TestAnAgeSurveyAddsUpWhatItsCallerCanList(t *testing.T) {
	root, owner, member := snapProject(t)
	for i := range surveyedAtOnce + 1 {
		member.setText("p/"+string(numbered(i)), "xy")
	}
	owner.create("p/private", typeDir|0o700)
	owner.setText("p/private/f", "secret")
	owner.setText("p/read", "abc")
	root.env.Now += 100 * fullDay
	owner.report(owner.readOf("p/read", 8*fullDay))
	totals, unreadable := map[string]uint64{}, uint64(0)
	for op := (&wire.AgeSurvey{Dir: member.ref(""), Now: root.env.Now}); ; {
		reply := member.ok(op)
		for _, sum := range reply.Ages.Sums {
			totals[fmt.Sprintf("%s %d %d", reply.Ages.Projects[sum.Project], sum.Uid, sum.Class)] += sum.Bytes
		}
		if unreadable += reply.Ages.Unreadable; len(reply.Surveyed.Parts) == 0 {
			break
		}
		op.Parts = slices.Clone(reply.Surveyed.Parts)
	}
	equal(t, "the totals", fmt.Sprint(totals, unreadable), fmt.Sprintf("map[/p 1000 1:3 /p 1001 3:%d] 1", 2*(surveyedAtOnce+1)))
	member.refused(wire.Changed, &wire.AgeSurvey{Dir: member.ref(""), Parts: [][]byte{[]byte("forged")}})
}

func TestX4893AFileKeepsItsTreesReadingUnderAnotherName(t *testing.T) {
	root, owner, _ := snapProject(t)
	owner.create("p/in", typeDir|0o755)
	for _, name := range []string{"p/in/linked", "p/in/older"} {
		owner.setText(name, "x")
	}
	owner.ok(owner.linkOf("p/in/older", "p/older"))
	owner.must(owner.tryFreeze("p/in"))
	root.env.Now += 50 * fullDay
	owner.enter(owner.stat("p/in").FrozenRef())
	owner.ok(owner.freezeOf("p/in", wire.FreezeChange_THAW))
	root.env.Now += 2 * fullDay
	owner.ok(owner.linkOf("p/in/linked", "p/linked"))
	for _, e := range owner.ok(&wire.ReadDir{Dir: owner.ref("p"), Attrs: true}).Entries {
		if string(e.Name) == "linked" {
			equal(t, "the days that a listing shows", root.env.Now/fullDay-e.Attr.Atime/fullDay, 2)
		}
	}
	for _, name := range []string{"linked", "older"} {
		owner.ok(owner.removeOf("p/in/"+name, false))
		owner.wantUnread("p/"+name, 2)
	}
}

func TestX4893ARestoredCopyKeepsItsLastReading(t *testing.T) {
	root, owner, _ := snapProject(t)
	owner.setText("p/f", "")
	root.env.Now += 50 * fullDay
	owner.report(owner.readOf("p/f", 3*fullDay))
	owner.snap("s")
	owner.ok(owner.renameOf("p/f", "p/moved"))
	owner.restoreFromS("")
	equal(t, "that it is a copy", owner.stat("p/f").Ino != owner.stat("p/moved").Ino, true)
	owner.wantUnread("p/f", 3)
}
