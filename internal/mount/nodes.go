package mount

import (
	"sync"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/wire"
)

// node is an inode that the kernel knows.
type node struct {
	ino uint64
	// attr is the inode as last seen. It supplies the ticket and informs guesses,
	// and answers a caller only once the inode is gone.
	attr   atomic.Pointer[wire.Attr]
	parent atomic.Uint64 // the directory in which it was last found

	vacancy atomic.Pointer[vacancy] // of a directory: the name last found to be free

	lookups uint64 // the kernel's references; guarded by the shard's lock

	writers     atomic.Int32  // opens for writing
	paged       atomic.Bool   // the kernel may have pages of it
	pagesAsOf   atomic.Uint64 // the view's Moves when they were last dropped
	mappedDirty atomic.Bool   // mapped pages of it have been written back
	unlocking   atomic.Int32  // closed files whose locks are being let go
}

func (n *node) ref() *wire.Ref { return n.attr.Load().Ref() }

// nodeTable holds a node from its first look-up until the kernel forgets it.
type nodeTable [64]nodeShard

type nodeShard struct {
	mu    sync.Mutex
	nodes map[uint64]*node
}

func (t *nodeTable) shard(ino uint64) *nodeShard { return &t[ino%uint64(len(t))] }

// get returns the node that a request names, which the kernel cannot have
// forgotten while the request lasts.
func (t *nodeTable) get(ino uint64) *node {
	s := t.shard(ino)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.nodes[ino]
}

// remember counts one more reference by the kernel.
func (t *nodeTable) remember(a *wire.Attr, parent uint64) *node {
	s := t.shard(a.Ino)
	s.mu.Lock()
	defer s.mu.Unlock()
	n := s.nodes[a.Ino]
	if n == nil {
		if s.nodes == nil {
			s.nodes = make(map[uint64]*node)
		}
		n = &node{ino: a.Ino}
		s.nodes[a.Ino] = n
	}
	n.lookups++
	n.attr.Store(a)
	n.parent.Store(parent)
	return n
}

func (t *nodeTable) forget(ino, lookups uint64) {
	s := t.shard(ino)
	s.mu.Lock()
	defer s.mu.Unlock()
	n := s.nodes[ino]
	if n == nil || ino == wire.RootIno {
		return
	}
	if n.lookups -= min(lookups, n.lookups); n.lookups == 0 {
		delete(s.nodes, ino)
	}
	if len(s.nodes) == 0 {
		s.nodes = nil // a map keeps the room that it once needed
	}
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
