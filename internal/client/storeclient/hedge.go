package storeclient

import (
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
)

// hedgeAfter is the time between looks at a slow read. It is hedged if it has had nothing
// since the last, and its store says that the disk is stalled. Time alone is no reason:
// under load that would fill the link with reads.
const hedgeAfter = 100 * time.Millisecond

// errOvertaken says that another copy gave the next bytes first. The slow one may yet be needed.
var errOvertaken = errors.New("another copy answered first")

// A piece is the bytes that a hedge read, and where in the blob they start.
type piece struct {
	offset int64
	data   []byte
}

// hedged is from, but while the store's disk is stalled, the other copies are asked for
// the next piece too. Nothing is given up until one has answered.
func (r *reading) hedged(ctx context.Context, h holder, others []holder) error {
	if len(others) == 0 || r.Repair {
		return r.from(ctx, h)
	}
	race, finish := context.WithCancel(ctx)
	defer finish()
	whole, takenBefore := r.Range, r.taken.Load()
	rest := func() Range {
		rest, taken := whole, r.taken.Load()-takenBefore
		rest.Offset, rest.Length = rest.Offset+taken, rest.Length-taken
		return rest
	}
	result := make(chan *piece, 1)
	timer := time.AfterFunc(hedgeAfter, func() {
		next := r.client.hedge(race, h, others, rest)
		if next != nil {
			finish()
		}
		result <- next
	})
	err := r.from(race, h)
	if timer.Stop() {
		return err
	}
	finish()
	next := <-result
	if next == nil || err == nil || errors.As(err, new(finalError)) {
		return err
	}
	if next.offset == r.Offset { // or else the slow store gave those bytes at the last moment
		if err := r.accept(next.data); err != nil {
			return err
		}
	}
	return errOvertaken
}

// hedge waits until a read stands still at a stalled disk, and then tries each other copy
// once. It returns nil if none answers, or if ctx ends.
func (c *Client) hedge(ctx context.Context, slow holder, others []holder, rest func() Range) *piece {
	next := rest()
	for standsStill := false; !standsStill; {
		before := next.Offset
		if !wait.Sleep(ctx, hedgeAfter) {
			return nil
		}
		next = rest()
		standsStill = next.Offset == before && next.Length > 0 && c.health(slow.store).stalled
	}
	next.Length = min(next.Length, SmallBlob)
	for _, h := range others {
		if data, err := c.readSmall(ctx, h, next); err == nil {
			return &piece{next.Offset, data}
		}
	}
	return nil
}
