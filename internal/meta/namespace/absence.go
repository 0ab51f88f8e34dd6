package namespace

import (
	"math"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
)

// An absence is a span of time in which some metadata server was out of sync. That server may have told
// its clients of files as they were before the span. The safety net needs the recent absences.
type absence struct {
	from, until int64
	rerouted    bool // a path may have come to lead to any file; see reroute.go
}

const (
	// ongoing is the end of an absence that has not ended.
	ongoing = math.MaxInt64
	// absenceLead is how long before it was noted an absence is taken to have begun. A change that a silent
	// server lacks is dated before that server is dropped, and a failover may come before the note.
	absenceLead = int64(30 * time.Second)
	// absenceEcho is how long after its end an absence may still be the cause of a removal or an overwrite.
	absenceEcho = int64(24 * time.Hour)
	maxAbsences = 16
)

var absencesKey = kv.AbsenceTable.Key()

// loadAbsences returns the oldest first. A grid that has been whole for a day has none.
func loadAbsences(r kv.Reader) (absences []absence, err error) {
	value, ok := r.Get(absencesKey)
	if !ok {
		return nil, nil
	}
	fields := codec.NewReader(value)
	for fields.More() {
		absences = append(absences, absence{fields.Int(), fields.Int(), fields.Int() != 0})
	}
	return absences, fields.Close("list of absences")
}

// NoteAbsence records whether some metadata server is out of sync, and forgets the absences that ended a day
// ago. It writes only if that changes something. The primary calls it whenever absent changes, and now and then.
//
// Files are dated by the time of day, which may step. So an absence begins by the earlier of that and the steady clock, and ends by the later.
func NoteAbsence(tx kv.Txn, env catalog.Env, absent bool, steady, lastReroute int64) error {
	before, err := loadAbsences(tx)
	if err != nil || len(before) == 0 && !absent {
		return err
	}
	// A site that lacks contents falls back on its state from before it left, if it is cut off again: see stale.go.
	catchingUp := false
	for site := range 2 {
		behind, err := catalog.Behind(tx, site)
		if err != nil {
			return err
		}
		catchingUp = catchingUp || behind
	}
	after := nextAbsences(slices.Clone(before), min(env.Now, steady), max(env.Now, steady), absent, catchingUp)
	if last := len(after) - 1; absent && lastReroute >= after[last].from {
		after[last].rerouted = true
	}
	if !slices.Equal(before, after) {
		storeAbsences(tx, after)
	}
	return nil
}

func storeAbsences(tx kv.Txn, absences []absence) {
	if len(absences) == 0 {
		tx.Delete(absencesKey)
		return
	}
	w := codec.NewWriter(21 * len(absences))
	for _, a := range absences {
		var rerouted int64
		if a.rerouted {
			rerouted = 1
		}
		w = w.Int(a.from).Int(a.until).Int(rerouted)
	}
	tx.Put(absencesKey, w)
}

func nextAbsences(absences []absence, earlier, later int64, absent, catchingUp bool) []absence {
	last := len(absences) - 1
	switch wasAbsent := last >= 0 && absences[last].until == ongoing; {
	case absent && last >= 0 && (wasAbsent || catchingUp):
		absences[last].from, absences[last].until = min(absences[last].from, earlier-absenceLead), ongoing // the clock may have been set back
	case absent:
		absences = append(absences, absence{from: earlier - absenceLead, until: ongoing})
	case wasAbsent:
		absences[last].until = max(later, absences[last].from+absenceLead)
	}
	if !catchingUp {
		absences = slices.DeleteFunc(absences, func(a absence) bool { return a.until < earlier-absenceEcho })
	}
	if len(absences) > maxAbsences { // to take two for one only keeps more
		absences[1].from = min(absences[0].from, absences[1].from)
		absences[1].rerouted = absences[0].rerouted || absences[1].rerouted
		absences = absences[1:]
	}
	return absences
}
