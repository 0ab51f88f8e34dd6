package unsaved

import (
	"context"
	"errors"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/client/files/saveplan"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// maxNewGrants is how often an upload asks for another grant. One may not do while
// servers are restarting, since its clock dies with them.
const maxNewGrants = 3

// A Target is the inode that a buffer is uploaded for. Without an Access the inode
// does not exist yet, and the session's own grant covers it.
type Target struct {
	Ino    uint64
	Access Access
	User   uint32 // whose upload it is, if its grant is the session's
}

// An Access is the right to write to a file.
type Access interface {
	// ForSession returns a grant for a session's uploads.
	ForSession(context.Context, *metaclient.Session) *wire.Grant
	// Renew replaces a grant that a store has refused.
	Renew(context.Context) error
}

// An Upload is one attempt to put a buffer on the stores. The fields after done are
// set by the time it is closed.
type Upload struct {
	pool *Pool
	ino  uint64
	// offered is the name to use, if a save has named the bytes already. A straggling copy
	// of that request and the next one then cannot both be committed.
	offered *wire.BlobID
	awaited bool // a save may wait at the primary for the receipts
	// sound, in an attempt that goes on from another, has the receipts that count. It is nil if there is no telling.
	sound  []*wire.Receipt
	cancel context.CancelFunc
	clock  stages.Clock
	done   chan struct{}

	session *metaclient.Session
	sites   wire.Sites   // that the copies were made for; zero if that changed meanwhile
	result  *wire.Upload // after a failure, the copies that there are so far, or nil
	err     error
}

// Result returns what a save needs of an upload that has ended. After a failure it has the copies so far, or is nil.
func (u *Upload) Result() *wire.Upload { return u.result }

// Cancel ends the attempt, which keeps the copies that it has made.
func (u *Upload) Cancel() { u.cancel() }

// usable reports whether the attempt has given, or may yet give, a blob that
// can be committed to the inode.
func (u *Upload) usable(ino uint64) bool {
	return u != nil && u.ino == ino && (!work.IsClosed(u.done) || u.err == nil && !u.session.Ended())
}

// Upload returns the buffer's upload, starting one if it has none that is usable.
func (buf *Buffer) Upload(t Target) *Upload {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	switch last := buf.upload; {
	case last.usable(t.Ino):
	case last != nil && last.ino == t.Ino && last.result != nil: // it goes on under the same name, from the copies that were made
		buf.startUpload(t, &Upload{sound: last.result.Receipts}, last)
	default:
		buf.startUpload(t, &Upload{}, nil)
	}
	return buf.upload
}

// UploadEarly begins to upload a buffer that is too long to be sent in one piece.
// If that fails nobody is told: whoever next needs the upload tries it again.
func (buf *Buffer) UploadEarly(t Target) {
	if buf.Unsent() <= storeclient.SmallBlob {
		return
	}
	router := buf.pool.router
	u, session := &Upload{}, router.LiveSession()
	facts := saveplan.Facts{BothSites: router.Sites() == wire.BothSites}
	facts.PrimaryFar, _ = router.WherePrimaryIs()
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.upload != nil || buf.state == bufferFreed {
		return
	}
	if session != nil && facts.ReceiptsMayFollow() {
		u.awaited, buf.offered = true, session.NewBlob()
	}
	buf.startUpload(t, u, nil)
}

// topUp replaces a finished upload with one that has the copies now required. One that has been moved
// meanwhile is left for the next round to try, since its old stores may be gone.
func (buf *Buffer) topUp(t Target, have *Upload, sound []*wire.Receipt) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if !buf.upload.movedFrom(have) {
		buf.startUpload(t, &Upload{sound: sound}, have)
	}
}

// startUpload begins the attempt u. The caller holds buf.mu.
func (buf *Buffer) startUpload(t Target, u, have *Upload) {
	pool := buf.pool
	if buf.upload != nil {
		buf.upload.cancel()
	}
	ctx, cancel := context.WithCancel(pool.workers.Context())
	u.pool, u.ino, u.offered, u.cancel, u.done = pool, t.Ino, buf.offered, cancel, make(chan struct{})
	ctx = stages.With(ctx, &u.clock)
	buf.upload, buf.offered = u, nil
	var source *Buffer
	if buf.state != bufferFreed {
		source = buf
	}
	pool.workers.SpawnAlways(func() {
		defer cancel()
		u.err = pool.send(ctx, u, source, t, have)
		for tries := 0; tries < maxNewGrants && errors.Is(u.err, wire.Unauthorized) && u.session != nil; tries++ {
			u.err = pool.reauthorize(ctx, u.session, t)
			if u.err != nil {
				break
			}
			u.err = pool.send(ctx, u, source, t, have)
		}
		if u.result != nil {
			if err := buf.check(u.result); err != nil {
				u.result, u.err = nil, err
			}
		}
		u.err = storeclient.DespiteNewGrants(u.err)
		if u.err == nil && buf.isEvicting() { // a slow writer's upload may have outlasted its stores
			u.result, u.sites = pool.move(ctx, u, u.result, source, t)
		}
		if buf.finishUpload(u) {
			pool.followStores(ctx, buf, t, u)
		}
	})
}

// finishUpload makes an attempt's outcome known, and reports whether the buffer now has nothing else.
func (buf *Buffer) finishUpload(u *Upload) (relied bool) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	good := u.result != nil && buf.upload == u && !u.session.Ended()
	if good && u.err == nil && buf.state == bufferEvicting {
		buf.free()
	}
	if relied = good && buf.state == bufferFreed; relied {
		buf.reliesOn = u.result
	}
	close(u.done)
	buf.notify()
	return relied
}

func (pool *Pool) job(ctx context.Context, u *Upload, source *Buffer, t Target) storeclient.Upload {
	job := storeclient.Upload{Ino: t.Ino, User: t.User, TellPrimary: u.awaited, Grant: func() *wire.Grant {
		if t.Access == nil {
			return u.session.Grant()
		}
		return t.Access.ForSession(ctx, u.session)
	}}
	if u.awaited { // the last copy should be made beside the primary, whose commit waits for its receipt
		_, job.OtherSiteFirst = pool.router.WherePrimaryIs()
	}
	if source != nil {
		job.Source, job.Postponed = source.source(), func() { source.postpone(pool.Lead) }
	}
	return job
}

func (pool *Pool) send(ctx context.Context, u *Upload, source *Buffer, t Target, have *Upload) (err error) {
	job := pool.job(ctx, u, source, t)
	sites := pool.router.Sites()
	switch {
	case have != nil && !have.session.Ended():
		u.session, job.ID = have.session, have.result.Id
		if u.sound == nil {
			u.result, err = pool.blobs.TopUp(ctx, job, have.result)
		} else {
			u.result, err = pool.blobs.Complete(ctx, job, have.result, u.sound)
		}
	case source == nil:
		return wire.Errorf(wire.SessionExpired, "what was uploaded can no longer be committed, and was too large to keep")
	default:
		u.result = nil // that of a try with an older grant, and perhaps another session
		if u.session, err = pool.router.Session(ctx); err != nil {
			return err
		}
		if t.Access == nil && !u.session.Numbered(t.Ino) {
			return wire.Errorf(wire.SessionExpired, "it ended while a new file was being written")
		}
		job.ID = u.offered
		if job.ID.GetSession() != u.session.ID() {
			job.ID = u.session.NewBlob()
		}
		u.result, err = pool.blobs.Upload(ctx, job)
	}
	if sites == pool.router.Sites() {
		u.sites = sites
	}
	return err
}

// reauthorize follows a store's refusal of a grant, which has either run out or
// names a session that the client does not yet know to have ended.
func (pool *Pool) reauthorize(ctx context.Context, session *metaclient.Session, t Target) error {
	err := pool.router.Renew(ctx, session)
	if errors.Is(err, wire.SessionExpired) {
		return nil
	}
	if err == nil && t.Access != nil {
		err = t.Access.Renew(ctx)
	}
	return err
}

// Stored returns a freed buffer's blob, or nil if it has been dropped.
func (buf *Buffer) Stored(ctx context.Context) *wire.Blob {
	buf.mu.Lock()
	u := buf.upload
	buf.mu.Unlock()
	if u == nil || work.Await(ctx, u.done) != nil || u.result == nil {
		return nil
	}
	return storeclient.BlobOf(u.result)
}
