package files

import (
	"container/list"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// awaitedFor is how long a block that was read ahead is kept for its reader,
// even if another could use the room. Without that, many readers at once would
// evict one another's blocks unread.
const awaitedFor = 2 * time.Second

// cache holds aligned blocks of blobs. Blobs never change, so nothing in it is
// ever out of date.
type cache struct {
	blockSize int64

	mu     sync.Mutex
	room   int64
	blocks map[blockKey]*block
	order  list.List // the next to be evicted is at the back
}

type blockKey struct {
	ino  uint64
	blob blobKey
	at   int64
}

type block struct {
	key   blockKey
	size  int64
	ready chan struct{} // closed once data and err are set
	err   error

	reuse sync.RWMutex // held for writing to take data away, after cache.mu
	data  []byte

	// Guarded by cache.mu.
	element *list.Element
	awaited time.Time // until when it may not be evicted
}

// blockOverhead is charged for each block, so that tiny ones are bounded in number.
const blockOverhead = 512

func newCache(blockSize, room int64) *cache {
	return &cache{blockSize: blockSize, room: room, blocks: map[blockKey]*block{}}
}

func (c *cache) key(ino uint64, blob *wire.Blob, at int64) blockKey {
	return blockKey{ino, keyOf(blob), at - at%c.blockSize}
}

// density returns a test of whether the pieces use enough of one piece's block
// for all of that to be worth fetching. After random writes they do not: what is
// near in the blob is far away in the file.
func (c *cache) density(pieces []piece) func(piece) bool {
	used := map[blockKey]int64{}
	for _, x := range pieces {
		if x.blob != nil {
			used[c.key(0, x.blob, x.at)] += x.length
		}
	}
	return func(x piece) bool {
		return x.blob != nil && 4*used[c.key(0, x.blob, x.at)] >= min(c.blockSize, int64(x.blob.Size))
	}
}

// find returns the block that has an offset, ready or not, or nil.
func (c *cache) find(ino uint64, blob *wire.Blob, at int64) *block {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.blocks[c.key(ino, blob, at)]
}

// claim is find, but adds the block if there is room. The caller must fill a new one.
func (c *cache) claim(ino uint64, blob *wire.Blob, at int64) (b *block, isNew bool) {
	key, now := c.key(ino, blob, at), time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if b := c.blocks[key]; b != nil {
		return b, false
	}
	size := min(c.blockSize, int64(blob.Size)-key.at)
	var spare []byte
	for c.room < size+blockOverhead {
		last := c.order.Back().Value.(*block)
		if !isClosed(last.ready) || now.Before(last.awaited) {
			return nil, false
		}
		if c.remove(last); last.size == size {
			spare = last.takeData()
		}
	}
	b = &block{key: key, size: size, data: spare, ready: make(chan struct{}), awaited: now.Add(awaitedFor)}
	b.element = c.order.PushFront(b)
	c.blocks[key] = b
	c.room -= size + blockOverhead
	return b, true
}

func (b *block) takeData() (data []byte) {
	b.reuse.Lock()
	defer b.reuse.Unlock()
	data, b.data = b.data, nil
	return data
}

// read copies from a block that is ready. It copies nothing if the block could not be
// fetched, or has been evicted and its memory put to other use.
func (b *block) read(p []byte, at int64) int {
	b.reuse.RLock()
	defer b.reuse.RUnlock()
	if b.err != nil || b.data == nil {
		return 0
	}
	return copy(p, b.data[at-b.key.at:])
}

func (c *cache) remove(b *block) {
	c.order.Remove(b.element)
	delete(c.blocks, b.key)
	c.room += b.size + blockOverhead
}

// filled ends the fetch of a block. A failure is not remembered.
func (c *cache) filled(b *block, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if b.err = err; err != nil {
		c.remove(b)
	}
	close(b.ready)
}

// used notes a read of a block, and whether its reader is likely done with it.
func (c *cache) used(b *block, spent bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	b.awaited = time.Time{}
	if spent {
		c.order.MoveToBack(b.element)
	} else {
		c.order.MoveToFront(b.element)
	}
}
