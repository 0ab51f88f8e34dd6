// Package disk is a store's disk: immutable copies of blobs, named by serial,
// with a checksum for every block.
//
// The packs are the log. Every change is an entry in a frame appended to the
// newest pack, and a small copy's bytes are in that same frame, so a whole group
// of uploads costs one sync. A large copy is a file of its own, synced before its
// entry is logged. The index, on Pebble with no log of its own, trails the packs
// and is brought up to date from their tail at Open.
//
// Invariants:
//   - A serial is handed out only when its copy, and every copy with a lower
//     serial, is durable. What survives a crash is a prefix of the log.
//   - A copy is changed by nothing but a Delete that names it.
//   - No byte is returned before its block's checksum has been verified.
//   - A pack is removed only when no copy lives in it and the index on disk no
//     longer needs it for replay.
//
// Lock order: fence, logMu, mu. Only logMu and fence are held across disk writes.
package disk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/wire"
)

const (
	// MaxPacked is the size of the largest copy that is kept in a pack.
	MaxPacked = 256 << 10

	defaultPackBytes = 64 << 20
	writeCategory    = vfs.WriteCategoryUnspecified
)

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
	// OnDamage hears of each copy that a read finds damaged. It must not block.
	OnDamage func(Name)
	// PackBytes is the size at which a pack is closed. Zero means 64 MiB, or
	// less on a disk whose reserve could not take in so large a pack.
	PackBytes int64
}

// A Disk is safe for concurrent use, but Close must come after all other calls.
type Disk struct {
	fs    vfs.FS
	dir   string
	opts  Options
	index *pebble.DB
	id    uint64

	findings atomic.Uint64
	bad      sync.Map // the serials of damaged copies

	jobs    chan *job
	stopped chan struct{} // closed when the committer has returned
	waits   diskWaits

	segments segments

	living     atomic.Bool   // between Begin and Suspend
	folderMade atomic.Uint64 // one more than a folder that is known to be durable
	scrubbed   atomic.Int64  // bytes

	fence sync.RWMutex // held for reading by a deletion, for writing to raise the epoch

	logMu  sync.Mutex
	serial uint64 // the last one numbered in this life, or zero between lives
	active *activePack
	buffer []byte

	mu       sync.Mutex
	head     checkpoint // of the last frame applied to the index
	packs    map[uint64]*packUse
	newest   uint64 // the highest pack number ever used
	writing  uint64 // the pack being appended to, or zero
	nextFile uint64
	unlogged map[uint64]struct{} // files that are being written
	space    space

	tendMu  sync.Mutex // one Tend at a time; taken before all others
	flushed uint64     // the frame number at the last flush of the index
}

// Open recovers the disk in dir, or makes an empty one. It serves reads and
// deletions at once, and takes new copies after Begin.
func Open(fs vfs.FS, dir string, o Options) (*Disk, error) {
	if o.Log == nil {
		o.Log = slog.New(slog.DiscardHandler)
	}
	if o.OnDamage == nil {
		o.OnDamage = func(Name) {}
	}
	d := &Disk{
		fs: fs, dir: dir, opts: o,
		jobs:     make(chan *job, 1024),
		stopped:  make(chan struct{}),
		packs:    map[uint64]*packUse{},
		unlogged: map[uint64]struct{}{},
	}
	if err := d.recover(); err != nil {
		if d.index != nil {
			err = errors.Join(err, d.index.Close())
		}
		return nil, fmt.Errorf("open the store's disk in %s: %w", dir, err)
	}
	go d.commitGroups()
	return d, nil
}

// Close releases the disk. It adds nothing to what is already durable.
func (d *Disk) Close() error {
	close(d.jobs)
	<-d.stopped
	d.closePack()
	return errors.Join(d.segments.unmap(), d.index.Close())
}

// Suspend refuses new copies until Begin, and returns the highest serial that
// was ever made durable.
func (d *Disk) Suspend() uint64 {
	d.logMu.Lock()
	defer d.logMu.Unlock()
	d.serial = 0
	d.living.Store(false)
	return d.LastSerial()
}

// Begin starts a new life, whose serials are above all earlier ones.
func (d *Disk) Begin(life uint64) error {
	d.logMu.Lock()
	defer d.logMu.Unlock()
	if last := d.LastSerial() >> wire.LifeShift; life <= last || life >= 1<<(64-wire.LifeShift) {
		return wire.Errorf(wire.Invalid, "life %d cannot follow life %d", life, last)
	}
	d.serial = life << wire.LifeShift
	d.living.Store(true)
	return nil
}

// Accepting returns the error with which a copy of this size would fail just now,
// so that its bytes need not be sent in vain.
func (d *Disk) Accepting(size int64) error {
	if !d.living.Load() {
		return errSuspended
	}
	if size > d.Space().Free {
		d.measure()
	}
	if size > d.Space().Free {
		return errFull
	}
	return nil
}

// LastSerial returns the highest serial that was ever made durable.
func (d *Disk) LastSerial() uint64 { return d.checkpoint().lastSerial }

// LastWrite returns how many writes were ever made durable. Only a disk that is put
// back from a backup, or damaged, makes it fall.
func (d *Disk) LastWrite() uint64 { return d.checkpoint().frame }

func (d *Disk) checkpoint() checkpoint {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.head
}

// Small is a copy of up to MaxPacked bytes, whose checksum the caller has verified.
type Small struct {
	Blob
	Data     []byte
	Checksum uint32
}

// Put keeps a small copy, and returns once it is durable.
func (d *Disk) Put(blob Blob, data []byte, checksum uint32) (Copy, error) {
	copies, err := d.PutAll([]Small{{blob, data, checksum}})
	if err != nil {
		return Copy{}, err
	}
	return copies[0], nil
}

// PutAll keeps small copies with as few syncs as it can. If it fails, it returns
// the first ones, which are durable.
func (d *Disk) PutAll(all []Small) (copies []Copy, err error) {
	for len(copies) < len(all) {
		j, size := new(job), int64(0)
		for _, s := range all[len(copies):] {
			if len(s.Data) > MaxPacked {
				return copies, wire.Errorf(wire.TooLarge, "%d bytes do not fit in a pack", len(s.Data))
			}
			j.add(s)
			if size += int64(len(s.Data)); size >= groupBytes || len(j.entries) == maxJobEntries {
				break
			}
		}
		if err := d.reserve(size); err != nil {
			return copies, err
		}
		err := d.submit(j)
		if d.release(size); err != nil {
			return copies, err
		}
		for _, e := range j.entries {
			copies = append(copies, e.Copy)
		}
	}
	return copies, nil
}

// Fence durably raises the highest epoch seen, or fails with OldEpoch. When it
// returns, no deletion ordered in an earlier epoch is still under way.
func (d *Disk) Fence(epoch uint64) error {
	if epoch > d.checkpoint().epoch {
		d.fence.Lock()
		defer d.fence.Unlock()
		if err := d.submit(&job{epoch: epoch}); err != nil {
			return err
		}
	}
	return d.checkEpoch(epoch)
}

func (d *Disk) checkEpoch(epoch uint64) error {
	if seen := d.checkpoint().epoch; epoch < seen {
		return wire.Errorf(wire.OldEpoch, "epoch %d has given way to %d", epoch, seen)
	}
	return nil
}

// Delete durably removes those of the copies that exist, unless a later epoch
// has been seen.
func (d *Disk) Delete(epoch uint64, names []Name) error {
	if len(names) > maxJobEntries {
		return wire.Errorf(wire.TooLarge, "%d deletions at once", len(names))
	}
	d.fence.RLock()
	defer d.fence.RUnlock()
	if err := d.checkEpoch(epoch); err != nil {
		return err
	}
	var j job
	var files []uint64
	for _, name := range names {
		p, err := d.find(name)
		if errors.Is(err, wire.NotFound) {
			continue
		} else if err != nil {
			return err
		}
		if p.file != 0 {
			files = append(files, p.file)
		}
		j.entries = append(j.entries, entry{op: opDelete, Copy: p.Copy})
	}
	if len(j.entries) == 0 {
		return nil
	}
	// Files go first: that makes room for the entries on a full disk, and a crash
	// in between leaves an entry, which will be deleted again, not a nameless file.
	if err := d.removeFiles(files); err != nil {
		return err
	}
	return d.submit(&j)
}

// Tend does one round of housekeeping: it measures the free space, bounds what a
// restart must replay, and reclaims dead space. Call it about once a second.
func (d *Disk) Tend(ctx context.Context) error {
	d.tendMu.Lock()
	defer d.tendMu.Unlock()
	for ctx.Err() == nil {
		d.measure()
		if d.checkpoint().frame-d.flushed > maxReplayFrames {
			if err := d.flushIndex(ctx); err != nil {
				return err
			}
		}
		if more, err := d.reclaim(ctx); err != nil || !more {
			return err
		}
	}
	return ctx.Err()
}
