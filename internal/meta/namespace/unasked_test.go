package namespace

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

func TestASaveKeepsShownTimesOnlyIfTheyAreRecentAndRise(t *testing.T) {
	const now = 0 // stands for the primary's clock
	for name, row := range map[string]struct{ changed, shown, mtime, ctime time.Duration }{
		"recent":             {-time.Minute, -time.Second, -time.Second, -time.Second},
		"a little ahead":     {-time.Minute, time.Second, time.Second, time.Second},
		"long past":          {-time.Minute, -6 * time.Second, now, now},
		"far ahead":          {-time.Minute, 6 * time.Second, now, now},
		"before a change":    {-time.Second, -2 * time.Second, now, now},
		"the same as a save": {-time.Second, -time.Second, now, now},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGrid(t)
			c := g.root
			file := c.create("f", 0o644).Attr
			at := file.Ctime - int64(row.changed)
			g.env.Now = at
			save := c.appendOf(file.Ref(), nil, "text")
			save.ShownMtime, save.ShownCtime = at+int64(row.shown), at+int64(row.shown)
			saved := c.ok(save).Attr
			equal(t, "mtime", time.Duration(saved.Mtime-at).Round(time.Second), row.mtime)
			equal(t, "ctime", time.Duration(saved.Ctime-at).Round(time.Second), row.ctime)
		})
	}
}

func TestANewFileKeepsTheTimeThatWasShownForIt(t *testing.T) {
	g := newGrid(t)
	create := g.root.createOf("f", 0o644)
	create.ShownTime = g.env.Now - int64(time.Second)
	made := g.root.ok(create).Attr
	equal(t, "times", [3]int64{made.Atime, made.Mtime, made.Ctime}, [3]int64{create.ShownTime, create.ShownTime, create.ShownTime})
}

func TestASaveInTheBackgroundOnlyExtends(t *testing.T) {
	c := newGrid(t).root
	c.write("f", "one")
	over, beyond := c.writeOf(c.ref("f"), nil, 2, "xx"), c.writeOf(c.ref("f"), nil, 3, "two")
	over.Background, beyond.Background = true, true
	c.refused(wire.Changed, over)
	equal(t, "size", c.ok(beyond).Attr.Size, 6)
}

func TestUnfinishedContentsBecomeAVersionOnlyIfTheyAreOverwritten(t *testing.T) {
	g := newGrid(t)
	c := g.root
	g.project("p", 0, 0)
	g.keepVersions("p", time.Hour)
	c.write("p/f", "old")
	for i, text := range []string{"1", "2", "3"} {
		g.env.Now += int64(time.Minute)
		save := c.appendOf(c.ref("p/f"), nil, text)
		save.Continues = i > 0
		c.ok(save)
	}
	equal(t, "versions", c.versionsOf("p/f"), "old")

	g.env.Now += int64(time.Minute)
	over := c.writeOf(c.ref("p/f"), nil, 0, "new")
	over.Continues = true
	c.ok(over)
	equal(t, "versions", c.versionsOf("p/f"), "old old123")
}
