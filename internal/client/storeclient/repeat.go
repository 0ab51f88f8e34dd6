package storeclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A slow store that has no queue declines nothing, and a slow path shows only when an answer comes. So an upload that is
// late is sent again, to two other stores, and the first pair of receipts is used. Whatever the other pair
// has made is in no save, and is deleted like any such copy. See journal/510-repeating-late-work.md.
const (
	// A repeat goes only to stores with roomForRepeats beyond its own size, since nobody's save must fail for its sake.
	roomForRepeats = 256 << 20
	// linkFullFor is how long nothing is repeated after an upload has waited for the link. Late ones are then waiting too.
	linkFullFor = time.Second
)

// A try is one sending of an upload's bytes, to first, which forwards them to second if there is one.
type try struct {
	uploader      // a copy, since each try follows the source for itself
	first, second *wire.StoreInfo
	header        *wire.UploadHeader
	began         time.Time // or when the source became final, if that was later
	effort        effort

	reply *wire.UploadReply
	err   error
}

// newTry returns the first try of an attempt, or a repeat with that number.
func (u *uploader) newTry(first, second *wire.StoreInfo, repeat int) *try {
	// The primary pairs only the receipts of one try. One of protocol 7 cannot tell them apart.
	tell := u.TellPrimary && (repeat == 0 || u.client.opts.Dialer.Retired())
	h := &wire.UploadHeader{Grant: u.Grant(), Ino: u.Ino, Blob: u.ID, User: u.User, TellPrimary: tell, Repeat: uint32(repeat), Forward: idOf(second)}
	u.offer(h, first, second, u.isSmall())
	return &try{uploader: *u, first: first, second: second, header: h, began: time.Now()}
}

func (u *uploader) isSmall() bool { return u.final && u.size <= SmallBlob }

func (t *try) run(ctx context.Context) {
	if t.isSmall() {
		t.reply, t.err = t.put(ctx, t.first, t.header)
	} else {
		t.reply, t.err = t.stream(ctx, t.first, t.header, &t.effort)
	}
}

// madeBoth reports whether a try that has ended has both receipts.
func (t *try) madeBoth() bool {
	return t.err == nil && t.reply.GetReceipt() != nil && t.reply.GetForwarded().GetReceipt() != nil
}

// A race is the tries of one attempt.
type race struct {
	*uploader
	ctx     context.Context // of the tries
	tries   []*try
	judged  *try // the newest that has not failed
	ended   chan *try
	running sync.WaitGroup
}

// sendSoonest runs an attempt's first try, and repeats it while it is late. It returns the try whose outcome counts.
func (u *uploader) sendSoonest(ctx context.Context, first *try) *try {
	_, copied := u.Source.(*Copied)
	if first.second == nil || len(u.receipts) > 0 || u.moving || u.cutOff != 0 || copied && u.isLarge() {
		first.run(ctx)
		return first
	}
	tries, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	detach := context.AfterFunc(ctx, func() { stop(context.Cause(ctx)) })
	defer detach()
	r := &race{uploader: u, ctx: tries, ended: make(chan *try, 1+wire.MaxRepeats)}
	small := u.isSmall()
	winner := r.run(first)
	switch e := &u.client.experience; {
	case u.isLarge() && winner == first && len(r.tries) > 1:
		e.uploads.Forget(anyLarge)
	case u.isLarge() && winner.madeBoth():
		e.noteLargeUpload(winner)
	case u.final && winner.madeBoth():
		e.noteUpload(u.size, winner)
	}
	if winner != first {
		u.client.experience.overtaken.Add(1)
	}
	if small { // the others need the source no more, and their answers will show which store was slow
		return winner
	}
	stop(nil)
	r.running.Wait()
	if winner != first {
		u.client.experience.passOver(first.first.GetId(), first.second.GetId())
	}
	return winner
}

func (r *race) start(t *try, ended func()) {
	r.tries, r.judged = append(r.tries, t), t
	r.running.Add(1)
	run := func() {
		defer r.running.Done()
		t.run(r.ctx)
		r.ended <- t
		ended()
	}
	if !r.client.spawn(run) {
		run() // which fails at once
	}
}

// run returns the first try that makes both copies. But the end of the very first, good or bad, ends the race.
func (r *race) run(first *try) *try {
	if r.final {
		r.start(first, func() {})
	} else {
		growing, cancel := context.WithCancel(r.ctx)
		defer cancel()
		r.start(first, cancel)
		if r.awaitSource(growing, sizes.Middling) != nil {
			return <-r.ended
		}
		first.began = time.Now()
	}
	limit := r.client.experience.uploads.Limit(r.size, putSlack)
	if r.isLarge() {
		limit = streamSlack
	} else if limit == 0 {
		return <-r.ended
	}
	late := time.NewTimer(limit)
	defer late.Stop()
	for {
		select {
		case t := <-r.ended:
			if t == first || t.madeBoth() {
				return t
			}
			r.judged = first
			late.Reset(0)
		case <-late.C:
			if r.isLarge() && !r.client.experience.isLate(&r.judged.effort) {
				late.Reset(lookEvery)
			} else if len(r.tries) <= wire.MaxRepeats {
				late.Reset(r.repeat(limit))
			}
		}
	}
}

// repeat starts another try if it may, and returns how long to wait before the next.
func (r *race) repeat(limit time.Duration) time.Duration {
	e, like := &r.client.experience, r.tries[0]
	var used []uint32
	for _, t := range r.tries {
		used = append(used, t.first.GetId(), t.second.GetId())
	}
	l := r.client.storeList.current.Load()
	first := r.another(l, like.first, r.client.ownWindow(), used)
	if first == nil || r.ctx.Err() != nil || e.linkIsFull() {
		return max(limit, linkFullFor)
	}
	second := r.another(l, like.second, l.partners(first, int(like.second.GetSite())), used, first.GetId())
	if second == nil {
		return max(limit, linkFullFor)
	}
	switch large := r.isLarge(); {
	case large && (!r.client.hasTimeToSpare(r.ctx, first) || !e.uploads.Repeat(anyLarge, like.began)):
		return limit
	case !large && !e.uploads.Repeat(r.size, like.began):
		return max(limit, time.Since(like.began)) / 2
	}
	r.start(r.newTry(first, second, len(r.tries)), e.uploads.Repeated)
	return limit
}

// another returns a store that could take the place of one, or nil. It shares no machine with those that are beside it.
func (r *race) another(l *listing, one *wire.StoreInfo, window int, used []uint32, beside ...uint32) *wire.StoreInfo {
	site := int(one.GetSite())
	not := slices.Concat(used, l.withNeighbours(beside, site))
	room := roomForRepeats + r.size
	if !r.final {
		room = roomForRepeats + sizes.Buffer
	}
	store, _ := r.client.pick(l, placement{site: site, size: room, window: window, not: not, onlyGood: true})
	return store
}

// noteUpload learns from a try that has just made both copies.
func (e *experience) noteUpload(size int64, t *try) {
	e.uploads.Note(size, t.began)
	if time.Duration(t.reply.GetForwarded().GetPermitWait()) > putSlack {
		e.linkFull.Store(new(time.Now()))
	}
}

func (e *experience) linkIsFull() bool {
	at := e.linkFull.Load()
	return at != nil && time.Since(*at) < linkFullFor
}

// Overtaken returns how many late uploads and reads have been finished sooner by a repeat.
func (c *Client) Overtaken() uint64 { return c.experience.overtaken.Load() }
