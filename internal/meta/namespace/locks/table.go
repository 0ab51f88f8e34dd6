package locks

import (
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Table has the locks that one client has granted on a file, under its blanket. It goes by the primary's rules. The zero Table is empty.
type Table struct{ locks table }

// Set is like the function Set.
func (t *Table) Set(session uint64, l *wire.Lock) error {
	wanted, err := parse(session, l)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(t.locks, wanted.conflicts) {
		return wire.Locked
	}
	t.locks = t.locks.with(wanted)
	return nil
}

// Test is like the function Test.
func (t *Table) Test(session uint64, l *wire.Lock) (*wire.Lock, error) {
	return t.locks.test(session, l)
}

// Len returns the number of locks.
func (t *Table) Len() int { return len(t.locks) }

// Has reports whether an owner has any.
func (t *Table) Has(owner uint64) bool {
	return slices.ContainsFunc(t.locks, func(l lock) bool { return l.owner == owner })
}

// Locks returns them all.
func (t *Table) Locks() []*wire.Lock {
	all := make([]*wire.Lock, len(t.locks))
	for i, l := range t.locks {
		all[i] = l.shown()
		all[i].Owner = l.owner
	}
	return all
}
