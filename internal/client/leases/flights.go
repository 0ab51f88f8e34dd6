package leases

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file keeps watches right through the client's own changes. There are two hazards.
//
// A change may be committed, and seen by others, before its reply arrives. So nothing that a change in flight could alter is answered.
//
// And replies need not arrive in the order of their changes:
//
//  1. A rename of a file and a chmod of it are both in flight. The rename does not say which inode it moves.
//  2. The primary makes the rename, and then the chmod.
//  3. The chmod's reply arrives, and then the rename's, with the old mode.
//
// So a reply is believed about a name or an inode only if no other change to that was in flight at any time beside it.

// A watchKey is a name in a directory, an inode, or a directory's times.
type watchKey struct {
	ino  uint64
	name string
}

func inodeKey(ino uint64) watchKey { return watchKey{ino, ""} }
func timesKey(dir uint64) watchKey { return watchKey{dir, "/"} }

// A moment orders the beginnings and ends of requests.
type moment uint64

// flights says what the client's changes are altering, and have altered.
type flights struct {
	last       moment
	busy       map[watchKey]int
	landed     [1 << 12]moment // when a change last ended, by the hash of its key. A collision costs a question to a server
	lastChange time.Time
}

func (f *flights) tick() moment { f.last++; return f.last }

func (f *flights) landedAt(k watchKey) *moment {
	return &f.landed[(k.ino+xxhash.Sum64String(k.name))%uint64(len(f.landed))]
}

func (f *flights) isBusy(k watchKey) bool { return f.busy[k] > 0 }

func (f *flights) isQuiet(k watchKey, since moment) bool {
	return !f.isBusy(k) && *f.landedAt(k) < since
}

// A Flight is a change, from when it is queued until it has its outcome.
type Flight struct {
	req      *wire.Request
	parts    [2]wire.Part
	began    moment
	keys     []watchKey
	watching *wire.Watching
	wanted   []*cache.DirWatch // for the directories that watching lists
	names    *nameWatch        // or else, if only names are to be watched
	room     [2]watchKey       // for the keys of most
}

// Watching returns what the change is to be sent with. A nil Flight has nothing.
func (f *Flight) Watching() *wire.Watching {
	if f == nil {
		return nil
	}
	return f.watching
}

// begin is told of each change as it is queued. If it returns a Flight, land must follow. The request's own
// Watching is not sent, and only says where its file was found. The primary would recall each watch that is ended here, so that only saves time.
func (x *watches) begin(req *wire.Request, mayAsk bool) *Flight {
	if !x.enabled {
		return nil
	}
	e := req.Effects()
	if !req.IsTracked() {
		for _, dir := range e.Takes {
			x.end(x.byDir[dir.GetIno()])
		}
		if e.Parts[0].Does(wire.WritesEntries) {
			x.end(x.byDir[e.Parts[0].Ref.GetIno()])
		}
		return nil
	}
	f := &Flight{req: req, parts: e.Parts, began: x.tick()}
	f.keys = f.room[:0]
	create := req.GetCreate()
	kind := create.GetMode() & syscall.S_IFMT
	mayAsk, watched, statted := mayAsk && req.Caller != nil && !create.GetAnswered(), false, false
	for _, p := range f.parts {
		ino := p.Ref.GetIno()
		w, _ := x.find(ino)
		watched = watched || w != nil || x.files[ino] != nil
		if p.Does(wire.WritesInode) {
			f.keys = append(f.keys, inodeKey(ino))
		}
		if !p.Does(wire.WritesEntries) {
			continue
		}
		name := string(p.Name)
		f.keys = append(f.keys, watchKey{ino, name}, timesKey(ino))
		x.endIdleNames(ino)
		if w != nil {
			if p.Does(wire.TakesName) {
				x.end(x.byDir[w.entries[name].ino])
			}
			x.forget(w, name)
			statted, w.statted, w.opens = statted || w.statted, false, 0
		} else if mayAsk && !(x.remote && kind == syscall.S_IFREG && x.askForNames(f, p.Ref)) {
			x.want(f, ino)
		}
	}
	if mayAsk && kind == syscall.S_IFDIR {
		x.want(f, create.Ino)
	}
	if dir := req.Watching.GetParent(); mayAsk && dir != nil {
		if w, _ := x.find(dir.Ino); w == nil && x.want(f, dir.Ino) {
			f.watching.Parent = dir
		}
	}
	// The plain reply to a save or a creation has the file. The directory's times are of no use beside other changes,
	// and are worth the primary's while for a deferred creation only if a program has been looking at them.
	plainWillDo := req.GetSave() != nil || create != nil && (create.Answered && !statted || x.isBusy(timesKey(create.Dir.GetIno())))
	if watched && !plainWillDo && f.watching == nil {
		f.watching = new(wire.Watching)
	}
	for _, k := range f.keys {
		x.busy[k]++
	}
	return f
}

func (x *watches) want(f *Flight, dir uint64) (asks bool) {
	callbacks := x.cache.BeginWatch(x.leaseNow(), dir)
	if callbacks != nil {
		f.watching, f.wanted = &wire.Watching{Wanted: append(f.watching.GetWanted(), dir)}, append(f.wanted, callbacks)
	}
	return callbacks != nil
}

// land takes a change's outcome, before its caller has that.
func (x *watches) land(f *Flight, reply *wire.Reply, err error) {
	for _, k := range f.keys {
		if x.busy[k]--; x.busy[k] == 0 {
			delete(x.busy, k)
			if k == timesKey(k.ino) {
				delete(x.overlaps, k.ino)
			}
		}
	}
	if reply == nil || errors.Is(err, wire.Unknown) { // it may yet be committed
		for x.order.Len() > 0 {
			x.end(x.order.Back().Value.(*watch))
		}
	}
	if err != nil {
		reply = nil
	}
	x.lastChange = x.now()
	for i, callbacks := range f.wanted {
		x.settle(f, f.watching.Wanted[i], callbacks, reply)
	}
	if f.names != nil {
		x.settleNames(f.names, reply)
	}
	for i, p := range f.parts {
		if w := x.namesByDir[p.Ref.GetIno()]; w != nil && p.Does(wire.GivesName) {
			w.take(p.Name) // even after a failure, since the primary takes this client to know of the name
		}
		if p.Does(wire.WritesEntries) {
			x.landName(f, i, reply)
		} else if p.Does(wire.WritesInode) {
			x.landInode(f, p.Ref.GetIno(), reply)
		}
	}
	now := x.tick()
	for _, k := range f.keys {
		*x.landedAt(k) = now
	}
	for _, e := range reply.GetWatched().GetNamed() { // a rename has altered the inode too
		*x.landedAt(inodeKey(e.Attr.GetIno())) = now
	}
	x.trim()
}

func inodeIn(reply *wire.Reply, ino uint64) *wire.Entry {
	for _, e := range reply.GetWatched().GetInodes() {
		if e.Attr.GetIno() == ino {
			return e
		}
	}
	if reply.GetAttr().GetIno() == ino {
		return &wire.Entry{Attr: reply.GetAttr()}
	}
	return nil
}

// ownerMayLook reports whether a directory's owner may search it and list it.
func ownerMayLook(dir *wire.Attr) bool { return dir.GetMode()&0o500 == 0o500 && dir.Nlink > 0 }

func (x *watches) settle(f *Flight, dir uint64, callbacks *cache.DirWatch, reply *wire.Reply) {
	shown, attr := reply.GetWatched(), inodeIn(reply, dir).GetAttr()
	if reply == nil || !callbacks.Settle(x.leaseNow(), slices.Contains(shown.GetGranted(), dir) && ownerMayLook(attr), shown.GetAccounts()) {
		callbacks.Release()
		return
	}
	w := &watch{callbacks: callbacks, caller: f.req.Caller, owner: attr.Uid, grantedTo: f.began, since: x.tick(), entries: map[string]watchedEntry{}}
	w.self = watchedInode{in: w, attr: attr}
	if w.complete = dir == f.req.GetCreate().GetIno(); w.complete {
		w.self.changed = x.now()
	} else {
		w.listing = new(listing)
	}
	x.end(x.byDir[dir])
	x.byDir[dir], w.place = w, x.order.PushFront(w)
	// A change that followed this one may have had its reply first, with no watch there to hear of it.
	if !x.isQuiet(inodeKey(dir), f.began) || *x.landedAt(timesKey(dir)) > f.began {
		x.end(w)
	}
}

// believes reports whether a reply may be kept. A change that began before the watch may have been made before another client's.
func (w *watch) believes(f *Flight) bool {
	return (w.grantedTo == f.began || w.since < f.began) && w.isFor(f.req.Caller)
}

func (x *watches) landName(f *Flight, part int, reply *wire.Reply) {
	dir, name := f.parts[part].Ref.GetIno(), string(f.parts[part].Name)
	w := x.byDir[dir]
	if w == nil {
		return
	}
	x.order.MoveToFront(w.place)
	attr := inodeIn(reply, dir).GetAttr()
	w.lagging = attr == nil || !w.believes(f) || !x.isQuiet(timesKey(dir), f.began) || !x.isQuiet(inodeKey(dir), f.began)
	if !w.lagging {
		w.self.attr = attr
	}
	switch named := reply.GetWatched().GetNamed(); {
	case !w.believes(f) || !x.isQuiet(watchKey{dir, name}, f.began):
		x.forget(w, name)
	case part < len(named):
		x.learn(w, name, named[part].Attr, f.began)
	case reply.GetCreated() && reply.Attr.GetNlink() > 0:
		x.learn(w, name, reply.Attr, f.began)
	default:
		x.forget(w, name)
	}
	if made := f.req.GetCreate(); made.GetMode()&syscall.S_IFMT == syscall.S_IFLNK && reply.GetCreated() && x.files[made.Ino] != nil {
		x.files[made.Ino].target = made.Target
	}
}

func (x *watches) landInode(f *Flight, ino uint64, reply *wire.Reply) {
	n := x.files[ino]
	if w := x.byDir[ino]; w != nil {
		n = &w.self
	} else if n == nil {
		return
	}
	w, e := n.in, inodeIn(reply, ino)
	if !w.believes(f) || !x.isQuiet(inodeKey(ino), f.began) {
		e = nil
	}
	switch a := e.GetAttr(); {
	case n == &w.self && (!ownerMayLook(a) || a.Uid != w.owner):
		x.end(w)
	case n == &w.self:
		n.attr, n.grant, n.changed = a, e.Grant, x.now()
		w.lagging = !x.isQuiet(timesKey(ino), f.began)
	case f.req.GetLink() != nil || a != nil && a.Nlink != 1:
		delete(x.files, ino)
	default:
		n.attr, n.grant, n.changed = a, e.GetGrant(), x.now()
	}
}

// KeepWatches has the client watch the directories that it changes. It must come before the first change.
func (k *Keeper) KeepWatches() {
	k.mu.Lock()
	defer k.unlock()
	k.watches.enabled = true
}

// Changed takes the outcome of a change for which Changing returned a Flight, before the change's caller has it.
func (k *Keeper) Changed(f *Flight, reply *wire.Reply, err error) {
	k.mu.Lock()
	defer k.unlock()
	k.watches.land(f, reply, err)
}

// Watched returns what a server would answer to a read, if a watch can tell. The reply must not be changed.
func (k *Keeper) Watched(req *wire.Request) (answer *wire.Reply, worthCaching bool) {
	k.mu.Lock()
	defer k.unlock()
	answer = k.watches.answer(req)
	return answer, answer != nil && k.watches.isWorthCaching(answer)
}
