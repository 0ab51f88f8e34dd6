package cache

import (
	"slices"
	"strings"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A directory of any size is cached by the page. Each page is an item, and is evicted like any other. A directory's
// pages are kept in order of the names that they start after. They may overlap, and leave gaps.

// hitsForNextPage is how many look-ups in a page pay for the one that follows. So a program that goes through the names in order never waits.
const hitsForNextPage = 64

// pagesBefore returns how many of a directory's pages start before a name.
func (c *Cache) pagesBefore(dir directory, name string) int {
	n, _ := slices.BinarySearchFunc(c.pages[dir], name, func(page *item, name string) int { return strings.Compare(page.key.detail, name) })
	return n
}

func (c *Cache) addPage(page *item) {
	dir := directory{page.key.who, page.key.inode}
	c.pages[dir] = slices.Insert(c.pages[dir], c.pagesBefore(dir, page.key.detail), page)
}

// pageBefore returns the last page that starts before a name and may yet be used, or nil.
func (c *Cache) pageBefore(dir directory, name []byte) *item {
	for at := c.pagesBefore(dir, string(name)) - 1; at >= 0; at-- {
		page := c.pages[dir][at]
		if !anyGone(page.restsOn) {
			return page
		}
		c.evict(page)
	}
	return nil
}

// fillsUnread reports whether the pages that lead up to a name all but fill the cache, though nothing has been looked up in them.
// To keep more would only evict those, and all else. A program that looks entries up by the batch, as du does, never gets so far.
func (c *Cache) fillsUnread(dir directory, name string) bool {
	room := c.o.Bytes - c.o.Bytes/8
	for _, page := range slices.Backward(c.pages[dir][:c.pagesBefore(dir, name)]) {
		if page.lookups > 0 || anyGone(page.restsOn) {
			return false
		}
		if room -= page.size; room < 0 {
			return true
		}
	}
	return false
}

// reaches reports whether a page would have a name that comes after its start.
func (it *item) reaches(name []byte) bool {
	return !it.reply.More || len(it.entries) > 0 && string(name) <= string(it.lastName())
}

func (it *item) lastName() []byte { return it.entries[len(it.entries)-1].Name }

// pageFor returns the request for a page that would spare look-ups such as this one, or nil.
//
// The first that is fetched is the directory's first. After that, the next in the order of a listing takes turns with one
// that starts at the name. A listing can use the former, and only the latter is sure to help in a huge directory.
func (c *Cache) pageFor(dir directory, lookup *wire.Request, fetched int) *wire.Request {
	name := lookup.GetLookup().Names[0]
	switch page := c.pageBefore(dir, name); {
	case page != nil && page.reaches(name):
		return nil
	case fetched > 0 && fetched%2 == 0 && wire.PlainName(name):
		return leanPage(lookup, name)
	case page != nil && len(page.entries) > 0:
		return leanPage(lookup, page.lastName())
	}
	return c.unlessCached(leanPage(lookup, nil))
}

func leanPage(lookup *wire.Request, after []byte) *wire.Request {
	list := &wire.ReadDir{Dir: lookup.GetLookup().Dir, After: after, Attrs: true, Open: true, Lean: true}
	return &wire.Request{Caller: lookup.Caller, ToCache: true, Op: &wire.Request_ReadDir{ReadDir: list}}
}

func (c *Cache) unlessCached(listing *wire.Request) *wire.Request {
	if page := c.items[keyOf(listing)]; page != nil && !anyGone(page.restsOn) {
		return nil
	}
	return listing
}

// noteLookup counts a look-up against the page that has its name. It may return the request for that page in full, or for the next.
func (c *Cache) noteLookup(k key, req *wire.Request) *wire.Request {
	names := req.GetLookup().GetNames()
	if len(names) != 1 {
		return nil
	}
	for _, who := range [...]person{k.who, k.who.whateverGroups()} {
		page := c.pageBefore(directory{who, k.inode}, names[0])
		if page == nil || !page.reaches(names[0]) {
			continue
		}
		if page.walk != nil && page.step(names[0]) {
			return page.inFull(req.GetLookup().Dir)
		}
		if page.lookups++; page.lookups == hitsForNextPage && page.reply.More {
			return c.unlessCached(leanPage(req, page.lastName()))
		}
	}
	return nil
}
