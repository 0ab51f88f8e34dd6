package files

import (
	"context"
	"sync"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	minStreak = 128 << 10 // bytes read in order before reading ahead begins
	maxAhead  = 16 << 20
	aheadStep = 2 << 20 // planned at once, beyond what the reader has just used up
)

// A streak follows a handle's reads, to notice when they are sequential.
type streak struct {
	mu      sync.Mutex
	next    int64 // where the furthest read of the streak ended
	bytes   int64
	fetched int64 // how far reading ahead has got
}

// advance notes a read, and returns the range to read ahead. The kernel sends a
// sequential reader's requests several at a time, so near enough is in order.
func (s *streak) advance(off, end int64) (from, length int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slack := 16 * min(end-off, 1<<20); off-s.next > slack || s.next-off > slack {
		s.next, s.bytes, s.fetched = end, 0, 0
		return 0, 0
	}
	s.bytes += max(end-max(s.next, off), 0)
	s.next = max(s.next, end)
	s.fetched = max(s.fetched, s.next)
	window, have := min(4*s.bytes, maxAhead), s.fetched-s.next
	if s.bytes < minStreak || window-have < window/16 {
		return 0, 0
	}
	return s.fetched, min(window-have, aheadStep+end-off)
}

func (s *streak) reached(from, to int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fetched == from {
		s.fetched = to
	}
}

// readAhead starts to fetch what a sequential reader will want next, as far as
// the caches have room.
func (h *Handle) readAhead(off, end int64) {
	from, length := h.streak.advance(off, end)
	if length == 0 {
		return
	}
	e := h.view.engine
	pieces, to, gap := h.view.locate(from, length)
	if gap >= 0 {
		to = gap // the reader fetches that page when it gets there
	}
	dense := e.recent.density(pieces)
	for _, x := range pieces {
		c := e.scraps
		switch {
		case x.blob == nil || len(x.blob.Inline) > 0:
			continue
		case x.length >= e.ahead.blockSize/4:
			c = e.ahead
		case x.length >= e.recent.blockSize/4 || dense(x):
			c = e.recent
		}
		if !h.prefetch(c, x) {
			to = x.off
			break
		}
	}
	h.streak.reached(from, max(from, to))
}

// prefetch reports whether the cache had room for all of the piece.
func (h *Handle) prefetch(c *cache, x piece) bool {
	for at := x.at - x.at%c.blockSize; at < x.at+x.length; at += c.blockSize {
		if h.view.engine.ahead.find(h.access.ref().GetIno(), x.blob, at) == nil && h.load(c, x.blob, at) == nil {
			return false
		}
	}
	return true
}

// load returns the block that has an offset, or nil if the cache has no room. A
// new one is fetched in the background, so that it does not fail for all its
// readers when the first is interrupted.
func (h *Handle) load(c *cache, blob *wire.Blob, at int64) *block {
	e := h.view.engine
	b, isNew := c.claim(h.access.ref().GetIno(), blob, at)
	if isNew {
		e.spawn(func() {
			if b.data == nil {
				b.data = make([]byte, b.size)
			}
			c.filled(b, h.readStores(e.ctx, blob, b.data, b.key.at))
		})
	}
	return b
}

// cached returns a block that has an offset, and the cache that it is in.
func (h *Handle) cached(blob *wire.Blob, at int64) (*cache, *block) {
	e := h.view.engine
	for _, c := range [...]*cache{e.ahead, e.recent, e.scraps} {
		if b := c.find(h.access.ref().GetIno(), blob, at); b != nil {
			return c, b
		}
	}
	return nil, nil
}

// readBlob fills p from the caches where they have it, and else from the stores.
func (h *Handle) readBlob(ctx context.Context, blob *wire.Blob, p []byte, at int64, nearby bool) error {
	e := h.view.engine
	// Caching is of no use for a blob that is read whole, or that is here already.
	small := nearby && int64(len(p)) < e.recent.blockSize && uint64(len(p)) < blob.Size && len(blob.Inline) == 0
	for len(p) > 0 {
		c, b := h.cached(blob, at)
		if b == nil && small {
			c, b = e.recent, h.load(e.recent, blob, at)
		}
		if b == nil {
			break
		}
		if err := await(ctx, b.ready); err != nil {
			return err
		}
		n := b.read(p, at)
		if n == 0 {
			break // only the part that is wanted may be readable, or only with this handle's grant
		}
		p, at = p[n:], at+int64(n)
		c.used(b, c == e.scraps || c == e.ahead && at == b.key.at+b.size)
	}
	if len(p) == 0 {
		return nil
	}
	return h.readStores(ctx, blob, p, at)
}

func (h *Handle) readStores(ctx context.Context, blob *wire.Blob, p []byte, at int64) error {
	return h.view.engine.blobs.ReadAt(ctx, h.access.fresh(ctx), h.access.ref().GetIno(), blob, p, at)
}
