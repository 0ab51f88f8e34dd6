package relaynode

import (
	"container/list"
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/net/relay"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// admissionLasts is how long a store's word on a grant is taken. A revocation or an expiry is that much later here.
	admissionLasts = 10 * time.Second
	maxAdmissions  = 1 << 17
	// entryBytes is charged for each block, so that tiny ones are bounded in number.
	entryBytes = 256
)

// A source is the stores. storeclient.Client is the real one.
type source interface {
	AdmitBlock(context.Context, *wire.BlockRequest) error
	FetchBlock(context.Context, *wire.BlockRequest) (transport.Buffer, error)
}

// A cache keeps encrypted blocks in memory, and evicts the one that was used longest ago. A blob never changes, so no block is ever out of date.
type cache struct {
	from  source
	limit int64
	shelf *shelf // may be nil

	mu       sync.Mutex
	bytes    int64
	entries  map[entryKey]*entry
	order    list.List               // of the entries that have been fetched; the next to be evicted is at the back
	admitted map[admission]time.Time // until when
}

// An entryKey has the inode, or a grant for any file would do for a block whose name the client knows.
type entryKey struct {
	name   relay.Name
	ino    uint64
	length uint32
}

type entry struct {
	key     entryKey
	fetched chan struct{} // closed once block is set, or the fetch has failed
	block   transport.Buffer
	users   int   // those who have claimed it, and the cache while it is in the order. The last frees the block
	err     error // for those who waited
	element *list.Element
}

// An admission is a digest of a grant, of the inode that it was shown for, and of the certificate that showed it.
type admission [sha256.Size]byte

func admissionOf(req *wire.BlockRequest) admission {
	shown, _ := (&wire.BlockRequest{Ino: req.Ino, Grant: req.Grant, Holder: req.Holder, Serial: req.Serial}).MarshalVT() // it has nothing that could fail
	return sha256.Sum256(shown)
}

func keyOf(req *wire.BlockRequest) entryKey {
	return entryKey{relay.Name(req.Name), req.Ino, uint32(req.Length)}
}

func newCache(from source, limit int64) *cache {
	return &cache{from: from, limit: limit, entries: map[entryKey]*entry{}, admitted: map[admission]time.Time{}}
}

// get returns a block, which the caller frees. The first to ask fetches it, with its own grant, for all who ask meanwhile.
func (c *cache) get(ctx context.Context, req *wire.BlockRequest) (block transport.Buffer, err error) {
	for block == nil && err == nil {
		e, isNew := c.claim(keyOf(req))
		if isNew {
			err = c.fetch(ctx, e, req)
		} else {
			err = c.await(ctx, e, req)
		}
		if err == nil && e.block != nil {
			block = e.block
			block.Ref()
		}
		c.mu.Lock()
		e.leave()
		c.mu.Unlock()
	}
	return block, err
}

// await returns once another's fetch is over.
func (c *cache) await(ctx context.Context, e *entry, req *wire.BlockRequest) error {
	if err := c.admit(ctx, req); err != nil {
		return err
	}
	select {
	case <-e.fetched:
		return e.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// leave needs the cache's lock.
func (e *entry) leave() {
	if e.users--; e.users == 0 && e.block != nil {
		e.block.Free()
	}
}

// cost counts all of the room that the block lies in.
func (e *entry) cost() int64 { return int64(cap(e.block.ReadOnlyData())) + entryBytes }

func (c *cache) claim(key entryKey) (e *entry, isNew bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e = c.entries[key]; e == nil {
		e, isNew = &entry{key: key, fetched: make(chan struct{})}, true
		c.entries[key] = e
	} else if e.element != nil {
		c.order.MoveToFront(e.element)
	}
	e.users++
	return e, isNew
}

func (c *cache) fetch(ctx context.Context, e *entry, req *wire.BlockRequest) error {
	asked := time.Now()
	block, err := c.from.FetchBlock(ctx, req)
	if err == nil {
		c.noteAdmission(admissionOf(req), asked)
		fetchedBytes.Add(float64(block.Len()))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	defer close(e.fetched)
	if err != nil {
		// Those who wait share a failure to reach the stores, or each would wait out its own in turn.
		// Any other failure may be this request's alone, so one of them fetches next.
		if delete(c.entries, e.key); ctx.Err() == nil && wire.KindOf(err) == wire.Unreachable {
			e.err = err
		}
		return err
	}
	e.block, e.element, e.users = block, c.order.PushFront(e), e.users+1
	for c.bytes += e.cost(); c.bytes > c.limit; {
		c.removeLocked(c.order.Back().Value.(*entry))
	}
	return nil
}

func (c *cache) removeLocked(e *entry) {
	c.order.Remove(e.element)
	delete(c.entries, e.key)
	c.bytes -= e.cost()
	e.leave()
}

// admit has a store judge a request's grant, unless one lately has.
func (c *cache) admit(ctx context.Context, req *wire.BlockRequest) error {
	shown, asked := admissionOf(req), time.Now()
	c.mu.Lock()
	until := c.admitted[shown]
	c.mu.Unlock()
	if asked.Before(until) {
		return nil
	}
	err := c.from.AdmitBlock(ctx, req)
	if err == nil {
		c.noteAdmission(shown, asked)
	}
	return err
}

func (c *cache) noteAdmission(shown admission, asked time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.admitted) >= maxAdmissions {
		clear(c.admitted) // most have run out, and the rest cost one call each
	}
	c.admitted[shown] = asked.Add(admissionLasts)
}

// discard forgets a block that a client has found to be bad.
func (c *cache) discard(req *wire.BlockRequest) {
	c.mu.Lock()
	e := c.entries[keyOf(req)]
	found := e != nil && e.element != nil
	if found {
		c.removeLocked(e)
	}
	c.mu.Unlock()
	if c.shelf.discard(keyOf(req)) || found {
		discardedBlocks.Inc()
	}
}

// inMemory reports whether a block is there, or is on its way.
func (c *cache) inMemory(key entryKey) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.entries[key] != nil
}

// keeps reports whether a block is in memory or on the disk, or is pinned.
func (c *cache) keeps(key entryKey) bool {
	here, pinned := c.shelf.find(key)
	return here || pinned || c.inMemory(key)
}

func (c *cache) used() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes
}
