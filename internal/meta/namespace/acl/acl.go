// Package acl implements POSIX access control lists as Linux does.
//
// A List is always valid and sorted, and is never changed in place.
package acl

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// The extended attributes through which ACLs are read and set.
const (
	AccessXattr  = "system.posix_acl_access"
	DefaultXattr = "system.posix_acl_default"
)

// MaxEntries is a little more than ext4 allows.
const MaxEntries = 512

// NoID is the id of an entry that names nobody.
const NoID = math.MaxUint32

// Tag says to whom an entry applies. The numbers are Linux's.
type Tag uint16

// The tags, in the order that they appear in a list.
const (
	Owner Tag = 1 << iota
	User
	OwningGroup
	Group
	Mask
	Other
)

// Named reports whether entries with the tag have an id.
func (t Tag) Named() bool { return t == User || t == Group }

// Entry gives permissions: 4 to read, 2 to write, 1 to execute or search.
type Entry struct {
	Tag  Tag
	Perm uint16
	ID   uint32
}

// List is an ACL. Nil is no ACL.
type List []Entry

const (
	xattrVersion = 2
	headerSize   = 4
	entrySize    = 8
)

// Parse reads an attribute in Linux's format. One with no entries gives nil.
func Parse(xattr []byte) (List, error) {
	switch {
	case len(xattr) == 0:
		return nil, nil
	case len(xattr)%entrySize != headerSize:
		return nil, wire.Errorf(wire.Invalid, "an ACL cannot have %d bytes", len(xattr))
	case binary.LittleEndian.Uint32(xattr) != xattrVersion:
		return nil, wire.Errorf(wire.NotSupported, "unknown version of ACL")
	case len(xattr)/entrySize > MaxEntries:
		return nil, wire.Errorf(wire.NoSpace, "an ACL may have at most %d entries", MaxEntries)
	case len(xattr) == headerSize:
		return nil, nil
	}
	var list List
	for b := range slices.Chunk(xattr[headerSize:], entrySize) {
		entry := Entry{Tag(binary.LittleEndian.Uint16(b)), binary.LittleEndian.Uint16(b[2:]), NoID}
		if entry.Tag.Named() {
			entry.ID = binary.LittleEndian.Uint32(b[4:])
		}
		list = append(list, entry)
	}
	slices.SortFunc(list, Compare)
	if !list.valid() {
		return nil, wire.Errorf(wire.Invalid, "the ACL has a missing, repeated or unknown entry")
	}
	return list, nil
}

// OfMode returns the list that says what nine permission bits do.
func OfMode(mode uint32) List {
	return List{{Tag: Owner, ID: NoID}, {Tag: OwningGroup, ID: NoID}, {Tag: Other, ID: NoID}}.WithMode(mode)
}

// Compare orders entries as they appear in a list.
func Compare(a, b Entry) int { return cmp.Or(cmp.Compare(a.Tag, b.Tag), cmp.Compare(a.ID, b.ID)) }

func (l List) valid() bool {
	var seen Tag
	for i, e := range l {
		known := e.Tag != 0 && e.Tag <= Other && e.Tag&(e.Tag-1) == 0
		if !known || e.Perm > 7 || e.Tag.Named() == (e.ID == NoID) || i > 0 && Compare(l[i-1], e) >= 0 {
			return false
		}
		seen |= e.Tag
	}
	required := Owner | OwningGroup | Other
	if seen&(User|Group) != 0 {
		required |= Mask
	}
	return seen&required == required
}

// Xattr returns the list in Linux's format.
func (l List) Xattr() []byte {
	b := binary.LittleEndian.AppendUint32(make([]byte, 0, headerSize+entrySize*len(l)), xattrVersion)
	for _, e := range l {
		b = binary.LittleEndian.AppendUint16(b, uint16(e.Tag))
		b = binary.LittleEndian.AppendUint16(b, e.Perm)
		b = binary.LittleEndian.AppendUint32(b, e.ID)
	}
	return b
}

// Append adds the stored form of a list that is not nil.
func (l List) Append(w codec.Writer) codec.Writer {
	w = w.Uint(uint64(len(l)))
	for _, e := range l {
		w = w.Uint(uint64(e.Tag)<<3 | uint64(e.Perm))
		if e.Tag.Named() {
			w = w.Uint32(e.ID)
		}
	}
	return w
}

// Read is the inverse of Append.
func Read(r *codec.Reader) List {
	count := r.Uint()
	if count > MaxEntries {
		r.Fail()
		return nil
	}
	list := make(List, count)
	for i := range list {
		head := r.Uint32()
		list[i] = Entry{Tag(head >> 3), uint16(head & 7), NoID}
		if list[i].Tag.Named() {
			list[i].ID = r.Uint32()
		}
	}
	if !list.valid() {
		r.Fail()
		return nil
	}
	return list
}

// Extended reports whether the list says more than permission bits can.
func (l List) Extended() bool { return len(l) > 3 }

// classes returns the entries that stand for the owner's, the group's and the
// others' permission bits. Sorting puts the mask, or else the owning group, last
// but one.
func (l List) classes() (owner, group, other *Entry) {
	return &l[0], &l[len(l)-2], &l[len(l)-1]
}

// Mode returns the nine permission bits that go with the list.
func (l List) Mode() uint32 {
	owner, group, other := l.classes()
	return uint32(owner.Perm<<6 | group.Perm<<3 | other.Perm)
}

// WithMode returns the list as chmod leaves it.
func (l List) WithMode(mode uint32) List {
	if l == nil {
		return nil
	}
	l = slices.Clone(l)
	owner, group, other := l.classes()
	owner.Perm, group.Perm, other.Perm = uint16(mode>>6&7), uint16(mode>>3&7), uint16(mode&7)
	return l
}

// Permits decides for a user who is not the file's owner.
func (l List) Permits(uid uint32, inGroup func(gid uint32) bool, fileGID, want uint32) bool {
	_, mask, other := l.classes()
	inSomeGroup := false
	for _, e := range l {
		enough := uint32(e.Perm&mask.Perm)&want == want
		switch {
		case e.Tag == User && e.ID == uid:
			return enough
		case e.Tag == OwningGroup && inGroup(fileGID), e.Tag == Group && inGroup(e.ID):
			if enough {
				return true
			}
			inSomeGroup = true
		}
	}
	return !inSomeGroup && uint32(other.Perm)&want == want
}
