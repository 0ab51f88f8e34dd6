package namespace

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestQ23AWriterWhoSpendsTheAllowanceCostsNobodyElseTheirWork(t *testing.T) {
	root, owner, member := snapProject(t)
	root.ok(&wire.SnapshotChange{Dir: root.ref("p"), Action: wire.SnapshotChange_ALLOW, Allowance: 50})
	churn := func(days int) {
		for day := range days {
			member.setText("p/scratch", strings.Repeat(fmt.Sprint(day), 100))
			root.passDays(1)
			root.freeAll()
		}
	}
	churn(2)
	for _, p := range []string{"p/thesis", "p/deleted", "p/overwritten"} {
		owner.setText(p, "work")
	}
	root.passDays(1)
	all := owner.snapsOf("p").Snapshots
	member.ok(member.removeOf("p/thesis", false))
	root.passDays(6)
	owner.wantText(fmt.Sprintf("p/%s/%s/thesis", wire.SnapshotsDir, all[len(all)-1].Name), "work")

	deleted := owner.ok(lookupOf("p/deleted"))
	member.ok(member.removeOf("p/deleted", false))
	member.setText("p/overwritten", "spoilt")
	churn(6) // which ends the stopgaps
	if kept := owner.snapsOf("p").KeptBytes; kept > 50+(spareProjects+2)*112 {
		t.Errorf("the snapshots keep %d bytes", kept)
	}
	root.expireTrash()
	root.expireHistory()
	owner.ok(owner.restoreOf(deleted, "p/deleted"))
	equal(t, "the versions", owner.versionsOf("p/overwritten"), "work")
}

func TestQ31AShorterKeepingTimeMustBeAskedFor(t *testing.T) {
	root, owner, _ := snapProject(t)
	root.keepTrash("p", 2*time.Hour)
	change := &wire.QuotaChange{Kind: wire.Quota_PROJECT, Dir: root.ref("p"), TrashNanos: new(int64(time.Hour)), Versions: new(true)}
	root.ok(change)
	owner.setText("p/f", "wanted")
	owner.ok(owner.removeOf("p/f", false))
	root.keepTrash("p", 0)
	change.TrashNanos = new(int64(time.Second))
	root.refused(wire.Invalid, change)
	change.Shortens = true
	root.ok(change)
}

func TestQ3ASnapshotHidesNoFileThatHasTheNameOfTheirDirectory(t *testing.T) {
	root := newGrid(t).root
	root.create("p", typeDir|0o755)
	root.setText("p/"+wire.SnapshotsDir, "the only copy")
	root.ok(root.projectOf("p"))
	root.snap("s")
	root.wantText("p/"+wire.SnapshotsDir, "the only copy")
}

func TestV7AnOpenFileInTheSafetyNetGrowsPastNoQuota(t *testing.T) {
	g := newGrid(t)
	g.project("p", 10, 0)
	c := g.root
	c.write("p/f", "1234")
	file := c.ref("p/f")
	c.removeRecoverably("p/f")
	c.ok(c.appendOf(file, nil, "5678"))
	c.refused(wire.OverQuota, c.appendOf(file, nil, "9012"))
}

func TestV10AProjectComesBackFromTheSafetyNetAsAProject(t *testing.T) {
	g := newGrid(t)
	c := g.root
	outer := c.create("outer", typeDir|0o755)
	g.project("outer/p", 5, 0)
	top := c.ok(lookupOf("outer/p"))
	c.ok(&wire.Remove{Dir: c.ref("outer"), Name: []byte("p"), Directory: true, Recoverable: true})
	c.ok(c.removeOf("outer", true))
	g.pass(6 * 24 * time.Hour)
	g.expireTrash()
	c.ok(c.restoreOf(outer, "outer"))
	c.ok(c.restoreOf(top, "outer/p"))
	equal(t, "the rules of its schedule", len(c.snapsOf("outer/p").Schedule), 1)
	c.write("outer/p/f", "1234")
	c.refused(wire.OverQuota, c.appendOf(c.ref("outer/p/f"), nil, "5678"))
}

func TestB2ADiscardCanSpareTheVersionsAfterATime(t *testing.T) {
	root, owner, _ := snapProject(t)
	root.keepVersions("p", time.Hour)
	for _, text := range []string{"one", "two", "three"} {
		owner.setText("p/f", text)
	}
	discard := &wire.VersionChange{File: owner.ref("p/f"), Discard: true, Version: owner.historyOf("p/f")[0].Versions[0].Until}
	owner.ok(discard)
	owner.refused(wire.NotFound, discard)
	equal(t, "the versions", owner.versionsOf("p/f"), "two")
}

func TestKL60AnOwnerIsToldWhatTheSafetyNetHasGivenUpEarly(t *testing.T) {
	root, owner, _ := snapProject(t)
	for _, p := range []string{"p/a", "p/b", "p/c"} {
		owner.setText(p, "12345")
		owner.removeRecoverably(p)
	}
	dropped := func() int64 {
		for _, q := range root.ok(&wire.QuotaQuery{Question: wire.QuotaQuery_USERS}).Quotas.Quotas {
			if q.Id == 1000 {
				return q.SafetyNetDropped
			}
		}
		return -1
	}
	equal(t, "what has been given up at first", dropped(), 0)
	root.trimSafetyNet(1000, 5)
	equal(t, "what has been given up", dropped(), 2)
	root.pass(15 * 24 * time.Hour)
	equal(t, "what is told long afterwards", dropped(), 0)
}
