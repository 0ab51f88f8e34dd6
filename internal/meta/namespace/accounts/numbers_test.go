package accounts

import (
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

func TestX1620AUsersOwnGroupNeverGetsARemovedGroupsNumber(t *testing.T) {
	for _, number := range []uint32{5000, firstNumber + 7} {
		addUserAfterGroup(t, number, true)
	}
}

func addUserAfterGroup(t *testing.T, number uint32, recorded bool, files ...quota.Charge) {
	var keys kv.Memory
	for _, file := range files {
		count := func(tx *quota.Txn) error { tx.Move(quota.Charge{}, file); return nil }
		if err := keys.Update(func(tx kv.Txn) error { return quota.Transact(tx, count) }); err != nil {
			t.Fatal(err)
		}
	}
	addUser := &wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "eve", Uid: number}}}
	for _, change := range []*wire.AccountChange{
		{Op: &wire.AccountChange_AddGroup_{AddGroup: &wire.AccountChange_AddGroup{Name: "secret", Gid: number}}},
		{Op: &wire.AccountChange_RemoveGroup{RemoveGroup: "secret"}},
		addUser,
	} {
		if err := keys.Update(func(tx kv.Txn) error { return Change(tx, auth.Identity{Role: auth.RoleAdmin}, 1, change) }); err != nil {
			t.Fatal(err)
		}
		if !recorded {
			_ = keys.Update(func(tx kv.Txn) error { tx.Delete(numberKey(removedGroupTable, number)); return nil })
		}
	}
	if eve := Added(&keys, addUser).Users[0]; eve.Uid != number || eve.Gid == number {
		t.Errorf("after a group with the number %d was removed, a user is %v", number, eve)
	}
}

// Release 0.2.0 kept none.
func TestX3626NorTheNumberOfOneThatWasRemovedWithoutARecord(t *testing.T) {
	addUserAfterGroup(t, 5000, false, quota.Charge{UID: 1001, GID: 5000, Usage: quota.Usage{Files: 1}})
}

func TestX3764NorIfOnlyACLsStillNameIt(t *testing.T) {
	knownbug.Open(t, "X3764")
	addUserAfterGroup(t, 5000, false)
}
