package disk

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinfs/twinfs/internal/base/diskhealth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const defaultPackBytes = 64 << 20

// A volume is one disk, from when it is opened until it is closed. Whatever goes wrong
// with a volume is cured by opening another, just as a restart would.
type volume struct {
	*copySet
	claim    io.Closer
	space    *space
	files    *largeFiles
	replayer *replayer

	// These are nil until the index has caught up.
	log       *packLog
	reclaimer *reclaimer
	auditor   *auditor

	scrubber *scrubber

	unloggedEpoch atomic.Uint64 // the highest that there was no room to log

	closing  context.Context // ends long work, so that close need not wait for it
	cancel   context.CancelFunc
	reopened atomic.Bool // and Suspend has not been called since
}

func newVolume(f *folder, claim io.Closer, capacity *atomic.Int64, onDamage func(Name)) *volume {
	copies := &copySet{folder: f, onDamage: onDamage}
	v := &volume{copySet: copies, claim: claim, files: &largeFiles{folder: f}, replayer: &replayer{copySet: copies}, scrubber: &scrubber{copies: copies}}
	v.space = &space{folder: f, ballast: diskhealth.NewBallast(f.FS, f.Dir), capacity: capacity, used: func() int64 { return int64(copies.index.summarize().used) }}
	v.closing, v.cancel = context.WithCancel(context.Background())
	return v
}

var errNoIndex = errors.New("the index is missing, incomplete, or another disk's")

// loadIndex opens the index that is on the disk, and fails if that is of no use.
func (v *volume) loadIndex() (err error) {
	if v.index, err = openIndex(v.folder, v.space.ballast.Backing()); err != nil {
		return err
	}
	if v.index.summarize().disk != v.id {
		return errNoIndex
	}
	_, err = v.scrubber.load()
	return err
}

// rebuildIndex replaces the index with one that is made from the packs and files.
func (v *volume) rebuildIndex(ctx context.Context, fresh bool) (err error) {
	fs, stuck := v.space.ballast.Backing(), v.FS.RemoveAll(v.Path(indexDir))
	if stuck != nil {
		fs = vfs.NewMem()
	}
	if v.index, err = openIndex(v.folder, fs); err != nil {
		return err
	}
	if stuck != nil {
		v.index.fs.detach(stuck)
	}
	if err := v.replayer.catchUp(ctx); err != nil {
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
		err = v.scrubber.save(scrubState{covered: now, ended: now})
	}
	if err == nil {
		_ = flushIndex(ctx, v.index, v.space) // if it fails, the probe says why
	}
	return err
}

// start readies a volume whose index has caught up.
func (v *volume) start(packBytes int64) {
	if packBytes == 0 {
		packBytes = min(defaultPackBytes, v.space.reserved()/4)
	}
	v.log = startLog(v.folder, v.index, packBytes, v.space.ballast)
	v.replayer.serials = &v.log.serials
	v.reclaimer = &reclaimer{copySet: v.copySet, log: v.log, space: v.space, replayer: v.replayer, failedAt: map[uint64]time.Time{}}
	v.auditor = &auditor{copySet: v.copySet, writing: &v.log.writing, replayer: v.replayer, reclaimer: v.reclaimer, shortPacks: map[uint64]int64{}}
	v.reclaimer.onRemoved = v.auditor.forget
	s := v.index.summarize()
	v.findings.Store(s.doubted + s.damaged)
	// No receipt is given while a file is still here.
	names, _ := v.List(v.Path(filesDir, incomingDir))
	for _, name := range names {
		_ = v.remove(v.Path(filesDir, incomingDir, name)) // or else the next start does
	}
	_ = v.countQuarantine(v.closing.Err) // or else the audit does
}

// close waits for all who have entered.
func (v *volume) close() (err error) {
	v.cancel()
	v.shut()
	if v.log != nil {
		v.log.stop()
		if v.present() == nil {
			_ = flushIndex(context.Background(), v.index, v.space) // it only shortens the next start
		}
	}
	if v.index != nil {
		err = v.index.db.Close()
	}
	return errors.Join(err, v.claim.Close())
}

func flushIndex(ctx context.Context, x *index, s *space) error {
	if err := s.roomFor(flushRoom); err != nil {
		return err
	}
	return x.flush(ctx)
}

func (v *volume) fence(epoch uint64) error {
	if epoch > v.index.summarize().epoch {
		v.deleting.Lock()
		defer v.deleting.Unlock()
		// A full disk must still take orders, as only a deletion can help it. Should it restart
		// before it has logged the epoch, older orders are void all the same: they name its incarnation.
		if err := v.log.submit(&job{epoch: epoch}); errors.Is(err, syscall.ENOSPC) {
			v.unloggedEpoch.Store(max(v.unloggedEpoch.Load(), epoch))
		} else if err != nil {
			return err
		}
	}
	return v.checkEpoch(epoch)
}

func (v *volume) epoch() uint64 { return max(v.index.summarize().epoch, v.unloggedEpoch.Load()) }

func (v *volume) checkEpoch(epoch uint64) error {
	if seen := v.epoch(); epoch < seen {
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
	j := job{epoch: v.unloggedEpoch.Load(), frees: true}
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
	if err := v.files.removeAll(files, v.log.serials.lowWater); err != nil {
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
