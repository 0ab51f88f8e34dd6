package wire

import (
	"strings"
	"testing"
)

func TestDigestsAreComparedOnlyByAKindThatBothHave(t *testing.T) {
	sha := func(of string) string { return strings.Repeat(of, 32) }
	tree := func(of string) string { return "\x01" + sha(of) }
	for _, test := range []struct {
		a, b        string
		same, known bool
	}{
		{sha("a"), sha("a"), true, true}, {sha("a"), sha("b"), false, true},
		{tree("a"), tree("a"), true, true}, {tree("a"), tree("b"), false, true},
		{sha("a"), sha("a") + tree("c"), true, true}, {sha("a"), sha("b") + tree("a"), false, true},
		{tree("c"), sha("a") + tree("c"), true, true}, {tree("a"), sha("a") + tree("b"), false, true},
		{sha("a"), tree("a"), false, false}, {sha("a"), "", false, false}, {"", "", false, false}, {tree("a"), "\x02" + sha("a"), false, false},
	} {
		for _, pair := range [][2]string{{test.a, test.b}, {test.b, test.a}} {
			if same, known := SameDigest(pair[0], pair[1]); same != test.same || known != test.known {
				t.Errorf("%q: same is %v, and known %v", pair, same, known)
			}
		}
	}
}
