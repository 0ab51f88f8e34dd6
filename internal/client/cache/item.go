package cache

import (
	"cmp"
	"container/list"
	"encoding/binary"
	"slices"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// What memory holds beside an answer's encoded size, roughly.
	itemOverhead  = 900
	entryOverhead = 700

	// sweepSteps is how many items are looked at for each that is added. About one in so many is then dead.
	sweepSteps = 4
)

// A person is a request's caller, as a key.
type person struct {
	named, groupsLeftOut bool
	uid, gid             uint32
	groups               string
}

func personOf(c *wire.Caller) person {
	var groups []byte
	for _, gid := range c.GetGroups() {
		groups = binary.LittleEndian.AppendUint32(groups, gid)
	}
	return person{c != nil, c.GetGroupsLeftOut(), c.GetUid(), c.GetGid(), string(groups)}
}

// whateverGroups returns the person for whom a server answers only what no group could change.
func (p person) whateverGroups() person { return person{p.named, true, p.uid, p.gid, ""} }

// mayUse reports whether an answer that was given to one person is right for p too.
func (p person) mayUse(givenTo person) bool { return givenTo == p || givenTo == p.whateverGroups() }

// An inode has the same number in a snapshot as in the present.
type inode struct{ snapshot, ino uint64 }

func inodeOf(ref *wire.Ref) inode { return inode{ref.GetSnapshot(), ref.GetIno()} }

func described(a *wire.Attr) inode { return inode{a.GetSnapshot(), a.GetIno()} }

// entriesSubject returns what covers a directory's names.
func (n inode) entriesSubject() wire.Subject {
	if n.snapshot != 0 {
		return wire.SnapshotSubject(n.snapshot)
	}
	return wire.EntriesSubject(n.ino)
}

// A key is a request.
type key struct {
	who      person
	question wire.Question
	inode
	detail string // the names, the mask or the like
}

// keyOf returns a key with no question for a request that is never answered from a cache.
func keyOf(req *wire.Request) key {
	e := req.Effects()
	if e.CachedAs == wire.NotCached {
		return key{}
	}
	return key{personOf(req.Caller), e.CachedAs, inodeOf(e.Parts[0].Ref), string(e.Detail)}
}

// An item is one answer.
type item struct {
	key   key
	reply *wire.Reply
	asked time.Time
	size  int64
	place *list.Element

	dependencies *wire.Dependencies
	check        check
	restsOn      []*callback
	// entries are the inodes that it describes. For a listing, some rest on further callbacks.
	entries []*wire.Entry
	further map[wire.Subject]*callback
	walk    *walk // nil unless it is a lean page that lacks some of those
	lookups int   // of names that a page would have
}

// A mention is an item's description of an inode.
type mention struct {
	*item
	entry *wire.Entry
}

// A directory is one person's view of it.
type directory struct {
	who person
	inode
}

func isDir(a *wire.Attr) bool { return a.GetMode()&syscall.S_IFMT == syscall.S_IFDIR }

// needsOwnCallback is false for an inode that the callback on its directory's entries covers.
func needsOwnCallback(a *wire.Attr) bool {
	return a.GetSnapshot() == 0 && (isDir(a) || a.GetNlink() > 1)
}

func (it *item) has(s wire.Subject) bool {
	return it.further[s] != nil && it.further[s].state == granted
}

// awaitsVerdict reports whether the primary's next verdicts may make the item more useful.
func (it *item) awaitsVerdict() bool {
	isAsked := func(cb *callback) bool { return cb.state == asked }
	if anyGone(it.restsOn) {
		return false
	}
	for _, cb := range it.further {
		if isAsked(cb) {
			return true
		}
	}
	return slices.ContainsFunc(it.restsOn, isAsked)
}

// covers reports whether the entry's attributes are current, apart from a directory's times.
func (m mention) covers() bool {
	a := m.entry.Attr
	return m.key.question != wire.AsksEntries || !needsOwnCallback(a) || m.has(wire.InodeSubject(a.Ino))
}

// coversTimes is covers for the whole of the attributes.
func (m mention) coversTimes() bool {
	return m.covers() && (m.entry.Attr.GetSnapshot() != 0 || !isDir(m.entry.Attr) || m.has(wire.EntriesSubject(m.entry.Attr.Ino)))
}

// Fill keeps the answer to a request that was made at the given time, if it can.
func (c *Cache) Fill(asked time.Time, req *wire.Request, reply *wire.Reply) {
	k := keyOf(req)
	if k.question == wire.NotCached || reply.GetDependencies() == nil {
		return
	}
	it := &item{key: k, reply: reply, asked: asked, entries: reply.Entries}
	if reply.Attr != nil && !isDir(reply.Attr) && k.question != wire.AsksExecute { // whose grant is no right to read
		it.entries = []*wire.Entry{{Attr: reply.Attr, Layout: reply.Layout, Grant: reply.Grant}}
	}
	if d := reply.Dependencies; req.GetReadDir().GetLean() && len(d.Subjects)-int(d.Common) >= wire.LeanSubjects {
		it.walk = &walk{caller: req.Caller.CloneVT()}
	}
	it.size = itemOverhead + int64(reply.SizeVT()+len(k.detail)+entryOverhead*len(it.entries))

	c.mu.Lock()
	defer c.mu.Unlock()
	// A lean page, fetched while the lease had lapsed, must not displace a full page that is still good.
	if old := c.items[k]; it.size > c.o.Bytes/4 || it.walk != nil && c.usable(old) && old.walk == nil {
		return
	}
	it.dependencies = c.dependenciesFor(asked, k, reply)
	it.restsOn, it.further = c.rely(asked, it.dependencies)
	if it.restsOn == nil {
		return
	}
	if old := c.items[k]; old != nil {
		c.evict(old)
	}
	c.items[k], it.place = it, c.order.PushFront(it)
	for _, entry := range it.entries {
		c.inodes[described(entry.Attr)] = append(c.inodes[described(entry.Attr)], mention{it, entry})
	}
	if k.question == wire.AsksEntries {
		c.addPage(it)
	}
	c.sweep()
	for c.stats.Bytes += it.size; c.stats.Bytes > c.o.Bytes; {
		c.evict(c.order.Back().Value.(*item))
	}
}

// sweep looks at the next few items, and evicts those that can never be used again. Nobody
// asks about a file that has been removed, so such items would otherwise fill the cache.
// If the hand's item has been used or evicted meanwhile, it merely starts again from the
// back. See journal/123-an-hour-and-220-million-files.md.
func (c *Cache) sweep() {
	for range min(sweepSteps, c.order.Len()) {
		at := cmp.Or(c.hand, c.order.Back())
		c.hand = at.Prev()
		if it := at.Value.(*item); c.items[it.key] == it && anyGone(it.restsOn) {
			c.evict(it)
		}
	}
}

func (c *Cache) evict(it *item) {
	c.remove(it)
	for _, cb := range it.restsOn {
		c.stopUsing(cb)
	}
	for _, cb := range it.further {
		c.stopUsing(cb)
	}
}

// remove is evict, but leaves the callbacks alone.
func (c *Cache) remove(it *item) {
	delete(c.items, it.key)
	c.order.Remove(it.place)
	c.stats.Bytes -= it.size
	for _, entry := range it.entries {
		removeFrom(c.inodes, described(entry.Attr), func(m mention) bool { return m.item == it })
	}
	if it.key.question == wire.AsksEntries {
		removeFrom(c.pages, directory{it.key.who, it.key.inode}, func(page *item) bool { return page == it })
	}
}

// removeFrom leaves the old slice as it was, since someone may be ranging over it.
func removeFrom[K comparable, V any](lists map[K][]V, k K, unwanted func(V) bool) {
	lists[k] = slices.DeleteFunc(slices.Clone(lists[k]), unwanted)
	if len(lists[k]) == 0 {
		delete(lists, k)
	}
}

// usable reports whether an item may be reused, given the lease. It evicts one that never will be.
func (c *Cache) usable(it *item) bool {
	if it == nil || c.items[it.key] != it {
		return false
	}
	c.resume(it)
	switch {
	case allGranted(it.restsOn):
		c.order.MoveToFront(it.place)
		c.reliesOn(it.restsOn...)
		return true
	case anyGone(it.restsOn):
		c.evict(it)
	}
	return false
}
