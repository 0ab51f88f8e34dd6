package treecopy

import (
	"context"
	"io/fs"
	"maps"
	"slices"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
)

// keepsOut reports whether there is anyone who may not read a file of this type.
func (a attrs) keepsOut(kind fs.FileMode) bool {
	needed := uint16(4)
	if kind.IsDir() {
		needed = 5
	}
	return a.leastOf(^(acl.Owner|acl.Mask))&needed != needed
}

// guard returns only what decides who else may use the file. A group that decides nothing is left out.
func (a attrs) guard(kind fs.FileMode) attrs {
	g := attrs{mode: a.mode, gid: a.gid, exactACLs: true, access: a.access, defaults: a.defaults}
	if !kind.IsDir() {
		g.mode = g.mode.Perm()
	}
	if g.access == nil && g.mode>>3&7 == g.mode&7 {
		g.gid = nil
	}
	return g
}

// fitTo takes rights away in place of a group that a file in d could not be given.
func (a attrs) fitTo(ctx context.Context, d dir) (attrs, error) {
	refused, err := d.refuses(ctx, a)
	if refused&Group != 0 {
		a = a.withoutGroup()
	}
	return a, err
}

// mayLetInMore is false if a file that is to be overwritten has a guard already, or is its owner's alone.
func mayLetInMore(ctx context.Context, old entry, guard attrs) (bool, error) {
	f, err := old.dir.listed(ctx, old.info)
	if err != nil {
		return false, err
	}
	has, err := rightsOf(ctx, f)
	if err != nil {
		return false, err
	}
	same := slices.Equal(has.wholeACL(), guard.wholeACL()) && (guard.gid == nil || *guard.gid == *has.gid)
	return !same && has.mode&0o077 != 0, nil
}

// A Guard is what keeps people out of a file or directory on the grid, for a copy that is made without a Job.
// It can be kept as JSON.
type Guard struct {
	Mode     fs.FileMode `json:"mode"`
	GID      *uint32     `json:"gid,omitempty"`
	Access   acl.List    `json:"access,omitempty"`
	Defaults acl.List    `json:"defaults,omitempty"`
}

// GuardOf returns nil for what anyone may read.
func GuardOf(ctx context.Context, source *client.Entry) (*Guard, error) {
	kind, own := source.Info().Type(), fs.FileMode(0o600)
	a, err := rightsOf(ctx, gridFile{entry: source})
	if err != nil || !a.keepsOut(kind) {
		return nil, err
	}
	if kind.IsDir() {
		own = ownerOnly
	}
	a = a.guard(kind)
	return &Guard{Mode: a.mode | own, GID: a.gid, Access: a.access.WithMode(uint32(a.mode | own)), Defaults: a.defaults}, nil
}

// rightsOf is attrsOf for only the mode, group and ACLs, which take no right to read the file.
func rightsOf(ctx context.Context, f file) (attrs, error) {
	i := f.info()
	a := attrs{mode: i.mode &^ fs.ModeType, gid: &i.gid}
	for name, list := range map[string]*acl.List{acl.AccessXattr: &a.access, acl.DefaultXattr: &a.defaults} {
		value, err := f.xattr(ctx, name)
		if err == nil {
			*list, err = acl.Parse(value)
		}
		if err != nil {
			return attrs{}, err
		}
	}
	return a, nil
}

// Protect returns a file that is to be made in a directory, with the guard. A nil Guard changes nothing.
func (g *Guard) Protect(ctx context.Context, in *client.Dir, n client.NewFile) (client.NewFile, error) {
	if g == nil {
		return n, nil
	}
	a, err := attrs{mode: g.Mode, gid: g.GID, exactACLs: true, access: g.Access}.fitTo(ctx, &gridDir{Dir: in})
	guarded := describeNew(newFile{kind: n.Mode.Type(), attrs: a})
	guarded.Replace, guarded.RemoveXattrs = n.Replace, append(guarded.RemoveXattrs, n.RemoveXattrs...)
	maps.Copy(guarded.Xattrs, n.Xattrs)
	if g.Defaults != nil {
		guarded.Xattrs[acl.DefaultXattr] = g.Defaults.Xattr()
	}
	return guarded, err
}
