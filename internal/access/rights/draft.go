package rights

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	read    uint16 = 4
	write   uint16 = 2
	execute uint16 = 1
)

var (
	groupEntry = acl.Entry{Tag: acl.OwningGroup, ID: acl.NoID}
	maskEntry  = acl.Entry{Tag: acl.Mask, ID: acl.NoID}
)

// A draft is an ACL that is being changed in place. It is sorted, and may be incomplete. Its methods take an entry for whom it names.
type draft []acl.Entry

func (l draft) find(who acl.Entry) (int, bool) { return slices.BinarySearchFunc(l, who, acl.Compare) }

func (l draft) rightsOf(who acl.Entry) uint16 {
	if i, has := l.find(who); has {
		return l[i].Perm
	}
	return 0
}

func (l *draft) set(who acl.Entry, rights uint16) {
	i, has := l.find(who)
	if !has {
		*l = slices.Insert(*l, i, who)
	}
	(*l)[i].Perm = rights
}

func (l *draft) remove(who acl.Entry) {
	if i, has := l.find(who); has {
		*l = slices.Delete(*l, i, i+1)
	}
}

func (l draft) namesAnyone() bool {
	return slices.ContainsFunc(l, func(e acl.Entry) bool { return e.Tag.Named() })
}

func isMasked(e acl.Entry) bool { return e.Tag.Named() || e.Tag == acl.OwningGroup }

// masked returns all the rights of the entries that a mask limits.
func (l draft) masked() (rights uint16) {
	for _, e := range l {
		if isMasked(e) {
			rights |= e.Perm
		}
	}
	return rights
}

// mask returns the mask or, with none, the one that would change nothing.
func (l draft) mask() uint16 {
	if i, has := l.find(maskEntry); has {
		return l[i].Perm
	}
	return l.masked()
}

// strip leaves only what a mode can say. The owning group gains nothing by the mask's going.
func (l *draft) strip() {
	if i, has := l.find(groupEntry); has {
		(*l)[i].Perm &= l.mask()
	}
	*l = slices.DeleteFunc(*l, func(e acl.Entry) bool { return e.Tag.Named() || e.Tag == acl.Mask })
}

func (l draft) finish() (acl.List, error) {
	if len(l) == 0 {
		return nil, wire.Errorf(wire.Invalid, "the ACL would have no entries")
	}
	return acl.Parse(acl.List(l).Xattr())
}
