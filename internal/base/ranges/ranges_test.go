package ranges

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// bits is the model: a set of the offsets below 64.
func bits(s ...Range) (set uint64) {
	for _, r := range s {
		for at := r.From; at < r.To; at++ {
			set |= 1 << at
		}
	}
	return set
}

func TestSetsAgreeWithBits(t *testing.T) {
	someRange := rapid.Custom(func(t *rapid.T) Range {
		return Of(rapid.Uint64Range(0, 50).Draw(t, "offset"), rapid.Uint64Range(0, 12).Draw(t, "length"))
	})
	rapid.Check(t, func(t *rapid.T) {
		given, r := rapid.SliceOf(someRange).Draw(t, "a"), someRange.Draw(t, "r")
		a, b := New(given...), New(rapid.SliceOf(someRange).Draw(t, "b")...)
		free := a.FreeStart(r)
		for what, holds := range map[string]bool{
			"New":       bits(a...) == bits(given...) && slices.Equal(FromBounds(a.Bounds()), a),
			"Union":     bits(a.Union(b)...) == bits(a...)|bits(b...),
			"Without":   bits(a.Without(b)...) == bits(a...)&^bits(b...) && slices.Equal(New(a.Without(b)...), a.Without(b)),
			"Overlaps":  a.Overlaps(b) == (bits(a...)&bits(b...) != 0),
			"Covers":    a.Covers(r) == (bits(r)&^bits(a...) == 0),
			"FreeStart": bits(free)&bits(a...) == 0 && (free == r || a.Covers(Of(free.To, 1))),
		} {
			if !holds {
				t.Errorf("%s is wrong", what)
			}
		}
	})
}
