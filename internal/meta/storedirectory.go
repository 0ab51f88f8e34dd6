package meta

import (
	"cmp"
	"context"
	"slices"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// A storeDirectory tells relays where the stores are, since a store that was added or moved need not be in their cluster.toml.
type storeDirectory struct{ *server }

// List implements wire.StoreDirectoryServer.
func (s storeDirectory) List(ctx context.Context, _ *wire.RelayCheck) (*wire.KnownStores, error) {
	peer := transport.Peer(ctx)
	if peer.Role != auth.RoleRelay {
		return nil, transport.Error(wire.Errorf(wire.Unauthorized, "%s is not a relay", peer.Holder()))
	}
	known := &wire.KnownStores{Current: s.driver.standing() >= transport.Current}
	return known, transport.Error(s.readAccounts(func(r kv.Reader) (err error) {
		if err = namespace.Admit(r, peer); err == nil {
			known.Stores, err = catalog.Stores(r)
		}
		return err
	}))
}

// Maps implements wire.StoreDirectoryServer.
func (s storeDirectory) Maps(ctx context.Context, asked *wire.CentreUser) (*wire.CentreUser, error) {
	peer := transport.Peer(ctx)
	if peer.Role != auth.RoleRelay {
		return nil, transport.Error(wire.Errorf(wire.Unauthorized, "%s is not a relay", peer.Holder()))
	}
	answer := new(wire.CentreUser)
	return answer, transport.Error(s.readAccounts(func(r kv.Reader) error {
		if err := namespace.Admit(r, peer); err != nil {
			return err
		}
		user, _ := accounts.LoadUser(r, asked.User) // one that cannot be found is not mapped
		answer.Mapped = slices.ContainsFunc(user.GetLocals(), func(l *wire.LocalID) bool { return l.Centre == asked.Centre })
		return nil
	}))
}

// Admits implements wire.StoreDirectoryServer.
func (s storeDirectory) Admits(ctx context.Context, client *wire.ClientCredential) (*wire.RelayCheck, error) {
	peer := transport.Peer(ctx)
	if peer.Role != auth.RoleRelay {
		return nil, transport.Error(wire.Errorf(wire.Unauthorized, "%s is not a relay", peer.Holder()))
	}
	return new(wire.RelayCheck), transport.Error(s.readAccounts(func(r kv.Reader) error {
		return cmp.Or(namespace.Admit(r, peer), namespace.Admit(r, auth.Identity{Role: auth.Role(client.Role), Name: client.Name, Serial: client.Serial}))
	}))
}

// findNode takes a store's address from the table of stores, if that has it.
func (s *server) findNode(name string) (config.Node, bool) {
	view := s.database.View(metadb.Latest)
	row, err := catalog.StoreByName(view, name)
	if view.Close() != nil || err != nil || row.Address == "" {
		return s.grid.Node(name)
	}
	return config.Node{Name: name, Role: config.RoleStore, Site: s.grid.Sites[row.Site%2], Address: row.Address}, row.State != catalog.Removed
}
