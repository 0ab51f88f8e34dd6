package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// An Outcome is how a request ended, as an operator would sort it.
type Outcome int

// The outcomes.
const (
	OK         Outcome = iota
	Declined           // by the file system's rules: not found, exists and so on
	Denied             // for want of permission
	Full               // for want of space or quota
	Redirected         // the client tries again, here or elsewhere
	Failed             // something is wrong
	Outcomes           // how many there are
)

var outcomeNames = [Outcomes]string{"ok", "declined", "denied", "full", "redirected", "failed"}

// OutcomeOf sorts a reply's failure, which is nil for a success.
func OutcomeOf(failure *wire.Failure) Outcome {
	if failure == nil {
		return OK
	}
	switch wire.Kind(failure.Kind) {
	case wire.AccessDenied, wire.NotPermitted, wire.Unauthorized, wire.OverLimit:
		return Denied
	case wire.NoSpace, wire.OverQuota:
		return Full
	case wire.WrongServer, wire.Deposed, wire.NeedsCopy, wire.SessionExpired, wire.OldEpoch:
		return Redirected
	case wire.Internal, wire.ReadOnly, wire.Unknown, wire.Unreachable, wire.Damaged, wire.NeedsRepair, wire.StaleRefused:
		return Failed
	}
	return Declined
}

// ByOutcome looks up the counters for one kind of request, so that a hot path need
// not. The vector's labels are the kind and the outcome.
func ByOutcome(requests *prometheus.CounterVec, kind string) (counters [Outcomes]prometheus.Counter) {
	for outcome, name := range outcomeNames {
		counters[outcome] = requests.WithLabelValues(kind, name)
	}
	return counters
}
