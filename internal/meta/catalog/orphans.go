package catalog

import (
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
)

// An orphan that was made before the primary took office, and that is of no live blob, is most likely an upload that
// was never saved. But it may be all that is left of a file whose record was on no disk that survived. So it is kept
// for a long time. Dead copies have places in order of discovery, and a calendar says how long ago each place was given out.

const (
	// calendarSteps is how many entries a calendar makes in the time for which orphans are kept.
	calendarSteps = 30
	// longestStep bounds what a clock that leaps ahead can take from that time.
	longestStep = 48 * time.Hour
)

var calendarKey = kv.OrphanCalendar.Key()

// A Calendar tells the ages of the places in the deletion queues. It moves only when AgeOrphans is called.
type Calendar struct {
	old     [2]uint64 // at each site, orphans up to this place have been kept long enough
	turned  uint64    // the time of day when it last moved
	entries []calendarEntry
}

// A calendarEntry says that every place up to one has had at least the given age.
type calendarEntry struct{ place, age uint64 }

func (k *txnContext) calendar() (c Calendar) {
	k.load(calendarKey, func(d *decoder) {
		d.uints(&c.old[0], &c.old[1], &c.turned)
		for range d.count() {
			c.entries = append(c.entries, calendarEntry{d.Uint(), d.Uint()})
		}
	})
	return c
}

func (c *Calendar) encode() []byte {
	v := appendUints(newValue(64), c.old[0], c.old[1], c.turned, uint64(len(c.entries)))
	for _, e := range c.entries {
		v = appendUints(v, e.place, e.age)
	}
	return v
}

// ReadCalendar returns the calendar as it stands.
func ReadCalendar(r kv.Reader) (Calendar, error) {
	k := reading(r)
	return k.calendar(), k.close()
}

// Young reports whether a dead copy at a site has yet to be kept for as long as an orphan must.
func (c *Calendar) Young(site int, d Dead) bool { return d.Place > c.old[site] }

// Due reports whether AgeOrphans would move the calendar. It does after the clock has been put back, too.
func (c *Calendar) Due(now int64, keep time.Duration) bool {
	return time.Duration(now-int64(c.turned)).Abs() >= min(keep/calendarSteps, longestStep/2)
}

// AgeOrphans moves the calendar on, if it is due. Keep is the time for which orphans are kept.
func AgeOrphans(tx kv.Txn, env Env, keep time.Duration) error {
	k := writing(tx)
	c := k.calendar()
	if !c.Due(env.Now, keep) {
		return k.close()
	}
	step := min(max(env.Now-int64(c.turned), 0), int64(longestStep))
	var young []calendarEntry
	for _, e := range c.entries {
		if e.age += uint64(step); e.age < uint64(keep) {
			young = append(young, e)
		} else {
			c.old = [2]uint64{max(c.old[0], e.place), max(c.old[1], e.place)}
		}
	}
	if last := k.totals().place; step > 0 && (len(young) == 0 || young[len(young)-1].place < last) {
		young = append(young, calendarEntry{place: last})
	}
	c.turned, c.entries = uint64(env.Now), young
	tx.Put(calendarKey, c.encode())
	return k.close()
}

// ReleaseOrphans lets deletion go on at a site, even of the orphans that have been found only lately.
func ReleaseOrphans(tx kv.Txn, site int) error {
	k := writing(tx)
	c := k.calendar()
	c.old[site] = k.totals().place
	tx.Put(calendarKey, c.encode())
	tx.Delete(keepKey(site))
	return k.close()
}
