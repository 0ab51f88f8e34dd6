package wire

import (
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestEveryInodeHasAShownNumberOfItsOwn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ino := rapid.Uint64Range(RootIno, math.MaxInt64).Draw(t, "ino")
		if shown := ShownIno(ino); InoOfShown(shown) != ino || shown > math.MaxInt64 || shown == 0 {
			t.Fatalf("%#x is shown as %#x, which is taken for %#x", ino, shown, InoOfShown(shown))
		}
	})
}

func TestShownNumbersNeverChange(t *testing.T) {
	for ino, want := range map[uint64]uint64{RootIno: 1, FirstIno(1) + 1: 0x1_9E3779BA, FirstIno(1<<22+5) + 7: 0x337CA2E1_85753345} {
		if got := ShownIno(ino); got != want {
			t.Errorf("%#x is shown as %#x, and was %#x", ino, got, want)
		}
	}
}

// A million numbers that were drawn at random would have over a hundred pairs alike in their low 32 bits.
func TestAMillionFilesStayApartWhenTheirNumbersAreNarrowed(t *testing.T) {
	const files = 1_000_000
	for _, first := range []uint64{1, 1<<22 + 9, 1<<31 - 500, 1<<40 + 12345} { // a new grid, a promoted one, and two restored
		for _, each := range []int{1, 30, 1000, files / 2} {
			var low, doubles []uint64
			for r := first; len(low) < files; r = NextRange(r) {
				for i := range uint64(each) {
					shown := ShownIno(FirstIno(r) + 1 + i)
					low, doubles = append(low, uint64(uint32(shown))), append(doubles, math.Float64bits(float64(shown)))
				}
			}
			if inLow, asDoubles := repeats(low), repeats(doubles); inLow+asDoubles > 0 {
				t.Errorf("from range %d, with %d files in each: %d collide in 32 bits, and %d as doubles", first, each, inLow, asDoubles)
			}
		}
	}
}

func repeats(numbers []uint64) int {
	slices.Sort(numbers)
	return len(numbers) - len(slices.Compact(numbers))
}
