package client_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/twinfs/twinfs/test/gridtest"
)

// Create keeps the old contents until Sync or Close, and drops what was written if its context ends first.
func TestF7AFileThatIsGivenUpKeepsItsOldContents(t *testing.T) {
	t.Parallel()
	g := gridtest.Start(t, "--mounts=0", "--stores=2", "--rtt=1ms")
	near, far := g.Client(gridtest.North), g.Client(gridtest.South)
	for _, writes := range []int64{30_000, 70_000} {
		t.Run(fmt.Sprint(writes, " writes"), func(plain *testing.T) {
			t, name := trial{plain, plain.Context(), near.Dir, far.Dir}, fmt.Sprint(writes)
			t.write(name, "the last good results")
			ctx, giveUp := context.WithCancel(t.ctx)
			defer giveUp()
			f, err := near.Create(ctx, name)
			t.must(err)
			for row := range writes { // the first column of a matrix
				t.must(errOf(f.WriteAt([]byte("12345678"), 64*row)))
			}
			giveUp()
			t.fails(f.Close(), context.Canceled)
			t.holds(name, "the last good results")
		})
	}
}
