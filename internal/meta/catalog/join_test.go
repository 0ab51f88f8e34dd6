package catalog

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func (w *world) join(ranges ...*wire.Join_Range) error {
	return w.keys.Update(func(tx kv.Txn) error { return Join(tx, w.env, ino, w.contents(ino), ranges) })
}

func TestAJoinRearrangesAFileAndFreesTheRest(t *testing.T) {
	for _, parts := range []int{0, 1, 3, 1500} {
		w, random := newWorld(t), rand.New(rand.NewPCG(1, 2))
		for i := range parts {
			w.write(fmt.Sprintf("%07d|", i), 1, 4)
		}
		old := w.read(ino)
		var ranges []*wire.Join_Range
		var want []byte
		for _, i := range random.Perm(parts)[:(2*parts+2)/3] {
			ranges = append(ranges, &wire.Join_Range{Offset: 8 * uint64(i), Length: uint64(7 + i%2)})
			want = append(want, old[8*i:][:7+i%2]...)
		}
		w.must(w.join(ranges...))
		w.release()
		if got := w.read(ino); !bytes.Equal(got, want) {
			t.Fatalf("%d parts: the file is %.80q, want %.80q", parts, got, want)
		}
		if f, _ := reading(w.keys).open(ino); int(f.blobs) != len(ranges) {
			t.Errorf("%d parts: %d blobs are left for %d ranges", parts, f.blobs, len(ranges))
		}
		w.must(Check(w.keys))
	}
}

func TestAJoinRefusesRangesThatOverlapOrOverrun(t *testing.T) {
	w := newWorld(t)
	w.write("0123456789", 1, 4)
	w.wantError(w.join(&wire.Join_Range{Offset: 4, Length: 2}, &wire.Join_Range{Length: 5}), wire.Invalid)
	w.wantError(w.join(&wire.Join_Range{Offset: 4, Length: 7}), wire.Invalid)
	w.wantError(w.join(&wire.Join_Range{Offset: 4, Length: 1<<64 - 1}), wire.Invalid)
	if got := string(w.read(ino)); got != "0123456789" {
		t.Errorf("the file is %q", got)
	}
}

func BenchmarkJoinOfTenThousandParts(b *testing.B) {
	w := newWorld(b)
	var ranges []*wire.Join_Range
	for i := range uint64(10_000) {
		w.write("part and trailer", 1, 4)
		ranges = append(ranges, &wire.Join_Range{Offset: 16 * (9_999 - i), Length: 4})
	}
	for b.Loop() {
		draft, contents := kv.NewDraft(w.keys), *w.contents(ino)
		w.must(Join(draft, w.env, ino, &contents, ranges))
		b.ReportMetric(float64(draft.Size()), "bytes-written")
	}
}
