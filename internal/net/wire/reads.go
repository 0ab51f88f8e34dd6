package wire

import "time"

// MaxNotedReads bounds a NoteReads.
const MaxNotedReads = 4096

const day = 24 * time.Hour

// AgeLimits are where the classes of an AgeSurvey end. One more class has all that is older.
var AgeLimits = [...]time.Duration{7 * day, 30 * day, 90 * day, 365 * day, 3 * 365 * day}

// OnEarlierDay reports whether one time is on an earlier day than another, in UTC. A file's atime moves only then.
func OnEarlierDay(one, other int64) bool {
	return time.Unix(0, one).Truncate(day).Before(time.Unix(0, other).Truncate(day))
}
