package files

import (
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// maxNewGrants is how often an upload asks for another grant. One may not do while
// servers are restarting, since its clock dies with them.
const maxNewGrants = 3

// target is the inode that a log is uploaded for. Without an access the inode
// does not exist yet, and the session's own grant covers it.
type target struct {
	ino    uint64
	access *access
	user   uint32 // whose upload it is, while there is no access to tell
}

// upload is one attempt to put a log on the stores. The fields after done are
// set by the time it is closed.
type upload struct {
	ino uint64
	// offered is the name to use, if a save has named the bytes already. A straggling copy
	// of that request and the next one then cannot both be committed.
	offered *wire.BlobID
	awaited bool // that save waits at the primary for the receipts
	cancel  context.CancelFunc
	clock   stages.Clock
	done    chan struct{}

	session *metaclient.Session
	sites   wire.Sites // that the copies were made for; zero if that changed meanwhile
	result  *wire.Upload
	err     error
}

// usable reports whether the attempt has given, or may yet give, a blob that
// can be committed to the inode.
func (u *upload) usable(ino uint64) bool {
	return u != nil && u.ino == ino && (!isClosed(u.done) || u.err == nil && !u.session.Ended())
}

// uploading returns the log's upload, starting one if it has none that is usable.
func (e *Engine) uploading(l *log, t target) *upload {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.upload.usable(t.ino) {
		e.startUpload(l, t, &upload{}, nil)
	}
	return l.upload
}

// uploadEarly begins to upload a log that is too long to be sent in one piece.
// If that fails nobody is told: whoever next needs the upload tries it again.
func (e *Engine) uploadEarly(l *log, t target) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.upload == nil && !l.freed && l.size > storeclient.SmallBlob {
		e.startUpload(l, t, &upload{}, nil)
	}
}

// topUp replaces a finished upload with one that has the copies now required.
func (e *Engine) topUp(l *log, t target, have *upload) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e.startUpload(l, t, &upload{}, have)
}

// uploadBesideSave begins to upload a log that has just been offered, without its bytes.
func (e *Engine) uploadBesideSave(l *log, t target) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e.startUpload(l, t, &upload{awaited: true}, nil)
}

// startUpload begins the attempt u. The caller holds l.mu.
func (e *Engine) startUpload(l *log, t target, u, have *upload) {
	if l.upload != nil {
		l.upload.cancel()
	}
	ctx, cancel := context.WithCancel(e.ctx)
	u.ino, u.offered, u.cancel, u.done = t.ino, l.offered, cancel, make(chan struct{})
	ctx = stages.With(ctx, &u.clock)
	l.upload, l.offered = u, nil
	var source *log
	if !l.freed {
		source = l
	}
	e.spawn(func() {
		defer cancel()
		u.err = e.send(ctx, u, source, t, have)
		for tries := 0; tries < maxNewGrants && errors.Is(u.err, wire.Unauthorized) && u.session != nil; tries++ {
			if u.err = e.reauthorize(ctx, u.session, t); u.err != nil {
				break
			}
			u.err = e.send(ctx, u, source, t, have)
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		if u.err == nil && l.passing && l.upload == u && !u.session.Ended() {
			l.free()
		}
		close(u.done)
		l.notify()
	})
}

func (e *Engine) send(ctx context.Context, u *upload, source *log, t target, have *upload) (err error) {
	job := storeclient.Upload{Ino: t.ino, User: t.user, TellPrimary: u.awaited, Grant: func() *wire.Grant {
		if t.access == nil {
			return u.session.Grant()
		}
		return t.access.forSession(ctx, u.session)
	}}
	if source != nil {
		job.Source, job.Postponed = logSource{source}, func() { source.postpone(e.limits.lead) }
	}
	sites := e.router.Sites()
	switch {
	case have != nil && !have.session.Ended():
		u.session, job.ID = have.session, have.result.Id
		u.result, err = e.blobs.TopUp(ctx, job, have.result)
	case source == nil:
		return wire.Errorf(wire.SessionExpired, "what was uploaded can no longer be committed, and was too large to keep")
	default:
		if u.session, err = e.router.Session(ctx); err != nil {
			return err
		}
		if t.access == nil && !u.session.Numbered(t.ino) {
			return wire.Errorf(wire.SessionExpired, "it ended while a new file was being written")
		}
		if job.ID = u.offered; job.ID.GetSession() != u.session.ID() {
			job.ID = u.session.NewBlob()
		}
		u.result, err = e.blobs.Upload(ctx, job)
	}
	if sites == e.router.Sites() {
		u.sites = sites
	}
	return err
}

// reauthorize follows a store's refusal of a grant, which has either run out or
// names a session that the client does not yet know to have ended.
func (e *Engine) reauthorize(ctx context.Context, session *metaclient.Session, t target) error {
	err := e.router.Renew(ctx, session)
	if errors.Is(err, wire.SessionExpired) {
		return nil
	}
	if err == nil && t.access != nil {
		_, err = t.access.look(ctx, 0)
	}
	return err
}

// awaitStores waits for progress on an upload. It gives up when the grid turns
// read-only, since the stores out of reach would take much longer to say so.
func (e *Engine) awaitStores(ctx context.Context, progress <-chan struct{}) error {
	ticker := time.NewTicker(200 * time.Millisecond)
	defer ticker.Stop()
	for {
		select {
		case <-progress:
			return nil
		case <-ctx.Done():
			return interrupted(ctx)
		case <-ticker.C:
			if err := e.router.Writable(); err != nil {
				return err
			}
		}
	}
}

// finished waits for an upload's outcome.
func (e *Engine) finished(ctx context.Context, u *upload) error {
	if !isClosed(u.done) {
		began := time.Now()
		if err := e.awaitStores(ctx, u.done); err != nil {
			return err
		}
		waited, clock := time.Since(began), stages.Of(ctx)
		permit := min(u.clock.Get(stages.Permit), waited)
		clock.Add(stages.Permit, permit)
		clock.Add(stages.Store, waited-permit)
	}
	if u.err != nil {
		if err := e.router.Writable(); err != nil {
			return err
		}
	}
	return u.err
}

// lead returns how far a writer may be ahead of the stores just now. A crowd of them
// shares a few leads: filling one each would take all the machine's processors, at
// the expense of small saves, and none of the files would be safe any sooner. The
// caller holds l.mu.
func (e *Engine) lead(l *log) int64 {
	const leads, leastPart = 4, 8
	whole := e.limits.lead
	if l.taken <= storeclient.PartSize { // the stores may have no turn for it until it is closed
		return whole
	}
	return min(max(leads*whole/max(e.space.spools.Load(), 1), whole/leastPart), whole)
}

// keepPace waits until the stores have taken all but the last part of a log.
func (e *Engine) keepPace(ctx context.Context, l *log, t target) error {
	var u *upload
	for {
		l.mu.Lock()
		if postponed := l.sealAt != 0 && !l.sealed; postponed || l.freed || l.size-l.taken <= e.lead(l) {
			l.mu.Unlock()
			return nil
		}
		changed := l.nextChange()
		l.mu.Unlock()
		if u == nil {
			u = e.uploading(l, t)
		}
		if isClosed(u.done) {
			return e.finished(ctx, u)
		}
		if err := e.awaitStores(ctx, changed); err != nil {
			return err
		}
	}
}

// stored returns a freed log's blob, or nil if it has been dropped.
func (l *log) stored(ctx context.Context) *wire.Blob {
	l.mu.Lock()
	u := l.upload
	l.mu.Unlock()
	if u == nil || await(ctx, u.done) != nil || u.err != nil {
		return nil
	}
	return storeclient.BlobOf(u.result)
}
