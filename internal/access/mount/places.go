package mount

import (
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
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
//
// So is a file whose open descriptors are flagged as stale, once answers are current again.
// A question about the flag names only a node, and later opens must not share it.
type placeTable struct {
	mu     sync.Mutex
	nodes  map[place]*node
	spares uint32

	files       map[uint64]*node   // by inode, the one with a spare id that look-ups find
	sisters     map[uint64][]*node // by inode, all with spare ids
	someSisters atomic.Bool
}

// Spare ids are the upper half of session zero's numbers, which no inode has.
const firstSpare = 1 << 31

func isSpare(id uint64) bool { return wire.RangeOf(id) == 0 && id >= firstSpare }

// inoOf returns the number of the inode that a request names.
func (fs *fileSystem) inoOf(id uint64) uint64 {
	if isSpare(id) || id == wire.RootIno { // any directory can be the mount's root
		return fs.nodes.get(id).ino
	}
	return id
}

// remember counts one more reference by the kernel to what it has found at a name.
func (fs *fileSystem) remember(dir *node, name string, a *wire.Attr, stale bool) *node {
	return fs.rememberApart(0, dir, name, a, stale)
}

// rememberApart is remember, but if that would give the node that is to be avoided, it gives a spare one.
func (fs *fileSystem) rememberApart(avoided uint64, dir *node, name string, a *wire.Attr, stale bool) *node {
	if a.Mode&unix.S_IFMT != unix.S_IFDIR {
		return fs.rememberFile(avoided, dir, a, stale)
	}
	t, at := &fs.places, place{dir.id, name}
	t.mu.Lock()
	defer t.mu.Unlock()
	id := a.Ino
	if n := t.nodes[at]; n != nil && n.ino == a.Ino && fs.nodes.get(n.id) == n && !n.dead.Load() {
		id = n.id
	} else if n := fs.nodes.get(id); n != nil && (n.place.dir != dir.id || n.dead.Load()) {
		id = fs.spareID()
	}
	var usual *node
	if id == avoided {
		usual, id = fs.nodes.get(id), fs.spareID()
	}
	n := fs.nodes.remember(id, a, dir)
	if usual != nil {
		n.apartFrom.Store(usual)
		usual.family.CompareAndSwap(0, usual.id)
		n.family.Store(usual.family.Load())
	}
	t.put(n, at)
	if isSpare(id) {
		t.addSister(n)
	}
	return n
}

func (fs *fileSystem) rememberFile(avoided uint64, dir *node, a *wire.Attr, stale bool) *node {
	// Two nodes' mappings would be as if on two machines, so one that could have any that are stored to is kept.
	outgrown := func(n *node) bool {
		return n != nil && !stale && n.flagged() && n.pages.Load() == nil
	}
	t := &fs.places
	if avoided == 0 && !t.someSisters.Load() && !outgrown(fs.nodes.get(a.Ino)) {
		return fs.nodes.remember(a.Ino, a, dir)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	id := a.Ino
	if n := t.files[a.Ino]; n != nil {
		id = n.id
	}
	if outgrown(fs.nodes.get(id)) {
		id = fs.spareID()
	}
	apart := id == avoided
	if apart {
		id = fs.spareID()
	}
	n := fs.nodes.remember(id, a, dir)
	if apart {
		n.apartFrom.Store(fs.nodes.get(avoided))
		n.standIn.Store(standInKind(a) != 0)
	}
	if isSpare(id) {
		t.addSister(n)
		if !apart { // or else later look-ups find the usual node again
			t.files[a.Ino] = n
		}
	}
	return n
}

func (t *placeTable) addSister(n *node) {
	if t.files == nil {
		t.files, t.sisters = map[uint64]*node{}, map[uint64][]*node{}
	}
	if !slices.Contains(t.sisters[n.ino], n) {
		t.sisters[n.ino] = append(t.sisters[n.ino], n)
	}
	t.someSisters.Store(true)
}

// sistersOf returns the other nodes of a file.
func (fs *fileSystem) sistersOf(n *node) []*node {
	t := &fs.places
	if !t.someSisters.Load() {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	all := append([]*node{fs.nodes.get(n.ino)}, t.sisters[n.ino]...)
	return slices.DeleteFunc(all, func(other *node) bool { return other == nil || other == n })
}

// spareID needs the place table's lock.
func (fs *fileSystem) spareID() uint64 {
	for {
		fs.places.spares++
		if id := uint64(firstSpare | fs.places.spares); fs.nodes.get(id) == nil {
			return id
		}
	}
}

// Forget takes references back.
func (fs *fileSystem) Forget(id, lookups uint64) {
	n := fs.nodes.forget(id, lookups)
	if n == nil {
		return
	}
	if made := n.made.Swap(nil); made != nil {
		made.Abandon()
	}
	if !isSpare(id) && n.attr.Load().Mode&unix.S_IFMT != unix.S_IFDIR {
		return
	}
	t := &fs.places
	t.mu.Lock()
	defer t.mu.Unlock()
	t.vacate(n)
	if t.files[n.ino] == n {
		delete(t.files, n.ino)
	}
	if rest := slices.DeleteFunc(t.sisters[n.ino], func(sister *node) bool { return sister == n }); len(rest) > 0 {
		t.sisters[n.ino] = rest
	} else {
		delete(t.sisters, n.ino)
	}
	t.someSisters.Store(len(t.sisters) > 0)
}

// maxDepth bounds a walk up the tree, which others' renames could have made circular here.
const maxDepth = 4096

// isBelow reports whether the name by which a file was last found is below a directory.
func (fs *fileSystem) isBelow(file *node, dir uint64) bool {
	above := file.parent.Load()
	for depth := 0; above != nil && above.ino != dir && depth < maxDepth; depth++ {
		above = above.parent.Load()
	}
	return above != nil
}

// renaming is for a rename by the kernel itself, which moves whatever it has at
// the two places now. Call moved if the rename succeeds.
func (t *placeTable) renaming(fromDir, toDir *node, fromName, toName string, exchange bool) (moved func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	from, to := place{fromDir.id, fromName}, place{toDir.id, toName}
	source, target := t.nodes[from], t.nodes[to]
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if source != nil {
			t.put(source, to)
			source.parent.Store(toDir)
		}
		if target != nil && exchange {
			t.put(target, from)
			target.parent.Store(fromDir)
		}
	}
}

func (t *placeTable) at(dir *node, name string) *node {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.nodes[place{dir.id, name}]
}

// replace has the next look-up of a directory's place find another of its nodes, unless that is under another parent.
func (t *placeTable) replace(n, with *node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.nodes[n.place] == n && with.place.dir == n.place.dir {
		t.put(with, n.place)
	}
}

// giveWay is replace, under any parent.
func (t *placeTable) giveWay(n, to *node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.nodes[n.place] == n {
		t.put(to, n.place)
	}
}

// leave notes that a directory is no longer at its place.
func (t *placeTable) leave(n *node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.vacate(n)
}

func (t *placeTable) put(n *node, at place) {
	if t.nodes[at] == n {
		return
	}
	t.vacate(n)
	if t.nodes == nil {
		t.nodes = map[place]*node{}
	}
	n.place, t.nodes[at] = at, n
}

func (t *placeTable) vacate(n *node) {
	if t.nodes[n.place] == n {
		delete(t.nodes, n.place)
	}
}
