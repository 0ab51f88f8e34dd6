package disk

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/diskhealth"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk/device"
)

const (
	// hangLimit is how long the disk may keep one operation waiting.
	hangLimit = 20 * time.Second
	// standstillLimit is how long, if it finishes no write meanwhile. A busy disk finishes some.
	standstillLimit = 5 * time.Second

	// A disk whose index cannot be written is opened again no more often than this, since
	// each time interrupts its reads, and only once it has this much room.
	reopenEvery = 5 * time.Second
	reopenRoom  = 2 * ballastBytes
)

var errRebuilding = errors.New("its index is being rebuilt from its data")

// Fault returns what is wrong with the disk, or nil. It never waits for the disk.
func (d *Disk) Fault() *wire.DiskFault {
	if stalled := d.Stalled(); stalled > hangLimit || min(stalled, d.device.Waits.SinceWrite()) > standstillLimit {
		return wire.NewDiskFault(wire.DiskFault_HUNG, "it has not answered for "+human.Duration(stalled))
	}
	return d.fault.Load()
}

// Stalled returns the longest that any read or write has now been waiting for the disk.
func (d *Disk) Stalled() time.Duration { return d.device.Waits.Longest() }

// writable leaves it to the space to say whether the disk is still full.
func (d *Disk) writable() error {
	if fault := d.Fault(); fault != nil && fault.Kind != wire.DiskFault_FULL {
		return errOutOfService(errors.New(fault.Reason))
	}
	return nil
}

func (d *Disk) setFault(err error) {
	fault := diskhealth.Classify(err)
	if errors.Is(err, errRebuilding) {
		fault.Kind = wire.DiskFault_REBUILDING
	}
	switch old := d.fault.Swap(fault); {
	case fault != nil && (old == nil || old.Kind != fault.Kind):
		d.opts.Log.Error("the disk is "+fault.Kind.Word(), "error", err)
	case fault == nil && old != nil:
		d.opts.Log.Info("the disk works again")
	}
}

// Check writes, syncs and reads the disk, and sets Fault by the outcome. It closes a disk
// that is gone, so that it can be unmounted, and opens one that is back, which takes long
// if the index must be rebuilt. Call it about once a second.
func (d *Disk) Check(ctx context.Context) {
	d.opening.Lock()
	defer d.opening.Unlock()
	if v := d.volume.Load(); v != nil {
		reopen, fault := v.diagnose(time.Since(d.openedAt) > reopenEvery)
		d.setFault(fault)
		if !reopen {
			return
		}
		d.volume.Store(nil)
		d.rebuild = v.index.brokenBy()
		if err := v.close(); err != nil {
			d.opts.Log.Debug("the disk did not close cleanly", "error", err)
		}
	}
	v, err := d.open(ctx)
	if errors.Is(err, errRebuilding) {
		v, err = d.open(ctx)
	}
	if err == nil {
		v.reopened.Store(true)
		_, err = v.diagnose(false)
	}
	if ctx.Err() == nil {
		d.setFault(err)
	}
	d.volume.Store(v)
}

// diagnose probes the volume. It returns whether to open the disk afresh, and what is wrong.
func (v *volume) diagnose(rested bool) (reopen bool, fault error) {
	defer v.Waits.End(v.Waits.Begin())
	fault = v.probe()
	if fault != nil {
		if gone := v.present(); gone != nil {
			return !device.Exhausted(gone), gone
		}
		if v.furnish() == nil { // perhaps only a file or a folder was taken away
			fault = v.probe()
		}
	}
	if cause := v.index.brokenBy(); cause != nil {
		return true, fmt.Errorf("%w: %v", errRebuilding, cause)
	}
	if fault != nil {
		return false, fault
	}
	v.space.measure()
	if cause := v.index.fs.detached(); cause != nil {
		return rested && v.space.room() >= reopenRoom, cause
	}
	if v.space.room()-v.space.reserved() < fullBelow {
		return false, fmt.Errorf("only its reserve is left: %w", syscall.ENOSPC)
	}
	return false, nil
}

func (v *volume) probe() error {
	if err := v.log.probe(); err != nil || !v.files.failed.Swap(false) {
		return err
	}
	if err := v.files.probe(); err != nil {
		return v.files.fail(err)
	}
	return nil
}

// misconfigured reports whether an error calls for an operator, and is no fault of the disk.
func misconfigured(err error) bool {
	for _, kind := range []error{config.ErrInUse, config.ErrForeignDisk, fs.ErrPermission, syscall.ENOTDIR} {
		if errors.Is(err, kind) {
			return true
		}
	}
	return false
}

// open opens whichever disk is in the folder. If it finds that the index must be rebuilt,
// it fails with errRebuilding, and the next call does that.
func (d *Disk) open(ctx context.Context) (_ *volume, err error) {
	v, fresh, err := d.claim()
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = v.close()
		}
	}()
	d.openedAt = time.Now()
	v.space.measure()
	if fresh || d.rebuild != nil {
		err = d.rebuildIndex(ctx, v, fresh)
	} else {
		err = d.recoverIndex(ctx, v)
	}
	if err != nil {
		return nil, err
	}
	v.start(d.opts.PackBytes)
	return v, nil
}

// claim returns a volume that has no index yet.
func (d *Disk) claim() (_ *volume, fresh bool, err error) {
	dev := &d.device
	defer dev.Waits.End(dev.Waits.Begin())
	// A folder that turns bare under a running store is a mount point without its disk.
	names, err := dev.List(dev.Dir)
	if bare := err == nil && len(names) == 0; bare && d.seenDisk {
		return nil, false, errEmpty
	} else if !bare {
		d.seenDisk = true
	}
	claim, err := d.opts.Claim()
	if err != nil {
		return nil, false, err
	}
	f := &folder{Device: dev}
	f.identity, err = identify(dev)
	fresh = errors.Is(err, errEmpty)
	if fresh {
		f.identity = newIdentity()
		d.opts.Log.Warn("the data folder holds no disk, so it becomes a new one", "disk", formatID(f.id))
		if err = f.makeDir(dev.Dir); err == nil {
			err = f.furnish()
		}
	} else if err == nil {
		_ = f.furnish() // reads can do without; the audit tries again
	}
	if err != nil {
		return nil, false, errors.Join(err, claim.Close())
	}
	d.seenDisk = true
	return newVolume(f, claim, &d.capacity, d.opts.OnDamage), fresh, nil
}

// recoverIndex brings the index up to date, or fails with errRebuilding if it is beyond that.
func (d *Disk) recoverIndex(ctx context.Context, v *volume) error {
	unusable := v.loadIndex()
	if unusable == nil {
		err := v.replayer.catchUp(ctx)
		unusable = v.index.brokenBy()
		if unusable == nil {
			return err
		}
	} else if err := v.blameDisk(unusable); err != nil {
		return err
	}
	d.rebuild = unusable
	return fmt.Errorf("%w: %v", errRebuilding, unusable)
}

func (d *Disk) rebuildIndex(ctx context.Context, v *volume, fresh bool) error {
	if !fresh {
		d.setFault(fmt.Errorf("%w: %v", errRebuilding, d.rebuild))
	}
	if err := v.rebuildIndex(ctx, fresh); err != nil {
		return err
	}
	d.rebuild = nil
	if !fresh {
		d.opts.Log.Warn("the index was rebuilt", "copies", v.index.summarize().copies, "took", time.Since(d.openedAt))
	}
	return nil
}
