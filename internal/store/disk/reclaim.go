package disk

import (
	"context"
	"errors"
	"maps"
	"slices"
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

// A reclaimer chooses the packs to empty.
type reclaimer struct {
	failedAt map[uint64]time.Time // when an attempt to empty a pack last failed
}

// Tend does one round of housekeeping: it measures the free space, bounds what a
// restart must replay, and reclaims dead space.
func (d *Disk) Tend(ctx context.Context) error {
	return d.during(ctx, func(ctx context.Context, v *volume) (err error) {
		for more := true; more && err == nil; {
			more, err = v.tend(ctx)
		}
		return err
	})
}

// tend removes the empty packs, and empties one more if that is called for.
func (v *volume) tend(ctx context.Context) (more bool, err error) {
	v.chores.Lock()
	defer v.chores.Unlock()
	v.space.measure()
	if v.index.flushIsDue() {
		if err := v.flushIndex(ctx); err != nil {
			return false, err
		}
	}
	if err := v.removeEmptyPacks(ctx); err != nil {
		return false, err
	}
	number := v.reclaimer.deadest(v.index, v.space, v.log.packBytes)
	if number == 0 {
		return false, nil
	}
	err = v.emptyPack(ctx, number)
	if use, _ := v.index.pack(number); use.live > 0 || err != nil {
		v.reclaimer.failedAt[number] = time.Now()
	}
	return true, err
}

// deadest returns zero if there is too little dead space to be worth the work.
func (r *reclaimer) deadest(x *index, s *space, packBytes int64) (deadest uint64) {
	maps.DeleteFunc(r.failedAt, func(_ uint64, at time.Time) bool { return time.Since(at) > retryAfter })
	var dead int64
	worst, room := 1.0/(deadDivisor+1), s.room()
	x.eachPack(func(number uint64, use packUse) {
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
	if room-s.reserved() >= fullBelow && dead <= packBytes/16+int64(x.summarize().used)/deadDivisor {
		return 0
	}
	return deadest
}

// emptyPack moves a pack's copies to the head of the log. They go as they are stored,
// sums and all, so that damage is neither hidden nor spread. One that cannot be read
// has been reported, and keeps the pack until it is deleted.
func (v *volume) emptyPack(ctx context.Context, number uint64) error {
	if err := v.log.leave(number); err != nil {
		return err
	}
	return v.index.eachMember(number, func(members []place) error {
		for len(members) > 0 && ctx.Err() == nil {
			var moves []move
			for size := 0; len(members) > 0 && size < moveBytes; members = members[1:] {
				m, err := v.readForMove(members[0].Name)
				if err == nil {
					moves, size = append(moves, m), size+len(m.stored)
				} else if !errors.Is(err, wire.NotFound) && !errors.Is(err, wire.Damaged) {
					return err
				}
			}
			if err := v.logMoves(moves); err != nil {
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

func (v *volume) readForMove(name Name) (move, error) {
	r, err := v.reader(name)
	if err != nil {
		return move{}, err
	}
	defer r.Close()
	m := move{r.Copy, make([]byte, storedSize(r.Size))}
	return m, r.readStored(m.stored, 0)
}

// logMoves leaves out the copies that were deleted while they were read, which the
// move would bring back.
func (v *volume) logMoves(moves []move) error {
	v.deleting.Lock()
	defer v.deleting.Unlock()
	var j job
	for _, m := range moves {
		if _, err := v.index.find(m.Name); errors.Is(err, wire.NotFound) {
			continue
		} else if err != nil {
			return err
		}
		j.records, j.data = append(j.records, record{op: opMove, place: place{Copy: m.Copy}}), append(j.data, [2][]byte{m.stored})
	}
	if len(j.records) == 0 {
		return nil
	}
	return v.log.submit(&j)
}

// removeEmptyPacks removes those that the index has taken in to their last byte, and in
// which no copy lives. The newest stays, since a rebuild takes the epoch from it.
func (v *volume) removeEmptyPacks(ctx context.Context) error {
	var empty []uint64
	last := v.index.summarize().lastPack
	v.index.eachPack(func(number uint64, use packUse) {
		if use.live == 0 && number < last {
			empty = append(empty, number)
		}
	})
	for _, number := range empty {
		if err := v.replayOldPack(ctx, number); err != nil {
			return err
		}
	}
	empty = slices.DeleteFunc(empty, func(number uint64) bool {
		use, _ := v.index.pack(number)
		return use.live > 0 || number == v.log.writing.Load()
	})
	if len(empty) == 0 {
		return nil
	}
	// Until this flush, a restart would look for copies in them.
	if err := v.flushIndex(ctx); err != nil {
		return err
	}
	for _, number := range empty {
		if err := v.remove(v.packPath(number)); err != nil {
			return err
		}
	}
	if err := v.syncDir(v.path(packsDir)); err != nil {
		return err
	}
	return v.index.update(func(u *update) error {
		for _, number := range empty {
			u.packs[number] = nil
			delete(v.shortPacks, number)
		}
		return nil
	})
}
