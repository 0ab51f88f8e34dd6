package storeclient

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/base/wait"
)

const (
	// hedgeAfter is the time between looks at a slow read. It is hedged if it has had nothing since the last, and its store says
	// that the disk is stalled. One that is merely late is hedged only within a ration, or under load they would fill the link.
	hedgeAfter = 100 * time.Millisecond
	// readSlack is what a read may take beyond the usual, since the other copy lies across the link.
	readSlack = 30 * time.Millisecond
	// Reads go round a store for a while once so many in a row have been overtaken there.
	lossesToAvoid = 3
)

type losses struct {
	count int
	last  time.Time
}

// noteRead learns from a read that has ended well, or has been overtaken.
func (e *experience) noteRead(store uint32, overtaken bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !overtaken {
		delete(e.losses, store)
		return
	}
	if e.overtaken.Add(1); e.losses == nil {
		e.losses = map[uint32]losses{}
	}
	e.losses[store] = losses{e.losses[store].count + 1, time.Now()}
}

// errOvertaken says that another copy gave the next bytes first. The slow one may yet be needed.
var errOvertaken = errors.New("another copy answered first")

// A piece is the bytes that a hedge read, and where in the blob they start.
type piece struct {
	offset int64
	data   []byte
}

// hedged is from, but if the read is late or the store's disk is stalled, the other copies are asked for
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
	// The time of a long read, or of one that is being passed on, says little of the store.
	e, timed, watch := &r.client.experience, r.into != nil && r.Length <= sizes.Middling, readWatch{began: time.Now(), size: r.Length}
	if timed {
		watch.limit = e.reads.Limit(watch.size, readSlack)
	}
	timer := time.AfterFunc(min(cmp.Or(watch.limit, hedgeAfter), hedgeAfter), func() {
		next := r.client.hedge(race, h, others, rest, watch)
		if next != nil {
			finish()
		}
		result <- next
	})
	err := r.from(race, h)
	if timed && r.Length == 0 {
		e.reads.Note(watch.size, watch.began)
		e.noteRead(h.store.GetId(), false)
	}
	if timer.Stop() {
		return err
	}
	finish()
	next := <-result
	if next == nil || r.Length == 0 || errors.As(err, new(finalError)) {
		return err
	}
	e.noteRead(h.store.GetId(), true)
	if next.offset == r.Offset { // or else the slow store gave those bytes at the last moment
		if err := r.accept(next.data); err != nil {
			return err
		}
	}
	return errOvertaken
}

// A readWatch tells when a read is late.
type readWatch struct {
	began time.Time
	size  int64
	limit time.Duration // zero if it never is
}

// hedge waits until a read may be repeated, or stands still at a stalled disk. It then tries each other
// copy once. It returns nil if none answers, or if ctx ends.
func (c *Client) hedge(ctx context.Context, slow holder, others []holder, rest func() Range, w readWatch) *piece {
	pace, next := &c.experience.reads, rest()
	for standsStill := false; !standsStill; {
		pause := hedgeAfter
		if left := w.limit - time.Since(w.began); left > 0 {
			pause = min(pause, left)
		} else if w.limit > 0 && next.Length > 0 && others[0].isSound() && pace.Repeat(w.size, w.began) {
			asked := time.Now()
			found := c.readPiece(ctx, others[:1], next)
			if pace.Repeated(); found != nil {
				pace.Overtook(w.size, asked)
				return found
			}
			w.limit = 0
		}
		before := next.Offset
		if !wait.Sleep(ctx, pause) {
			return nil
		}
		next = rest()
		standsStill = pause == hedgeAfter && next.Offset == before && next.Length > 0 && c.health(slow.store).stalled
	}
	return c.readPiece(ctx, others, next)
}

// readPiece returns the start of a range from the first copy that gives it, or nil.
func (c *Client) readPiece(ctx context.Context, others []holder, next Range) *piece {
	next.Length = min(next.Length, SmallBlob)
	for _, h := range others {
		if data, err := c.readSmall(ctx, h, next); err == nil {
			return &piece{next.Offset, data}
		}
	}
	return nil
}
