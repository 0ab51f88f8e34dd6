package leases

import (
	"container/list"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A client's own change costs it the cached answers about that directory. A watch keeps them: the primary recalls it before
// anyone else changes the directory, and the replies to the client's own changes bring the new answers (flights.go).
// Unlike a lease it shows only what is committed, so it keeps nobody from reading. See journal/224-watches.md.

const (
	maxWatches      = 4096
	maxWatchedNames = 1 << 16 // in all watches
	// justChanged is for how long after a change a watch answers an open, for which it has no layout.
	justChanged = time.Second
	// readAfter is how many opens, with no change between them, show that a directory is no longer being filled but read.
	readAfter = 4
)

// watches are all of a client's.
type watches struct {
	*table
	enabled bool
	byDir   map[uint64]*watch
	files   map[uint64]*watchedInode // those that some watch knows by their only name
	order   list.List                // of watches, the last changed first
	names   int
	flights
	nameWatches
}

// A watch is what one directory's owner knows of it.
type watch struct {
	callbacks *cache.DirWatch
	place     *list.Element
	caller    *wire.Caller
	owner     uint32
	since     moment // it was granted before then
	grantedTo moment // when the change that brought it began
	self      watchedInode
	offered   time.Time // see isWorthCaching
	lagging   bool      // the directory's times and count of links may be out of date
	statted   bool      // those have been asked for since its entries last changed
	opens     int       // of its files, likewise

	// entries has every name that has been changed since the watch began. If complete is set, any other name is free.
	entries  map[string]watchedEntry
	complete bool
	listing  *listing // set while listing the directory could add entries
}

// The zero watchedEntry is that of a name about which a server must be asked.
type watchedEntry struct {
	ino  uint64
	free bool
}

type watchedInode struct {
	in      *watch
	attr    *wire.Attr // nil if a server must be asked
	grant   *wire.Grant
	target  []byte // of a symbolic link that this client has made
	changed time.Time
}

func isDir(a *wire.Attr) bool { return a.GetMode()&syscall.S_IFMT == syscall.S_IFDIR }

// isFor reports whether a caller is the watch's. Further groups make no difference to an owner.
func (w *watch) isFor(caller *wire.Caller) bool {
	return caller != nil && caller.Uid == w.caller.Uid && caller.Gid == w.caller.Gid
}

// find returns a directory's watch, unless that has been recalled, and whether it may be used just now.
func (x *watches) find(dir uint64) (w *watch, holds bool) {
	if w = x.byDir[dir]; w == nil {
		return nil, false
	}
	holds, lost := w.callbacks.State(x.leaseNow())
	if lost {
		x.end(w)
		return nil, false
	}
	return w, holds
}

// usable returns a directory's watch if it may answer a caller. A change to the directory's own inode may be taking the caller's rights.
func (x *watches) usable(dir uint64, caller *wire.Caller) *watch {
	if w, holds := x.find(dir); holds && w.isFor(caller) && !x.isBusy(inodeKey(dir)) {
		return w
	}
	return nil
}

// end allows a nil watch.
func (x *watches) end(w *watch) {
	if w == nil {
		return
	}
	for _, e := range w.entries {
		delete(x.files, e.ino)
	}
	x.names -= len(w.entries)
	x.order.Remove(w.place)
	delete(x.byDir, w.self.attr.Ino)
	w.callbacks.Release()
}

func (x *watches) trim() {
	for len(x.byDir) > maxWatches || x.names > maxWatchedNames {
		x.end(x.order.Back().Value.(*watch))
	}
}

// forget has a server asked about a name, and about the file that had it.
func (x *watches) forget(w *watch, name string) {
	old, had := w.entries[name]
	if !had {
		x.names++
	}
	delete(x.files, old.ino)
	w.entries[name] = watchedEntry{}
}

// learn takes what had a name, or nil, at some instant since the given moment. A file with several names can change with no recall.
func (x *watches) learn(w *watch, name string, a *wire.Attr, since moment) {
	x.forget(w, name)
	w.entries[name] = watchedEntry{ino: a.GetIno(), free: a == nil}
	if a != nil && !isDir(a) && a.Nlink == 1 && x.isQuiet(inodeKey(a.Ino), since) {
		x.files[a.Ino] = &watchedInode{in: w, attr: a}
	}
}

// answer returns what a server would answer to a read, or nil.
func (x *watches) answer(req *wire.Request) *wire.Reply {
	if len(x.byDir)+len(x.namesByDir) == 0 {
		return nil
	}
	e := req.Effects()
	switch part := e.Parts[0]; {
	case part.Ref.GetSnapshot() != 0:
	case e.CachedAs == wire.AsksLookup && wire.PlainName(part.Name):
		return x.lookup(req.Caller, part)
	case e.CachedAs == wire.AsksLookup && string(part.Name) == ".":
		if w := x.usable(part.Ref.GetIno(), req.Caller); w != nil && w.self.attr.GetMode()&syscall.S_IXUSR != 0 {
			return &wire.Reply{Attr: w.self.attr, Resolved: 1}
		}
	case e.CachedAs == wire.AsksAttr:
		if w := x.byDir[part.Ref.GetIno()]; w != nil {
			w.statted = true
		}
		if n := x.inode(req.Caller, part.Ref.GetIno()); n != nil {
			return &wire.Reply{Attr: n.attr}
		}
	case e.CachedAs == wire.AsksOpen:
		return x.open(x.inode(req.Caller, part.Ref.GetIno()))
	case e.CachedAs == wire.AsksLink:
		if n := x.inode(req.Caller, part.Ref.GetIno()); n != nil && n.target != nil {
			return &wire.Reply{Data: n.target}
		}
	case e.CachedAs == wire.AsksXattr, e.CachedAs == wire.AsksXattrNames:
		if n := x.inode(req.Caller, part.Ref.GetIno()); n != nil {
			return cache.InferXattrs(n.attr, e.CachedAs, string(e.Detail))
		}
	}
	return nil
}

func (x *watches) lookup(caller *wire.Caller, part wire.Part) *wire.Reply {
	dir, name := part.Ref.GetIno(), string(part.Name)
	w := x.usable(dir, caller)
	if w == nil && x.isFree(caller, dir, part.Name) {
		return &wire.Reply{Failure: wire.FailureOf(wire.NotFound)}
	}
	if w == nil || x.isBusy(watchKey{dir, name}) {
		return nil
	}
	e, known := w.entries[name]
	switch {
	case e.free, !known && w.complete:
		return &wire.Reply{Failure: wire.FailureOf(wire.NotFound)}
	case !known:
		x.listMore(w, part.Ref)
		return nil
	}
	if sub := x.usable(e.ino, caller); sub != nil { // whose times may lag in a look-up
		return &wire.Reply{Attr: sub.self.attr, Resolved: 1}
	}
	if n := x.inode(caller, e.ino); n != nil {
		return &wire.Reply{Attr: n.attr, Resolved: 1}
	}
	return nil
}

// isWorthCaching reports whether a server should be asked, in the background, for an answer that a watch has given. Every later
// path through a directory needs its look-up, and the cache's answer outlasts others' changes to the entries, which end the watch.
func (x *watches) isWorthCaching(answer *wire.Reply) bool {
	const settled = justChanged / 4
	w, now := x.byDir[answer.GetAttr().GetIno()], x.now()
	if w == nil || answer.Resolved == 0 || now.Sub(w.self.changed) < settled || now.Sub(w.offered) < settled {
		return false
	}
	w.offered = now
	return true
}

// inode returns one whose attributes are all current, or nil.
func (x *watches) inode(caller *wire.Caller, ino uint64) *watchedInode {
	if w := x.usable(ino, caller); w != nil && !w.lagging && !x.isBusy(timesKey(ino)) {
		return &w.self
	}
	if n := x.files[ino]; n != nil && n.attr != nil && !x.isBusy(inodeKey(ino)) && x.usable(n.in.self.attr.Ino, caller) == n.in {
		return n
	}
	return nil
}

// open ends the watch of a directory that is now being read. The cache fetches a directory's layouts in bulk, once it misses.
func (x *watches) open(n *watchedInode) *wire.Reply {
	switch {
	case n == nil:
	case n.grant != nil && x.now().Sub(n.changed) < justChanged:
		return &wire.Reply{Attr: n.attr, Grant: n.grant, CachedFor: int64(justChanged)}
	case !isDir(n.attr) && x.order.Front() != n.in.place, !isDir(n.attr) && x.now().Sub(x.lastChange) > justChanged/8:
		if n.in.opens++; n.in.opens >= readAfter {
			x.end(n.in)
		}
	}
	return nil
}

// listMore fetches one more page of a directory that was there before its watch, for each look-up that had to ask a server.
// The pages need not be of one moment, since only this client changes the directory, and the watch has each name that it changes.
func (x *watches) listMore(w *watch, dir *wire.Ref) {
	l := w.listing
	if l == nil || l.fetching {
		return
	}
	l.fetching = true
	asked, list := x.tick(), &wire.Request_ReadDir{ReadDir: &wire.ReadDir{Dir: dir, After: l.after, Attrs: true}}
	x.errands = append(x.errands, errand{req: &wire.Request{Caller: w.caller, Op: list}, done: func(page *wire.Reply, err error) {
		// While the directory's mode is changing, the page may have names alone.
		if w.listing = nil; err != nil || page.Stale || x.byDir[dir.Ino] != w || !x.isQuiet(inodeKey(dir.Ino), asked) {
			return
		}
		for _, e := range page.Entries {
			name := string(e.Name)
			if _, known := w.entries[name]; !known && x.isQuiet(watchKey{dir.Ino, name}, asked) {
				x.learn(w, name, e.Attr, asked)
			} else if !known {
				x.forget(w, name)
			}
			l.after = e.Name
		}
		if w.complete = !page.More; page.More && len(w.entries) < maxWatchedNames/4 {
			w.listing, l.fetching = l, false
		}
		x.trim()
	}})
}
