package mount

import (
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file lets the kernel cache names and attributes, for a short time that ends within the
// cache lease. A recall waits that time out. Asking the kernel to drop a name instead would
// need the directory's lock, which the recalling change may hold.

// lendName returns the cached answer to a look-up, and for how long the kernel may reuse it.
// The kernel does so for any user and any call, so the answer must be the same for all.
func (c *call) lendName(dir *node, name string) (*wire.Reply, time.Duration) {
	parent, term := c.lendAttr(dir)
	if a := parent.GetAttr(); term == 0 || !openToAll(a) || a.Mode&unix.S_ISVTX != 0 && a.Mode&0o022 != 0 && c.fs.protected != (Protected{}) {
		return nil, 0
	}
	lookup := &wire.Lookup{Dir: dir.ref(), Names: [][]byte{[]byte(name)}}
	reply, term := c.fs.router.Lend(&wire.Request{Caller: c.callerWithoutGroups(), Op: &wire.Request_Lookup{Lookup: lookup}})
	if a := reply.GetAttr(); a.GetMode()&unix.S_IFMT != unix.S_IFREG && !openToAll(a) {
		return nil, 0
	}
	return reply, term
}

func (c *call) lendAttr(n *node) (*wire.Reply, time.Duration) {
	if !c.fs.kernelCaches || n.trails.of(c.thread()) != nil {
		return nil, 0
	}
	return c.fs.router.Lend(&wire.Request{Caller: c.callerWithoutGroups(), Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: n.ref()}}})
}

// openToAll reports whether everybody may search a directory.
func openToAll(a *wire.Attr) bool {
	return a.GetMode()&(unix.S_IFMT|0o111) == unix.S_IFDIR|0o111 && !a.HasXattrs
}
