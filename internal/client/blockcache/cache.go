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

// Blocks come in four sizes, and start at multiples of their size.
const (
	Large  int64 = 1 << 20  // for sequential readers, and small blobs whole
	Medium int64 = 64 << 10 // for short reads, and interleaved writers' files
	Short  int64 = 16 << 10 // for scattered and strided reads
	Small  int64 = 4 << 10  // for the shortest of those, and sequential readers of randomly written files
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

	mu     sync.Mutex
	limit  int64
	room   int64 // what is left of that
	blocks map[blockKey]*block
	order  list.List // the next to be evicted is at the back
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
	has   []ranges.Range // set with them; nil if it is whole

	reuse sync.RWMutex // held for writing to take data away
	data  []byte

	// Guarded by Cache.mu.
	element *list.Element
	awaited time.Time // until when it may not be evicted
	busy    bool      // its data is being fetched, or written to the disk
	passing bool      // see Pass
	guesser *Ledger   // if it was fetched on a guess, until it is read
}

// New returns a cache that keeps so many bytes in memory. The disk may be nil.
func New(memory int64, disk *Disk) *Cache {
	return &Cache{disk: disk, limit: memory, room: memory, blocks: map[blockKey]*block{}}
}

// Limit returns how much memory the cache may use just now.
func (c *Cache) Limit() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.limit
}

// ReadAt fills p from a blob. What is missing is fetched in blocks of at least the given size.
func (c *Cache) ReadAt(ctx context.Context, blob Blob, from Source, p []byte, at, least int64) error {
	blocks, hit := c.gather(blob, from, at, min(at+int64(len(p)), blob.Size), least)
	for _, b := range blocks {
		if err := b.await(ctx); err != nil {
			return err
		}
		n := b.read(p, at)
		if n == 0 {
			break // only the part that is wanted may be readable, or only with this source's grant
		}
		p, at = p[n:], at+int64(n)
		c.used(b, at)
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

// gather returns the blocks that cover as much of the start of a range as can be had. They are
// all fetched at once. It reports whether they were all here or on their way.
func (c *Cache) gather(blob Blob, from Source, at, end, least int64) (blocks []*block, hit bool) {
	for hit = true; at < end; {
		b := c.find(blob, at)
		if b == nil && least != Exact {
			b, hit = c.load(sizeFor(blob, at, end, c.keptSize(least)), from), false
		}
		if b == nil {
			return blocks, false
		}
		blocks, at = append(blocks, b), b.end()
	}
	return blocks, hit
}

// keptSize returns a size of block that the disk will keep, if there is a disk.
func (c *Cache) keptSize(size int64) int64 {
	if c.disk != nil {
		return max(size, Medium)
	}
	return size
}

// PrefetchRun is Prefetch for a range that a reader will ask for by itself, in the blocks that ReadAt would fetch.
func (c *Cache) PrefetchRun(blob Blob, from Source, least, at, length int64) {
	if blob.Size <= Whole || length >= Large {
		least = Large
	}
	c.Prefetch(blob, from, c.keptSize(least), at, length)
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
		b := c.find(blob, at)
		if b == nil {
			b = c.load(keyOf(blob, size, at), from)
			if b == nil {
				return false
			}
			prefetched.Add(float64(b.size))
		}
		at = b.end()
	}
	return true
}

// Has reports whether the start of a blob is in memory, or on its way.
func (c *Cache) Has(blob Blob) bool { return c.find(blob, 0) != nil }

// find returns a block that has an offset, ready or not, or nil.
func (c *Cache) find(blob Blob, at int64) *block {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, size := range [...]int64{Large, Medium, Short, Small} {
		if b := c.blocks[keyOf(blob, size, at)]; b != nil {
			return b
		}
	}
	return nil
}

// load returns a block, or nil if there is no room. A new one is fetched in the background, so
// that it does not fail for all its readers when the first is interrupted.
func (c *Cache) load(key blockKey, from Source) *block {
	b, isNew := c.claim(key, nil)
	if isNew {
		c.start(b, from)
	}
	return b
}

func (c *Cache) start(b *block, from Source) {
	from.Go(func(ctx context.Context) { c.fill(ctx, b, from) })
}

// claim adds a block, unless it is here or there is no room. The caller must fill a new one.
func (c *Cache) claim(key blockKey, guesser *Ledger) (b *block, isNew bool) {
	now := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if b := c.blocks[key]; b != nil {
		return b, false
	}
	var spare []byte
	for c.room < key.size+blockOverhead {
		victim := c.victim(now)
		if victim == nil {
			return nil, false
		}
		c.remove(victim)
		if victim.guesser != nil && !c.disk.leaveGuess(victim.blockKey, victim.guesser) {
			victim.guesser.add(victim.size)
		}
		if victim.size == key.size {
			spare = victim.takeData()
		}
	}
	b = &block{blockKey: key, data: spare, ready: make(chan struct{}), awaited: now.Add(awaitedFor), busy: true, guesser: guesser}
	b.element = c.order.PushFront(b)
	c.blocks[key] = b
	c.room -= key.size + blockOverhead
	return b, true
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
	delete(c.blocks, b.blockKey)
	c.room += b.size + blockOverhead
}

// fill fetches a block, from the disk if it is there. A failure is not remembered.
func (c *Cache) fill(ctx context.Context, b *block, from Source) {
	if b.data == nil {
		b.data = make([]byte, b.size)
	}
	onDisk := c.disk.read(b.blockKey, b.data)
	if !onDisk {
		b.err = b.fetch(ctx, from)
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
	if b.passing && upTo == b.end() || b.blob.Size > Large && (b.size == Small || b.size == Large && upTo == b.end()) {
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

// read copies from a block that is ready. It copies nothing if the block could not be
// fetched, or has been evicted and its memory put to other use.
func (b *block) read(p []byte, at int64) int {
	b.reuse.RLock()
	defer b.reuse.RUnlock()
	if b.err != nil || b.data == nil {
		return 0
	}
	return copy(p, b.from(at))
}

func (b *block) takeData() (data []byte) {
	b.reuse.Lock()
	defer b.reuse.Unlock()
	data, b.data = b.data, nil
	return data
}
