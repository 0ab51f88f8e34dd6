package namespace

import (
	"fmt"
	"strings"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// restoreUnderDescriptor has a member restore a secret, while the project's owner holds open the file that once had it.
func restoreUnderDescriptor(t *testing.T, byLink bool, uncounted ...string) {
	root, owner, member := snapProject(t)
	member.create("p/d", typeDir|0o700)
	member.setText("p/d/f", "secret")
	owner.snap("s")
	member.setText("p/d/f", "public")
	var opened *wire.Reply
	if byLink {
		member.ok(member.linkOf("p/d/f", "p/link"))
		opened = owner.ok(&wire.Open{File: owner.ref("p/link"), Read: true})
		member.ok(member.removeOf("p/link", false))
	} else {
		member.ok(member.chmodOf("p/d", 0o755))
		opened = owner.ok(&wire.Open{File: owner.ref("p/d/f"), Read: true})
	}
	root.forgetExposures(uncounted...)
	member.restoreFromS("d")
	member.wantText("p/d/f", "secret")
	equal(t, "the open file", inlineContents(owner.ok(&wire.Open{File: opened.Attr.Ref(), Read: true, Held: opened.Grant})), "public")
}

func TestX3150NoSecretIsRestoredIntoAFileThatWasOpenedByALinkThatHasGone(t *testing.T) {
	restoreUnderDescriptor(t, true)
}

func TestX3151NorIntoOneThatABystanderOpenedBeforeTheRestoreClosedItsDirectory(t *testing.T) {
	restoreUnderDescriptor(t, false)
}

func TestX3152ARestoreDoesNotReplaceWhatItHasJustMovedAside(t *testing.T) {
	_, owner, _ := snapProject(t)
	owner.setText("p/a", "file")
	owner.snap("s")
	owner.ok(owner.removeOf("p/a", false))
	aside := fmt.Sprintf("a.before-restore-%x", owner.create("p/a", typeDir|0o755).Attr.Ino)
	owner.setText("p/a/f", "old")
	owner.restoreFromS("")
	owner.snap("t")
	owner.ok(owner.removeOf("p/a", false))
	owner.ok(owner.renameOf("p/"+aside, "p/a"))
	owner.setText("p/a/f", "new")

	equal(t, "what is left", owner.restoreFrom("t", "").Left, 0)
	owner.wantText("p/"+aside+"/f", "old")
	names := strings.Fields(owner.namesIn("p"))
	equal(t, "the names", len(names), 3)
	for _, name := range names {
		if name != "a" && name != aside {
			owner.wantText("p/"+name+"/f", "new")
		}
	}
}

func TestX3153ARestoreShowsNothingToThoseWhomTheTopKeptOut(t *testing.T) {
	root, owner, _ := snapProject(t)
	owner.setText("p/f", "secret")
	owner.snap("s")
	owner.ok(owner.removeOf("p/f", false))
	owner.ok(owner.chmodOf("p", 0o775))
	outsider := root.as(1002, 200)
	outsider.refused(wire.AccessDenied, lookupOf(inS+"/f"))
	owner.restoreFromS("")
	if found, err := outsider.do(lookupOf("p/f")); err == nil {
		outsider.refused(wire.AccessDenied, &wire.Open{File: found.Attr.Ref(), Read: true})
	}
}

func TestX3155AMemberWhoHasShutHimselfOutRestoresHisFiles(t *testing.T) {
	root, owner, member := snapProject(t)
	member.create("p/d", typeDir|0o755)
	member.setText("p/d/f", "old")
	owner.snap("s")
	member.setText("p/d/f", "new")
	member.ok(member.chmodOf("p/d", 0o644))
	member.restoreFromS("")
	member.wantText("p/d/f", "old")
	equal(t, "his own rights", root.stat("p/d").Mode&0o700, 0o700)
	equal(t, "what a second restore changes", member.restoreFromS("").Changed, 0)
}

func TestX3153WhatComesBackIsClosedOnlyToNewcomers(t *testing.T) {
	root, owner, member := snapProject(t)
	for _, dir := range []string{"p/gone", "p/stays"} {
		owner.create(dir, typeDir|0o755)
	}
	for _, p := range []string{"p/gone/f", "p/stays/f", "p/stays/same"} {
		owner.setText(p, "secret")
		owner.ok(owner.chmodOf(p, 0o644))
	}
	owner.snap("s")
	owner.ok(owner.removeOf("p/gone/f", false))
	owner.ok(owner.removeOf("p/gone", true))
	owner.setText("p/stays/f", "public")
	owner.ok(owner.chmodOf("p", 0o775))
	outsider := root.as(1002, 200)
	opened := outsider.ok(&wire.Open{File: outsider.ref("p/stays/f"), Read: true})

	equal(t, "what is left", owner.restoreFromS("").Left, 0)
	for p, mode := range map[string]uint32{"p": 0o775, "p/gone": 0o750, "p/gone/f": 0o644, "p/stays": 0o755, "p/stays/f": 0o640, "p/stays/same": 0o644} {
		equal(t, "the mode of "+p, root.stat(p).Mode&permMask, mode)
	}
	member.wantText("p/gone/f", "secret")
	member.wantText("p/stays/f", "secret")
	equal(t, "the open file", inlineContents(outsider.ok(&wire.Open{File: opened.Attr.Ref(), Read: true, Held: opened.Grant})), "public")
	again := owner.restoreFromS("")
	equal(t, "what a second restore changes or leaves", again.Changed+again.Left, 0)
}

func TestX3076AProvenCopyBelongsToItsOldOwner(t *testing.T) {
	root, owner, member := snapProject(t)
	member.create("p/his", typeDir|0o755)
	names := []string{"p/shared", "p/his/f"}
	for _, p := range names {
		member.setText(p, "good")
		member.ok(member.chmodOf(p, 0o644))
	}
	owner.snap("s")
	for _, p := range names {
		member.ok(member.renameOf(p, p+"~"))
		member.setText(p, "bad")
	}
	listing := owner.restoreFromSOf("his/f")
	listing.Copies = true
	forged := owner.createOf("p/his/f", 0o600)
	forged.Save, forged.Replace, forged.Restores = owner.appendOf(nil, nil, "evil"), wire.Create_UNLINK, owner.ok(listing).Restored.Copies[0]
	owner.refused(wire.NotPermitted, forged)

	equal(t, "what is left", owner.restoreFromS("").Left, 0)
	sessions := &wire.Grant{Holder: owner.peer.Holder(), Session: owner.session}
	root.env.Seal.SealGrant(sessions)
	for _, p := range names {
		member.wantText(p, "good")
		member.wantText(p+"~", "good")
		equal(t, "the owner of "+p, root.stat(p).Uid, 1001)
		owner.refused(wire.AccessDenied, owner.appendOf(owner.ref(p), sessions, "evil"))
	}
}

func TestX3621ARestoreShowsNothingToAnOwnerWhomTheTopKeptOut(t *testing.T) {
	restoreToNewcomer(t, 0o777, false)
	restoreToNewcomer(t, setgid|0o777, true)
}

func TestX3761NorToOneWithNoAccountWhoseFileHasTheProjectsGroup(t *testing.T) {
	knownbug.Open(t, "X3761")
	restoreToNewcomer(t, setgid|0o777, false)
}

func restoreToNewcomer(t *testing.T, firstMode uint32, hasAccount bool) {
	root, owner, _ := snapProject(t)
	if hasAccount {
		root.ok(&wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "kim", Uid: 1002}}})
	}
	newcomer := root.as(1002, 200)
	owner.ok(owner.chmodOf("p", firstMode))
	newcomer.create("p/f", 0o666)
	owner.ok(owner.chmodOf("p", 0o770))
	owner.setText("p/f", "secret")
	owner.snap("s")
	owner.ok(owner.removeOf("p/f", false))
	owner.ok(owner.chmodOf("p", 0o775))
	newcomer.refused(wire.AccessDenied, lookupOf(inS+"/f"))
	root.restoreFromS("")
	if found, err := newcomer.do(lookupOf("p/f")); err == nil {
		newcomer.refused(wire.AccessDenied, &wire.Open{File: found.Attr.Ref(), Read: true})
	}
}

func TestX3620NoSecretIsRestoredIntoAFileThatWasOpenedBeforeAnUpgradeEnded(t *testing.T) {
	restoreUnderDescriptor(t, true, "p/d", "p/d/f")
}

func TestX3620WhatAllMembersCouldReadIsStillRestoredInPlace(t *testing.T) {
	root, owner, member := snapProject(t)
	member.create("p/d", typeDir|0o750)
	member.setText("p/d/f", "good")
	ino := member.ok(member.chmodOf("p/d/f", 0o640)).Attr.Ino
	owner.snap("s")
	member.setText("p/d/f", "bad")
	root.forgetExposures("p/d", "p/d/f")
	owner.restoreFromS("")
	member.wantText("p/d/f", "good")
	equal(t, "its inode", root.stat("p/d/f").Ino, ino)
}

func TestX3762ARestoreThatIsRetriedStillCountsItsFiles(t *testing.T) {
	_, owner, _ := snapProject(t)
	owner.setText("p/f", "good")
	owner.snap("s")
	owner.setText("p/f", "bad")
	step := owner.request(owner.restoreFromSOf("f"))
	for range 2 {
		reply, _ := owner.send(step)
		equal(t, "the count", reply.GetRestored().GetChanged(), 1)
	}
}

func TestX3925AMemberWhoHasFollowedTheProjectToAnotherGroupIsNoNewcomer(t *testing.T) {
	root, owner, member := snapProject(t)
	member.setText("p/f", "result")
	owner.snap("s")
	member.ok(member.removeOf("p/f", false))
	root.ok(&wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "bob", Uid: 1001}}})
	root.ok(&wire.SetAttr{File: root.ref("p"), Change: &wire.AttrChange{Gid: new(uint32(1001))}})
	equal(t, "what is left", root.restoreFromS("").Left, 0)
}

// forgetExposures leaves the keys as 0.4.0 did before its own upgrade was finished, when it counted none.
func (c *client) forgetExposures(paths ...string) {
	for _, p := range paths {
		ino := c.stat(p).Ino
		c.update(func(tx kv.Txn) error {
			n, err := loadInode(tx, ino)
			if err == nil {
				n.exposures = 0
				kv.PutInode(tx, inodeKey(ino), n.encode())
				tx.Delete(countedKey)
			}
			return err
		})
	}
}

// restoreLinksFromOldSnapshot reports whether an overwritten file with two names is restored in its old inode.
func restoreLinksFromOldSnapshot(t *testing.T, topsModes ...uint32) bool {
	root, owner, _ := snapProject(t)
	owner.setText("p/f", "good")
	owner.ok(owner.chmodOf("p/f", 0o644))
	owner.ok(owner.linkOf("p/f", "p/g"))
	owner.snap("s")
	owner.setText("p/f", "bad")
	for _, mode := range topsModes {
		owner.ok(owner.chmodOf("p", mode))
	}
	root.forgetExposures("p", "p/f")
	was := root.stat("p/f").Ino
	owner.restoreFromS("")
	return root.stat("p/f").Ino == was && root.stat("p/g").Ino == was
}

func TestX3929ATouchOfTheTopSplitsNoLinks(t *testing.T) {
	equal(t, "that the inode is used again", restoreLinksFromOldSnapshot(t, 0o770), true)
}

func TestX3766NoLinkedFileIsFilledIfTheTopWasOpenBeforeAnUpgradeEnded(t *testing.T) {
	knownbug.Open(t, "X3766")
	equal(t, "that the inode is used again", restoreLinksFromOldSnapshot(t, 0o775, 0o770), false)
}
