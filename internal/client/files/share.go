package files

import (
	"cmp"
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
)

const (
	// DefaultUserSpool is how much of the spool one user may fill. It is above spoolLimit, so
	// that it stops only those whose files lie open and idle.
	DefaultUserSpool = 2 * spoolLimit

	// A user who is over the limit sends up to this many logs at a time.
	evictAtOnce = 64
	// savingPause is how long such a user waits when those logs are all being saved.
	savingPause = 10 * time.Millisecond
)

// shares divides the spool among a mount's users. One who has more than the limit waits,
// while the bytes that they have kept longest go to the stores. Its lock is taken last.
type shares struct {
	limit int64

	mu    sync.Mutex
	users map[uint32]*share // only those with logs in the spool
}

type share struct {
	bytes int64
	logs  list.List // of *log, the oldest first
}

// A charge is a log's part in a share. It is guarded by shares.mu.
type charge struct {
	bytes int64
	place *list.Element
}

func (h *Handle) user() uint32 { return h.access.caller.GetUid() }

// add counts n more of a log's bytes against whoever began it.
func (s *shares) add(l *log, n int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.users[l.user]
	if u == nil {
		if u = new(share); s.users == nil {
			s.users = map[uint32]*share{}
		}
		s.users[l.user] = u
	}
	if l.charge.place == nil {
		l.charge.place = u.logs.PushBack(l)
	}
	u.bytes += n
	l.charge.bytes += n
}

// remove is for a log that has left the spool.
func (s *shares) remove(l *log) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.users[l.user]
	u.logs.Remove(l.charge.place)
	u.bytes -= l.charge.bytes
	if l.charge = (charge{}); u.logs.Len() == 0 {
		delete(s.users, l.user)
	}
}

// excess returns the logs that a user is to give up next, if they have too much. Those go to
// the back, so that one which cannot be sent does not stand in the way of the others.
func (s *shares) excess(user uint32) (logs []*log) {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := s.users[user]
	if u == nil || u.bytes <= s.limit {
		return nil
	}
	for left := u.bytes; left > s.limit-s.limit/8 && len(logs) < min(evictAtOnce, u.logs.Len()); {
		l := u.logs.Front().Value.(*log)
		u.logs.MoveToBack(l.charge.place)
		logs, left = append(logs, l), left-l.charge.bytes
	}
	return logs
}

// awaitShare returns once the handle's user is within their share of the spool. It fails if
// a whole turn of their logs cannot be sent; the files that those belong to are not harmed.
func (h *Handle) awaitShare(ctx context.Context) error {
	e := h.view.engine
	for {
		logs := e.space.shares.excess(h.user())
		if len(logs) == 0 {
			return nil
		}
		var uploads []*upload
		for _, l := range logs {
			if u := l.writer.evict(l); u != nil {
				uploads = append(uploads, u)
			}
		}
		var failure error
		for _, u := range uploads {
			failure = cmp.Or(failure, e.finished(ctx, u))
		}
		switch {
		case slices.ContainsFunc(logs, (*log).isFreed):
		case failure != nil:
			return failure
		case !wait.Sleep(ctx, savingPause):
			return interrupted(ctx)
		}
	}
}

// evict ends a log that the handle began, and returns the upload that will free it. It returns
// nil if a save has taken the log, and will free it anyway.
func (h *Handle) evict(l *log) *upload {
	v := h.view
	v.writing.Lock()
	defer v.writing.Unlock()
	v.mu.Lock()
	defer v.mu.Unlock()
	if size, _ := l.state(); size == 0 || v.open == nil || !slices.Contains(v.open.logs, l) {
		return nil
	}
	l.seal(true)
	return v.engine.uploading(l, v.target(h))
}

func (l *log) isFreed() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.freed
}
