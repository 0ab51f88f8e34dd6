package disk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const defaultPackBytes = 64 << 20

// A volume is one disk, from when it is opened until it is closed. Whatever goes wrong
// with a volume is cured by opening another, just as a restart would.
type volume struct {
	*folder
	index *index
	log   *packLog // nil until the index has caught up
	space *space
	claim io.Closer

	onDamage func(Name)
	findings atomic.Uint64

	users   sync.RWMutex // held for reading by whatever uses the index or the log
	closing context.Context
	cancel  context.CancelFunc

	// deleting is held for reading by a deletion, from its check of the epoch until it is
	// in the index, and for writing by whatever must not see a deletion half done.
	deleting sync.RWMutex
	// chores is held while packs are reclaimed, or one is audited.
	chores     sync.Mutex
	reclaimer  reclaimer
	shortPacks map[uint64]int64 // the sizes of those that the last audit found wanting; guarded by chores
	audited    atomic.Bool      // every pack has been, since the volume was opened

	reopened     atomic.Bool   // and Suspend has not been called since
	groupMade    atomic.Uint64 // one more than a folder of large copies that is known to be durable
	filesFailed  atomic.Bool   // writing a large copy failed, and no probe has written a file since
	scrubCovered atomic.Int64  // a copy of scrubState.covered, to be read without the disk
}

func newVolume(f *folder, claim io.Closer, capacity *atomic.Int64, onDamage func(Name)) *volume {
	v := &volume{folder: f, claim: claim, onDamage: onDamage, shortPacks: map[uint64]int64{}}
	v.space = &space{folder: f, capacity: capacity, used: func() int64 { return int64(v.index.summarize().used) }}
	v.reclaimer.failedAt = map[uint64]time.Time{}
	v.closing, v.cancel = context.WithCancel(context.Background())
	return v
}

var errNoIndex = errors.New("the index is missing, incomplete, or another disk's")

// loadIndex opens the index that is on the disk, and fails if that is of no use.
func (v *volume) loadIndex() (err error) {
	if v.index, err = openIndex(v.folder, v.fs); err != nil {
		return err
	}
	if v.index.summarize().disk != v.id {
		return errNoIndex
	}
	_, err = v.loadScrub()
	return err
}

// rebuildIndex replaces the index with one that is made from the packs and files.
func (v *volume) rebuildIndex(ctx context.Context, fresh bool) (err error) {
	fs, stuck := v.fs, v.fs.RemoveAll(v.path(indexDir))
	if stuck != nil {
		fs = vfs.NewMem()
	}
	if v.index, err = openIndex(v.folder, fs); err != nil {
		return err
	}
	if stuck != nil {
		v.index.fs.detach(stuck)
	}
	if err := v.catchUp(ctx); err != nil {
		return err
	}
	err = v.index.update(func(u *update) error {
		u.summary.disk = v.id
		if !fresh {
			u.summary.doubted = 1
		}
		return nil
	})
	if now := uint64(time.Now().UnixMilli()); err == nil && fresh {
		err = v.saveScrub(scrubState{covered: now, ended: now})
	}
	if err == nil {
		_ = v.flushIndex(ctx) // if it fails, the probe says why
	}
	return err
}

// start readies a volume whose index has caught up.
func (v *volume) start(packBytes int64) {
	if packBytes == 0 {
		packBytes = min(defaultPackBytes, v.space.reserved()/4)
	}
	v.log = startLog(v.folder, v.index, packBytes, v.space.dropBallast)
	s := v.index.summarize()
	v.findings.Store(s.doubted + s.damaged)
	// No receipt is given while a file is still here.
	names, _ := v.list(v.path(filesDir, incomingDir))
	for _, name := range names {
		_ = v.remove(v.path(filesDir, incomingDir, name)) // or else the next start does
	}
	_ = v.countQuarantine(v.closing.Err) // or else the audit does
}

// enter reports whether the volume is still open. If so, it stays open until leave.
func (v *volume) enter() bool { return v.users.TryRLock() }

func (v *volume) leave() { v.users.RUnlock() }

// close waits for all who have entered.
func (v *volume) close() (err error) {
	v.cancel()
	v.users.Lock() // for good
	if v.log != nil {
		v.log.stop()
		if v.present() == nil {
			_ = v.flushIndex(context.Background()) // it only shortens the next start
		}
	}
	if v.index != nil {
		err = v.index.db.Close()
	}
	return errors.Join(err, v.claim.Close())
}

func (v *volume) flushIndex(ctx context.Context) error {
	if err := v.space.roomFor(flushRoom); err != nil {
		return err
	}
	return v.index.flush(ctx)
}

// blameDisk returns nil if an error is about one file alone. Otherwise it returns what
// to tell the caller: no copy may be given up because the whole disk is away, or
// because the process has run out of memory or descriptors.
func (v *volume) blameDisk(err error) error {
	if exhausted(err) {
		return err
	}
	if err := v.present(); err != nil {
		return errOutOfService(err)
	}
	return nil
}

func errOutOfService(why error) error {
	return wire.Errorf(wire.Unreachable, "the store's disk is out of service: %v", why)
}

func (v *volume) fence(epoch uint64) error {
	if epoch > v.index.summarize().epoch {
		v.deleting.Lock()
		defer v.deleting.Unlock()
		if err := v.log.submit(&job{epoch: epoch}); err != nil {
			return err
		}
	}
	return v.checkEpoch(epoch)
}

func (v *volume) checkEpoch(epoch uint64) error {
	if seen := v.index.summarize().epoch; epoch < seen {
		return wire.Errorf(wire.OldEpoch, "epoch %d has given way to %d", epoch, seen)
	}
	return nil
}

func (v *volume) delete(epoch uint64, names []Name) error {
	v.deleting.RLock()
	defer v.deleting.RUnlock()
	if err := v.checkEpoch(epoch); err != nil {
		return err
	}
	var j job
	var files []place
	for _, name := range names {
		p, found, err := v.index.lookup(v.index.db, name.Serial)
		switch {
		case err != nil:
			return err
		case !found:
			p.Name = name // an earlier try may have failed, and left no record
		case p.Name != name:
			continue
		case p.pack == 0:
			files = append(files, p)
		}
		j.records = append(j.records, record{op: opDelete, place: p})
	}
	if len(j.records) == 0 {
		return nil
	}
	// Files go first: that makes room for the records on a full disk, and a crash in
	// between leaves an entry that will be deleted again, not a file that would be adopted.
	if err := v.removeFiles(files); err != nil {
		return err
	}
	err := v.log.submit(&j)
	if err != nil && v.index.brokenBy() == nil {
		// The records may be on the disk all the same. If the copies were still listed, the
		// grid could take them back, and lose them when the log is next replayed.
		err = errors.Join(err, v.index.update(func(u *update) error { return applyJob(u, 0, &j) }))
	}
	return err
}

// setDamage records what was found of copies, and returns those that are still where
// they were looked for. The others were moved or deleted meanwhile, so nothing was found.
func (v *volume) setDamage(places []place, to damage, why string) (there []place, err error) {
	v.deleting.Lock()
	defer v.deleting.Unlock()
	var changed []place
	err = v.index.update(func(u *update) error {
		for _, p := range places {
			now, ok, err := u.holds(p)
			if err != nil {
				return err
			} else if !ok {
				continue
			}
			there = append(there, p)
			if now.damage != to {
				u.remove(now)
				now.damage, changed = to, append(changed, p)
				u.insert(now)
				u.backlog.unlogged = true
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(changed) > 0 {
		v.findings.Add(uint64(len(changed)))
		first := changed[0]
		v.logger.Warn(why, "file", v.pathOf(first), "copies", len(changed), "inode", first.Ino, "serial", fmt.Sprintf("%#x", first.Serial))
	}
	if to != undamaged {
		for _, p := range there {
			v.onDamage(p.Name)
		}
	}
	return there, nil
}
