package disk

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An audit works for auditWork at a time, and then leaves the disk alone for auditRest.
const (
	auditWork = 25 * time.Millisecond
	auditRest = 475 * time.Millisecond
)

// The auditor compares the index with what the folders list.
type auditor struct {
	*copySet
	writing   *atomic.Uint64 // the pack that the log may be appending to
	replayer  *replayer
	reclaimer *reclaimer

	shortPacks map[uint64]int64 // the sizes of those that the last audit found wanting; guarded by reclaimer.mu
	audited    atomic.Bool      // every pack has been, since the volume was opened
}

func (a *auditor) forget(pack uint64) { delete(a.shortPacks, pack) }

// Audit compares the index with the names and sizes of the files, in both directions.
// It reads no copy, so it finds in seconds or hours what the scrub would in weeks: files
// that were removed, cut short, or put back.
func (d *Disk) Audit(ctx context.Context) error {
	return d.during(ctx, func(ctx context.Context, v *volume) error {
		began, findings := time.Now(), v.findings.Load()
		return v.auditor.audit(ctx, func() error {
			if time.Since(began) > auditWork {
				// Losses come together, and until they are found the grid counts on them.
				if v.findings.Load() == findings {
					wait.Sleep(ctx, auditRest)
				}
				began, findings = time.Now(), v.findings.Load()
			}
			return ctx.Err()
		})
	})
}

func (a *auditor) audit(ctx context.Context, pace func() error) error {
	if err := a.present(); err != nil {
		return err
	}
	unfurnished := a.furnish()
	listed, err := a.replayer.listPacks()
	if err != nil {
		return err
	}
	packs := slices.AppendSeq(listed, maps.Keys(a.index.allPacks()))
	slices.Sort(packs)
	for _, number := range slices.Compact(packs) {
		if err := cmp.Or(a.auditPack(ctx, number), pace()); err != nil {
			return err
		}
	}
	a.audited.Store(true)
	err = a.index.eachMember(0, func(files []place) error {
		for _, p := range files {
			size, err := a.measure(a.pathOf(p))
			if err != nil {
				return err
			}
			if err := cmp.Or(a.auditCopies(ctx, []place{p}, size), pace()); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = a.replayer.adoptFiles(0, pace)
	}
	return cmp.Or(err, a.countQuarantine(pace), unfurnished)
}

// measure returns -1 for a file that is missing, or as good as missing.
func (a *auditor) measure(path string) (int64, error) {
	size, err := a.SizeOf(path)
	if err != nil {
		return -1, a.blameDisk(err)
	}
	return size, nil
}

func (a *auditor) auditPack(ctx context.Context, number uint64) error {
	a.reclaimer.mu.Lock()
	defer a.reclaimer.mu.Unlock()
	// In this order, since the log may be appending to the pack.
	closed := a.writing.Load() != number
	use, known := a.index.pack(number)
	size, err := a.measure(a.packPath(number))
	if err != nil {
		return err
	}
	if closed && size >= 0 && (size > use.size || !known) {
		if err := a.reclaimer.replayOldPack(ctx, number); err != nil {
			return err
		}
	}
	seen, wasShort := a.shortPacks[number]
	// Any pack may have been short before the volume was opened.
	mayBeBack := !a.audited.Load() && a.index.summarize().damaged > 0
	if wasShort && size == seen || !wasShort && !mayBeBack && size >= use.size {
		return nil
	}
	err = a.index.eachMember(number, func(members []place) error {
		// The pack may have grown, and these may be its newest.
		size, err := a.measure(a.packPath(number))
		if err != nil {
			return err
		}
		return a.auditCopies(ctx, members, size)
	})
	if err != nil {
		return err
	}
	a.shortPacks[number] = size
	if size >= use.size {
		delete(a.shortPacks, number)
	}
	return nil
}

// auditCopies compares copies with the size of the file that should hold them.
func (a *auditor) auditCopies(ctx context.Context, copies []place, size int64) error {
	var missing []place
	for _, p := range copies {
		if p.end() > size && p.damage != absent {
			missing = append(missing, p)
		} else if p.end() <= size && p.damage == absent { // it is back
			err := a.verify(p.Name, func(int) error { return ctx.Err() })
			if err != nil && !errors.Is(err, wire.Damaged) && !errors.Is(err, wire.NotFound) {
				return err
			}
		}
	}
	if len(missing) == 0 {
		return nil
	}
	if err := a.present(); err != nil {
		return err
	}
	_, err := a.setDamage(missing, absent, "copies are lost: their file is missing or cut short")
	return err
}
