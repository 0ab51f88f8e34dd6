package gateway

import (
	"context"
	"errors"
	"log/slog"
	"sync"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/transport"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// Announce keeps calling every metadata server, which is how `twinfs status` knows
// that the gateway runs, and which build it is.
func (f *Front) Announce(ctx context.Context, log *slog.Logger) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var beating sync.WaitGroup
	for _, server := range f.Dialer.Grid.Metas() {
		beating.Go(func() { beat(ctx, f.Dialer, server, log) })
	}
	return func() {
		cancel()
		beating.Wait()
	}
}

func beat(ctx context.Context, dialer *transport.Dialer, server config.Node, log *slog.Logger) {
	channel, err := dialer.Dial(server)
	if err != nil {
		log.Error("cannot dial a metadata server", "server", server.Name, "error", err)
		return
	}
	defer channel.Close()
	for last := error(nil); ctx.Err() == nil; wait.Sleep(ctx, wire.GatewayBeat) {
		err := transport.Ping(ctx, channel)
		if errors.Is(err, transport.ErrIncompatible) && !errors.Is(last, transport.ErrIncompatible) {
			log.Error("cannot work with a metadata server", "error", err)
		}
		last = err
	}
}
