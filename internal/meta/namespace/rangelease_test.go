package namespace

import (
	"fmt"
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/meta/namespace/writers"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// With no table of leases, every holder counts as silent, and a lease in the way lapses at once.

func (c *client) createLeased(p string, id uint64) *wire.Ref {
	c.Helper()
	create := c.createOf(p, 0o666)
	create.RangeLease = id
	return c.ok(create).Attr.Ref()
}

func (c *client) writeOf(file *wire.Ref, lease *wire.RangeLease, at uint64, text string) *wire.Save {
	save := c.appendOf(file, nil, text)
	save.Edits[0].Kind, save.Edits[0].Offset, save.Lease = wire.Edit_WRITE, at, lease
	return save
}

func (c *client) takes(file *wire.Ref, lease *wire.RangeLease, at, length uint64) string {
	c.Helper()
	return fmt.Sprint(c.ok(&wire.TakeRanges{File: file, Lease: lease, Offset: at, Length: length}).Leased.GetBounds())
}

func TestARangeLeaseLeavesNothingBehind(t *testing.T) {
	g := newGrid(t)
	c := g.root
	c.ok(c.writeOf(c.createLeased("saved", 1), &wire.RangeLease{Id: 1, Last: true}, 0, "text"))
	c.ok(&wire.EndRangeLeases{Leases: []*wire.RangeLeaseName{{Ino: c.createLeased("empty", 2).Ino, Id: 2}}})
	equal(t, "keys", g.count(writers.Table), 0)

	g.connect(auth.RoleAdmin, "admin").takes(c.createLeased("removed", 3), &wire.RangeLease{Id: 4, First: true}, 5, 5)
	c.ok(c.removeOf("removed", false))
	g.reclaimAll()
	equal(t, "keys of a file that is gone", g.count(writers.Table), 0)
}

func TestRangesAheadAreGrantedOnlyWhereFree(t *testing.T) {
	g := newGrid(t)
	a, b := g.root, g.connect(auth.RoleAdmin, "admin")
	file := a.create("f", 0o666).Attr.Ref()
	equal(t, "the first", a.takes(file, &wire.RangeLease{Id: 1, First: true, Ahead: []uint64{50, 60}}, 20, 10), "[20 30 50 60]")
	ahead := []uint64{10, 40, 55, 58, 70, 80}
	equal(t, "the second", b.takes(file, &wire.RangeLease{Id: 2, First: true, Whole: true, Ahead: ahead}, 0, 10), "[0 20 70 80]")
	a.refused(wire.Overwritten, a.writeOf(file, &wire.RangeLease{Id: 1}, 29, "xx"))
	a.ok(a.writeOf(file, &wire.RangeLease{Id: 1, Last: true}, 28, "xx"))
	equal(t, "alone", b.takes(file, &wire.RangeLease{Id: 2, Whole: true}, 25, 1), fmt.Sprint([]uint64{0, ranges.End}))
}

func TestALapsedLeaseSavesOnlyWhatNobodyHasChanged(t *testing.T) {
	g := newGrid(t)
	a, b := g.root, g.connect(auth.RoleAdmin, "admin")
	file, lapsed := a.createLeased("f", 1), &wire.RangeLease{Id: 1}
	b.takes(file, &wire.RangeLease{Id: 2, First: true}, 0, 100)
	equal(t, "what it can grow to", a.takes(file, lapsed, 200, 1), "[]")
	b.ok(b.writeOf(file, &wire.RangeLease{Id: 2}, 4, "BB"))
	a.refused(wire.Overwritten, a.writeOf(file, lapsed, 3, "aa"))
	a.ok(a.writeOf(file, lapsed, 2, "aa"))

	b.ok(&wire.Save{File: file, Edits: []*wire.Edit{{Kind: wire.Edit_TRUNCATE, Offset: 1}}})
	a.refused(wire.Overwritten, a.writeOf(file, lapsed, 2, "aa"))
	appended := a.appendOf(file, nil, "aa")
	appended.Lease = lapsed
	a.refused(wire.Overwritten, appended)
	a.ok(a.writeOf(file, lapsed, 0, "a"))
}

func TestOnlyAWriterMayTakeRanges(t *testing.T) {
	g := newGrid(t)
	file := g.root.create("f", 0o644).Attr.Ref()
	g.root.as(1000, 1000).refused(wire.AccessDenied, &wire.TakeRanges{File: file, Lease: &wire.RangeLease{Id: 1, First: true}, Length: 1})
}

func TestALateSaveLeavesALaterTime(t *testing.T) {
	const when = int64(1e18)
	change := &wire.AttrChange{Mtime: new(when)}
	for name, sets := range map[string]func(*client, *wire.Ref){
		"alone":       func(c *client, file *wire.Ref) { c.ok(&wire.SetAttr{File: file, Change: change}) },
		"with a save": func(c *client, file *wire.Ref) { c.ok(&wire.Save{File: file, Change: change}) },
		"after the lease has lapsed": func(c *client, file *wire.Ref) {
			c.ok(c.writeOf(file, nil, 9, "B"))
			c.ok(&wire.SetAttr{File: file, Change: change})
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGrid(t)
			a, b := g.root, g.connect(auth.RoleAdmin, "admin")
			file := a.createLeased("f", 1)
			sets(b, file)
			equal(t, "the time in the reply", a.ok(a.writeOf(file, &wire.RangeLease{Id: 1}, 0, "aa")).Attr.Mtime, when)
			equal(t, "the time", b.stat("f").Mtime, when)

			a.takes(file, &wire.RangeLease{Id: 2, First: true}, 0, 2)
			equal(t, "the time of a later write", a.ok(a.writeOf(file, &wire.RangeLease{Id: 2}, 0, "aa")).Attr.Mtime, g.env.Now)
		})
	}
}

func TestX30AMappingLeaseYieldsAndRegainsRanges(t *testing.T) {
	g := newGrid(t)
	a, b := g.root, g.connect(auth.RoleAdmin, "admin")
	file, mapping := a.create("f", 0o666).Attr.Ref(), &wire.RangeLease{Id: 1, Maps: true}
	yield := &wire.EndRangeLeases{Leases: []*wire.RangeLeaseName{{Ino: file.Ino, Id: 1, Recall: 1, Part: []uint64{10, ranges.End}}}}
	a.takes(file, &wire.RangeLease{Id: 1, Maps: true, First: true}, 0, 0)
	a.ok(yield)
	equal(t, "the writer's", b.takes(file, &wire.RangeLease{Id: 2, First: true, Ahead: []uint64{0, 5}}, 10, 10), "[10 20]")
	equal(t, "what is left", a.takes(file, mapping, 0, 0), "[0 10]")
	a.refused(wire.Overwritten, a.writeOf(file, mapping, 9, "aa"))
	a.ok(a.writeOf(file, mapping, 8, "aa"))

	equal(t, "regained", a.takes(file, &wire.RangeLease{Id: 1, Maps: true, Ahead: []uint64{10, 30}}, 0, 0), "[0 30]")
	equal(t, "the writer's, which was in the way", b.takes(file, &wire.RangeLease{Id: 2}, 40, 1), "[]")
	b.takes(file, &wire.RangeLease{Id: 3, First: true}, 0, 1)
	a.refused(wire.Overwritten, yield) // it has lapsed
}
