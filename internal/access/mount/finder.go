package mount

import (
	"path/filepath"
	"strconv"
	"strings"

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
func (fs *fileSystem) findLeaving(wanted caller.Wanted, dir *node, name string) caller.Inode {
	above, ok := fs.nodes.PathTo(&dir.Node)
	if !ok {
		return nil
	}
	leaving := &leavingName{dir.ID, wanted.Node, name}
	fs.leaving.Store(leaving, nil)
	defer fs.leaving.Delete(leaving)
	return fs.inodes.Find(filepath.Join(above, name), wanted, findWithin)
}

// foundAt is for a look-up, whose caller may have the directory locked.
func (k kernelInode) foundAt(dir *node, name string) kernelInode {
	if known := k.n.name.Load(); dir.ID == wire.RootIno && known != nil && *known == name {
		fs, wanted := k.c.fs, k.wanted()
		k.reach = func() caller.Inode { return fs.findLeaving(wanted, dir, name) }
	}
	return k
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
