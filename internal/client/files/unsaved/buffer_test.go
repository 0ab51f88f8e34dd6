package unsaved

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/net/transport"
)

func TestABufferGivesBackItsBytesWhereverTheyLie(t *testing.T) {
	all, dir := make([]byte, 3<<20), t.TempDir()
	_, _ = rand.NewChaCha8([32]byte{}).Read(all) // it never fails
	rapid.Check(t, func(t *rapid.T) {
		pool := New(Options{Spool: spool.In(dir), Limits: Limits{Memory: rapid.Int64Range(1, 4<<20).Draw(t, "memory")}})
		buf, size, lent := pool.NewBuffer(0, nil), int64(0), map[int64]transport.Buffer{}
		lengths := rapid.OneOf(rapid.Int64Range(1, 2*sizes.Part), rapid.Just(sizes.Part))
		for _, n := range rapid.SliceOfN(lengths, 1, 6).Draw(t, "writes") {
			if at, err := buf.Append(all[size:][:n]); err != nil || at != size {
				t.Fatalf("an append at %d went to %d: %v", size, at, err)
			}
			size += n
			from := rapid.Int64Range(0, size-1).Draw(t, "from")
			got := make([]byte, rapid.Int64Range(1, size-from).Draw(t, "length"))
			if err := buf.Read(got, from); err != nil || !bytes.HasPrefix(all[from:], got) {
				t.Fatalf("%d bytes at %d are wrong: %v", len(got), from, err)
			}
			if b := (bufferSource{buf}).Lend(from, int64(len(got))); b != nil {
				lent[from] = b
			}
			if used := pool.Usage(); used.Memory > pool.Memory || used.Memory+used.Spooled < size {
				t.Fatalf("%d bytes count as %+v", size, used)
			}
		}
		if buf.Drop(); pool.Usage() != (Usage{}) {
			t.Fatalf("%+v is left", pool.Usage())
		}
		clear(transport.NewBuffer(int(sizes.Part)).ReadOnlyData()) // as whoever next uses the pool would
		for from, b := range lent {
			if b.Len() == 0 || !bytes.HasPrefix(all[from:], b.ReadOnlyData()) {
				t.Fatalf("what was lent from %d did not outlast the buffer", from)
			}
		}
	})
}

func TestLongBuffersLeaveHalfOfTheMemoryToOthers(t *testing.T) {
	pool := New(Options{Spool: spool.In(t.TempDir()), Limits: Limits{Memory: 4 * sizes.InMemory}})
	buf := pool.NewBuffer(0, nil)
	defer buf.Drop()
	for size := sizes.Part; size <= pool.Memory; size += sizes.Part {
		if _, err := buf.Append(make([]byte, sizes.Part)); err != nil {
			t.Fatal(err)
		}
		if spooled := pool.Usage().Spooled > 0; spooled != (size > pool.Memory/2) {
			t.Fatalf("at %d bytes: %+v", size, pool.Usage())
		}
	}
}
