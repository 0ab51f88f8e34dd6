package leases

import (
	"slices"

	"github.com/twinfs/twinfs/internal/client/cache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The kernel keeps a directory locked while it looks up a name that is to be created. Where other clients are at work there
// is no hold and no watch, so a mount that is far from every server would make one file for each round trip. Such a mount
// watches the directory's names instead: the primary tells it of each name before another client is given that name.
// See journal/274-shared-directories.md.

const (
	maxNameWatches = 32
	// crowdedAfter is how many creations in a row must overlap. A watch costs other clients' creations a
	// round trip, so it is only for a directory whose lock programs are queueing for.
	crowdedAfter = 8
)

// nameWatches are all of a client's.
type nameWatches struct {
	remote     bool // no server is near
	crowdedAt  int  // crowdedAfter, but in tests
	namesByDir map[uint64]*nameWatch
	overlaps   map[uint64]int // by directory: the creations since none of its changes was in flight
}

// A nameWatch tells one caller which of a directory's names are free.
type nameWatch struct {
	takenNames
	callbacks *cache.DirWatch
	caller    *wire.Caller
}

// askForNames has a creation ask to watch its directory's names, if that is worth while.
func (x *watches) askForNames(f *Flight, dir *wire.Ref) bool {
	ino, now := dir.GetIno(), x.leaseNow()
	if w := x.namesByDir[ino]; w != nil {
		w.callbacks.Keep(now)
		return false
	}
	if x.overlaps[ino]++; x.overlaps[ino] < x.crowdedAt {
		return false
	}
	x.overlaps[ino] = 0
	for other := range x.namesByDir {
		x.endIdleNames(other)
	}
	if len(x.namesByDir) >= maxNameWatches || x.cache.PrimaryIsSlow(now) {
		return false
	}
	callbacks := x.cache.BeginWatch(now, ino)
	if callbacks == nil {
		return false
	}
	callbacks.Keep(now)
	f.names = &nameWatch{takenNames: newTakenNames(dir), callbacks: callbacks, caller: f.req.Caller}
	f.watching, x.namesByDir[ino] = &wire.Watching{Wanted: []uint64{ino}, Names: true}, f.names
	return true
}

// settleNames takes the reply to the creation that asked. That reply follows the commit of every
// change that was admitted before the watch began, so a listing now has the names that will not be announced.
func (x *watches) settleNames(w *nameWatch, reply *wire.Reply) {
	if x.namesByDir[w.dir.GetIno()] != w {
		return
	}
	shown := reply.GetWatched()
	if !w.callbacks.Settle(x.leaseNow(), slices.Contains(shown.GetGranted(), w.dir.GetIno()), shown.GetAccounts()) {
		x.endNames(w)
		return
	}
	w.listing = new(listing)
	w.listMore(x.table, w.caller)
}

func (x *watches) endNames(w *nameWatch) {
	delete(x.namesByDir, w.dir.GetIno())
	w.callbacks.Release()
}

func (x *watches) endIdleNames(dir uint64) {
	if w := x.namesByDir[dir]; w != nil && !w.callbacks.IsKept(x.leaseNow()) {
		x.endNames(w)
	}
}

// isFree reports whether a watch of a directory's names shows one to be free.
func (x *watches) isFree(caller *wire.Caller, dir uint64, name []byte) bool {
	w := x.namesByDir[dir]
	if w == nil || !w.caller.EqualVT(caller) {
		return false
	}
	holds, _ := w.callbacks.State(x.leaseNow())
	for _, given := range w.callbacks.TakeGiven() { // after State, so none that came before the lease is missed
		w.takeSubject(given)
	}
	if holds {
		w.listMore(x.table, caller)
	}
	return holds && w.isFree(name) && !x.isBusy(watchKey{dir, string(name)})
}
