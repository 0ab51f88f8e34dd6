package mount

import (
	"sync"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/wire"
)

// A place is a name in one of the kernel's directories.
type place struct {
	dir  uint64 // its node id
	name string
}

// placeTable knows where the kernel has each directory.
//
// The kernel keeps a directory in one place only. Told of it under another parent,
// it tries to move it without waiting for the locks, and fails the program's call
// with ESTALE if a rename or a create has them. So a directory that has changed
// parents behind the kernel's back is given to it as a new node, with a spare id.
type placeTable struct {
	mu     sync.Mutex
	nodes  map[place]*node
	spares uint32
}

// Spare ids are the upper half of session zero's numbers, which no inode has.
const firstSpare = 1 << 31

func isSpare(id uint64) bool { return wire.RangeOf(id) == 0 && id >= firstSpare }

// inoOf returns the number of the inode that a request names.
func (fs *fileSystem) inoOf(id uint64) uint64 {
	if isSpare(id) {
		return fs.nodes.get(id).ino
	}
	return id
}

// remember counts one more reference by the kernel to what it has found at a name.
func (fs *fileSystem) remember(dir *node, name string, a *wire.Attr) *node {
	if a.Mode&unix.S_IFMT != unix.S_IFDIR {
		return fs.nodes.remember(a.Ino, a, dir.ino)
	}
	t, at := &fs.places, place{dir.id, name}
	t.mu.Lock()
	defer t.mu.Unlock()
	id := a.Ino
	if n := t.nodes[at]; n != nil && n.ino == a.Ino && fs.nodes.get(n.id) == n {
		id = n.id
	} else if n := fs.nodes.get(id); n != nil && n.place.dir != dir.id {
		for fs.nodes.get(id) != nil {
			t.spares++
			id = uint64(firstSpare | t.spares)
		}
	}
	n := fs.nodes.remember(id, a, dir.ino)
	t.put(n, at)
	return n
}

// Forget takes references back.
func (fs *fileSystem) Forget(id, lookups uint64) {
	if n := fs.nodes.forget(id, lookups); n != nil && n.attr.Load().Mode&unix.S_IFMT == unix.S_IFDIR {
		fs.places.mu.Lock()
		defer fs.places.mu.Unlock()
		fs.places.vacate(n)
	}
}

// renaming is for a rename by the kernel itself, which moves whatever it has at
// the two places now. Call moved if the rename succeeds.
func (t *placeTable) renaming(from, to place, exchange bool) (moved func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	source, target := t.nodes[from], t.nodes[to]
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if source != nil {
			t.put(source, to)
		}
		if target != nil && exchange {
			t.put(target, from)
		}
	}
}

func (t *placeTable) put(n *node, at place) {
	if t.nodes[at] == n {
		return
	}
	if t.vacate(n); t.nodes == nil {
		t.nodes = map[place]*node{}
	}
	n.place, t.nodes[at] = at, n
}

func (t *placeTable) vacate(n *node) {
	if t.nodes[n.place] == n {
		delete(t.nodes, n.place)
	}
}
