package namespace

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// restoreWhole does a client's part of a restore in p. It sends each step twice, and believes the second answer, as after a failover.
func (c *client) restoreWhole(op *wire.SnapshotRestore) (totals *wire.Restored, err error) {
	c.Helper()
	var copies []*wire.SnapshotCopy
	for more := true; more; op.Continues = true {
		op.Copies, op.Inos = true, []uint64{c.session<<32 | c.next(), c.session<<32 | c.next()}
		req := c.request(op)
		first, err := c.send(req)
		if err != nil {
			return nil, err
		}
		req.Retry = true
		again, err := c.send(req)
		c.must(err)
		if more = first.More; again.More != more || more && !again.Restored.EqualVT(first.Restored) {
			c.Fatalf("a step was answered with %v, and then with %v", first, again)
		} else if !more {
			equal(c.TB, "what is known to be left if the last answer is lost", totals.GetLeft(), first.Restored.Left)
			equal(c.TB, "the copies that only the last answer lists", len(first.Restored.Copies), 0)
		}
		totals, copies = first.Restored, append(copies, first.Restored.Copies...)
	}
	for _, one := range copies {
		if err := c.copyBack(string(op.Snapshot), one); err != nil {
			totals.Left, totals.FirstLeft = totals.Left+1, append(totals.FirstLeft, &wire.Restored_LeftOut{Path: one.Path, Why: wire.FailureOf(err)})
		}
	}
	totals.Copies = copies
	return totals, nil
}

func (c *client) copyBack(snapshot string, one *wire.SnapshotCopy) error {
	live := "p/" + string(one.Path)
	text := inlineContents(c.ok(&wire.Open{File: c.ref(fmt.Sprintf("p/%s/%s/%s", wire.SnapshotsDir, snapshot, one.Path)), Read: true}))
	if one.Alike && inlineContents(c.ok(&wire.Open{File: c.ref(live), Read: true})) == text {
		return nil
	}
	create := c.root.createOf(live, 0o600)
	create.Save, create.Replace, create.Restores = c.appendOf(nil, nil, text), wire.Create_UNLINK, one
	create.Dir = c.forged(create.Dir)
	_, err := c.do(create)
	return err
}

func (c *client) restoreFrom(snapshot, p string) *wire.Restored {
	c.Helper()
	totals, err := c.restoreWhole(&wire.SnapshotRestore{Dir: c.ref("p"), Snapshot: []byte(snapshot), Names: lookupOf(p).Names})
	c.must(err)
	return totals
}

func (c *client) restoreFromS(p string) *wire.Restored { c.Helper(); return c.restoreFrom("s", p) }

func TestV1ARestoreChangesNoFileOutsideItsTree(t *testing.T) {
	_, owner, _ := snapProject(t)
	owner.create("p/d", typeDir|0o755)
	for _, name := range []string{"stays", "goes"} {
		owner.setText("p/d/"+name, "old")
		owner.ok(owner.linkOf("p/d/"+name, "p/"+name))
	}
	owner.snap("s")
	owner.ok(owner.removeOf("p/d/goes", false))
	for _, name := range []string{"stays", "goes"} {
		owner.setText("p/"+name, "new")
	}
	owner.restoreFromS("d")
	for _, name := range []string{"stays", "goes"} {
		owner.wantText("p/"+name, "new")
		owner.wantText("p/d/"+name, "old")
	}
}

func TestARestoreJoinsTheHardLinksOfADeletedTreeAgain(t *testing.T) {
	root, owner, _ := snapProject(t)
	owner.create("p/d", typeDir|0o755)
	owner.setText("p/a", "old")
	owner.ok(owner.linkOf("p/a", "p/d/b"))
	owner.snap("s")
	for _, p := range []string{"p/a", "p/d/b", "p/d"} {
		owner.ok(owner.removeOf(p, p == "p/d"))
	}
	root.freeAll()
	equal(t, "the copies", len(owner.restoreFromS("").Copies), 0)
	equal(t, "the links", owner.stat("p/d/b").Nlink, 2)
}

func TestV2ASecondRestoreChangesNothing(t *testing.T) {
	_, owner, _ := snapProject(t)
	owner.setText("p/f", "old")
	owner.ok(owner.linkOf("p/f", "p/g"))
	owner.snap("s")
	owner.setText("p/f", "new")
	owner.restoreFromS("")
	equal(t, "what the second changes", owner.restoreFromS("").Changed, 0)
	versions := owner.historyOf("p/f")[0].Versions
	equal(t, "the versions", len(versions), 1)
	for range 2 {
		owner.ok(&wire.VersionChange{File: owner.ref("p/f"), Version: versions[0].Until})
	}
	equal(t, "the versions once one of them has been restored twice", len(owner.historyOf("p/f")[0].Versions), 2)
}

func TestV3ADirectoryThatWasMadeAgainIsClosedBeforeItIsFilled(t *testing.T) {
	_, owner, member := snapProject(t)
	owner.create("p/d", typeDir|0o700)
	owner.setText("p/d/key", "secret")
	owner.snap("s")
	owner.ok(owner.removeOf("p/d/key", false))
	owner.ok(owner.removeOf("p/d", true))
	owner.create("p/d", typeDir|0o755)
	owner.refused(wire.NotPermitted, owner.restoreFromSOf("d/key"))
	equal(t, "the copies", len(owner.restoreFromS("d").Copies), 0)
	owner.wantText("p/d/key", "secret")
	member.refused(wire.AccessDenied, lookupOf("p/d/key"))
}

func TestV4ACopyClearsItsWay(t *testing.T) {
	_, owner, _ := snapProject(t)
	owner.create("p/d", typeDir|0o755)
	owner.setText("p/d/f", "1")
	owner.ok(owner.chmodOf("p/d", 0o555))
	owner.setText("p/log", "2")
	owner.snap("s")
	owner.ok(owner.renameOf("p/d", "p/e"))
	owner.ok(owner.renameOf("p/log", "p/old"))
	owner.pointAt("e", "p/d")
	aside := fmt.Sprintf("log.before-restore-%x", owner.create("p/log", typeDir|0o755).Attr.Ino)
	equal(t, "what is left", owner.restoreFromS("").Left, 0)
	equal(t, "the names", owner.namesIn("p"), "d e log "+aside+" old")
	equal(t, "the directory", owner.stat("p/d").Mode, typeDir|0o555)
	owner.wantText("p/d/f", "1")
	owner.wantText("p/log", "2")
}

func TestV5WhatARestoreOverwritesOutlastsAShortKeepingTime(t *testing.T) {
	root, owner, _ := snapProject(t)
	root.keepVersions("p", time.Minute)
	owner.setText("p/a", "old")
	owner.setText("p/b", "old")
	owner.snap("s")
	owner.setText("p/a", "new")
	owner.setText("p/b", "new")
	owner.restoreFromS("a")
	owner.ok(&wire.VersionChange{File: owner.ref("p/b"), Version: owner.historyOf("p/b")[0].Versions[0].Until})
	root.pass(6 * 24 * time.Hour)
	root.expireHistory()
	equal(t, "the versions", owner.versionsOf("p/a")+owner.versionsOf("p/b"), "newnew")
}

func TestA21ARestoreBringsNothingFromOutsideATokensScope(t *testing.T) {
	root, owner, _ := snapProject(t)
	owner.setText("p/f", "blank")
	owner.snap("s")
	owner.ok(owner.renameOf("p/f", "f"))
	owner.setText("f", "secret")
	owner.ok(owner.removeOf("f", false))
	owner.withScopes(scopes{"/p": auth.Read | auth.Modify | auth.Create}).as(1000, 100).restoreFromS("f")
	owner.wantText("p/f", "blank")
	equal(t, "the versions", len(root.historyOf("p/f")[0].Versions), 0)
}

func TestV6ARestoreTakesNothingFromAnotherProjectsTrash(t *testing.T) {
	root, owner, member := snapProject(t)
	root.project("home", 0, 0)
	root.keepTrash("home", time.Hour)
	member.setText("p/f", "draft")
	owner.snap("s")
	member.ok(member.renameOf("p/f", "home/f"))
	member.setText("home/f", "work")
	member.ok(member.removeOf("home/f", false))
	trash := member.trash("home")
	owner.restoreFromS("")
	owner.wantText("p/f", "draft")
	equal(t, "the home's trash", member.trash("home"), trash)
	equal(t, "the versions in the project", len(root.historyOf("p/f")[0].Versions), 0)
}

func TestV11ARestoreDoesNotMakeItsCallerTheDeleterOfWhatItCannotReach(t *testing.T) {
	root, owner, member := snapProject(t)
	member.create("p/d", typeDir|0o755)
	member.setText("p/d/f", "draft")
	owner.snap("s")
	member.ok(member.chmodOf("p/d", 0o700))
	member.setText("p/d/new", "secret")
	member.ok(member.renameOf("p/d/new", "p/d/f"))
	owner.restoreFromS("")
	equal(t, "the deleter", root.ok(&wire.TrashQuery{Dir: root.ref("p")}).Trash.Files[0].DeletedBy, 1001)
	member.ok(member.removeOf("p/d/f", false))
	owner.restoreFromS("")
	equal(t, "the mode of the directory, which was empty", root.stat("p/d").Mode, typeDir|0o700)
}

func TestU11ACopyThatHasNoRoomReplacesNothing(t *testing.T) {
	root, owner, _ := snapProject(t)
	root.ok(&wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: root.ref("p"), MaxBytes: new(int64(10))})
	owner.setText("p/f", "123456")
	owner.snap("s")
	owner.ok(owner.renameOf("p/f", "p/g"))
	owner.setText("p/f", "new")
	failsWith(t, owner.restoreFromS("f").FirstLeft[0].Why.Err(), wire.OverQuota)
	owner.wantText("p/f", "new")
}

func TestU13ADirectoryThatIsMadeAgainInheritsNoACL(t *testing.T) {
	_, owner, _ := snapProject(t)
	owner.create("p/d", typeDir|0o755)
	owner.snap("s")
	owner.ok(owner.renameOf("p/d", "p/e"))
	open := acl.List{{Tag: acl.Owner, ID: acl.NoID}, {Tag: acl.OwningGroup, ID: acl.NoID}, {Tag: acl.Other, ID: acl.NoID}}.WithMode(0o777)
	owner.ok(&wire.SetXattr{File: owner.ref("p"), Name: []byte(acl.DefaultXattr), Value: open.Xattr()})
	owner.restoreFromS("d")
	owner.refused(wire.NoAttribute, &wire.GetXattr{File: owner.ref("p/d"), Name: []byte(acl.DefaultXattr)})
}

func TestA1NoRestorePutsPrivateContentsIntoAFileThatOthersCouldOpen(t *testing.T) {
	_, owner, member := snapProject(t)
	member.setText("p/f", "TODO")
	owner.snap("s")
	member.ok(member.chmodOf("p/f", 0o600))
	member.setText("p/f", "s3cr")
	owner.snap("t")
	equal(t, "what the owner leaves", owner.restoreFromS("f").Left, 1)
	member.restoreFromS("f")
	opened := owner.ok(&wire.Open{File: owner.ref("p/f"), Read: true})
	member.restoreFrom("t", "f")
	member.wantText("p/f", "s3cr")
	equal(t, "the open file", inlineContents(owner.ok(&wire.Open{File: opened.Attr.Ref(), Read: true, Held: opened.Grant})), "TODO")
}

func TestA1NorIntoOneThatItsCallerOpenedWhileItsDirectoryWasOpen(t *testing.T) {
	_, owner, member := snapProject(t)
	member.create("p/d", typeDir|0o700)
	member.setText("p/d/f", "secret")
	owner.snap("s")
	member.setText("p/d/f", "public")
	member.ok(member.chmodOf("p/d", 0o755))
	opened := owner.ok(&wire.Open{File: owner.ref("p/d/f"), Read: true})
	for range 2 {
		equal(t, "what is left", owner.restoreFromS("d").Left, 1)
	}
	equal(t, "the open file", inlineContents(owner.ok(&wire.Open{File: opened.Attr.Ref(), Read: true, Held: opened.Grant})), "public")
}

func TestA1NorIntoOneThatWasOpenedElsewhere(t *testing.T) {
	_, owner, member := snapProject(t)
	member.create("p/d", typeDir|0o700)
	member.setText("p/d/f", "secret")
	owner.snap("s")
	member.setText("p/d/f", "public")
	member.ok(member.renameOf("p/d/f", "p/f"))
	opened := owner.ok(&wire.Open{File: owner.ref("p/f"), Read: true})
	owner.ok(owner.removeOf("p/f", false))
	member.restoreFromS("")
	equal(t, "the open file", inlineContents(owner.ok(&wire.Open{File: opened.Attr.Ref(), Read: true, Held: opened.Grant})), "public")
}

func TestA5NoHardLinkComesBackToWhatWasWrittenInPrivate(t *testing.T) {
	root, owner, member := snapProject(t)
	member.create("p/private", typeDir|0o700)
	owner.setText("p/form", "blank")
	member.ok(member.linkOf("p/form", "p/private/form"))
	owner.snap("s")
	member.ok(member.removeOf("p/form", false))
	member.setText("p/private/form", "secret")
	owner.restoreFromS("")
	equal(t, "the versions", len(root.historyOf("p/form")[0].Versions), 0)
}

func TestA2AMemberRestoresNothingBehindADirectoryThatIsNowClosed(t *testing.T) {
	root, owner, member := snapProject(t)
	owner.create("p/d", typeDir|0o775)
	owner.create("p/d/e", typeDir|0o775)
	owner.setText("p/d/e/hers", "old")
	member.setText("p/d/e/his", "old")
	owner.snap("s")
	owner.ok(owner.chmodOf("p/d", 0o700))
	owner.ok(owner.removeOf("p/d/e/his", false))
	for _, p := range []string{"d/e/hers", "d/e/his"} {
		owner.setText("p/"+p, "new")
		equal(t, "what is left", member.restoreFromS(p).Left, 1)
		failsWith(t, member.copyBack("s", &wire.SnapshotCopy{Snapshot: root.stat(inS).Snapshot, Path: []byte(p)}), wire.NotPermitted)
		owner.wantText("p/"+p, "new")
	}
}

func TestA3NoRestoreReopensADirectory(t *testing.T) {
	root, owner, member := snapProject(t)
	member.create("p/d", typeDir|0o755)
	owner.snap("s")
	member.ok(member.chmodOf("p/d", 0o750))
	for _, c := range []*client{owner, member, root} {
		equal(t, "what is left", c.restoreFromS("").Left, 1)
		equal(t, "the mode", root.stat("p/d").Mode, typeDir|0o750)
	}
}

func TestA5ARestoreBringsNothingOutOfAPrivateDirectory(t *testing.T) {
	root, owner, member := snapProject(t)
	member.create("p/private", typeDir|0o700)
	owner.setText("p/kept", "blank")
	owner.setText("p/deleted", "blank")
	owner.snap("s")
	for _, name := range []string{"kept", "deleted"} {
		member.ok(member.renameOf("p/"+name, "p/private/"+name))
		member.setText("p/private/"+name, "secret")
	}
	member.ok(member.removeOf("p/private/deleted", false))
	owner.restoreFromS("")
	for _, p := range []string{"p/kept", "p/deleted"} {
		owner.wantText(p, "blank")
		equal(t, "the versions of "+p, len(root.historyOf(p)[0].Versions), 0)
	}
}

func TestA34ARestoreTellsNoNameInAPrivateDirectory(t *testing.T) {
	_, owner, member := snapProject(t)
	member.create("p/private", typeDir|0o700)
	member.setText("p/private/offer", "yes")
	owner.snap("s")
	owner.refused(wire.AccessDenied, owner.restoreFromSOf("private/offer"))
	owner.refused(wire.AccessDenied, owner.restoreFromSOf("private/other"))
}

func TestA4ADeepTreeKeepsNoOtherFromBeingRestoredOrCompared(t *testing.T) {
	root, owner, member := snapProject(t)
	owner.snap("before")
	dir := member.ref("p")
	for range maxWalked + 10 {
		dir = member.ok(&wire.Create{Dir: dir, Name: []byte("d"), Mode: typeDir | 0o755}).Attr.Ref()
	}
	owner.setText("p/f", "result")
	owner.snap("s")
	owner.ok(owner.removeOf("p/f", false))
	equal(t, "what is left", owner.restoreFromS("").Left, 1)
	owner.wantText("p/f", "result")
	paths, unknown := root.diffGoingOn("before", "s")
	equal(t, "that the diff has the file", strings.Contains(paths, " f "), true)
	equal(t, "the trees that it names", unknown, 1)
}

func (c *client) diffGoingOn(older, newer string) (paths string, unknown int) {
	var all strings.Builder
	for op := (&wire.SnapshotDiff{Dir: c.ref("p"), Older: []byte(older), Newer: []byte(newer), From: []byte{}, GoesOn: true}); op.From != nil; {
		page := c.ok(op).Differences
		for _, d := range page.Differences {
			fmt.Fprintf(&all, " %s ", d.Path)
		}
		op.From, unknown = page.Next, unknown+len(page.Unknown)
	}
	return all.String(), unknown
}

func TestV9ADiffDoesNotCallANewProjectsFilesRemoved(t *testing.T) {
	root, owner, _ := snapProject(t)
	owner.create("p/d", typeDir|0o755)
	owner.setText("p/d/f", "data")
	owner.snap("s")
	root.ok(root.projectOf("p/d"))
	root.adoptAll()
	owner.snap("t")
	root.refused(wire.CrossProject, &wire.SnapshotDiff{Dir: root.ref("p"), Older: []byte("s"), Newer: []byte("t")})
	paths, unknown := root.diffGoingOn("s", "t")
	equal(t, "the paths", paths, "")
	equal(t, "the trees that it names", unknown, 1)
}

func TestJ32ARestoreLeavesWriteBehindOff(t *testing.T) {
	_, owner, _ := snapProject(t)
	choose := func(p, word string) {
		owner.ok(&wire.SetXattr{File: owner.ref(p), Name: []byte(wire.WriteBehindXattr), Value: []byte(word)})
	}
	choose("p", "on")
	owner.create("p/d", typeDir|0o755)
	owner.snap("s")
	choose("p/d", "off")
	owner.ok(owner.chmodOf("p/d", 0o775))
	equal(t, "what is restored", owner.restoreFromS("d").Changed, 1)
	equal(t, "write-behind", string(owner.ok(&wire.GetXattr{File: owner.ref("p/d"), Name: []byte(wire.WriteBehindXattr)}).Data), "off")
}

func TestQ24AFileOfManyPiecesComesBackAsACopy(t *testing.T) {
	_, owner, _ := snapProject(t)
	owner.setText("p/f", "a")
	save := owner.appendOf(owner.ref("p/f"), nil, "a")
	for i := range uint64(20_000) {
		save.Edits = append(save.Edits, &wire.Edit{Offset: 4 + 2*i, Length: 1})
	}
	owner.ok(save)
	owner.snap("s")
	owner.setText("p/f", "b")
	op := owner.restoreFromSOf("f")
	op.Copies = true
	equal(t, "the copies", len(owner.ok(op).Restored.Copies), 1)
}
