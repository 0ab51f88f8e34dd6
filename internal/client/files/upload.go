package files

import (
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/base/stages"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files/saveplan"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// maxNewGrants is how often an upload asks for another grant. One may not do while
// servers are restarting, since its clock dies with them.
const maxNewGrants = 3

// An uploader puts write buffers on the stores, and holds back writers who get too far ahead of it.
type uploader struct {
	router  *metaclient.Router
	blobs   *storeclient.Client
	workers *wait.Workers
	space   *space
	limits  *limits
	moves   chan struct{} // has an item for each upload that is being moved
}

// target is the inode that a buffer is uploaded for. Without an access the inode
// does not exist yet, and the session's own grant covers it.
type target struct {
	ino    uint64
	access *access
	user   uint32 // whose upload it is, if its grant is the session's
}

// upload is one attempt to put a buffer on the stores. The fields after done are
// set by the time it is closed.
type upload struct {
	ino uint64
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

// usable reports whether the attempt has given, or may yet give, a blob that
// can be committed to the inode.
func (u *upload) usable(ino uint64) bool {
	return u != nil && u.ino == ino && (!work.IsClosed(u.done) || u.err == nil && !u.session.Ended())
}

// uploading returns the buffer's upload, starting one if it has none that is usable.
func (up *uploader) uploading(buf *writeBuffer, t target) *upload {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	switch last := buf.upload; {
	case last.usable(t.ino):
	case last != nil && last.ino == t.ino && last.result != nil: // it goes on under the same name, from the copies that were made
		up.startUpload(buf, t, &upload{sound: last.result.Receipts}, last)
	default:
		up.startUpload(buf, t, &upload{}, nil)
	}
	return buf.upload
}

// uploadEarly begins to upload a buffer that is too long to be sent in one piece.
// If that fails nobody is told: whoever next needs the upload tries it again.
func (up *uploader) uploadEarly(buf *writeBuffer, t target, pinned bool) {
	if buf.unsent() <= storeclient.SmallBlob {
		return
	}
	u, session := &upload{}, up.router.LiveSession()
	facts := saveplan.Facts{Pinned: pinned, BothSites: up.router.Sites() == wire.BothSites}
	facts.PrimaryFar, _ = up.router.WherePrimaryIs()
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.upload != nil || buf.state == bufferFreed {
		return
	}
	if session != nil && facts.ReceiptsMayFollow() {
		u.awaited, buf.offered = true, session.NewBlob()
	}
	up.startUpload(buf, t, u, nil)
}

// topUp replaces a finished upload with one that has the copies now required. One that has been moved
// meanwhile is left for the next round to try, since its old stores may be gone.
func (up *uploader) topUp(buf *writeBuffer, t target, have *upload, sound []*wire.Receipt) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if !buf.upload.movedFrom(have) {
		up.startUpload(buf, t, &upload{sound: sound}, have)
	}
}

// uploadBesideSave begins to upload a buffer that has just been offered, without its bytes.
func (up *uploader) uploadBesideSave(buf *writeBuffer, t target) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	up.startUpload(buf, t, &upload{awaited: true}, nil)
}

// startUpload begins the attempt u. The caller holds l.mu.
func (up *uploader) startUpload(buf *writeBuffer, t target, u, have *upload) {
	if buf.upload != nil {
		buf.upload.cancel()
	}
	ctx, cancel := context.WithCancel(up.workers.Context())
	u.ino, u.offered, u.cancel, u.done = t.ino, buf.offered, cancel, make(chan struct{})
	ctx = stages.With(ctx, &u.clock)
	buf.upload, buf.offered = u, nil
	var source *writeBuffer
	if buf.state != bufferFreed {
		source = buf
	}
	up.workers.SpawnAlways(func() {
		defer cancel()
		u.err = up.send(ctx, u, source, t, have)
		for tries := 0; tries < maxNewGrants && errors.Is(u.err, wire.Unauthorized) && u.session != nil; tries++ {
			u.err = up.reauthorize(ctx, u.session, t)
			if u.err != nil {
				break
			}
			u.err = up.send(ctx, u, source, t, have)
		}
		u.err = despiteNewGrants(u.err)
		if u.err == nil && buf.isEvicting() { // a slow writer's upload may have outlasted its stores
			u.result, u.sites = up.move(ctx, u, u.result, source, t)
		}
		if buf.finishUpload(u) {
			up.followStores(ctx, buf, t, u)
		}
	})
}

// finishUpload makes an attempt's outcome known, and reports whether the buffer now has nothing else.
func (buf *writeBuffer) finishUpload(u *upload) (relied bool) {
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

func (up *uploader) job(ctx context.Context, u *upload, source *writeBuffer, t target) storeclient.Upload {
	job := storeclient.Upload{Ino: t.ino, User: t.user, TellPrimary: u.awaited, Grant: func() *wire.Grant {
		if t.access == nil {
			return u.session.Grant()
		}
		return t.access.forSession(ctx, u.session)
	}}
	if u.awaited { // the last copy should be made beside the primary, whose commit waits for its receipt
		_, job.OtherSiteFirst = up.router.WherePrimaryIs()
	}
	if source != nil {
		job.Source, job.Postponed = bufferSource{source}, func() { source.postpone(up.limits.lead) }
	}
	return job
}

func (up *uploader) send(ctx context.Context, u *upload, source *writeBuffer, t target, have *upload) (err error) {
	job := up.job(ctx, u, source, t)
	sites := up.router.Sites()
	switch {
	case have != nil && !have.session.Ended():
		u.session, job.ID = have.session, have.result.Id
		if u.sound == nil {
			u.result, err = up.blobs.TopUp(ctx, job, have.result)
		} else {
			u.result, err = up.blobs.Complete(ctx, job, have.result, u.sound)
		}
	case source == nil:
		return wire.Errorf(wire.SessionExpired, "what was uploaded can no longer be committed, and was too large to keep")
	default:
		u.result = nil // that of a try with an older grant, and perhaps another session
		if u.session, err = up.router.Session(ctx); err != nil {
			return err
		}
		if t.access == nil && !u.session.Numbered(t.ino) {
			return wire.Errorf(wire.SessionExpired, "it ended while a new file was being written")
		}
		job.ID = u.offered
		if job.ID.GetSession() != u.session.ID() {
			job.ID = u.session.NewBlob()
		}
		u.result, err = up.blobs.Upload(ctx, job)
	}
	if sites == up.router.Sites() {
		u.sites = sites
	}
	return err
}

// reauthorize follows a store's refusal of a grant, which has either run out or
// names a session that the client does not yet know to have ended.
func (up *uploader) reauthorize(ctx context.Context, session *metaclient.Session, t target) error {
	err := up.router.Renew(ctx, session)
	if errors.Is(err, wire.SessionExpired) {
		return nil
	}
	if err == nil && t.access != nil {
		_, err = t.access.reopen(ctx, 0)
	}
	return err
}

// awaitStores waits for progress on an upload. It gives up when the grid turns
// read-only, since the stores out of reach would take much longer to say so.
func (up *uploader) awaitStores(ctx context.Context, progress <-chan struct{}) error {
	ticker := time.NewTicker(200 * time.Millisecond)
	defer ticker.Stop()
	for {
		select {
		case <-progress:
			return nil
		case <-ctx.Done():
			return work.Interrupted(ctx)
		case <-ticker.C:
			if err := up.router.Writable(); err != nil {
				return err
			}
		}
	}
}

// finished waits for an upload's outcome.
func (up *uploader) finished(ctx context.Context, u *upload) error {
	if !work.IsClosed(u.done) {
		began := time.Now()
		if err := up.awaitStores(ctx, u.done); err != nil {
			return err
		}
		waited, clock := time.Since(began), stages.Of(ctx)
		permit := min(u.clock.Get(stages.Permit), waited)
		clock.Add(stages.Permit, permit)
		clock.Add(stages.Store, waited-permit)
	}
	if u.err != nil {
		if err := up.router.AwaitWritable(ctx); err != nil {
			return err
		}
	}
	return u.err
}

// lead returns how far a writer may be ahead of the stores just now. A crowd of them
// shares a few leads: filling one each would take all the machine's processors, at
// the expense of small saves, and none of the files would be safe any sooner. The
// caller holds l.mu.
func (up *uploader) lead(buf *writeBuffer) int64 {
	const leads, leastPart = 4, 8
	whole := up.limits.lead
	if buf.taken <= storeclient.PartSize { // the stores may have no turn for it until it is closed
		return whole
	}
	return min(max(leads*whole/max(up.space.spools.Load(), 1), whole/leastPart), whole)
}

// keepPace waits until the stores have taken all but the last part of a buffer.
func (up *uploader) keepPace(ctx context.Context, buf *writeBuffer, t target) error {
	var u *upload
	for {
		buf.mu.Lock()
		if postponed := buf.sealAt != 0 && buf.state == bufferGrowing; postponed || buf.state == bufferFreed || buf.size-buf.taken <= up.lead(buf) {
			buf.mu.Unlock()
			return nil
		}
		changed := buf.nextChange()
		buf.mu.Unlock()
		if u == nil {
			u = up.uploading(buf, t)
		}
		if work.IsClosed(u.done) {
			return up.finished(ctx, u)
		}
		if err := up.awaitStores(ctx, changed); err != nil {
			return err
		}
	}
}

// stored returns a freed buffer's blob, or nil if it has been dropped.
func (buf *writeBuffer) stored(ctx context.Context) *wire.Blob {
	buf.mu.Lock()
	u := buf.upload
	buf.mu.Unlock()
	if u == nil || work.Await(ctx, u.done) != nil || u.result == nil {
		return nil
	}
	return storeclient.BlobOf(u.result)
}
