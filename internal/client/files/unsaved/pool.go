// Package unsaved keeps written bytes until they are saved: in memory, then in the spool, and at last only on the stores.
// It knows nothing of files, offsets or leases.
//
// A Buffer is appended to, may be read, and is sealed. It becomes one blob. An Upload is one attempt to put it on the stores,
// which begins while the buffer grows. A Pool has the memory, the spool and the stores that all of a client's buffers share.
//
// Invariants:
//   - Appended bytes never change, and an append is whole or not at all.
//   - A buffer's bytes leave this machine only when it is dropped, or when it was evicted and the stores have it.
//     Its copies then follow the stores that leave and the sites that return (move.go).
//   - Memory and spool space are bounded, in all and for each user; writers wait.
//
// Lock order: Buffer.mu, then shares.mu. Neither is held while waiting for a server, or while calling an Owner.
//
// Why it is built this way:
//   - journal/013-write-buffers.md
//   - journal/475-bytes-at-the-networks-speed.md
//   - journal/533-spooling-behind-the-writer.md
package unsaved

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/base/sizes"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files/spool"
	"github.com/twinfs/twinfs/internal/client/metaclient"
	"github.com/twinfs/twinfs/internal/client/storeclient"
)

// DefaultUserSpool is how much of the spool one user may fill. It is above sizes.CrowdedSpool,
// so that it stops only those whose files lie open and idle.
const DefaultUserSpool = 8 << 30

// Limits bound a Pool's bytes. Zero means the default.
type Limits struct {
	Memory    int64 // of all buffers
	UserSpool int64 // of one user's buffers
	Blob      int64 // of one buffer
	Lead      int64 // by which a writer may be ahead of the stores
}

// Options configures a Pool.
type Options struct {
	Limits
	Router  *metaclient.Router
	Blobs   *storeclient.Client
	Workers *wait.Workers // which run the uploads
	Spool   func() (spool.File, error)
}

// A Pool is what a client's buffers share. It is safe for concurrent use.
type Pool struct {
	Limits // may be changed until there is a buffer

	router  *metaclient.Router
	blobs   *storeclient.Client
	workers *wait.Workers
	moves   chan struct{} // has an item for each upload that is being moved

	disk    *spool.Spool
	memory  atomic.Int64
	spooled atomic.Int64
	spools  atomic.Int64 // buffers
	closing sync.WaitGroup
	shares  shares
}

// New returns a Pool with no buffers.
func New(o Options) *Pool {
	return &Pool{
		Limits: Limits{
			Memory: cmp.Or(o.Memory, 128<<20), UserSpool: cmp.Or(o.UserSpool, DefaultUserSpool),
			Blob: cmp.Or(o.Blob, sizes.Buffer), Lead: cmp.Or(o.Lead, sizes.Lead),
		},
		router: o.Router, blobs: o.Blobs, workers: o.Workers, moves: make(chan struct{}, movesAtOnce), disk: spool.New(o.Spool),
	}
}

// Close waits for the spool to be freed. Every buffer must have been dropped.
func (pool *Pool) Close() { pool.closing.Wait() }

// Usage is what a Pool's buffers hold.
type Usage struct {
	Memory, Spooled int64 // bytes
	Users           int   // who have some of the spool
}

// Usage returns what is held just now.
func (pool *Pool) Usage() Usage {
	pool.shares.mu.Lock()
	defer pool.shares.mu.Unlock()
	return Usage{Memory: pool.memory.Load(), Spooled: pool.spooled.Load(), Users: len(pool.shares.users)}
}

func (pool *Pool) reserve(n, limit int64) bool {
	if pool.memory.Add(n) > limit {
		pool.memory.Add(-n)
		return false
	}
	return true
}

// discard frees a buffer's part of the spool. No program should wait for a long one's.
func (pool *Pool) discard(b *spool.Buffer, size int64) {
	pool.spooled.Add(-size)
	if size < sizes.LongSpool {
		b.Free()
	} else {
		pool.closing.Go(b.Free)
	}
}
