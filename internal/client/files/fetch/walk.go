package fetch

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/client/blockcache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A program that walks a tree has the next directories listed ahead, into the router's cache. If it has been reading most
// of the small files that it meets, those of the next directories are fetched too. See journal/196-fetching-ahead.md.
const (
	listingsPerStep = 4    // each directory that was foreseen pays for so many more
	listingsAhead   = 32   // how far ahead of the walker they may lie
	maxForeseen     = 1024 // directories that a walk remembers

	// A listing ends the hold of whoever is making files in the directory. So one that has
	// changed within busyFor is listed ahead only for a walker that has taken sureAfter foreseen steps.
	busyFor   = time.Second
	sureAfter = 2
)

// A walk is one user's way through a tree. It does no I/O and reads no clock.
type walk struct {
	next        []*foreseen // depth first
	credit      int
	dir, parent uint64 // of the last listing
	inferred    uint64 // the last parent that was taken to be walked, though nobody listed it
	met, read   int    // small files, lately
	steps       int    // that were foreseen, or to a sibling
	now         time.Time
}

// A foreseen directory is one that the walker is likely to list.
type foreseen struct {
	ref             *wire.Ref
	changed         int64
	asked, expanded bool
	files           []*wire.Entry // its first small ones, while it is near
}

func (w *walk) find(dir uint64) int {
	return slices.IndexFunc(w.next, func(f *foreseen) bool { return f.ref.GetIno() == dir })
}

// listed notes that the walker has listed a directory. It returns how many of the small files to fetch.
func (w *walk) listed(dir uint64, parent *wire.Ref, entries []*wire.Entry) (files int) {
	if dir == w.dir {
		return 0
	}
	at := w.find(dir)
	switch {
	case at >= 0:
		w.steps++
		w.credit = min(w.credit+listingsPerStep, listingsAhead)
		w.expand(dir, entries)
		w.next = slices.Concat(w.next[at+1:], w.next[:at]) // those that it has passed over go last
	case parent != nil && parent.Ino == w.parent && parent.Ino != w.inferred:
		w.steps++
		w.inferred, w.credit = parent.Ino, min(w.credit+listingsPerStep, listingsAhead)
		w.next = slices.Insert(w.next, 0, &foreseen{ref: parent})
		fallthrough
	default:
		w.insert(0, entries)
	}
	w.dir, w.parent = dir, parent.GetIno()

	if 2*w.read >= w.met {
		files = min(2*w.read, maxCredit)
	}
	if w.met > maxCredit {
		w.met, w.read = w.met/2, min(w.read, w.met)/2
	}
	for _, e := range entries {
		if isSmallFile(e) {
			w.met++
		}
	}
	return files
}

func isSmallFile(e *wire.Entry) bool {
	size := e.Attr.GetSize()
	return e.Attr.GetMode()&syscall.S_IFMT == syscall.S_IFREG && size > 0 && size <= blockcache.Whole
}

// upcoming returns up to so many small files of the next directories.
func (w *walk) upcoming(limit int) (files []*wire.Entry) {
	for _, f := range w.next[:min(len(w.next), listingsAhead)] {
		files = append(files, f.files[:min(len(f.files), limit-len(files))]...)
	}
	return files
}

// expand adds the subdirectories of one that is foreseen.
func (w *walk) expand(dir uint64, entries []*wire.Entry) {
	if at := w.find(dir); at >= 0 && !w.next[at].expanded {
		f := w.next[at]
		f.expanded = true
		for _, e := range entries {
			if w.read > 0 && len(f.files) < maxCredit && isSmallFile(e) {
				f.files = append(f.files, e)
			}
		}
		w.insert(at+1, entries)
	}
}

func (w *walk) insert(at int, entries []*wire.Entry) {
	var dirs []*foreseen
	for _, e := range entries {
		if e.Attr.GetMode()&syscall.S_IFMT == syscall.S_IFDIR {
			dirs = append(dirs, &foreseen{ref: e.Attr.Ref(), changed: e.Attr.Mtime})
		}
	}
	w.next = slices.Insert(w.next, at, dirs...)
	w.next = w.next[:min(len(w.next), maxForeseen)]
	for _, far := range w.next[min(len(w.next), 2*listingsAhead):] {
		far.files = nil
	}
}

// due returns the directories to list now.
func (w *walk) due() (dirs []*wire.Ref) {
	for _, f := range w.next[:min(len(w.next), listingsAhead)] {
		if !f.asked && w.credit > 0 && (w.steps >= sureAfter || !isBusy(f.changed, w.now)) {
			f.asked, w.credit, dirs = true, w.credit-1, append(dirs, f.ref)
		}
	}
	return dirs
}

// isBusy compares the servers' clock with the client's. If those differ, it costs only time.
func isBusy(changed int64, now time.Time) bool { return now.Sub(time.Unix(0, changed)).Abs() < busyFor }

// A walker is the walk of the user who last had its slot.
type walker struct {
	mu  sync.Mutex
	uid uint32
	walk
	roam *roam

	// Users who share the slot share these.
	lastRead time.Time
	ledger   *blockcache.Ledger
	habit    atomic.Int64 // see Streak.Begin
}

// lockWalker returns a user's walker, which begins afresh after a pause.
func (p *Reader) lockWalker(caller *wire.Caller) *walker {
	w, now := p.walkerOf(caller), time.Now()
	w.mu.Lock()
	if w.uid != caller.GetUid() || now.Sub(w.now) > scanIdle {
		w.uid, w.walk, w.roam = caller.GetUid(), walk{}, new(roam)
	}
	w.now = now
	return w
}

func (p *Reader) walkerOf(caller *wire.Caller) *walker {
	return &p.walkers[caller.GetUid()%uint32(len(p.walkers))]
}

// noteRead returns the ledger of the user's guesses, which begins afresh after a pause.
func (w *walker) noteRead(uid uint32) *blockcache.Ledger {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.uid == uid {
		w.read++
	}
	now := time.Now()
	if now.Sub(w.lastRead) > scanIdle {
		w.ledger = new(blockcache.Ledger)
	}
	w.lastRead = now
	return w.ledger
}

// Listed says that a program has been given the first page of a directory. The parent may be nil.
func (p *Reader) Listed(caller *wire.Caller, dir uint64, parent *wire.Ref, entries []*wire.Entry) {
	w := p.lockWalker(caller)
	w.roam.noteListed(dir)
	files := w.listed(dir, parent, entries)
	upcoming := w.upcoming(files)
	p.listAhead(w, caller)
	w.mu.Unlock()
	if files > 0 { // which the listing's reply need not wait for
		p.workers.SpawnAlways(func() { p.Prefetch(slices.Concat(entries, upcoming), files) })
	}
}

// listAhead needs w.mu.
func (p *Reader) listAhead(w *walker, caller *wire.Caller) {
	for _, dir := range w.due() {
		p.workers.SpawnAlways(func() {
			entries := p.router.ListAhead(p.workers.Context(), caller, dir)
			w.mu.Lock()
			defer w.mu.Unlock()
			if w.uid == caller.GetUid() {
				w.expand(dir.Ino, entries)
				p.listAhead(w, caller)
			}
		})
	}
}
