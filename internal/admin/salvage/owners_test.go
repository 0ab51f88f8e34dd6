package salvage

import (
	"testing"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
	"github.com/twinfs/twinfs/internal/testing/knownbug"
)

// Two histories give out the very same numbers, which two restores of one backup can do by chance.
func TestX403ASalvagedFileNeverGoesToAnotherAccountOfItsNumber(t *testing.T) {
	var then, now kv.Memory
	add := func(history *kv.Memory, at int64, name string) uint32 {
		change := &wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: name}}}
		if err := history.Update(func(tx kv.Txn) error { return accounts.Change(tx, auth.Identity{Role: auth.RoleAdmin}, at, change) }); err != nil {
			t.Fatal(err)
		}
		return accounts.Added(history, change).Users[0].Uid
	}
	both := func(thenAt, nowAt int64, thenName, nowName string) uint32 {
		number := add(&then, thenAt, thenName)
		if other := add(&now, nowAt, nowName); other != number {
			t.Fatalf("the histories gave %d and %d", number, other)
		}
		return number
	}
	for number, former := range map[uint32]string{
		both(1, 1, "ada", "ada"): "", // from before they parted
		both(2, 3, "bob", "eve"): "bob",
		both(4, 5, "kim", "kim"): "kim", // perhaps two people
		add(&then, 6, "zoe"):     "zoe", // whose number the grid has yet to give
		2_000_000:                "2000000",
		1001:                     "", // no account's
	} {
		file := &wire.DivergedFile{Attr: &wire.Attr{Uid: number, Gid: number, Mode: 0o100664}}
		want := file.CloneVT()
		if former != "" {
			want = &wire.DivergedFile{Attr: &wire.Attr{Mode: 0o100600}, FormerOwner: former, FormerGroup: former}
		}
		if err := (&comparison{then: &then, now: &now}).disown(file); err != nil || !file.EqualVT(want) {
			t.Errorf("a file of %d is %v, want %v: %v", number, file, want, err)
		}
	}
}

// Release 0.2.0 dated none.
func TestX3628NorToANamesakeIfNeitherAccountIsDated(t *testing.T) {
	knownbug.Open(t, "X3628")
	const uid = 5000
	var then, now kv.Memory
	for _, history := range []*kv.Memory{&then, &now} { // each adds another Kim
		change := &wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "kim", Uid: uid}}}
		if err := history.Update(func(tx kv.Txn) error { return accounts.Change(tx, auth.Identity{Role: auth.RoleAdmin}, 0, change) }); err != nil {
			t.Fatal(err)
		}
	}
	file := &wire.DivergedFile{Attr: &wire.Attr{Uid: uid, Gid: uid, Mode: 0o100600}}
	if err := (&comparison{then: &then, now: &now}).disown(file); err != nil || file.Attr.Uid == uid {
		t.Errorf("the first Kim's file is %v: %v", file, err)
	}
}
