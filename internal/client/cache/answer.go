package cache

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var (
	notFound    = &wire.Reply{Failure: wire.FailureOf(wire.NotFound)}
	noAttribute = &wire.Reply{Failure: wire.FailureOf(wire.NoAttribute)}
)

// A Result is what the cache has to say to a read.
type Result struct {
	// Reply is what a server would have answered at some instant since the read began, or nil if the
	// cache cannot tell. It must not be changed.
	Reply *wire.Reply
	// Await is set if the answer is here, and lacks only a renewal or a verdict from a primary that is slow or new.
	// The caller should wait for the primary and try again. To ask a server would feed an overload:
	//
	//  1. A crowd keeps the primary busy, so renewals and verdicts come late.
	//  2. Each client fetches again the answers that it already has.
	//  3. The primary is busier still, and the caches never fill.
	Await bool
	// Suspended is set if the answer may be here, and the next primary could tell.
	Suspended bool
	// Listing, if set, is worth fetching in the background, and is to be given to Fill like any answer.
	Listing *wire.Request
}

// Answer looks for the answer to a read that began at the given time.
//
// Any lease that ends after the read began will do, even if it is over by now. Each recall from before
// that lease was granted has been heard, and each later one held its change back until the lease ended. So an
// answer that still has its callbacks was current when the read began, or when a server gave it, if that was later.
func (c *Cache) Answer(began, now time.Time, req *wire.Request) Result {
	k := keyOf(req)
	if k.question == wire.NotCached {
		return Result{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.useToRead(now)
	reply, listing := c.answer(now, k, req), c.noteLookup(k, req)
	if reply != nil && began.Before(c.lease.end) {
		c.stats.Hits++
		return Result{Reply: reply, Listing: listing}
	}
	resuming := reply == nil && c.resumeFully()
	if resuming && !c.hasPrimary() {
		return Result{Suspended: true}
	}
	return Result{Await: !c.lease.refused && (resuming || reply != nil && c.lease.slow(now) || c.verdictIsLate(now, k)), Listing: listing}
}

// verdictIsLate reports whether the very answer that is wanted has long been waiting for its callbacks.
func (c *Cache) verdictIsLate(now time.Time, k key) bool {
	it := cmp.Or(c.items[k], c.items[key{k.who.whateverGroups(), k.question, k.inode, k.detail}])
	return it != nil && (c.lease.slow(now) || now.Sub(it.asked) >= slowAfter) && it.awaitsVerdict()
}

func (c *Cache) answer(now time.Time, k key, req *wire.Request) *wire.Reply {
	clear(c.resuming)
	c.resuming = c.resuming[:0]
	for _, who := range [...]person{k.who, k.who.whateverGroups()} {
		if it := c.items[key{who, k.question, k.inode, k.detail}]; c.usable(it) {
			return it.repeat(now, req)
		}
		if k.question == wire.AsksLookup && len(req.GetLookup().Names) == 1 {
			if reply := c.search(directory{who, k.inode}, req.GetLookup().Names[0]); reply != nil {
				return reply
			}
		}
	}
	for _, m := range c.inodes[k.inode] {
		if k.who.mayUse(m.key.who) && c.usable(m.item) && m.covers() {
			if reply := m.infer(now, k); reply != nil {
				c.reliesOnEntry(m, wire.InodeSubject(k.ino), wire.EntriesSubject(k.ino))
				return reply
			}
		}
	}
	return nil
}

// repeat answers the very question that the item is for.
func (it *item) repeat(now time.Time, req *wire.Request) *wire.Reply {
	switch op := req.GetReadDir(); {
	case it.key.question == wire.AsksOpen, it.key.question == wire.AsksExecute:
		return it.opened(now, &wire.Entry{Attr: it.reply.Attr, Layout: it.reply.Layout, Grant: it.reply.Grant})
	case op.GetLimit() != 0 && int(op.Limit) < len(it.entries):
		return nil
	case op.GetAttrs() && !op.Lean && slices.ContainsFunc(it.entries, func(e *wire.Entry) bool {
		return !mention{it, e}.coversTimes()
	}):
		return nil
	}
	return it.reply
}

// opened says how old the grant is, since stores honour it only for a time.
func (it *item) opened(now time.Time, e *wire.Entry) *wire.Reply {
	return &wire.Reply{Attr: e.Attr, Layout: e.Layout, Grant: e.Grant, CachedFor: int64(max(now.Sub(it.asked), 1))}
}

// search answers a look-up from the page of a listing that would have the name.
func (c *Cache) search(dir directory, name []byte) *wire.Reply {
	if !wire.PlainName(name) {
		return nil
	}
	page := c.pageBefore(dir, name)
	if page == nil || !page.reaches(name) || !c.usable(page) {
		return nil
	}
	switch at, found := page.find(name); {
	case !found:
		return notFound
	case mention{page, page.entries[at]}.covers():
		c.reliesOnEntry(mention{page, page.entries[at]}, wire.InodeSubject(page.entries[at].Attr.Ino))
		return &wire.Reply{Attr: page.entries[at].Attr, Resolved: 1}
	}
	return nil
}

func (it *item) find(name []byte) (at int, found bool) {
	return slices.BinarySearchFunc(it.entries, name, func(e *wire.Entry, name []byte) int { return bytes.Compare(e.Name, name) })
}

// infer answers a question about an inode from its description.
func (m mention) infer(now time.Time, k key) *wire.Reply {
	e := m.entry
	readable := e.Grant.GetRead()
	switch {
	case k.question == wire.AsksAttr && m.coversTimes():
		return &wire.Reply{Attr: e.Attr}
	case k.question == wire.AsksOpen && readable:
		return m.opened(now, e)
	case k.question == wire.AsksAccess && readable && k.detail == string(rune(syscall.S_IROTH)):
		return new(wire.Reply)
	case k.question == wire.AsksLink && e.Target != nil:
		return &wire.Reply{Data: e.Target}
	}
	return InferXattrs(e.Attr, k.question, k.detail)
}

// InferXattrs answers a question about extended attributes from an inode's description, or returns nil.
func InferXattrs(a *wire.Attr, q wire.Question, name string) *wire.Reply {
	switch {
	case q == wire.AsksXattrNames && !a.HasXattrs:
		return new(wire.Reply)
	case q == wire.AsksXattr && !a.HasXattrs && needsNoRight(name):
		return noAttribute
	case q == wire.AsksXattr && name == acl.AccessXattr && len(a.AccessAcl) > 0:
		return &wire.Reply{Data: a.AccessAcl}
	}
	return nil
}

// needsNoRight reports whether anyone may ask for an extended attribute. Listing tools ask
// every file for these.
func needsNoRight(name string) bool {
	label, isSecurity := strings.CutPrefix(name, "security.")
	return name == acl.AccessXattr || name == acl.DefaultXattr || isSecurity && label != "" && wire.PlainName([]byte(name))
}
