package storelist

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const room = 1 << 40

// A grid is one table of stores, and two servers that answer from it.
type grid struct {
	t       *testing.T
	table   kv.Txn
	servers [2]Editions
	asked   int // which of them answers
	now     time.Duration
	sent    int // stores in the last reply
}

func newGrid(t *testing.T, stores int) *grid {
	g := &grid{t: t, table: kv.NewDraft(new(kv.Memory))}
	for i := range stores {
		g.register(fmt.Sprint("store", i))
	}
	return g
}

func (g *grid) register(name string) {
	g.must(catalog.Register(g.table, name, 0, &wire.RegisterStore{Boot: 1, Capacity: room, Free: room}))
}

func (g *grid) must(_ *catalog.Store, err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

func (g *grid) Do(_ context.Context, req *wire.Request) (*wire.Reply, error) {
	reply := new(wire.Reply)
	err := g.servers[g.asked].Answer(g.table, g.now, req.GetListStores().Have, reply)
	g.sent = len(reply.Stores)
	return reply, err
}

// refresh checks that a copy comes to equal the table, and what it took.
func (g *grid) refresh(c *Copy, wantSent int) {
	g.t.Helper()
	got, err := c.Refresh(g.t.Context(), g)
	want, _ := catalog.Stores(g.table)
	if err != nil || !slices.EqualFunc(got, want, (*wire.StoreInfo).EqualVT) {
		g.t.Errorf("the copy has %d stores, and differs from the table's %d: %v", len(got), len(want), err)
	}
	if g.sent != wantSent {
		g.t.Errorf("%d stores were sent, want %d", g.sent, wantSent)
	}
}

func TestOnlyWhatHasChangedIsSent(t *testing.T) {
	g, c := newGrid(t, 1000), new(Copy)
	g.refresh(c, 1000)
	g.refresh(c, 0)
	g.must(catalog.MarkDown(g.table, 7))
	g.now += time.Second
	g.refresh(c, 1)
}

func TestANewStoreIsListedAtOnce(t *testing.T) {
	g, c := newGrid(t, 100), new(Copy)
	g.refresh(c, 100)
	g.register("new")
	g.refresh(c, 1)
}

func TestARemovedStoreLeavesTheCopyAndCanComeBack(t *testing.T) {
	g, c := newGrid(t, 100), new(Copy)
	g.refresh(c, 100)
	g.must(catalog.Remove(g.table, 50))
	g.now += time.Second
	g.refresh(c, 99)
	g.must(catalog.Reinstate(g.table, 50))
	g.now += time.Second
	g.refresh(c, 1)
}

func TestAClientMayChangeServers(t *testing.T) {
	g, c, other := newGrid(t, 100), new(Copy), new(Copy)
	g.refresh(c, 100)
	g.asked = 1
	g.refresh(c, 0)

	// Server 0 never sees the store down, so it must not say that nothing has changed.
	g.must(catalog.MarkDown(g.table, 7))
	g.now += time.Second
	g.refresh(c, 1)
	g.must(catalog.Heard(g.table, 7, 1, catalog.Room{Capacity: room, Free: room}))
	g.asked = 0
	g.refresh(other, 100)
	g.refresh(c, 100)
}

func TestSmallChangesOfSpaceAreNewsOnlyInAShortList(t *testing.T) {
	for stores, want := range map[int]int{shortList: shortList, shortList + 1: 0} {
		g, c := newGrid(t, stores), new(Copy)
		g.refresh(c, stores)
		g.must(catalog.Heard(g.table, 7, 1, catalog.Room{Capacity: room, Free: room + 1<<20}))
		g.now += time.Second
		if _, err := c.Refresh(t.Context(), g); err != nil || g.sent != want {
			t.Errorf("of %d stores, %d were sent: %v", stores, g.sent, err)
		}
	}
}
