package files

import (
	"cmp"
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files/saveplan"
	"github.com/twinfs/twinfs/internal/client/files/work"
)

const (
	// DefaultUserSpool is how much of the spool one user may fill. It is above spoolLimit, so
	// that it stops only those whose files lie open and idle.
	DefaultUserSpool = 2 * spoolLimit

	// A user who is over the limit sends up to this many buffers at a time.
	evictAtOnce = 64
	// savingPause is how long such a user waits when those buffers are all being saved.
	savingPause = 10 * time.Millisecond
)

// shares divides the spool among a mount's users. One who has more than the limit waits,
// while the bytes that they have kept longest go to the stores. Its lock is taken last.
type shares struct {
	limit int64

	mu    sync.Mutex
	users map[uint32]*share // only those with buffers in the spool
}

type share struct {
	bytes   int64
	buffers list.List // of *buffer, the oldest first
}

// A charge is a buffer's part in a share. It is guarded by shares.mu.
type charge struct {
	bytes int64
	place *list.Element
}

func (h *reader) user() uint32 { return h.access.caller.GetUid() }

// add counts n more of a buffer's bytes against whoever began it.
func (s *shares) add(buf *writeBuffer, n int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.users[buf.user]
	if u == nil {
		u = new(share)
		if s.users == nil {
			s.users = map[uint32]*share{}
		}
		s.users[buf.user] = u
	}
	if buf.charge.place == nil {
		buf.charge.place = u.buffers.PushBack(buf)
	}
	u.bytes += n
	buf.charge.bytes += n
}

// remove is for a buffer that has left the spool.
func (s *shares) remove(buf *writeBuffer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.users[buf.user]
	u.buffers.Remove(buf.charge.place)
	u.bytes -= buf.charge.bytes
	buf.charge = (charge{})
	if u.buffers.Len() == 0 {
		delete(s.users, buf.user)
	}
}

// excess returns the buffers that a user is to give up next, if they have too much. Those go to
// the back, so that one which cannot be sent does not stand in the way of the others.
func (s *shares) excess(user uint32) (buffers []*writeBuffer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.users[user]
	if u == nil || u.bytes <= s.limit {
		return nil
	}
	for left := u.bytes; left > s.limit-s.limit/8 && len(buffers) < min(evictAtOnce, u.buffers.Len()); {
		buf := u.buffers.Front().Value.(*writeBuffer)
		u.buffers.MoveToBack(buf.charge.place)
		buffers, left = append(buffers, buf), left-buf.charge.bytes
	}
	return buffers
}

// awaitShare returns once the handle's user is within their share of the spool. It fails if
// a whole turn of their buffers cannot be sent; the files that those belong to are not harmed.
func (h *writer) awaitShare(ctx context.Context) error {
	e := h.vnode.engine
	for {
		buffers := e.space.shares.excess(h.user())
		if len(buffers) == 0 {
			return nil
		}
		var uploads []*upload
		var failure error
		for _, buf := range buffers {
			u, err := buf.writer.evict(buf)
			if failure = cmp.Or(failure, err); u != nil {
				uploads = append(uploads, u)
			}
		}
		for _, u := range uploads {
			failure = cmp.Or(failure, e.uploads.finished(ctx, u))
		}
		switch {
		case slices.ContainsFunc(buffers, (*writeBuffer).isFreed):
		case failure != nil:
			return failure
		default:
			if !wait.Sleep(ctx, savingPause) {
				return work.Interrupted(ctx)
			}
		}
	}
}

// evict ends a buffer that the handle began, and returns the upload that will free it. It returns
// nil if a save has taken the buffer, and will free it anyway. It fails if that save has had a setback.
func (h *writer) evict(buf *writeBuffer) (*upload, error) {
	v := h.vnode
	v.writing.Lock()
	defer v.writing.Unlock()
	v.mu.Lock()
	defer v.mu.Unlock()
	if d := v.saving; d != nil && slices.Contains(d.buffers, buf) {
		refused := d.retry != nil && d.demanded() > saveplan.Background // a timer's save is refused for less
		if v.ask(d); refused {
			return nil, d.refusal
		}
		return nil, nil
	}
	if size, _ := buf.length(); size == 0 || v.open == nil || !slices.Contains(v.open.buffers, buf) {
		return nil, nil
	}
	buf.seal(bufferEvicting)
	return v.engine.uploads.uploading(buf, v.target(h)), nil
}

func (buf *writeBuffer) isFreed() bool {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.state == bufferFreed
}
