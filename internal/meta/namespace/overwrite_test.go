package namespace

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func (c *client) truncate(p string) {
	c.Helper()
	c.ok(&wire.Save{File: c.ref(p), Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE}}})
}

// refillOf returns a save that puts text at the start of a file.
func (c *client) refillOf(p, text string) *wire.Save {
	save := c.appendOf(c.ref(p), nil, text)
	save.Edits[0].Kind = wire.Edit_WRITE
	return save
}

func TestX900AnOverwriteWithNoMoreThanWasThereWorksOverALimit(t *testing.T) {
	for name, limit := range map[string]*wire.QuotaChange{
		"lowered":           {Id: malloryUID, MaxBytes: new(int64(2))},
		"within, once cut":  {Id: malloryUID, MaxBytes: new(int64(11))},
		"past its grace":    {Id: malloryUID, SoftBytes: new(int64(2)), GraceNanos: new(int64(1))},
		"a lowered default": {Defaults: true, MaxBytes: new(int64(2))},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCampus(t)
			m := c.mallory
			for _, p := range []string{"a", "b", "c"} {
				m.write(p, "12345")
			}
			c.root.ok(limit)
			m.truncate("a")
			m.truncate("b")
			m.ok(&wire.QuotaQuery{Question: wire.QuotaQuery_ROOM, File: m.ref("a"), Bytes: 5})
			m.refused(wire.OverQuota, m.refillOf("a", "1234567"))
			m.ok(m.refillOf("a", "1234"))
			m.ok(m.refillOf("b", "12345"))
			m.refused(wire.OverQuota, m.appendOf(m.ref("a"), nil, "5"))
			m.refused(wire.OverQuota, m.refillOf("c", "123456"))
			c.env.Now += int64(25 * time.Hour)
			m.refused(wire.OverQuota, m.refillOf("a", "12345"))
			c.check()
		})
	}
}

func TestX900TheRoomThatATruncationMakesIsNotUsedTwice(t *testing.T) {
	c := newCampus(t)
	m := c.mallory
	m.write("a", "12345")
	c.root.ok(&wire.QuotaChange{Id: malloryUID, MaxBytes: new(int64(4))})
	m.truncate("a")
	m.write("b", "1234")
	m.refused(wire.OverQuota, m.refillOf("a", "12"))
}

func TestX901AFileIsVersionedByEachProjectThatHasANameOfIt(t *testing.T) {
	for name, split := range map[string]func(*grid){
		"the other is made later": func(g *grid) {
			g.keepVersions("data", time.Hour)
			g.root.ok(g.root.projectOf("snapshot"))
		},
		"versions come later": func(g *grid) {
			g.root.ok(g.root.projectOf("data"))
			g.adoptAll()
			g.root.ok(g.root.projectOf("snapshot"))
			g.adoptAll()
			g.keepVersions("data", time.Hour)
		},
		"the other keeps less": func(g *grid) {
			g.keepVersions("data", time.Hour)
			g.keepVersions("snapshot", time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGrid(t)
			c := g.root
			c.create("data", typeDir|0o777)
			c.create("snapshot", typeDir|0o777)
			c.write("data/f", "old")
			c.ok(c.linkOf("data/f", "snapshot/f"))
			split(g)
			g.adoptAll()
			g.env.Now += int64(2 * time.Second)
			c.overwrite("data/f", "new")
			g.expireAfter(30 * time.Minute)
			equal(t, "the versions", c.versionsOf("data/f"), "old")
			g.expireAfter(31 * time.Minute)
			equal(t, "what is left", g.count(versionTable), 0)
		})
	}
}

func TestX902ALoweredDefaultSoftLimitGivesANewGraceTime(t *testing.T) {
	c := newCampus(t)
	m := c.mallory
	setDefault := func(bytes int64) {
		c.root.ok(&wire.QuotaChange{Defaults: true, SoftBytes: &bytes, GraceNanos: new(int64(time.Hour))})
		c.env.Now += int64(2 * time.Hour)
	}
	setDefault(2)
	m.write("a", "12345")
	setDefault(100)
	setDefault(3)
	m.ok(m.appendOf(m.ref("a"), nil, "6"))
	setDefault(4)
	m.refused(wire.OverQuota, m.appendOf(m.ref("a"), nil, "7"))
}

// splitSnapshot gives data/f a second name in another project, which counts it.
func (g *grid) splitSnapshot() {
	g.root.create("data", typeDir|0o777)
	g.root.create("snapshot", typeDir|0o777)
	g.root.write("data/f", "12345")
	g.root.ok(g.root.linkOf("data/f", "snapshot/f"))
	g.keepVersions("data", time.Hour)
	g.root.ok(g.root.projectOf("snapshot"))
	g.adoptAll()
	g.env.Now += int64(time.Minute)
}

func TestX919AProjectsLimitHoldsForVersionsOfAFileThatCountsInAnother(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.splitSnapshot()
	limit := c.projectOf("data")
	limit.MaxBytes = new(int64(12))
	c.ok(limit)
	c.overwrite("data/f", "67890")
	g.env.Now += int64(time.Minute)
	c.truncate("data/f")
	c.refused(wire.OverQuota, c.refillOf("data/f", "abcde"))
	g.projectUses("data", 10, 1)
}

func TestX970ANameThatWasRemovedCanBeGivenBackFromAnotherProject(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.splitSnapshot()
	c.ok(c.removeOf("data/f", false))
	c.refused(wire.CrossProject, c.linkOf("snapshot/f", "data/other"))
	c.ok(c.linkOf("snapshot/f", "data/f"))
	g.env.Now += int64(time.Minute)
	c.ok(c.renameOf("data/f", "data/g"))
	c.ok(c.removeOf("data/g", false))
	c.ok(c.linkOf("snapshot/f", "data/f"))
	g.check()
}

func TestX970ANameThatWasMovedAndThenRemovedCanBeGivenBack(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.splitSnapshot()
	c.ok(c.renameOf("data/f", "data/g"))
	c.ok(c.removeOf("data/g", false))
	c.ok(c.linkOf("snapshot/f", "data/f"))
	g.check()
}

func TestX1083AFileThatWasMovedOutOfAProjectCannotBeLinkedBackIntoIt(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.splitSnapshot()
	c.write("data/own", "")
	c.ok(c.linkOf("data/own", "data/second"))
	g.env.Now += int64(time.Minute)
	c.ok(c.removeOf("data/second", false))
	c.ok(c.renameOf("data/own", "snapshot/own"))
	g.env.Now += int64(time.Minute)
	c.refused(wire.CrossProject, c.linkOf("snapshot/own", "data/own"))
	c.refused(wire.CrossProject, c.linkOf("snapshot/own", "data/second"))
	g.check()
}
