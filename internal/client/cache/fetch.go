package cache

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A directory's first visit is fetched in bulk: one listing brings the names, attributes and
// layouts, and also answers for the names that are absent.
const (
	// A page is fetched unasked after this many look-ups have had to go to a server.
	missesForFirstPage = 2
	missesForNextPage  = 64
	// maxCounted bounds the directories of one snapshot whose misses are counted.
	maxCounted = 1 << 12
)

// Widen returns the request to send for a read that the cache could not answer. It may also
// return a listing that is worth fetching meanwhile, and is to be given to Fill like any answer.
func (c *Cache) Widen(now time.Time, req *wire.Request) (wider, listing *wire.Request) {
	k := keyOf(req)
	c.mu.Lock()
	defer c.mu.Unlock()
	if k.question == wire.NotCached || c.epoch == 0 {
		if op := req.GetOpen(); op.GetHeld() != nil {
			c.doubtLayout(inodeOf(op.File))
		}
		return req, nil
	}
	wider = &wire.Request{Caller: req.Caller, Session: req.Session, Delegated: req.Delegated, Op: req.Op, ToCache: true}
	dir, entries := directory{k.who, k.inode}, k.entriesSubject()
	switch cb := c.bySubject[entries]; {
	case k.question == wire.AsksEntries && cb == nil && c.isUnsettled(now, entries):
		return req, nil
	case k.question == wire.AsksEntries && c.fillsUnread(dir, k.detail):
		op := req.GetReadDir().CloneVT()
		op.Limit = cmp.Or(op.Limit, wire.MaxNames)
		wider.Op, wider.ToCache = &wire.Request_ReadDir{ReadDir: op}, false
	case k.question == wire.AsksEntries:
		op := req.GetReadDir()
		wider.Op = &wire.Request_ReadDir{ReadDir: &wire.ReadDir{
			Dir: op.Dir, After: op.After, Limit: op.Limit, Held: op.Held, Attrs: true, Open: true, Lean: op.Lean || !op.Attrs,
		}}
	case k.question == wire.AsksLookup && cb != nil && cb.state == granted:
		op := req.GetLookup()
		wider.Op = &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: op.Dir, Names: op.Names, Open: true}}
		if misses := cb.noteMiss(k.ino); misses%missesForNextPage == missesForFirstPage {
			listing = c.pageFor(dir, req, misses/missesForNextPage)
		}
	}
	return wider, listing
}

// noteMiss counts a look-up in one of the directories that the callback covers.
func (cb *callback) noteMiss(dir uint64) (misses int) {
	if cb.misses == nil || len(cb.misses) >= maxCounted {
		cb.misses = map[uint64]int{}
	}
	cb.misses[dir]++
	return cb.misses[dir]
}

// doubtLayout is for a file whose reader is asking again where its bytes are. Layouts change
// with no recall, and grants run out, so the next open had better ask too.
func (c *Cache) doubtLayout(file inode) {
	for _, m := range c.inodes[file] {
		if m.key.question == wire.AsksOpen && c.items[m.key] == m.item {
			c.evict(m.item)
		}
	}
	for i, m := range c.inodes[file] {
		c.inodes[file][i].entry = &wire.Entry{Attr: m.entry.Attr, Target: m.entry.Target}
	}
}

// Changing releases the callbacks that a change is likely to touch, so that the primary
// need not recall them. It must come before the change is sent.
func (c *Cache) Changing(now time.Time, req *wire.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := req.Effects()
	for _, p := range e.Parts {
		ino := p.Ref.GetIno()
		if p.Does(wire.TakesName) {
			find := &wire.Request{Op: &wire.Request_Lookup{Lookup: &wire.Lookup{Dir: p.Ref, Names: [][]byte{p.Name}}}}
			if found := c.answer(now, key{personOf(req.Caller), wire.AsksLookup, inodeOf(p.Ref), string(p.Name)}, find).GetAttr(); found != nil {
				c.changingSubject(now, wire.InodeSubject(found.Ino))
			}
		}
		if p.Does(wire.GivesName) {
			c.changingSubject(now, wire.AbsenceSubject(ino, p.Name))
		}
		if p.Does(wire.WritesEntries) {
			c.changingSubject(now, wire.EntriesSubject(ino))
			c.holdOff(now, wire.EntriesSubject(ino))
		}
		if p.Does(wire.WritesInode) || req.GetTakeRanges().GetLease().GetFirst() {
			c.changingInode(now, ino)
		}
	}
	if create := req.GetCreate(); create.GetHold() {
		c.changingSubject(now, wire.ShutSubject(create.Dir.GetIno()))
	}
	for _, dir := range e.Takes {
		c.changingSubject(now, wire.ShutSubject(dir.GetIno()))
		c.changingSubject(now, wire.InodeSubject(dir.GetIno()))
		c.changingSubject(now, wire.EntriesSubject(dir.GetIno()))
	}
}

func (c *Cache) changingInode(now time.Time, ino uint64) {
	c.changingSubject(now, wire.InodeSubject(ino))
	for _, m := range c.inodes[inode{ino: ino}] {
		if a := m.entry.Attr; !isDir(a) && a.Nlink == 1 {
			if i := slices.IndexFunc(m.restsOn, func(cb *callback) bool { return cb.subject.IsEntries() }); i >= 0 {
				c.changingSubject(now, m.restsOn[i].subject)
			}
		}
	}
}

func (c *Cache) changingSubject(now time.Time, s wire.Subject) {
	if c.bySubject[s] != nil {
		c.giveUp(s)
		c.holdOff(now, s)
	}
}

// holdOff spares the primary a request that it would refuse.
func (c *Cache) holdOff(now time.Time, s wire.Subject) {
	if len(c.unsettled) >= maxUnsettled {
		clear(c.unsettled)
	}
	if b := c.unsettled[s]; b.until.Before(now.Add(firstBackoff)) {
		c.unsettled[s] = backoff{until: now.Add(firstBackoff)}
	}
}
