package mount

import (
	"maps"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The kernel looks up a rename's two names in turn, and ends the call by itself, with success, if both give one
// node. They also do if another machine moves the file from the first to the second in between. So the second
// look-up is then given a node of its own, and the kernel asks. See journal/bugs/X521-two-renames-both-win.md.

// A sighting is what a thread's last look-up found.
type sighting struct {
	node, ino uint64
	dir       uint64 // its inode's number
	name      string
	ctime     int64
}

// sightings holds each thread's.
type sightings [64]struct {
	mu       sync.Mutex
	byThread map[thread]sighting
	pruned   int // how many were left by the last pruning
}

func (all *sightings) of(t thread) sighting {
	s := &all[int(t)%len(all)]
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byThread[t]
}

func (all *sightings) set(c *call, next sighting) {
	s := &all[int(c.thread())%len(all)]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byThread == nil {
		s.byThread = map[thread]sighting{}
	}
	s.byThread[c.thread()] = next
	if len(s.byThread) > 2*s.pruned+16 {
		maps.DeleteFunc(s.byThread, func(t thread, _ sighting) bool { return c.fs.threads.ThreadEnded(uint32(t)) })
		s.pruned = len(s.byThread)
	}
}

// rememberFound is remember for a look-up.
func (c *call) rememberFound(dir *node, name string, a *wire.Attr, stale bool) *node {
	last := c.fs.sightings.of(c.thread())
	var avoided uint64
	if last.mayHaveMovedTo(dir, name, a, stale) && c.systemCall().mayRename() {
		avoided = last.node
	}
	n, apart := c.fs.rememberApart(avoided, dir, name, a, stale)
	if !apart { // or else it is still needed: the kernel asks again if it knew the name for another node
		c.fs.sightings.set(c, sighting{node: n.id, ino: a.Ino, dir: dir.ino, name: name, ctime: a.Ctime})
	}
	return n
}

// mayHaveMovedTo is false for two names that are known to have been the file's at one moment.
func (s sighting) mayHaveMovedTo(dir *node, name string, a *wire.Attr, stale bool) bool {
	hasBoth := a.Mode&unix.S_IFMT != unix.S_IFDIR && a.Nlink > 1 && a.Ctime == s.ctime && !stale
	return s.ino == a.Ino && (s.dir != dir.ino || s.name != name) && !hasBoth
}
