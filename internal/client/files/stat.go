package files

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/client/files/saveplan"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// What a stat shows of unsaved work is what is then saved. Two things could differ.
//
// The times:
//  1. git writes a file, and records the times that fstat shows.
//  2. git closes the file, and the save takes the primary's clock.
//  3. git finds other times than it recorded, and takes its own file for an edited one.
//
// So a stat dates the unsaved work by the primary's clock, and the save carries those times. See journal/150-shown-times.md.
// The mtime is that of the last write, with or without a stat, as long as the primary will keep one so old.
// Two things matter more. Bytes that overwrite others wait for their writer, so that a crash leaves the old contents,
// even if the time is by then too old to be kept. And no work keeps a time from before a read that lacked it: see OpenedElsewhere.
//
// The size: an unsaved append is shown at the end of the file, but another machine's may be saved first. The
// size then ends inside that machine's record. So a stat saves the appends, unless the vnode leases the whole file.

const (
	// The primary keeps a shown time only if the save comes within wire.MaxShownSkew. So the save begins after
	// saveShownAfter, unless a later write has made the time obsolete, and may bring no more than maxShownBytes.
	saveShownAfter = 2 * time.Second
	maxShownBytes  = 8 << 20
)

// A Question is what a caller of Stat will make of the attributes.
type Question int

const (
	// SizeOnly is the kernel's own question, before a read or a seek.
	SizeOnly Question = iota
	// SizeAndTimes is a program's.
	SizeAndTimes
)

// Stat is Overlay for attributes that a program may rely on. It saves the unsaved work unless it can tell what a save will
// make of that. Writes that are made meanwhile count as later than the call. If the save fails, the answer is Overlay's.
func (e *Engine) Stat(ctx context.Context, a *wire.Attr, q Question) (*wire.Attr, error) {
	v := e.vnodes.find(a.GetIno())
	if v == nil {
		return a, nil
	}
	if err := cmp.Or(e.AwaitSave(ctx, a), v.awaitSaveBeforeRewrite(ctx, q)); err != nil {
		return nil, err
	}
	now, known := e.primaryClock.at(e.clock.Now())
	unchecked := v.hasUncheckedBase()
	v.mu.Lock()
	committed, d := v.committed(a, unchecked), v.latest()
	if !a.Unsaved && e.leaptSince(v.epoch) { // the base may be of a history that was given up, however new it seems
		committed = a
	}
	timesAreSure := d == nil && v.deferred == nil || known && v.saving == nil && (d == nil || d.buffered() <= maxShownBytes && !d.missed)
	if v.sizeIsSure(committed) && (q == SizeOnly || timesAreSure || v.isRewriting()) {
		defer v.mu.Unlock()
		if d != nil && q == SizeAndTimes && known && !d.missed {
			v.date(d, committed, now)
		}
		return v.show(committed), nil
	}
	v.askForWholeLease()
	pending := v.ask(d)
	v.mu.Unlock()

	err := v.awaitForStat(ctx, pending)
	if err == nil {
		err = v.finishSync(ctx, pending)
	}
	if ctx.Err() != nil {
		return nil, work.Interrupted(ctx)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if committed.Generation <= v.base.generation() && !e.leaptSince(v.epoch) {
		committed = v.base.attr
	}
	if err != nil {
		return v.show(committed), nil
	}
	return committed, nil
}

// stuckAfter is longer than a failover holds up a save.
const stuckAfter = 10 * time.Second

var errAwaitsStore = wire.Errorf(wire.Unreachable, "the save may be waiting for a store that is down")

// awaitForStat returns nil once a save has ended, in whatever way. One that waits for a store can take
// ten minutes, and a listing must not, so that counts as a setback does.
func (v *sharedFile) awaitForStat(ctx context.Context, p pendingSave) error {
	return v.awaitUnlessStuck(ctx, p, func(d *dirtySet) bool { return time.Since(d.began) > stuckAfter })
}

// readStuckAfter outlasts the wait for a site whose stores are all dead to be dropped, as a read has nothing else to show.
const readStuckAfter = 50 * time.Second

// syncForRead is sync, with an end to the wait for a store.
func (v *sharedFile) syncForRead(ctx context.Context) error {
	v.mu.Lock()
	pending := v.ask(v.latest())
	v.mu.Unlock()
	if err := v.awaitUnlessStuck(ctx, pending, func(d *dirtySet) bool { return time.Since(d.began) > readStuckAfter }); err != nil {
		return err
	}
	return v.finishSync(ctx, pending)
}

func (v *sharedFile) awaitUnlessStuck(ctx context.Context, p pendingSave, isStuck func(*dirtySet) bool) error {
	for p.dirty != nil && !work.IsClosed(p.dirty.done) {
		if v.mayAwaitStore(ctx, isStuck) {
			return errAwaitsStore
		}
		brief, cancel := context.WithTimeout(ctx, time.Second)
		err := p.waitFor(brief, p.dirty.done)
		if cancel(); isSetback(err) || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

func (v *sharedFile) mayAwaitStore(ctx context.Context, isStuck func(*dirtySet) bool) bool {
	v.mu.Lock()
	stuck := v.saving != nil && isStuck(v.saving)
	v.mu.Unlock()
	if !stuck {
		return false
	}
	stores, _ := v.engine.Stores(ctx) // without a list, the wait goes on
	return slices.ContainsFunc(stores, func(s *wire.StoreInfo) bool {
		return s.State == wire.StoreInfo_DOWN && v.engine.router.Sites().Has(int(s.Site))
	})
}

// isRewriting reports whether the open dirty set overwrites bytes, and nobody has asked for its save. The caller holds v.mu.
func (v *sharedFile) isRewriting() bool {
	d, size := v.open, v.base.size()
	if v.saving != nil {
		size = v.saving.layers.size(size)
	}
	return d != nil && d.demanded() <= saveplan.Background && d.layers.overwrites(size)
}

// awaitSaveBeforeRewrite lets an earlier save take its times, so that a rewrite can be given later ones.
func (v *sharedFile) awaitSaveBeforeRewrite(ctx context.Context, q Question) error {
	var earlier pendingSave
	v.mu.Lock()
	if q == SizeAndTimes && v.isRewriting() {
		earlier = v.watch(v.saving)
	}
	v.mu.Unlock()
	if v.awaitForStat(ctx, earlier) != nil && ctx.Err() != nil {
		return work.Interrupted(ctx)
	}
	return nil
}

// OpenedElsewhere comes before another client reads a file. What only extends the file is saved for that reader,
// since it may be a log that is about to be copied and truncated. The rest takes the time of its save,
// or make would take what the reader builds from the old bytes to be up to date.
func (e *Engine) OpenedElsewhere(ctx context.Context, ino uint64) {
	v := e.vnodes.find(ino)
	if v == nil {
		return
	}
	v.mu.Lock()
	pending := v.watch(v.saving)
	if d := v.open; d != nil {
		if !v.isRewriting() && !d.lease.isInRecord() && d.buffered() <= maxShownBytes {
			pending = v.ask(d)
		} else {
			d.missed, d.shown.mtime, d.shown.ctime = true, 0, 0
		}
	}
	v.mu.Unlock()
	_ = pending.wait(ctx) // its writer hears of a failure
}

// sizeIsSure reports whether no other machine's append can come between some committed attributes and the unsaved appends.
func (v *sharedFile) sizeIsSure(committed *wire.Attr) bool {
	l := v.lease
	return !v.unsaved().hasAppends() || l.allows(everything) && l.found.GetGeneration() <= committed.GetGeneration()
}

// askForWholeLease spares a lone appender a save at each stat, as some loggers make one for every line.
// It ends a lease that is only for appends, so that the next is asked for whole.
func (v *sharedFile) askForWholeLease() {
	if l := v.lease; !v.statted && v.unsaved().hasAppends() && !l.covers(everything) {
		v.statted, l.state = true, leaseEnded
	}
}

// shownTimes are those that a stat has shown for a dirty set. Each is zero until then, and again after a later change.
type shownTimes struct {
	mtime, ctime int64
	timer        Timer
}

// timeOfWrite returns that of a dirty set's last edit by the primary's clock, or zero if its save must take its own time.
// Without a lease nobody tells of a reader that has missed the edit. The caller holds v.mu.
func (v *vnode) timeOfWrite(d *dirtySet) int64 {
	if written, known := v.engine.primaryClock.at(d.written); known && !d.written.IsZero() && d.lease != nil && !d.missed {
		return written
	}
	return 0
}

// date gives the open dirty set times that its save can keep, unless it has them already.
func (v *sharedFile) date(d *dirtySet, committed *wire.Attr, now int64) {
	shown, now := &d.shown, max(now, committed.Ctime+1)
	fresh, saveAfter := shown.mtime == 0 && shown.ctime == 0, saveShownAfter
	if overtaken := max(min(committed.Mtime, committed.Ctime), 0); !d.written.IsZero() && shown.mtime <= overtaken {
		shown.mtime = now
		if written := v.timeOfWrite(d); written > overtaken && now-written < int64(saveShownAfter) {
			shown.mtime, saveAfter = written, saveShownAfter-time.Duration(now-written)
		}
	}
	if (!d.written.IsZero() || d.attrs != nil) && shown.ctime <= committed.Ctime {
		shown.ctime = now
	}
	switch {
	case !fresh:
	case shown.timer != nil:
		shown.timer.Reset(saveAfter)
	default:
		shown.timer = v.engine.clock.AfterFunc(saveAfter, func() {
			v.mu.Lock()
			defer v.mu.Unlock()
			if (shown.mtime != 0 || shown.ctime != 0) && !v.isRewriting() {
				v.demand(d, saveplan.Bystander)
			}
		})
	}
}
