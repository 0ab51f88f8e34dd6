package mount

import (
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// finderTree is the live tree as a finder sees it. A finder is a child of the mount's, which opens a node
// for the mount where a caller's files cannot be seen. It must wait for nothing, and open nothing else.
type finderTree struct{ *live }

func (t finderTree) lookup(c *call, name string) (stat, error) {
	found := t.fs.cache.ForFinder(c.nodeID, name)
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
	c.inKernel(n).VoidReplies()
	return t.fs.statOf(n, n.Attr.Load())
}

func (finderTree) open(*call, uint32) (file, kernelcache.Terms, error) {
	return idleFile{}, kernelcache.Found.Terms(), nil
}

func (finderTree) changes() changes { return finderChanges{} }

type finderChanges struct{ readOnly }

// setAttr takes a finder's touch: see fence.go.
func (finderChanges) setAttr(c *call, _ attrChange) (stat, error) {
	c.fs.fences.touched(c.nodeID)
	return stat{}, errno(unix.EPERM)
}
