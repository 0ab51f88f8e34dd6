package namespace

import (
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// targetsOf makes a change that names some symbolic links as followed.
func (c *client) targetsOf(op any, followed ...uint64) []Target {
	c.Helper()
	req, table := c.request(op), new(targetTable)
	req.Followed, c.callbacks = followed, table
	defer func() { c.callbacks = nil }()
	_, err := c.send(req)
	c.must(err)
	return table.targets
}

func (c *client) makeLink(p, target string) uint64 {
	link := c.createOf(p, typeSymlink|0o777)
	link.Target = []byte(target)
	return c.ok(link).Attr.Ino
}

// overtakes reports whether a late change would first ask whether its client lives, because of another.
func overtakes(other, late []Target) bool {
	return slices.ContainsFunc(late, func(l Target) bool {
		return !l.Passed && slices.ContainsFunc(other, func(o Target) bool { return o.Ino == l.Ino && o.Name == l.Name })
	})
}

func wantOvertaken(t *testing.T, late, other []Target) {
	t.Helper()
	if !overtakes(other, late) {
		t.Error("the late change would be made without asking whether its client lives")
	}
}

func TestX979AChangeOfASymbolicLinkAndASaveThroughItShareATarget(t *testing.T) {
	for _, named := range []bool{true, false} {
		c := newGrid(t).root
		c.create("d", typeDir|0o755)
		c.write("d/f", "first")
		c.makeLink("new", "e")
		link := c.makeLink("current", "d")
		if !named {
			link = 0 // one of too many
		}
		saved := c.targetsOf(c.appendOf(c.ref("d/f"), nil, "later"), link)
		wantOvertaken(t, c.targetsOf(c.renameOf("new", "current")), saved)
	}
}

func TestX979AMoveAndAChangeFarBelowItShareATarget(t *testing.T) {
	c := newGrid(t).root
	dir := c.create("top", typeDir|0o755).Attr.Ref()
	var deepest []Target
	for range maxPassed + 2 {
		create := &wire.Create{Dir: dir, Name: []byte("d"), Mode: typeDir | 0o755}
		deepest = c.targetsOf(create)
		dir = c.ok(&wire.Lookup{Dir: dir, Names: [][]byte{create.Name}}).Attr.Ref()
	}
	wantOvertaken(t, c.targetsOf(c.renameOf("top", "old")), deepest)
}

func TestX979AdministratorsChangesShareATarget(t *testing.T) {
	c := newGrid(t).root
	c.ok(&wire.AccountChange{Op: &wire.AccountChange_AddGroup_{AddGroup: &wire.AccountChange_AddGroup{Name: "staff"}}})
	c.ok(&wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "zoe"}}})
	member := func(remove bool) []Target {
		op := &wire.AccountChange_Membership{User: "zoe", Group: "staff", Remove: remove}
		return c.targetsOf(&wire.AccountChange{Op: &wire.AccountChange_Membership_{Membership: op}})
	}
	limit := func(files int64) []Target { return c.targetsOf(&wire.QuotaChange{Id: 7, MaxFiles: &files}) }
	wantOvertaken(t, member(false), member(true))
	wantOvertaken(t, limit(1), limit(2))
}

func TestX1060AMoveAndASaveWhosePathLeftItByDotDotShareATarget(t *testing.T) {
	c := newGrid(t).root
	c.create("d", typeDir|0o755)
	c.write("f", "first")
	saved := c.targetsOf(c.appendOf(c.ref("f"), nil, "later"), c.ref("d").Ino) // as its client sends it, for d/../f
	wantOvertaken(t, c.targetsOf(c.renameOf("d", "old")), saved)
}

func TestX1141AMoveOfAWorkingDirectoryAndASaveAboveItShareATarget(t *testing.T) {
	c := newGrid(t).root
	c.create("d", typeDir|0o755)
	c.create("old", typeDir|0o755)
	c.write("f", "first")
	saved := c.targetsOf(c.appendOf(c.ref("f"), nil, "later")) // as its client sends it, for ../f in d
	wantOvertaken(t, c.targetsOf(c.renameOf("d", "old/d")), saved)
}

// The move never returned, so it may come after the save. It then moves the directory, and nothing else.
func TestX1260ALateMoveOfAWorkingDirectoryMayFollowASaveTwoLevelsUp(t *testing.T) {
	c := newGrid(t).root
	for _, dir := range []string{"a", "a/d", "old", "old/a"} {
		c.create(dir, typeDir|0o755)
	}
	c.write("f", "first")
	c.ok(c.appendOf(c.ref("f"), nil, "later")) // as its client sends it, for ../../f in a/d
	file, dir := c.stat("f"), c.stat("a/d")
	c.create("unrelated", typeDir|0o755)
	if overtakes(c.targetsOf(c.createOf("unrelated/f", 0o644)), c.targetsOf(c.renameOf("a/d", "old/a/d"))) {
		t.Error("a move holds off changes all over the grid")
	}
	if !c.stat("f").EqualVT(file) || file.Size != uint64(len("firstlater")) || c.stat("old/a/d").Ino != dir.Ino {
		t.Errorf("after the save and then the move, the file is %v", c.stat("f"))
	}
}

func TestX1141AMoveOutOfAStickyDirectoryHoldsNobodyElseOff(t *testing.T) {
	c := newGrid(t).root.as(1000, 1000)
	c.create("d", typeDir|0o755)
	c.create("old", typeDir|0o755)
	if slices.Contains(c.targetsOf(c.renameOf("d", "old/d")), Target{Ino: wire.RootIno, Name: wholeTree}) {
		t.Error("any user could hold off every change in the grid")
	}
}
