package human

import (
	"math"
	"strings"
	"testing"
	"time"
)

func TestWording(t *testing.T) {
	for _, c := range []struct{ got, want string }{
		{Number(999), "999"},
		{Number(1234567), "1,234,567"},
		{Count(1, "file"), "1 file"},
		{Count(0, "file"), "0 files"},
		{Bytes(1023), "1023 B"},
		{Bytes(1536), "1.5 KiB"},
		{Bytes(1<<20 - 1), "1.0 MiB"},
		{Bytes(uint64(math.MaxUint64)), "16.0 EiB"},
		{Duration(9 * time.Millisecond), "9 ms"},
		{Duration(90 * time.Second), "90 s"},
		{Duration(125 * time.Minute), "2 h 5 min"},
		{Duration(80 * time.Hour), "3 days"},
		{List(nil), ""},
		{List(strings.Fields("a b c")), "a, b and c"},
		{List(strings.Fields("a b c d e f g")), "a, b, c, d and 3 more"},
	} {
		if c.got != c.want {
			t.Errorf("got %q, want %q", c.got, c.want)
		}
	}
}

func TestOnlyNamesThatCouldMisleadAreQuoted(t *testing.T) {
	for name, want := range map[string]string{
		"a b": "a b", "größe\u00a0": "größe\u00a0", "a\nb": `"a\nb"`, "\x1b[2J": `"\x1b[2J"`, "\xff": `"\xff"`, "a\u202eb": `"a\u202eb"`,
	} {
		if got := Printable(name); got != want {
			t.Errorf("%q is shown as %s", name, got)
		}
	}
}
