// Package disk is a store's disk: immutable copies of blobs, named by serial,
// with a checksum for every block.
//
// The packs are the log. Every change is a record appended to the newest pack, and a
// small copy's bytes follow its record, so a whole group of uploads costs one sync. A
// large copy is a file of its own, whose name says what it is. The index, on Pebble
// with no log of its own, trails both and can be rebuilt from them.
//
// A Disk outlasts faults by opening one volume after another. A volume's parts, each on those before it:
//   - package device does the I/O, and a folder names one disk's files on it;
//   - the index says where each copy is, and the copySet reads them and notes their damage;
//   - the packLog and largeFiles write them;
//   - the replayer, reclaimer, auditor and scrubber keep the index and the files in agreement.
//
// Invariants:
//   - A serial is handed out only when its copy is durable, and never names another blob.
//   - A copy is removed by nothing but a Delete that names it. One that is found missing
//     or rotten is listed as damaged. Bytes that cannot be accounted for go into quarantine.
//   - No byte is returned before its block's checksum has been verified.
//   - A copy is blamed for an error only if the disk as a whole can still be read.
//   - A pack is removed only when the index on disk has taken in all of it, and no copy
//     lives in it.
//
// Lock order: reclaimer.mu, copySet.deleting, packLog.mu, index.writing, the rest.
// journal/a-disk-that-describes-itself.md says why it is built this way.
//
// Why it is built this way:
//   - journal/017-copies-are-named-by-serial.md
//   - journal/019-packs-are-the-log.md
//   - journal/054-large-file-throughput.md
package disk

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/store/disk/device"
)

// MaxPacked is the size of the largest copy that is kept in a pack.
const MaxPacked = 256 << 10

// Blob says whose bytes a copy holds.
type Blob struct{ Ino, Session, Number uint64 }

// Name names a copy. An operation finds the copy only if all of it matches.
type Name struct {
	Blob
	Serial uint64
}

// Copy describes a durable copy.
type Copy struct {
	Name
	Size     int64
	Checksum uint32
	// Damaged is set by List if the copy was found missing, cut short or rotten.
	Damaged bool
}

// Options configures a Disk.
type Options struct {
	Log *slog.Logger
	// Claim makes sure that the folder is this store's, and locks it until the result is
	// closed. It is called each time that the disk is opened, since it may be another by then.
	Claim func() (io.Closer, error)
	// OnDamage hears of each copy that is found damaged. It must not block.
	OnDamage func(Name)
	// PackBytes is the size at which a pack is closed. Zero means 64 MiB, or
	// less on a disk whose reserve could not take in so large a pack.
	PackBytes int64
}

// A Disk is whichever disk is in a store's data folder. It outlasts that disk's faults:
// calls fail with Unreachable while it is out of service, and Check brings it back.
//
// Its owner calls Check, Tend, Audit and Scrub over and over, each from one goroutine.
// A Disk is safe for concurrent use, but Close must come after all other calls.
type Disk struct {
	device device.Device
	opts   Options

	volume   atomic.Pointer[volume] // nil while the disk is closed
	fault    atomic.Pointer[wire.DiskFault]
	capacity atomic.Int64
	scrubbed atomic.Int64 // bytes

	opening  sync.Mutex // held by Check; guards the rest
	openedAt time.Time
	seenDisk bool  // the folder has been something other than empty
	rebuild  error // why the index must be rebuilt at the next opening
}

// Open opens the disk in dir, or makes an empty one. It serves reads and deletions at
// once, and takes new copies after Begin.
//
// Open fails only if the folder is not the store's to use. If the disk is faulty, or its
// index must be rebuilt, Fault says so, and the rest is left to Check.
func Open(fs vfs.FS, dir string, o Options) (*Disk, error) {
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	if o.Claim == nil {
		o.Claim = func() (io.Closer, error) { return io.NopCloser(nil), nil }
	}
	if o.OnDamage == nil {
		o.OnDamage = func(Name) {}
	}
	d := &Disk{device: device.Device{FS: fs, Dir: dir, Log: o.Log}, opts: o}
	v, err := d.open(context.Background())
	if misconfigured(err) {
		return nil, err
	}
	d.volume.Store(v)
	d.setFault(err)
	return d, nil
}

// Close releases the disk. It adds nothing to what is already durable.
func (d *Disk) Close() (err error) {
	if v := d.volume.Swap(nil); v != nil {
		err = v.close()
	}
	return errors.Join(err, d.device.Close())
}

var errReopening = errors.New("it is being opened again")

// enter returns the volume, which stays open until the caller leaves it.
func (d *Disk) enter() (*volume, error) {
	if v := d.volume.Load(); v != nil && v.enter() {
		return v, nil
	}
	if fault := d.fault.Load(); fault != nil {
		return nil, errOutOfService(errors.New(fault.Reason))
	}
	return nil, errOutOfService(errReopening)
}

func (d *Disk) with(do func(*volume) error) error {
	v, err := d.enter()
	if err != nil {
		return err
	}
	defer v.leave()
	return do(v)
}

// during is with for long work, which must give way when the volume is to be closed.
func (d *Disk) during(ctx context.Context, do func(context.Context, *volume) error) error {
	return d.with(func(v *volume) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(v.closing, cancel)()
		err := do(ctx, v)
		if err != nil && v.closing.Err() != nil {
			return errOutOfService(errReopening)
		}
		return err
	})
}

// peek reads something that is in memory, or returns zero while the disk is closed.
func peek[T any](d *Disk, get func(*volume) T) (value T) {
	if v := d.volume.Load(); v != nil {
		value = get(v)
	}
	return value
}

// ID tells this disk from every other, but not from a backup of itself. It is zero while
// the disk is closed.
func (d *Disk) ID() uint64 { return peek(d, func(v *volume) uint64 { return v.id }) }

// Active reports whether the disk is between Begin and Suspend. An incarnation also ends when
// Check opens the disk again, which is to its owner just as if it had restarted.
func (d *Disk) Active() bool {
	return peek(d, func(v *volume) bool { return v.log.serials.incarnation() != 0 })
}

// Findings rises whenever the disk finds that it does not hold what it thought. It starts
// at zero when the disk is opened, unless there is such news that may not have been heard.
func (d *Disk) Findings() uint64 { return peek(d, func(v *volume) uint64 { return v.findings.Load() }) }

// LastSerial returns the highest serial that is known to have been made durable.
func (d *Disk) LastSerial() uint64 {
	return peek(d, func(v *volume) uint64 { return v.index.summarize().lastSerial })
}

// Epoch returns the newest that Fence has been given.
func (d *Disk) Epoch() uint64 { return peek(d, (*volume).epoch) }

// Quarantined reports what the last audit found in quarantine.
func (d *Disk) Quarantined() Quarantine { return peek(d, (*volume).quarantined) }

// SetCapacity limits the sum of the copies' sizes. Zero leaves only the disk's limit.
func (d *Disk) SetCapacity(bytes int64) { d.capacity.Store(bytes) }

// Space reports on the space for new copies.
func (d *Disk) Space() Space { return peek(d, func(v *volume) Space { return v.space.report() }) }

// Suspend refuses new copies until Begin, and returns the serial through which the disk vouches for its copies.
func (d *Disk) Suspend() uint64 {
	return peek(d, func(v *volume) uint64 {
		v.log.suspend()
		v.reopened.Store(false)
		return v.index.summarize().vouched()
	})
}

// Begin starts a new incarnation, whose serials are above all earlier ones. It fails if the disk
// was opened again after Suspend, since the incarnation was granted on what is no longer so.
func (d *Disk) Begin(incarnation uint64) error {
	return d.with(func(v *volume) error {
		if v.reopened.Load() {
			return errOutOfService(errReopening)
		}
		if last := v.index.summarize().lastSerial >> wire.IncarnationShift; incarnation <= last || incarnation >= 1<<(64-wire.IncarnationShift) {
			return wire.Errorf(wire.Invalid, "incarnation %d cannot follow incarnation %d", incarnation, last)
		}
		v.log.serials.begin(incarnation)
		return v.index.update(func(u *update) error {
			u.summary.doubted = 0 // whoever granted the incarnation has seen Findings
			return nil
		})
	})
}

// Accepting returns the error with which a copy of this size would fail just now,
// so that its bytes need not be sent in vain.
func (d *Disk) Accepting(size int64) error {
	if err := d.writable(); err != nil {
		return err
	}
	return d.with(func(v *volume) error {
		if v.log.serials.incarnation() == 0 {
			return errSuspended
		}
		if size > v.space.report().Free {
			v.space.measure()
		}
		if size > v.space.report().Free {
			return errFull
		}
		return nil
	})
}

// Small is a copy of up to MaxPacked bytes, whose checksum the caller has verified.
type Small struct {
	Blob
	Data     []byte
	Checksum uint32
}

// Put keeps a small copy, and returns once it is durable.
func (d *Disk) Put(blob Blob, data []byte, checksum uint32) (Copy, error) {
	return d.put(Small{blob, data, checksum}, false)
}

func (d *Disk) put(s Small, background bool) (Copy, error) {
	copies, err := d.putAll([]Small{s}, background)
	if err != nil {
		return Copy{}, err
	}
	return copies[0], nil
}

// PutAll keeps small copies with as few syncs as it can. If it fails, it returns
// the first ones, which are durable.
func (d *Disk) PutAll(all []Small) ([]Copy, error) { return d.putAll(all, false) }

func (d *Disk) putAll(all []Small, background bool) (copies []Copy, err error) {
	if err := d.writable(); err != nil {
		return nil, err
	}
	v, err := d.enter()
	if err != nil {
		return nil, err
	}
	defer v.leave()
	for len(copies) < len(all) {
		j, size := &job{background: background}, int64(0)
		for _, s := range all[len(copies):] {
			if len(s.Data) > MaxPacked {
				return copies, wire.Errorf(wire.TooLarge, "%d bytes do not fit in a pack", len(s.Data))
			}
			j.add(s)
			size += int64(len(s.Data))
			if size >= groupBytes || len(j.records) == maxJobRecords {
				break
			}
		}
		if err := v.space.promise(size, 0); err != nil {
			return copies, err
		}
		err := v.log.submit(j)
		v.space.release(size)
		if err != nil {
			return copies, err
		}
		for _, r := range j.records {
			copies = append(copies, r.Copy)
		}
	}
	return copies, nil
}

// List returns, in order, up to limit of the copies with serials above after and
// no higher than through.
func (d *Disk) List(after, through uint64, limit int) (copies []Copy, more bool, err error) {
	err = d.with(func(v *volume) (err error) {
		copies, more, err = v.index.list(after, through, limit)
		return err
	})
	return copies, more, err
}

// Fence raises the highest epoch seen, durably unless the disk is full, or fails with
// OldEpoch. When it returns, no deletion ordered in an earlier epoch is still under way.
func (d *Disk) Fence(epoch uint64) error {
	return d.with(func(v *volume) error { return v.fence(epoch) })
}

// Delete durably removes those of the copies that exist, unless a later epoch
// has been seen. After any other failure, they may or may not be gone.
func (d *Disk) Delete(epoch uint64, names []Name) error {
	if len(names) > maxJobRecords {
		return wire.Errorf(wire.TooLarge, "%d deletions at once", len(names))
	}
	return d.with(func(v *volume) error { return v.delete(epoch, names) })
}
