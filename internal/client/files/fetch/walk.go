package fetch

import (
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/internal/client/blockcache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A program that walks a tree has the next directories listed ahead, into the router's cache. If it has been reading most
// of the small files that it meets, those are fetched as soon as it lists them. See journal/196-fetching-ahead.md.
const (
	listingsPerStep = 4    // each directory that was foreseen pays for so many more
	listingsAhead   = 32   // how far ahead of the walker they may lie
	maxForeseen     = 1024 // directories that a walk remembers
)

// A walk is one user's way through a tree. It does no I/O and reads no clock.
type walk struct {
	next        []*foreseen // depth first
	credit      int
	dir, parent uint64 // of the last listing
	inferred    uint64 // the last parent that was taken to be walked, though nobody listed it
	met, read   int    // small files, lately
}

// A foreseen directory is one that the walker is likely to list.
type foreseen struct {
	ref             *wire.Ref
	asked, expanded bool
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
		w.credit = min(w.credit+listingsPerStep, listingsAhead)
		w.expand(dir, entries)
		w.next = slices.Concat(w.next[at+1:], w.next[:at]) // those that it has passed over go last
	case parent != nil && parent.Ino == w.parent && parent.Ino != w.inferred:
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
		if size := e.Attr.GetSize(); e.Attr.GetMode()&syscall.S_IFMT == syscall.S_IFREG && size > 0 && size <= blockcache.Whole {
			w.met++
		}
	}
	return files
}

// expand adds the subdirectories of one that is foreseen.
func (w *walk) expand(dir uint64, entries []*wire.Entry) {
	if at := w.find(dir); at >= 0 && !w.next[at].expanded {
		w.next[at].expanded = true
		w.insert(at+1, entries)
	}
}

func (w *walk) insert(at int, entries []*wire.Entry) {
	var dirs []*foreseen
	for _, e := range entries {
		if e.Attr.GetMode()&syscall.S_IFMT == syscall.S_IFDIR {
			dirs = append(dirs, &foreseen{ref: e.Attr.Ref()})
		}
	}
	w.next = slices.Insert(w.next, at, dirs...)
	w.next = w.next[:min(len(w.next), maxForeseen)]
}

// due returns the directories to list now.
func (w *walk) due() (dirs []*wire.Ref) {
	for _, f := range w.next[:min(len(w.next), listingsAhead)] {
		if !f.asked && w.credit > 0 {
			f.asked, w.credit, dirs = true, w.credit-1, append(dirs, f.ref)
		}
	}
	return dirs
}

// A walker is the walk of the user who last had its slot.
type walker struct {
	mu   sync.Mutex
	uid  uint32
	last time.Time
	walk
}

func (p *Reader) walkerOf(caller *wire.Caller) *walker {
	return &p.walkers[caller.GetUid()%uint32(len(p.walkers))]
}

func (w *walker) noteRead(uid uint32) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.uid == uid {
		w.read++
	}
}

// Listed says that a program has been given the first page of a directory. The parent may be nil.
func (p *Reader) Listed(caller *wire.Caller, dir uint64, parent *wire.Ref, entries []*wire.Entry) {
	w, now := p.walkerOf(caller), time.Now()
	w.mu.Lock()
	if w.uid != caller.GetUid() || now.Sub(w.last) > scanIdle {
		w.uid, w.walk = caller.GetUid(), walk{}
	}
	w.last = now
	files := w.listed(dir, parent, entries)
	p.listAhead(w, caller)
	w.mu.Unlock()
	p.Prefetch(entries, files)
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
