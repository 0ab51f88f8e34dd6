package meta

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// holderPatience is how long the holder of a lock has to answer. One that is dead or
// frozen keeps its locks until its session expires.
const holderPatience = 2 * time.Second

// lockHolders lets a client that has been refused a lock ask its holder whether it is
// still wanted. The kernel tells a mount of a file's last close only after close has
// returned, so a program on another machine can hear of that close before the lock is freed.
//
// Questions are numbered. A client that answers one has first released the locks of every
// file that was closed before it was asked.
type lockHolders struct {
	mu        sync.Mutex
	asked     uint64 // the last number given to a question
	bySession map[uint64]*lockHolder
}

type lockHolder struct {
	stream    *caller   // nil until it has been heard from
	questions list.List // in order; a flood of them must not make each one cost more
}

type question struct {
	number   uint64
	answered chan struct{}
}

func (t *lockHolders) of(session uint64) *lockHolder {
	if t.bySession == nil {
		t.bySession = map[uint64]*lockHolder{}
	}
	if t.bySession[session] == nil {
		t.bySession[session] = &lockHolder{}
	}
	return t.bySession[session]
}

// heard notes a request that has proved to be of a session. A stream serves one at a time.
func (t *lockHolders) heard(session uint64, on *caller) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if on.Ctx.Err() != nil {
		return
	}
	if h := t.of(session); h.stream != on {
		t.unbind(on)
		h.stream, on.lockSession = on, session
		h.put()
	}
}

// answered notes a stream's answer to a question, and so to all before it.
func (t *lockHolders) answered(on *caller, number uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.bySession[on.lockSession]
	if h == nil || h.stream != on {
		return
	}
	for first := h.questions.Front(); first != nil && first.Value.(question).number <= number; first = h.questions.Front() {
		close(h.questions.Remove(first).(question).answered)
	}
}

// put sends the newest question, whose answer serves for all.
func (h *lockHolder) put() {
	if newest := h.questions.Back(); newest != nil && h.stream != nil {
		h.stream.lockQuestion.Store(newest.Value.(question).number)
		h.stream.ping()
	}
}

// leave forgets a stream whose context has ended.
func (t *lockHolders) leave(c *caller) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unbind(c)
}

func (t *lockHolders) unbind(c *caller) {
	if h := t.bySession[c.lockSession]; h != nil && h.stream == c {
		h.stream = nil
		t.prune(c.lockSession)
	}
}

func (t *lockHolders) prune(session uint64) {
	if h := t.bySession[session]; h != nil && h.stream == nil && h.questions.Len() == 0 {
		delete(t.bySession, session)
	}
}

// ask returns once a session has answered, or has had the time to. After a failover it
// may have yet to find this server.
func (t *lockHolders) ask(ctx context.Context, session uint64) {
	t.mu.Lock()
	t.asked++
	q, h := question{t.asked, make(chan struct{})}, t.of(session)
	place := h.questions.PushBack(q)
	h.put()
	t.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, holderPatience)
	defer cancel()
	select {
	case <-q.answered:
	case <-ctx.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	h.questions.Remove(place) // unless the answer has
	t.prune(session)
}
