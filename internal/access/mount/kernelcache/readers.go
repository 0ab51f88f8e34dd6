package kernelcache

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
)

// fewReaders is how many a file can have before any is forgotten.
const fewReaders = 64

// pageReaders are the threads that may be copying from a file's last page: see pagecache's padding. A read that reaches past the
// kernel's size asks for the size first, so its thread is among them.
type pageReaders struct {
	mu    sync.Mutex
	asked map[thread]time.Time
	kept  int // by the last sweep
}

// noteReader comes before a reply after which the caller may read pages.
func (k Inode) noteReader() {
	r := &k.n.readers
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.asked == nil {
		r.asked = map[thread]time.Time{}
	}
	if len(r.asked) >= max(fewReaders, 2*r.kept) {
		maps.DeleteFunc(r.asked, func(id thread, at time.Time) bool {
			return time.Since(at) > time.Second && caller.Thread{ID: id, Of: k.c.mount.threads}.Idle() // and not asleep until that reply
		})
		r.kept = len(r.asked)
	}
	r.asked[k.Thread()] = time.Now()
}

// AwaitReaders implements pagecache.Link. The drop has woken each reader that had a page and was waiting for the next.
func (k Inode) AwaitReaders() {
	r := &k.n.readers
	r.mu.Lock()
	threads := slices.Sorted(maps.Keys(r.asked))
	r.mu.Unlock()
	for _, id := range threads {
		if id == 0 || id != k.Thread() {
			k.AwaitRun(id)
		}
	}
}

// forgetCallers follows a release. With no descriptor left, no read or write is under way.
func (n *Node) forgetCallers(released *File) {
	if goal := n.shrinksTo.Load(); goal != nil && goal.of == released {
		n.shrinksTo.CompareAndSwap(goal, nil)
	}
	n.cache.Closed(n.open.Empty)
	n.readers.mu.Lock()
	defer n.readers.mu.Unlock()
	if n.open.Empty() {
		n.readers.asked, n.readers.kept = nil, 0
	}
}
