package files

import "testing"

func TestX1452AFileThatWasOpenedInOneCutShowsALaterChangeInTheNext(t *testing.T) {
	g := startGrid(t)
	reader, _ := g.lostAndSaved(t, Flags{Read: true})
	changed := reader.Attr().CloneVT()
	changed.Mode ^= 0o044
	changed.Ctime++

	// No server is current, so nothing but the attributes can show that the base is old.
	for _, node := range g.Nodes {
		g.stop[node.Name]()
	}
	engine := reader.vnode.engine
	waitUntil(t, "the client to notice", func() bool { return !engine.router.Current() })
	if shown := engine.Overlay(changed); shown.Mode != changed.Mode {
		t.Errorf("the mode is %o, want %o", shown.Mode, changed.Mode)
	}
}
