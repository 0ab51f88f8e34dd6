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
		Call{Request: &wire.Request{Id: 7}, From: &Client{Replies: replies}}.tellOfCopy(copying)
		if len(replies.sent) != 30 || !replies.sent[0].EqualVT(&wire.Reply{Id: 7, AwaitsCopy: true}) {
			t.Errorf("in half an hour it was told %v", replies.sent)
		}
	})
}
