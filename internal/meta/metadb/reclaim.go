package metadb

import (
	"time"
)

const (
	// reclaimAfter deleted keys are worth a flush and its compactions. An idle grid deletes a few all the time.
	reclaimAfter = 256
	// reclaimRest is how many times its own length a pass is followed by none.
	reclaimRest = 3
)

// The reclaimer turns deletions into room while the disk is nearly full.
type reclaimer struct {
	*DB
	// seen is the applier's count of deletions when the last pass began.
	seen      uint64
	restUntil time.Time // zero before the first pass, which is for what was deleted before the start
}

func (r *reclaimer) step() (more bool, err error) {
	deleted, began := r.applier.deleted.Load(), time.Now()
	if !r.NearlyFull() || began.Before(r.restUntil) || deleted < r.seen+reclaimAfter && !r.restUntil.IsZero() {
		return false, nil
	}
	// With no room at all a flush would use up the ballast, and no compaction could follow.
	if usage, err := r.fs.GetDiskUsage(r.dir); err == nil && usage.AvailBytes < 1<<20 {
		return false, nil
	}
	err = r.engine.Reclaim(r.NearlyFull)
	r.options.Log.Info("compacted what was deleted, to make room", "keys", deleted-r.seen, "took", time.Since(began))
	r.seen, r.restUntil = deleted, time.Now().Add(min(reclaimRest*time.Since(began), 10*time.Second))
	return false, err
}
