package mount

import (
	"slices"
	"strings"

	"github.com/twinfs/twinfs/internal/access/mount/caller"
	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/access/mount/nodes"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file is the live tree's side of Options.KernelCache. Package kernelcache says when a directory may be
// lent. Here is the evidence for that, and what the rules need that count on seeing each step of a path.

// chains reports whether a call about a node has to do with the chain of terms. The mount's own children must wait for nothing.
func (c *call) chains(n *node) bool {
	return c.fs.cache.Chains() && n.IsDir() && c.fs.inodes.RoleOf(c.from.Pid) == caller.Program
}

// passGate comes before the answer to a directory's stat, after which the kernel may follow the names that it has there.
func (c *call) passGate(dir *node) error {
	k := c.inKernel(dir)
	if c.mayClimb() && c.strays(dir, dir.parent(), 1) {
		k.Strayed()
	}
	// New rights need a look-up. The kernel keeps its ACL until then, and may ignore the one stat that would bring it the mode.
	return k.Gate(func(name string, lent *wire.Attr) bool {
		a, stale, err := c.lookup(dir, name)
		return err == nil && !stale && a.Ino == lent.Ino && a.FrozenAs == 0 && haveSameRights(a, lent) && !a.HasXattrs && !lent.HasXattrs
	})
}

func haveSameRights(a, b *wire.Attr) bool {
	return a.Mode == b.Mode && a.Uid == b.Uid && a.Gid == b.Gid
}

// mayClimb reports whether the call may follow "..".
func (c *call) mayClimb() bool {
	if c.systemCall().HasNoPath() {
		return false
	}
	texts, known := c.pathTexts()
	climbs := func(text string) bool { return strings.Contains(text, "..") }
	return !known || slices.ContainsFunc(texts, climbs) || slices.ContainsFunc(c.fs.names.sightings.Links(c.from.Pid, texts), climbs)
}

// lendName returns the terms of a look-up that has found a directory.
func (c *call) lendName(dir *node, name string, n *node) kernelcache.Terms {
	name = strings.Clone(name) // the kernel's buffer is reused
	return c.inKernel(n).LendName(&dir.kernel, name, func(lost func()) kernelcache.Evidence {
		reads := []*wire.Request{lookUpIn(c.callerFor(dir), dir.ref(), name)}
		if !c.fs.cache.JudgesAlike() {
			reads = append(reads, lookUpIn(c.callerFor(dir), dir.ref(), "."))
		}
		return c.prove(dir, n, lost, reads, func(found []*wire.Attr) bool { return len(found) == 1 || kernelcache.OpenToAll(found[1]) })
	})
}

// lendAttrs returns the answer to a directory's stat, with a term if it can have one. The evidence includes its place, from which ".." leads up.
func (c *call) lendAttrs(n *node, s stat) stat {
	k := c.inKernel(n)
	k.Shown(s.Attr)
	exact, terms := k.LendAttrs(func(lost func()) kernelcache.Evidence {
		reads := []*wire.Request{{Caller: c.callerWithoutGroups(), Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: n.ref()}}}}
		parent, name := c.fs.nodes.PlaceOf(&n.Node)
		if dir := whole(parent); dir != nil {
			reads = append(reads, lookUpIn(c.callerFor(dir), dir.ref(), name))
		} else if n.ID != wire.RootIno || !c.fs.cache.JudgesAlike() { // then each full path shows the servers who is asking
			return kernelcache.Evidence{}
		}
		return c.prove(n, n, lost, reads, func(found []*wire.Attr) bool {
			return found[len(found)-1].Ino == n.Ino && haveSameRights(found[0], s.Attr)
		})
	})
	if exact != nil {
		s = c.fs.statOf(n, exact)
		s.terms = terms
	}
	return s
}

// prove pins some reads, the first of which must find the node. A doubt about a stale path is handed on by each step, so none may be skipped then.
func (c *call) prove(dir, n *node, lost func(), reads []*wire.Request, suffice func(found []*wire.Attr) bool) kernelcache.Evidence {
	fs := c.fs
	if fs.untold.some.Load() || fs.paths.following.inDoubt(c) || dir.stalePaths.inDoubt(c) || n.stalePaths.inDoubt(c) || n.Dead.Load() {
		return kernelcache.Evidence{}
	}
	if slices.ContainsFunc(fs.nodes.Sisters(&n.Node), func(other *nodes.Node) bool { return other.Streams.Load() > 0 }) { // a chdir may need that one
		return kernelcache.Evidence{}
	}
	pin := fs.router.Pin(n.Ino, lost, reads...)
	if pin == nil {
		return kernelcache.Evidence{}
	}
	var found []*wire.Attr
	for _, reply := range pin.Replies {
		found = append(found, reply.Attr)
	}
	if slices.Contains(found, nil) || found[0].Ino != n.Ino || found[0].FrozenAs != 0 || !suffice(found) {
		pin.Release()
		return kernelcache.Evidence{}
	}
	return kernelcache.Evidence{Attr: found[0], Until: pin.End, Release: pin.Release}
}
