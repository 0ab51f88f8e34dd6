package nodes

import (
	"slices"
	"syscall"
	"testing"

	"github.com/twinfs/twinfs/internal/net/wire"
)

type owner struct{ flagged bool }

func (o *owner) Outgrown() bool { return o.flagged }

func newTable() *Table {
	return NewTable(&wire.Attr{Ino: wire.RootIno, Mode: syscall.S_IFDIR}, func() *Node { return &Node{Owner: &owner{}} })
}

func TestForgetFreesANodeWithItsLastReference(t *testing.T) {
	table := newTable()
	for range 3 {
		table.remember(7, &wire.Attr{Ino: 7}, nil)
	}
	if table.Forget(7, 2); table.Get(7) == nil {
		t.Fatal("a node went while the kernel still knew it")
	}
	if table.Forget(7, 1); table.shard(7).nodes != nil {
		t.Fatal("a forgotten node still takes memory")
	}
}

func TestOnlyNodesThatHaveLongGoneUnusedAreIdle(t *testing.T) {
	table := newTable()
	find := func(ino uint64) { table.remember(ino, &wire.Attr{Ino: ino}, nil) }
	idle := func() []uint64 { return slices.Sorted(slices.Values(slices.Concat(slices.Collect(table.Idle)...))) }
	for i := range uint64(keptNodes + 3) {
		find(100 + i)
	}
	find(101)
	if ids := idle(); !slices.Equal(ids, []uint64{wire.RootIno, 100, 102}) {
		t.Errorf("the idle nodes are %v, not the oldest that were not found again", ids)
	}
	if ids := idle(); len(ids) > 0 {
		t.Errorf("the kernel would be asked again at once about %v", ids)
	}
}
