package namespace

import (
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
)

// The safety net compares files' dates with absences, and files are dated by the time of day, which may step:
//
//  1. A server is out of sync. The primary's clock jumps an hour ahead, and a file is saved.
//  2. The clock is put right, or a primary with a better clock takes over. The server returns.
//  3. The file seems to be from after the absence.
//
// So an ongoing absence stores a horizon, which the primary keeps ahead of every date that it gives. A primary
// that ends an absence knows the dates that it gave itself, and takes the horizon for those of earlier primaries.
const (
	absenceHorizon = int64(20 * time.Second)
	// absenceReview is how often a whole grid looks for old absences, to forget them.
	absenceReview = int64(time.Minute)
)

// A Sighting is what a primary knows of the metadata servers at one moment.
type Sighting struct {
	Absent       bool  // some server is out of sync
	Wall, Steady int64 // the time of day, and the steady clock's
	// SinceWhole is how long ago this server last had a lease with all in sync. NeverWhole says that it has had none.
	SinceWhole time.Duration
	NeverWhole bool
	// SetBack says that an absent server has an old disk, and so may have hidden a file of any age.
	SetBack bool
}

// An AbsenceLog decides what one primary stores about absences. The zero value is a new primary's.
type AbsenceLog struct {
	seen, noted Sighting
	begun       bool  // it has read what earlier primaries stored
	latest      int64 // the latest date that may have been given in the present absence, or just before
	latestAt    int64 // when that was, by the steady clock
}

// See takes a sighting, many times a second, and reports whether Note is due.
func (l *AbsenceLog) See(s Sighting) (due bool) {
	l.seen = s
	if s.Wall > l.latest || !s.Absent && !l.noted.Absent && s.Steady-l.latestAt > absenceLead {
		l.latest, l.latestAt = s.Wall, s.Steady
	}
	return !l.begun || s.Absent != l.noted.Absent || s.SetBack != l.noted.SetBack || s.Steady-l.noted.Steady > absenceReview ||
		s.Absent && s.Wall-l.noted.Wall > absenceHorizon/2
}

// Note records the last sighting, and forgets the absences that ended a day ago. It writes only if that changes
// something. It returns the log to go on with, once the transaction has been committed.
//
// An absence begins by the earlier of the time of day and the steady clock, and ends by the later.
func (l *AbsenceLog) Note(tx kv.Txn, env catalog.Env) (AbsenceLog, error) {
	next, s := *l, l.seen
	next.begun, next.noted = true, s
	wrong, err := loadMisdated(tx)
	if err != nil {
		return next, err
	}
	if !s.Absent { // the note before this one has been committed, so every server has what came before that
		wrong.replace(tx, misdated{older: wrong.recent})
	}
	before, err := loadAbsences(tx)
	if err != nil || len(before) == 0 && !s.Absent {
		return next, err
	}
	catchingUp, err := someSiteIsBehind(tx)
	if err != nil {
		return next, err
	}
	lastReroute, err := loadLastReroute(tx)
	if err != nil {
		return next, err
	}
	wasAbsent := len(before) > 0 && before[len(before)-1].until == ongoing
	if wasAbsent && !l.begun {
		next.latest = max(next.latest, before[len(before)-1].dated)
	}
	earlier, later, begins := min(env.Now, s.Steady), max(env.Now, s.Steady), s.Absent && !wasAbsent
	if begins { // changes that were in flight keep their dates, however long the grid then has no primary
		earlier -= int64(s.SinceWhole)
	}
	after := nextAbsences(slices.Clone(before), earlier, later, s.Absent, catchingUp)
	switch last := len(after) - 1; {
	case s.Absent:
		a := &after[last]
		if begins { // it may continue an earlier one, and the last primary's clock may have been a little ahead
			next.latest = max(next.latest, a.dated, s.Steady+misdatedBy)
		}
		if dates := wrong.recent.with(wrong.older); dates != (dateSpan{}) {
			a.from, next.latest = min(a.from, dates.earliest-absenceLead), max(next.latest, dates.latest)
		}
		a.rerouted = a.rerouted || lastReroute >= a.from || begins && s.NeverWhole || s.SetBack
		a.dated = max(a.dated, next.latest, env.Now+absenceHorizon)
	case wasAbsent:
		after[last].dated = max(after[last].until, next.latest)
	}
	if !slices.Equal(before, after) {
		storeAbsences(tx, after)
	}
	return next, nil
}

// someSiteIsBehind reports whether a site lacks contents. Such a site falls back on its state
// from before it left, if it is cut off again: see stale.go.
func someSiteIsBehind(r kv.Reader) (bool, error) {
	for site := range 2 {
		if behind, err := catalog.Behind(r, site); behind || err != nil {
			return behind, err
		}
	}
	return false, nil
}
