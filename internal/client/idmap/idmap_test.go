package idmap

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const adaUID = 2001

// server answers one peer from real tables, which have a user ada and a centre harwell.
type server struct {
	t      *testing.T
	peer   auth.Identity
	mu     sync.Mutex
	keys   kv.Memory
	cutOff kv.Reader // if set, an older state that answers instead
}

func load(t *testing.T, role auth.Role, name string) (*Map, *server) {
	s := &server{t: t, peer: auth.Identity{Role: role, Name: name}}
	s.change(&wire.AccountChange{Op: &wire.AccountChange_AddUser_{AddUser: &wire.AccountChange_AddUser{Name: "ada", Uid: adaUID}}})
	s.change(&wire.AccountChange{Op: &wire.AccountChange_AddCentre{AddCentre: &wire.Centre{Name: "harwell"}}})
	s.mapAda(500)
	m, err := Load(t.Context(), s, role)
	if err != nil {
		t.Fatal(err)
	}
	return m, s
}

func (s *server) change(change *wire.AccountChange) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.keys.Update(func(tx kv.Txn) error { return accounts.Change(tx, auth.Identity{Role: auth.RoleAdmin}, 0, change) }); err != nil {
		s.t.Fatal(err)
	}
}

func (s *server) mapAda(local uint32) {
	s.change(&wire.AccountChange{Op: &wire.AccountChange_Map_{Map: &wire.AccountChange_Map{Centre: "harwell", Name: "ada", Local: local}}})
}

func (s *server) Do(_ context.Context, req *wire.Request) (*wire.Reply, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.cutOff != nil {
		account, err := accounts.Query(s.cutOff, s.peer, req.GetAccountQuery())
		return &wire.Reply{Account: account, Stale: true}, err
	}
	account, err := accounts.Query(&s.keys, s.peer, req.GetAccountQuery())
	return &wire.Reply{Account: account}, err
}

func TestACentresStrangersActAsNobodyAndAreShownByStandIns(t *testing.T) {
	m, _ := load(t, auth.RoleCentre, "harwell")
	got := []uint32{m.Caller(500, 1, nil).Uid, m.Caller(adaUID, 1, nil).Uid, m.Caller(0, 0, nil).Uid, m.LocalUID(adaUID), m.LocalUID(500)}
	if want := []uint32{adaUID, Nobody, 0, 500, firstStandIn + 500}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if _, err := m.GridUID(501); !errors.Is(err, wire.Invalid) {
		t.Errorf("a chown to a stranger: %v", err)
	}
}

func TestAUsersFilesAreTheProcesssOwn(t *testing.T) {
	m, _ := load(t, auth.RoleUser, "ada")
	own := uint32(os.Getuid())
	got := []uint32{m.LocalUID(adaUID), m.LocalUID(own), m.LocalUID(777777)}
	if want := []uint32{own, adaUID, 777777}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestACLsAreTranslatedAndNeverMisdirected(t *testing.T) {
	m, _ := load(t, auth.RoleCentre, "harwell")
	naming := func(uid uint32) []byte {
		return acl.List{
			{Tag: acl.Owner, ID: acl.NoID}, {Tag: acl.User, ID: uid}, {Tag: acl.OwningGroup, ID: acl.NoID},
			{Tag: acl.Mask, ID: acl.NoID}, {Tag: acl.Other, ID: acl.NoID},
		}.Xattr()
	}
	if got, err := m.XattrToGrid(acl.AccessXattr, naming(500)); err != nil || !slices.Equal(got, naming(adaUID)) {
		t.Errorf("got %x, %v", got, err)
	}
	if got, _ := m.XattrToLocal(acl.DefaultXattr, naming(adaUID)); !slices.Equal(got, naming(500)) {
		t.Errorf("got %x", got)
	}
	for _, stranger := range []uint32{500, 1_000_002, firstStandIn - 3} {
		shown, err := m.XattrToLocal(acl.AccessXattr, naming(stranger))
		if back, _ := m.XattrToGrid(acl.AccessXattr, shown); err != nil || !slices.Equal(back, naming(stranger)) {
			t.Errorf("an entry for %d was written back as %x: %v", stranger, back, err)
		}
	}
	if _, err := m.XattrToLocal(acl.AccessXattr, naming(3_000_000_000)); !errors.Is(err, wire.NotPermitted) {
		t.Errorf("reading an entry that has no stand-in: %v", err)
	}
}

func TestAnOwnerIsWrittenBackAsItselfOrRefused(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		near := rapid.Custom(func(t *rapid.T) uint32 { // few numbers, so that they meet
			return rapid.SampledFrom([]uint32{0, firstStandIn}).Draw(t, "base") + uint32(rapid.IntRange(-4, 4).Draw(t, "offset"))
		})
		users := newTable(false)
		for range 3 {
			local, grid := near.Draw(t, "local"), near.Draw(t, "grid")
			_, localTaken := users.toGrid.find(local)
			if _, gridTaken := users.toLocal.find(grid); !localTaken && !gridTaken && local < unnamed {
				users.pair(local, grid)
			}
		}
		owner := near.Draw(t, "owner")
		if back, err := users.grid(users.local(owner)); err == nil && back != owner {
			t.Fatalf("%d is shown as %d, which is written back as %d", owner, users.local(owner), back)
		}
	})
}

func TestACopyTranslatesOnlyTheNumbersThatAreKnownToMatch(t *testing.T) {
	own := uint32(os.Getuid())
	for _, c := range []struct {
		role         auth.Role
		name, centre string
		local, grid  uint32
		known        bool
	}{
		{auth.RoleAdmin, "admin", "", 0, 0, true},
		{auth.RoleAdmin, "admin", "", 500, 500, false},
		{auth.RoleAdmin, "admin", "harwell", 500, adaUID, true},
		{auth.RoleAdmin, "admin", "harwell", 501, 501, false},
		{auth.RoleCentre, "harwell", "", 500, adaUID, true},
		{auth.RoleUser, "ada", "", own, adaUID, true},
		{auth.RoleUser, "ada", "", 777777, 777777, false},
	} {
		m, _ := load(t, c.role, c.name)
		pairs, err := m.Pairs(t.Context(), c.centre)
		if err != nil {
			t.Fatal(err)
		}
		grid, in := pairs.GridUID(c.local)
		local, out := pairs.LocalUID(c.grid)
		if in != c.known || out != c.known || c.known && (grid != c.grid || local != c.local) {
			t.Errorf("%+v: an import gives %d, %v, and an export %d, %v", c, grid, in, local, out)
		}
	}
	m, _ := load(t, auth.RoleAdmin, "admin")
	if _, err := m.Pairs(t.Context(), "harwel"); !errors.Is(err, wire.Invalid) {
		t.Errorf("a centre that does not exist: %v", err)
	}
}

func TestAChangedMapIsPickedUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, s := load(t, auth.RoleCentre, "harwell")
		go m.Run(t.Context(), slog.New(slog.DiscardHandler))
		s.mapAda(600)
		time.Sleep(refreshEvery)
		synctest.Wait()
		if got := m.LocalUID(adaUID); got != 600 {
			t.Errorf("Ada is %d", got)
		}
	})
}

func TestX3004AFlaggedMapMakesNobodyAnotherUser(t *testing.T) {
	running, s := load(t, auth.RoleCentre, "harwell")
	old := s.keys.Clone()
	s.cutOff = old
	startedInACut, err := Load(t.Context(), s, auth.RoleCentre)
	if err != nil {
		t.Fatal(err)
	}
	isAda := func(m *Map, local uint32, want bool) {
		t.Helper()
		if err := m.refresh(t.Context()); err != nil {
			t.Fatal(err)
		}
		if who, _ := accounts.Resolve(&s.keys, s.peer, m.Caller(local, 1, nil)); (who.UID == adaUID) != want {
			t.Errorf("the centre's %d acts as %d", local, who.UID)
		}
	}
	isAda(startedInACut, 500, true)

	s.cutOff = nil
	s.mapAda(501)
	isAda(running, 501, true)
	s.cutOff = old
	isAda(running, 500, false)
	isAda(running, 501, true)
	isAda(startedInACut, 500, false)
	s.cutOff = nil
	isAda(startedInACut, 501, true)
}
