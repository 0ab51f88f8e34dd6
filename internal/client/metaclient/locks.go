package metaclient

import (
	"context"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A lockQuestion is a primary's request to release the locks of files that have been closed.
type lockQuestion struct {
	server string
	number uint64
}

// OnLockQuestion names the function that releases the locks of all the files that have been
// closed so far. It is called when another client has been refused one of this client's locks.
func (r *Router) OnLockQuestion(release func(context.Context)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.releaseClosed = release
}

// AskHolder returns once a session has released the locks of the files that it has closed,
// or has had the time to.
func (r *Router) AskHolder(ctx context.Context, session uint64) error {
	_, err := r.Do(ctx, &wire.Request{Op: &wire.Request_AskHolder{AskHolder: &wire.AskHolder{Session: session}}})
	return err
}

// answerLockQuestions runs until ctx ends. Only the newest question needs an answer.
func (r *Router) answerLockQuestions(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.questioned:
		}
		r.mu.Lock()
		q, release := r.question, r.releaseClosed
		r.mu.Unlock()
		if release != nil {
			release(ctx)
		}
		// The number means something only to the server that gave it. If this fails,
		// whoever asked stops waiting by itself.
		answer := &wire.AnswerHolder{Question: q.number}
		_, _ = r.Ask(ctx, q.server, &wire.Request{Op: &wire.Request_AnswerHolder{AnswerHolder: answer}})
	}
}
