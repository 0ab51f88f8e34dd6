package namespace

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	inS     = "p/.twinfs-snapshots/s"
	fullDay = int64(24 * time.Hour)
)

// snapProject makes the project "p", which a group shares.
func snapProject(t testing.TB) (root, owner, member *client) {
	root = newGrid(t).root
	owner, member = root.as(1000, 100), root.as(1001, 100)
	owner.create("p", typeDir|0o770)
	root.ok(&wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: root.ref("p")})
	return root, owner, member
}

func (c *client) snapOf(action wire.SnapshotChange_Action, name string, keep int64) *wire.SnapshotChange {
	c.Helper()
	return &wire.SnapshotChange{Dir: c.ref("p"), Action: action, Name: []byte(name), KeepNanos: keep}
}

func (c *client) snap(name string) { c.Helper(); c.ok(c.snapOf(wire.SnapshotChange_CREATE, name, 0)) }

func (c *client) unsnap(name string) {
	c.Helper()
	c.ok(c.snapOf(wire.SnapshotChange_DELETE, name, 0))
	c.freeAll()
}

// freeAll does the primary's own work of freeing things.
func (g *grid) freeAll() {
	var sweeps []snapshots.Sweep
	snapshots.Sweeps(g.keys, func(s snapshots.Sweep) bool { sweeps = append(sweeps, s); return true })
	for _, s := range sweeps {
		g.finish(func(tx kv.Txn) (bool, error) { return SweepSnapshot(tx, g.env, s) })
	}
	g.reclaimAll()
	for {
		place := catalog.NextRelease(g.keys, catalog.Span{Through: 1 << 62})
		if place == 0 {
			return
		}
		g.update(func(tx kv.Txn) error { return catalog.Release(tx, place) })
	}
}

// setText makes a file, or overwrites it in place.
func (c *client) setText(p, text string) {
	c.Helper()
	create := c.createOf(p, 0o664)
	create.Exclusive, create.Save = false, c.appendOf(nil, nil, text)
	create.Save.Edits = slices.Insert(create.Save.Edits, 0, &wire.Edit{Kind: wire.Edit_TRUNCATE})
	c.ok(create)
}

func (c *client) wantText(p, want string) {
	c.Helper()
	equal(c.TB, p, inlineContents(c.ok(&wire.Open{File: c.ref(p), Read: true})), want)
}

func (c *client) namesIn(p string) string {
	c.Helper()
	var names []string
	for op := (&wire.ReadDir{Dir: c.ref(p), Attrs: true, Limit: 100}); ; {
		page := c.ok(op)
		for _, e := range page.Entries {
			names, op.After = append(names, string(e.Name)), e.Name
		}
		if !page.More {
			return strings.Join(names, " ")
		}
	}
}

func (c *client) snapsOf(p string) *wire.ProjectSnapshots {
	c.Helper()
	return c.ok(&wire.SnapshotQuery{Dir: c.ref(p)}).Snapshots
}

// passDays follows the schedules once a day.
func (g *grid) passDays(days int) {
	for range days {
		g.env.Now += fullDay
		g.noteTime(1)
		for a, waiting := firstAdoption(g.keys, g.root.ref("p").Ino); waiting; a, waiting = firstAdoption(g.keys, a.project) {
			g.finish(func(tx kv.Txn) (bool, error) { return Adopt(tx, g.env, a) })
		}
		work, err := FindSnapshotWork(g.keys, g.env.Now)
		g.must(err)
		for _, project := range work.Take {
			g.update(func(tx kv.Txn) error { return TakeScheduled(tx, g.env, project, g.env.Now) })
		}
		work, err = FindSnapshotWork(g.keys, g.env.Now) // again, as the primary does
		g.must(err)
		for _, project := range work.Expire {
			g.update(func(tx kv.Txn) error { _, err := ExpireSnapshots(tx, project, g.env.Now); return err })
		}
	}
}

func TestASnapshotIsReachedThroughAHiddenDirectory(t *testing.T) {
	root, owner, _ := snapProject(t)
	owner.create("p/d", typeDir|0o755)
	owner.setText("p/d/f", "old")
	owner.snap("s")
	owner.snap("a")
	owner.setText("p/d/f", "new")
	equal(t, "the top", owner.namesIn("p"), "d")
	equal(t, "the list", owner.namesIn("p/.twinfs-snapshots"), "a s")
	equal(t, "the list from below", owner.namesIn(inS+"/d/../../."), "a s")
	owner.wantText(inS+"/d/f", "old")
	owner.wantText(inS+"/../a/d/f", "old")
	owner.wantText(inS+"/../../d/f", "new")
	equal(t, "the names used", owner.ok(lookupOf(inS+"/../../d/f")).Resolved, 7)
	owner.refused(wire.NotFound, lookupOf("p/.twinfs-snapshots/none"))
	owner.refused(wire.NotFound, lookupOf("p/d/.twinfs-snapshots"))
	owner.refused(wire.Exists, owner.createOf("p/.twinfs-snapshots", typeDir|0o777))

	file := root.ref(inS + "/d/f")
	for _, op := range []any{
		root.createOf(inS+"/g", 0o644), root.createOf("p/.twinfs-snapshots/g", typeDir), root.removeOf(inS+"/d/f", false), root.removeOf(inS, true),
		root.renameOf(inS+"/d/f", "p/g"), root.renameOf("p/d/f", inS+"/g"), root.linkOf(inS+"/d/f", "p/g"), root.chmodOf(inS+"/d/f", 0),
		root.appendOf(file, nil, "x"), &wire.SetXattr{File: file, Name: []byte("user.a")}, &wire.VersionChange{File: file, Discard: true},
		&wire.Open{File: file, Write: true}, &wire.Access{File: file, Mask: 2}, &wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: root.ref(inS + "/d")},
	} {
		root.refused(wire.NotPermitted, op)
	}
}

func TestBadRequestsAboutSnapshotsAreRefused(t *testing.T) {
	root, owner, member := snapProject(t)
	for _, name := range []string{"", ".", "..", "a/b", "a\nb", "a\x00", "\xff", "auto-1", strings.Repeat("n", 256)} {
		owner.refused(wire.Invalid, owner.snapOf(wire.SnapshotChange_CREATE, name, 0))
	}
	owner.refused(wire.Invalid, owner.snapOf(wire.SnapshotChange_CREATE, "s", -1))
	owner.refused(wire.Invalid, owner.snapOf(wire.SnapshotChange_CREATE, "s", 1<<62))
	owner.refused(wire.Invalid, owner.snapOf(99, "s", 0))
	owner.refused(wire.NotFound, owner.snapOf(wire.SnapshotChange_DELETE, "s", 0))
	owner.refused(wire.NotPermitted, owner.snapOf(wire.SnapshotChange_ALLOW, "", 0))
	member.refused(wire.NotPermitted, member.snapOf(wire.SnapshotChange_CREATE, "s", 0))
	for _, dir := range []*wire.Ref{root.ref("/"), owner.create("p/d", typeDir|0o755).Attr.Ref()} {
		root.refused(wire.Invalid, &wire.SnapshotChange{Dir: dir, Action: wire.SnapshotChange_CREATE, Name: []byte("s")})
	}
	for i := range snapshots.MaxNamed {
		owner.snap(fmt.Sprint(i))
	}
	owner.refused(wire.Exists, owner.snapOf(wire.SnapshotChange_CREATE, "0", 0))
	owner.refused(wire.OverQuota, owner.snapOf(wire.SnapshotChange_CREATE, "s", 0))
}

func TestAnUpgradeTurnsNoSnapshotsOn(t *testing.T) {
	root := newGrid(t).root
	root.create("p", typeDir|0o755)
	root.setText("p/.twinfs-snapshots", "a plain file")
	root.ok(&wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: root.ref("p")})
	// A project that is older than snapshots has none of their keys.
	root.update(func(tx kv.Txn) error {
		var newer [][]byte
		tx.Scan([]byte{'~'}, []byte{'~' + 1}, func(key, _ []byte) bool {
			newer = append(newer, append([]byte(nil), key...))
			return true
		})
		for _, key := range newer {
			tx.Delete(key)
		}
		gate.Record(tx)
		return nil
	})
	root.ok(&wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: root.ref("p"), MaxFiles: new(int64(99))})
	root.passDays(2)
	totals, err := SnapshotTotals(root.keys)
	if err != nil || !totals.EqualVT(&wire.SnapshotTotals{Projects: 1, Unprotected: 1}) {
		t.Errorf("the totals are %v: %v", totals, err)
	}
	root.wantText("p/.twinfs-snapshots", "a plain file")
	root.snap("s")
	root.ok(root.renameOf("p/.twinfs-snapshots", "p/renamed"))
	root.wantText(inS+"/.twinfs-snapshots", "a plain file")
}

func TestASnapshotHasTheModesOfThenAndTheMembersOfNow(t *testing.T) {
	root, owner, member := snapProject(t)
	owner.setText("p/open", "open")
	owner.setText("p/private", "private")
	owner.ok(owner.chmodOf("p/open", setuid|0o755))
	owner.ok(owner.chmodOf("p/private", 0o600))
	owner.snap("s")
	equal(t, "the old mode", member.stat(inS+"/open").Mode, typeFile|setuid|0o755)
	owner.ok(owner.chmodOf("p/open", 0o600))
	owner.ok(owner.chmodOf("p/private", 0o644))

	// No grant or signature of the present counts in a snapshot, nor the other way round.
	old := member.ok(&wire.Open{File: member.ref(inS + "/open"), Read: true})
	live := member.ok(&wire.Open{File: member.ref("p/private"), Read: true})
	relabelled := old.Grant.CloneVT()
	relabelled.Snapshot = 0
	for _, held := range []*wire.Grant{nil, old.Grant, relabelled} {
		member.refused(wire.AccessDenied, &wire.Open{File: member.ref("p/open"), Read: true, Held: held})
	}
	for _, held := range []*wire.Grant{nil, live.Grant, member.grant} {
		member.refused(wire.AccessDenied, &wire.Open{File: member.ref(inS + "/private"), Read: true, Held: held})
	}
	member.refused(wire.Unauthorized, &wire.GetAttr{File: &wire.Ref{Ino: live.Attr.Ino, Signature: live.Attr.Signature, Snapshot: old.Attr.Snapshot}})
	root.connect(auth.RoleAdmin, "admin").refused(wire.Unauthorized, &wire.GetAttr{File: &wire.Ref{Ino: old.Attr.Ino, Signature: old.Attr.Signature}})

	root.as(1001, 200).refused(wire.AccessDenied, &wire.Open{File: old.Attr.Ref(), Read: true})
	owner.unsnap("s")
	owner.snap("s")
	member.refused(wire.Gone, &wire.Open{File: old.Attr.Ref(), Read: true, Held: old.Grant})
}

func TestATokenThatMayReadAProjectReadsItsSnapshotsAndALinkDoesNot(t *testing.T) {
	root, _, _ := snapProject(t)
	root.setText("p/f", "old")
	root.setText("outside", "x")
	root.snap("s")
	tokenFor := func(scope string, access auth.Access) *client {
		c := &client{grid: root.grid, peer: root.peer, last: new(uint64)}
		c.peer.Scopes, _ = auth.NewScopes(map[string]auth.Access{scope: access})
		opened := c.ok(&wire.OpenSession{})
		c.session, c.secret = opened.Session, opened.Secret
		return c
	}
	reader, writer, link := tokenFor("/p", auth.Read), tokenFor("/p", auth.Read|auth.Modify), tokenFor("/p", auth.Read)
	link.peer.ViaLink = true
	blind := []*client{link, tokenFor("/p", auth.Modify), tokenFor("/p/f", auth.Read|auth.Modify)}
	for _, c := range blind {
		c.refused(wire.AccessDenied, lookupOf(inS))
		c.refused(wire.AccessDenied, &wire.SnapshotQuery{Dir: c.ref("p")})
		c.refused(wire.AccessDenied, &wire.SnapshotDiff{Dir: c.ref("p"), Older: []byte("s")})
	}
	for _, c := range append(blind, reader, tokenFor("/p", auth.Read|auth.Create)) {
		c.refused(wire.AccessDenied, c.snapOf(wire.SnapshotChange_CREATE, "t", 0))
		c.refused(wire.AccessDenied, c.snapOf(wire.SnapshotChange_LOCK, "s", fullDay))
		c.refused(wire.AccessDenied, c.restoreFromSOf("f"))
	}
	root.setText("p/f", "new")
	reader.wantText(inS+"/f", "old")
	equal(t, "the diff", reader.diffOf("s", ""), "MODIFIED f")
	equal(t, "that its grant allows writing", reader.ok(&wire.Open{File: reader.ref(inS + "/f"), Read: true}).Grant.Write, false)
	reader.refused(wire.AccessDenied, &wire.Lookup{Dir: reader.ref(inS), Names: lookupOf("../../../outside").Names})
	writer.wantText(inS+"/f", "old")
	writer.refused(wire.AccessDenied, &wire.Lookup{Dir: writer.ref(inS), Names: lookupOf("../../../outside").Names})
	writer.refused(wire.AccessDenied, writer.snapOf(wire.SnapshotChange_DELETE, "s", 0))
}

func TestANestedProjectNeverLooksEmptyInASnapshot(t *testing.T) {
	root, _, _ := snapProject(t)
	root.create("p/d", typeDir|0o755)
	root.setText("p/d/f", "old")
	root.snap("whole")
	root.ok(&wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: root.ref("p/d")})
	root.snap("s")
	root.setText("p/d/f", "new")
	root.wantText("p/.twinfs-snapshots/whole/d/f", "old")
	root.refused(wire.CrossProject, &wire.ReadDir{Dir: root.ref(inS + "/d")})
	root.refused(wire.CrossProject, lookupOf(inS+"/d/f"))
	equal(t, "its own rules", len(root.snapsOf("p/d").Schedule), 1)
}

func TestOnlyAnAdministratorShortensALockOrASchedule(t *testing.T) {
	root, owner, _ := snapProject(t)
	scheduleOf := func(c *client, rules ...*wire.SnapshotRule) *wire.SnapshotChange {
		return &wire.SnapshotChange{Dir: c.ref("p"), Action: wire.SnapshotChange_SCHEDULE, Schedule: rules}
	}
	owner.ok(owner.snapOf(wire.SnapshotChange_CREATE, "s", 3*fullDay))
	root.passDays(1)
	scheduled := string(owner.snapsOf("p").Snapshots[1].Name)
	root.ok(&wire.AccountChange{Op: &wire.AccountChange_AddCentre{AddCentre: &wire.Centre{Name: "harwell", AllowRoot: true}}})
	for _, c := range []*client{owner, root.connect(auth.RoleCentre, "harwell").as(0, 0)} {
		c.refused(wire.NotPermitted, c.snapOf(wire.SnapshotChange_DELETE, "s", 0))
		c.refused(wire.NotPermitted, c.snapOf(wire.SnapshotChange_DELETE, scheduled, 0))
		c.refused(wire.NotPermitted, c.snapOf(wire.SnapshotChange_LOCK, "s", fullDay))
		c.refused(wire.NotPermitted, c.snapOf(wire.SnapshotChange_LOCK, scheduled, 0))
		c.refused(wire.NotPermitted, scheduleOf(c))
		c.refused(wire.NotPermitted, scheduleOf(c, &wire.SnapshotRule{EveryNanos: 2 * fullDay, KeepNanos: 70 * fullDay}))
		c.refused(wire.NotPermitted, scheduleOf(c, &wire.SnapshotRule{EveryNanos: fullDay / 2, KeepNanos: 6 * fullDay}))
		c.refused(wire.Invalid, scheduleOf(c, &wire.SnapshotRule{EveryNanos: 0, KeepNanos: 7 * fullDay}))
		c.refused(wire.Invalid, scheduleOf(c, &wire.SnapshotRule{EveryNanos: int64(time.Minute), KeepNanos: 7 * fullDay}))
		c.refused(wire.NotEmpty, c.removeOf("p", true))
		c.ok(c.snapOf(wire.SnapshotChange_LOCK, "s", 3*fullDay))
	}
	root.refused(wire.NotEmpty, &wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: root.ref("p"), Dissolve: true})

	due := owner.snapsOf("p").Schedule[0].Next
	root.env.Now += fullDay / 2
	owner.ok(scheduleOf(owner, &wire.SnapshotRule{EveryNanos: fullDay - 1, KeepNanos: 8 * fullDay}))
	equal(t, "that the next is due no later", owner.snapsOf("p").Schedule[0].Next <= due, true)

	root.env.Now, root.grantSkew = root.env.Now+9*fullDay, -9*fullDay // only the time of day has jumped
	owner.refused(wire.NotPermitted, owner.snapOf(wire.SnapshotChange_DELETE, "s", 0))
	root.unsnap(scheduled)
	root.ok(scheduleOf(root))
	root.grantSkew = 0
	owner.unsnap("s")
	owner.ok(owner.removeOf("p", true))
}

func TestANewProjectKeepsADailySnapshotForAWeekUnlessItIsScratch(t *testing.T) {
	root, _, _ := snapProject(t)
	for _, dir := range []string{"scratch", "scratch/inner"} {
		root.create(dir, typeDir|0o755)
		root.ok(&wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: root.ref(dir), Scratch: dir == "scratch"})
		equal(t, "the rules of "+dir, len(root.snapsOf(dir).Schedule), 0)
	}
	for day := range 20 {
		root.setText("p/f", fmt.Sprintf("%02d", day))
		root.passDays(1)
	}
	root.freeAll()
	root.wantText("p/.twinfs-snapshots/"+string(root.snapsOf("p").Snapshots[0].Name)+"/f", "13")
	totals, err := SnapshotTotals(root.keys)
	if err != nil || !totals.EqualVT(&wire.SnapshotTotals{Projects: 3, Snapshots: 7, KeptBytes: 12}) {
		t.Errorf("the totals are %v: %v", totals, err)
	}
}

func TestASpentAllowanceStopsNamedSnapshotsButNoWriteAndKeepsTheLast(t *testing.T) {
	root, owner, _ := snapProject(t)
	root.ok(&wire.QuotaChange{Kind: wire.Quota_USER, Id: 1000, MaxBytes: new(int64(15))})
	for _, text := range []string{"first text", "secondtext"} {
		owner.setText("p/f", text)
		root.passDays(1)
	}
	owner.setText("p/f", "third text")
	equal(t, "the kept bytes", owner.snapsOf("p").KeptBytes, 20)
	equal(t, "the allowance", owner.snapsOf("p").Allowance, 15)
	owner.refused(wire.OverQuota, owner.snapOf(wire.SnapshotChange_CREATE, "s", 0))

	root.ok(&wire.SnapshotChange{Dir: root.ref("p"), Action: wire.SnapshotChange_ALLOW, Allowance: 5})
	root.passDays(30)
	root.freeAll()
	left := owner.snapsOf("p").Snapshots
	equal(t, "the snapshots left", len(left), 1+7)
	owner.wantText("p/.twinfs-snapshots/"+string(left[0].Name)+"/f", "secondtext")
	owner.wantText("p/.twinfs-snapshots/"+string(left[1].Name)+"/f", "third text")
	equal(t, "the kept bytes at last", owner.snapsOf("p").KeptBytes, 10)
	owner.unsnap(string(left[0].Name))
	owner.snap("s")
}

func TestTheLimitOnFilesBoundsTheMetadataThatSnapshotsKeep(t *testing.T) {
	root, owner, _ := snapProject(t)
	root.ok(&wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: root.ref("p"), MaxFiles: new(int64(2))})
	owner.create("p/empty", 0o644)
	for i := range 3 * imagesPerFile {
		owner.snap(fmt.Sprint(i))
		owner.ok(owner.chmodOf("p/empty", uint32(i)))
	}
	owner.refused(wire.OverQuota, owner.snapOf(wire.SnapshotChange_CREATE, "s", 0))
	owner.unsnap("7")
	owner.snap("s")
}

func TestAfterARestoreNoNumberIsUsedAgainAndNothingExpiresForAWeek(t *testing.T) {
	root, _, _ := snapProject(t)
	root.passDays(3)
	backedUp, lost := root.env.Now, uint64((root.env.Now+30*fullDay)/1e6)
	root.update(func(tx kv.Txn) error { SkipNumbers(tx, 30*24*time.Hour); return nil })
	root.snap("s") // by a clock that has been set back
	equal(t, "that its number is new", root.stat(inS).Snapshot > lost, true)
	root.env.Now = backedUp + 30*fullDay
	root.passDays(7)
	equal(t, "the snapshots during the pause", len(root.snapsOf("p").Snapshots), 3+1+7)
	root.passDays(1)
	equal(t, "the snapshots after it", len(root.snapsOf("p").Snapshots), 1+7)
}

func TestADeletedFileThatASnapshotShowsIsNoOrphanAndCostsNoQuota(t *testing.T) {
	root, owner, _ := snapProject(t)
	owner.setText("p/f", "old")
	owner.setText("p/nameless", "gone")
	owner.ok(owner.removeOf("p/nameless", false))
	owner.snap("s")
	owner.setText("p/f", "never in a snapshot")
	live := owner.ref("p/f")
	owner.ok(owner.removeOf("p/f", false))
	root.freeAll()
	equal(t, "the orphans", root.count(orphanTable), 0)
	equal(t, "the blobs", root.count('Y'), 1)
	equal(t, "the kept bytes", owner.snapsOf("p").KeptBytes, 3)
	equal(t, "the bytes in use", owner.ok(&wire.QuotaQuery{Question: wire.QuotaQuery_PROJECT_OF, File: owner.ref("p")}).Quotas.Quotas[0].Bytes, 0)
	equal(t, "its path in reports", Path(root.keys, live.Ino), "/p/f (deleted)")
	equal(t, "that fsck is to judge it", IsInSnapshot(root.keys, live.Ino), true)
	owner.refused(wire.Gone, &wire.GetAttr{File: live})
	owner.wantText(inS+"/f", "old")
	owner.unsnap("s")
	equal(t, "the inodes", root.count(inodeTable), 2)
	root.requireNothingKept()
}

// recallLog is a table of leases that notes what changes touch.
type recallLog struct {
	grantsAll
	touched []wire.Subject
}

func (l *recallLog) Admit(touched []wire.Subject) error { l.touched = touched; return nil }

func TestWhatWasWrittenBehindComesBeforeANamedSnapshotOrADiffToThePresent(t *testing.T) {
	root, owner, _ := snapProject(t)
	log := new(recallLog)
	root.callbacks = log
	owner.snap("s")
	equal(t, "that it recalls with no delegation", slices.ContainsFunc(log.touched, wire.Subject.Drains), false)
	delegate := func(dirs ...string) (restsOn []uint64) {
		op := &wire.Delegate{Id: owner.session<<32 | owner.next(), First: true}
		for _, dir := range dirs {
			op.Dirs = []*wire.Ref{owner.create(dir, typeDir|0o755).Attr.Ref()}
			if given := owner.ok(op); op.First {
				restsOn, op.First = given.Dependencies.Subjects, false
			}
		}
		return restsOn
	}
	awaits := func(s uint64) bool { return wire.Subject(s).Drains() && slices.Contains(log.touched, wire.Subject(s)) }
	inside, outside, joined := delegate("p/d"), delegate("other"), delegate("first", "p/e")
	owner.snap("t")
	equal(t, "that it recalls one in the project", slices.ContainsFunc(inside, awaits), true)
	equal(t, "that it recalls one that began elsewhere", slices.ContainsFunc(joined, awaits), true)
	equal(t, "that it recalls one outside", slices.ContainsFunc(outside, awaits), false)
	toPresent := &wire.SnapshotDiff{Dir: owner.ref("p"), Older: []byte("s")}
	toPresent.From = owner.ok(toPresent).Differences.Next
	owner.refused(wire.Held, toPresent)
	equal(t, "the diff of the snapshots", owner.diffOf("s", "t"), "ADDED d, ADDED e")
}

func TestACutOffSiteNeverPutsAnOlderGenerationInASnapshot(t *testing.T) {
	g := newReturning(t)
	g.create("p", typeDir|0o755)
	g.ok(&wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: g.ref("p")})
	g.put("p/f", 100)
	g.snap("s")
	deleted := g.ref(inS + "/f")
	g.leave()
	g.overwrite("p/f", 7)
	g.unsnap("s")
	g.snap("s")
	equal(t, "the size in the present", g.ask(g.client, lookupOf("p/f")).Attr.Size, 100)
	equal(t, "the size in the snapshot", g.ask(g.client, lookupOf(inS+"/f")).Attr.Size, 7)
	equal(t, "the size in its listing", g.ask(g.client, &wire.ReadDir{Dir: g.ref(inS), Attrs: true}).Entries[0].Attr.Size, 7)
	equal(t, "the size when it is opened", g.ask(g.client, &wire.Open{File: g.ref(inS + "/f"), Read: true}).Attr.Size, 7)
	failsWith(t, g.ask(g.client, &wire.Open{File: deleted, Read: true}).Failure.Err(), wire.Gone)
}
