package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// expeditedFiles is the files that saves are waiting for. However many saves wait for one
// file, one of them does the work and the rest sleep.
type expeditedFiles struct {
	mu    sync.Mutex
	files map[target]*expeditedFile
}

// A target is a file's newest generation, or one of its earlier versions.
type target struct {
	ino, version uint64
}

type expeditedFile struct {
	done      chan struct{}
	err       error
	abandoned bool // its save was withdrawn, so another must take over
}

// join returns the work on a file, and whether the caller is the one to do it.
func (all *expeditedFiles) join(t target) (u *expeditedFile, first bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if u := all.files[t]; u != nil {
		return u, false
	}
	if all.files == nil {
		all.files = make(map[target]*expeditedFile)
	}
	all.files[t] = &expeditedFile{done: make(chan struct{})}
	return all.files[t], true
}

func (all *expeditedFiles) finish(t target, err error, abandoned bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	u := all.files[t]
	delete(all.files, t)
	u.err, u.abandoned = err, abandoned
	close(u.done)
}

// Expedite makes a file whole for the present mode, ahead of all other repair. A save is
// waiting for it. It returns as soon as the file is whole, be it by a new copy or by a
// store's return, and that can take as long as copying the whole file.
func (r *Repairer) Expedite(ctx context.Context, ino uint64) error {
	return r.ExpediteVersion(ctx, ino, 0)
}

// Fetched returns the bytes that stores have fetched from one another in this epoch. It rises even in the midst of
// a large blob. It counts every file's, since a copy may be waiting its turn behind others.
func (r *Repairer) Fetched() uint64 { return r.fetched.Load() }

// ExpediteVersion is Expedite for an earlier version that is to be put back, or with zero for the newest generation.
func (r *Repairer) ExpediteVersion(ctx context.Context, ino, version uint64) error {
	t := target{ino, version}
	// Work that was under way may have looked at the file before the caller's change.
	for fresh := false; ; fresh = true {
		u, first := r.expeditedFiles.join(t)
		if first {
			err := r.contain(func() error { return r.makeWhole(ctx, t) })
			r.expeditedFiles.finish(t, err, ctx.Err() != nil)
			return err
		}
		select {
		case <-u.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if !u.abandoned && (fresh || u.err != nil) {
			return u.err
		}
	}
}

func (r *Repairer) makeWhole(ctx context.Context, t target) error {
	// A site counts as up a moment before its stores have registered, and until then a try makes
	// nothing, with no error. Our own connections to them may come back later still. Both are waited out.
	const tries, registering = 4, 5 * time.Second
	began := time.Now()
	var before []catalog.QueueEntry
	var booked *booking
	release := func() {}
	defer func() { release() }()
	for failures, rested := 0, true; ; {
		sc := r.clusterState.Load() // before the look, so that no later news is missed
		short, err := r.survey(ctx, t)
		if err != nil || len(short) == 0 {
			return err
		}
		if len(before) > 0 && before[0].ID != short[0].ID {
			failures = 0
		}
		before = short
		// A try that met no error may still have made nothing, if the cluster state had yet to
		// show that a store is down.
		if failures > 0 && !rested {
			rested = wait.Sleep(ctx, time.Duration(failures)*100*time.Millisecond)
			if !rested {
				return ctx.Err()
			}
			continue
		}
		// A small blob is copied again rather than wait for a batch in the background.
		mine := slices.DeleteFunc(slices.Clone(short), func(d catalog.QueueEntry) bool { return d.Size > batchBytes && r.busy.has(d.BlobName) })
		if len(mine) == 0 {
			select {
			case <-r.busy.dropped(short[0].BlobName):
			case <-sc.outdated:
			case <-ctx.Done():
				return ctx.Err()
			}
			continue
		}
		if booked == nil {
			release()
			if booked, release, err = r.book(ctx, t, short); err != nil {
				release = func() {}
				return err
			}
		}
		err = r.copyUntilWhole(ctx, sc, t, mine, booked)
		if err != nil || r.clusterState.Load().news != sc.news {
			booked = nil // the stores or the mode may not be those that it was made for
		}
		if sc.awaitsDrop() && time.Since(began) < wire.StorelessWait {
			failures, rested = max(failures, 1), false
			continue
		}
		why, unplaced := errors.AsType[noTarget](err)
		mayPass := err == nil || unplaced && errors.Is(why, wire.Unreachable)
		if failures == tries && (!mayPass || time.Since(began) > registering) {
			return cannotRepair(t.ino, err)
		}
		failures, rested = min(failures+1, tries), false
	}
}

func (r *Repairer) shortfalls(ctx context.Context, t target, sites wire.Sites) ([]catalog.QueueEntry, error) {
	return view(ctx, r, func(rd kv.Reader) ([]catalog.QueueEntry, error) { return t.shortfalls(rd, sites, batchBlobs) })
}

func (t target) shortfalls(rd kv.Reader, sites wire.Sites, limit int) ([]catalog.QueueEntry, error) {
	if t.version != 0 {
		return catalog.VersionShortfalls(rd, t.ino, t.version, sites, limit)
	}
	return catalog.Shortfalls(rd, t.ino, sites, limit)
}

// survey returns some of a file's shortfalls. If a large file has none, it records
// that, since a save cannot look at so many blobs.
func (r *Repairer) survey(ctx context.Context, t target) ([]catalog.QueueEntry, error) {
	ino, sites := t.ino, r.primary.Sites()
	short, err := r.shortfalls(ctx, t, sites)
	if err != nil || len(short) > 0 || t.version != 0 {
		return short, err
	}
	needed, err := view(ctx, r, func(rd kv.Reader) (bool, error) { return catalog.NeedsSurvey(rd, ino, sites) })
	if err != nil || !needed {
		return nil, err
	}
	token, err := update(ctx, r, func(tx kv.Txn, _ catalog.Env) (uint64, error) { return catalog.BeginSurvey(tx, ino, sites) })
	if err != nil {
		return nil, err
	}
	short, err = r.shortfalls(ctx, t, sites)
	if err != nil || len(short) > 0 {
		return short, err
	}
	return nil, r.primary.Update(ctx, func(tx kv.Txn, _ catalog.Env) error { return catalog.EndSurvey(tx, ino, token) })
}

// copyUntilWhole makes the copies that blobs lack, but stops if the file becomes
// whole without them, or the mode comes to ask for others.
func (r *Repairer) copyUntilWhole(ctx context.Context, sc *clusterState, t target, backlog []catalog.QueueEntry, booked *booking) error {
	const workers = 8
	sites := r.primary.Sites()
	copying, stop := context.WithCancel(ctx)
	defer stop()
	for _, d := range backlog {
		r.expedited.take(d.BlobName)
	}
	done := make(chan error, 1)
	parts := slices.Collect(slices.Chunk(backlog, (len(backlog)+workers-1)/workers))
	go func() {
		var group sync.WaitGroup
		errs := make([]error, len(parts))
		for i, part := range parts {
			group.Go(func() { errs[i] = r.contain(func() error { return r.replicate(copying, part, booked) }) })
		}
		group.Wait()
		done <- errors.Join(errs...)
	}()
	for {
		select {
		case err := <-done:
			return err
		case <-sc.outdated:
		}
		sc = r.clusterState.Load()
		if short, err := r.shortfalls(ctx, t, sites); err == nil && len(short) == 0 || r.primary.Sites() != sites {
			stop()
			<-done
			return nil
		}
	}
}

func cannotRepair(ino uint64, cause error) error {
	if cause == nil {
		return wire.Errorf(wire.Unreachable, "inode %d is short of a copy, and new ones do not count", ino)
	}
	return wire.Errorf(wire.KindOf(cause), "inode %d is short of a copy that cannot be made: %v", ino, cause)
}
