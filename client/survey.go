package client

import (
	"cmp"
	"context"
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// surveysAtOnce is how many requests go through a tree at once.
const surveysAtOnce = 16

// survey has the servers go through all of a tree, and gives their replies to take, one at a time. It asks
// about the newest parts first, which keeps few of them waiting.
func (d *Dir) survey(ctx context.Context, about func(parts [][]byte) *wire.Request, take func(*wire.Reply)) (failure error) {
	type answer struct {
		reply *wire.Reply
		err   error
	}
	answers, asking := make(chan answer), 0
	ask := func(parts [][]byte) {
		asking++
		go func() {
			reply, err := d.read(ctx, about(parts))
			answers <- answer{reply, err}
		}()
	}
	var left [][]byte
	for ask(nil); asking > 0; {
		got := <-answers
		if asking--; failure != nil || got.err != nil {
			failure = cmp.Or(failure, got.err)
			continue
		}
		take(got.reply)
		d.client.listed.Add(int64(got.reply.Surveyed.GetFiles()))
		for left = append(left, got.reply.Surveyed.GetParts()...); len(left) > 0 && asking < surveysAtOnce; {
			rest := len(left) - min(1+len(left)/surveysAtOnce, wire.MaxSurveyParts)
			ask(slices.Clone(left[rest:]))
			left = left[:rest]
		}
	}
	return failure
}
