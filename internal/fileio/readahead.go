package fileio

import (
	"context"
	"sync"

	"github.com/twinfs/twinfs/internal/wire"
)

const (
	minStreak = 128 << 10 // bytes read in order before reading ahead begins
	maxAhead  = 16 << 20
	// maxSmallFetches bounds one step of reading ahead in a fragmented file.
	maxSmallFetches = 64
)

// stream follows a handle's reads, to notice when they are sequential.
type stream struct {
	mu      sync.Mutex
	next    int64 // where the furthest read of the streak ended
	streak  int64 // bytes
	fetched int64 // how far reading ahead has got
}

// advance notes a read, and returns the range to read ahead. The kernel sends a
// sequential reader's requests several at a time, so near enough is in order.
func (s *stream) advance(off, end int64) (from, length int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slack := 16 * min(end-off, 1<<20); off-s.next > slack || s.next-off > slack {
		s.next, s.streak, s.fetched = end, 0, 0
		return 0, 0
	}
	s.streak += max(end-max(s.next, off), 0)
	s.next = max(s.next, end)
	s.fetched = max(s.fetched, s.next)
	window, have := min(4*s.streak, maxAhead), s.fetched-s.next
	if s.streak < minStreak || window-have < window/8 {
		return 0, 0
	}
	return s.fetched, window - have
}

func (s *stream) reached(from, to int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fetched == from {
		s.fetched = to
	}
}

// readAhead starts to fetch what a sequential reader will want next, as far as
// the caches have room.
func (h *Handle) readAhead(off, end int64) {
	from, length := h.stream.advance(off, end)
	if length == 0 {
		return
	}
	e := h.view.engine
	pieces, to, _ := h.view.locate(from, length)
	small := 0
	for _, x := range pieces {
		if x.blob == nil || len(x.blob.Inline) > 0 {
			continue
		}
		c := e.ahead
		if x.length < 2*e.recent.blockSize {
			c = e.recent
		}
		started, ok := h.prefetch(c, x)
		if c == e.recent {
			small += started
		}
		if !ok || small > maxSmallFetches {
			to = x.off
			break
		}
	}
	h.stream.reached(from, max(from, to))
}

func (h *Handle) prefetch(c *cache, x piece) (started int, ok bool) {
	for at := x.at - x.at%c.blockSize; at < x.at+x.length; at += c.blockSize {
		b, isNew := c.claim(h.permit.file.Ino, x.blob, at)
		if b == nil {
			return started, false
		}
		if isNew {
			started++
			h.fill(c, b, x.blob)
		}
	}
	return started, true
}

// fill fetches a block in the background, so that it does not fail for all its
// readers when the first one is interrupted.
func (h *Handle) fill(c *cache, b *block, blob *wire.Blob) {
	e := h.view.engine
	e.spawn(func() {
		b.data = make([]byte, b.size)
		c.filled(b, h.readStores(e.ctx, blob, b.data, b.key.at))
	})
}

// readBlob fills p from the caches where they have it, and else from the stores.
func (h *Handle) readBlob(ctx context.Context, blob *wire.Blob, p []byte, at int64) error {
	e, ino := h.view.engine, h.permit.file.Ino
	// Caching is of no use for a blob that is read whole, or that is here already.
	small := int64(len(p)) < e.recent.blockSize && uint64(len(p)) < blob.Size && len(blob.Inline) == 0
	for len(p) > 0 {
		c := e.ahead
		b := c.find(ino, blob, at)
		if b == nil {
			c = e.recent
			b = c.find(ino, blob, at)
		}
		if b == nil && small {
			var isNew bool
			if b, isNew = c.claim(ino, blob, at); isNew {
				h.fill(c, b, blob)
			}
		}
		if b == nil {
			break
		}
		if err := await(ctx, b.ready); err != nil {
			return err
		}
		if b.err != nil {
			break // only the part that is wanted may be readable, or only with this handle's grant
		}
		n := copy(p, b.data[at-b.key.at:])
		p, at = p[n:], at+int64(n)
		c.used(b, c == e.ahead && at == b.key.at+b.size)
	}
	if len(p) == 0 {
		return nil
	}
	return h.readStores(ctx, blob, p, at)
}

func (h *Handle) readStores(ctx context.Context, blob *wire.Blob, p []byte, at int64) error {
	return h.view.engine.blobs.ReadAt(ctx, h.permit.fresh(ctx), h.permit.file.Ino, blob, p, at)
}
