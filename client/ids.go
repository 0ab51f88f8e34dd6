package client

import (
	"context"
	"errors"

	"github.com/twinfs/twinfs/internal/client/idmap"
)

// An OwnerMap translates the numbers of users and groups between this machine and the grid.
// Each method reports false if the number has no counterpart.
type OwnerMap interface {
	GridUID(local uint32) (uint32, bool)
	GridGID(local uint32) (uint32, bool)
	LocalUID(grid uint32) (uint32, bool)
	LocalGID(grid uint32) (uint32, bool)
}

// Owners returns the map for a copy between this machine and the grid. An administrator may name
// the centre whose numbers the machine has. With no centre named, a centre's credential gets its own
// map, and any other translates only root, nobody and the user who is running.
func (c *Client) Owners(ctx context.Context, centre string) (OwnerMap, error) {
	switch {
	case c.mount != nil && centre != "":
		return nil, errors.New("a copy through a mount takes the mount's map of users; leave out --centre")
	case c.mount != nil:
		return c.mounted, nil
	}
	pairs, err := c.ids.Pairs(ctx, centre)
	if err != nil {
		return nil, err
	}
	return pairs, nil
}

// IDs returns the grid-wide numbers of the user for whom the client acts, and of that user's primary group when it dialled.
func (c *Client) IDs() (uid, gid int) { return int(c.uid), int(c.caller.GetGid()) }

// These translate owners as a mount with the same credential would, so unless that is a centre's,
// most numbers stand for themselves. Each reports false if the number has no counterpart.

// GridUID returns the grid-wide number of one of this machine's users.
func (c *Client) GridUID(local uint32) (uint32, bool) {
	return orNobody(c.mounted.GridUID(local))
}

// GridGID returns the grid-wide number of one of this machine's groups.
func (c *Client) GridGID(local uint32) (uint32, bool) {
	return orNobody(c.mounted.GridGID(local))
}

// LocalUID returns this machine's number for a user of the grid.
func (c *Client) LocalUID(grid uint32) (uint32, bool) {
	return orNobody(c.mounted.LocalUID(grid))
}

// LocalGID returns this machine's number for a group of the grid.
func (c *Client) LocalGID(grid uint32) (uint32, bool) {
	return orNobody(c.mounted.LocalGID(grid))
}

func orNobody(id uint32, found bool) (uint32, bool) {
	if !found {
		return idmap.Nobody, false
	}
	return id, true
}
