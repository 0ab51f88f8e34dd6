package human

import (
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestATimeIsReadAsPeopleWriteIt(t *testing.T) {
	const day = 24 * time.Hour
	for text, want := range map[string]time.Duration{
		"14d": 14 * day, "10min": 10 * time.Minute, "1 h 30 min": 90 * time.Minute, "1.5d": 36 * time.Hour, "2 weeks": 14 * day,
		"1d12h": 36 * time.Hour, "30\u00a0s": 30 * time.Second, "0": 0, ".5s": 500 * time.Millisecond,
	} {
		if got, err := ParseDuration(text); got != want || err != nil {
			t.Errorf("%q is %v, %v", text, got, err)
		}
	}
	for text, want := range map[string]string{
		"30": "30 has no unit", "1h30": "30 has no unit", "1,5h": "1 has no unit", "1M": `"M" is not a unit`, "3 months": `"months" is not a unit`,
		"-1s": "negative", "": "does not start with a number", "soon": `"soon" does not start`, "200000d": "292 years",
	} {
		if got, err := ParseDuration(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q is %v, %v", text, got, err)
		}
	}
}

func TestEveryTimeThatGoWritesIsReadBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := time.Duration(rapid.Int64Min(0).Draw(t, "nanoseconds"))
		if got, err := ParseDuration(want.String()); got != want || err != nil {
			t.Fatalf("%v is read as %v, %v", want, got, err)
		}
	})
}
