package files

import (
	"slices"
	"testing"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Each copy is a blob of its own, and one save takes only so many. Written by hand, all these runs would share one.
func TestX4880APutOfManyRunsDoesNotRunOutOfBlobs(t *testing.T) {
	g, ctx := startGrid(t), t.Context()
	e, run, name := g.engine(t), noise(1, int(sizes.Copied)), g.newName()
	e.limits.buffers = 4
	source := g.create(t, e, run)
	defer source.Discard()
	put, err := e.Put(ctx, alice, &wire.Create{Dir: name.Dir, Name: name.Name, Mode: 0o644})
	check(t, err)
	defer put.Abort()
	const runs = 5
	byStores := 0
	for range runs {
		n, err := put.CopyFrom(ctx, source, 0, sizes.Copied)
		check(t, err)
		if n > 0 {
			byStores++
		}
		check(t, put.Write(ctx, run[n:]))
		check(t, put.Skip(1))
	}
	attr, err := put.Commit(ctx)
	check(t, err)
	h, err := e.Open(ctx, alice, attr.Ref(), Flags{Read: true})
	check(t, err)
	defer h.Discard()
	wantContents(t, h, slices.Repeat(append(run, 0), runs))
	if byStores == 0 {
		t.Error("the stores copied nothing")
	}
}
