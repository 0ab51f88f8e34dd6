// Package blockcache keeps blocks of blobs near their readers: in memory, and on a local
// disk if it is given one. A blob never changes, so nothing here is ever out of date, and
// nothing needs a lease.
//
// It decides no permissions. Whoever names a blob gets its bytes, so a caller must name only
// those of a file that a metadata server has let its user open for reading.
//
// Invariants:
//   - Memory and disk are bounded. When there is no room, a read goes to its source.
//   - A block is fetched once for all who wait for it. If that fails, each asks its own source.
//   - No byte from the disk is used before its checksum has been verified.
//
// Lock order: Cache.mu, then block.reuse or Disk.mu, then Ledger.mu. None is held while waiting for a source.
//
// Why it is built this way:
//   - journal/091-content-cache.md
package blockcache

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/base/ranges"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Blob names some contents. Another grid, or a history that was given up, may have used the
// same numbers for other bytes, so the grid, the size and the checksum are part of the name.
type Blob struct {
	Grid                 string
	Ino, Session, Number uint64
	Size                 int64
	Checksum             uint32
}

// Name returns the name of one of an inode's blobs.
func Name(grid string, ino uint64, b *wire.Blob) Blob {
	return Blob{grid, ino, b.Id.GetSession(), b.Id.GetNumber(), int64(b.Size), b.Checksum}
}

// A Source fetches one blob.
type Source interface {
	ReadAt(ctx context.Context, p []byte, at int64) error
	// Go runs work that outlives the call which began it.
	Go(func(context.Context))
}

// Whole blocks come in four sizes, and start at multiples of their size.
const (
	Large  int64 = 1 << 20  // for sequential readers, and small blobs whole
	Medium int64 = 64 << 10 // for short reads, and interleaved writers' files
	Short  int64 = 16 << 10 // for scattered and strided reads
	Small  int64 = 4 << 10  // for the shortest of those
	Exact  int64 = 0        // no block: just what is wanted is fetched, and not kept

	// Whole is the size up to which a blob is fetched whole, whichever part is wanted.
	Whole = 256 << 10
)

const (
	// awaitedFor is how long a block that was fetched ahead is kept for its reader, even if
	// another could use the room. Without that, many readers would evict one another's blocks unread.
	awaitedFor = 2 * time.Second
	// blockOverhead is charged for each block, so that tiny ones are bounded in number.
	blockOverhead = 512
)

// A Cache is safe for concurrent use, and may be shared by clients of any users and grids.
type Cache struct {
	disk *Disk // may be nil

	mu      sync.Mutex
	limit   int64
	room    int64               // what is left of that
	blocks  map[blockKey]*block // the whole ones
	partial map[Blob]*spans
	order   list.List // the next to be evicted is at the back
}

type blockKey struct {
	blob     Blob
	at, size int64
}

// keyOf returns the key of the block of a size that has an offset.
func keyOf(blob Blob, size, at int64) blockKey {
	at -= at % size
	return blockKey{blob, at, min(size, blob.Size-at)}
}

func (k blockKey) end() int64 { return k.at + k.size }

type block struct {
	blockKey
	ready chan struct{} // closed once data and err are set
	err   error
	has   ranges.Set // nil if it is whole; otherwise its key has only its first offset and its size

	reuse sync.RWMutex // held for writing to take data away
	data  []byte

	// Guarded by Cache.mu.
	element *list.Element
	awaited time.Time // until when it may not be evicted
	busy    bool      // its data is being fetched, or written to the disk
	passing bool      // see Pass
	guesser *Ledger   // if it was fetched on a guess, until it is read
}

func (b *block) cost() int64 {
	return allocated(b.size) + blockOverhead + int64(len(b.has))*spanOverhead
}

// New returns a cache that keeps so many bytes in memory. The disk may be nil.
func New(memory int64, disk *Disk) *Cache {
	return &Cache{disk: disk, limit: memory, room: memory, blocks: map[blockKey]*block{}, partial: map[Blob]*spans{}}
}

// Limit returns how much memory the cache may use just now.
func (c *Cache) Limit() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.limit
}

// ReadAt fills p from a blob. What is missing is fetched in blocks of at least the given size.
func (c *Cache) ReadAt(ctx context.Context, blob Blob, from Source, p []byte, at, least int64) error {
	found, hit := c.gather(blob, from, at, min(at+int64(len(p)), blob.Size), least)
	for _, s := range found {
		if err := s.await(ctx); err != nil {
			return err
		}
		n := s.read(p, at)
		if n == 0 {
			break // it may be readable only with this source's grant
		}
		p, at = p[n:], at+int64(n)
		c.used(s.block, at)
	}
	countRead(hit && len(p) == 0)
	if len(p) == 0 {
		return nil
	}
	err := from.ReadAt(ctx, p, at)
	if err == nil {
		fromStores.Add(float64(len(p)))
	}
	return err
}

// gather returns the spans that cover as much of the start of a range as can be had. They are
// all fetched at once. It reports whether they were all here or on their way.
func (c *Cache) gather(blob Blob, from Source, at, end, least int64) (found []span, hit bool) {
	for hit = true; at < end; {
		s := c.find(blob, at)
		if s.block == nil && least != Exact {
			c.load(sizeFor(blob, at, end, c.keptSize(least)), from, nil)
			s, hit = c.find(blob, at), false
		}
		if s.block == nil {
			return found, false
		}
		found, at = append(found, s), s.to
	}
	return found, hit
}

// keptSize returns a size of block that the disk will keep, if there is a disk.
func (c *Cache) keptSize(size int64) int64 {
	if c.disk != nil {
		return max(size, Medium)
	}
	return size
}

// sizeFor chooses the block to fetch for the start of a range that a reader is waiting for.
func sizeFor(blob Blob, at, end, least int64) blockKey {
	large := keyOf(blob, Large, at)
	if blob.Size <= Whole || 2*(min(end, large.end())-at) >= large.size {
		return large
	}
	return keyOf(blob, least, at)
}

// Prefetch starts to fetch the blocks of a size that cover a range. It reports whether there
// was room for them all.
func (c *Cache) Prefetch(blob Blob, from Source, size, at, length int64) bool {
	for end := min(at+length, blob.Size); at < end; {
		if s := c.find(blob, at); s.block != nil {
			at = s.to
			continue
		}
		key := keyOf(blob, size, at)
		started, hadRoom := c.load(key, from, nil)
		if prefetched.Add(float64(started)); !hadRoom {
			return false
		}
		at = key.end()
	}
	return true
}

// Has reports whether the start of a blob is in memory, or on its way.
func (c *Cache) Has(blob Blob) bool { return c.find(blob, 0).block != nil }

// find returns a span that has an offset, ready or not, or else the zero span.
func (c *Cache) find(blob Blob, at int64) span {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.findLocked(blob, at)
}

func (c *Cache) findLocked(blob Blob, at int64) span {
	for _, size := range [...]int64{Large, Medium, Short, Small} {
		if b := c.blocks[keyOf(blob, size, at)]; b != nil {
			return span{block: b, from: b.at, to: b.end()}
		}
	}
	if s := c.spanAfter(blob, at); s.from <= at {
		return s
	}
	return span{}
}

// load starts to fetch as much of a block as its source may read, and returns how many bytes that is. It does so
// in the background, so that the block does not fail for all its readers when the first is interrupted.
func (c *Cache) load(key blockKey, from Source, guesser *Ledger) (started int64, hadRoom bool) {
	if partial, ok := from.(PartialSource); ok {
		whole := ranges.Of(uint64(key.at), uint64(key.size))
		if shown := partial.Readable(whole); !shown.Covers(whole) && !c.disk.has(key) {
			return c.loadRanges(key.blob, partial, shown, guesser)
		}
	}
	b, hadRoom := c.claim(key, guesser)
	if b == nil {
		return 0, hadRoom
	}
	from.Go(func(ctx context.Context) { c.fill(b, func() error { return from.ReadAt(ctx, b.data, b.at) }) })
	return b.size, true
}

// claim adds a whole block, which the caller must fill. It returns nil if that is here, or there is no room.
func (c *Cache) claim(key blockKey, guesser *Ledger) (_ *block, hadRoom bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.blocks[key] != nil {
		return nil, true
	}
	b := &block{blockKey: key, guesser: guesser}
	if !c.admit(b) {
		return nil, false
	}
	c.blocks[key] = b
	return b, true
}

// admit makes room for a new block, if it can. The caller holds c.mu.
func (c *Cache) admit(b *block) bool {
	now := time.Now()
	for c.room < b.cost() {
		victim := c.victim(now)
		if victim == nil {
			return false
		}
		c.remove(victim)
		if victim.guesser != nil && (victim.has != nil || !c.disk.leaveGuess(victim.blockKey, victim.guesser)) {
			victim.guesser.add(victim.size)
		}
		if b.data == nil && allocated(victim.size) == allocated(b.size) {
			b.data = victim.takeData()
		}
	}
	b.ready, b.awaited, b.busy = make(chan struct{}), now.Add(awaitedFor), true
	b.element = c.order.PushFront(b)
	c.room -= b.cost()
	return true
}

// victim returns a block near the back that can be evicted now, or nil.
func (c *Cache) victim(now time.Time) *block {
	const search = 64
	for e, i := c.order.Back(), 0; e != nil && i < search; e, i = e.Prev(), i+1 {
		if b := e.Value.(*block); !b.busy && !now.Before(b.awaited) {
			return b
		}
	}
	return nil
}

func (c *Cache) remove(b *block) {
	c.order.Remove(b.element)
	if c.room += b.cost(); b.has == nil {
		delete(c.blocks, b.blockKey)
	} else {
		c.unlistSpans(b)
	}
}

// fill fetches a block, from the disk if it is there. A failure is not remembered.
func (c *Cache) fill(b *block, fetch func() error) {
	if b.data == nil {
		b.data = make([]byte, allocated(b.size))
	}
	b.data = b.data[:b.size]
	onDisk := b.has == nil && c.disk.read(b.blockKey, b.data)
	if !onDisk {
		b.err = fetch()
	}
	close(b.ready)
	switch {
	case onDisk:
		fromDisk.Add(float64(b.size))
	case b.err == nil:
		fromStores.Add(float64(b.size))
		if b.has == nil {
			c.disk.write(b.blockKey, b.data)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	b.busy = false
	if b.err != nil {
		c.remove(b)
	}
}

// used notes that a block has been read up to an offset. A large file's blocks go first once they
// have been read to their end, so that one pass over it does not evict all else.
func (c *Cache) used(b *block, upTo int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b.guesser.add(-b.size / usedPerWasted)
	b.awaited, b.guesser = time.Time{}, nil
	done := upTo == b.end()
	if b.has != nil {
		done = uint64(upTo) == b.has.Limit()
	}
	if b.passing && done || b.blob.Size > Large && (b.has == nil && b.size == Small || (b.has != nil || b.size == Large) && done) {
		b.passing = false
		c.order.MoveToBack(b.element)
	} else {
		c.order.MoveToFront(b.element)
	}
}

// await asks ctx for its channel only if it must wait: a mount's context then hands the
// kernel's other requests to another goroutine.
func (b *block) await(ctx context.Context) error {
	select {
	case <-b.ready:
		return nil
	default:
	}
	select {
	case <-b.ready:
		return nil
	case <-ctx.Done():
		return wire.Errorf(wire.KindOf(ctx.Err()), "%v", ctx.Err())
	}
}

func (b *block) takeData() (data []byte) {
	b.reuse.Lock()
	defer b.reuse.Unlock()
	data, b.data = b.data, nil
	return data
}
