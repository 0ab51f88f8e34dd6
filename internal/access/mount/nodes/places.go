package nodes

import (
	"slices"
	"syscall"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A place is a dentry: a name in one of the kernel's directories. The kernel keeps a directory in one place only:
//
//  1. Another machine moves a directory to a new parent.
//  2. A look-up here finds the directory there, and answers with the node that the kernel has under the old parent.
//  3. The kernel tries to move its dentry, without waiting for the parents' locks.
//  4. If a rename or a create has those locks, the program's call fails with ESTALE.
//
// So step 2 answers with a new node. So does a look-up of a directory that the trash has given back, since
// the kernel shows a removed directory's node as empty for good. See journal/bugs/X522-a-live-directory-shown-empty.md.
// And so does any new name of a directory that has been lent, since the mount may not have seen step 1 of the race in sightings.go.
type place struct {
	dir  uint64 // its node id
	name string
}

// Spare ids are the upper half of session zero's numbers, which no inode has.
const firstSpare = 1 << 31

func isSpare(id uint64) bool { return wire.RangeOf(id) == 0 && id >= firstSpare }

// InoOf returns the number of the inode that a request names.
func (t *Table) InoOf(id uint64) uint64 {
	if isSpare(id) || id == wire.RootIno { // any directory can be the mount's root
		return t.Get(id).Ino
	}
	return id
}

// Found counts one more reference by the kernel to what it has found at a name. If that would give
// the node whose id is to be avoided, Found gives a spare one.
func (t *Table) Found(dir *Node, name string, a *wire.Attr, stale bool, avoided uint64) *Node {
	if !isDir(a) {
		return t.foundFile(dir, a, stale, avoided)
	}
	at := place{dir.ID, name}
	t.mu.Lock()
	defer t.mu.Unlock()
	id := a.Ino
	if n := t.dirs[at]; n != nil && n.Ino == a.Ino && t.Get(n.ID) == n && !n.Dead.Load() {
		id = n.ID
	} else if n := t.Get(id); n != nil && (n.place.dir != dir.ID || n.Dead.Load() || n.Lendings.Load() > 0 && n.place != at) {
		id = t.spareID()
	}
	var usual *Node
	if id == avoided {
		usual, id = t.Get(id), t.spareID()
	}
	n := t.remember(id, a, dir)
	if usual != nil {
		n.apartFrom.Store(usual)
		usual.family.CompareAndSwap(0, usual.ID)
		n.family.Store(usual.family.Load())
	}
	t.put(n, at)
	if isSpare(id) {
		t.addSister(n)
	}
	return n
}

func (t *Table) foundFile(dir *Node, a *wire.Attr, stale bool, avoided uint64) *Node {
	outgrown := func(n *Node) bool { return n != nil && !stale && n.Owner.Outgrown() }
	if avoided == 0 && !t.someSisters.Load() && !outgrown(t.Get(a.Ino)) {
		return t.remember(a.Ino, a, dir)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	id := a.Ino
	if n := t.files[a.Ino]; n != nil {
		id = n.ID
	}
	if outgrown(t.Get(id)) {
		id = t.spareID()
	}
	apart := id == avoided
	if apart {
		id = t.spareID()
	}
	n := t.remember(id, a, dir)
	if apart {
		n.apartFrom.Store(t.Get(avoided))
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

// FoundApart is Found for a file that is to have a node which no other look-up finds.
func (t *Table) FoundApart(dir *Node, a *wire.Attr) *Node {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := t.remember(t.spareID(), a, dir)
	t.addSister(n)
	return n
}

func (t *Table) addSister(n *Node) {
	if !slices.Contains(t.sisters[n.Ino], n) {
		t.sisters[n.Ino] = append(t.sisters[n.Ino], n)
	}
	t.someSisters.Store(true)
}

// Sisters returns the other nodes of an inode.
func (t *Table) Sisters(n *Node) []*Node {
	if !t.someSisters.Load() {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(t.all(n.Ino), func(other *Node) bool { return other == n })
}

func (t *Table) all(ino uint64) []*Node {
	if usual := t.Get(ino); usual != nil {
		return append([]*Node{usual}, t.sisters[ino]...)
	}
	return slices.Clone(t.sisters[ino])
}

func (t *Table) spareID() uint64 {
	for {
		t.spares++
		if id := uint64(firstSpare | t.spares); t.Get(id) == nil {
			return id
		}
	}
}

func (t *Table) forgetPlace(n *Node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.vacate(n)
	if t.files[n.Ino] == n {
		delete(t.files, n.Ino)
	}
	if rest := slices.DeleteFunc(t.sisters[n.Ino], func(sister *Node) bool { return sister == n }); len(rest) > 0 {
		t.sisters[n.Ino] = rest
	} else {
		delete(t.sisters, n.Ino)
	}
	t.someSisters.Store(len(t.sisters) > 0)
}

// maxDepth bounds a walk up the tree, which others' renames could have made circular here.
const maxDepth = syscall.PathMax

// IsBelow reports whether the name by which a node was last found is below the directory that has an inode number.
func (n *Node) IsBelow(dir uint64) bool {
	above := n.Parent.Load()
	for depth := 0; above != nil && above.Ino != dir && depth < maxDepth; depth++ {
		above = above.Parent.Load()
	}
	return above != nil
}

// Above yields the directories above that name, the nearest first.
func (n *Node) Above(yield func(*Node) bool) {
	for dir, depth := n.Parent.Load(), 0; dir != nil && depth < maxDepth && yield(dir); depth++ {
		dir = dir.Parent.Load()
	}
}

// PlaceOf returns where the kernel has a directory. That is nil for the root, and for one whose place another has taken.
func (t *Table) PlaceOf(n *Node) (dir *Node, name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.dirs[n.place] != n {
		return nil, ""
	}
	return t.Get(n.place.dir), n.place.name
}

// IsBelow reports whether any node of an inode's is below a directory. Every inode is below the mount's root.
func (t *Table) IsBelow(ino, dir uint64) bool {
	if n := t.Get(ino); n != nil && n.IsBelow(dir) || dir == t.Get(wire.RootIno).Ino {
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.sisters[ino], func(n *Node) bool { return n.IsBelow(dir) })
}

// A Name is one in the directory that has an inode number.
type Name struct {
	Dir  uint64
	Name string
}

// WayUp returns a name, and those of the directories above it, as the kernel last found them.
func (t *Table) WayUp(dir *Node, name string) (way []Name) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for ; dir != nil && len(way) < maxDepth; dir, name = dir.Parent.Load(), dir.place.name {
		way = append(way, Name{dir.Ino, name})
	}
	return way
}

// PathTo returns where the kernel has a directory, from the mount's root.
func (t *Table) PathTo(dir *Node) (path string, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for ; dir != nil && dir.place.name != "" && len(path) < syscall.PathMax; dir = t.Get(dir.place.dir) {
		path = dir.place.name + "/" + path
	}
	return path, dir != nil && dir.ID == wire.RootIno
}

// Renaming is for a rename by the kernel itself, which moves whatever it has at
// the two places now. Call moved if the rename succeeds.
func (t *Table) Renaming(fromDir, toDir *Node, fromName, toName string, exchange bool) (moved func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	from, to := place{fromDir.ID, fromName}, place{toDir.ID, toName}
	source, target := t.dirs[from], t.dirs[to]
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if source != nil {
			t.put(source, to)
			source.Parent.Store(toDir)
		}
		if target != nil && exchange {
			t.put(target, from)
			target.Parent.Store(fromDir)
		}
	}
}

// DirAt returns the directory that the kernel has at a name, or nil.
func (t *Table) DirAt(dir uint64, name string) *Node {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.dirs[place{dir, name}]
}

// Leave notes that a directory is no longer at its place.
func (t *Table) Leave(n *Node) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.vacate(n)
}

// giveWay has the next look-up of a directory's place find another of its nodes.
func (t *Table) giveWay(n, to *Node, underAnyParent bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.dirs[n.place] == n && (underAnyParent || to.place.dir == n.place.dir) {
		t.put(to, n.place)
	}
}

func (t *Table) put(n *Node, at place) {
	if t.dirs[at] != n {
		t.vacate(n)
		n.place, t.dirs[at] = at, n
	}
}

func (t *Table) vacate(n *Node) {
	if t.dirs[n.place] == n {
		delete(t.dirs, n.place)
	}
}

// LockedApart reports whether a directory's node must stay shut because another of its nodes is locked. The kernel
// keeps the locks of directories itself, for each node. The next look-up then finds the locked node, which the kernel moves.
func (t *Table) LockedApart(n *Node, isLocked func() bool) bool {
	sisters := t.Sisters(n)
	i := slices.IndexFunc(sisters, (*Node).isOpen)
	if i < 0 || n.Streams.Load() > 0 || !isLocked() {
		return false
	}
	t.giveWay(n, sisters[i], true)
	return true
}

func (n *Node) isOpen() bool { return n.Streams.Load() > 0 && !n.Dead.Load() }

// PreferOpen has the next look-up of a name find a node of its directory that is open elsewhere, if that is wanted.
func (t *Table) PreferOpen(dir *Node, name string, a *wire.Attr, wanted func() bool) {
	if !isDir(a) {
		return
	}
	at := place{dir.ID, name}
	t.mu.Lock()
	open := slices.DeleteFunc(t.all(a.Ino), func(n *Node) bool { return !n.isOpen() })
	elsewhere := len(open) > 0 && !slices.Contains(open, t.dirs[at])
	t.mu.Unlock()
	if !elsewhere || !wanted() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := open[len(open)-1]; t.Get(n.ID) == n { // or it has been forgotten meanwhile
		t.put(n, at)
	}
}
