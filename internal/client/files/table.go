package files

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A vnodeTable has every vnode for as long as a handle, or some work, uses it.
type vnodeTable struct {
	newVnode func(ino uint64, private bool) *vnode

	mu     sync.RWMutex
	shared map[uint64]*vnode // by inode
	users  map[*vnode]int    // of every vnode, shared or private
}

func newVnodeTable(newVnode func(ino uint64, private bool) *vnode) *vnodeTable {
	return &vnodeTable{newVnode: newVnode, shared: map[uint64]*vnode{}, users: map[*vnode]int{}}
}

// acquire returns the inode's shared vnode, or a new private one.
func (t *vnodeTable) acquire(ino uint64, private bool) *vnode {
	t.mu.Lock()
	defer t.mu.Unlock()
	v := t.shared[ino]
	if private || v == nil {
		v = t.newVnode(ino, private)
		if !private {
			t.shared[ino] = v
		}
	}
	t.users[v]++
	return v
}

// find returns the inode's shared vnode, or nil if it is not open.
func (t *vnodeTable) find(ino uint64) *vnode {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.shared[ino]
}

// retain adds a user to a vnode, unless the last one has already left.
func (t *vnodeTable) retain(v *vnode) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.users[v] == 0 {
		return false
	}
	t.users[v]++
	return true
}

func (t *vnodeTable) release(v *vnode) {
	t.mu.Lock()
	t.users[v]--
	last := t.users[v] == 0
	if last {
		delete(t.users, v)
		if !v.private {
			delete(t.shared, v.ino)
		}
	}
	t.mu.Unlock()
	if last {
		v.abandon(errDiscarded)
	}
}

var errDiscarded = wire.Errorf(wire.Interrupted, "the file was closed without saving")

func (t *vnodeTable) all() []*vnode {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Collect(maps.Keys(t.users))
}

// openFiles lists them for the primary. That also keeps their uploads from being swept.
func (t *vnodeTable) openFiles() []*wire.Hold {
	holds := map[uint64]*wire.Hold{}
	for _, v := range t.all() {
		v.mu.Lock()
		hold := cmp.Or(holds[v.ino], &wire.Hold{Ino: v.ino, Version: v.base.held})
		hold.Version, hold.Signature = min(hold.Version, v.base.held), cmp.Or(hold.Signature, v.base.attr.GetSignature())
		hold.Until = max(hold.Until, v.base.seen+1)
		holds[v.ino] = hold
		v.mu.Unlock()
	}
	return slices.Collect(maps.Values(holds))
}
