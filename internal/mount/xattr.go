package mount

import (
	"strconv"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/twinfs/twinfs/internal/wire"
)

// The attributes that show a file's state. They are not listed, so that copying
// tools leave them alone.
const (
	generationXattr = wire.StateXattrs + "generation"
	sitesXattr      = wire.StateXattrs + "sites"
	staleXattr      = wire.StateXattrs + "stale"
)

// capabilityXattr grants privileges, which a nosuid mount never does. It cannot
// be set, so the kernel's frequent questions about it need no server.
const capabilityXattr = "security.capability"

func (fs *fileSystem) GetXAttr(cancel <-chan struct{}, in *fuse.InHeader, name string, dest []byte) (uint32, fuse.Status) {
	// For a user attribute the answer may be a refusal, which only a server knows.
	if fs.hasNoXattrs(in) && !strings.HasPrefix(name, "user.") || name == capabilityXattr {
		return 0, fuse.ENODATA
	}
	c := fs.begin(cancel, in, untilCtrlC)
	defer c.end()
	get := c.getXattr
	if strings.HasPrefix(name, wire.StateXattrs) {
		get = c.getState
	}
	value, err := get(fs.nodes.get(in.NodeId), name)
	if err != nil {
		return 0, fs.status(err)
	}
	return fit(dest, value)
}

// hasNoXattrs reports whether the look-up that led to a request showed none.
func (fs *fileSystem) hasNoXattrs(in *fuse.InHeader) bool {
	attr := fs.recent.take(in.Pid, fs.inoOf(in.NodeId), &fs.changes)
	return attr != nil && !attr.HasXattrs
}

func fit(dest, value []byte) (uint32, fuse.Status) {
	if len(value) > len(dest) {
		return uint32(len(value)), fuse.ERANGE
	}
	return uint32(copy(dest, value)), fuse.OK
}

func (c *call) getXattr(n *node, name string) ([]byte, error) {
	if err := c.saveModeFor(n, name); err != nil {
		return nil, err
	}
	reply, err := c.ask(n, &wire.Request{Op: &wire.Request_GetXattr{GetXattr: &wire.GetXattr{File: n.ref(), Name: []byte(name)}}})
	if err != nil {
		return nil, err
	}
	return c.fs.ids.XattrToLocal(name, reply.Data), nil
}

// saveModeFor commits a chmod that awaits the close, if name is an ACL: each
// changes the other, so they must keep their order.
func (c *call) saveModeFor(n *node, name string) error {
	if !strings.HasPrefix(name, "system.posix_acl_") {
		return nil
	}
	return c.fs.engine.SaveAttrs(c, n.ino)
}

func (c *call) getState(n *node, name string) ([]byte, error) {
	// By descriptor, the generation is the one that the descriptor reads.
	if generation, open := c.fs.engine.OpenGeneration(n.ino); open && name == generationXattr &&
		c.fs.seeSyscall && c.systemCall().number == unix.SYS_FGETXATTR {
		return strconv.AppendUint(nil, generation, 10), nil
	}
	flagged := c.fs.engine.OpenStale(n.ino) || n.staleOpens.Load() > 0
	if flagged && name == staleXattr { // even if the file has since turned out not to exist
		return []byte("1"), nil
	}
	reply, err := c.getAttr(n, name == sitesXattr)
	if err != nil {
		return nil, beyondReach(err, flagged)
	}
	switch name {
	case generationXattr:
		return strconv.AppendUint(nil, reply.Attr.GetGeneration(), 10), nil
	case sitesXattr:
		var names []string
		for i, site := range c.fs.sites {
			if wire.Sites(reply.Layout.GetSites()).Has(i) {
				names = append(names, site)
			}
		}
		return []byte(strings.Join(names, ",")), nil
	case staleXattr:
		if reply.Stale {
			return []byte("1"), nil
		}
		return []byte("0"), nil
	}
	return nil, wire.NoAttribute
}

func (fs *fileSystem) ListXAttr(cancel <-chan struct{}, in *fuse.InHeader, dest []byte) (uint32, fuse.Status) {
	if fs.hasNoXattrs(in) {
		return 0, fuse.OK
	}
	c := fs.begin(cancel, in, untilCtrlC)
	defer c.end()
	n := fs.nodes.get(in.NodeId)
	reply, err := c.ask(n, &wire.Request{Op: &wire.Request_ListXattr{ListXattr: &wire.ListXattr{File: n.ref()}}})
	if err != nil {
		return 0, fs.status(err)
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
	return fs.setXattr(cancel, in, name, &wire.SetXattr{Remove: true})
}

func (fs *fileSystem) setXattr(cancel <-chan struct{}, in *fuse.InHeader, name string, set *wire.SetXattr) fuse.Status {
	if strings.HasPrefix(name, wire.StateXattrs) {
		return fuse.EPERM
	}
	c := fs.begin(cancel, in, untilKilled)
	defer c.endChange()
	n := fs.nodes.get(in.NodeId)
	if status := c.retraceToChange(n); !status.Ok() {
		return status
	}
	set.File, set.Name = n.ref(), []byte(name)
	// The right to set an attribute follows the mode, which may await the close.
	err := fs.engine.SaveAttrs(c, n.ino)
	if err == nil {
		_, err = c.askWithGroups(&wire.Request{Op: &wire.Request_SetXattr{SetXattr: set}})
	}
	return fs.status(err)
}
