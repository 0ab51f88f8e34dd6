package namespace

import (
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// willingTable gives every hold, and notes what it is told.
type willingTable struct {
	Callbacks
	touched []wire.Subject
	vacated bool
}

func (w *willingTable) Admit(touched []wire.Subject) error { w.touched = touched; return nil }
func (w *willingTable) AdmitTargets([]Target) bool         { return true }
func (w *willingTable) MayHold(uint64) bool                { return true }
func (w *willingTable) Bind(uint64)                        {}
func (w *willingTable) Vacate(uint64)                      { w.vacated = true }
func (w *willingTable) Recall(RecalledLease)               {}

func newHoldingGrid(t *testing.T) (*grid, *willingTable) {
	g, table := newGrid(t), new(willingTable)
	g.callbacks = table
	return g, table
}

func (c *client) createAndHold(p string) (held bool) {
	create := c.createOf(p, typeFile|0o644)
	create.Hold = true
	return c.ok(create).Dependencies != nil
}

// One of a client's calls may be ending another's hold just as a second gets it for that client.
func TestAHoldIsRecalledUnlessItsHolderVacates(t *testing.T) {
	for _, vacate := range []bool{true, false} {
		g, table := newHoldingGrid(t)
		ada := g.connect(auth.RoleAdmin, "ada")
		equal(t, "held", ada.createAndHold("/file"), true)
		ada.ok(&wire.EndHold{Dir: &wire.Ref{Ino: wire.RootIno}, Vacate: vacate})
		equal(t, "vacated", table.vacated, vacate)
		equal(t, "recalled", slices.Contains(table.touched, wire.HoldSubject(wire.RootIno)), !vacate)
	}
}

// The holder would take the name for free, and lose the file that it made under it.
func TestADirectoryWithAReservedNameIsNotHeld(t *testing.T) {
	g, _ := newHoldingGrid(t)
	ada, bob := g.connect(auth.RoleAdmin, "ada"), g.connect(auth.RoleAdmin, "bob")
	bob.ok(&wire.Reserve{Dir: &wire.Ref{Ino: wire.RootIno}, Name: []byte("kept")})
	equal(t, "held", ada.createAndHold("/file"), false)
}

// The holder may have changed such a file's attributes.
func TestAHoldCoversANewFileUntilItIsSaved(t *testing.T) {
	g, _ := newHoldingGrid(t)
	ada, bob := g.connect(auth.RoleAdmin, "ada"), g.connect(auth.RoleAdmin, "bob")
	equal(t, "held", ada.createAndHold("/empty"), true)
	lease := func(p string) *wire.Reply {
		create := ada.createOf(p, typeFile|0o644)
		create.RangeLease = 7
		return ada.ok(create)
	}
	saved, unsaved := lease("/saved"), lease("/unsaved")
	ada.ok(ada.appendOf(saved.Attr.Ref(), saved.Grant, "text"))
	bob.stat("/empty")
	bob.stat("/saved")
	ada.stat("/unsaved")
	refusal, err := bob.do(lookupOf("/unsaved"))
	failsWith(t, err, wire.Held)
	bob.refused(wire.Held, &wire.GetAttr{File: refusal.Attr.Ref()})

	// The holder does not answer, and what it had put off comes after another's change.
	bob.ok(&wire.EndHold{Dir: refusal.Attr.Ref()})
	bob.ok(bob.chmodOf("/unsaved", 0o600))
	late := &wire.Save{File: unsaved.Attr.Ref(), Change: &wire.AttrChange{Mode: new(uint32(0o666))}, IfCtime: &unsaved.Attr.Ctime}
	ada.refused(wire.Overwritten, late)
}

type targetTable struct {
	willingTable
	targets []Target
}

func (w *targetTable) AdmitTargets(targets []Target) bool { w.targets = targets; return true }

func TestX975AMoveOfADirectoryAndASaveBelowItShareATarget(t *testing.T) {
	g := newGrid(t)
	c, table := g.root, new(targetTable)
	dir := c.create("d", typeDir|0o755).Attr.Ino
	c.create("d/e", typeDir|0o755)
	c.write("first name", "first")
	c.ok(c.linkOf("first name", "d/e/f"))
	g.callbacks = table
	c.ok(c.appendOf(c.ref("d/e/f"), nil, "later"))
	equal(t, "whether the save passes it", slices.Contains(table.targets, Target{dir, wholeTree, true}), true)
	c.ok(c.renameOf("d", "old"))
	equal(t, "whether the move has it", slices.Contains(table.targets, Target{Ino: dir, Name: wholeTree}), true)
}

func TestX1090AChangeOfModeByASecondNamePassesItsDirectory(t *testing.T) {
	g := newGrid(t)
	c, table := g.root, new(targetTable)
	dir := c.create("d", typeDir|0o755).Attr.Ino
	c.write("first name", "first")
	c.ok(c.linkOf("first name", "d/f"))
	g.callbacks = table
	c.ok(c.chmodOf("d/f", 0o600))
	equal(t, "whether it does", slices.Contains(table.targets, Target{dir, wholeTree, true}), true)
}
