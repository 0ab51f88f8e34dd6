package client

import "github.com/twinfs/twinfs/internal/client/idmap"

// These translate owners as a mount with the same credential would. Each reports
// false if the number has no counterpart.

// GridUID returns the grid-wide number of one of this machine's users.
func (c *Client) GridUID(local uint32) (uint32, bool) {
	id, err := c.ids.GridUID(local)
	return id, err == nil
}

// GridGID returns the grid-wide number of one of this machine's groups.
func (c *Client) GridGID(local uint32) (uint32, bool) {
	id, err := c.ids.GridGID(local)
	return id, err == nil
}

// LocalUID returns this machine's number for a user of the grid.
func (c *Client) LocalUID(grid uint32) (uint32, bool) {
	id := c.ids.LocalUID(grid)
	return id, id != idmap.Nobody || grid == idmap.Nobody
}

// LocalGID returns this machine's number for a group of the grid.
func (c *Client) LocalGID(grid uint32) (uint32, bool) {
	id := c.ids.LocalGID(grid)
	return id, id != idmap.Nobody || grid == idmap.Nobody
}
