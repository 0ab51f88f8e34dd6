package files

import (
	"math/rand/v2"
	"testing"

	"github.com/twinfs/twinfs/internal/base/ranges"
)

func TestAPatternForeseesItsWritersRanges(t *testing.T) {
	const writes = 2000
	for name, test := range map[string]struct {
		offset         func(i uint64) uint64
		asks, mayWaste uint64 // at most; the latter in writes, among those that the writer has passed. Only a first plane is overshot
	}{
		"sequential":        {func(i uint64) uint64 { return 5000 + i*100 }, 6, 0},
		"strided":           {func(i uint64) uint64 { return 100 + i*400 }, 8, 0},
		"strided backwards": {func(i uint64) uint64 { return (writes - i) * 400 }, 8, 0},
		"blocks of four":    {func(i uint64) uint64 { return i/4*1600 + i%4*100 }, 10, 12},
		"planes of 20 rows": {func(i uint64) uint64 { return i/20*8000 + i%20*200 }, 10, 8 * 20},
		"planes of 5 rows":  {func(i uint64) uint64 { return i/5*3000 + i%5*300 }, 10, 8 * 5},
		"random":            {func(uint64) uint64 { return rand.Uint64N(1<<40) * 100 }, writes, 0},
	} {
		var p pattern
		var leased, written ranges.Set
		var asks, wasted uint64
		for i := range uint64(writes) {
			w := ranges.Of(test.offset(i), 100)
			if p = p.after(w); !leased.Covers(w) {
				asks, leased = asks+1, leased.Union(append(p.ahead(1), w))
			}
			written = written.Union(ranges.Set{w})
		}
		for _, r := range leased.Without(written).Without(ranges.New(ranges.Of(0, written[0].From), ranges.Of(written.Limit(), ranges.End))) {
			wasted += (r.To - r.From) / 100
		}
		if asks > test.asks || wasted > test.mayWaste {
			t.Errorf("%s: it asked %d times, and for %d writes that were another's", name, asks, wasted)
		}
	}
}
