package metaclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A lockQuestion is a primary's request to release the locks of files that have been closed.
type lockQuestion struct {
	server string
	number uint64
	files  []uint64 // that others have opened to read
}

// A Holder does what a question asks. It returns those of the files that it needs more time for.
type Holder func(ctx context.Context, filesOpened []uint64) (unfinished []uint64)

// lockQuestions answers those. Only the newest needs an answer. Its lock is taken last.
type lockQuestions struct {
	ask   func(ctx context.Context, server string, req *wire.Request) (*wire.Reply, error)
	asked wait.Notifier

	mu      sync.Mutex
	newest  lockQuestion
	release Holder
}

func (t *lockQuestions) setRelease(release Holder) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.release = release
}

func (t *lockQuestions) receive(q lockQuestion) {
	t.mu.Lock()
	defer t.mu.Unlock()
	q.files = slices.Compact(slices.Sorted(slices.Values(append(t.newest.files, q.files...))))
	t.newest = q
	t.asked.Notify()
}

// answer runs until ctx ends.
func (t *lockQuestions) answer(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.asked:
		}
		t.mu.Lock()
		q, release := t.newest, t.release
		t.newest.files = nil
		t.mu.Unlock()
		answer := &wire.AnswerHolder{Question: q.number}
		if release != nil {
			answer.Unfinished = release(ctx, q.files)
		}
		// The number means something only to the server that gave it. If this fails,
		// whoever asked stops waiting by itself.
		_, _ = t.ask(ctx, q.server, &wire.Request{Op: &wire.Request_AnswerHolder{AnswerHolder: answer}})
	}
}

// OnLockQuestion names the function that releases the locks of all the files that have been closed so far.
// It is called when another client has been refused one of this client's locks, or has opened a file that this one is writing.
func (r *Router) OnLockQuestion(release Holder) { r.questions.setRelease(release) }

func (r *Router) askHolder(ctx context.Context, ask *wire.AskHolder) (*wire.Reply, error) {
	return r.Do(ctx, &wire.Request{Op: &wire.Request_AskHolder{AskHolder: ask}})
}

// AskHolder returns once a session has released the locks of the files that it has closed,
// or has had the time to.
func (r *Router) AskHolder(ctx context.Context, session uint64) error {
	_, err := r.askHolder(ctx, &wire.AskHolder{Session: session})
	return err
}

// writersPatience is a little over the primary's own, so that a reader does not wait out a failover.
const writersPatience = 2500 * time.Millisecond

// AskWriters tells the other clients that are writing a file that it has been opened. It reports whether they have had the time to answer.
func (r *Router) AskWriters(ctx context.Context, opened *wire.Grant) bool {
	for r.Writable() == nil {
		limited, cancel := context.WithTimeout(ctx, writersPatience)
		reply, err := r.askHolder(limited, &wire.AskHolder{Opened: opened})
		if cancel(); !reply.GetMore() {
			return err == nil
		}
	}
	return false
}

// EndsDeadlock tells the primary of a wait for a session's lock, and reports whether that wait is to fail.
func (r *Router) EndsDeadlock(ctx context.Context, holder uint64, w *wire.LockWait) bool {
	_, err := r.askHolder(ctx, &wire.AskHolder{Session: holder, Wait: w})
	return errors.Is(err, wire.Locked)
}
