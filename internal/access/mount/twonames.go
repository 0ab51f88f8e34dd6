package mount

import (
	"errors"
	"path"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A namer puts package nodes' questions to the caller's system call and to the servers, and starts calls again.
type namer struct {
	sightings nodes.Sightings
	retries   nodes.Retries[caller.Call]

	slowRenames nodes.Retries[slowRename]
}

// found returns the node for what a look-up has found, with one more reference.
func (m *namer) found(c *call, now nodes.Sighting, a *wire.Attr, stale bool) *node {
	var avoided uint64
	if first, ok := m.sightings.Earlier(c.from.Pid, now, a.Ino); ok && mayBeRenaming(c, first, now) && (stale || !m.hasBothNames(c, first, a)) {
		avoided = first.Node
	}
	// A chdir finds a directory's locked node, since an open of "." cannot look for another.
	// Other look-ups are left alone, as the kernel could not move that node for a rename's.
	c.fs.nodes.PreferOpen(now.Dir, now.Name, a, func() bool {
		return c.systemCall().Number == unix.SYS_CHDIR && c.fs.inodes.IsLocked(c.fs.stIno(a.Ino))
	})
	n := c.fs.nodes.Found(now.Dir, now.Name, a, stale, avoided)
	m.sightings.Add(c.from.Pid, now, n, a)
	return whole(n)
}

// mayBeRenaming reports whether the caller may be in a rename between two names.
func mayBeRenaming(c *call, from, to nodes.Sighting) bool {
	in := c.systemCall()
	mayEndIn := func(address uint64, name string) bool {
		c.stepAside() // the memory may have to be paged in
		whole, ok := c.thread().PathAt(address)
		return !ok || path.Base(whole) == name
	}
	return in.MayRename() && mayEndIn(in.Args[1], from.Name) && mayEndIn(in.Args[3], to.Name)
}

// hasBothNames reports whether a file that has just been found is known to have had an earlier sighting's name at that moment too.
func (m *namer) hasBothNames(c *call, first nodes.Sighting, a *wire.Attr) bool {
	if a.Mode&unix.S_IFMT == unix.S_IFDIR || a.Nlink < 2 {
		return false
	}
	if a.Ctime == first.Ctime {
		return true
	}
	again, stale, err := c.lookup(whole(first.Dir), first.Name)
	return err == nil && !stale && again.Ino == a.Ino && again.Ctime == a.Ctime
}

// checkOpen starts an open again if it must find another node: the usual one in place
// of one that was meant for a rename, or that by which a moved directory is locked.
func (m *namer) checkOpen(c *call, n *node) error {
	isLocked := func() bool { return c.fs.inodes.IsLocked(c.fs.stIno(n.Ino)) }
	if c.fs.nodes.IsSecond(&n.Node) || n.IsDir() && c.fs.nodes.LockedApart(&n.Node, isLocked) {
		return m.findUsualNode(c)
	}
	return nil
}

// refuseStandIn starts a call again if its node is shown as another kind of file.
func (m *namer) refuseStandIn(c *call, n *node) error {
	if n.StandsInAs() == 0 {
		return nil
	}
	return m.findUsualNode(c)
}

// findUsualNode starts a call again, now that it has shown itself to be no rename.
func (m *namer) findUsualNode(c *call) error {
	m.sightings.Forget(c.from.Pid)
	return m.lookError(c, errPathChanged)
}

// Once a directory has been removed or renamed over, the kernel shows the node that it had found there as empty,
// for good, and asks nothing. So that must be the directory that was removed, the "doomed" one.
// See journal/bugs/X522-a-live-directory-shown-empty.md.

func (m *namer) doomedAt(c *call, dir *node, name string) *node {
	return whole(m.sightings.Doomed(c.fs.nodes, c.from.Pid, &dir.Node, name))
}

// takeName sends a change that takes a name from a doomed directory, which may be nil. If another machine has removed
// that directory, the kernel will be right to take it for dead, and so the change may act on whatever has the name now.
func (m *namer) takeName(c *call, doomed, dir *node, name string, send func(*wire.Expect) error) (err error) {
	defer func() {
		m.retries.End(c.from.Pid) // so that the thread's next call is not taken for a second try
		switch {
		case doomed != nil && errors.Is(err, wire.Changed):
			c.fs.nodes.Leave(&doomed.Node) // or the next try might expect it too
			err = m.changeError(c, errPathChanged)
		case doomed != nil && err == nil:
			doomed.Dead.Store(true)
		default:
			err = inDir(err)
		}
	}()
	if doomed == nil {
		return send(nil)
	}
	if err = send(&wire.Expect{Dir: dir.ref(), Name: []byte(name), Ino: doomed.Ino}); !errors.Is(err, wire.Changed) {
		return err
	}
	if reply, gone := c.getAttr(doomed, false); errors.Is(gone, wire.Gone) || gone == nil && !reply.Stale && reply.Attr.Nlink == 0 {
		return send(nil)
	}
	return err
}
