package namespace

import (
	"math"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
)

// An absence is a span of time in which some metadata server was out of sync. That server may have told
// its clients of files as they were before the span. The safety net needs the recent absences.
type absence struct {
	from, until int64
	rerouted    bool  // a path may have come to lead to any file; see reroute.go
	dated       int64 // nothing that changed in it has a later date. That is after until if the clock was ahead
}

const (
	// ongoing is the end of an absence that has not ended.
	ongoing = math.MaxInt64
	// absenceLead is how long before the grid last seemed whole an absence is taken to have begun.
	// A change that a silent server lacks is dated before that server is dropped.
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
		absences = append(absences, absence{fields.Int(), fields.Int(), fields.Int() != 0, fields.Int()})
	}
	return absences, fields.Close("list of absences")
}

func storeAbsences(tx kv.Txn, absences []absence) {
	if len(absences) == 0 {
		tx.Delete(absencesKey)
		return
	}
	w := codec.NewWriter(31 * len(absences))
	for _, a := range absences {
		var rerouted int64
		if a.rerouted {
			rerouted = 1
		}
		w = w.Int(a.from).Int(a.until).Int(rerouted).Int(a.dated)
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
		absences[1].dated = max(absences[0].dated, absences[1].dated)
		absences = absences[1:]
	}
	return absences
}
