package namespace

import (
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/ages"
	"github.com/twinfs/twinfs/internal/meta/namespace/snapshots"
)

// NoteTime is for a primary's first record, and is then due now and again. It takes a reading of the steady clock.
func NoteTime(tx kv.Txn, clock uint64, now int64) {
	ages.Turn(tx, clock, now)
	snapshots.BeginPause(tx, now)
}

// DueBefore returns the date before which things that are to be kept for some time may expire, or zero if none may.
// None may for a week after a restore or a promotion: the history that was given up may have put them back in use.
func DueBefore(r kv.Reader, now, keep int64) int64 {
	if snapshots.Paused(r, now) {
		return 0
	}
	return ages.Cutoff(r, now, keep)
}
