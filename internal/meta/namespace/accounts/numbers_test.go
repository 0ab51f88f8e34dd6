package accounts

import (
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

func TestX1620AUsersOwnGroupNeverGetsARemovedGroupsNumber(t *testing.T) {
	for _, number := range []uint32{5000, firstNumber + 7} {
		addUserAfterGroup(t, number, true)
	}
}

func addUserAfterGroup(t *testing.T, number uint32, recorded bool) {
	var keys kv.Memory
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
	knownbug.Open(t, "X3626")
	addUserAfterGroup(t, 5000, false)
}
