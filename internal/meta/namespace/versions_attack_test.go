package namespace

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (c *client) revertOf(p string, version int) *wire.VersionChange {
	c.Helper()
	return &wire.VersionChange{File: c.ref(p), Version: c.historyOf(p)[0].Versions[version].Until}
}

func TestAFileThatIsChangedInTheTrashKeepsAVersion(t *testing.T) {
	c := newCampus(t)
	c.keepVersions("", time.Hour)
	file, handle := c.ada.write("f", "results"), c.mallory.ref("f")
	c.ada.ok(c.ada.removeOf("f", false))
	c.mallory.ok(&wire.Save{File: handle, Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE}}})
	c.ada.ok(c.ada.restoreOf(file, "f"))
	equal(t, "the versions", c.ada.versionsOf("f"), "results")
}

func TestOnlyAnOwnerCanEndVersionsEarly(t *testing.T) {
	c := newCampus(t)
	ada, m := c.ada, c.mallory
	c.keepVersions("", time.Hour)
	ada.write("f", "results")
	m.overwrite("f", "vandalised")
	first, again := ada.revertOf("f", 0), m.revertOf("f", 0)
	empty := &wire.VersionChange{File: m.ref("f")}
	for range maxVersions + 10 {
		if _, err := m.do(empty); err == nil {
			m.ok(m.appendOf(empty.File, nil, "x"))
		}
	}
	m.refused(wire.OverLimit, again)
	token := ada.withScopes(scopes{"/": auth.Read | auth.Modify})
	token.refused(wire.AccessDenied, &wire.VersionChange{File: token.ref("f"), Discard: true})
	equal(t, "what Ada gets back", textOf(ada.ok(first).Layout), "results")
}

func TestARevertPassesOnlyTheQuotasThatCountTheVersion(t *testing.T) {
	c := newCampus(t)
	m := c.mallory
	c.project("roomy", 10, 0)
	c.project("tight", 5, 0)
	c.keepVersions("roomy", time.Hour)
	for _, name := range []string{"stays", "moves"} {
		m.write("roomy/"+name, "12345")
		m.ok(&wire.Save{File: m.ref("roomy/" + name), Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE}}})
	}
	m.ok(m.revertOf("roomy/stays", 0))
	m.write("tight/full", "12345")
	m.ok(m.renameOf("roomy/moves", "tight/moves"))
	m.refused(wire.OverQuota, m.revertOf("tight/moves", 0))
}

func TestARevertGivesOldContentsNoNewReadersOrPrivileges(t *testing.T) {
	c := newCampus(t)
	c.keepVersions("", time.Hour)
	for i, modes := range []struct{ then, now, want uint32 }{
		{0o600, 0o644, 0o600}, {0o640, 0o664, 0o660}, {0o644, 0o755, 0o755}, {0o644, 0o600, 0o600},
		{0o755, 0o4755, 0o755}, {0o4755, 0o4755, 0o4755},
	} {
		name := string(numbered(i))
		c.ada.write(name, "then")
		c.root.ok(c.root.chmodOf(name, modes.then))
		c.root.overwrite(name, "now")
		c.root.ok(c.root.chmodOf(name, modes.now))
		if got := c.root.ok(c.root.revertOf(name, 0)).Attr.Mode & permMask; got != modes.want {
			t.Errorf("contents that had the mode %o, put back in a file with %o, have %o", modes.then, modes.now, got)
		}
	}
}

func TestAFileThatIsOlderThanItsProjectIsFollowedOutOfIt(t *testing.T) {
	g := newGrid(t)
	c := g.root
	c.create("p", typeDir|0o777)
	c.write("p/f", "old")
	g.keepVersions("p", time.Hour)
	then := g.env.Now
	g.env.Now += int64(time.Minute)
	c.ok(c.renameOf("p/f", "f"))
	c.overwrite("f", "new")
	if e := c.historyOf("p/f")[0]; e.Saved <= then || e.NowFrom <= then {
		t.Errorf("it seems not to have changed: %v", e)
	}
}

func TestHistoryBeginsWhenTheWholeTreeHasBeenCounted(t *testing.T) {
	g := newGrid(t)
	c := g.root
	since := func(p string) int64 { return c.ok(&wire.HistoryQuery{Dir: c.ref(p)}).History.Since }
	c.create("p", typeDir|0o777)
	c.create("p/inner", typeDir|0o777)
	c.write("p/inner/f", "old")
	change := c.projectOf("p")
	change.TrashNanos, change.Versions = new(int64(time.Hour)), new(true)
	c.ok(change)
	g.env.Now += int64(time.Minute)
	c.overwrite("p/inner/f", "new") // which keeps no version
	g.adoptAll()
	began := g.env.Now
	equal(t, "when history begins", since("p"), began)

	for _, dissolve := range []bool{false, true} {
		g.env.Now += int64(time.Minute)
		change = c.projectOf("p/inner")
		change.Dissolve = dissolve
		c.ok(change)
		g.adoptAll()
		equal(t, "when it begins after an inner project has come or gone", since("p/inner"), began)
	}
}

// Discarding gives the file back to the quota, but its former entry stays.
func TestALoopOfMakingDeletingAndDiscardingIsStopped(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 3)
	g.keepTrash("p", time.Hour)
	kept := c.create("p/kept", typeFIFO|0o644)
	const allowed = 3*16 + 1<<16
	project := quota.Charge{Project: c.ref("p").Ino}
	earlier := project
	earlier.Records = allowed - 10 // as if the loop had been running
	move := func(from, to quota.Charge) {
		g.finish(func(tx kv.Txn) (bool, error) {
			return true, quota.Transact(tx, func(tx *quota.Txn) error { tx.Move(from, to); return nil })
		})
	}
	move(project, earlier)
	defer move(earlier, project)
	for range 10 {
		f := c.create("p/f", typeFIFO|0o644)
		c.ok(c.removeOf("p/f", false))
		c.ok(&wire.TrashChange{Ino: f.Attr.Ino, Discard: true})
	}
	_, err := c.do(&wire.Create{Dir: c.ref("p"), Name: []byte("f"), Mode: typeFIFO | 0o644, Exclusive: true})
	failsWith(t, err, wire.OverQuota)
	c.ok(c.removeOf("p/kept", false))
	c.ok(c.restoreOf(kept, "p/kept"))

	g.env.Now += int64(2 * time.Hour)
	g.expireHistory()
	c.create("p/f", typeFIFO|0o644)
}

func TestX643EveryNameOfABusyFileIsKeptOrItsRenameRefused(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 3)
	g.keepVersions("p", time.Hour)
	c.create("p/0", typeFIFO|0o644)
	const renames = quickReplacements + 30
	name := func(i int) string { return fmt.Sprint("p/", i) }
	for i := range renames {
		g.env.Now += int64(time.Millisecond)
		c.ok(c.renameOf(name(i), name(i+1)))
		if len(c.historyOf(name(i))) != 1 {
			t.Fatalf("%s is forgotten", name(i))
		}
	}

	project := quota.Charge{Project: c.ref("p").Ino}
	half := project
	half.Records = (3*16 + 1<<16) / 2 // as if the loop had been running
	move := func(from, to quota.Charge) {
		g.finish(func(tx kv.Txn) (bool, error) {
			return true, quota.Transact(tx, func(tx *quota.Txn) error { tx.Move(from, to); return nil })
		})
	}
	move(project, half)
	defer move(half, project)
	c.refused(wire.OverQuota, c.renameOf(name(renames), "p/last"))
	c.create("p/another", typeFIFO|0o644)
	g.env.Now += int64(time.Minute)
	c.ok(c.renameOf(name(renames), "p/last"))
}

func TestX701AFileThatIsOftenRewrittenCanBeRenamedWithTheHistoryHalfFull(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 3)
	g.keepVersions("p", time.Hour)
	c.write("p/status", "begun")
	for i := range quickReplacements + 10 {
		g.env.Now += int64(time.Millisecond)
		c.overwrite("p/status", fmt.Sprint("step ", i))
	}

	project := quota.Charge{Project: c.ref("p").Ino}
	half := project
	half.Records = (3*16 + 1<<16) / 2
	move := func(from, to quota.Charge) {
		g.finish(func(tx kv.Txn) (bool, error) {
			return true, quota.Transact(tx, func(tx *quota.Txn) error { tx.Move(from, to); return nil })
		})
	}
	move(project, half)
	defer move(half, project)
	c.ok(c.renameOf("p/status", "p/done"))
	equal(t, "the former entries", g.count(formerTable), 1)
	c.refused(wire.OverQuota, c.renameOf("p/done", "p/again")) // or a loop would have no bound
}

func TestX842ARollbackCanMoveABusyFileBackWithTheHistoryHalfFull(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 3)
	g.keepVersions("p", time.Hour)
	ino := c.create("p/0", typeFIFO|0o644).Attr.Ino
	project := quota.Charge{Project: c.ref("p").Ino}
	half := project
	half.Records = (3*16 + 1<<16) / 2
	move := func(from, to quota.Charge) {
		g.finish(func(tx kv.Txn) (bool, error) {
			return true, quota.Transact(tx, func(tx *quota.Txn) error { tx.Move(from, to); return nil })
		})
	}
	move(project, half)
	defer move(half, project)

	name := 0
	renameUntilRefused := func(asARollback bool) (renames int) {
		for ; renames < 2*quickUndoings; renames, name = renames+1, name+1 {
			g.env.Now += int64(time.Millisecond)
			rename := c.renameOf(fmt.Sprint("p/", name), fmt.Sprint("p/", name+1))
			req := c.request(rename)
			if asARollback {
				req.Expect = &wire.Expect{Dir: rename.FromDir, Name: rename.FromName, Ino: ino}
			}
			if _, err := c.send(req); err != nil {
				equal(t, "the refusal", wire.KindOf(err), wire.OverQuota)
				break
			}
		}
		return renames
	}
	equal(t, "a loop's renames", renameUntilRefused(false), quickReplacements)
	equal(t, "a rollback's", renameUntilRefused(true), quickUndoings-quickReplacements)
	equal(t, "the loop's after that", renameUntilRefused(false), 0)
}
