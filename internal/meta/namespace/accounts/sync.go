package accounts

import (
	"cmp"
	"slices"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// This file lets accounts follow a directory. A change is to one account and of bounded size,
// however large the directory. See journal/107-following-a-directory.md.

// MaxOriginID is the longest id that a directory entry may have.
const MaxOriginID = 256

func (e editor) sync(op *wire.AccountChange_Sync) error {
	if err := cmp.Or(CheckName(op.GetName()), CheckName(op.GetOrigin().GetSource())); err != nil {
		return err
	}
	switch {
	case op.Origin.Id == "" || len(op.Origin.Id) > MaxOriginID:
		return wire.Errorf(wire.Invalid, "a directory entry's id must have 1 to %d bytes", MaxOriginID)
	case max(len(op.Join), len(op.Leave)) > MaxGroups+1:
		return wire.Errorf(wire.OverLimit, "a user may belong to %d groups", MaxGroups)
	case op.Remove && op.Number == 0:
		return wire.Errorf(wire.Invalid, "say the number of the account to remove")
	case op.Group:
		return e.syncGroup(op)
	}
	return e.syncUser(op)
}

func (e editor) syncUser(op *wire.AccountChange_Sync) (err error) {
	user := &wire.User{Name: op.Name}
	if op.Number == 0 {
		user.Added = e.now
		user.Uid, err = e.arrive(userNameTable, userTable, op)
	} else {
		err = e.loadFollower(userTable, op, user)
	}
	if err != nil {
		return err
	}
	if op.Remove {
		return e.removeUser(user.Name)
	}
	if user.Name != op.Name {
		// Credentials are made out to the name, which another may take.
		holder := auth.Identity{Role: auth.RoleUser, Name: user.Name}.Holder()
		if err := cmp.Or(e.rename(userNameTable, user.Name, user.Locals, op), e.revoke(holder, "")); err != nil {
			return err
		}
	}
	user.Name, user.Origin = op.Name, op.Origin
	if err := e.syncGroupsOf(user, op); err != nil {
		return err
	}
	return e.putUser(user)
}

func (e editor) syncGroupsOf(user *wire.User, op *wire.AccountChange_Sync) error {
	if op.Primary != "" || op.Number == 0 {
		group, err := groupNamed(e.tx, op.Primary)
		if err != nil {
			return err
		}
		user.Gid = group.Gid
		user.Groups = slices.DeleteFunc(user.Groups, func(gid uint32) bool { return gid == group.Gid })
	}
	for _, name := range op.Leave {
		if err := e.setMember(user, name, true); err != nil {
			return err
		}
	}
	for _, name := range op.Join {
		if err := e.setMember(user, name, false); err != nil {
			return err
		}
	}
	return nil
}

func (e editor) syncGroup(op *wire.AccountChange_Sync) (err error) {
	group := &wire.Group{Name: op.Name}
	if op.Number == 0 {
		group.Added = e.now
		group.Gid, err = e.arrive(groupNameTable, groupTable, op)
	} else {
		err = e.loadFollower(groupTable, op, group)
	}
	if err != nil {
		return err
	}
	if op.Remove {
		if left, err := e.members(group.Gid, 1); len(left) > 0 {
			return cmp.Or(err, wire.Errorf(wire.Invalid, "user %s has joined %s meanwhile", left[0].Name, group.Name))
		}
		e.deleteGroup(group)
		return nil
	}
	if group.Name != op.Name {
		if err := e.rename(groupNameTable, group.Name, group.Locals, op); err != nil {
			return err
		}
	}
	group.Name, group.Origin = op.Name, op.Origin
	return put(e.tx, numberKey(groupTable, group.Gid), group)
}

// loadFollower reads the account that op is about, and checks that op may change it.
func (e editor) loadFollower(table byte, op *wire.AccountChange_Sync, into interface {
	record
	GetOrigin() *wire.Origin
}) error {
	found, err := get(e.tx, numberKey(table, op.Number), into)
	origin := into.GetOrigin()
	switch {
	case err != nil:
		return err
	case !found:
		return wire.Errorf(wire.Invalid, "%s has been removed meanwhile", op.Name)
	case origin.EqualVT(op.Origin), op.Adopt && !op.Remove && (origin == nil || origin.Source == op.Origin.Source):
		return nil
	}
	return wire.Errorf(wire.Invalid, "%s does not follow that entry of %s", op.Name, op.Origin.Source)
}

func departedKey(table byte, origin *wire.Origin) []byte {
	return nameKey(departedTable, string(table)+origin.Source+"\x00"+origin.Id)
}

// depart remembers an account's number, if its entry can be told from a newcomer's. Then
// someone who drops out of the directory by mistake has their files again when they return.
func (e editor) depart(table byte, number uint32, origin *wire.Origin) {
	if origin.GetPermanent() {
		putNumber(e.tx, departedKey(table, origin), number)
	}
}

// arrive numbers an account: as before if its entry has returned, and otherwise anew.
func (e editor) arrive(names, table byte, op *wire.AccountChange_Sync) (uint32, error) {
	key := departedKey(table, op.Origin)
	former, found, err := getNumber(e.tx, key)
	if err != nil {
		return 0, err
	}
	if found {
		e.tx.Delete(key)
	}
	if _, taken := e.tx.Get(numberKey(table, former)); taken {
		former = 0 // an administrator has handed the files to another
	}
	return e.claim(names, table, op.Name, former)
}

// rename changes an account's name in the index of names and in the centres' maps.
func (e editor) rename(names byte, old string, locals []*wire.LocalID, op *wire.AccountChange_Sync) error {
	if _, taken := e.tx.Get(nameKey(names, op.Name)); taken {
		return wire.Errorf(wire.Exists, "the name %s is taken", op.Name)
	}
	e.tx.Delete(nameKey(names, old))
	putNumber(e.tx, nameKey(names, op.Name), op.Number)
	for _, local := range locals {
		key, mapping := mappingKey(local.Centre, op.Group, local.Id), new(wire.Mapping)
		if _, err := get(e.tx, key, mapping); err != nil {
			return err
		}
		mapping.Name = op.Name
		if err := put(e.tx, key, mapping); err != nil {
			return err
		}
	}
	return nil
}
