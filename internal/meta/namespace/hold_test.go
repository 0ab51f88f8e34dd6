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

func (w *willingTable) Admit(touched []wire.Subject) bool { w.touched = touched; return true }
func (w *willingTable) MayHold(uint64) bool               { return true }
func (w *willingTable) Vacate(uint64)                     { w.vacated = true }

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
