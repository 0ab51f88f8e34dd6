package primary

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

type provisionalReplies struct {
	Replier
	sent []*wire.Reply
}

func (r *provisionalReplies) AnswerProvisionally(reply *wire.Reply) { r.sent = append(r.sent, reply) }

func TestP5ACallerIsToldOfACopyUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replies := new(provisionalReplies)
		copying, cancel := context.WithTimeout(t.Context(), 30*time.Minute+time.Second)
		defer cancel()
		Call{Request: &wire.Request{Id: 7}, From: &Client{Replies: replies}}.tellOfCopy(copying, advancingFor(time.Hour))
		if len(replies.sent) != 30 || !replies.sent[0].EqualVT(&wire.Reply{Id: 7, AwaitsCopy: true}) {
			t.Errorf("in half an hour it was told %v", replies.sent)
		}
	})
}

// advancingFor returns the progress of a copy that then hangs.
func advancingFor(d time.Duration) func() uint64 {
	began := time.Now()
	return func() uint64 { return uint64(min(time.Since(began), d)) }
}

func TestX144ACallerIsNotKeptWaitingForACopyThatHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replies := new(provisionalReplies)
		copying, cancel := context.WithTimeout(t.Context(), 24*time.Hour)
		defer cancel()
		Call{Request: &wire.Request{Id: 7}, From: &Client{Replies: replies}}.tellOfCopy(copying, advancingFor(20*time.Minute))
		if len(replies.sent) != 20 {
			t.Errorf("it was told %d times of a copy that advanced for 20 minutes", len(replies.sent))
		}
	})
}
