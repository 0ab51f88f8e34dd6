package files

import (
	"context"
	"sync"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/blockcache"
	"github.com/twinfs/twinfs/internal/client/storeclient"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	minStreak = 128 << 10 // bytes read in order before reading ahead begins
	maxAhead  = 16 << 20
	aheadStep = 2 << 20 // planned at once, beyond what the reader has just used up
)

// A readStreak follows a handle's reads, to notice when they are sequential.
type readStreak struct {
	mu      sync.Mutex
	next    int64 // where the furthest read of the readStreak ended
	bytes   int64
	fetched int64 // how far reading ahead has got
}

// advance notes a read, and returns the range to read ahead. The kernel sends a
// sequential reader's requests several at a time, so near enough is in order.
func (s *readStreak) advance(off, end int64) (from, length int64) {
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

func (s *readStreak) reached(from, to int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fetched == from {
		s.fetched = to
	}
}

// readAhead starts to fetch what a sequential reader will want next, as far as
// the cache has room.
func (h *reader) readAhead(off, end int64) {
	from, length := h.readStreak.advance(off, end)
	if length == 0 {
		return
	}
	pieces, to, gap := h.vnode.locate(from, length)
	if gap >= 0 {
		to = gap // the reader fetches that page when it gets there
	}
	dense := density(pieces)
	for _, x := range pieces {
		size := blockcache.Small
		switch {
		case x.blob == nil || len(x.blob.Inline) > 0:
			continue
		case x.length >= blockcache.Large/4:
			size = blockcache.Large
		case x.length >= blockcache.Medium/4 || dense(x):
			size = blockcache.Medium
		}
		if !h.source(x.blob).prefetch(size, x.at, x.length) {
			to = x.off
			break
		}
	}
	h.readStreak.reached(from, max(from, to))
}

// density returns a test of whether the pieces use enough of one piece's block
// for all of that to be worth fetching. After random writes they do not: what is
// near in the blob is far away in the file.
func density(pieces []piece) func(piece) bool {
	type block struct {
		blob   blobKey
		number int64
	}
	blockOf := func(x piece) block { return block{keyOf(x.blob), x.at / blockcache.Medium} }
	used := map[block]int64{}
	for _, x := range pieces {
		if x.blob != nil {
			used[blockOf(x)] += x.length
		}
	}
	return func(x piece) bool {
		return x.blob != nil && 4*used[blockOf(x)] >= min(blockcache.Medium, int64(x.blob.Size))
	}
}

// A contentReader reads blobs from the stores, through the cache.
type contentReader struct {
	blobs   *storeclient.Client
	cache   *blockcache.Cache
	grid    string // its ID
	workers *wait.Workers
}

// A source is a blob on the stores, with the right to read it. Only these name blobs to the
// cache, so nobody gets from there what a server has not let them open.
type source struct {
	contents *contentReader
	ino      uint64
	blob     *wire.Blob
	grant    func(context.Context) *wire.Grant
}

func (h *reader) source(blob *wire.Blob) *source {
	return &source{h.vnode.engine.contents, h.access.ref().GetIno(), blob, h.access.fresh}
}

func (s *source) name() blockcache.Blob { return blockcache.Name(s.contents.grid, s.ino, s.blob) }

// ReadAt implements blockcache.Source.
func (s *source) ReadAt(ctx context.Context, p []byte, at int64) error {
	grant := s.grant(ctx)
	if !grant.MayRead(s.blob, uint64(at), uint64(len(p))) {
		return wire.ErrHidden // as each store would say. The cache then asks for just what is wanted.
	}
	return s.contents.blobs.ReadAt(ctx, grant, s.ino, s.blob, p, at)
}

// Go implements blockcache.Source.
func (s *source) Go(work func(context.Context)) {
	s.contents.workers.SpawnAlways(func() { work(s.contents.workers.Context()) })
}

// read goes through the cache, unless the bytes came with the layout.
func (s *source) read(ctx context.Context, p []byte, at int64, nearby bool) error {
	if len(s.blob.Inline) > 0 {
		return s.contents.blobs.ReadAt(ctx, nil, s.ino, s.blob, p, at)
	}
	return s.contents.cache.ReadAt(ctx, s.name(), s, p, at, nearby)
}

func (s *source) prefetch(blockSize, at, length int64) (hadRoom bool) {
	return s.contents.cache.Prefetch(s.name(), s, blockSize, at, length)
}
