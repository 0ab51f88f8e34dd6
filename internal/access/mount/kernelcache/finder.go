package kernelcache

import (
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// nodePrefix and a node's id are a name in the mount's root, which only finders can find.
const nodePrefix = ".twinfs-node-"

// FindersName returns that name.
func FindersName(node uint64) string { return nodePrefix + strconv.FormatUint(node, 10) }

// A leavingName is one that the kernel has at hand while the root may be locked, as when it is removing or replacing the name.
type leavingName struct {
	dir, node uint64
	name      string
}

// findLeaving has a finder reach the node by such a name. To look up a new name, the kernel would wait for
// the root's lock. The names that lead to this one it has at hand, and only asks whether they are still right.
func (m *Mount) findLeaving(wanted caller.Wanted, dir *nodes.Node, name string, killAfter time.Duration) caller.Inode {
	above, ok := m.nodes.PathTo(dir)
	if !ok {
		return nil
	}
	leaving := &leavingName{dir.ID, wanted.Node, name}
	m.leaving.Store(leaving, nil)
	defer m.leaving.Delete(leaving)
	return m.inodes.Find(filepath.Join(above, name), wanted, killAfter)
}

// foundAt is for a look-up. The mount cannot tell which directories its caller has locked, and no one way will always do:
//
//  1. A program renames sub/file into the mount's root. The kernel locks both directories, and looks the file up.
//  2. That look-up waits for a finder.
//  3. The finder's own name is new, so it waits for the root's lock.
//
// A name that the kernel has at hand needs no lock. That is the one which is being looked up, unless another machine has just given it.
// If the kernel has no name for the inode, some process is keeping it.
func (k Inode) foundAt(dir *nodes.Node, name string) Inode {
	if !k.n.mayVoidReplies() {
		return k
	}
	m, wanted, lastDir, lastName := k.c.mount, k.wanted(), k.n.NameIn.Load(), k.n.Name.Load()
	named := func(dir *nodes.Node, name string) func() caller.Inode {
		return func() caller.Inode { return m.findLeaving(wanted, dir, name, findForPagesWithin) }
	}
	k.reach = func() caller.Inode {
		numbered := func() caller.Inode { return m.inodes.Find(FindersName(wanted.Node), wanted, findForPagesWithin) }
		anyones := func() caller.Inode { return m.inodes.Among(caller.Anyone, wanted) }
		switch {
		case lastDir != nil && lastName != nil && (lastDir != dir || *lastName != name):
			return firstFound(numbered, named(dir, name), named(lastDir, *lastName), anyones)
		case dir.ID == wire.RootIno:
			return firstFound(named(dir, name), numbered, anyones)
		}
		return firstFound(numbered, named(dir, name), anyones)
	}
	return k
}

// nextWayAfter is far longer than a finder needs, unless it is waiting for a lock.
const nextWayAfter = 250 * time.Millisecond

// firstFound returns the inode from whichever way has it first, or nil. Each way begins once the one before has failed or is slow.
func firstFound(ways ...func() caller.Inode) (inode caller.Inode) {
	results, running := make(chan caller.Inode, len(ways)), 0
	for inode == nil && running+len(ways) > 0 {
		var slow <-chan time.Time
		if len(ways) > 0 {
			way := ways[0]
			go func() { results <- way() }()
			ways, running, slow = ways[1:], running+1, time.After(nextWayAfter)
		}
		select {
		case inode = <-results:
			running--
		case <-slow:
		}
	}
	go func() {
		for range running {
			if late := <-results; late != nil {
				late.Close() // it would keep the mount busy
			}
		}
	}()
	return inode
}

func (m *Mount) leavingAt(dir uint64, name string) *leavingName {
	for l := range m.leaving.Range {
		if l := l.(*leavingName); l.dir == dir && l.name == name {
			return l
		}
	}
	return nil
}

// ForFinder returns the node that a name stands for to a finder, with one more reference counted, or nil.
func (m *Mount) ForFinder(dir uint64, name string) *nodes.Node {
	number, byNumber := strings.CutPrefix(name, nodePrefix)
	if l := m.leavingAt(dir, name); l != nil {
		return m.nodes.Retain(l.node)
	} else if byNumber && dir == wire.RootIno {
		id, _ := strconv.ParseUint(number, 10, 64)
		return m.nodes.Retain(id)
	} else if dir := m.nodes.DirAt(dir, name); dir != nil {
		return m.nodes.Retain(dir.ID)
	}
	return nil
}
