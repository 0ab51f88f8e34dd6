package mount

import (
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// nodePrefix and a node's id are a name in the mount's root, which only finders can find.
const nodePrefix = ".twinfs-node-"

func findersName(node uint64) string { return nodePrefix + strconv.FormatUint(node, 10) }

// finderTree is the live tree as a finder sees it. A finder is a child of the mount's, which opens a node
// for the mount where a caller's files cannot be seen. It must wait for nothing, and open nothing else.
type finderTree struct{ *live }

// A leavingName is one that the kernel has at hand while the root may be locked, as when it is removing or replacing the name.
type leavingName struct {
	dir, node uint64
	name      string
}

// findLeaving has a finder reach the node by such a name. To look up a new name, the kernel would wait for
// the root's lock. The names that lead to this one it has at hand, and only asks whether they are still right.
func (fs *fileSystem) findLeaving(wanted caller.Wanted, dir *node, name string, killAfter time.Duration) caller.Inode {
	above, ok := fs.nodes.PathTo(&dir.Node)
	if !ok {
		return nil
	}
	leaving := &leavingName{dir.ID, wanted.Node, name}
	fs.leaving.Store(leaving, nil)
	defer fs.leaving.Delete(leaving)
	return fs.inodes.Find(filepath.Join(above, name), wanted, killAfter)
}

// foundAt is for a look-up. The mount cannot tell which directories its caller has locked, and no one way will always do:
//
//  1. A program renames sub/file into the mount's root. The kernel locks both directories, and looks the file up.
//  2. That look-up waits for a finder.
//  3. The finder's own name is new, so it waits for the root's lock.
//
// A name that the kernel has at hand needs no lock. That is the one which is being looked up, unless another machine has just given it.
// If the kernel has no name for the inode, some process is keeping it.
func (k kernelInode) foundAt(dir *node, name string) kernelInode {
	if !k.n.mayVoidReplies() {
		return k
	}
	fs, wanted, lastDir, lastName := k.c.fs, k.wanted(), k.n.nameIn.Load(), k.n.name.Load()
	named := func(dir *node, name string) func() caller.Inode {
		return func() caller.Inode { return fs.findLeaving(wanted, dir, name, findForPagesWithin) }
	}
	k.reach = func() caller.Inode {
		numbered := func() caller.Inode { return fs.inodes.Find(findersName(wanted.Node), wanted, findForPagesWithin) }
		anyones := func() caller.Inode { return fs.inodes.Among(caller.Anyone, wanted) }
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

func (fs *fileSystem) leavingAt(dir uint64, name string) *leavingName {
	for l := range fs.leaving.Range {
		if l := l.(*leavingName); l.dir == dir && l.name == name {
			return l
		}
	}
	return nil
}

func (t finderTree) lookup(c *call, name string) (stat, error) {
	var found *nodes.Node
	number, byNumber := strings.CutPrefix(name, nodePrefix)
	if l := t.fs.leavingAt(c.nodeID, name); l != nil {
		found = t.fs.nodes.Retain(l.node)
	} else if byNumber && c.nodeID == wire.RootIno {
		id, _ := strconv.ParseUint(number, 10, 64)
		found = t.fs.nodes.Retain(id)
	} else if dir := t.fs.nodes.DirAt(c.nodeID, name); dir != nil {
		found = t.fs.nodes.Retain(dir.ID)
	}
	if found == nil {
		return stat{}, errno(unix.ENOENT)
	}
	return t.ignored(c, whole(found)), nil
}

// stat is asked for if the kernel checks permissions.
func (t finderTree) stat(c *call, kernelAsks bool) (stat, error) {
	if c.nodeID == wire.RootIno {
		return t.live.stat(c, kernelAsks)
	}
	return t.ignored(c, c.node()), nil
}

// ignored gives attributes that the kernel ignores. To take another size, the kernel would wait for the pages.
func (t finderTree) ignored(c *call, n *node) stat {
	c.inKernel(n).voidReplies()
	return t.fs.statOf(n, n.Attr.Load())
}

func (finderTree) open(*call, uint32) (file, caching, error) {
	return idleFile{}, caching{keepPages: true, noFlush: true}, nil
}

func (finderTree) changes() changes { return finderChanges{} }

type finderChanges struct{ readOnly }

// setAttr takes a finder's touch: see fence.go.
func (finderChanges) setAttr(c *call, _ attrChange) (stat, error) {
	c.fs.fences.touched(c.nodeID)
	return stat{}, errno(unix.EPERM)
}
