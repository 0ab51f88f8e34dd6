package namespace

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const netOwner = 1001

var netOwnersQuota = quota.Subject{Kind: wire.Quota_USER, ID: netOwner}

func (g *grid) pass(d time.Duration) { g.env.Now += int64(d) }

// absent tells the rules, a minute from now, whether a server is out of sync.
func (g *grid) absent(is bool) {
	g.pass(time.Minute)
	g.see(Sighting{Absent: is, Steady: g.env.Now})
}

// see does what the primary does at each tick.
func (g *grid) see(s Sighting) {
	if s.Wall = g.env.Now; g.absences.See(s) {
		g.update(func(tx kv.Txn) (err error) { g.absences, err = g.absences.Note(tx, g.env); return err })
	}
}

func (g *grid) trimSafetyNet(uid uint32, maxBytes int64) {
	surplus, err := Surplus(g.keys, uid, maxBytes, math.MaxInt64, 1000)
	g.must(err)
	for _, due := range surplus {
		g.finish(func(tx kv.Txn) (bool, error) { return Evict(tx, g.env, due) })
	}
}

// wantNothingKept fails if the trash, the history or any safety net has a key left.
func (g *grid) wantNothingKept() {
	g.Helper()
	g.reclaimAll()
	for _, table := range []byte{trashTable, trailTable, formerTable, versionTable, expiryTable, orphanTable, 'V', 'R', 'W'} {
		equal(g, fmt.Sprintf("the keys of table %c", table), g.count(table), 0)
	}
	g.each(caughtKey(0, 0)[0], func(key, _ []byte) { equal(g, "a mark's being left", kv.CaughtTable.Owns(key), false) })
	g.must(quota.EachSafetyNet(g.keys, func(uid uint32, used quota.Usage) bool {
		g.Errorf("the safety net of %d has %+v", uid, used)
		return true
	}))
}

func (c *client) removeRecoverably(p string) {
	c.Helper()
	remove := c.removeOf(p, c.stat(p).Mode&typeMask == typeDir)
	remove.Recoverable = true
	c.ok(remove)
}

func TestTheSafetyNetTakesTheRemovalsThatAnOldAnswerCouldHaveCaused(t *testing.T) {
	write := func(c *client) { c.overwrite("d/f", "new") }
	nothing := func(*client) {}
	for name, test := range map[string]struct {
		during, after func(*client)
		kept          bool
	}{
		"unchanged":               {nothing, nothing, false},
		"overwritten":             {write, nothing, true},
		"appended to":             {func(c *client) { c.ok(c.appendOf(c.ref("d/f"), nil, "!")) }, nothing, true},
		"made again":              {func(c *client) { c.ok(c.removeOf("d/f", false)); c.write("d/f", "new") }, nothing, true},
		"renamed over":            {func(c *client) { c.ok(c.renameOf("e/f", "d/f")) }, nothing, true},
		"its directory moved in":  {func(c *client) { c.ok(c.renameOf("d", "gone")); c.ok(c.renameOf("e", "d")) }, nothing, true},
		"changed afterwards too":  {write, func(c *client) { c.ok(c.chmodOf("d/f", 0o600)) }, true},
		"made afterwards":         {nothing, func(c *client) { c.ok(c.removeOf("d/f", false)); c.write("d/f", "new") }, false},
		"through another absence": {write, func(c *client) { c.absent(true); c.absent(false) }, true},
		"23 hours later":          {write, func(c *client) { c.pass(23 * time.Hour); c.absent(false) }, true},
		"a day later": {
			func(c *client) { c.ok(c.appendOf(c.ref("d/f"), nil, "!")) }, func(c *client) { c.pass(24 * time.Hour); c.absent(false) }, false,
		},
	} {
		for _, how := range []string{"removed", "replaced"} {
			t.Run(name+", "+how, func(t *testing.T) {
				g := newGrid(t)
				c := g.root.as(netOwner, netOwner)
				for _, dir := range []string{"d", "e"} {
					c.create(dir, typeDir|0o755)
					c.write(dir+"/f", "old")
				}
				g.absent(true)
				test.during(c)
				g.absent(false)
				test.after(c)
				ino := c.stat("d/f").Ino
				if how == "removed" {
					c.ok(c.removeOf("d/f", false))
				} else {
					c.write("d/temporary", "edited")
					c.ok(c.renameOf("d/temporary", "d/f"))
				}
				g.reclaimAll()
				isIt := func(f *wire.Trashed) bool { return f.Attr.Ino == ino && string(f.Path) == "/d/f" }
				equal(t, "its being kept", slices.ContainsFunc(c.ok(&wire.TrashQuery{Dir: c.ref("")}).Trash.Files, isIt), test.kept)
			})
		}
	}
}

func TestTheSafetyNetKeepsWhatAStaleCopyIsWrittenOver(t *testing.T) {
	for _, project := range []string{"none", "trash", "versions"} {
		t.Run(project, func(t *testing.T) {
			g := newGrid(t)
			c := g.root.as(netOwner, netOwner)
			c.create("p", typeDir|0o755)
			if project == "trash" {
				g.keepTrash("p", 30*24*time.Hour)
			} else if project == "versions" {
				g.keepVersions("p", 7*24*time.Hour)
			}
			c.write("p/f", "old")
			g.absent(true)
			for range 3 * quickReplacements { // which uses up the file's bucket
				c.overwrite("p/f", "draft")
			}
			c.overwrite("p/f", "confirmed")
			if n := g.count(versionTable); n > quickReplacements+1 {
				t.Errorf("a busy file has %d versions", n)
			}
			g.absent(false)
			c.ok(c.appendOf(c.ref("p/f"), nil, "!"))
			c.overwrite("p/f", "old, edited")
			versions := c.historyOf("p/f")[0].Versions
			versions = slices.DeleteFunc(versions, func(v *wire.Version) bool { return v.Attr.GetSize() != uint64(len("confirmed")) })
			if len(versions) != 1 {
				t.Fatalf("the versions are %s", c.versionsOf("p/f"))
			}
			equal(t, "what comes back", textOf(c.ok(&wire.VersionChange{File: c.ref("p/f"), Version: versions[0].Until}).Layout), "confirmed")
			if project != "versions" {
				g.uses(netOwnersQuota, int64(len("confirmed")), 2)
			}

			g.pass(7*24*time.Hour + time.Minute)
			g.expireHistory()
			g.wantNothingKept()
		})
	}
}

func TestX1661AProjectsShorterTrashDoesNotShortenTheSafetyNet(t *testing.T) {
	for name, keep := range map[string]func(*grid){
		"trash":    func(g *grid) { g.keepTrash("p", time.Hour) },
		"versions": func(g *grid) { g.keepVersions("p", time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			g := newGrid(t)
			c := g.root.as(netOwner, netOwner)
			expireAfter := func(d time.Duration) {
				g.pass(d)
				g.absent(false)
				g.expireTrash()
				g.expireHistory()
				g.reclaimAll()
				g.check()
			}
			c.create("p", typeDir|0o755)
			keep(g)
			c.create("p/dav", typeDir|0o755)
			c.write("p/dav/f", "precious")
			c.write("p/meant", "old")
			g.absent(true)
			c.create("p/d", typeDir|0o755)
			for _, name := range []string{"p/d/removed", "p/overwritten", "p/both"} {
				c.write(name, "confirmed")
			}
			g.absent(false)
			c.overwrite("p/overwritten", "stale")
			c.overwrite("p/both", "stale")
			c.ok(c.removeOf("p/d/removed", false))
			c.ok(c.removeOf("p/d", true))
			c.ok(c.removeOf("p/meant", false))
			c.removeRecoverably("p/dav/f")
			c.removeRecoverably("p/dav")
			expireAfter(25 * time.Hour)
			c.ok(c.removeOf("p/both", false)) // too late to be caught itself

			expireAfter(5 * 24 * time.Hour)
			equal(t, "the trash", c.trash(""), "/p/d/removed /p/d /p/dav/f /p/dav /p/both")
			for _, f := range c.ok(&wire.TrashQuery{Dir: c.ref("")}).Trash.Files {
				equal(t, string(f.Path)+"'s being partly kept", f.Partial, string(f.Path) == "/p/d")
			}
			g.uses(netOwnersQuota, int64(len("stale")), 2)
			for _, name := range []string{"p/overwritten", "p/both"} {
				entry := c.historyOf(name)[0]
				first := c.ok(&wire.OpenVersion{File: entry.Attr.Ref(), Version: entry.Versions[0].Until})
				equal(t, name+"'s first version", textOf(first.Layout), "confirmed")
			}

			expireAfter(3 * 24 * time.Hour)
			g.update(func(tx kv.Txn) error { tx.Delete(trailMark(c.stat("p").Ino)); return nil }) // which lasts as long as its directory
			g.wantNothingKept()
		})
	}
}

// A program at the cut-off site copies latest/f, which is run1's there, and then removes it, which is run2's.
func TestX1662TheSafetyNetTakesAFileThatASymbolicLinkCameToLeadTo(t *testing.T) {
	repoint := func(c *client) { c.pointAt("run2", "view/latest") }
	nothing := func(*client) {}
	for name, test := range map[string]struct {
		unnoted, during, after func(*client)
		kept                   string
	}{
		"during the absence":           {nothing, repoint, nothing, "/run2/f"},
		"before the absence was noted": {repoint, nothing, nothing, "/run2/f"},
		"by moving a directory": {
			nothing, func(c *client) { c.ok(c.renameOf("view", "old")); c.ok(c.renameOf("staged", "view")) }, nothing, "/run2/f",
		},
		"after the absence": {nothing, nothing, repoint, ""},
		"other changes keep nothing": {
			nothing, func(c *client) { c.create("d", typeDir|0o755); c.ok(c.renameOf("run1/f", "d/f")) }, nothing, "",
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, c := gridWithLinks(t)
			g.pass(50 * time.Minute)
			test.unnoted(c)
			g.pass(-50 * time.Second) // so it is noted after 10 s
			g.absent(true)
			test.during(c)
			g.absent(false)
			test.after(c)
			c.overwrite("run2/g", "stale")
			equal(t, "an overwritten file's being kept", g.count(versionTable) > 0, test.kept != "")
			c.ok(c.removeOf("run2/f", false))
			equal(t, "the trash", c.trash("run2"), test.kept)
		})
	}
}

func (c *client) pointAt(target, name string) {
	link := c.createOf("next", typeSymlink|0o777)
	link.Target = []byte(target)
	c.ok(link)
	c.ok(c.renameOf("next", name))
}

func gridWithLinks(t *testing.T) (*grid, *client) {
	g := newGrid(t)
	c := g.root.as(netOwner, netOwner)
	for _, dir := range []string{"run1", "run2", "view", "staged"} {
		c.create(dir, typeDir|0o755)
	}
	for _, file := range []string{"run1/f", "run2/f", "run2/g"} {
		c.write(file, file)
	}
	c.pointAt("run1", "view/latest")
	c.pointAt("run2", "staged/latest")
	return g, c
}

func TestX1762ARestartDoesNotHideAChangedLinkFromTheSafetyNet(t *testing.T) {
	g, c := gridWithLinks(t)
	g.pass(time.Hour)
	c.pointAt("run2", "view/latest")
	g.absences = AbsenceLog{} // the primary restarts
	g.pass(-50 * time.Second)
	g.absent(true)
	g.absent(false)
	c.ok(c.removeOf("run2/f", false))
	equal(t, "the trash", c.trash("run2"), "/run2/f")
}

func TestX1763AClockThatJumpsAheadAndBackHidesNothingFromTheSafetyNet(t *testing.T) {
	for name, restarts := range map[string]bool{"under one primary": false, "put right by a restart": true} {
		t.Run(name, func(t *testing.T) {
			const year = 365 * 24 * time.Hour
			g := newGrid(t)
			c := g.root.as(netOwner, netOwner)
			g.absent(true)
			steady := g.env.Now
			g.pass(year)
			g.see(Sighting{Absent: true, Steady: steady})
			g.pass(5 * time.Second)
			c.write("f", "confirmed")
			g.see(Sighting{Absent: true, Steady: steady})
			g.pass(-year)
			if restarts {
				g.absences = AbsenceLog{}
			}
			g.absent(false)
			g.pass(2 * time.Hour)
			c.ok(c.removeOf("f", false))

			g.pass(24 * time.Hour)
			g.absent(false)
			c.write("later", "meant to go")
			c.ok(c.removeOf("later", false))
			equal(t, "the trash", c.trash(""), "/f")
		})
	}
}

// A save is in flight as a cut begins. It commits, at one site, only when the grid has a primary again.
func TestX1790ALongVacancyHidesNothingFromTheSafetyNet(t *testing.T) {
	for name, test := range map[string]struct {
		seen Sighting
		kept string
	}{
		"the new primary saw it begin":  {Sighting{SinceWhole: 10 * time.Minute}, "/in-flight"},
		"the new primary has restarted": {Sighting{NeverWhole: true}, "/old /in-flight"},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGrid(t)
			c := g.root.as(netOwner, netOwner)
			c.write("old", "seen by all")
			g.pass(time.Hour)
			c.write("in-flight", "confirmed")
			g.pass(10 * time.Minute)
			test.seen.Absent, test.seen.Steady = true, g.env.Now
			g.see(test.seen)
			g.absent(false)
			c.ok(c.removeOf("old", false))
			c.ok(c.removeOf("in-flight", false))
			equal(t, "the trash", c.trash(""), test.kept)
		})
	}
}

func TestX1666AClockThatStepsDuringAnAbsenceHidesNothingFromTheSafetyNet(t *testing.T) {
	g := newGrid(t)
	c := g.root.as(netOwner, netOwner)
	g.pass(10 * time.Hour)
	steady := g.env.Now
	noteAfterStep := func(step time.Duration, absent bool) {
		steady += int64(time.Second)
		g.env.Now = steady + int64(step)
		g.see(Sighting{Absent: absent, Steady: steady})
	}
	c.write("early", "confirmed") // as the server falls silent
	noteAfterStep(time.Hour, true)
	g.env.Now = steady
	c.write("late", "confirmed")
	noteAfterStep(-time.Hour, false)
	c.ok(c.removeOf("early", false))
	c.ok(c.removeOf("late", false))
	equal(t, "the trash", c.trash(""), "/early /late")
}

func TestAWholeGridsChangesWriteNothingForTheSafetyNet(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.absent(false)
	c.write("f", "one")
	c.overwrite("f", "two")
	c.ok(c.removeOf("f", false))
	c.pointAt("f", "link")
	g.wantNothingKept()
	_, noted := g.keys.Get(absencesKey)
	equal(t, "an absence's being noted", noted, false)
}

func TestTheSafetyNetIsUnchargedAndExpiresAfterSevenDays(t *testing.T) {
	g := newGrid(t)
	c, other := g.root.as(netOwner, netOwner), g.root.as(1002, 1002)
	c.create("p", typeDir|0o777)
	g.root.ok(g.root.projectOf("p"))
	g.adoptAll()
	dir, file := c.create("p/d", typeDir|0o777), c.write("p/d/f", "precious")
	c.write("p/g", "spare")
	other.removeRecoverably("p/d/f")
	c.ok(c.removeOf("p/d", true)) // which follows what was in it
	c.removeRecoverably("p/g")
	g.uses(netOwnersQuota, 0, 1)
	g.projectUses("p", 0, 1)
	equal(t, "the trash", c.trash(""), "/p/d/f /p/d /p/g")
	equal(t, "a stranger's trash", g.root.as(1003, 1003).trash(""), "")
	equal(t, "the bytes in the net", c.ok(&wire.QuotaQuery{Question: wire.QuotaQuery_USERS, From: netOwner}).Quotas.Quotas[0].SafetyNetBytes, 13)
	equal(t, "the projects", len(c.ok(&wire.QuotaQuery{Question: wire.QuotaQuery_PROJECTS, File: c.ref("")}).Quotas.Quotas), 1)
	other.refused(wire.NotPermitted, &wire.TrashChange{Ino: file.Attr.Ino, Discard: true})
	g.check()

	g.pass(7*24*time.Hour - time.Minute)
	g.expireTrash()
	g.expireHistory()
	c.ok(c.restoreOf(dir, "p/d"))
	other.ok(other.restoreOf(file, "p/d/f"))
	g.adoptAll()
	g.uses(netOwnersQuota, 8, 3)
	g.projectUses("p", 8, 3)

	g.keepTrash("p", 30*24*time.Hour) // which inherits nothing
	g.pass(2 * time.Minute)
	g.expireTrash()
	g.expireHistory()
	g.reclaimAll()
	equal(t, "the trash", c.trash(""), "")
	equal(t, "the history", g.count(formerTable)+g.count(expiryTable), 0)
}

func TestTheSafetyNetHoldsItsOwnersQuotaAgainAndNoMore(t *testing.T) {
	g := newGrid(t)
	c := g.root.as(netOwner, netOwner)
	g.root.ok(&wire.QuotaChange{Kind: wire.Quota_USER, Id: netOwner, MaxBytes: new(int64(10)), MaxFiles: new(int64(3))})
	var last *wire.Reply
	for _, name := range []string{"a", "b", "c", "d"} { // each needs the room of the last
		last = c.write(name, "12345")
		c.removeRecoverably(name)
	}
	g.trimSafetyNet(netOwner, math.MaxInt64)
	equal(t, "the trash", c.trash(""), "/c /d")
	c.write("full", strings.Repeat("x", 10))
	c.refused(wire.OverQuota, c.restoreOf(last, "d"))
	g.trimSafetyNet(netOwner, 9)
	equal(t, "the trash, when room is short", c.trash(""), "/d")
	for _, name := range []string{"e", "f", "g", "h"} {
		c.create(name, 0o644)
		c.removeRecoverably(name)
	}
	g.trimSafetyNet(netOwner, math.MaxInt64)
	equal(t, "the trash, by the limit on files", c.trash(""), "/f /g /h")
}

func TestWhatWasRestoredMeanwhileIsNotEvicted(t *testing.T) {
	g := newGrid(t)
	c := g.root.as(netOwner, netOwner)
	file := c.write("f", "precious")
	c.removeRecoverably("f")
	surplus, err := Surplus(g.keys, netOwner, 0, 0, 10)
	g.must(err)
	c.ok(c.restoreOf(file, "f"))
	g.keepTrash("", time.Hour)
	g.adoptAll()
	c.ok(c.removeOf("f", false))
	for _, due := range surplus {
		g.finish(func(tx kv.Txn) (bool, error) { return Evict(tx, g.env, due) })
	}
	equal(t, "the trash", c.trash(""), "/f")
}

func TestALinkThatIsRemovedRecoverablySupersedesAnOlderFile(t *testing.T) {
	g := newGrid(t)
	c := g.root.as(netOwner, netOwner)
	c.write("f", "old")
	c.removeRecoverably("f")
	newer := c.write("g", "new")
	g.pass(time.Second)
	c.ok(c.linkOf("g", "f"))
	c.removeRecoverably("f")
	equal(t, "the old file's being superseded", c.ok(&wire.TrashQuery{Dir: c.ref("")}).Trash.Files[0].Superseded, true)
	equal(t, "what the name last led to", c.historyOf("f")[1].Attr.GetIno(), newer.Attr.Ino)
}

func TestARemovalNeverTakesAFilesVersionsWithIt(t *testing.T) {
	g := newGrid(t)
	c := g.root.as(netOwner, netOwner)
	c.create("p", typeDir|0o755)
	g.keepVersions("p", time.Hour)
	c.write("p/moved", "one")
	c.overwrite("p/moved", "two")
	g.absent(true)
	c.write("caught", "one")
	g.absent(false)
	c.overwrite("caught", "two")
	g.pass(25 * time.Hour)
	g.absent(false)
	c.ok(c.renameOf("p/moved", "moved"))
	c.ok(c.removeOf("moved", false))
	c.ok(c.removeOf("caught", false))
	g.reclaimAll()
	equal(t, "the trash", c.trash(""), "/moved /caught")
	equal(t, "the versions", g.count(versionTable), 2)
}

func TestX1542AReplacementThatSendsAFileBackToItsProjectPassesNoLimit(t *testing.T) {
	g := newGrid(t)
	c := g.root.as(netOwner, netOwner)
	c.create("p", typeDir|0o755)
	g.keepVersions("p", time.Hour)
	g.project("q", 10, 0)
	g.root.ok(g.root.chmodOf("q", 0o777))
	c.write("p/f", "1")
	c.overwrite("p/f", "2")
	c.ok(c.renameOf("p/f", "q/f"))
	c.write("large", strings.Repeat("x", 100))
	other := g.root.as(1002, 1002)
	other.write("larger", strings.Repeat("x", 100))
	c.refused(wire.OverQuota, c.renameOf("large", "q/f"))
	other.refused(wire.OverQuota, other.renameOf("larger", "q/f"))
}

func TestAbsences(t *testing.T) {
	const now, hour = int64(1000 * time.Hour), int64(time.Hour)
	old, recent := absence{now - 30*hour, now - 25*hour, false, 0}, absence{now - 3*hour, now - 2*hour, false, 0}
	begun := absence{now - absenceLead, ongoing, false, 0}
	for name, test := range map[string]struct {
		before             []absence
		absent, catchingUp bool
		after              []absence
	}{
		"one begins":                   {[]absence{recent}, true, false, []absence{recent, begun}},
		"one goes on":                  {[]absence{{old.from, ongoing, false, 0}}, true, false, []absence{{old.from, ongoing, false, 0}}},
		"the clock is set back":        {[]absence{{now + hour, ongoing, false, 0}}, true, false, []absence{begun}},
		"one ends":                     {[]absence{{old.from, ongoing, false, 0}}, false, true, []absence{{old.from, now, false, 0}}},
		"one is forgotten":             {[]absence{old, recent}, false, false, []absence{recent}},
		"not while a site catches up":  {[]absence{old}, false, true, []absence{old}},
		"that site is cut off again":   {[]absence{old}, true, true, []absence{{old.from, ongoing, false, 0}}},
		"too many are taken for fewer": {slices.Repeat([]absence{recent}, maxAbsences), true, false, append(slices.Repeat([]absence{recent}, maxAbsences-1), begun)},
	} {
		if got := nextAbsences(test.before, now, now, test.absent, test.catchingUp); !slices.Equal(got, test.after) {
			t.Errorf("%s: got %v, want %v", name, got, test.after)
		}
	}
}

func TestX1482ALinkInAnyLaterDirectoryOfThePathSupersedesAFile(t *testing.T) {
	for name, test := range map[string]struct {
		linkName   string
		halfFull   bool
		superseded bool
	}{
		"the same name":                   {"config", false, true},
		"another name":                    {"other", false, false},
		"no room to record which name it": {"other", true, true},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGrid(t)
			c := g.root
			g.project("p", 0, 100)
			g.keepTrash("p", time.Hour)
			c.write("p/new", "new")
			filling := quota.Charge{Project: c.stat("p").Ino}
			if test.halfFull {
				filling.Records = 40_000
			}
			move := func(from, to quota.Charge) {
				g.update(func(tx kv.Txn) error {
					return quota.Transact(tx, func(tx *quota.Txn) error { tx.Move(from, to); return nil })
				})
			}
			move(quota.Charge{}, filling)
			for _, fill := range []func(){
				func() { c.write("p/run/etc/config", "old"); c.ok(c.removeOf("p/run/etc/config", false)) },
				func() {
					c.ok(c.linkOf("p/new", "p/run/etc/"+test.linkName))
					c.ok(c.removeOf("p/run/etc/"+test.linkName, false))
				},
				func() {},
			} {
				g.pass(time.Second)
				c.create("p/run", typeDir|0o755)
				c.create("p/run/etc", typeDir|0o755)
				fill()
				c.ok(c.removeOf("p/run/etc", true))
				c.ok(c.removeOf("p/run", true))
			}
			move(filling, quota.Charge{})
			for i, f := range c.ok(&wire.TrashQuery{Dir: c.ref("p")}).Trash.Files {
				equal(t, string(f.Path)+"'s being superseded", f.Superseded, i == 0 && test.superseded)
			}

			g.pass(2 * time.Hour)
			g.expireTrash()
			g.expireHistory()
			g.reclaimAll()
			g.each(lostLinksKey(0)[0], func(key, _ []byte) { equal(t, "a mark's being left", kv.LostLinksTable.Owns(key), false) })
		})
	}
}
