package disk

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"time"

	"github.com/twinfs/twinfs/internal/wire"
)

const (
	// Packs are rewritten, deadest first, while their dead bytes come to more than
	// a sixteenth of a pack's size plus this fraction of all live bytes, or
	// while the disk is full.
	deadDivisor = 12

	moveBytes  = 1 << 20 // in one job, so that uploads never wait behind much
	retryAfter = time.Minute
)

type packUse struct {
	size, live int64
	failedAt   time.Time // when an attempt to empty it last failed
}

// reclaim removes the empty packs, and empties one more if that is called for.
func (d *Disk) reclaim(ctx context.Context) (more bool, err error) {
	if err := d.removeEmptyPacks(ctx); err != nil {
		return false, err
	}
	number := d.deadestPack()
	if number == 0 {
		return false, nil
	}
	d.logMu.Lock()
	if d.active != nil && d.active.number == number {
		d.closePack()
	}
	d.logMu.Unlock()
	err = d.emptyPack(ctx, number)

	d.mu.Lock()
	defer d.mu.Unlock()
	if use := d.packs[number]; use.live > 0 {
		use.failedAt = time.Now()
	}
	return true, err
}

// deadestPack returns zero if there is too little dead space to be worth the work.
func (d *Disk) deadestPack() (deadest uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	var dead int64
	worst := 1.0 / (deadDivisor + 1)
	for number, use := range d.packs {
		if use.size-use.live <= headerSize || time.Since(use.failedAt) < retryAfter {
			continue
		}
		dead += use.size - use.live
		// Half a move frees nothing, and would use up the room that deletions need.
		fits := use.live == 0 || use.live+ballastBytes <= d.space.room()
		if share := float64(use.size-use.live) / float64(use.size); share > worst && fits {
			deadest, worst = number, share
		}
	}
	if d.space.free >= fullBelow && dead <= d.opts.PackBytes/16+int64(d.head.used)/deadDivisor {
		return 0
	}
	return deadest
}

// emptyPack moves a closed pack's copies to the head of the log. They go as they
// are stored, sums and all, so that damage is neither hidden nor spread.
func (d *Disk) emptyPack(ctx context.Context, number uint64) error {
	for after := uint64(0); ctx.Err() == nil; {
		j, size := &job{}, 0
		from, to := key(keyMember, number, after+1), key(keyMember, number, math.MaxUint64)
		err := d.scan(from, to, func(serial uint64, _ []byte) (bool, error) {
			after = serial
			e, stored, err := d.readForMove(serial)
			if err != nil || stored == nil {
				return true, err
			}
			j.entries, j.data = append(j.entries, e), append(j.data, stored)
			size += len(stored)
			return size < moveBytes && len(j.entries) < maxJobEntries, nil
		})
		if err != nil || len(j.entries) == 0 {
			return err
		}
		if err := d.submit(j); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// readForMove returns no bytes for a copy that is gone or unreadable. One that is
// unreadable has been reported, and keeps its pack until it is deleted.
func (d *Disk) readForMove(serial uint64) (e entry, stored []byte, err error) {
	p, found, err := lookup(d.index, serial)
	if err != nil || !found {
		return e, nil, err
	}
	r, err := d.Reader(p.Name)
	if err == nil {
		defer r.Close()
		stored = make([]byte, storedSize(r.Size))
		err = r.readStored(stored, 0)
	}
	if errors.Is(err, wire.NotFound) || errors.Is(err, wire.Damaged) {
		return e, nil, nil
	}
	return entry{op: opMove, Copy: p.Copy}, stored, err
}

func (d *Disk) removeEmptyPacks(ctx context.Context) error {
	var empty []uint64
	d.mu.Lock()
	for number, use := range d.packs {
		if use.live == 0 && number != d.writing {
			empty = append(empty, number)
		}
	}
	d.mu.Unlock()
	if len(empty) == 0 {
		return nil
	}
	// Until this flush, a restart would replay them, or find copies in them.
	if err := d.flushIndex(ctx); err != nil {
		return err
	}
	for _, number := range empty {
		if err := d.fs.Remove(d.packPath(number)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		d.mu.Lock()
		delete(d.packs, number)
		d.mu.Unlock()
	}
	return nil
}
