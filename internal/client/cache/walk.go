package cache

import (
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Each subdirectory in a listing needs two callbacks of its own, and most programs that list a directory look at few of
// its entries. So a page is first fetched lean, with callbacks for its first few subdirectories alone. It is fetched again, in
// full, for a program that turns out to be walking it, such as `ls -l`. See journal/217-load-never-moves-the-lease.md.
const (
	// walkedAfter is half the subdirectories that a lean page covers, so a walk in order has the full page before it needs that.
	walkedAfter = wire.LeanSubjects / 4
	// missWeight is how many steps an entry counts for if the lean page does not cover it, and a server had to be asked.
	missWeight = 8
)

// A walk is the look-ups in a lean page, of the entries that need callbacks of their own.
type walk struct {
	caller *wire.Caller // who listed it
	seen   []int        // their places in the page
	steps  int
}

// inFull returns the request for a lean page with all its callbacks.
func (it *item) inFull(dir *wire.Ref) *wire.Request {
	list := &wire.ReadDir{Dir: dir, After: []byte(it.key.detail), Attrs: true, Open: true}
	return &wire.Request{Caller: it.walk.caller, ToCache: true, Op: &wire.Request_ReadDir{ReadDir: list}}
}

// step reports whether this look-up shows the page to be walked. The count then starts again, in case the full page does not come.
func (it *item) step(name []byte) bool {
	w := it.walk
	at, found := it.find(name)
	if !found || !needsOwnCallback(it.entries[at].Attr) || slices.Contains(w.seen, at) {
		return false
	}
	w.seen = append(w.seen, at)
	if (mention{it, it.entries[at]}).covers() {
		w.steps++
	} else {
		w.steps += missWeight
	}
	if w.steps < walkedAfter {
		return false
	}
	w.seen, w.steps = nil, -missesForNextPage*missWeight
	return true
}
