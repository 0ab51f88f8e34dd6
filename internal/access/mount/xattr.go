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

// capabilityXattr grants privileges, which a nosuid mount never does. It cannot
// be set, so the kernel's frequent questions about it need no server.
const capabilityXattr = "security.capability"

func (fs *fileSystem) GetXAttr(cancel <-chan struct{}, in *fuse.InHeader, name string, dest []byte) (uint32, fuse.Status) {
	if name == capabilityXattr {
		c := fs.begin(cancel, in, untilCtrlC)
		defer c.end()
		if len(dest) == 0 && c.wantsWarning(fs.nodes.get(in.NodeId)) {
			return falseLength, fuse.OK
		}
		return 0, fuse.ENODATA
	}
	if name == agent.SocketXattr {
		return fit(dest, []byte(fs.agent))
	}
	c := fs.begin(cancel, in, untilCtrlC)
	defer c.end()
	c.beginGetXattr(name, len(dest))
	if name == staleXattr {
		c.noteAsksForFlag()
	}
	get := c.getXattr
	if strings.HasPrefix(name, wire.StateXattrs) {
		get = c.getState
	}
	n := fs.nodes.get(in.NodeId)
	value, err := get(n, name)
	if name != staleXattr { // which tells of a stale path itself
		if status := c.revalidateToShow(n); !status.Ok() {
			return 0, status
		}
	}
	if err != nil {
		return 0, fs.status(err)
	}
	return fit(dest, value)
}

func fit(dest, value []byte) (uint32, fuse.Status) {
	if len(value) > len(dest) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(copy(dest, value)), fuse.OK
}

func (c *call) getXattr(n *node, name string) ([]byte, error) {
	reply, err := c.ask(n, &wire.Request{Op: &wire.Request_GetXattr{GetXattr: &wire.GetXattr{File: n.ref(), Name: []byte(name)}}})
	if err != nil {
		return nil, err
	}
	return c.fs.ids.XattrToLocal(name, reply.Data)
}

func (c *call) getState(n *node, name string) ([]byte, error) {
	// By descriptor, the answers are about what the descriptor reads.
	in := c.systemCall()
	if generation, open := c.fs.engine.OpenGeneration(n.ino); open && name == generationXattr && in.number == unix.SYS_FGETXATTR {
		return strconv.AppendUint(nil, generation, 10), nil
	}
	flagged := n.flagged() && !(in.getsXattrOfPath() && n.attr.Load().Mode&unix.S_IFMT == unix.S_IFDIR)
	untold := name == staleXattr && c.takeUntoldFlag(in, n.attr.Load())
	// It is flagged even if the file has since turned out not to exist.
	if name == staleXattr && (flagged || untold || c.cameByStalePath(in, n)) {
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
			c.fs.untold.take(c.thread()) // it is told now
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

func (fs *fileSystem) ListXAttr(cancel <-chan struct{}, in *fuse.InHeader, dest []byte) (uint32, fuse.Status) {
	c := fs.begin(cancel, in, untilCtrlC)
	defer c.end()
	n := fs.nodes.get(in.NodeId)
	size, status := c.listXattr(n, dest)
	return size, cmp.Or(c.revalidateToShow(n), status)
}

func (c *call) listXattr(n *node, dest []byte) (uint32, fuse.Status) {
	reply, err := c.ask(n, &wire.Request{Op: &wire.Request_ListXattr{ListXattr: &wire.ListXattr{File: n.ref()}}})
	if err != nil {
		return 0, c.fs.status(err)
	}
	var list []byte
	for _, name := range reply.Names {
		list = append(append(list, name...), 0)
	}
	return fit(dest, list)
}

func (fs *fileSystem) SetXAttr(cancel <-chan struct{}, in *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	if name == capabilityXattr {
		return fuse.ENOTSUP
	}
	// The kernel's buffer is reused, and an abandoned request may outlive this call.
	value, err := fs.ids.XattrToGrid(name, append([]byte(nil), value...))
	if err != nil {
		return fs.status(err)
	}
	return fs.setXattr(cancel, &in.InHeader, name, &wire.SetXattr{
		Value:       value,
		MustCreate:  in.Flags&unix.XATTR_CREATE != 0,
		MustReplace: in.Flags&unix.XATTR_REPLACE != 0,
	})
}

func (fs *fileSystem) RemoveXAttr(cancel <-chan struct{}, in *fuse.InHeader, name string) fuse.Status {
	if name == capabilityXattr {
		c := fs.begin(cancel, in, untilKilled)
		defer c.end()
		n := fs.nodes.get(in.NodeId)
		c.expectTruncation(n)
		n.lostCapabilities.Store(true)
		return fuse.ENOTSUP // which the kernel's own removal takes for success
	}
	return fs.setXattr(cancel, in, name, &wire.SetXattr{Remove: true})
}

func (fs *fileSystem) setXattr(cancel <-chan struct{}, in *fuse.InHeader, name string, set *wire.SetXattr) fuse.Status {
	if strings.HasPrefix(name, wire.StateXattrs) {
		return fuse.EPERM
	}
	c := fs.begin(cancel, in, untilKilled)
	defer c.end()
	n := fs.nodes.get(in.NodeId)
	if status := c.revalidateToChange(n); !status.Ok() {
		return status
	}
	set.File, set.Name = n.ref(), []byte(name)
	if mode, ok := modeSetBy(set, fs.engine.Unseen(n.ino)); ok && c.deferAttrs(n, &wire.AttrChange{Mode: &mode}) != nil {
		return fuse.OK
	}
	if err := c.savePagesBeforeChange(n); err != nil {
		return fs.status(err)
	}
	caller := c.caller()
	set.ByName = c.changesByName(n)
	return fs.status(fs.engine.ChangeAttrs(c, caller, set.File, new(wire.AttrChange), func() error {
		_, err := fs.router.Do(c, &wire.Request{Caller: caller, Op: &wire.Request_SetXattr{SetXattr: set}})
		n.noteIfNameless(err)
		return err
	}))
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
