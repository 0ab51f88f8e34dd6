package catalog

import (
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

func TestAnOrphanIsYoungForThirtyDaysWhateverTheClockDoes(t *testing.T) {
	const day, keep = 24 * time.Hour, 30 * 24 * time.Hour
	for name, c := range map[string]struct{ leap, least, most time.Duration }{
		"a true clock":      {0, keep, keep + 2*day},
		"it leaps a year":   {365 * day, keep - longestStep, keep + 2*day},
		"it goes back, too": {-365 * day, keep, keep + 3*day},
	} {
		var keys kv.Memory
		must := func(do func(kv.Txn) error) {
			if err := keys.Update(do); err != nil {
				t.Fatal(err)
			}
		}
		find := func() (d Dead) {
			must(func(tx kv.Txn) error { k := writing(tx); d.Place = k.nextPlace(); return k.close() })
			return d
		}
		orphan, clock := find(), time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
		var age time.Duration
		for ; age < 2*keep; age, clock = age+time.Hour, clock.Add(time.Hour) {
			if age == 10*day {
				clock = clock.Add(c.leap)
			}
			latest := find()
			must(func(tx kv.Txn) error { return AgeOrphans(tx, Env{Now: clock.UnixNano()}, keep) })
			calendar, err := ReadCalendar(&keys)
			if err != nil || !calendar.Young(0, latest) || len(calendar.entries) > calendarSteps+1 {
				t.Fatalf("%s: after %v the calendar is %+v: %v", name, age, calendar, err)
			}
			if !calendar.Young(0, orphan) {
				break
			}
		}
		if age < c.least || age > c.most {
			t.Errorf("%s: it was young for %v", name, age)
		}
	}
}
