// Package accounts keeps the grid's users, groups, centres and revocations, and
// decides whom a credential may act for.
//
// A client's word about groups is believed only from an administrator. A number
// that has belonged to a user or group is never chosen by the grid for another.
//
// Keys, each after the byte 'a'. Records are a version byte and a wire message.
//
//	u uid                      a user
//	U name                     the user's uid
//	g gid                      a group
//	G name                     the group's gid
//	x gid                      empty; a group that was removed had this number, which is below those that the grid chooses
//	M gid uid                  empty; the user is in the group, or has it as their primary one
//	c name                     a centre
//	m centre 0 isGroup local   one of a centre's mappings
//	v centre                   the version of a centre's map
//	d table source 0 id        the number that a departed directory entry had
//	h role/name                a holder's certificates
//	r                          when a restore or a forced promotion last revoked all users and centres
//	R role/name                what r was when the holder's certificates were last changed
//	k id                       an access key
//	K role/name 0 id           an access key, by its owner; its era, unless that is the first
//	e                          the present era of access keys
//	n                          the next number to choose
package accounts

import (
	"encoding/binary"
	"slices"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Nobody is the user and group of whoever has no account.
const Nobody = 65534

// Limits.
const (
	MaxGroups       = 1024 // that one user belongs to
	maxClaimed      = 65536
	maxName         = 64
	maxCertificates = 4096 // of one holder
	pageSize        = 1000
	// MaxLookUp is how many names and numbers one query may ask about.
	MaxLookUp = pageSize
	// MaxRemovedMembers bounds the transaction that removes a group.
	MaxRemovedMembers = 1000
)

// Principal is whom a request has been shown to act for.
type Principal struct {
	UID, GID uint32
	Groups   []uint32
	// GroupsLeftOut says that the principal may have groups that are not listed.
	GroupsLeftOut bool
	// Anonymous is anyone at any centre who has no account. They may write nothing, since
	// whatever one of them made would belong to them all.
	Anonymous bool
}

// Root reports whether the principal overrides permissions.
func (p Principal) Root() bool { return p.UID == 0 }

// InGroup reports whether the principal belongs to a group.
func (p Principal) InGroup(gid uint32) bool { return p.GID == gid || slices.Contains(p.Groups, gid) }

// Admit refuses a credential that is revoked, or whose user or centre is unknown.
func Admit(r kv.Reader, peer auth.Identity) error {
	_, err := Resolve(r, peer, nil)
	return err
}

// Resolve admits a credential, and decides how much of claim it may claim. No
// claim at all is root for an administrator, and nobody for a centre.
func Resolve(r kv.Reader, peer auth.Identity, claim *wire.Caller) (Principal, error) {
	nobody := Principal{UID: Nobody, GID: Nobody, Anonymous: true}
	if err := checkRevoked(r, peer); err != nil {
		return nobody, err
	}
	switch peer.Role {
	case auth.RoleAdmin:
		if len(claim.GetGroups()) > maxClaimed {
			return nobody, wire.Errorf(wire.Invalid, "a caller may have at most %d groups", maxClaimed)
		}
		return Principal{UID: claim.GetUid(), GID: claim.GetGid(), Groups: claim.GetGroups(), GroupsLeftOut: claim.GetGroupsLeftOut()}, nil
	case auth.RoleUser:
		user, err := userNamed(r, peer.Name)
		if err != nil {
			return nobody, asUnauthorized(err)
		}
		return principalOf(user, claim), nil
	case auth.RoleCentre:
		centre, err := centreNamed(r, peer.Name)
		switch {
		case err != nil:
			return nobody, asUnauthorized(err)
		case claim == nil, claim.Uid == Nobody, claim.Uid == 0 && !centre.AllowRoot:
			return nobody, nil
		case claim.Uid == 0:
			return Principal{GID: claim.Gid}, nil
		}
		var user wire.User
		if _, err := get(r, numberKey(userTable, claim.Uid), &user); err != nil {
			return nobody, err
		}
		switch i := localIndex(user.Locals, centre.Name); {
		case i < 0:
			return nobody, wire.Errorf(wire.Unauthorized, "user %d is not one of centre %s's", claim.Uid, centre.Name)
		case claim.DoubtedLocal != 0 && claim.DoubtedLocal != user.Locals[i].Id:
			return nobody, wire.Errorf(wire.Unauthorized, "centre %s's number %d is no longer user %d", centre.Name, claim.DoubtedLocal, claim.Uid)
		}
		return principalOf(&user, claim), nil
	case auth.RoleMeta, auth.RoleStore, auth.RoleWitness, auth.RoleGuest, auth.RoleGateway, auth.RoleRelay:
		return nobody, nil
	}
	return nobody, wire.Errorf(wire.Unauthorized, "unknown role %q", peer.Role)
}

// principalOf lets a user choose which of their own groups comes first, as
// newgrp does.
func principalOf(user *wire.User, claim *wire.Caller) Principal {
	if claim == nil || !slices.Contains(user.Groups, claim.Gid) {
		return Principal{UID: user.Uid, GID: user.Gid, Groups: user.Groups}
	}
	return Principal{UID: user.Uid, GID: claim.Gid, Groups: append(user.Groups, user.Gid)}
}

func asUnauthorized(err error) error {
	if failure := wire.FailureOf(err); wire.Kind(failure.Kind) == wire.Invalid {
		return wire.Errorf(wire.Unauthorized, "%s", failure.Detail)
	}
	return err
}

const (
	userTable         = 'u'
	userNameTable     = 'U'
	groupTable        = 'g'
	groupNameTable    = 'G'
	memberTable       = 'M'
	removedGroupTable = 'x'
	centreTable       = 'c'
	mappingTable      = 'm'
	versionTable      = 'v'
	departedTable     = 'd'
	holderTable       = 'h'
	counterTable      = 'n'
)

func nameKey(table byte, name string) []byte {
	return append(append(make([]byte, 0, 2+len(name)), 'a', table), name...)
}

func numberKey(table byte, id uint32) []byte {
	return binary.BigEndian.AppendUint32([]byte{'a', table}, id)
}

func memberKey(gid, uid uint32) []byte {
	return binary.BigEndian.AppendUint32(numberKey(memberTable, gid), uid)
}

func mappingPrefix(centre string) []byte { return append(nameKey(mappingTable, centre), 0) }

func mappingKey(centre string, group bool, local uint32) []byte {
	kind := byte(0)
	if group {
		kind = 1
	}
	return binary.BigEndian.AppendUint32(append(mappingPrefix(centre), kind), local)
}

// record is a wire message that is also stored.
type record interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func decode(value []byte, into record) error {
	r := codec.NewReader(value)
	if into.UnmarshalVT(r.Rest()) != nil {
		r.Fail()
	}
	return r.Close("account")
}

func get(r kv.Reader, key []byte, into record) (found bool, err error) {
	value, ok := r.Get(key)
	if !ok {
		return false, nil
	}
	return true, decode(value, into)
}

func put(tx kv.Txn, key []byte, rec record) error {
	b, err := rec.MarshalVT()
	if err != nil {
		return err
	}
	tx.Put(key, append(codec.NewWriter(1+len(b)), b...))
	return nil
}

func getNumber(r kv.Reader, key []byte) (id uint32, found bool, err error) {
	value, ok := r.Get(key)
	if !ok {
		return 0, false, nil
	}
	fields := codec.NewReader(value)
	id = fields.Uint32()
	return id, true, fields.Close("account number")
}

func putNumber(tx kv.Txn, key []byte, id uint32) { tx.Put(key, codec.NewWriter(6).Uint32(id)) }

func userNamed(r kv.Reader, name string) (*wire.User, error) {
	user := new(wire.User)
	return user, named(r, userNameTable, userTable, "user", name, user)
}

// LoadUser returns the user who has a name, or nil.
func LoadUser(r kv.Reader, name string) (*wire.User, error) {
	if _, found := r.Get(nameKey(userNameTable, name)); !found {
		return nil, nil
	}
	return userNamed(r, name)
}

func groupNamed(r kv.Reader, name string) (*wire.Group, error) {
	group := new(wire.Group)
	return group, named(r, groupNameTable, groupTable, "group", name, group)
}

func named(r kv.Reader, names, table byte, what, name string, into record) error {
	id, found, err := getNumber(r, nameKey(names, name))
	if found && err == nil {
		found, err = get(r, numberKey(table, id), into)
	}
	if !found {
		return wire.Errorf(wire.Invalid, "the grid has no %s named %.64q", what, name)
	}
	return err
}

func centreNamed(r kv.Reader, name string) (*wire.Centre, error) {
	centre := new(wire.Centre)
	found, err := get(r, nameKey(centreTable, name), centre)
	if !found {
		return nil, wire.Errorf(wire.Invalid, "the grid has no centre named %.64q", name)
	}
	return centre, err
}

func localIndex(locals []*wire.LocalID, centre string) int {
	return slices.IndexFunc(locals, func(l *wire.LocalID) bool { return l.Centre == centre })
}

// Owns reports whether a key is one of this package's.
func Owns(key []byte) bool { return len(key) > 0 && key[0] == 'a' }
