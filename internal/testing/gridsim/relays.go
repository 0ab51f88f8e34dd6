package gridsim

import (
	"context"

	"github.com/twinfs/twinfs/internal/access/relaynode"
	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/testing/lab"
)

// addRelay adds a machine whose program is `twinfs relay`.
func (c *cluster) addRelay(relay config.Relay) {
	m := c.addMachine(relay.Name, lab.Centre, nil)
	m.node = relay.Node()
	m.program = func(ctx context.Context, _ *incarnation) error {
		grid, err := config.Load(c.grid.Path())
		if err != nil {
			return err
		}
		return relaynode.Run(ctx, relaynode.Options{Grid: grid, Name: relay.Name, CacheBytes: oneOf[int64](100<<10, 16<<20), Log: m.log})
	}
}

// startRelays starts the centre's relays, if it has any, and then leaves its mount no other route out.
func (c *cluster) startRelays(ctx context.Context, mount *machine) error {
	for _, relay := range c.grid.Relays {
		if err := c.Do(ctx, lab.Start, relay.Name); err != nil {
			return err
		}
		mount.NoRouteOut = true
	}
	return nil
}
