package transport

import (
	"container/list"
	"context"
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/twinfs/twinfs/internal/base/procs"
)

const (
	// serverHint is the name that the grid's own servers ask for in a TLS hello. It
	// proves nothing, and gains nothing but a place in the shorter queue.
	serverHint = "server.twinfs"

	// longestQueue is how long a dialer that is sent notices may wait for its turn.
	longestQueue = time.Minute
	// turnLimit leaves any other time to finish before it gives up. Work for one that
	// has left would only lengthen the queue.
	turnLimit = handshakeTimeout * 3 / 5

	// The rounds of notices are further apart if they would take more than a quarter of the time.
	shortestNoticeGap = time.Second
	longestNoticeGap  = 5 * time.Second
	noticesInTurn     = 32
	// With fewer waiting, each is told only from its second round. The server may just have been paused.
	smallestCrowd = 32
)

// A handshakeLimiter limits how many handshakes compute at once. Go's scheduler has no
// priorities, so ten thousand that were all runnable would stand between a voter
// and its lease.
//
// A turn covers the key exchange and signature, which paces the rest. It is never
// held while waiting for the peer.
type handshakeLimiter struct {
	servers, clients *semaphore.Weighted

	mu        sync.Mutex
	waiting   list.List // of *waiter
	notifying bool      // a round is due, or under way
}

// A waiter is a dialer in the queue.
type waiter struct {
	mu     sync.Mutex
	notify func() // nil once it has left
	seen   bool   // by an earlier round
}

func turnsAtOnce() int64 { return int64(max(1, procs.Most()/4)) }

func newHandshakeLimiter() *handshakeLimiter {
	return &handshakeLimiter{servers: semaphore.NewWeighted(turnsAtOnce()), clients: semaphore.NewWeighted(turnsAtOnce())}
}

// enter waits for a turn, and returns the function that ends it. Meanwhile it has notify called
// every few seconds, unless that is nil.
func (t *handshakeLimiter) enter(ctx context.Context, hint string, notify func()) (leave func(), err error) {
	turns := t.clients
	if hint == serverHint {
		turns = t.servers
	}
	if !turns.TryAcquire(1) {
		limit := turnLimit
		if notify != nil {
			limit = longestQueue
			defer t.join(&waiter{notify: notify})()
		}
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		if turns.Acquire(ctx, 1) != nil {
			return nil, fmt.Errorf("too many are connecting at once: %w", os.ErrDeadlineExceeded)
		}
	}
	// All that is runnable goes first. Without that, a server that is short of processors would
	// never find its turns taken, and the crowd would wait in the run queue after all.
	runtime.Gosched()
	return func() { turns.Release(1) }, nil
}

// join has w notified until leave returns.
func (t *handshakeLimiter) join(w *waiter) (leave func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	place := t.waiting.PushBack(w)
	if !t.notifying {
		t.notifying = true
		time.AfterFunc(shortestNoticeGap, t.notifyAll)
	}
	return func() {
		t.mu.Lock()
		t.waiting.Remove(place)
		t.mu.Unlock()
		w.mu.Lock()
		defer w.mu.Unlock()
		w.notify = nil
	}
}

// notifyAll is one round of notices.
func (t *handshakeLimiter) notifyAll() {
	began := time.Now()
	t.mu.Lock()
	waiters := make([]*waiter, 0, t.waiting.Len())
	for e := t.waiting.Front(); e != nil; e = e.Next() {
		waiters = append(waiters, e.Value.(*waiter))
	}
	t.mu.Unlock()
	for i, w := range waiters {
		if i%noticesInTurn == noticesInTurn-1 {
			runtime.Gosched()
		}
		w.mu.Lock()
		if w.notify != nil && (w.seen || len(waiters) >= smallestCrowd) {
			w.notify()
		}
		w.seen = true
		w.mu.Unlock()
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.notifying = t.waiting.Len() > 0; t.notifying {
		time.AfterFunc(min(max(3*time.Since(began), shortestNoticeGap), longestNoticeGap), t.notifyAll)
	}
}
