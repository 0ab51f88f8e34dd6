package unsaved

import (
	"cmp"
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files/work"
)

const (
	// A user who is over the limit sends up to this many buffers at a time.
	evictAtOnce = 64
	// savingPause is how long such a user waits when those buffers are all being saved.
	savingPause = 10 * time.Millisecond
)

// shares divides the spool among a mount's users. One who has more than the limit waits,
// while the bytes that they have kept longest go to the stores. Its lock is taken last.
type shares struct {
	mu    sync.Mutex
	users map[uint32]*share // only those with buffers in the spool
}

type share struct {
	bytes   int64
	buffers list.List // of *Buffer, the oldest first
}

// A charge is a buffer's part in a share. It is guarded by shares.mu.
type charge struct {
	bytes int64
	place *list.Element
}

// add counts n more of a buffer's bytes against whoever began it.
func (s *shares) add(buf *Buffer, n int64) {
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
func (s *shares) remove(buf *Buffer) {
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
func (s *shares) excess(user uint32, limit int64) (buffers []*Buffer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.users[user]
	if u == nil || u.bytes <= limit {
		return nil
	}
	for left := u.bytes; left > limit-limit/8 && len(buffers) < min(evictAtOnce, u.buffers.Len()); {
		buf := u.buffers.Front().Value.(*Buffer)
		u.buffers.MoveToBack(buf.charge.place)
		buffers, left = append(buffers, buf), left-buf.charge.bytes
	}
	return buffers
}

// AwaitShare returns once a user is within their share of the spool. It fails if
// a whole turn of their buffers cannot be sent; the files that those belong to are not harmed.
func (pool *Pool) AwaitShare(ctx context.Context, user uint32) error {
	for {
		buffers := pool.shares.excess(user, pool.UserSpool)
		if len(buffers) == 0 {
			return nil
		}
		var uploads []*Upload
		var failure error
		for _, buf := range buffers {
			u, err := buf.owner(buf)
			if failure = cmp.Or(failure, err); u != nil {
				uploads = append(uploads, u)
			}
		}
		for _, u := range uploads {
			failure = cmp.Or(failure, u.Wait(ctx))
		}
		switch {
		case slices.ContainsFunc(buffers, (*Buffer).isFreed):
		case failure != nil:
			return failure
		default:
			if !wait.Sleep(ctx, savingPause) {
				return work.Interrupted(ctx)
			}
		}
	}
}

func (buf *Buffer) isFreed() bool {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	return buf.state == bufferFreed
}
