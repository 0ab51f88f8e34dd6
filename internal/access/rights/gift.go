package rights

import (
	"slices"

	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
)

// This file says what a share does to one ACL.

// A standing is what someone has by one ACL.
type standing struct {
	listed    bool
	rights    uint16 // of the entry
	effective uint16 // of those, the ones that the mask lets through
}

func standingIn(l acl.List, who acl.Entry) standing {
	_, listed := draft(l).find(who)
	rights := draft(l).rightsOf(who)
	return standing{listed, rights, rights & draft(l).mask()}
}

// and adds the rights of a share, if it has any.
func (s standing) and(rights uint16) standing {
	return standing{s.listed || rights != 0, s.rights | rights, s.effective | rights}
}

// adjust returns a list in which someone has the rights that are given, and has lost those that are not to be kept.
// What anyone else may do stays as it was, though the mask may change.
func adjust(was acl.List, who acl.Entry, given uint16, kept standing) acl.List {
	has := standingIn(was, who)
	if !has.listed && given == 0 {
		return was
	}
	l, kept := draft(slices.Clone(was)), kept.and(given)
	mask, lost := l.mask(), has.rights&^kept.effective
	l.remove(who)
	mask &^= lost &^ l.masked()
	for i, e := range l {
		if isMasked(e) {
			l[i].Perm &^= given &^ mask // or the wider mask would let them through too
		}
	}
	l.set(maskEntry, mask|given)
	if kept.listed || shutsOut(was, has) {
		l.set(who, has.rights&kept.rights&^(lost&mask)|given)
	} else if !l.namesAnyone() {
		l.strip()
	}
	return acl.List(l)
}

// shutsOut reports whether an entry keeps someone from reading what the mode opens. No share gives such an entry, and its removal would let them in.
func shutsOut(l acl.List, has standing) bool {
	open := draft(l).rightsOf(groupEntry)&draft(l).mask() | uint16(l.Mode()&7)
	return has.listed && l[0].Perm&open&read&^has.rights != 0
}

// firstDefaults returns the default ACL of a directory that has none, before anyone is added. With a default ACL
// the umask no longer counts, so this has only what both the umask and the directory itself allow.
func firstDefaults(access acl.List, umask uint32) acl.List {
	l := draft(slices.Clone(access))
	l.strip()
	return acl.OfMode(acl.List(l).Mode()&^umask | 0o700)
}
