package disk

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// Packs are rewritten, deadest first, while their dead bytes come to more than
	// a sixteenth of a pack's size plus this fraction of all live bytes, or
	// while the disk is full.
	deadDivisor = 12
	// leastDead is not worth a rewrite even then: the probes alone leave that much in minutes.
	leastDead = 8 << 10

	moveBytes  = 1 << 20 // in one job, so that uploads never wait behind much
	retryAfter = time.Minute
)

// The reclaimer wins back dead space. It moves the live copies out of a pack, and then removes it.
type reclaimer struct {
	*copySet
	log       *packLog
	space     *space
	replayer  *replayer
	onRemoved func(pack uint64) // called under mu

	// mu is held while packs are reclaimed, or one is audited.
	mu       sync.Mutex
	failedAt map[uint64]time.Time // when an attempt to empty a pack last failed
}

// Tend does one round of housekeeping: it measures the free space, bounds what a
// restart must replay, and reclaims dead space.
func (d *Disk) Tend(ctx context.Context) error {
	return d.during(ctx, func(ctx context.Context, v *volume) (err error) {
		for more := true; more && err == nil; {
			more, err = v.reclaimer.tend(ctx)
		}
		return err
	})
}

// tend removes the empty packs, and empties one more if that is called for.
func (r *reclaimer) tend(ctx context.Context) (more bool, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.space.measure()
	if r.space.room() < ballastBytes { // a compaction that failed would detach the index, and then no pack could go
		r.index.compactions.Pause(retryAfter)
	}
	if r.index.flushIsDue() && r.space.room() >= flushRoom {
		if err := flushIndex(ctx, r.index, r.space); err != nil {
			return false, err
		}
	}
	if err := r.removeEmptyPacks(ctx); err != nil {
		return false, err
	}
	number := r.deadest()
	if number == 0 {
		return false, nil
	}
	err = r.emptyPack(ctx, number)
	if use, _ := r.index.pack(number); use.live > 0 || err != nil {
		r.failedAt[number] = time.Now()
	}
	return true, err
}

// deadest returns zero if there is too little dead space to be worth the work.
func (r *reclaimer) deadest() (deadest uint64) {
	maps.DeleteFunc(r.failedAt, func(_ uint64, at time.Time) bool { return time.Since(at) > retryAfter })
	var dead int64
	worst, room := 1.0/(deadDivisor+1), r.space.room()
	r.index.eachPack(func(number uint64, use packUse) {
		if _, failed := r.failedAt[number]; failed || use.size-use.live <= leastDead {
			return
		}
		dead += use.size - use.live
		// Half a move frees nothing, and would use up the room that deletions need.
		fits := use.live == 0 || use.live+ballastBytes <= room
		if share := float64(use.size-use.live) / float64(use.size); share > worst && fits {
			deadest, worst = number, share
		}
	})
	if room-r.space.reserved() >= fullBelow && dead <= r.log.packBytes/16+int64(r.index.summarize().used)/deadDivisor {
		return 0
	}
	return deadest
}

// emptyPack moves a pack's copies to the head of the log. They go as they are stored,
// sums and all, so that damage is neither hidden nor spread. One that cannot be read
// has been reported, and keeps the pack until it is deleted.
func (r *reclaimer) emptyPack(ctx context.Context, number uint64) error {
	if err := r.log.leave(number); err != nil {
		return err
	}
	return r.index.eachMember(number, func(members []place) error {
		for len(members) > 0 && ctx.Err() == nil {
			var moves []move
			for size := 0; len(members) > 0 && size < moveBytes; members = members[1:] {
				m, err := r.readForMove(members[0].Name)
				if err == nil {
					moves, size = append(moves, m), size+len(m.stored)
				} else if !errors.Is(err, wire.NotFound) && !errors.Is(err, wire.Damaged) {
					return err
				}
			}
			if err := r.logMoves(moves); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}

type move struct {
	Copy
	stored []byte
}

func (r *reclaimer) readForMove(name Name) (move, error) {
	from, err := r.reader(name)
	if err != nil {
		return move{}, err
	}
	defer from.Close()
	m := move{from.Copy, make([]byte, storedSize(from.Size))}
	return m, from.readStored(m.stored, 0)
}

// logMoves leaves out the copies that were deleted while they were read, which the
// move would bring back.
func (r *reclaimer) logMoves(moves []move) error {
	r.deleting.Lock()
	defer r.deleting.Unlock()
	var j job
	for _, m := range moves {
		if _, err := r.index.find(m.Name); errors.Is(err, wire.NotFound) {
			continue
		} else if err != nil {
			return err
		}
		j.records, j.data = append(j.records, record{op: opMove, place: place{Copy: m.Copy}}), append(j.data, [2][]byte{m.stored})
	}
	if len(j.records) == 0 {
		return nil
	}
	return r.log.submit(&j)
}

// removeEmptyPacks removes those that the index has taken in to their last byte, and in
// which no copy lives. The newest stays, since a rebuild takes the epoch from it.
func (r *reclaimer) removeEmptyPacks(ctx context.Context) error {
	var empty []uint64
	last := r.index.summarize().lastPack
	r.index.eachPack(func(number uint64, use packUse) {
		if use.live == 0 && number < last {
			empty = append(empty, number)
		}
	})
	for _, number := range empty {
		if err := r.replayOldPack(ctx, number); err != nil {
			return err
		}
	}
	empty = slices.DeleteFunc(empty, func(number uint64) bool {
		use, _ := r.index.pack(number)
		return use.live > 0 || number == r.log.writing.Load()
	})
	if len(empty) == 0 {
		return nil
	}
	if err := r.space.roomFor(flushRoom - r.space.ballast.Held()); err != nil {
		return err
	}
	// Until this flush, a restart would look for copies in them.
	if err := r.index.flush(ctx); err != nil {
		return err
	}
	for _, number := range empty {
		if err := r.remove(r.packPath(number)); err != nil {
			return err
		}
		r.space.ballast.TakeBack()
	}
	if err := r.SyncDir(r.Path(packsDir)); err != nil {
		return err
	}
	return r.index.update(func(u *update) error {
		for _, number := range empty {
			u.packs[number] = nil
			r.onRemoved(number)
		}
		return nil
	})
}

// replayOldPack is replayPack while the log is running, when anything new in a closed pack
// was put back by hand. Those copies go to the head of the log: the grid may take them
// back, and a rebuild would otherwise obey the later records that deleted them.
func (r *reclaimer) replayOldPack(ctx context.Context, number uint64) error {
	if found, err := r.replayer.replayPack(number); err != nil || !found {
		return err
	}
	r.Log.Warn("records that the index lacked were found", "file", r.packPath(number))
	r.findings.Add(1)
	use, _ := r.index.pack(number)
	if err := r.space.roomFor(use.live + ballastBytes); err != nil {
		return err
	}
	return r.emptyPack(ctx, number)
}
