package mount

import (
	"maps"
	"path"
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// The kernel looks up a rename's two names in turn, and ends the call by itself, with success, if both give one
// node. They also do if another machine moves the file from the first to the second in between. So the second
// look-up is then given a node of its own, and the kernel asks. See journal/bugs/X521-two-renames-both-win.md.
//
// No other look-up should be, since two nodes do not share mapped pages, a FIFO's buffer or a directory's locks.

// A sighting is what a look-up found.
type sighting struct {
	dir      *node
	name     string
	removals uint64 // the directory's, when the look-up began

	node, ino uint64 // zero if the name was free
	ctime     int64
}

func (s sighting) isAt(dir *node, name string) bool {
	return s.dir != nil && s.dir.ino == dir.ino && s.name == name
}

// A trail is a thread's last two sightings. The kernel asks twice about a name that it knew for
// another node, so either may be of a rename's first name.
type trail struct{ earlier, last sighting }

// sightings holds each thread's.
type sightings [64]struct {
	mu       sync.Mutex
	byThread map[thread]trail
	pruned   int // how many were left by the last pruning
}

func (all *sightings) of(t thread) trail {
	s := &all[int(t)%len(all)]
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.byThread[t]
}

func (all *sightings) add(c *call, next sighting) {
	s := &all[int(c.thread())%len(all)]
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byThread == nil {
		s.byThread = map[thread]trail{}
	}
	s.byThread[c.thread()] = trail{s.byThread[c.thread()].last, next}
	if len(s.byThread) > 2*s.pruned+16 {
		maps.DeleteFunc(s.byThread, func(t thread, _ trail) bool { return c.fs.threads.ThreadEnded(uint32(t)) })
		s.pruned = len(s.byThread)
	}
}

func (all *sightings) forget(t thread) {
	s := &all[int(t)%len(all)]
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.byThread, t)
}

// rememberFound is remember for a look-up, whose sighting it completes.
func (c *call) rememberFound(now sighting, a *wire.Attr, stale bool) *node {
	trail := c.fs.sightings.of(c.thread())
	first := trail.last
	if first.isAt(now.dir, now.name) {
		first = trail.earlier
	}
	var avoided uint64
	if first.ino == a.Ino && c.mayBeRenaming(first, now) && (stale || !c.hasBothNames(first, a)) {
		avoided = first.node
	}
	c.preferLockedNode(place{now.dir.id, now.name}, a)
	n := c.fs.rememberApart(avoided, now.dir, now.name, a, stale)
	now.node, now.ino, now.ctime = n.id, a.Ino, a.Ctime
	c.fs.sightings.add(c, now)
	return n
}

// refuseSecondNode has an open of a node that was meant for a rename start again, and find the usual one. For a file
// it does so only once, since a call that names a descriptor cannot find another.
//
// Any of a directory's nodes may be a working directory. Its locks last only while it is open, so whichever is opened first keeps the others shut.
func (c *call) refuseSecondNode(n *node) fuse.Status {
	var rival *node
	if family := n.family.Load(); family != 0 {
		sisters := c.fs.sistersOf(n)
		i := slices.IndexFunc(sisters, func(other *node) bool { return other.family.Load() == family && other.streams.Load() > 0 })
		if i < 0 || n.streams.Load() > 0 {
			return fuse.OK
		}
		rival = sisters[i]
	}
	if usual := n.apartFrom.Swap(nil); rival != nil {
		c.fs.places.replace(n, rival) // or later look-ups would find this one again
	} else if usual == nil && !n.standIn.Load() {
		return fuse.OK
	}
	return c.findUsualNode()
}

// findUsualNode starts a call again, now that it has shown itself to be no rename.
func (c *call) findUsualNode() fuse.Status {
	c.fs.sightings.forget(c.thread())
	return c.lookStatus(errPathChanged)
}

// standInKind returns the kind of file as which a second node is shown, or zero for its own. The kernel would open
// a FIFO, or connect to a socket, without asking. It must ask to open a regular file or to follow a link, and
// every request that would show the wrong kind gets findUsualNode. See journal/bugs/X820-a-second-node-for-a-fifo.md.
func standInKind(a *wire.Attr) uint32 {
	switch a.Mode & unix.S_IFMT {
	case unix.S_IFIFO:
		return unix.S_IFREG // an open may refuse to follow links
	case unix.S_IFSOCK:
		return unix.S_IFLNK
	}
	return 0
}

// mayBeRenaming reports whether two look-ups may be those of one rename's names.
func (c *call) mayBeRenaming(from, to sighting) bool {
	// A rename has the directory locked from before its look-ups, so this mount can have taken no name from it since.
	if from.isAt(to.dir, to.name) || from.removals != from.dir.removals.Load() {
		return false
	}
	in := c.systemCall()
	if !in.mayRename() {
		return false
	}
	mayEndIn := func(address uint64, name string) bool {
		c.stepAside() // the memory may have to be paged in
		whole, ok := c.thread().pathAt(address)
		return !ok || path.Base(whole) == name
	}
	return mayEndIn(in.args[1], from.name) && mayEndIn(in.args[3], to.name)
}

// hasBothNames reports whether a file that has just been found is known to have had an earlier sighting's name at that moment too.
func (c *call) hasBothNames(first sighting, a *wire.Attr) bool {
	if a.Mode&unix.S_IFMT == unix.S_IFDIR || a.Nlink < 2 {
		return false
	}
	if a.Ctime == first.ctime {
		return true
	}
	again, stale, err := c.lookup(first.dir, first.name)
	return err == nil && !stale && again.Ino == a.Ino && again.Ctime == a.Ctime
}
