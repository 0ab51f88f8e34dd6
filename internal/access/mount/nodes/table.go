// Package nodes decides by which node the kernel knows each inode. It does no I/O, and reads no clock but Retries'.
//
// A node's id is its inode's number, which is never used twice. The exceptions get a spare id:
//   - A directory that has changed parents behind the kernel's back, or a name that was lent, or that the kernel takes for dead: see places.go.
//   - A file whose open descriptors are flagged as stale, once answers are current again. A question about the
//     flag names only a node, and later opens must not share the answer.
//   - What the second look-up of a rename finds, if the first found the same: see sightings.go.
//
// No look-up gets a spare id for any other reason, since two nodes do not share mapped pages, a FIFO's
// buffer or a directory's locks.
//
// The lock of the places comes before that of a shard.
package nodes

import (
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A Node is an inode that the kernel knows.
type Node struct {
	ID, Ino uint64
	Owner   Owner
	// Attr is the inode as last seen. It supplies the handle signature and informs guesses,
	// and answers a caller only once the inode is gone.
	Attr atomic.Pointer[wire.Attr]
	// Parent is the directory in which the node was last found; nil for the root.
	Parent atomic.Pointer[Node]
	// Name is that by which a regular file was last found. NameIn is its directory, which stays until the next look-up has ended.
	Name   atomic.Pointer[string]
	NameIn atomic.Pointer[Node]
	// Streams counts a directory's opens, and Removals the kernel's calls that may have taken a name from it.
	Streams  atomic.Int32
	Removals atomic.Uint64
	// Dead says that the kernel takes the node for a directory that has been removed.
	Dead atomic.Bool
	// Lendings counts the terms for which the kernel has been lent a directory's name.
	Lendings atomic.Uint64

	place     place                // of a directory; guarded by the lock of the places
	apartFrom atomic.Pointer[Node] // the usual node, if this one was made for a rename and has not been opened
	standIn   atomic.Bool          // it was made for a rename, and is shown as another kind of file
	family    atomic.Uint64        // of a directory that has had several nodes for renames: the id of the first

	lookups uint64 // the kernel's references; guarded by the shard's lock
	foundAt uint64 // the table's count of nodes made, when this one was last found; guarded likewise
}

// An Owner is the rest of what a mount keeps about a node.
type Owner interface {
	// Outgrown reports whether a look-up that is not flagged must find another node.
	Outgrown() bool
}

// IsDir reports whether the node is a directory's.
func (n *Node) IsDir() bool { return isDir(n.Attr.Load()) }

// LastName returns the name by which a regular file was last found, or nothing.
func (n *Node) LastName() string {
	if name := n.Name.Load(); name != nil {
		return *name
	}
	return ""
}

// FoundBy notes that name.
func (n *Node) FoundBy(dir *Node, name string) {
	n.NameIn.Store(dir)
	if known := n.Name.Load(); known == nil || *known != name {
		n.Name.Store(new(name))
	}
}

func isDir(a *wire.Attr) bool { return a.Mode&syscall.S_IFMT == syscall.S_IFDIR }

// A Table holds a node from its first look-up until the kernel forgets it.
type Table struct {
	allocate func() *Node
	shards   [64]shard
	made     atomic.Uint64 // nodes, ever
	grown    wait.Notifier // rings for every idleEvery of them

	mu          sync.Mutex // of the places, which are the fields below
	dirs        map[place]*Node
	files       map[uint64]*Node   // by inode, the node with a spare id that look-ups find
	sisters     map[uint64][]*Node // by inode, all nodes with spare ids
	someSisters atomic.Bool
	spares      uint32
}

type shard struct {
	mu    wait.Latch
	nodes map[uint64]*Node
}

// NewTable returns a table with the mount's root. The function returns a zero Node with its Owner.
func NewTable(root *wire.Attr, allocate func() *Node) *Table {
	t := &Table{allocate: allocate, grown: wait.NewNotifier(), dirs: map[place]*Node{}, files: map[uint64]*Node{}, sisters: map[uint64][]*Node{}}
	t.remember(wire.RootIno, root, nil)
	return t
}

func (t *Table) shard(id uint64) *shard { return &t.shards[id%uint64(len(t.shards))] }

// Get returns a node, or nil. The kernel cannot forget the node that a request names while the request lasts.
func (t *Table) Get(id uint64) *Node {
	s := t.shard(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.nodes[id]
}

// remember counts one more reference by the kernel.
func (t *Table) remember(id uint64, a *wire.Attr, parent *Node) *Node {
	s := t.shard(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	n := s.nodes[id]
	if n == nil {
		if s.nodes == nil {
			s.nodes = make(map[uint64]*Node)
		}
		n = t.allocate()
		n.ID, n.Ino, s.nodes[id] = id, a.Ino, n
		if t.made.Add(1)%idleEvery == 0 {
			t.grown.Notify()
		}
	}
	n.lookups++
	n.foundAt = t.made.Load()
	n.Attr.Store(a)
	n.Parent.Store(parent)
	return n
}

// Retain counts one more reference to a node that is known. It returns nil for any other.
func (t *Table) Retain(id uint64) *Node {
	s := t.shard(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	n := s.nodes[id]
	if n != nil {
		n.lookups++
	}
	return n
}

// Forget takes references back, and returns the node if they were its last.
func (t *Table) Forget(id, lookups uint64) *Node {
	n := t.release(id, lookups)
	if n != nil && (isSpare(id) || n.IsDir()) {
		t.forgetPlace(n)
	}
	return n
}

func (t *Table) release(id, lookups uint64) *Node {
	s := t.shard(id)
	s.mu.Lock()
	defer s.mu.Unlock()
	n := s.nodes[id]
	if n == nil || id == wire.RootIno {
		return nil
	}
	if n.lookups -= min(lookups, n.lookups); n.lookups > 0 {
		return nil
	}
	delete(s.nodes, id)
	if len(s.nodes) == 0 {
		s.nodes = nil // a map keeps the room that it once needed
	}
	return n
}

// Count returns how many nodes the kernel knows.
func (t *Table) Count() (nodes int) {
	for i := range t.shards {
		s := &t.shards[i]
		s.mu.Lock()
		nodes += len(s.nodes)
		s.mu.Unlock()
	}
	return nodes
}

// The kernel keeps every inode that it has met until memory runs short, even those that other machines have since
// removed. Every garbage collection must visit their nodes while calls wait. So the mount asks the kernel to let go of the idle ones.
const (
	// keptNodes is how many new nodes must follow a node's last look-up for that node to be idle.
	keptNodes = 1 << 16
	idleEvery = keptNodes / 8
)

// Grown rings when it is time to call Idle.
func (t *Table) Grown() <-chan struct{} { return t.grown }

// Idle yields the ids of idle nodes, in batches. A node that the kernel keeps is not yielded again until it has been idle as long again.
func (t *Table) Idle(yield func(ids []uint64) bool) {
	for i := range t.shards {
		if ids := t.shards[i].idle(keptNodes/len(t.shards), t.made.Load); len(ids) > 0 && !yield(ids) {
			return
		}
	}
}

func (s *shard) idle(share int, madeNow func() uint64) (ids []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.nodes) <= share {
		return nil
	}
	made := madeNow()
	for id, n := range s.nodes {
		if made-n.foundAt >= keptNodes {
			ids, n.foundAt = append(ids, id), made
		}
	}
	return ids
}
