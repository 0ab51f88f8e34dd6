package mount

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/client/agent"
	"github.com/twinfs/twinfs/internal/client/files"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The attributes that show a file's state. They are not listed, so that copying
// tools leave them alone. For an earlier version they are answered in past.go.
const (
	generationXattr = wire.StateXattrs + "generation"
	sitesXattr      = wire.StateXattrs + "sites"
	staleXattr      = wire.StateXattrs + "stale"
)

// usualName translates the second name of an attribute that shows a file's state.
func usualName(name string) string {
	if rest, ok := strings.CutPrefix(name, wire.OpenStateXattrs); ok {
		switch usual := wire.StateXattrs + rest; usual {
		case generationXattr, sitesXattr, staleXattr:
			return usual
		}
	}
	return name
}

func showsState(name string) bool {
	return strings.HasPrefix(name, wire.StateXattrs) && name != wire.WriteBehindXattr
}

// capabilityXattr grants privileges, which a nosuid mount never does. It cannot
// be set, so the kernel's frequent questions about it need no server.
const capabilityXattr = "security.capability"

// falseCapabilities is given only for its length, which is no real one's.
var falseCapabilities = make([]byte, 32)

func (l *live) getXattr(c *call, name string, room int) (value []byte, err error) {
	n := c.node()
	switch {
	case name == capabilityXattr && room == 0 && c.inKernel(n).WantsWarning():
		return falseCapabilities, nil
	case name == capabilityXattr:
		return nil, errno(unix.ENODATA)
	case l.fs.agent.Has(name):
		return agentXattr(c, name)
	}
	c.fs.untold.beginGetXattr(c, name, room)
	if name == staleXattr { // which tells of a stale path itself
		c.fs.doubts.noteAsksForFlag(c)
		return getState(c, n, name)
	}
	if showsState(name) {
		value, err = getState(c, n, name)
	} else {
		value, err = getStoredXattr(c, n, name)
		c.inKernel(n).BeforeXattr(name)
	}
	return value, cmp.Or(c.fs.paths.revalidateToShow(c, n), err)
}

// agentXattr answers for an attribute that leads commands to the mount.
func agentXattr(c *call, name string) ([]byte, error) {
	return c.fs.agent.Xattr(c, agent.Process{PID: c.from.Pid, UID: c.from.Uid, GID: c.from.Gid}, c.nodeID == fuse.FUSE_ROOT_ID, name)
}

func getStoredXattr(c *call, n *node, name string) ([]byte, error) {
	defer c.fs.untold.hold(c)()
	c.persistIfMaking(n)
	reply, err := c.ask(n, &wire.Request{Op: &wire.Request_GetXattr{GetXattr: &wire.GetXattr{File: n.ref(), Name: []byte(name)}}})
	if err != nil {
		return nil, err
	}
	return c.fs.ids.XattrToLocal(name, reply.Data)
}

func getState(c *call, n *node, name string) ([]byte, error) {
	// By descriptor, the answers are about what the descriptor reads.
	in := c.systemCall()
	if generation, open := c.fs.engine.OpenGeneration(n.Ino); open && name == generationXattr && in.Number == unix.SYS_FGETXATTR {
		return strconv.AppendUint(nil, generation, 10), nil
	}
	flagged := n.flagged() && !(in.GetsXattrOfPath() && n.Attr.Load().Mode&unix.S_IFMT == unix.S_IFDIR)
	untold := name == staleXattr && c.fs.untold.takeUntoldFlag(c, in, n.Attr.Load())
	// It is flagged even if the file has since turned out not to exist.
	if name == staleXattr && (flagged || untold || !in.GetsXattrOfPath() && n.hadStaleStat() || c.fs.paths.cameByStalePath(c, in, n)) {
		return []byte("1"), nil
	}
	reply, err := c.getAttr(n, name == sitesXattr)
	if err != nil {
		return nil, files.BeyondReach(err, flagged)
	}
	switch name {
	case generationXattr:
		return strconv.AppendUint(nil, reply.Attr.GetGeneration(), 10), nil
	case sitesXattr:
		return c.fs.siteList(wire.Sites(reply.Layout.GetSites())), nil
	case staleXattr:
		if reply.Stale {
			c.fs.untold.take(c.from.Pid) // it is told now
			return []byte("1"), nil
		}
		return []byte("0"), nil
	}
	return nil, wire.NoAttribute
}

func (fs *fileSystem) siteList(sites wire.Sites) []byte {
	var names []string
	for i, site := range fs.sites {
		if sites.Has(i) {
			names = append(names, site)
		}
	}
	return []byte(strings.Join(names, ","))
}

func (l *live) listXattr(c *call) ([][]byte, error) {
	names, err := listStoredXattrs(c, c.node())
	return names, cmp.Or(c.fs.paths.revalidateToShow(c, c.node()), err)
}

func listStoredXattrs(c *call, n *node) ([][]byte, error) {
	reply, err := c.ask(n, &wire.Request{Op: &wire.Request_ListXattr{ListXattr: &wire.ListXattr{File: n.ref()}}})
	return reply.GetNames(), err
}

func (l liveChanges) setXattr(c *call, name string, set *wire.SetXattr) (err error) {
	fs, n := l.fs, c.node()
	switch {
	case name == capabilityXattr:
		if set.Remove {
			c.inKernel(n).ExpectTruncation()
		}
		return errno(unix.ENOTSUP) // which the kernel's own removal takes for success
	case showsState(name):
		return errno(unix.EPERM)
	case !set.Remove:
		if set.Value, err = fs.ids.XattrToGrid(name, set.Value); err != nil {
			return err
		}
	}
	if err := fs.paths.revalidateToChange(c, n); err != nil {
		return err
	}
	set.File, set.Name = n.ref(), []byte(name)
	if mode, ok := modeSetBy(set, fs.engine.Unseen(n.Ino)); ok && l.deferAttrs(c, n, &wire.AttrChange{Mode: &mode}) != nil {
		return nil
	}
	if err := l.savePagesBeforeChange(c, n); err != nil {
		return err
	}
	caller := c.caller()
	if fs.removesNothing(caller, set) {
		return nil
	}
	return fs.names.changeByName(c, n, func(file *wire.Ref, byName bool, last *wire.LastName) error {
		set.File, set.ByName, set.LastName = file, byName, last
		return fs.engine.ChangeAttrs(c, caller, set.File, new(wire.AttrChange), func() error {
			_, err := fs.router.Do(c, &wire.Request{Caller: caller, Watching: n.watchParent(), Op: &wire.Request_SetXattr{SetXattr: set}})
			return err
		})
	})
}

// removesNothing reports whether a directory's owner is removing a default ACL that it is known not to have, as cp -a does.
func (fs *fileSystem) removesNothing(caller *wire.Caller, set *wire.SetXattr) bool {
	if !set.Remove || string(set.Name) != acl.DefaultXattr || fs.router.Writable() != nil {
		return false
	}
	known, _ := fs.router.Leases().Watched(&wire.Request{Caller: caller, Op: &wire.Request_GetAttr{GetAttr: &wire.GetAttr{File: set.File}}})
	return known.GetAttr().GetMode()&unix.S_IFMT == unix.S_IFDIR && !known.Attr.HasXattrs
}

// modeSetBy returns a file's new mode, if that is all that would change. It is how cp sets a mode.
func modeSetBy(set *wire.SetXattr, file *wire.Attr) (mode uint32, ok bool) {
	if string(set.Name) != acl.AccessXattr || set.Remove || file == nil || file.HasXattrs {
		return 0, false
	}
	list, err := acl.Parse(set.Value)
	if err != nil || list == nil || list.Extended() {
		return 0, false
	}
	return file.Mode&0o7000 | list.Mode(), true
}
