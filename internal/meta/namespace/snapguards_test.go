package namespace

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestX2270ARestoreDoesNotOpenWhatAMemberHasSinceMadePrivate(t *testing.T) {
	for _, dir := range []string{"p/d", "p/private/d"} {
		root, owner, member := snapProject(t)
		member.create("p/private", typeDir|0o700)
		member.create("p/d", typeDir|0o755)
		member.setText("p/d/f", "old")
		owner.snap("s")
		if dir == "p/d" {
			member.ok(member.chmodOf(dir, 0o700))
		} else {
			member.ok(member.renameOf("p/d", dir))
		}
		member.setText(dir+"/secret", "secret")

		totals := owner.restoreFromS("")
		owner.refused(wire.AccessDenied, lookupOf(dir+"/secret"))
		equal(t, "the paths that are reported", totals.Left, flag(1, dir == "p/d"))
		equal(t, "the owner of the file", root.stat("p/d/f").Uid, 1001)
		member.wantText(dir+"/secret", "secret")
		equal(t, "what the member leaves", member.restoreFromS("").Left, flag(1, dir == "p/d"))
		equal(t, "that it has its old mode", root.stat("p/d").Mode == typeDir|0o755, dir != "p/d")
		owner.refused(wire.AccessDenied, lookupOf(dir+"/secret"))
		member.wantText(dir+"/secret", "secret")
		root.wantText("p/d/f", "old")
	}
}

func TestX2271WhatARestoreReplacesStaysAsPrivateAsItWas(t *testing.T) {
	_, owner, member := snapProject(t)
	member.create("p/private", typeDir|0o700)
	member.setText("p/f", "old")
	owner.snap("s")
	member.ok(member.renameOf("p/f", "p/private/f"))
	member.setText("p/private/f", "secret")

	owner.restoreFromS("")
	owner.wantText("p/f", "old")
	equal(t, "its versions", len(member.historyOf("p/f")[0].Versions), 0)
	owner.refused(wire.AccessDenied, lookupOf("p/private/f"))
	member.wantText("p/private/f", "secret")
}

func TestX2272SnapshotsAreBoundedWhereThereIsNoQuota(t *testing.T) {
	root, owner, _ := snapProject(t)
	equal(t, "the allowance of an empty project", owner.snapsOf("p").Allowance, leastAllowance)
	root.update(func(tx kv.Txn) error { // as if a large project had since been emptied
		p, err := snapshots.LoadPolicy(tx, root.ref("p").Ino)
		root.must(err)
		root.must(p.Take(tx, snapshots.Actor{}, &snapshots.Snapshot{Name: "s", Bytes: 1 << 40}, 0))
		return p.Store(tx)
	})
	equal(t, "the allowance of a large one", owner.snapsOf("p").Allowance, 1<<40)
	owner.unsnap("s")
	equal(t, "the allowance afterwards", owner.snapsOf("p").Allowance, leastAllowance)
}

func TestX2273GivingTheTopToAnotherGroupStopsNoSnapshot(t *testing.T) {
	root, _, _ := snapProject(t)
	owner := root.as(1000, 200)
	root.ok(&wire.QuotaChange{Kind: wire.Quota_GROUP, Id: 200, MaxBytes: new(int64(1))})
	root.setText("p/f", "a result")
	root.passDays(1)
	root.setText("p/f", "another")
	owner.ok(&wire.SetAttr{File: owner.ref("p"), Change: &wire.AttrChange{Gid: new(uint32(200))}})
	root.passDays(1)
	equal(t, "the snapshots", len(owner.snapsOf("p").Snapshots), 2)
}

func TestX2274LockingEachScheduledSnapshotCannotPileThemUp(t *testing.T) {
	root, owner, _ := snapProject(t)
	root.passDays(1)
	name := owner.snapsOf("p").Snapshots[0].Name
	root.update(func(tx kv.Txn) error {
		p := &snapshots.Policy{Project: root.ref("p").Ino, Count: snapshots.MaxNamed + snapshots.MaxScheduled + 1}
		failsWith(t, p.Lock(tx, snapshots.Actor{Later: root.env.Now}, name, 99*fullDay), wire.OverQuota)
		return p.Lock(tx, snapshots.Actor{Admin: true, Later: root.env.Now}, name, int64(time.Hour))
	})
}

func TestARestoreListsEveryFileThatWasMovedOut(t *testing.T) {
	_, owner, _ := snapProject(t)
	owner.create("p/d", typeDir|0o755)
	const files = visitsPerRestore + 50
	for i := range files {
		owner.setText(fmt.Sprint("p/d/", i), "old")
	}
	owner.snap("s")
	for i := range files {
		owner.ok(owner.renameOf(fmt.Sprint("p/d/", i), fmt.Sprint("p/", i)))
	}
	equal(t, "the paths to copy", len(owner.restoreFromS("d").Copies), files)
}

func TestX2390AnOwnerWhoSpendsTheAllowanceStopsNoSchedule(t *testing.T) {
	root, thief, member := snapProject(t)
	root.ok(&wire.SnapshotChange{Dir: root.ref("p"), Action: wire.SnapshotChange_ALLOW, Allowance: 5})
	member.setText("p/work", "good")
	root.passDays(1)
	thief.setText("p/ballast", "0123456789")
	thief.ok(thief.snapOf(wire.SnapshotChange_CREATE, "s", 3000*fullDay))
	thief.setText("p/ballast", "-")
	nameOf := func(index int) string { return string(member.snapsOf("p").Snapshots[index].Name) }
	work := func(day int) {
		member.setText("p/work", fmt.Sprintf("%04d", day))
		root.passDays(1)
		root.freeAll()
	}
	for day := range 20 {
		work(day)
		older := min(day, 6) // stopgaps, which there is room to keep for their week
		equal(t, "the snapshots", len(member.snapsOf("p").Snapshots), 3+older)
		equal(t, "the kept bytes", member.snapsOf("p").KeptBytes, int64(14+4*older))
		member.wantText("p/.twinfs-snapshots/"+nameOf(0)+"/work", "good")
		member.wantText(inS+"/ballast", "0123456789")
		member.wantText("p/.twinfs-snapshots/"+nameOf(2+older)+"/work", fmt.Sprintf("%04d", day))
		thief.refused(wire.NotPermitted, thief.snapOf(wire.SnapshotChange_DELETE, nameOf(2), 0))
		thief.refused(wire.OverQuota, thief.snapOf(wire.SnapshotChange_LOCK, nameOf(2), 9*fullDay))
	}
	totals, err := SnapshotTotals(root.keys)
	root.must(err)
	equal(t, "the projects that the status reports", totals.OverAllowance, 1)

	root.update(func(tx kv.Txn) error { SkipNumbers(tx, 0); return nil })
	for day := range 5 {
		work(day)
	}
	equal(t, "the snapshots while none expires", len(member.snapsOf("p").Snapshots), 9+2) // which is all that there is room for

	root.ok(&wire.SnapshotChange{Dir: root.ref("p"), Action: wire.SnapshotChange_ALLOW, Allowance: 1000})
	root.passDays(10)
	equal(t, "the snapshots once there is room", len(member.snapsOf("p").Snapshots), 1+7)
}
