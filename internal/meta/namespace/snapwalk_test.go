package namespace

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

func (c *client) diffOf(older, newer string) string {
	c.Helper()
	var lines []string
	for op := (&wire.SnapshotDiff{Dir: c.ref("p"), Older: []byte(older), Newer: []byte(newer), From: []byte{}}); op.From != nil; {
		page := c.ok(op).Differences
		for _, d := range page.Differences {
			lines = append(lines, fmt.Sprintf("%v %s", d.Kind, d.Path))
		}
		if op.From = page.Next; strings.Contains(string(op.From), "file-") {
			c.Fatalf("the cursor %q gives a name away", op.From)
		}
	}
	slices.Sort(lines)
	return strings.Join(lines, ", ")
}

func (c *client) restoreFromSOf(p string) *wire.SnapshotRestore {
	return &wire.SnapshotRestore{Dir: c.ref("p"), Snapshot: []byte("s"), Names: lookupOf(p).Names}
}

// recoverFromTheft overwrites a member's private files, renames those in p/0 and deletes p/1. The restore must bring all back.
func recoverFromTheft(t *testing.T, restore func(root, owner *client)) {
	root, owner, thief := snapProject(t)
	root.ok(&wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: root.ref("p"), TrashNanos: new(fullDay), Versions: new(true)})
	pathOf := func(i int) string { return fmt.Sprintf("p/%d/%s", i%3, numbered(i)) }
	for i := range 1000 {
		if i < 3 {
			thief.create(fmt.Sprint("p/", i), typeDir|0o700)
		}
		thief.setText(pathOf(i), fmt.Sprint("result ", i))
	}
	owner.ok(owner.snapOf(wire.SnapshotChange_CREATE, "s", fullDay))
	for i := range 1000 {
		thief.setText(pathOf(i), "pay up")
		file := thief.ref(pathOf(i))
		thief.ok(&wire.VersionChange{File: file, Discard: true})
		if i%3 == 0 {
			thief.ok(thief.renameOf(pathOf(i), pathOf(i)+".locked"))
		} else if i%3 == 1 {
			thief.ok(thief.removeOf(pathOf(i), false))
			thief.ok(&wire.TrashChange{Ino: file.Ino, Discard: true})
		}
	}
	thief.ok(thief.removeOf("p/1", true))
	root.freeAll()
	restore(root, owner)
	for i := range 1000 {
		thief.wantText(pathOf(i), fmt.Sprint("result ", i))
	}
	owner.refused(wire.AccessDenied, lookupOf(pathOf(1)))
	root.unsnap("s")
	root.requireNothingKept()
}

func TestX3076AStolenAccountThatOverwritesAndDiscardsLeavesAllRecoverable(t *testing.T) {
	knownbug.Open(t, "X3076")
	recoverFromTheft(t, func(_, owner *client) {
		if left := owner.restoreFromS("").Left; left != 0 {
			t.Fatalf("the restore left %d paths", left)
		}
	})
}

func TestRootRecoversAllFromAStolenAccountAndCopiesOnlyWhatWasRenamed(t *testing.T) {
	recoverFromTheft(t, func(root, owner *client) {
		blobs := root.count('Y')
		owner.restoreFromS("1")
		owner.restoreFromS("2")
		equal(t, "the blobs", root.count('Y'), blobs)
		if totals := root.restoreFromS("0"); len(totals.Copies) != 334 || totals.Left != 0 {
			t.Errorf("the restore of the renamed files says %v", totals)
		}
		equal(t, "the renamed files", strings.Count(root.namesIn("p/0"), "locked"), 334)
	})
}

func TestARestoreKeepsWhatItReplacesAndSaysWhatItLeaves(t *testing.T) {
	root, owner, _ := snapProject(t)
	owner.create("p/d", typeDir|0o755)
	for _, name := range []string{"edited", "replaced", "moved", "now-a-directory"} {
		owner.setText("p/d/"+name, "old")
	}
	owner.snap("s")
	owner.setText("p/d/edited", "new")
	owner.setText("p/d/later", "new")
	owner.ok(owner.renameOf("p/d/moved", "p/moved"))
	owner.ok(owner.removeOf("p/d/replaced", false))
	owner.setText("p/d/replaced", "new")
	owner.ok(owner.removeOf("p/d/now-a-directory", false))
	aside := fmt.Sprintf("now-a-directory.before-restore-%x", owner.create("p/d/now-a-directory", typeDir|0o755).Attr.Ino)
	root.freeAll()

	totals := owner.restoreFromS("d")
	if totals.Left != 0 || len(totals.Copies) != 1 || string(totals.Copies[0].Path) != "d/moved" {
		t.Errorf("the restore says %v", totals)
	}
	equal(t, "the names", owner.namesIn("p/d"), "edited later moved now-a-directory "+aside+" replaced")
	owner.wantText("p/d/replaced", "old")
	equal(t, "the trash", len(owner.ok(&wire.TrashQuery{Dir: owner.ref("p")}).Trash.Files), 1)
	replaced := owner.ok(&wire.HistoryQuery{Dir: owner.ref("p/d"), Name: []byte("edited")}).History.Entries[0].Versions[0]
	equal(t, "the replaced contents", inlineContents(owner.ok(&wire.OpenVersion{File: owner.ref("p/d/edited"), Version: replaced.Until})), "new")
	owner.refused(wire.NotFound, owner.restoreFromSOf("d/later"))
	owner.refused(wire.Invalid, owner.restoreFromSOf("d/.."))
}

func TestARestoreGivesNobodyAFileThatTheyCouldNotRead(t *testing.T) {
	root, owner, member := snapProject(t)
	member.create("p/private", typeDir|0o700)
	member.setText("p/private/secret", "secret")
	member.setText("p/own", "old")
	owner.setText("p/shared", "old")
	owner.setText("p/closed", "old")
	owner.ok(owner.chmodOf("p/closed", 0o600))
	owner.snap("s")
	member.ok(member.removeOf("p/private/secret", false))
	member.ok(member.removeOf("p/private", true))
	member.ok(member.removeOf("p/own", false))
	owner.ok(owner.chmodOf("p/closed", 0o666))
	owner.setText("p/closed", "new")
	owner.setText("p/shared", "new")
	root.freeAll()

	owner.create("p/private", typeDir|0o700)
	owner.refused(wire.AccessDenied, owner.restoreFromSOf("private/secret"))
	member.refused(wire.NotPermitted, owner.restoreFromSOf("private/secret"))
	root.as(1002, 100).refused(wire.AccessDenied, owner.restoreFromSOf("private/secret"))
	owner.restoreFromS("private")
	owner.refused(wire.AccessDenied, lookupOf("p/private/secret"))
	member.wantText("p/private/secret", "secret")

	equal(t, "what a member leaves", member.restoreFromS("").Left, 1)
	member.wantText("p/own", "old")
	member.wantText("p/shared", "old")
	member.wantText("p/closed", "new")
}

func TestARestorePassesNoQuota(t *testing.T) {
	root, owner, _ := snapProject(t)
	root.ok(&wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: root.ref("p"), MaxBytes: new(int64(5))})
	owner.setText("p/a", "12345")
	owner.snap("s")
	owner.ok(owner.removeOf("p/a", false))
	owner.setText("p/b", "12345")
	failsWith(t, owner.restoreFromS("a").FirstLeft[0].Why.Err(), wire.OverQuota)
	equal(t, "the names", owner.namesIn("p"), "b")
}

func TestADiffFailsRatherThanNameOrOmitWhatTheCallerCannotList(t *testing.T) {
	_, owner, member := snapProject(t)
	member.create("p/private", typeDir|0o700)
	member.setText("p/private/secret", "old")
	owner.snap("s")
	owner.setText("p/f", "new")
	equal(t, "the diff", owner.diffOf("s", ""), "ADDED f")
	member.setText("p/private/secret", "new")
	owner.refused(wire.AccessDenied, &wire.SnapshotDiff{Dir: owner.ref("p"), Older: []byte("s")})
	owner.snap("t")
	owner.refused(wire.Invalid, &wire.SnapshotDiff{Dir: owner.ref("p"), Older: []byte("t"), Newer: []byte("s")})
	owner.refused(wire.Changed, &wire.SnapshotDiff{Dir: owner.ref("p"), Older: []byte("s"), Newer: []byte("t"), From: make([]byte, 99)})
}

func TestLongListingsAndDiffsOfSnapshotsArePaged(t *testing.T) {
	root, _, _ := snapProject(t)
	var names, want []string
	for _, dir := range []string{"p/flat", "p/links", "p/old", "p/old/deep"} {
		root.create(dir, typeDir|0o755)
	}
	root.setText("p/linked", "old")
	for i := range 2500 {
		name := string(numbered(i))
		root.create("p/flat/"+name, 0o644)
		root.create("p/old/deep/"+name, 0o644)
		root.ok(root.linkOf("p/linked", "p/links/"+name))
		names, want = append(names, name), append(want, "MODIFIED links/"+name, "REMOVED old/deep/"+name, "ADDED new/deep/"+name)
	}
	root.snap("s")
	for i, name := range names {
		root.create("p/flat/"+name+"+", 0o644)
		if want = append(want, "ADDED flat/"+name+"+"); i%700 < 600 {
			root.ok(root.removeOf("p/flat/"+name, false))
			want = append(want, "REMOVED flat/"+name)
		}
	}
	root.setText("p/linked", "new")
	root.ok(root.renameOf("p/old", "p/new"))
	want = append(want, "MODIFIED linked", "REMOVED old", "REMOVED old/deep", "ADDED new", "ADDED new/deep")
	slices.Sort(want)
	equal(t, "that the listing is right", root.namesIn(inS+"/flat") == strings.Join(names, " "), true)
	equal(t, "that the diff is right", root.diffOf("s", "") == strings.Join(want, ", "), true)
	root.unsnap("s")
	root.requireNothingKept()
}

// keysRead counts those that a read gets or scans.
func (c *client) keysRead(op any) (count int) {
	counting := faultyReader{c.keys, func([]byte) bool { count++; return false }}
	c.must(Read(counting, Env{Env: c.env, Peer: c.peer}, c.request(op)).Failure.Err())
	return count
}

func TestADiffReadsNoMoreOfALargeDirectoryThanOfASmallOne(t *testing.T) {
	var costs []int
	for _, size := range []int{500, 5000} {
		root, _, _ := snapProject(t)
		root.snap("s") // which counts the project
		root.unsnap("s")
		for i := range size {
			root.create("p/"+string(numbered(i)), 0o644)
		}
		for _, name := range []string{"s", "t", "u"} {
			root.snap(name)
			root.create("p/after-"+name, 0o644)
		}
		root.setText("p/file-0000001", "new")
		root.ok(root.removeOf("p/file-0000002", false))
		const all = "ADDED after-s, ADDED after-t, ADDED after-u, MODIFIED file-0000001, REMOVED file-0000002"
		equal(t, "the diff", root.diffOf("s", ""), all)
		equal(t, "the diff of two", root.diffOf("t", "u"), "ADDED after-t")
		costs = append(costs, root.keysRead(&wire.SnapshotDiff{Dir: root.ref("p"), Older: []byte("s")}))
		root.unsnap("t")
		root.unsnap("u")
		root.create("p/after-x", 0o644)
		equal(t, "the diff without the notes", root.diffOf("s", ""), strings.Replace(all, "MOD", "ADDED after-x, MOD", 1))
		root.unsnap("s")
		root.requireNothingKept()
	}
	equal(t, "the keys read in the larger", costs[1], costs[0])
}

func TestX3871ASnapshotShowsSetIDBits(t *testing.T) {
	_, owner, _ := snapProject(t)
	owner.setText("p/f", "program")
	owner.ok(owner.chmodOf("p/f", setgid|0o755))
	owner.snap("s")
	equal(t, "the old mode", owner.stat(inS+"/f").Mode&permMask, setgid|0o755)
}

func TestX3872ADiffListsEveryNameOfAFileThatHasANewOne(t *testing.T) {
	_, owner, _ := snapProject(t)
	owner.setText("p/one", "data")
	owner.snap("s")
	owner.ok(owner.linkOf("p/one", "p/two"))
	owner.snap("t")
	owner.ok(owner.renameOf("p/two", "p/three"))
	equal(t, "after a link", owner.diffOf("s", "t"), "ADDED two, MODIFIED one")
	equal(t, "after a rename", owner.diffOf("t", ""), "ADDED three, MODIFIED one, REMOVED two")
}

func TestX3765AndOfOneWhoseDirectoryHasMoved(t *testing.T) {
	_, owner, _ := snapProject(t)
	owner.setText("p/one", "data")
	owner.create("p/d", typeDir|0o755)
	owner.ok(owner.linkOf("p/one", "p/d/two"))
	owner.snap("s")
	owner.ok(owner.renameOf("p/d", "p/e"))
	equal(t, "that the other name is listed", strings.Contains(owner.diffOf("s", ""), "MODIFIED one"), true)
}

func TestX3765EachKeptNameIsListedOnceOverManyPages(t *testing.T) {
	root, owner, _ := snapProject(t)
	root.adoptAll()
	owner.setText("p/one", "data")
	owner.create("p/d", typeDir|0o755)
	owner.create("p/x", typeDir|0o755)
	owner.create("p/x/a", typeDir|0o755)
	owner.setText("p/x/a/-", "sorts before the links")
	owner.setText("p/x/a/z", "and after them")
	want := []string{"MODIFIED one", "ADDED x/a", "ADDED x/b", "REMOVED d", "REMOVED d/a", "REMOVED d/b", "REMOVED x/a", "REMOVED x/a/-", "REMOVED x/a/z",
		"ADDED y", "ADDED y/a", "ADDED y/a/-", "ADDED y/a/z"}
	for i := range 3 * visitsPerDiff / 2 {
		owner.ok(owner.linkOf("p/one", fmt.Sprint("p/link", i)))
		want = append(want, fmt.Sprint("MODIFIED link", i))
	}
	owner.ok(owner.linkOf("p/one", "p/d/a"))
	owner.ok(owner.linkOf("p/one", "p/d/b"))
	owner.snap("s")
	owner.ok(owner.renameOf("p/x", "p/y"))
	owner.ok(owner.renameOf("p/d", "p/x"))
	slices.Sort(want)
	equal(t, "the diff", owner.diffOf("s", ""), strings.Join(want, ", "))
}
