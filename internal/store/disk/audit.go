package disk

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An audit works for auditWork at a time, and then leaves the disk alone for auditRest.
const (
	auditWork = 25 * time.Millisecond
	auditRest = 475 * time.Millisecond
)

// Audit compares the index with the names and sizes of the files, in both directions.
// It reads no copy, so it finds in seconds or hours what the scrub would in weeks: files
// that were removed, cut short, or put back.
func (d *Disk) Audit(ctx context.Context) error {
	return d.during(ctx, func(ctx context.Context, v *volume) error {
		began, findings := time.Now(), v.findings.Load()
		return v.audit(ctx, func() error {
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

func (v *volume) audit(ctx context.Context, pace func() error) error {
	if err := v.present(); err != nil {
		return err
	}
	unfurnished := v.furnish()
	listed, err := v.listPacks()
	if err != nil {
		return err
	}
	packs := slices.AppendSeq(listed, maps.Keys(v.index.allPacks()))
	slices.Sort(packs)
	for _, number := range slices.Compact(packs) {
		if err := cmp.Or(v.auditPack(ctx, number), pace()); err != nil {
			return err
		}
	}
	v.audited.Store(true)
	err = v.index.eachMember(0, func(files []place) error {
		for _, p := range files {
			size, err := v.measure(v.pathOf(p))
			if err != nil {
				return err
			}
			if err := cmp.Or(v.auditCopies(ctx, []place{p}, size), pace()); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = v.adoptFiles(0, pace)
	}
	return cmp.Or(err, v.countQuarantine(pace), unfurnished)
}

// measure returns -1 for a file that is missing, or as good as missing.
func (v *volume) measure(path string) (int64, error) {
	size, err := v.sizeOf(path)
	if err != nil {
		return -1, v.blameDisk(err)
	}
	return size, nil
}

func (v *volume) auditPack(ctx context.Context, number uint64) error {
	v.chores.Lock()
	defer v.chores.Unlock()
	// In this order, since the log may be appending to the pack.
	closed := v.log.writing.Load() != number
	use, known := v.index.pack(number)
	size, err := v.measure(v.packPath(number))
	if err != nil {
		return err
	}
	if closed && size >= 0 && (size > use.size || !known) {
		if err := v.replayOldPack(ctx, number); err != nil {
			return err
		}
	}
	seen, wasShort := v.shortPacks[number]
	// Any pack may have been short before the volume was opened.
	mayBeBack := !v.audited.Load() && v.index.summarize().damaged > 0
	if wasShort && size == seen || !wasShort && !mayBeBack && size >= use.size {
		return nil
	}
	err = v.index.eachMember(number, func(members []place) error {
		// The pack may have grown, and these may be its newest.
		size, err := v.measure(v.packPath(number))
		if err != nil {
			return err
		}
		return v.auditCopies(ctx, members, size)
	})
	if err != nil {
		return err
	}
	v.shortPacks[number] = size
	if size >= use.size {
		delete(v.shortPacks, number)
	}
	return nil
}

// auditCopies compares copies with the size of the file that should hold them.
func (v *volume) auditCopies(ctx context.Context, copies []place, size int64) error {
	var missing []place
	for _, p := range copies {
		if p.end() > size && p.damage != absent {
			missing = append(missing, p)
		} else if p.end() <= size && p.damage == absent { // it is back
			err := v.verify(p.Name, func(int) error { return ctx.Err() })
			if err != nil && !errors.Is(err, wire.Damaged) && !errors.Is(err, wire.NotFound) {
				return err
			}
		}
	}
	if len(missing) == 0 {
		return nil
	}
	if err := v.present(); err != nil {
		return err
	}
	_, err := v.setDamage(missing, absent, "copies are lost: their file is missing or cut short")
	return err
}
