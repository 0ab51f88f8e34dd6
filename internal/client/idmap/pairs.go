package idmap

import (
	"context"
	"fmt"
	"os"

	"github.com/twinfs/twinfs/internal/auth"
)

// Pairs are the numbers that are known to mean the same user or group on this machine and in the grid.
// They are for a copy between the two. A mount with a user's or an administrator's credential lets any
// other number stand for itself, but a copy that did so would give files to strangers.
//
// Each method reports false if the number has no counterpart.
type Pairs struct{ users, groups table }

// Pairs returns those of a centre's map. With no centre named, they are those of the credential:
// its centre's, or else only root, nobody and the user who is running.
func (m *Map) Pairs(ctx context.Context, centre string) (*Pairs, error) {
	if centre != "" {
		m = &Map{asker: m.asker, role: auth.RoleCentre, centre: centre}
		if err := m.refresh(ctx); err != nil {
			return nil, fmt.Errorf("fetching the map of centre %s: %w", centre, err)
		}
	}
	t := m.tables.Load()
	if m.role == auth.RoleCentre {
		return &Pairs{t.users, t.groups}, nil
	}
	p := &Pairs{newTable(false), newTable(false)}
	uid, gid := uint32(os.Getuid()), uint32(os.Getgid())
	if t.self != nil {
		p.users.pair(uid, t.self.Uid)
		p.groups.pair(gid, t.self.Gid)
	} else { // an administrator acts under the process's own numbers
		p.users.pair(uid, uid)
		p.groups.pair(gid, gid)
	}
	for _, kind := range []table{p.users, p.groups} {
		for _, same := range []uint32{0, Nobody} {
			if _, taken := kind.toGrid.find(same); !taken {
				kind.pair(same, same)
			}
		}
	}
	return p, nil
}

// AsMounted returns the pairs that a mount goes by, for a machine that is said to have the grid's numbers.
func (m *Map) AsMounted() *Pairs {
	t := m.tables.Load()
	return &Pairs{t.users, t.groups}
}

// GridUID returns the grid's number for one of this machine's users.
func (p *Pairs) GridUID(local uint32) (uint32, bool) { return p.users.toGrid.find(local) }

// GridGID returns the grid's number for one of this machine's groups.
func (p *Pairs) GridGID(local uint32) (uint32, bool) { return p.groups.toGrid.find(local) }

// LocalUID returns this machine's number for a user of the grid.
func (p *Pairs) LocalUID(grid uint32) (uint32, bool) { return p.users.toLocal.find(grid) }

// LocalGID returns this machine's number for a group of the grid.
func (p *Pairs) LocalGID(grid uint32) (uint32, bool) { return p.groups.toLocal.find(grid) }
