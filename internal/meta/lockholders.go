package meta

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// holderPatience is how long the holder of a lock has to answer. One that is dead or
// frozen keeps its locks until its session expires.
const holderPatience = 2 * time.Second

// lockHolders lets a client that has been refused a lock ask its holder whether it is
// still wanted. The kernel tells a mount of a file's last close only after close has
// returned, so a program on another machine can hear of that close before the lock is freed.
//
// A client that opens a file to read asks the holders of its range leases in the same way. See journal/375-a-reader-asks-the-writers.md.
//
// Questions are numbered. A client that answers one has first released the locks of every
// file that was closed before it was asked.
type lockHolders struct {
	mu        sync.Mutex
	asked     uint64 // the last number given to a question
	bySession map[uint64]*lockHolder
}

type lockHolder struct {
	stream    *caller              // nil until it has been heard from
	questions list.List            // in order; a flood of them must not make each one cost more
	silent    bool                 // it has left a question unanswered, and has not been heard from since
	waits     map[uint64]*lockWait // by number
}

type question struct {
	number     uint64
	file       uint64 // that has been opened, or zero
	answered   chan struct{}
	unfinished bool // the answer said so of the file
}

// unsentQuestions are one stream's. The answer to the newest serves for all.
type unsentQuestions struct {
	newest uint64
	files  map[uint64]bool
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
	h := t.of(session)
	if h.silent = false; h.stream != on {
		t.unbind(on)
		h.stream, on.lockSession = on, session
		for place := h.questions.Front(); place != nil; place = place.Next() {
			h.put(place.Value.(*question))
		}
	}
}

// answered notes a stream's answer to a question, and so to all before it.
func (t *lockHolders) answered(on *caller, answer *wire.AnswerHolder) {
	slices.Sort(answer.GetUnfinished())
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.bySession[on.lockSession]
	if h == nil || h.stream != on {
		return
	}
	h.silent = false
	for first := h.questions.Front(); first != nil && first.Value.(*question).number <= answer.GetQuestion(); first = h.questions.Front() {
		q := h.questions.Remove(first).(*question)
		_, q.unfinished = slices.BinarySearch(answer.Unfinished, q.file)
		close(q.answered)
	}
}

// put sends a question, if there is a way.
func (h *lockHolder) put(q *question) {
	c := h.stream
	if c == nil {
		return
	}
	c.mu.Lock()
	if c.questions.newest = q.number; q.file != 0 {
		if c.questions.files == nil {
			c.questions.files = map[uint64]bool{}
		}
		c.questions.files[q.file] = true
	}
	c.mu.Unlock()
	c.ping()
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

// newcomersPatience is how long a file's writers have to find a new primary, before its readers take them for dead.
const newcomersPatience = 2 * time.Second

// awaitHeard returns once each of some sessions has a stream, or a time has passed.
func (t *lockHolders) awaitHeard(ctx context.Context, sessions []uint64, within time.Duration) {
	unheard := func(session uint64) bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.bySession[session] == nil || t.bySession[session].stream == nil
	}
	for began := time.Now(); time.Since(began) < within && slices.ContainsFunc(sessions, unheard); {
		if !wait.Sleep(ctx, 20*time.Millisecond) {
			return
		}
	}
}

// ask returns once some sessions have answered, or have had the time to. After a failover one may have yet to find
// this server. But a dead writer's lease lasts, so a file's readers wait only for those that seem to be alive.
func (t *lockHolders) ask(ctx context.Context, sessions []uint64, file uint64) (unfinished bool) {
	type asking struct {
		*question
		session uint64
		place   *list.Element
	}
	var asked []asking
	t.mu.Lock()
	t.asked++
	for _, session := range sessions {
		if h := t.bySession[session]; file == 0 || h != nil && h.stream != nil && !h.silent {
			q, h := &question{number: t.asked, file: file, answered: make(chan struct{})}, t.of(session)
			asked = append(asked, asking{q, session, h.questions.PushBack(q)})
			h.put(q)
		}
	}
	t.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, holderPatience)
	defer cancel()
	for _, a := range asked {
		select {
		case <-a.answered:
		case <-ctx.Done():
		}
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	for _, a := range asked {
		select {
		case <-a.answered:
			unfinished = unfinished || a.unfinished
		default:
			h := t.of(a.session)
			h.questions.Remove(a.place)
			h.silent = h.silent || errors.Is(ctx.Err(), context.DeadlineExceeded)
		}
		t.prune(a.session)
	}
	return unfinished
}
