package backup

import (
	"slices"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// One backup is restored every hour, and each time a directory of users is imported.
func TestX403NoTwoRestoresOfOneBackupNumberUsersAlike(t *testing.T) {
	knownbug.Open(t, "X403")
	const restores, users = 500, 40_000
	add := &wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "ada"}}}
	var firsts []uint32
	for hours := range time.Duration(restores) {
		var keys kv.Memory
		err := keys.Update(func(tx kv.Txn) error {
			skipNumbers(tx, hours*time.Hour)
			return accounts.Change(tx, auth.Identity{Role: auth.RoleAdmin, Name: "admin"}, 1, add)
		})
		if err != nil {
			t.Fatal(err)
		}
		firsts = append(firsts, accounts.Added(&keys, add).Users[0].Uid)
	}
	slices.Sort(firsts)
	for i := 1; i < restores; i++ {
		if firsts[i]-firsts[i-1] < users {
			t.Fatalf("one restore numbers users from %d, and another from %d", firsts[i-1], firsts[i])
		}
	}
}
