package directory

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/twinfs/twinfs/internal/client/idmap"
	"github.com/twinfs/twinfs/internal/meta/namespace/accounts"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// inFlight is how many changes wait for their commits at once. Each is a small transaction
// of its own, which takes its turn with other users' changes.
const inFlight = 256

// Apply carries out the plan, until a change fails.
func (p *Plan) Apply(ctx context.Context, servers idmap.Asker) error {
	for _, stage := range p.Stages {
		if err := Send(ctx, servers, stage); err != nil {
			return err
		}
	}
	return nil
}

// Send makes changes that do not depend on each other, until one fails.
func Send(ctx context.Context, servers idmap.Asker, changes []*wire.AccountChange) error {
	senders, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for range min(inFlight, len(changes)) {
		senders.Go(func() error {
			for i := taken.Add(1); i <= int64(len(changes)); i = taken.Add(1) {
				change := changes[i-1]
				if _, err := servers.Do(ctx, &wire.Request{Op: &wire.Request_AccountChange{AccountChange: change}}); err != nil {
					return fmt.Errorf("%s: %w", accounts.Describe(change), err)
				}
			}
			return nil
		})
	}
	return senders.Wait()
}
