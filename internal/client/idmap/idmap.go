// Package idmap translates between a machine's user and group numbers and the
// grid's, for a mount.
//
// It is a convenience and no defence: the servers decide whom a credential may act
// for. A Map is safe for concurrent use, and never blocks.
package idmap

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/namespace/acl"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Nobody is whom a process acts as if the grid does not know its user or group.
const Nobody = 65534

// At a centre, a user or group that has no number there is shown by a stand-in: its grid number plus firstStandIn.
// Tools such as sed -i, cp -a and tar read a file's owners and ACL, and write them to another file. If any
// of that fails they carry on with the mode alone, which can let in someone whom the ACL kept out. So whatever
// a mount shows must mean the same when it is written back. A stand-in does, at every centre.
const (
	firstStandIn = 1 << 31 // machines give their own users no number from here on
	// unnamed is shown for an owner who has no stand-in either. It is refused when it is written back.
	unnamed = acl.NoID - 1
)

const refreshEvery = 10 * time.Second

// An Asker sends requests to the metadata servers.
type Asker interface {
	Do(context.Context, *wire.Request) (*wire.Reply, error)
}

// A Map is one credential's translation. An administrator's changes nothing. A
// user's swaps the process's numbers with the user's. A centre's is the table that
// the grid keeps for it.
type Map struct {
	asker  Asker
	role   auth.Role
	centre string // unless it is the credential's own
	tables atomic.Pointer[tables]
}

type tables struct {
	users, groups table
	self          *wire.User // whose credential it is, if a user's
	version       int64      // of a centre's map
	doubted       bool       // it came flagged, and may be out of date by any length of time
}

// A table translates one kind of number.
type table struct {
	toGrid, toLocal direction
}

type direction struct {
	pairs map[uint32]uint32
	open  bool // a number that is not listed stands for itself
}

func newTable(open bool) table {
	return table{direction{map[uint32]uint32{}, open}, direction{map[uint32]uint32{}, open}}
}

func (t table) pair(local, grid uint32) { t.toGrid.pairs[local], t.toLocal.pairs[grid] = grid, local }

func (d direction) find(id uint32) (uint32, bool) {
	if other, ok := d.pairs[id]; ok {
		return other, true
	}
	return id, d.open
}

// local translates a grid's number for a mount to show.
func (t table) local(grid uint32) uint32 {
	if local, ok := t.toLocal.find(grid); ok {
		return local
	}
	if _, taken := t.toGrid.find(grid + firstStandIn); taken || grid >= unnamed-firstStandIn {
		return unnamed
	}
	return grid + firstStandIn
}

// grid is the inverse of local. A stand-in stays good after its user has been given a number.
func (t table) grid(local uint32) (uint32, error) {
	if grid, ok := t.toGrid.find(local); ok {
		return grid, nil
	}
	if local < firstStandIn || local >= unnamed {
		return Nobody, wire.Errorf(wire.Invalid, "the grid does not know this centre's number %d", local)
	}
	return local - firstStandIn, nil
}

func (d direction) or(id, otherwise uint32) uint32 {
	if other, ok := d.find(id); ok {
		return other
	}
	return otherwise
}

// Load fetches the map for a credential of the given role.
func Load(ctx context.Context, asker Asker, role auth.Role) (*Map, error) {
	m := &Map{asker: asker, role: role}
	if err := m.refresh(ctx); err != nil {
		return nil, fmt.Errorf("fetching the map of users and groups: %w", err)
	}
	return m, nil
}

// Run keeps the map up to date until ctx ends. While the grid cannot be asked, the
// last map stays in use.
func (m *Map) Run(ctx context.Context, log *slog.Logger) {
	if m.role == auth.RoleAdmin {
		return
	}
	ticker := time.NewTicker(refreshEvery)
	defer ticker.Stop()
	failing := false
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		err := m.refresh(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			log.Warn("cannot refresh the map of users and groups", "error", err)
		}
		failing = err != nil
	}
}

// refresh takes a flagged answer only if it is the first, or is known to be newer.
func (m *Map) refresh(ctx context.Context) (err error) {
	open := m.role != auth.RoleCentre
	t := &tables{users: newTable(open), groups: newTable(open)}
	switch m.role {
	case auth.RoleUser:
		err = m.fetchUser(ctx, t)
	case auth.RoleCentre:
		err = m.fetchCentre(ctx, t)
	}
	if old := m.tables.Load(); err == nil && (old == nil || !t.doubted || t.version > old.version) {
		m.tables.Store(t)
	}
	return err
}

func (m *Map) query(ctx context.Context, t *tables, q *wire.AccountQuery) (*wire.AccountReply, error) {
	reply, err := m.asker.Do(ctx, &wire.Request{Op: &wire.Request_AccountQuery{AccountQuery: q}})
	t.doubted = t.doubted || reply.GetStale()
	return reply.GetAccount(), err
}

func (m *Map) fetchUser(ctx context.Context, t *tables) error {
	reply, err := m.query(ctx, t, &wire.AccountQuery{Table: wire.AccountQuery_SELF})
	for _, user := range reply.GetUsers() {
		t.self = user
		uid, gid := uint32(os.Getuid()), uint32(os.Getgid())
		// A swap, so that no other user's files seem to be the process's own.
		t.users.pair(user.Uid, uid)
		t.users.pair(uid, user.Uid)
		t.groups.pair(user.Gid, gid)
		t.groups.pair(gid, user.Gid)
	}
	return err
}

func (m *Map) fetchCentre(ctx context.Context, t *tables) error {
	for _, same := range []uint32{0, Nobody} { // it is the servers that squash root
		t.users.pair(same, same)
		t.groups.pair(same, same)
	}
	// A large centre's map is megabytes, and each of its mounts asks every few seconds.
	query, old := &wire.AccountQuery{Table: wire.AccountQuery_MAPPINGS, Centre: m.centre}, m.tables.Load()
	if old != nil {
		query.MapVersion = old.version
	}
	for {
		page, err := m.query(ctx, t, query)
		if query.MapVersion != 0 && query.MapVersion == page.GetMapVersion() {
			t.users, t.groups, t.version = old.users, old.groups, old.version
			return nil
		}
		if len(query.From) == 0 || page.GetMapVersion() < t.version {
			t.version = page.GetMapVersion() // the oldest page's, so that a mixed map is fetched again
		}
		for _, mapping := range page.GetMappings() {
			if mapping.Group {
				t.groups.pair(mapping.Local, mapping.Grid)
			} else {
				t.users.pair(mapping.Local, mapping.Grid)
			}
		}
		query = &wire.AccountQuery{Table: wire.AccountQuery_MAPPINGS, Centre: m.centre, From: page.GetNext()}
		if err != nil || len(query.From) == 0 {
			return err
		}
	}
}

// NeedsGroups reports whether the servers take a caller's groups from the mount.
// If not, they take them from the grid's own table.
func (m *Map) NeedsGroups() bool { return m.role == auth.RoleAdmin }

// TellsUsersApart reports whether a machine's users act as different users of the grid.
func (m *Map) TellsUsersApart() bool { return m.role == auth.RoleAdmin || m.role == auth.RoleCentre }

// Caller translates a local process's identity.
func (m *Map) Caller(uid, gid uint32, groups []uint32) *wire.Caller {
	if m.NeedsGroups() {
		return &wire.Caller{Uid: uid, Gid: gid, Groups: groups}
	}
	t := m.tables.Load()
	caller := &wire.Caller{Uid: t.users.toGrid.or(uid, Nobody), Gid: t.groups.toGrid.or(gid, Nobody)}
	if t.doubted && m.role == auth.RoleCentre {
		caller.DoubtedLocal = uid
	}
	return caller
}

// LocalUID translates a file's owner for stat.
func (m *Map) LocalUID(grid uint32) uint32 { return m.tables.Load().users.local(grid) }

// LocalGID translates a file's group for stat.
func (m *Map) LocalGID(grid uint32) uint32 { return m.tables.Load().groups.local(grid) }

// GridUID translates an owner for chown.
func (m *Map) GridUID(local uint32) (uint32, error) { return m.tables.Load().users.grid(local) }

// GridGID translates a group for chown.
func (m *Map) GridGID(local uint32) (uint32, error) { return m.tables.Load().groups.grid(local) }

// XattrToGrid translates the numbers in an ACL that is being set. Other
// attributes pass unchanged.
func (m *Map) XattrToGrid(name string, value []byte) ([]byte, error) {
	return m.translateACL(name, value, table.grid)
}

// XattrToLocal translates the numbers in an ACL that is being read. It fails if an entry cannot be
// given one. The error must not be EINVAL or ENOTSUP, which tools take to mean that the file has no ACL.
func (m *Map) XattrToLocal(name string, value []byte) ([]byte, error) {
	return m.translateACL(name, value, func(t table, grid uint32) (uint32, error) {
		if local := t.local(grid); local != unnamed || t.toLocal.open {
			return local, nil
		}
		return 0, wire.Errorf(wire.NotPermitted, "the ACL names the grid's number %d, which needs a number at this centre", grid)
	})
}

func (m *Map) translateACL(name string, value []byte, translate func(table, uint32) (uint32, error)) ([]byte, error) {
	if m.role == auth.RoleAdmin || name != acl.AccessXattr && name != acl.DefaultXattr {
		return value, nil
	}
	list, err := acl.Parse(value)
	if list == nil {
		return value, err
	}
	t := m.tables.Load()
	for i, entry := range list {
		switch entry.Tag {
		case acl.User:
			list[i].ID, err = translate(t.users, entry.ID)
		case acl.Group:
			list[i].ID, err = translate(t.groups, entry.ID)
		}
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(list, acl.Compare)
	return list.Xattr(), nil
}
