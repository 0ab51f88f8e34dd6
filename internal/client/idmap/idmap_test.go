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

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const adaUID = 2001

// server answers one peer from real tables, which have a user ada and a centre harwell.
type server struct {
	t    *testing.T
	peer auth.Identity
	mu   sync.Mutex
	keys kv.Memory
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
	account, err := accounts.Query(&s.keys, s.peer, req.GetAccountQuery())
	return &wire.Reply{Account: account}, err
}

func TestACentresStrangersAreNobody(t *testing.T) {
	m, _ := load(t, auth.RoleCentre, "harwell")
	got := []uint32{m.Caller(500, 1, nil).Uid, m.Caller(adaUID, 1, nil).Uid, m.Caller(0, 0, nil).Uid, m.LocalUID(adaUID), m.LocalUID(500)}
	if want := []uint32{adaUID, Nobody, 0, 500, Nobody}; !slices.Equal(got, want) {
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
	if got := m.XattrToLocal(acl.DefaultXattr, naming(adaUID)); !slices.Equal(got, naming(500)) {
		t.Errorf("got %x", got)
	}
	if _, err := m.XattrToGrid(acl.AccessXattr, m.XattrToLocal(acl.AccessXattr, naming(500))); err == nil {
		t.Error("an entry for a stranger was written back as someone else's")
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
