package saveplan

import (
	"errors"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Demand says who wants some written bytes saved. It only rises, once their save has begun.
type Demand int32

const (
	// Nobody wants them saved yet.
	Nobody Demand = iota
	// Background is a timer. Its save may only extend the file, and starts no repair.
	Background
	// Bystander is a call that did not write them: a read, a stat, a rename, an unlock, or another machine's write.
	Bystander
	// Writer is a close, an fsync or the like, through a descriptor that wrote them.
	Writer
)

// A Fate is what becomes of the bytes of an attempt that has failed.
type Fate int

const (
	// Drop loses the bytes, and fails their writers.
	Drop Fate = iota
	// Keep tells those who wait of the failure, and keeps the bytes for another attempt.
	Keep
	// Repeat makes another attempt at once, as someone now waits for what a timer began.
	Repeat
)

// hopeless are the failures that no later attempt can mend. After Unknown the first attempt may have been
// committed, and its request can no longer be sent under the same number, so a second could append its bytes twice.
var hopeless = []wire.Kind{wire.Unknown, wire.SessionExpired, wire.Overwritten, wire.Gone, wire.AccessDenied, wire.Interrupted}

// IsHopeless reports whether a failure is one of those.
func IsHopeless(err error) bool { return slices.Contains(hopeless, wire.KindOf(err)) }

// LacksRoom reports whether a failure is for want of space or quota.
func LacksRoom(err error) bool { return errors.Is(err, wire.OverQuota) || errors.Is(err, wire.NoSpace) }

// MayPass reports whether the refusal of a new file is for the grid's state just now, and not for the file's name or maker.
func MayPass(err error) bool {
	return slices.Contains([]wire.Kind{wire.ReadOnly, wire.Unreachable, wire.OverQuota, wire.NoSpace}, wire.KindOf(err))
}

// Judge takes an attempt's error, and the demand when the attempt began and now. Only a writer's own call
// drops bytes that might yet be saved, since only the writer can be told.
func Judge(err error, began, now Demand) Fate {
	switch {
	case IsHopeless(err):
		return Drop
	case began == Background && now > Background:
		return Repeat
	case now == Writer:
		return Drop
	}
	return Keep
}

const (
	// usualDelay leaves a second for the save itself, so that bytes are safe five seconds after they were written.
	usualDelay   = 4 * time.Second
	longestDelay = time.Minute
	// delayPerQueued makes timers give way once the primary keeps a save waiting for a fifth of a second.
	delayPerQueued = 20
)

// BackgroundDelay returns how long bytes that extend a file wait for a save, given how long the
// file's last save was queued at the primary. So a crowd of open logs slows down, and leaves room for closes.
func BackgroundDelay(queued time.Duration) time.Duration {
	return min(max(usualDelay, delayPerQueued*queued), longestDelay)
}

// RetryDelay returns how long kept bytes wait for another attempt, after so many have failed, unless someone asks sooner.
func RetryDelay(err error, failures int) time.Duration {
	if errors.Is(err, wire.ReadOnly) {
		return time.Second // such an attempt sends nothing
	}
	longest := longestDelay
	if errors.Is(err, wire.NeedsRepair) { // nothing tells the client when the copy is back
		longest = usualDelay
	}
	return min(time.Second<<min(failures-1, 6), longest)
}
