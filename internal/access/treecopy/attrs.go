package treecopy

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/twinfs/twinfs/client"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	ownerOnly  fs.FileMode = 0o700
	ownerWrite fs.FileMode = 0o200

	capabilityXattr = "security.capability"
)

// foreignACLs are the attributes that hold ACLs other than POSIX's.
var foreignACLs = []string{"system.nfs4_acl", "system.nfs4_dacl", "system.richacl"}

// travels reports whether an attribute belongs to the file, rather than to the machine's
// security policy, to the file system's own placing of it, to an unfinished copy, or to a link that
// shares it and may be withdrawn.
func travels(xattr string) bool {
	switch xattr {
	case markXattr, "security.selinux", "security.evm", "trusted.lov", "trusted.lma", "trusted.lmv", "trusted.link", "trusted.som":
		return false
	}
	return !strings.HasPrefix(xattr, "lustre.") && !strings.HasPrefix(xattr, wire.LinkXattrs)
}

// attrs are what a file is to be given.
type attrs struct {
	mode         fs.FileMode // without the type
	uid, gid     *uint32     // nil leaves what the file has
	atime, mtime time.Time   // zero leaves what the file has

	exactACLs        bool // if not, it keeps those that it inherits
	access, defaults acl.List
	foreignACL       bool              // the original has an ACL that cannot be carried
	xattrs           map[string][]byte // other than ACLs; nil leaves what the file has
}

func attrsOf(ctx context.Context, f file) (a attrs, err error) {
	i := f.info()
	a = attrs{mode: i.mode &^ fs.ModeType, uid: &i.uid, gid: &i.gid, atime: i.atime, mtime: i.mtime, exactACLs: true}
	if a.xattrs, err = f.xattrs(ctx); err != nil {
		return attrs{}, err
	}
	if a.access, err = acl.Parse(a.xattrs[acl.AccessXattr]); err != nil {
		return attrs{}, err
	}
	if a.defaults, err = acl.Parse(a.xattrs[acl.DefaultXattr]); err != nil {
		return attrs{}, err
	}
	if !a.access.Extended() {
		a.access = nil
	}
	a.foreignACL = slices.ContainsFunc(foreignACLs, func(name string) bool { return a.xattrs[name] != nil })
	maps.DeleteFunc(a.xattrs, func(name string, _ []byte) bool { return !travels(name) || strings.HasPrefix(name, "system.") })
	return a, nil
}

// wholeACL returns the access ACL, or the one that says what the mode does.
func (a attrs) wholeACL() acl.List {
	if a.access != nil {
		return a.access
	}
	return acl.OfMode(uint32(a.mode))
}

// leastOf returns the rights that all the ACL's entries with these tags give.
func (a attrs) leastOf(tags acl.Tag) uint16 {
	least, mask := uint16(7), uint16(a.mode>>3&7)
	for _, e := range a.wholeACL() {
		switch {
		case e.Tag&tags == 0:
		case e.Tag == acl.Other:
			least &= e.Perm
		default:
			least &= e.Perm & mask
		}
	}
	return least
}

// withoutACLs drops the ACLs, so that nobody gains a right by it. The mode's group bits
// were the mask, which may be more than the group had, and whoever an entry held back
// would now count as one of the group or of the others.
func (a attrs) withoutACLs() attrs {
	group, other := a.leastOf(acl.OwningGroup|acl.User), a.leastOf(acl.Other|acl.User|acl.Group)
	a.mode = a.mode&^0o077 | fs.FileMode(group<<3|other)
	a.access, a.defaults, a.foreignACL = nil, nil, false
	return a
}

// withoutGroup prepares for some other group, so that nobody gains a right by it. The new
// group's members may have been anyone, and the old one's become others.
func (a attrs) withoutGroup() attrs {
	list := slices.Clone(a.wholeACL())
	for i, e := range list {
		switch e.Tag {
		case acl.OwningGroup:
			list[i].Perm = a.leastOf(acl.OwningGroup | acl.Group | acl.Other)
		case acl.Other:
			list[i].Perm = a.leastOf(acl.OwningGroup | acl.Other)
		}
	}
	a.mode, a.gid = a.mode&^(fs.ModePerm|fs.ModeSetgid)|fs.FileMode(list.Mode()), nil
	if a.access != nil {
		a.access = list
	}
	return a
}

// attrsFor returns what the copy of a file is to be given.
func (j *Job) attrsFor(ctx context.Context, source file, from, to entry) (attrs, error) {
	a, err := attrsOf(ctx, source)
	if err != nil {
		return attrs{}, err
	}
	if from.private || j.Private {
		a.mode, a.access = a.mode&^0o077, nil
	}
	if kind := source.info().mode.Type(); j.Guarded && a.keepsOut(kind) {
		guard := a.guard(kind)
		guard.mtime = a.mtime
		return guard.fitTo(ctx, to.dir)
	}
	if !j.Archive {
		mode := a.withoutACLs().mode
		if !source.info().mode.IsDir() {
			mode = mode.Perm()
		}
		return attrs{mode: mode &^ to.forbidden, mtime: a.mtime}, nil
	}
	if j.NoPreserve&ACLs != 0 {
		a = a.withoutACLs()
	}
	if j.NoPreserve&Group != 0 {
		a = a.withoutGroup()
	}
	if j.NoPreserve&Owner != 0 {
		a.mode, a.uid = a.mode&^fs.ModeSetuid, nil
	}
	if j.NoPreserve&Xattrs != 0 {
		a.xattrs = nil
	}
	if a.foreignACL {
		return attrs{}, &LossError{Path: to.path, Lost: ACLs, Cause: errors.New("the other side has no counterpart")}
	}
	var lost Properties
	var first string
	switch {
	case from.onGrid() && !to.onGrid():
		a, lost, first = a.translate(j.owners.LocalUID, j.owners.LocalGID)
		first = "the grid's " + first
	case !from.onGrid() && to.onGrid():
		a, lost, first = a.translate(j.owners.GridUID, j.owners.GridGID)
		first = "this machine's " + first
	}
	if lost != 0 {
		advice := "an administrator can name this machine's centre with --centre, or add to its map; --numeric-ids keeps numbers as they are"
		if j.Centre != "" {
			advice = "add it with `twinfs centre map " + j.Centre + "`"
		}
		return attrs{}, &LossError{Path: to.path, Lost: lost, Cause: fmt.Errorf("%s has no counterpart: %s", first, advice)}
	}
	return a, nil
}

// translate gives users and groups the other side's numbers. It says where there are none, and names the first such.
func (a attrs) translate(user, group func(uint32) (uint32, bool)) (_ attrs, lost Properties, first string) {
	find := func(id uint32, tag acl.Tag, part Properties) uint32 {
		in, kind := user, "user"
		if tag == acl.Group {
			in, kind = group, "group"
		}
		other, ok := in(id)
		if !ok {
			lost, first = lost|part, cmp.Or(first, fmt.Sprint(kind, " ", id))
		}
		return other
	}
	list := func(l acl.List) acl.List {
		l = slices.Clone(l)
		for i, e := range l {
			if e.Tag.Named() {
				l[i].ID = find(e.ID, e.Tag, ACLs)
			}
		}
		slices.SortFunc(l, acl.Compare)
		return l
	}
	if a.uid != nil {
		a.uid = new(find(*a.uid, acl.User, Owner))
	}
	if a.gid != nil {
		a.gid = new(find(*a.gid, acl.Group, Group))
	}
	a.access, a.defaults = list(a.access), list(a.defaults)
	return a, lost, first
}

// checkKept refuses a copy, before any work is done for it, that is sure to lose something.
func checkKept(ctx context.Context, to entry, want attrs) error {
	refused, err := to.dir.refuses(ctx, want)
	if err == nil && refused != 0 {
		return &LossError{Path: to.path, Lost: refused}
	}
	return err
}

// A step is one call that changes a file's attributes.
type step struct {
	gives Properties // what is lost if it is refused
	do    func() error
}

// update gives a file the attributes that it lacks.
func update(ctx context.Context, f file, want attrs) error {
	steps, err := stepsTo(ctx, f, want)
	if err != nil {
		return err
	}
	return takeSteps(steps)
}

func takeSteps(steps []step) error {
	for _, s := range steps {
		err := s.do()
		failed, isPath := errors.AsType[*fs.PathError](err)
		// A file system with no room left for attributes in one inode says ENOSPC.
		refusals := []error{fs.ErrPermission, syscall.ENOTSUP, syscall.EINVAL, syscall.ENOSPC, syscall.E2BIG, syscall.ERANGE}
		if isPath && s.gives != 0 && slices.ContainsFunc(refusals, func(e error) bool { return errors.Is(err, e) }) {
			return &LossError{Path: failed.Path, Lost: s.gives, Cause: failed.Err}
		} else if err != nil {
			return err
		}
	}
	return nil
}

// stepsTo returns the calls that would give a file these attributes, in an order that
// at no moment gives others a right which they have neither before nor after.
func stepsTo(ctx context.Context, f file, want attrs) (steps []step, err error) {
	have, err := attrsOf(ctx, f)
	if err != nil {
		return nil, err
	}
	kind := f.info().mode.Type()
	set := func(gives Properties, change client.Attrs) {
		if kind == fs.ModeSymlink {
			change.Mode = nil
		}
		if change != (client.Attrs{}) {
			steps = append(steps, step{gives, func() error { return f.set(ctx, change) }})
		}
	}
	if kind == fs.ModeDir && want.gid == nil { // a group that the destination hands down is the project's
		want.mode |= have.mode & fs.ModeSetgid
	}
	var moves Properties
	if want.uid != nil && *want.uid != *have.uid {
		moves |= Owner
	}
	if want.gid != nil && *want.gid != *have.gid {
		moves |= Group
	}
	if moves != 0 && kind != fs.ModeDir {
		delete(have.xattrs, capabilityXattr) // as chown will
	}
	xattrs := xattrSteps(ctx, f, have, want)

	// Only the owner may use it while it is between owners, and attributes need it to be writable.
	meanwhile := have.mode
	if moves != 0 {
		meanwhile &^= 0o077
	}
	if len(xattrs) > 0 {
		meanwhile |= ownerWrite
	}
	if meanwhile != have.mode {
		set(0, client.Attrs{Mode: &meanwhile})
		have.access = have.access.WithMode(uint32(meanwhile))
	}
	if moves != 0 {
		set(moves, client.Attrs{UID: want.uid, GID: want.gid})
	}
	steps = slices.Concat(steps, xattrs, aclSteps(ctx, f, have, want))

	var last client.Attrs
	if len(steps) > 0 || have.mode != want.mode {
		last.Mode = &want.mode
	}
	if !want.mtime.IsZero() && !want.mtime.Equal(have.mtime) {
		last.AccessTime, last.ModTime = want.atime, want.mtime
	}
	set(0, last)
	return steps, nil
}

func xattrSteps(ctx context.Context, f file, have, want attrs) (steps []step) {
	if want.xattrs == nil {
		return nil
	}
	for name := range have.xattrs {
		if _, kept := want.xattrs[name]; !kept {
			steps = append(steps, step{Xattrs, func() error { return f.removeXattr(ctx, name) }})
		}
	}
	for name, value := range want.xattrs {
		if old, ok := have.xattrs[name]; !ok || !bytes.Equal(old, value) {
			steps = append(steps, step{Xattrs, func() error { return f.setXattr(ctx, name, value) }})
		}
	}
	return steps
}

func aclSteps(ctx context.Context, f file, have, want attrs) (steps []step) {
	add := func(do func() error) { steps = append(steps, step{ACLs, do}) }
	if !want.exactACLs {
		return nil
	}
	switch {
	case slices.Equal(have.defaults, want.defaults):
	case want.defaults == nil:
		add(func() error { return f.removeXattr(ctx, acl.DefaultXattr) })
	default:
		add(func() error { return f.setXattr(ctx, acl.DefaultXattr, want.defaults.Xattr()) })
	}
	// Merely removing an ACL would give the group the mask's rights until the mode is set.
	if !slices.Equal(have.access, want.access) {
		add(func() error { return f.setXattr(ctx, acl.AccessXattr, want.wholeACL().Xattr()) })
	}
	return steps
}
