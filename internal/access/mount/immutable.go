package mount

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/access/mount/kernelcache"
	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// While a tree is immutable, the name of its top leads to the tree's snapshot. That name is never lent, so to
// the kernel both freezing and thawing are a rename of another tree into its place. See journal/550-immutable-trees.md.

// enterFrozen ends a look-up in the live tree that has found such a top.
func (s *snapshots) enterFrozen(c *call, dir *node, top *wire.Ref, stale bool) (stat, error) {
	step := kernelcache.Step{By: c.caller(), Began: leaseclock.Now()}
	reply, err := c.do(&wire.Request{Caller: step.By, Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: top}}})
	if errors.Is(err, wire.Gone) { // it has just been thawed
		return stat{}, errPathChanged
	} else if err != nil {
		return stat{}, err
	}
	stalePath, err := c.fs.paths.revalidateToRead(c, dir)
	if err != nil {
		return stat{}, err
	}
	step.Found, step.Stale = reply.Attr, stale || reply.Stale || stalePath
	n := s.foundFrozen(step.Found, c.fs.stIno(dir.Ino))
	n.of.stalePath.Store(step.Stale)
	n.stale.Store(step.Stale)
	shown := s.statOf(n, step.Found)
	shown.terms = n.of.loan.Terms(step)
	return shown, nil
}

func (s *snapshots) foundFrozen(top *wire.Attr, parentNumber uint64) *snapshotNode {
	n := s.nodes.remember(top.Ino, top, 0, s.loanOf)
	n.of.immutable.Store(true)
	n.parentNumber.Store(parentNumber)
	return n
}

// mayBeThawed reports whether the node is of a tree that is not known to be immutable still.
func (n *snapshotNode) mayBeThawed(c *call) bool {
	if n.of == nil || !n.of.immutable.Load() {
		return false
	}
	reply, err := c.fs.router.Do(c, &wire.Request{Caller: c.caller(), Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: n.ref()}}})
	return err != nil || reply.Stale || reply.Attr.Thawed
}

// A frozenRoot is the directory of a mount that has nothing but an immutable tree. Its methods allow nil.
type frozenRoot struct {
	attr         *wire.Attr // in the tree's snapshot
	public, bare bool       // as in wire.Freeze
	kernelJudges bool
}

// findFrozenRoot returns nil unless the directory that is to be mounted is in an immutable tree.
// A site that is cut off cannot tell that a tree still is, and mounts the present.
func findFrozenRoot(ctx context.Context, o Options) (*frozenRoot, error) {
	if o.root == nil || o.toRoot != nil {
		return nil, nil
	}
	reply, err := o.Router.Do(ctx, &wire.Request{Caller: mounter(o), Op: &wire.Request_FreezeQuery{FreezeQuery: &wire.FreezeQuery{File: o.root.Ref()}}})
	nearest := slices.IndexFunc(reply.GetFreezes(), func(f *wire.Freeze) bool { return f.File != nil })
	if err != nil || nearest < 0 || reply.Stale { // a token with scopes is refused, and a server of the last release does not understand
		return nil, ctx.Err()
	}
	f := reply.Freezes[nearest]
	if reply, err = o.Router.Do(ctx, &wire.Request{Caller: mounter(o), Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: f.File}}}); err != nil {
		return nil, fmt.Errorf("cannot mount the immutable %s: %w; try again", o.Root, err)
	}
	// A mount that refuses stale answers must see each open, in case the tree has been thawed.
	return &frozenRoot{reply.Attr, f.Public && !o.Router.RefusesStale(), f.Bare, o.DefaultPermissions}, nil
}

func newSnapshots(fs *fileSystem) *snapshots {
	s := &snapshots{fs: fs}
	if root := fs.frozen; root != nil {
		n := s.foundFrozen(root.attr, root.attr.ShownIdentity())
		s.nodes.makeRoot(n)
		s.noteEntered(n)
	}
	fs.router.Reads().Recheck(s.noteLastingUse)
	return s
}

// errNeverAsk has the kernel send no more requests of that kind.
const errNeverAsk = errno(unix.ENOSYS)

// needsNoOpens reports whether every open to read would be allowed, whoever made it.
func (r *frozenRoot) needsNoOpens() bool { return r != nil && r.public }

// doesWithout reports whether the kernel is to open files, or directories, by itself.
func (fs *fileSystem) doesWithout(capability uint64) bool {
	return fs.frozen.needsNoOpens() && fs.kernel.Settings().Flags64()&capability != 0
}

func (r *frozenRoot) isBare() bool { return r != nil && r.bare }

// supportsNo reports whether to say that the whole mount has no attribute of some name, so that ls stops asking
// each file. A kernel that checks permissions would fail the check for that answer about an ACL, and remembers the other.
func (r *frozenRoot) supportsNo(xattr string) bool {
	return r.isBare() && (strings.HasPrefix(xattr, "security.") || strings.HasPrefix(xattr, "system.") && !r.kernelJudges)
}
