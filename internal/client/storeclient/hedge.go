package storeclient

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// hedgeAfter is the time between looks at a slow read. It is hedged if it has had nothing since the last, and its store says
	// that the disk is stalled. One that is merely late is hedged only within a ration, or under load they would fill the link.
	hedgeAfter = 100 * time.Millisecond
	// readSlack is what a read may take beyond the usual, since the other copy lies across the link.
	readSlack = 30 * time.Millisecond
	// A store lags once so many of its reads in a row have been left behind or overtaken. That lasts lagPerLoss
	// for each, up to declineLasts. See journal/610-reads-leave-a-store-that-lags.md.
	lossesToLag = 3
	lagPerLoss  = 100 * time.Millisecond
)

type losses struct {
	count int
	last  time.Time
}

// noteRead learns whether a store has kept up with a read.
func (e *experience) noteRead(store uint32, lost bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !lost {
		delete(e.losses, store)
		return
	}
	if e.losses == nil {
		e.losses = map[uint32]losses{}
	}
	e.losses[store] = losses{e.losses[store].count + 1, time.Now()}
}

// lags reports whether new reads should go round a store, and those that wait there should be repeated whatever the ration.
func (e *experience) lags(store uint32) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	lost := e.losses[store]
	return lost.count >= lossesToLag && time.Since(lost.last) < min(time.Duration(lost.count)*lagPerLoss, declineLasts)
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
	w := &readWatch{client: r.client, store: h.store, began: time.Now(), size: r.Length, timed: r.into != nil && r.Length <= sizes.Middling}
	timer := time.AfterFunc(min(cmp.Or(w.limit(), hedgeAfter), hedgeAfter), func() {
		next := w.hedge(race, others, rest)
		if next != nil {
			finish()
		}
		result <- next
	})
	err := r.from(race, h)
	if r.Length == 0 {
		w.ended()
	}
	if timer.Stop() {
		return err
	}
	finish()
	next := <-result
	if next == nil || r.Length == 0 || errors.As(err, new(finalError)) {
		return err
	}
	r.client.experience.overtaken.Add(1)
	w.lose()
	if next.offset == r.Offset { // or else the slow store gave those bytes at the last moment
		if err := r.accept(next.data); err != nil {
			return err
		}
	}
	return errOvertaken
}

// A readWatch tells when a read is late, and what that says of its store.
type readWatch struct {
	client *Client
	store  *wire.StoreInfo
	began  time.Time
	size   int64
	timed  bool
	lost   atomic.Bool // it has been counted against the store
}

// limit is zero if the read cannot be called late.
func (w *readWatch) limit() time.Duration {
	if !w.timed {
		return 0
	}
	return w.client.experience.reads.Limit(w.size, readSlack)
}

func (w *readWatch) lose() {
	if !w.lost.Swap(true) {
		w.client.experience.noteRead(w.store.GetId(), true)
	}
}

// compare counts a read that others have left behind. One at the other site may only be far.
func (w *readWatch) compare() {
	if int(w.store.GetSite()) == w.client.site && w.client.experience.reads.Behind(w.size, w.began, readSlack) {
		w.lose()
	}
}

// ended is for a read whose own store has given all of it.
func (w *readWatch) ended() {
	if !w.timed {
		return
	}
	e := &w.client.experience
	if w.compare(); !w.lost.Load() {
		e.noteRead(w.store.GetId(), false)
	}
	e.reads.Note(w.size, w.began)
}

// repeat asks another copy for the next piece, if the read is worth that yet.
func (w *readWatch) repeat(ctx context.Context, other holder, next Range) (found *piece, asked bool) {
	e := &w.client.experience
	if w.compare(); !e.lags(w.store.GetId()) {
		if limit := w.limit(); limit == 0 || time.Since(w.began) < limit || !e.reads.Repeat(w.size, w.began) {
			return nil, false
		}
		defer e.reads.Repeated()
	}
	began := time.Now()
	if found = w.client.readPiece(ctx, []holder{other}, next); found != nil {
		e.reads.Overtook(w.size, began)
	}
	return found, true
}

// hedge waits until a read may be repeated, or stands still at a stalled disk. It then tries each other
// copy once. It returns nil if none answers, or if ctx ends.
func (w *readWatch) hedge(ctx context.Context, others []holder, rest func() Range) *piece {
	next, mayRepeat := rest(), w.timed && others[0].isSound()
	for standsStill := false; !standsStill; {
		if mayRepeat && next.Length > 0 {
			found, asked := w.repeat(ctx, others[0], next)
			if found != nil {
				return found
			}
			mayRepeat = !asked
		}
		pause, before := hedgeAfter, next.Offset
		if left := w.limit() - time.Since(w.began); left > 0 {
			pause = min(pause, left)
		}
		if !wait.Sleep(ctx, pause) {
			return nil
		}
		next = rest()
		standsStill = pause == hedgeAfter && next.Offset == before && next.Length > 0 && w.client.health(w.store).stalled
	}
	return w.client.readPiece(ctx, others, next)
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
