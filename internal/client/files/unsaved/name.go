package unsaved

import (
	"context"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/client/files/work"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A save need not wait for its last blob. It can name the blob, whose stores then give the primary their receipts.
// See journal/095-receipts-go-to-the-primary.md.

// Nameable returns the buffer's size if a save could name it, and otherwise zero. An upload that has ended
// is left to its own receipts, which may be from other stores than the primary has heard of.
func (buf *Buffer) Nameable() int64 {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if !buf.isNameable() {
		return 0
	}
	return buf.size
}

func (buf *Buffer) isNameable() bool {
	u := buf.upload
	return buf.state == bufferSealed && (u == nil || u.awaited && !work.IsClosed(u.done))
}

// UploadToBeNamed begins a sealed buffer's upload, unless it has had one.
func (buf *Buffer) UploadToBeNamed(session *metaclient.Session, t Target) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.upload == nil && buf.state == bufferSealed {
		buf.offered = session.NewBlob()
		buf.startUpload(t, &Upload{awaited: true}, nil)
	}
}

// Name returns the buffers as a save's uploads. One is still on its way, and is only named. The others have been waited for.
// It follows UploadToBeNamed, and fails with NeedsCopy if none can be named any longer.
func Name(ctx context.Context, session *metaclient.Session, t Target, buffers []*Buffer) ([]*wire.Upload, error) {
	i := slices.IndexFunc(buffers, func(buf *Buffer) bool { return buf.Nameable() > 0 })
	if i < 0 {
		return nil, wire.NeedsCopy
	}
	others, err := Await(ctx, session, t, slices.Concat(buffers[:i], buffers[i+1:]))
	if err != nil {
		return nil, err
	}
	named, err := buffers[i].name(ctx, session)
	if err != nil {
		return nil, err
	}
	return slices.Insert(Results(others), i, named), nil
}

// awaitTaken returns once little is left to send, since the primary waits only briefly. It fails if the upload does meanwhile.
func (buf *Buffer) awaitTaken(ctx context.Context) error {
	var u *Upload
	for began := time.Now(); ; {
		buf.mu.Lock()
		if !buf.isNameable() || buf.upload == nil || buf.size <= sizes.Middling || buf.taken == buf.size {
			buf.mu.Unlock()
			if u == nil {
				return nil
			}
			if u.charge(ctx, began); !work.IsClosed(u.done) {
				return nil
			}
			return u.Wait(ctx)
		}
		u = buf.upload
		changed := buf.nextChange()
		buf.mu.Unlock()
		if err := buf.pool.awaitStores(ctx, changed); err != nil {
			return err
		}
	}
}

func (buf *Buffer) name(ctx context.Context, session *metaclient.Session) (*wire.Upload, error) {
	if err := buf.awaitTaken(ctx); err != nil {
		return nil, err
	}
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if !buf.isNameable() || buf.upload == nil || buf.upload.offered.GetSession() != session.ID() { // the upload or its session has ended since
		return nil, wire.NeedsCopy
	}
	return &wire.Upload{Id: buf.upload.offered, Size: uint64(buf.size), Checksum: buf.checksum, ReceiptsFollow: true}, nil
}
