package leases

import (
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// What is changing is not worth caching, and would cost its writers a recall each time.
const (
	// settleTime is how long after a change its subject gets no callback. It is short, so
	// that the results of a job can be read quickly as soon as it ends.
	settleTime = 100 * time.Millisecond
	// contestedTime takes its place once a change has needed a recall, for as long as
	// changes keep coming. It outlasts a lease, so a change that waits cannot starve.
	contestedTime = 2 * wire.CacheLease
	// sharedTime is how long a directory gets no hold after two clients have both used it.
	sharedTime = 10 * time.Second
	// remembered is the least time for which a change is kept.
	remembered = sharedTime
)

// history is the subjects that have changed lately, in two generations.
type history struct {
	recent, older map[wire.Subject]change
	// Changes up to each of these records are forgotten, in older, and in recent.
	forgotten, olderUpTo, recentUpTo uint64
	agesAt                           time.Duration
}

// A change is the last that touched a subject.
type change struct {
	record      uint64
	by          uint64 // the client
	settlesAt   time.Duration
	contested   bool
	sharedUntil time.Duration
	wantedUntil time.Duration // of a HoldSubject: the directory gets no delegation before then
}

func newHistory(now time.Duration, first uint64) history {
	return history{recent: map[wire.Subject]change{}, forgotten: first, olderUpTo: first, recentUpTo: first, agesAt: now + remembered}
}

func (h *history) last(s wire.Subject) (change, bool) {
	if c, ok := h.recent[s]; ok {
		return c, true
	}
	c, ok := h.older[s]
	return c, ok
}

func (h *history) note(now time.Duration, s wire.Subject, record, by uint64, recalled bool) {
	c, known := h.last(s)
	if known && c.by != by && now < c.settlesAt+contestedTime || s.IsHold() {
		c.sharedUntil = now + sharedTime
	}
	c.contested = recalled || c.contested && now < c.settlesAt
	c.record, c.by, c.settlesAt = record, by, now+settleTime
	if c.contested {
		c.settlesAt = now + contestedTime
	}
	h.recent[s], h.recentUpTo = c, max(h.recentUpTo, record)
}

// noteWanted is note for the HoldSubject of a directory whose delegation is recalled. That does not show it to be shared:
// whoever only reads its finished files recalls a delegation, but not a hold.
func (h *history) noteWanted(now time.Duration, s wire.Subject, record, by uint64, recalled bool) {
	before, _ := h.last(s)
	h.note(now, s, record, by, recalled)
	c := h.recent[s]
	c.sharedUntil, c.wantedUntil = before.sharedUntil, now+sharedTime
	h.recent[s] = c
}

// quietSince reports whether a subject is known to be as it was at a record, and has settled.
func (h *history) quietSince(now time.Duration, s wire.Subject, record uint64) bool {
	c, _ := h.last(s)
	return record >= h.forgotten && record >= c.record && now >= c.settlesAt
}

// settleOwn ends the wait after a client's own change, unless that had to recall another's callback.
func (h *history) settleOwn(now time.Duration, s wire.Subject, by uint64) {
	if c, known := h.last(s); known && c.by == by && !c.contested && now < c.settlesAt {
		c.settlesAt = now
		h.recent[s], h.recentUpTo = c, max(h.recentUpTo, c.record)
	}
}

// alone reports whether only one client has been at work in a directory.
func (h *history) alone(now time.Duration, dir, by uint64) bool {
	entries, known := h.last(wire.EntriesSubject(dir))
	hold, _ := h.last(wire.HoldSubject(dir))
	another := known && entries.by != by && now < entries.settlesAt+contestedTime
	return !another && now >= entries.sharedUntil && now >= hold.sharedUntil
}

func (h *history) age(now time.Duration) {
	if now >= h.agesAt {
		h.forgotten, h.olderUpTo = h.olderUpTo, h.recentUpTo
		h.older, h.recent, h.agesAt = h.recent, map[wire.Subject]change{}, now+remembered
	}
}
