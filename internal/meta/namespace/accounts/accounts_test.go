package accounts

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

var (
	admin   = auth.Identity{Role: auth.RoleAdmin, Name: "admin", Serial: "1"}
	ada     = auth.Identity{Role: auth.RoleUser, Name: "ada", Serial: "1"}
	harwell = auth.Identity{Role: auth.RoleCentre, Name: "harwell", Serial: "1"}
)

func addUser(name string) *wire.AccountChange {
	return &wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: name}}}
}

func addGroup(name string) *wire.AccountChange {
	return &wire.AccountChange{Op: &wire.AccountChange_AddGroup_{AddGroup: &wire.AccountChange_AddGroup{Name: name}}}
}

func removeGroup(name string) *wire.AccountChange {
	return &wire.AccountChange{Op: &wire.AccountChange_RemoveGroup{RemoveGroup: name}}
}

func mapUser(name string, local uint32) *wire.AccountChange {
	return &wire.AccountChange{Op: &wire.AccountChange_Map_{Map: &wire.AccountChange_Map{Centre: "harwell", Name: name, Local: local}}}
}

func issue(holder, serial string) *wire.AccountChange {
	return &wire.AccountChange{Op: &wire.AccountChange_Issue_{Issue: &wire.AccountChange_Issue{Holder: holder, Serial: serial}}}
}

func revoke(holder, serial string) *wire.AccountChange {
	return &wire.AccountChange{Op: &wire.AccountChange_Revoke_{Revoke: &wire.AccountChange_Revoke{Holder: holder, Serial: serial}}}
}

var (
	addHarwell    = &wire.AccountChange{Op: &wire.AccountChange_AddCentre{AddCentre: &wire.Centre{Name: "harwell"}}}
	removeHarwell = &wire.AccountChange{Op: &wire.AccountChange_RemoveCentre{RemoveCentre: "harwell"}}
	removeAda     = &wire.AccountChange{Op: &wire.AccountChange_RemoveUser{RemoveUser: "ada"}}
	adaToPhysics  = &wire.AccountChange{Op: &wire.AccountChange_Membership_{Membership: &wire.AccountChange_Membership{User: "ada", Group: "physics"}}}
)

type fixture struct {
	testing.TB
	kv.Memory
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{TB: t}
	f.expect(nil, addUser("ada"), addGroup("physics"), adaToPhysics, addHarwell, mapUser("ada", 500))
	return f
}

func (f *fixture) expect(want error, changes ...*wire.AccountChange) {
	f.Helper()
	for _, change := range changes {
		if err := f.Update(func(tx kv.Txn) error { return Change(tx, admin, 0, change) }); !errors.Is(err, want) {
			f.Fatalf("%v: got %v, want %v", change, err, want)
		}
	}
}

func TestAnUnchangedMapIsNotSentAgain(t *testing.T) {
	f := newFixture(t)
	var version int64
	wantSent := func(want int) {
		t.Helper()
		reply, err := Query(f, harwell, &wire.AccountQuery{Table: wire.AccountQuery_MAPPINGS, MapVersion: version})
		if err != nil || len(reply.Mappings) != want {
			t.Fatalf("got %v, %v; want %d mappings", reply, err, want)
		}
		version = reply.MapVersion
	}
	wantSent(1)
	wantSent(0)
	f.expect(nil, addUser("bob"), mapUser("bob", 501))
	wantSent(2)
	f.expect(nil, removeAda)
	wantSent(1)
}

func (f *fixture) resolve(want error, peer auth.Identity, serial string, uid uint32) Principal {
	f.Helper()
	peer.Serial = serial
	who, err := Resolve(f, peer, &wire.Caller{Uid: uid})
	if !errors.Is(err, want) {
		f.Fatalf("%s with serial %s: got %v, want %v", peer.Holder(), serial, err, want)
	}
	return who
}

func TestRevokingAHolderSparesLaterCredentials(t *testing.T) {
	f := newFixture(t)
	f.expect(nil, issue("user/ada", "2"), revoke("user/ada", ""), issue("user/ada", "3"))
	f.resolve(wire.Unauthorized, ada, "1", 0)
	f.resolve(wire.Unauthorized, ada, "2", 0)
	f.resolve(nil, ada, "3", 0)
}

func TestANamesNextOwnerInheritsNothing(t *testing.T) {
	f := newFixture(t)
	first := f.resolve(nil, ada, "1", 0)
	f.expect(nil, removeAda, removeGroup("ada"), addUser("ada"), issue("user/ada", "2"))
	f.resolve(wire.Unauthorized, ada, "1", 0)
	second := f.resolve(nil, ada, "2", 0)
	if second.UID == first.UID || second.GID == first.GID || len(second.Groups) > 0 {
		t.Errorf("the first Ada was %v, and the second is %v", first, second)
	}

	f.expect(nil, mapUser("ada", 500), removeHarwell, addHarwell, issue("centre/harwell", "2"))
	f.resolve(wire.Unauthorized, harwell, "1", 0)
	f.resolve(wire.Unauthorized, harwell, "2", second.UID)
}

func TestRemovingAGroupEndsItsMemberships(t *testing.T) {
	f := newFixture(t)
	f.expect(nil, removeGroup("physics"))
	if who := f.resolve(nil, ada, "1", 0); len(who.Groups) > 0 {
		t.Errorf("Ada is still in %v", who.Groups)
	}
}

func TestMistakesAreRefused(t *testing.T) {
	f := newFixture(t)
	f.expect(nil, addUser("bob"))
	f.expect(wire.Exists, addUser("ada"), addUser("physics"), addGroup("physics"), addHarwell, mapUser("bob", 500))
	f.expect(wire.Invalid, addUser(""), addUser("a/b"), mapUser("bob", 0), mapUser("eve", 501), removeGroup("ada"),
		issue("user/eve", "1"), revoke("ada", ""), revoke("admin/admin", ""), revoke("admin/admin", "1"), nil)
}

func TestTablesComeInPagesAndOnlyToThoseEntitled(t *testing.T) {
	f := newFixture(t)
	for i := range uint32(pageSize) {
		f.expect(nil, addUser(fmt.Sprint("u", i)), mapUser(fmt.Sprint("u", i), 1000+i))
	}
	first, err := Query(f, harwell, &wire.AccountQuery{Table: wire.AccountQuery_MAPPINGS})
	second, err2 := Query(f, harwell, &wire.AccountQuery{Table: wire.AccountQuery_MAPPINGS, From: first.GetNext()})
	if err != nil || err2 != nil || len(first.Mappings) != pageSize || len(second.Mappings) != 1 || second.Next != nil {
		t.Errorf("the second page is %v; errors %v, %v", second, err, err2)
	}
	for _, q := range []*wire.AccountQuery{{Table: wire.AccountQuery_MAPPINGS, Centre: "harwell"}, {Table: wire.AccountQuery_HOLDERS}} {
		if _, err := Query(f, ada, q); !errors.Is(err, wire.Unauthorized) {
			t.Errorf("a user asking %v got %v", q, err)
		}
	}
}

func FuzzChange(f *testing.F) {
	base := newFixture(f)
	for _, change := range []*wire.AccountChange{addUser("bob"), removeAda, adaToPhysics, removeHarwell, mapUser("ada", 7), issue("user/ada", "2")} {
		data, _ := change.MarshalVT()
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		decode(data, new(wire.User))
		var change wire.AccountChange
		if change.UnmarshalVT(data) != nil {
			return
		}
		keys := base.Clone()
		keys.Update(func(tx kv.Txn) error { return Change(tx, admin, 0, &change) })
		if err := Admit(keys, admin); err != nil {
			t.Errorf("the administrator is locked out: %v", err)
		}
	})
}

const keyID = "AAAAAAAAAAAAAAAA"

// makeKey makes a key for Ada.
func (f *fixture) makeKey(maker auth.Identity) {
	f.Helper()
	add := &wire.KeyChange{Add: &wire.AccessKey{Id: keyID, Secret: keyID + keyID, Root: "/"}}
	if err := f.Update(func(tx kv.Txn) error { return ChangeKeys(tx, maker, Principal{UID: firstNumber}, 0, add) }); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) useKey(want error) {
	f.Helper()
	if _, _, err := Key(f, keyID); !errors.Is(err, want) {
		f.Fatalf("using the key: got %v, want %v", err, want)
	}
}

// Whoever had Ada's number at the centre by mistake must not keep her files once that is put right.
func TestAKeyFromACentreEndsWithItsUsersNumberThere(t *testing.T) {
	unmap := mapUser("ada", 0)
	unmap.GetMap().Remove = true
	for _, correction := range [][]*wire.AccountChange{{mapUser("ada", 501)}, {unmap, mapUser("ada", 500)}} {
		f := newFixture(t)
		f.makeKey(harwell)
		f.expect(nil, mapUser("ada", 500))
		f.useKey(nil)
		f.expect(nil, correction...)
		f.useKey(wire.Unauthorized)

		f.makeKey(ada)
		f.expect(nil, unmap)
		f.useKey(nil)
	}
}

func TestAKeyStaysEndedLongAfterItsRevokedMakerHasExpired(t *testing.T) {
	f := newFixture(t)
	stolen := issue("user/ada", ada.Serial)
	stolen.GetIssue().Expires = 1
	f.expect(nil, stolen)
	f.makeKey(ada)
	f.expect(nil, revoke("user/ada", ada.Serial))
	if err := f.Update(func(tx kv.Txn) error { return Change(tx, admin, 2*int64(forgetAfter), issue("user/ada", "2")) }); err != nil {
		t.Fatal(err)
	}
	f.useKey(wire.Unauthorized)
}

func TestX153AChosenNumberLeavesOthersToGiveOut(t *testing.T) {
	f := newFixture(t)
	for _, uid := range []uint32{1<<32 - 2, 1<<32 - 3, 4_000_000_000} {
		chosen := addUser(fmt.Sprint("chosen", uid))
		chosen.GetAddUser().Uid = uid
		err := f.Update(func(tx kv.Txn) error { return Change(tx, admin, 0, chosen) })
		if err != nil && uid == 4_000_000_000 {
			t.Errorf("the number %d is refused: %v", uid, err)
		}
		f.expect(nil, addUser(fmt.Sprint("user", uid)), addGroup(fmt.Sprint("group", uid)))
	}
}

func TestX840OnlyWhatIsIssuedAfterHistoryWasLostIsTrusted(t *testing.T) {
	f := newFixture(t)
	for era := range int64(2) {
		old, renewed, then := fmt.Sprint("old", era), fmt.Sprint("new", era), 100*(era+1)
		f.expect(nil, issue("user/ada", old), issue("centre/harwell", old))
		_ = f.Update(func(tx kv.Txn) error { Distrust(tx, then, ""); return nil })
		listed, _ := Query(f, admin, &wire.AccountQuery{Table: wire.AccountQuery_HOLDERS})
		for _, holder := range listed.Holders {
			if !certificateOf(holder, old).Revoked {
				t.Errorf("%s's is listed as good", holder.Name)
			}
		}
		for _, peer := range []auth.Identity{ada, harwell} {
			f.resolve(wire.Unauthorized, peer, old, 0)
			f.expect(nil, issue(peer.Holder(), renewed))
			f.resolve(nil, peer, renewed, 0)
			f.resolve(wire.Unauthorized, peer, old, 0)
			f.resolve(wire.Unauthorized, peer, "unlisted", 0)
		}
		f.resolve(nil, admin, "1", 0)
		token := ada
		token.TokenIssued = then
		f.resolve(wire.Unauthorized, token, "", 0)
		token.TokenIssued++
		f.resolve(nil, token, "", 0)
	}
}

func TestX1061OnlyThePromotersCredentialOutlastsALostHistory(t *testing.T) {
	f, bob, then := newFixture(t), auth.Identity{Role: auth.RoleAdmin, Name: "bob"}, time.Unix(1000, 0)
	f.expect(nil, issue("admin/bob", "stolen"), issue("admin/bob", "promoter"))
	_ = f.Update(func(tx kv.Txn) error { Distrust(tx, then.UnixNano(), "promoter"); return nil })
	for _, renewed := range []string{"first", "second"} {
		f.resolve(wire.Unauthorized, bob, "stolen", 0)
		f.resolve(wire.Unauthorized, bob, "unlisted", 0)
		f.resolve(nil, bob, "promoter", 0)
		f.expect(nil, issue("admin/bob", renewed))
		f.resolve(nil, bob, renewed, 0)
	}
	f.expect(nil, revoke("admin/bob", "promoter"))
	f.resolve(wire.Unauthorized, bob, "promoter", 0)

	bob.Issued = then.Add(time.Second)
	f.resolve(nil, bob, "offline", 0)
	bob.ShortLived = true
	f.resolve(wire.Unauthorized, bob, "offline", 0)
}
