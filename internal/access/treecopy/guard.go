package treecopy

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// keepsOut reports whether there is anyone who may not read a file of this type.
func (a attrs) keepsOut(kind fs.FileMode) bool {
	needed := uint16(4)
	if kind.IsDir() {
		needed = 5
	}
	return a.leastOf(^(acl.Owner|acl.Mask))&needed != needed
}

// ClosedOff reports whether anyone is kept out of a directory that is above a file, and above none of some other paths.
func ClosedOff(ctx context.Context, from *client.Dir, file string, others ...string) (bool, error) {
	for dir := path.Dir(file); dir != "/"; dir = path.Dir(dir) {
		if slices.ContainsFunc(others, func(p string) bool { return strings.HasPrefix(p+"/", dir+"/") }) {
			break
		}
		found, err := from.Lookup(ctx, dir)
		if err != nil {
			return false, err
		}
		if guard, err := GuardOf(ctx, found); err != nil || guard != nil {
			return true, err
		}
	}
	return false, nil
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

// mustDisplace reports whether a guarded copy needs its own rights, as those of the file that it overwrites would let more people read.
// It fails if that file is another user's, who would lose it.
func (a attrs) mustDisplace(ctx context.Context, old file, grid *client.Client) (bool, error) {
	has, err := rightsOf(ctx, old)
	if err != nil {
		return false, err
	}
	sameReaders := slices.EqualFunc(has.wholeACL(), a.wholeACL(), func(x, y acl.Entry) bool { return acl.Compare(x, y) == 0 && x.Perm&4 <= y.Perm&4 })
	if has.mode&0o044 == 0 || sameReaders && (a.gid == nil || *a.gid == *has.gid) {
		return false, nil
	}
	if uid, _ := grid.IDs(); int(old.info().uid) != uid {
		return false, wire.Errorf(wire.AccessDenied, "%s is another user's, and open to more people than the source; upload the contents if you mean to share them", old.info().name)
	}
	return true, nil
}

// Replacing says how a copy with the guard is to take a name.
func (g *Guard) Replacing(ctx context.Context, grid *client.Client, in *client.Dir, name string) (client.Replace, error) {
	old, err := in.Lookup(ctx, name)
	if g.Mode&0o077 == 0 || errors.Is(err, fs.ErrNotExist) {
		return client.Unlink, nil
	} else if err != nil {
		return client.Never, err
	}
	if must, err := (attrs{mode: g.Mode, gid: g.GID, access: g.Access}).mustDisplace(ctx, gridFile{in, old}, grid); !must {
		return client.Overwrite, err
	}
	return client.Unlink, nil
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
