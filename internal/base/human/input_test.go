package human

import (
	"testing"
	"time"
)

func TestB7APOSIXRuleIsFollowed(t *testing.T) {
	for rule, want := range map[string]string{"JST-9": "03:00 03:00", "EST5": "17:00 17:00", "CET-1CEST,M3.5.0,M10.5.0/3": "11:00 10:00"} {
		noon := func(month time.Month) string {
			return time.Date(2027, month, 5, 12, 0, 0, 0, Zone(rule)).UTC().Format("15:04")
		}
		if got := noon(time.January) + " " + noon(time.July); got != want {
			t.Errorf("by %s, noon in winter and in summer is %s UTC, want %s", rule, got, want)
		}
	}
}
