package namespace

import (
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// showsAtDF checks the size of "d/f" by each way of asking for it.
func (g *returning) showsAtDF(want uint64) {
	g.Helper()
	equal(g, "the size by the path", g.ask(g.client, lookupOf("d/f")).Attr.GetSize(), want)
	equal(g, "the size by the name", g.ask(g.client, &wire.Lookup{Dir: g.ref("d"), Names: lookupOf("f").Names}).Attr.GetSize(), want)
	for _, entry := range g.ask(g.client, &wire.ReadDir{Dir: g.ref("d"), Attrs: true}).Entries {
		if string(entry.Name) == "f" {
			equal(g, "the size listed", entry.Attr.GetSize(), want)
		}
	}
}

func TestX1320AStaleReadUndoesNothingThatItsSiteConfirmedAlone(t *testing.T) {
	for name, alone := range map[string]func(*returning){
		"a rename": func(g *returning) { g.ok(g.renameOf("e/f", "d/f")) },
		"a directory's rename": func(g *returning) {
			g.ok(g.renameOf("d", "aside"))
			g.ok(g.renameOf("e", "d"))
		},
		"a chmod": func(g *returning) {
			g.env.Sites = wire.SiteSet(0)
			g.ok(g.renameOf("e/f", "d/f"))
			g.env.Sites = wire.SiteSet(1)
			g.ok(g.chmodOf("d/f", 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newReturning(t)
			g.leave()
			g.create("e", typeDir|0o755)
			g.put("e/f", 7)
			g.env.Sites = wire.SiteSet(1)
			alone(g)
			g.showsAtDF(7)
		})
	}
}

// The site misses "build/f", of 7 bytes, and its second name "e/f".
func TestX1321AStaleReadGoesByTheNameThatWasAskedFor(t *testing.T) {
	swap := func(g *returning) {
		g.ok(g.renameOf("d", "aside"))
		g.ok(g.renameOf("e", "d"))
	}
	for name, story := range map[string]struct {
		meanwhile func(*returning)
		want      uint64
	}{
		"swapped with the site away": {swap, 100},
		"swapped in sync": {func(g *returning) {
			g.rejoin()
			swap(g)
		}, 7},
		"and replaced in a second absence": {func(g *returning) {
			g.rejoin()
			swap(g)
			g.leave()
			g.put("new", 9)
			g.ok(g.renameOf("new", "d/f"))
		}, 9},
	} {
		t.Run(name, func(t *testing.T) {
			g := newReturning(t)
			g.leave()
			g.create("build", typeDir|0o755)
			g.create("e", typeDir|0o755)
			g.put("build/f", 7)
			g.ok(&wire.Link{File: g.ref("build/f"), Dir: g.ref("e"), Name: []byte("f")})
			story.meanwhile(g)
			g.showsAtDF(story.want)
		})
	}
}

func TestX1321AStaleReadDoesNotPutADirectoryBackAtItsOldDepth(t *testing.T) {
	g := newReturning(t)
	g.create("d/d", typeDir|0o755)
	g.put("d/d/f", 50)
	g.leave()
	g.create("d/d/d", typeDir|0o755)
	g.put("d/d/d/f", 7)
	g.rejoin()
	g.ok(g.renameOf("d", "aside"))
	g.ok(g.renameOf("aside/d", "d"))
	equal(t, "the size", g.ask(g.client, lookupOf("d/d/f")).Attr.GetSize(), 7)
}

func TestX1321AStaleReadDoesNotClimbToADirectorysOldParent(t *testing.T) {
	g := newReturning(t)
	g.create("d/sub", typeDir|0o755)
	g.create("e", typeDir|0o755)
	g.put("e/replaced", 50)
	g.leave()
	g.put("e/f", 7)
	g.put("new", 9)
	g.ok(g.renameOf("new", "e/replaced"))
	g.rejoin()
	g.ok(g.renameOf("d/sub", "e/sub"))
	for name, want := range map[string]uint64{"f": 7, "replaced": 50} {
		lookup := &wire.Lookup{Dir: g.ref("e/sub"), Names: [][]byte{[]byte(".."), []byte(name)}}
		equal(t, "the size of "+name, g.ask(g.client, lookup).Attr.GetSize(), want)
	}
}
