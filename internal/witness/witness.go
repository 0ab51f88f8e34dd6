// Package witness runs the third site's voter. It keeps the roster and backs the
// write lease, and holds no part of the file system.
package witness

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/twinfs/twinfs/internal/config"
	"github.com/twinfs/twinfs/internal/roster"
	"github.com/twinfs/twinfs/internal/seat"
	"github.com/twinfs/twinfs/internal/wire"
)

// Run serves until ctx ends or the disk fails.
func Run(ctx context.Context, grid *config.Grid, name string, log *slog.Logger) error {
	holder, err := seat.Take(grid, name, config.RoleWitness, log)
	if err != nil {
		return err
	}
	defer holder.Close()
	saved, err := holder.LoadRoster()
	if err != nil {
		return err
	}
	voter, err := roster.New(roster.Config{Seat: holder.Seat, Boot: holder.Boot, Saved: saved, Log: log}, holder, holder.Now())
	if err != nil {
		return err
	}

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var mu sync.Mutex
	deliver := func(m *wire.PeerMessage) {
		mu.Lock()
		defer mu.Unlock()
		voter.Step(holder.Now(), m)
	}
	tick := func() {
		mu.Lock()
		defer mu.Unlock()
		if voter.Tick(holder.Now()); voter.Err() != nil {
			stop()
		}
	}
	err = holder.Run(ctx, deliver, tick)
	return errors.Join(voter.Err(), err)
}
