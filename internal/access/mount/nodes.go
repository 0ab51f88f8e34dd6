package mount

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// node is an inode that the kernel knows.
type node struct {
	id, ino uint64 // they differ only for a spare id
	place   place  // of a directory; guarded by the placeTable's lock
	// attr is the inode as last seen. It supplies the handle signature and informs guesses,
	// and answers a caller only once the inode is gone.
	attr        atomic.Pointer[wire.Attr]
	parent      atomic.Pointer[node]   // the directory in which it was last found; nil for the root
	name        atomic.Pointer[string] // by which a regular file was last found
	stalePaths  stalePaths
	made        atomic.Pointer[newFile]   // between the two halves of the open that created it
	resizing    atomic.Pointer[resize]    // the last
	starvedAt   atomic.Pointer[time.Time] // when a call was last seen to have waited long for a smaller size
	losingNames atomic.Int32              // removals for which the kernel may have yet to lower its count; see countLinks
	// plantedFor has those whose last look-up found it as a third party's, in a sticky directory.
	plantedFor userSet
	linked     linkedNames          // of a directory
	dead       atomic.Bool          // the kernel takes it for a directory that has been removed
	nameless   atomic.Bool          // a change of its attributes has been refused, as it has no name left
	apartFrom  atomic.Pointer[node] // the usual one, if it was made for a rename and has not been opened
	standIn    atomic.Bool          // it was made for a rename, and is shown as another kind of file; see standInKind
	family     atomic.Uint64        // of a directory that has had several for that reason: the id of the first
	removals   atomic.Uint64        // of a directory: the kernel's calls that may have taken a name from it

	lookups uint64 // the kernel's references; guarded by the shard's lock
	foundAt uint64 // the table's count of nodes made, when it was last found; guarded likewise

	open       fileSet
	lockers    atomic.Int32 // of those, how many have asked for a lock
	streams    atomic.Int32 // of a directory: its opens
	staleOpens atomic.Int32 // of a directory: opens that have had a possibly stale answer

	paged atomic.Bool // the kernel may have pages of it
	cache kernelCache

	lostCapabilities atomic.Bool // they were removed, and no change of attributes has followed

	mapping sync.Mutex                  // held to change the next two
	mappers int                         // opens through which it could be mapped for writing
	pages   atomic.Pointer[files.Pages] // nil if there are none
}

func (n *node) ref() *wire.Ref {
	a := n.attr.Load()
	if a.Signature == 0 { // it was opened before it was committed, and its handle may know better by now
		for _, f := range n.open.list() {
			return f.Attr().Ref()
		}
	}
	return a.Ref()
}

// anyOpen leaves out a file that has been released, which may have a vnode that later opens do not share.
func (n *node) anyOpen() *openFile {
	for _, f := range n.open.list() {
		if !f.releasing.Load() {
			return f
		}
	}
	return nil
}

func (n *node) foundBy(name string) {
	if known := n.name.Load(); known == nil || *known != name {
		n.name.Store(new(name))
	}
}

// nodeTable holds a node from its first look-up until the kernel forgets it.
type nodeTable struct {
	shards [64]nodeShard
	made   atomic.Uint64 // nodes, ever
	grown  wait.Notifier // rings for every pruneEvery of them
}

type nodeShard struct {
	mu    sync.Mutex
	nodes map[uint64]*node
}

func (t *nodeTable) shard(id uint64) *nodeShard { return &t.shards[id%uint64(len(t.shards))] }

// get returns the node that a request names, which the kernel cannot have
// forgotten while the request lasts.
func (t *nodeTable) get(id uint64) *node {
	s := t.shard(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.nodes[id]
}

// remember counts one more reference by the kernel.
func (t *nodeTable) remember(id uint64, a *wire.Attr, parent *node) *node {
	s := t.shard(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	n := s.nodes[id]
	if n == nil {
		if s.nodes == nil {
			s.nodes = make(map[uint64]*node)
		}
		n = &node{id: id, ino: a.Ino}
		s.nodes[id] = n
		if t.made.Add(1)%pruneEvery == 0 {
			t.grown.Notify()
		}
	}
	n.lookups++
	n.foundAt = t.made.Load()
	n.attr.Store(a)
	n.parent.Store(parent)
	return n
}

// retain is remember for a node that is known. It returns nil for any other.
func (t *nodeTable) retain(id uint64) *node {
	s := t.shard(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	n := s.nodes[id]
	if n != nil {
		n.lookups++
	}
	return n
}

// forget returns the node if those were its last references.
func (t *nodeTable) forget(id, lookups uint64) *node {
	s := t.shard(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	n := s.nodes[id]
	if n == nil || id == wire.RootIno {
		return nil
	}
	n.lookups -= min(lookups, n.lookups)
	if n.lookups > 0 {
		return nil
	}
	delete(s.nodes, id)
	if len(s.nodes) == 0 {
		s.nodes = nil // a map keeps the room that it once needed
	}
	return n
}

func (t *nodeTable) count() (nodes int) {
	for i := range t.shards {
		s := &t.shards[i]
		s.mu.Lock()
		nodes += len(s.nodes)
		s.mu.Unlock()
	}
	return nodes
}

// handleTable numbers open files or directories for the kernel.
type handleTable[T any] struct {
	last    atomic.Uint64
	handles sync.Map
}

func (t *handleTable[T]) add(handle *T) uint64 {
	id := t.last.Add(1)
	t.handles.Store(id, handle)
	return id
}

// get returns nil if there is no such handle.
func (t *handleTable[T]) get(id uint64) *T {
	value, _ := t.handles.Load(id)
	handle, _ := value.(*T)
	return handle
}

func (t *handleTable[T]) remove(id uint64) *T {
	value, _ := t.handles.LoadAndDelete(id)
	handle, _ := value.(*T)
	return handle
}
