package nodes

import (
	"maps"
	"slices"
	"sync"
	"syscall"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// Two renames of one file can both succeed:
//
//  1. A program renames a to b. The kernel looks up a.
//  2. Another machine renames a to b.
//  3. The kernel looks up b, and gets the node of step 1.
//  4. A rename between two names of one file does nothing, so the kernel ends the call by itself, with success.
//
// So step 3 answers with a second node, and the kernel asks. If the call turns out to be no rename, it is
// started again, and finds the usual node. See journal/bugs/X521-two-renames-both-win.md.

// A Sighting is what a look-up found.
type Sighting struct {
	Dir      *Node
	Name     string
	removals uint64 // the directory's, when the look-up began

	Node, Ino uint64 // zero if the name was free
	Ctime     int64
}

// Seek begins a Sighting.
func Seek(dir *Node, name string) Sighting {
	return Sighting{Dir: dir, Name: name, removals: dir.Removals.Load()}
}

func (s Sighting) isAt(dir *Node, name string) bool {
	return s.Dir != nil && s.Dir.Ino == dir.Ino && s.Name == name
}

// A trail is a thread's last two sightings. The kernel asks twice about a name that it knew for
// another node, so either may be of a rename's first name.
type trail struct {
	earlier, last Sighting
	visited       uint64   // see Visit
	held          []uint64 // see Hold
	paths         []string // of the call that read the links
	links         []linkRead
}

type linkRead struct {
	dir    *Node
	target string
}

// Sightings holds each thread's.
type Sightings struct {
	// Ended reports whether there is surely no such thread.
	Ended func(thread uint32) bool

	shards [64]sightingShard
}

type sightingShard struct {
	mu       sync.Mutex
	byThread map[uint32]trail
	pruned   int // how many were left by the last pruning
}

func (all *Sightings) lock(thread uint32) *sightingShard {
	s := &all.shards[int(thread)%len(all.shards)]
	s.mu.Lock()
	return s
}

func (all *Sightings) of(thread uint32) trail {
	s := all.lock(thread)
	defer s.mu.Unlock()
	return s.byThread[thread]
}

// Add ends a Sighting, with what was found or with nils.
func (all *Sightings) Add(thread uint32, next Sighting, found *Node, a *wire.Attr) {
	if found != nil {
		next.Node, next.Ino, next.Ctime = found.ID, a.Ino, a.Ctime
	}
	all.update(thread, func(t trail) trail {
		t.earlier, t.last = t.last, next
		return t
	})
}

// Hold notes the id of a directory that a thread has opened by name, with O_PATH. Only its last few are kept.
func (all *Sightings) Hold(thread uint32, dir uint64) {
	const kept = 32
	all.update(thread, func(t trail) trail {
		if !slices.Contains(t.held, dir) {
			t.held = append(t.held[max(len(t.held)-kept, 0):], dir)
		}
		return t
	})
}

// LetGo forgets some of those.
func (all *Sightings) LetGo(thread uint32, which func(dir uint64) bool) {
	all.update(thread, func(t trail) trail {
		t.held = slices.DeleteFunc(slices.Clone(t.held), which)
		return t
	})
}

// Holds reports whether a directory is among those.
func (all *Sightings) Holds(thread uint32, dir uint64) bool {
	return slices.Contains(all.of(thread).held, dir)
}

// maxLinks is how many the kernel follows for a call's two paths.
const maxLinks = 80

// AddLink notes a symbolic link that a thread has read, in a call with some paths.
func (all *Sightings) AddLink(thread uint32, paths []string, link *Node, target string) {
	all.update(thread, func(t trail) trail {
		if !slices.Equal(t.paths, paths) {
			t.paths, t.links = paths, nil
		}
		if read := (linkRead{link.Parent.Load(), target}); !slices.Contains(t.links, read) {
			t.links = append(t.links[max(len(t.links)-maxLinks, 0):], read)
		}
		return t
	})
}

// Links returns the targets of those.
func (all *Sightings) Links(thread uint32, paths []string) (targets []string) {
	if t := all.of(thread); slices.Equal(t.paths, paths) {
		for _, read := range t.links {
			targets = append(targets, read.target)
		}
	}
	return targets
}

// Visit notes the id of a directory that a thread has come to, and returns that of the one before, or zero.
func (all *Sightings) Visit(thread uint32, dir uint64) (before uint64) {
	all.update(thread, func(t trail) trail {
		before, t.visited = t.visited, dir
		return t
	})
	return before
}

func (all *Sightings) update(thread uint32, next func(trail) trail) {
	s := all.lock(thread)
	defer s.mu.Unlock()
	if s.byThread == nil {
		s.byThread = map[uint32]trail{}
	}
	s.byThread[thread] = next(s.byThread[thread])
	if len(s.byThread) > 2*s.pruned+16 {
		maps.DeleteFunc(s.byThread, func(t uint32, _ trail) bool { return all.Ended(t) })
		s.pruned = len(s.byThread)
	}
}

// Forget is for a call that has shown itself to be no rename.
func (all *Sightings) Forget(thread uint32) {
	s := all.lock(thread)
	defer s.mu.Unlock()
	delete(s.byThread, thread)
}

// Earlier returns the look-up that may be step 1, if this one, which has found an inode, is step 3.
func (all *Sightings) Earlier(thread uint32, now Sighting, ino uint64) (first Sighting, ok bool) {
	trail := all.of(thread)
	if first = trail.last; first.isAt(now.Dir, now.Name) {
		first = trail.earlier
	}
	// A rename has the directory locked from before its look-ups, so this mount can have taken no name from that directory since.
	return first, first.Ino == ino && !first.isAt(now.Dir, now.Name) && first.removals == first.Dir.Removals.Load()
}

// Last returns a thread's last look-up.
func (all *Sightings) Last(thread uint32) Sighting { return all.of(thread).last }

// JustFound reports whether a thread's last look-up surely found a node at a name.
func (all *Sightings) JustFound(thread uint32, dir *Node, name string, n *Node) bool {
	last := all.of(thread).last
	return thread != 0 && last.isAt(dir, name) && last.Node == n.ID
}

// Doomed returns the directory that the kernel has just found at a name which the thread takes away, or nil.
func (all *Sightings) Doomed(t *Table, thread uint32, dir *Node, name string) *Node {
	n := t.DirAt(dir.ID, name)
	if last := all.of(thread).last; last.isAt(dir, name) && (n == nil || n.Lendings.Load() == 0) { // or that may be an earlier call's
		n = t.Get(last.Node)
	}
	if n == nil || n.Dead.Load() || !n.IsDir() {
		return nil
	}
	return n
}

// IsSecond reports whether an open must start again, as its node was meant for a rename. For a file
// it says so only once, since a call that names a descriptor cannot find another node.
//
// Any of a directory's nodes may be a working directory. A directory's locks last only while it is open, so whichever node is opened first keeps the others shut.
func (t *Table) IsSecond(n *Node) bool {
	family := n.family.Load()
	if family == 0 {
		return n.apartFrom.Swap(nil) != nil || n.standIn.Load()
	}
	sisters := t.Sisters(n)
	i := slices.IndexFunc(sisters, func(other *Node) bool { return other.family.Load() == family && other.Streams.Load() > 0 })
	if i < 0 || n.Streams.Load() > 0 {
		return false
	}
	n.apartFrom.Store(nil)
	t.giveWay(n, sisters[i], false) // or later look-ups would find this node again
	return true
}

// StandsInAs returns the kind of file as which a second node is shown, or zero for its own kind. The kernel would open
// a FIFO, or connect to a socket, without asking. It must ask to open a regular file or to follow a link, and every
// request that would show the wrong kind is started again. See journal/bugs/X820-a-second-node-for-a-fifo.md.
func (n *Node) StandsInAs() uint32 {
	if !n.standIn.Load() {
		return 0
	}
	return standInKind(n.Attr.Load())
}

func standInKind(a *wire.Attr) uint32 {
	switch a.Mode & syscall.S_IFMT {
	case syscall.S_IFIFO:
		return syscall.S_IFREG // an open may refuse to follow links
	case syscall.S_IFSOCK:
		return syscall.S_IFLNK
	}
	return 0
}
