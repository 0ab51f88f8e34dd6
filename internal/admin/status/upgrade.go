package status

import (
	"context"
	"fmt"

	"github.com/twinfs/twinfs/internal/base/config"
	"github.com/twinfs/twinfs/internal/base/human"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// FinishUpgrade retires the old protocol, and returns once that is committed. It may be repeated.
func FinishUpgrade(ctx context.Context, grid *config.Grid, router Router, force bool) error {
	if _, err := router.Do(ctx, &wire.Request{Op: &wire.Request_FinishUpgrade{FinishUpgrade: &wire.FinishUpgrade{Force: force}}}); err != nil {
		return err
	}
	// A primary of the last release takes the request to be about the protocol before.
	if best := ask(ctx, grid, router, quickly).best; best.Serving && best.OldestProtocol != wire.NewestProtocol {
		return fmt.Errorf("upgrade %s first, which is the primary and still speaks protocol %d", best.Server, wire.OldestProtocol)
	}
	return nil
}

// explainUpgrade speaks up from when the server that is believed has been upgraded, until the upgrade is finished.
func explainUpgrade(r *Report) {
	if r.OldestProtocol != wire.OldestProtocol {
		return
	}
	r.why("An upgrade is unfinished: protocol %d is not yet retired, and some fixes and formats wait for that.", wire.OldestProtocol)
	if len(r.OldPeers) > 0 {
		r.todo("Upgrade whatever runs as %s. Then run `twinfs finish-upgrade`.", human.List(r.OldPeers))
	} else {
		r.todo("Once every node and client has been upgraded, run `twinfs finish-upgrade`.")
	}
}
