package metaclient

import (
	"context"
	"sync"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A lockQuestion is a primary's request to release the locks of files that have been closed.
type lockQuestion struct {
	server string
	number uint64
}

// lockQuestions answers those. Only the newest needs an answer. Its lock is taken last.
type lockQuestions struct {
	ask   func(ctx context.Context, server string, req *wire.Request) (*wire.Reply, error)
	asked wait.Notifier

	mu      sync.Mutex
	newest  lockQuestion
	release func(context.Context)
}

func (t *lockQuestions) setRelease(release func(context.Context)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.release = release
}

func (t *lockQuestions) receive(q lockQuestion) {
	t.mu.Lock()
	defer t.mu.Unlock()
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
		t.mu.Unlock()
		if release != nil {
			release(ctx)
		}
		// The number means something only to the server that gave it. If this fails,
		// whoever asked stops waiting by itself.
		answer := &wire.AnswerHolder{Question: q.number}
		_, _ = t.ask(ctx, q.server, &wire.Request{Op: &wire.Request_AnswerHolder{AnswerHolder: answer}})
	}
}
