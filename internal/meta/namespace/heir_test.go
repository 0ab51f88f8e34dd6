package namespace

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func (g *grid) expireAfter(d time.Duration) {
	g.env.Now += int64(d)
	g.expireTrash()
	g.expireHistory()
	g.reclaimAll()
	g.check()
}

func TestX600ATreesPastIsKeptForAsLongAsItsPresentProjectSays(t *testing.T) {
	for how, ways := range map[string]struct{ before, after func(*grid) }{
		"split": {func(*grid) {}, func(g *grid) { g.keepVersions("p/sub", time.Hour) }},
		"dissolved": {func(g *grid) { g.project("p/sub", 0, 0) }, func(g *grid) {
			change := g.root.projectOf("p/sub")
			change.Dissolve = true
			g.root.ok(change)
			g.keepVersions("p", time.Hour)
		}},
		"shortened": {func(g *grid) { g.keepVersions("p", time.Hour) }, func(g *grid) {
			g.keepVersions("p/sub", time.Hour)
			g.keepVersions("p", time.Minute)
		}},
	} {
		t.Run(how, func(t *testing.T) {
			g := newGrid(t)
			c := g.root
			g.project("p", 0, 0)
			g.keepVersions("p", time.Minute)
			ways.before(g)
			if how != "dissolved" {
				c.create("p/sub", typeDir|0o777)
			}
			c.create("p/sub/dir", typeDir|0o777)
			c.write("p/sub/dir/gone", "gone")
			c.write("p/sub/notes", "old")
			then := g.env.Now
			g.env.Now += int64(2 * time.Second)
			c.ok(c.removeOf("p/sub/dir/gone", false))
			c.ok(c.removeOf("p/sub/dir", true))
			c.overwrite("p/sub/notes", "new")
			ways.after(g)

			g.expireAfter(30 * time.Minute)
			equal(t, "whether the history is whole", c.ok(&wire.HistoryQuery{Dir: c.ref("p/sub")}).History.Since <= then, true)
			equal(t, "the former entries", g.count(formerTable), 2)
			equal(t, "the trash", c.trash("p/sub"), "/p/sub/dir/gone /p/sub/dir")
			equal(t, "the versions", c.versionsOf("p/sub/notes"), "old")

			g.expireAfter(31 * time.Minute)
			equal(t, "what is left", g.count(formerTable)+g.count(versionTable)+g.count(expiryTable)+g.count(trashTable), 0)
		})
	}
}

func TestX600WhatIsPutInAnotherProjectBringsItNoPast(t *testing.T) {
	g := newGrid(t)
	c := g.root
	for name, keep := range map[string]time.Duration{"brief": time.Minute, "long": time.Hour} {
		g.project(name, 0, 0)
		g.keepVersions(name, keep)
	}
	c.write("brief/f", "old")
	dirs := map[string]*wire.Reply{}
	for _, name := range []string{"early", "late"} {
		dirs[name] = c.create("brief/"+name, typeDir|0o777)
		c.write("brief/"+name+"/gone", "gone")
	}
	then := g.env.Now
	g.env.Now += int64(2 * time.Second)
	c.overwrite("brief/f", "new")
	c.ok(c.removeOf("brief/early/gone", false))
	g.expireAfter(2 * time.Second)
	c.ok(c.renameOf("brief/f", "long/f"))
	g.expireAfter(2 * time.Minute)
	c.ok(c.removeOf("brief/late/gone", false))
	g.env.Now += int64(time.Second)
	for name, dir := range dirs {
		c.ok(c.removeOf("brief/"+name, true))
		c.ok(c.restoreOf(dir, "long/"+name))
	}
	g.adoptAll()
	g.expireAfter(2 * time.Minute)
	g.projectUses("long", 3, 4)
	for name, lacks := range map[string]int64{"early": then, "late": then + int64(2*time.Minute)} {
		equal(t, "whether the history of "+name+" is whole", c.ok(&wire.HistoryQuery{Dir: c.ref("long/" + name)}).History.Since <= lacks, false)
	}
}

func TestX702ARenameDoesNotShortenTheStayOfAFilesVersions(t *testing.T) {
	for _, how := range []string{"split", "dissolved", "full"} {
		t.Run(how, func(t *testing.T) {
			g := newGrid(t)
			c := g.root
			g.project("p", 0, 0)
			g.keepVersions("p", time.Minute)
			if how == "dissolved" {
				g.project("p/sub", 0, 0)
			} else {
				c.create("p/sub", typeDir|0o777)
			}
			c.write("p/sub/notes", "old")
			g.env.Now += int64(2 * time.Second)
			c.overwrite("p/sub/notes", "new")
			want := "old"
			switch how {
			case "dissolved":
				change := c.projectOf("p/sub")
				change.Dissolve = true
				c.ok(change)
				g.keepVersions("p", time.Hour)
			case "full": // the file is moved in, to get round the limit
				c.ok(c.renameOf("p/sub/notes", "p/notes"))
				change := c.projectOf("p/sub")
				change.MaxBytes = new(int64(4))
				c.ok(change)
				want = ""
				fallthrough
			default:
				g.keepVersions("p/sub", time.Hour)
			}
			g.env.Now += int64(2 * time.Second)
			from := "p/sub/notes"
			if how == "full" {
				from = "p/notes"
			}
			c.ok(c.renameOf(from, "p/sub/renamed"))

			g.expireAfter(30 * time.Minute)
			equal(t, "the versions", c.versionsOf("p/sub/renamed"), want)
			g.expireAfter(31 * time.Minute)
			equal(t, "what is left", g.count(versionTable)+g.count(expiryTable), 0)
		})
	}
}

func TestX742ARenamedFileKeepsItsVersionsInANewProjectThatIsFull(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.keepVersions("p", time.Minute)
	c.create("p/sub", typeDir|0o777)
	for _, name := range []string{"p/sub/unmoved", "p/sub/notes"} {
		c.write(name, "old")
		g.env.Now += int64(2 * time.Second)
		c.overwrite(name, "new")
	}
	change := c.projectOf("p/sub")
	change.MaxBytes = new(int64(7))
	c.ok(change)
	g.keepVersions("p/sub", time.Hour)
	g.env.Now += int64(2 * time.Second)
	c.ok(c.renameOf("p/sub/notes", "p/sub/renamed"))

	g.expireAfter(30 * time.Minute)
	equal(t, "the versions of the file that kept its name", c.versionsOf("p/sub/unmoved"), "old")
	equal(t, "the versions of the renamed file", c.versionsOf("p/sub/renamed"), "old")
}

func TestX743AMoveIntoANewDirectoryDoesNotShortenWhatIsKept(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.keepVersions("p", time.Minute)
	c.create("p/sub", typeDir|0o777)
	c.create("p/sub/dir", typeDir|0o777)
	c.write("p/sub/notes", "old")
	gone := c.create("p/sub/dir/gone", typeDir|0o777)
	g.env.Now += int64(2 * time.Second)
	c.overwrite("p/sub/notes", "new")
	c.ok(c.removeOf("p/sub/dir/gone", true))
	g.keepVersions("p/sub", time.Hour)
	g.env.Now += int64(2 * time.Second)
	c.create("p/sub/new", typeDir|0o777)
	c.ok(c.renameOf("p/sub/notes", "p/sub/new/notes"))
	c.ok(c.renameOf("p/sub/dir", "p/sub/new/dir"))

	g.expireAfter(30 * time.Minute)
	equal(t, "the versions", c.versionsOf("p/sub/new/notes"), "old")
	c.ok(c.restoreOf(gone, "p/sub/back"))
	g.expireAfter(31 * time.Minute)
	equal(t, "what is left", g.count(versionTable)+g.count(expiryTable), 0)
}

func TestX742OnlyTrashThatIsBroughtFromAnotherProjectNeedsRoom(t *testing.T) {
	for how, want := range map[string]int{"moved": 1, "restored": 1, "brought": 0, "brought with its parent": 0} {
		t.Run(how, func(t *testing.T) {
			g := newGrid(t)
			c := g.root
			g.project("p", 0, 0)
			g.keepVersions("p", time.Minute)
			c.create("p/sub", typeDir|0o777)
			c.write("p/sub/filler", "full")
			outer := map[bool]string{true: "p/sub/outer", false: "p/outer"}[want > 0]
			parent, dir := c.create(outer, typeDir|0o777), c.create(outer+"/dir", typeDir|0o777)
			c.write(outer+"/dir/gone", "gone")
			g.env.Now += int64(2 * time.Second)
			c.ok(c.removeOf(outer+"/dir/gone", false))
			change := c.projectOf("p/sub")
			change.MaxBytes = new(int64(5))
			c.ok(change)
			g.keepVersions("p/sub", time.Hour)
			g.adoptAll()

			g.env.Now += int64(2 * time.Second)
			c.create("p/sub/new", typeDir|0o777)
			if how == "moved" {
				c.ok(c.renameOf(outer+"/dir", "p/sub/new/dir"))
			} else {
				c.ok(c.removeOf(outer+"/dir", true))
				if how == "brought with its parent" {
					c.ok(c.removeOf(outer, true))
					c.ok(c.restoreOf(parent, "p/sub/outer"))
				}
				c.ok(c.restoreOf(dir, "p/sub/new/dir"))
			}
			g.adoptAll()
			g.expireAfter(30 * time.Minute)
			equal(t, "the files in the trash", g.count(trashTable), want)

			c.ok(c.removeOf("p/sub/new/dir", true))
			if how == "brought with its parent" {
				c.ok(c.removeOf("p/sub/outer", true))
			}
			g.expireAfter(2 * time.Hour)
			equal(t, "what is left", g.count(trashTable)+g.count(crossingTable), 0)
		})
	}
}
