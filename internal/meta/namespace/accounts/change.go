package accounts

import (
	"math"
	"regexp"
	"slices"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// firstNumber is above the numbers that machines give their own users, which an
// administrator's mount passes through unchanged.
const firstNumber = 1_000_000

// lastChosen is the highest number that may be chosen ahead of the counter. The counter jumps
// past it, so that no number is given out twice, and must be left with some to give.
const lastChosen = 4_000_000_000

// numberSkip is more users and groups than a history that was given up can have added.
const numberSkip = 1_000_000

var validName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.@-]*$`)

// CheckName refuses what no user, group or centre may be called.
func CheckName(name string) error {
	if len(name) > maxName || !validName.MatchString(name) {
		return wire.Errorf(wire.Invalid, "%.64q is not 1 to %d letters, digits and _.@-", name, maxName)
	}
	return nil
}

// Reserved reports whether a number has a meaning of its own.
func Reserved(id uint32) bool { return id == 0 || id == Nobody || id == math.MaxUint32 }

type editor struct {
	tx   kv.Txn
	peer auth.Identity
	now  int64
}

// Change makes an administrator's change. After an error, tx must be discarded.
func Change(tx kv.Txn, peer auth.Identity, now int64, change *wire.AccountChange) error {
	if peer.Role != auth.RoleAdmin {
		return wire.Errorf(wire.Unauthorized, "only an administrator may change accounts")
	}
	e := editor{tx, peer, now}
	switch op := change.GetOp().(type) {
	case *wire.AccountChange_AddUser_:
		return e.addUser(op.AddUser)
	case *wire.AccountChange_RemoveUser:
		return e.removeUser(op.RemoveUser)
	case *wire.AccountChange_AddGroup_:
		return e.addGroup(op.AddGroup.GetName(), op.AddGroup.GetGid())
	case *wire.AccountChange_RemoveGroup:
		return e.removeGroup(op.RemoveGroup)
	case *wire.AccountChange_Membership_:
		return e.setMembership(op.Membership)
	case *wire.AccountChange_AddCentre:
		return e.putCentre(op.AddCentre, true)
	case *wire.AccountChange_SetCentre:
		return e.putCentre(op.SetCentre, false)
	case *wire.AccountChange_RemoveCentre:
		return e.removeCentre(op.RemoveCentre)
	case *wire.AccountChange_Map_:
		return e.setMapping(op.Map)
	case *wire.AccountChange_Sync_:
		return e.sync(op.Sync)
	case *wire.AccountChange_Issue_:
		return e.issue(op.Issue)
	case *wire.AccountChange_Revoke_:
		return e.revoke(op.Revoke.GetHolder(), op.Revoke.GetSerial())
	}
	return wire.Errorf(wire.Invalid, "unknown change of accounts")
}

// Added returns the user or group that a change added, as it is now.
func Added(r kv.Reader, change *wire.AccountChange) *wire.AccountReply {
	reply := new(wire.AccountReply)
	if user, err := userNamed(r, change.GetAddUser().GetName()); err == nil {
		reply.Users = []*wire.User{user}
	}
	if group, err := groupNamed(r, change.GetAddGroup().GetName()); err == nil {
		reply.Groups = []*wire.Group{group}
	}
	return reply
}

// SkipNumbers jumps past the users and groups that a history which was given up may
// have numbered. Their files may yet be salvaged, and must not become a stranger's. It
// jumps by the given count more than usual.
func SkipNumbers(tx kv.Txn, more uint32) {
	next, _, err := getNumber(tx, nameKey(counterTable, ""))
	next = max(next, firstNumber)
	if err == nil && next < math.MaxUint32-2*numberSkip-more {
		putNumber(tx, nameKey(counterTable, ""), next+numberSkip+more)
	}
}

// claim gives a name a number: the wanted one, or if that is zero, a new one.
func (e editor) claim(names, table byte, name string, wanted uint32) (uint32, error) {
	if err := CheckName(name); err != nil {
		return 0, err
	}
	if _, taken := e.tx.Get(nameKey(names, name)); taken {
		return 0, wire.Errorf(wire.Exists, "the name %s is taken", name)
	}
	next, _, err := getNumber(e.tx, nameKey(counterTable, ""))
	if err != nil {
		return 0, err
	}
	id := wanted
	if id == 0 {
		id = max(next, firstNumber)
	}
	if Reserved(id) {
		return 0, wire.Errorf(wire.Invalid, "the number %d is reserved; choose another", id)
	}
	if id > max(next, lastChosen) {
		return 0, wire.Errorf(wire.Invalid, "the number %d would leave too few for later accounts; choose one up to %d", id, uint32(lastChosen))
	}
	if _, taken := e.tx.Get(numberKey(table, id)); taken {
		return 0, wire.Errorf(wire.Exists, "the number %d is taken", id)
	}
	putNumber(e.tx, nameKey(counterTable, ""), max(next, id+1))
	putNumber(e.tx, nameKey(names, name), id)
	return id, nil
}

func (e editor) addUser(op *wire.AccountChange_AddUser) error {
	next, _, _ := getNumber(e.tx, nameKey(counterTable, "")) // claim reports any damage
	uid, err := e.claim(userNameTable, userTable, op.GetName(), op.GetUid())
	if err != nil {
		return err
	}
	groupName := op.Group
	if groupName == "" {
		// Joining a group that merely has the same name would give its files away.
		if _, taken := e.tx.Get(nameKey(groupNameTable, op.Name)); taken {
			return wire.Errorf(wire.Exists, "there is a group named %s already; say which group is the user's", op.Name)
		}
		groupName = op.Name
		// Nor may the group have a number that another has had, here or in a history that was given up.
		gid := uid
		_, taken := e.tx.Get(numberKey(groupTable, gid))
		if _, removed := e.tx.Get(numberKey(removedGroupTable, gid)); taken || removed || gid >= firstNumber && gid < next || isOthersGroup(e.tx, uid) {
			gid = 0
		}
		if err := e.addGroup(groupName, gid); err != nil {
			return err
		}
	}
	group, err := groupNamed(e.tx, groupName)
	if err != nil {
		return err
	}
	return e.putUser(&wire.User{Name: op.Name, Uid: uid, Gid: group.Gid, Added: e.now})
}

// isOthersGroup reports whether other users' files surely have a user's number as their group.
// That is the only trace of a group that release 0.2.0 removed, or that is a machine's own.
func isOthersGroup(r kv.Reader, uid uint32) bool {
	user, userErr := quota.Load(r.Get, quota.Subject{Kind: wire.Quota_USER, ID: uint64(uid)})
	group, groupErr := quota.Load(r.Get, quota.Subject{Kind: wire.Quota_GROUP, ID: uint64(uid)})
	return userErr != nil || groupErr != nil || group.Files-group.DeletedFiles > user.Files-user.DeletedFiles
}

// putUser stores a user, and keeps the index of members.
func (e editor) putUser(user *wire.User) error {
	var old wire.User
	if _, err := get(e.tx, numberKey(userTable, user.Uid), &old); err != nil {
		return err
	}
	before, after := groupsOf(&old), groupsOf(user)
	for _, gid := range before {
		if !slices.Contains(after, gid) {
			e.tx.Delete(memberKey(gid, user.Uid))
		}
	}
	for _, gid := range after {
		if !slices.Contains(before, gid) {
			e.tx.Put(memberKey(gid, user.Uid), nil)
		}
	}
	return put(e.tx, numberKey(userTable, user.Uid), user)
}

func groupsOf(user *wire.User) []uint32 {
	if user.Gid == 0 {
		return nil // there is no such user yet
	}
	return append(slices.Clip(user.Groups), user.Gid)
}

// members returns at most limit of a group's users.
func (e editor) members(gid uint32, limit int) (users []*wire.User, err error) {
	prefix := numberKey(memberTable, gid)
	e.tx.Scan(prefix, kv.PrefixEnd(prefix), func(key, _ []byte) bool {
		user := new(wire.User)
		_, err = get(e.tx, append(nameKey(userTable, ""), key[len(prefix):]...), user)
		users = append(users, user)
		return err == nil && len(users) < limit
	})
	return users, err
}

func (e editor) removeUser(name string) error {
	user, err := userNamed(e.tx, name)
	if err != nil {
		return err
	}
	for _, local := range user.Locals {
		e.unmap(local, false)
	}
	for _, gid := range groupsOf(user) {
		e.tx.Delete(memberKey(gid, user.Uid))
	}
	e.depart(userTable, user.Uid, user.Origin)
	e.tx.Delete(nameKey(userNameTable, name))
	e.tx.Delete(numberKey(userTable, user.Uid))
	// Otherwise an old credential would work for the next user of this name.
	return e.revoke(auth.Identity{Role: auth.RoleUser, Name: name}.Holder(), "")
}

func (e editor) addGroup(name string, wanted uint32) error {
	gid, err := e.claim(groupNameTable, groupTable, name, wanted)
	if err != nil {
		return err
	}
	return put(e.tx, numberKey(groupTable, gid), &wire.Group{Name: name, Gid: gid, Added: e.now})
}

func (e editor) removeGroup(name string) error {
	group, err := groupNamed(e.tx, name)
	if err != nil {
		return err
	}
	users, err := e.members(group.Gid, MaxRemovedMembers+1)
	if err != nil {
		return err
	}
	if len(users) > MaxRemovedMembers {
		return wire.Errorf(wire.TooLarge, "%s has over %d members; take them out first", name, MaxRemovedMembers)
	}
	for _, user := range users {
		if user.Gid == group.Gid {
			return wire.Errorf(wire.Invalid, "%s is the primary group of user %s; remove the user first", name, user.Name)
		}
		if i := slices.Index(user.Groups, group.Gid); i >= 0 {
			user.Groups = slices.Delete(user.Groups, i, i+1)
			if err := e.putUser(user); err != nil {
				return err
			}
		}
	}
	e.deleteGroup(group)
	return nil
}

func (e editor) deleteGroup(group *wire.Group) {
	for _, local := range group.Locals {
		e.unmap(local, true)
	}
	e.depart(groupTable, group.Gid, group.Origin)
	e.tx.Delete(nameKey(groupNameTable, group.Name))
	e.tx.Delete(numberKey(groupTable, group.Gid))
	if group.Gid < firstNumber { // the counter remembers the others
		e.tx.Put(numberKey(removedGroupTable, group.Gid), nil)
	}
}

func (e editor) setMembership(op *wire.AccountChange_Membership) error {
	user, err := userNamed(e.tx, op.GetUser())
	if err != nil {
		return err
	}
	if err := e.setMember(user, op.Group, op.Remove); err != nil {
		return err
	}
	return e.putUser(user)
}

// setMember puts a user in a group, or takes them out. The caller stores the user.
func (e editor) setMember(user *wire.User, groupName string, remove bool) error {
	group, err := groupNamed(e.tx, groupName)
	if err != nil {
		return err
	}
	i, member := slices.BinarySearch(user.Groups, group.Gid)
	switch {
	case user.Gid == group.Gid && remove:
		return wire.Errorf(wire.Invalid, "%s is the primary group of user %s", group.Name, user.Name)
	case user.Gid == group.Gid, member != remove:
	case remove:
		user.Groups = slices.Delete(user.Groups, i, i+1)
	case len(user.Groups) >= MaxGroups:
		return wire.Errorf(wire.OverLimit, "a user may belong to %d groups", MaxGroups)
	default:
		user.Groups = slices.Insert(user.Groups, i, group.Gid)
	}
	return nil
}

func (e editor) putCentre(centre *wire.Centre, add bool) error {
	if err := CheckName(centre.GetName()); err != nil {
		return err
	}
	_, err := centreNamed(e.tx, centre.Name)
	if add && err == nil {
		return wire.Errorf(wire.Exists, "the name %s is taken", centre.Name)
	}
	if !add && err != nil {
		return err
	}
	return put(e.tx, nameKey(centreTable, centre.Name), &wire.Centre{Name: centre.Name, AllowRoot: centre.AllowRoot})
}

func (e editor) removeCentre(name string) error {
	if _, err := centreNamed(e.tx, name); err != nil {
		return err
	}
	mappings, _, err := list[wire.Mapping](e.tx, mappingPrefix(name), nil, math.MaxInt)
	if err != nil {
		return err
	}
	for _, m := range mappings {
		if err := e.setMapping(&wire.AccountChange_Map{Centre: name, Name: m.Name, Group: m.Group, Remove: true}); err != nil {
			return err
		}
	}
	e.tx.Delete(nameKey(centreTable, name))
	return e.revoke(auth.Identity{Role: auth.RoleCentre, Name: name}.Holder(), "")
}

func (e editor) setMapping(op *wire.AccountChange_Map) error {
	if _, err := centreNamed(e.tx, op.GetCentre()); err != nil {
		return err
	}
	if op.Group {
		group, err := groupNamed(e.tx, op.Name)
		if err != nil {
			return err
		}
		if group.Locals, err = e.remap(group.Locals, group.Gid, op); err != nil {
			return err
		}
		return put(e.tx, numberKey(groupTable, group.Gid), group)
	}
	user, err := userNamed(e.tx, op.Name)
	if err != nil {
		return err
	}
	if i := localIndex(user.Locals, op.Centre); op.Remove || i < 0 || user.Locals[i].Id != op.Local {
		if err := e.revokeKeysFrom(op.Centre, user.Name); err != nil {
			return err
		}
	}
	if user.Locals, err = e.remap(user.Locals, user.Uid, op); err != nil {
		return err
	}
	return put(e.tx, numberKey(userTable, user.Uid), user)
}

// remap updates the centre's table, and returns the account's new local numbers.
func (e editor) remap(locals []*wire.LocalID, grid uint32, op *wire.AccountChange_Map) ([]*wire.LocalID, error) {
	if i := localIndex(locals, op.Centre); i >= 0 {
		e.unmap(locals[i], op.Group)
		locals = slices.Delete(locals, i, i+1)
	}
	if op.Remove {
		return locals, nil
	}
	if Reserved(op.Local) {
		return nil, wire.Errorf(wire.Invalid, "the number %d is reserved", op.Local)
	}
	key := mappingKey(op.Centre, op.Group, op.Local)
	if _, taken := e.tx.Get(key); taken {
		return nil, wire.Errorf(wire.Exists, "centre %s uses the number %d already", op.Centre, op.Local)
	}
	err := put(e.tx, key, &wire.Mapping{Group: op.Group, Local: op.Local, Grid: grid, Name: op.Name, Source: op.Source})
	e.raiseMapVersion(op.Centre)
	return append(locals, &wire.LocalID{Centre: op.Centre, Id: op.Local}), err
}

func (e editor) unmap(local *wire.LocalID, group bool) {
	e.tx.Delete(mappingKey(local.Centre, group, local.Id))
	e.raiseMapVersion(local.Centre)
}

// raiseMapVersion tells a centre's mounts that they must fetch the map again. It goes by the
// time, so that a history which was given up does not share its versions with this one.
func (e editor) raiseMapVersion(centre string) {
	e.tx.Put(nameKey(versionTable, centre), codec.NewWriter(11).Int(max(mapVersion(e.tx, centre)+1, e.now)))
}
