package storeclient

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/net/lag"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// An upload goes where it will be done soonest. Its sender passes over the stores that are listed as slow, or
// have been slow for it, and lets the one that it chooses decline if that has a queue. A declined upload has
// made no copy. Among the rest, placement follows free space.
const (
	putSlack    = 10 * time.Millisecond
	streamSlack = 250 * time.Millisecond

	// declineLasts is how long a store that has declined is passed over.
	declineLasts = 2 * time.Second
	// maxDeclines is how often one upload may be declined on each hop.
	maxDeclines = 2

	// A store that is listed as slow still gets one request in trickle, which shows when it has recovered.
	trickle = 256
)

// experience is what a client has seen of the stores' speed.
type experience struct {
	puts, streams  [2]lag.Times // at each site
	uploads, reads lag.Pace
	overtaken      atomic.Uint64
	linkFull       atomic.Pointer[time.Time] // when an upload last waited for the link

	mu       sync.Mutex
	declined map[uint32]time.Time // when each store last did
	declines lag.Ration
	losses   map[uint32]losses // of stores that have not kept up with their last reads
}

func (e *experience) noteDecline(store uint32) {
	e.passOver(store)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.declines.Spend()
}

// passOver treats stores as if they had declined.
func (e *experience) passOver(stores ...uint32) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.declined == nil {
		e.declined = map[uint32]time.Time{}
	}
	for _, store := range stores {
		e.declined[store] = time.Now()
	}
}

// late reports whether a store has just declined an upload, or been slow with one.
func (e *experience) late(s *wire.StoreInfo) bool {
	e.mu.Lock()
	declined := e.declined[s.GetId()]
	e.mu.Unlock()
	return time.Since(declined) < declineLasts || e.puts[s.GetSite()].Late(s.GetId(), putSlack)
}

// patience returns how long the next upload to a site is to wait at most, or zero if it may not be declined.
func (e *experience) patience(l *listing, site uint32, small bool) int64 {
	e.mu.Lock()
	e.declines.Earn()
	inDebt := !e.declines.Left()
	e.mu.Unlock()
	switch {
	case inDebt || l == nil || len(l.bySite[site]) < 2:
		return 0
	case small:
		return int64(e.puts[site].Limit(putSlack))
	}
	return int64(e.streams[site].Limit(streamSlack))
}

// prompt leaves out the slow candidates, unless those are most of them.
func (e *experience) prompt(all []candidate) []candidate {
	heedsList := rand.IntN(trickle) >= len(all) // and a slow store would then be one choice among them all
	prompt := slices.DeleteFunc(slices.Clone(all), func(c candidate) bool { return heedsList && c.store.GetSlowWrites() || e.late(c.store) })
	if 2*len(prompt) < len(all) {
		return all
	}
	return prompt
}

// slowToRead reports whether the copy at the other site is likely to come sooner.
func (e *experience) slowToRead(s *wire.StoreInfo) bool {
	return e.lags(s.GetId()) || s.GetSlowReads() && rand.IntN(trickle) != 0
}

// TakeTimes is for a store. It returns the mean time of the small puts that it has forwarded to each other store, since the last call.
// A nil Client has forwarded none.
func (c *Client) TakeTimes() map[uint32]int64 {
	if c == nil {
		return nil
	}
	times := map[uint32]int64{}
	for site := range c.experience.puts {
		c.experience.puts[site].Take(times)
	}
	return times
}

// offer lets the stores of an upload that has no copy yet turn it to quicker ones.
func (u *uploader) offer(h *wire.UploadHeader, first, second *wire.StoreInfo, small bool) {
	if len(u.receipts) > 0 || u.moving {
		return
	}
	h.AnyForward = second != nil && !u.cutOff.Has(int(second.GetSite()))
	if u.declines < maxDeclines {
		h.Patience = u.client.experience.patience(u.client.storeList.current.Load(), first.GetSite(), small)
	}
}

// forwardedTo returns the store that an upload's second hop went to. One that this client does not know yet has no receipt that it would take.
func (u *uploader) forwardedTo(asked *wire.StoreInfo, p *wire.Placed) *wire.StoreInfo {
	if s := u.client.storeList.current.Load().byID[p.GetStore()]; p.Store != nil && s != nil && s.GetSite() == asked.GetSite() {
		return s
	}
	return asked
}

// timePuts is callAll for small uploads, and learns from how they went.
func (c *Client) timePuts(ctx context.Context, to *wire.StoreInfo, requests ...*wire.StoreRequest) ([]*wire.StoreReply, error) {
	began := time.Now()
	replies, err := c.callAll(ctx, to, requests...)
	failed := false
	for _, reply := range replies {
		if failed = failed || reply.GetFailure() != nil; isDeclined(reply.GetFailure()) {
			c.experience.noteDecline(to.GetId())
		}
	}
	if err == nil && !failed {
		c.experience.puts[to.GetSite()].Note(to.GetId(), max(time.Since(began)-time.Duration(replies[0].GetHeldUp()), 0))
	}
	return replies, err
}

// onwardStore is for a store. It returns where a second hop is to go. A store forwards
// many clients' uploads to a few others, so it knows sooner than any client which of those is slow.
func (c *Client) onwardStore(ctx context.Context, h *wire.UploadHeader, size int64) (*wire.StoreInfo, error) {
	asked, err := c.forwardee(ctx, h.GetForward())
	if err != nil || !h.GetAnyForward() || !c.experience.late(asked) {
		return asked, err
	}
	l, site := c.storeList.current.Load(), int(asked.GetSite())
	self := c.self(l)
	if self == nil {
		return asked, nil
	}
	not := append(l.withNeighbours([]uint32{self.GetId()}, site), asked.GetId())
	other, err := c.pick(l, placement{site: site, size: size, window: l.partners(self, site), not: not, onlyGood: true})
	if err != nil {
		return asked, nil //nolint:nilerr // a slow store is better than none
	}
	return other, nil
}

// onwardHeader is that of a second hop, which may be declined only if the client lets it go elsewhere.
func (c *Client) onwardHeader(h *wire.UploadHeader, to *wire.StoreInfo, mayDecline, small bool) *wire.UploadHeader {
	onward := forwardedHeader(h)
	if mayDecline && h.GetAnyForward() {
		onward.Patience = c.experience.patience(c.storeList.current.Load(), to.GetSite(), small)
	}
	return onward
}

// idOf is for wire.Placed.
func idOf(s *wire.StoreInfo) *uint32 {
	if s == nil {
		return nil
	}
	return new(s.GetId())
}

func isDeclined(f *wire.Failure) bool { return errors.Is(f.Err(), wire.Declined) }
