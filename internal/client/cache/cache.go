// Package cache is a client's memory of the metadata servers' answers, and its side of the
// protocol of callbacks and leases that package leases describes. It does no I/O, and
// reads no clock.
//
// It decides no permissions. An answer is kept for the very caller to whom a server gave
// it, with the subjects that the server says it rests on. The cache then asks the primary
// for callbacks on those, as of the record at which the answer was read.
//
// Invariants:
//   - An answer is reused only under a lease, and only while each of its callbacks has been
//     granted and none has been given up.
//   - A callback that has been given up never comes back. Another on the same subject is
//     another object, so an answer that a recall has overtaken cannot be reused.
//   - A suspended callback is no callback. It only says up to which record its subject was known (suspend.go).
//   - An answer relies on a callback only if it is no older than what that was granted on.
//   - The client's own changes need no care: the primary recalls its callbacks like anyone's.
//     Releasing them first, as Changing does, only saves time.
//
// There is one lock, under which only Options.Send and the functions of claims and pins are called.
package cache

import (
	"container/list"
	"maps"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Options configures a Cache.
type Options struct {
	Bytes int64 // of answers
	// Send is called when there is something in the Outbox.
	Send func()
}

// A Cache is safe for concurrent use.
type Cache struct {
	o Options

	mu    wait.Latch
	epoch uint64 // of the primary that it deals with; zero if there is none
	lease lease
	callbacks
	outbox *wire.LeaseRequest

	items  map[key]*item
	inodes map[inode][]mention   // where each inode is described
	pages  map[directory][]*item // of listings, in order
	order  list.List             // of items; the next to be evicted is at the back
	hand   *list.Element         // the next of those that sweep looks at, or nil
	stats  Stats

	resuming []*item // that the present read has looked at, and that are not wholly checked

	pinning *Pin // for which the present read is

	recurring map[key]int // how often questions about contested directories have been put to servers
}

// Stats are a cache's figures.
type Stats struct {
	Hits, Misses, Recalls uint64
	Resumed               uint64 // callbacks that have outlived a primary
	Bytes                 int64
	Callbacks             int
}

// New returns a Cache that has no primary yet.
func New(o Options) *Cache {
	c := &Cache{o: o}
	c.claimed = map[wire.Subject]int{}
	c.clear()
	return c
}

// hasPrimary reports whether there is one to ask for callbacks.
func (c *Cache) hasPrimary() bool { return c.epoch != 0 && !c.lease.closed }

func (c *Cache) endCallbacks() {
	for _, cb := range c.bySubject {
		cb.end()
	}
	c.lease = lease{last: c.lease.last}
	c.callbacks = callbacks{lastAsked: c.lastAsked, claims: c.claims, claimed: c.claimed, owed: map[wire.Subject]bool{},
		bySubject: map[wire.Subject]*callback{}, asked: map[uint64][]*callback{}, unsettled: map[wire.Subject]backoff{}}
	c.outbox = nil
}

func (c *Cache) clear() {
	c.endCallbacks()
	c.items, c.inodes, c.pages = map[key]*item{}, map[inode][]mention{}, map[directory][]*item{}
	c.order.Init()
	c.hand, c.stats.Bytes = nil, 0
}

// Reset suspends everything, and from now on deals with the primary of an epoch, or with
// none if that is zero. It returns the last word for the primary before, if one is needed.
func (c *Cache) Reset(epoch uint64) (surrender *wire.LeaseRequest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lease.everAsked || len(c.bySubject) > 0 || c.outbox.GetSurrender() {
		surrender = &wire.LeaseRequest{Epoch: c.epoch, Surrender: true}
	}
	c.suspend()
	if c.epoch = epoch; epoch != 0 {
		c.dropSuspended(epoch) // which only a later primary would check
	}
	for _, s := range slices.Sorted(maps.Keys(c.claimed)) {
		if s.Drains() && epoch != 0 { // the next primary is to wait for what has been answered
			c.owed[s], c.say().Unfinished = true, append(c.say().Unfinished, uint64(s))
		}
	}
	return surrender
}

// Epoch returns that of the primary that the cache deals with, or zero.
func (c *Cache) Epoch() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.epoch
}

// say returns the message that is to be sent next.
func (c *Cache) say() *wire.LeaseRequest {
	if c.outbox == nil {
		c.outbox = &wire.LeaseRequest{Epoch: c.epoch}
		c.o.Send()
	}
	return c.outbox
}

// Outbox takes what is to be sent to the primary, if anything.
func (c *Cache) Outbox() *wire.LeaseRequest {
	c.mu.Lock()
	defer c.mu.Unlock()
	req := c.outbox
	c.outbox = nil
	return req
}

// Receive acts on the primary's word.
func (c *Cache) Receive(now time.Time, reply *wire.LeaseReply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if reply.Epoch != c.epoch {
		return
	}
	for _, verdict := range reply.Verdicts {
		c.settle(now, verdict)
	}
	for _, s := range reply.Recalled {
		c.stats.Recalls++
		c.giveUp(wire.Subject(s))
		c.backOff(now, wire.Subject(s))
	}
	for _, given := range reply.Given {
		c.noteGiven(now, given)
	}
	c.lease.answered(now, reply)
	if reply.Revoked {
		// A surrender does not answer the recall of an account.
		owed, unsent := c.owed, c.say()
		if reply.GetClosed() {
			c.suspend()
		} else {
			c.clear()
		}
		c.owed, c.lease.closed = owed, reply.GetClosed()
		c.outbox = &wire.LeaseRequest{Epoch: c.epoch, Surrender: true, Released: unsent.Released, Unfinished: unsent.Unfinished, Finished: unsent.Finished}
	}
}

// NoteHit is for a read that Answer has missed, and that needed no server after all.
func (c *Cache) NoteHit() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stats.Hits++
}

// NoteMiss is for a read that goes to a server.
func (c *Cache) NoteMiss(req *wire.Request) {
	if req.Effects().CachedAs != wire.NotCached {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.stats.Misses++
	}
}

// Stats returns the cache's figures.
func (c *Cache) Stats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	stats := c.stats
	stats.Callbacks = len(c.bySubject)
	return stats
}
