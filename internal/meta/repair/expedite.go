package repair

import (
	"cmp"
	"context"
	"errors"
	"math"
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
	patient      bool // see WithoutAwaitingStores. One who is not must not share the wait of one who is
}

// AllVersions stands for a file's newest generation and all its earlier versions.
const AllVersions = math.MaxUint64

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
	t := target{ino, version, awaitsStores(ctx)}
	// Work that was under way may have looked at the file before the caller's change.
	for fresh := false; ; fresh = true {
		u, first := r.expeditedFiles.join(t)
		if first {
			err := r.contain(func() error { return r.makeWhole(ctx, t) })
			r.expeditedFiles.finish(t, err, ctx.Err() != nil || err != nil && !awaitsStores(ctx))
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

// A stall is a run of tries that have made nothing. The zero value is none.
type stall struct {
	tries int
	since time.Time // the end of the first
	err   error     // of the last. It may have met none, if the cluster state had yet to show that a store is down

	sourceless time.Duration // spent in awaitSource
}

func (s *stall) add(err error) {
	if s.tries == 0 {
		s.since = time.Now()
	}
	s.tries, s.err = s.tries+1, err
}

// hopeless reports whether to give up. A site counts as up a moment before its stores have registered, and our own
// connections to them may come back later still. A site that has died counts as up for a moment too. All are waited out.
func (s *stall) hopeless(sc *clusterState) bool {
	const tries, settling = 5, 5 * time.Second
	patience := settling
	if sc.awaitsDrop() {
		patience = wire.StorelessWait
	} else if s.err != nil && !errors.Is(s.err, wire.Unreachable) {
		patience = 0
	}
	return s.tries >= tries && time.Since(s.since) > patience
}

// sourcePatience is as long as a client waits for a change without news.
const sourcePatience = 10 * time.Minute

type hasteKey struct{}

// WithoutAwaitingStores returns a context in which Expedite does not wait long for a store that is down.
func WithoutAwaitingStores(ctx context.Context) context.Context {
	return context.WithValue(ctx, hasteKey{}, true)
}

func awaitsStores(ctx context.Context) bool { return ctx.Value(hasteKey{}) == nil }

// awaitSource waits a little for news of the stores, unless patience has run out. Earlier tries no longer count.
func (s *stall) awaitSource(ctx context.Context, sc *clusterState) (waited bool) {
	if s.sourceless > sourcePatience {
		return false
	}
	began := time.Now()
	select {
	case <-sc.outdated:
	case <-time.After(time.Second): // the file may have been replaced
	case <-ctx.Done():
		return false
	}
	*s = stall{sourceless: s.sourceless + time.Since(began)}
	return true
}

// awaitsSource reports whether a blob cannot be read until a store returns that has not yet been given up.
func (sc *clusterState) awaitsSource(d catalog.QueueEntry) (expected bool) {
	for _, c := range d.Copies {
		switch s := sc.stores[c.Store]; {
		case s == nil || c.Damaged:
		case sc.readable(c.Store):
			return false
		case s.State == catalog.Down && sc.sites.Has(c.Site):
			expected = true
		}
	}
	return expected
}

func (r *Repairer) makeWhole(ctx context.Context, t target) error {
	var tried []catalog.QueueEntry
	var triedFor wire.Sites
	var stalled stall
	var booked *booking
	release := func() {}
	defer func() {
		release()
		for _, d := range tried {
			r.expedited.drop(d.BlobName)
		}
	}()
	for rested := true; ; {
		sc := r.clusterState.Load() // before the look, so that no later news is missed
		short, err := r.survey(ctx, t)
		if err != nil || len(short) == 0 {
			return err
		}
		if len(short) < len(tried) || len(tried) > 0 && tried[0].ID != short[0].ID || triedFor != sc.sites {
			stalled = stall{}
		}
		tried, triedFor = short, sc.sites
		if awaitsStores(ctx) && slices.ContainsFunc(short, sc.awaitsSource) && stalled.awaitSource(ctx, sc) {
			booked = nil
			continue
		}
		if stalled.hopeless(sc) {
			return cannotRepair(t.ino, stalled.err)
		}
		if stalled.tries > 0 && !rested {
			if rested = wait.Sleep(ctx, time.Duration(min(stalled.tries, 4))*100*time.Millisecond); !rested {
				return ctx.Err()
			}
			continue
		}
		if booked == nil {
			release()
			if booked, release, err = r.takeOverAndBook(ctx, t, short); err != nil {
				release = func() {}
				return err
			}
		}
		err = r.copyUntilWhole(ctx, sc, t, short, booked)
		if err != nil || r.clusterState.Load().news != sc.news {
			booked = nil // the stores or the mode may not be those that it was made for
		}
		stalled.add(err)
		rested = false
	}
}

// takeOver claims blobs for a save that waits. A copy in the background has only a small share of the link, so a large
// one is called off, to be begun again. A small one is merely made twice. It reports whether any was called off.
func (r *Repairer) takeOver(backlog []catalog.QueueEntry) (calledOff bool) {
	for _, d := range backlog {
		r.expedited.take(d.BlobName)
		if callOff, ok := r.callOffs.Load(d.BlobName); ok {
			callOff.(context.CancelFunc)()
			calledOff = true
		}
	}
	return calledOff
}

// untilTakenOver returns the context for copies in the background.
func (r *Repairer) untilTakenOver(ctx context.Context, backlog []catalog.QueueEntry) (_ context.Context, done func()) {
	ctx, callOff := context.WithCancel(ctx)
	large := slices.DeleteFunc(slices.Clone(backlog), func(d catalog.QueueEntry) bool { return d.Size <= batchBytes })
	for _, d := range large {
		if r.callOffs.Store(d.BlobName, callOff); r.expedited.has(d.BlobName) {
			callOff()
		}
	}
	return ctx, func() {
		for _, d := range large {
			r.callOffs.Delete(d.BlobName)
		}
		callOff()
	}
}

// takeOverAndBook is book, but allows for the room that copies which it calls off have yet to give back.
func (r *Repairer) takeOverAndBook(ctx context.Context, t target, short []catalog.QueueEntry) (*booking, func(), error) {
	calledOff := r.takeOver(short)
	booked, release, err := r.book(ctx, t, short)
	if calledOff && errors.Is(err, wire.NoSpace) && wait.Sleep(ctx, bookingLingers) {
		booked, release, err = r.book(ctx, t, short)
	}
	return booked, release, err
}

func (r *Repairer) shortfalls(ctx context.Context, t target, sites wire.Sites) ([]catalog.QueueEntry, error) {
	return view(ctx, r, func(rd kv.Reader) ([]catalog.QueueEntry, error) { return t.shortfalls(rd, sites, batchBlobs) })
}

func (t target) shortfalls(rd kv.Reader, sites wire.Sites, limit int) ([]catalog.QueueEntry, error) {
	if t.version == AllVersions {
		return catalog.AllShortfalls(rd, t.ino, sites, limit)
	}
	if t.version != 0 {
		return catalog.VersionShortfalls(rd, t.ino, t.version, sites, limit)
	}
	return catalog.Shortfalls(rd, t.ino, sites, limit)
}

// Survey is Expedite without the copying. It lets saves build on a large file that is whole already.
func (r *Repairer) Survey(ctx context.Context, ino uint64) error {
	return r.contain(func() error {
		_, err := r.survey(ctx, target{ino: ino})
		return err
	})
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
	r.takeOver(backlog)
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

// EachListed visits the files that list returns, a page to each view of the keys. visit may wait.
func (r *Repairer) EachListed(ctx context.Context, list func(r kv.Reader, from [][]byte) ([]uint64, [][]byte, error), visit func(ino uint64)) (err error) {
	for at, more := [][]byte(nil), true; more && err == nil; more = at != nil {
		var page []uint64
		var next [][]byte
		page, err = view(ctx, r, func(rd kv.Reader) (inos []uint64, err error) {
			inos, next, err = list(rd, at)
			return inos, err
		})
		for _, ino := range page {
			visit(ino)
		}
		at, err = next, cmp.Or(err, ctx.Err())
	}
	return err
}

// EachSingleSite visits the chosen files that lack a copy at one site, some perhaps twice. visit may wait.
func (r *Repairer) EachSingleSite(ctx context.Context, chosen func(r kv.Reader, ino uint64) bool, visit func(ino uint64)) error {
	// The indexes come first, since a blob passes from there to a queue when its copy is given up.
	if err := r.eachOnTroubledStores(ctx, chosen, visit); err != nil {
		return err
	}
	// A blob that passes from one queue to the other gets a new place, which a second round finds.
	var after uint64
	for range 2 {
		last, err := view(ctx, r, catalog.LastPlace)
		for _, need := range []catalog.Need{catalog.Endangered, catalog.OneSite} {
			for span := (catalog.Span{After: after, Through: last}); err == nil && !empty(span); {
				var page []uint64
				page, err = view(ctx, r, func(rd kv.Reader) ([]uint64, error) { return queuedFiles(rd, need, &span, chosen) })
				for _, ino := range page {
					visit(ino)
				}
				err = cmp.Or(err, ctx.Err())
			}
		}
		if after = last; err != nil {
			return err
		}
	}
	return nil
}

// eachOnTroubledStores finds the files that are in no queue, because their missing copy is expected back.
func (r *Repairer) eachOnTroubledStores(ctx context.Context, chosen func(kv.Reader, uint64) bool, visit func(ino uint64)) error {
	stores, err := view(ctx, r, catalog.TroubledStores)
	for _, store := range stores {
		for after, more := uint64(0), true; more && err == nil; more = after != 0 {
			var page []uint64
			page, err = view(ctx, r, func(rd kv.Reader) (inos []uint64, err error) {
				inos, after, err = catalog.ShortFilesOn(rd, store, after)
				return slices.DeleteFunc(inos, func(ino uint64) bool { return !chosen(rd, ino) }), err
			})
			for _, ino := range page {
				visit(ino)
			}
			err = cmp.Or(err, ctx.Err())
		}
	}
	return err
}

// queuedFiles returns the chosen files in the first page of a span, and takes that page off it.
func queuedFiles(rd kv.Reader, need catalog.Need, span *catalog.Span, chosen func(kv.Reader, uint64) bool) (inos []uint64, err error) {
	whole, seen := *span, 0
	span.After = span.Through
	err = catalog.EachQueued(rd, need, whole, func(d catalog.QueueEntry) bool {
		if chosen(rd, d.Ino) {
			inos = append(inos, d.Ino)
		}
		if seen++; seen == batchBlobs {
			span.After = d.Place
		}
		return seen < batchBlobs
	})
	return slices.Compact(inos), err
}
