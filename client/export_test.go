package client

import (
	"context"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// ChangeByName lets a test act between a change's look-up and its request.
var ChangeByName = (*Dir).changeByName

// RefuseSaves answers every save that c sends by itself, and not for an open file, with an error.
func RefuseSaves(c *Client, with error) { c.meta = saveRefuser{c.meta, with} }

type saveRefuser struct {
	requester
	with error
}

func (r saveRefuser) Do(ctx context.Context, request *wire.Request) (*wire.Reply, error) {
	if request.GetSave() != nil {
		return nil, r.with
	}
	return r.requester.Do(ctx, request)
}

// AwaitAhead waits until the listings that are being fetched for a walk have come.
func AwaitAhead(d *Dir) { d.ahead.fetches.Wait() }

// KeepAhead sets how long the listings that are fetched for a walk may wait for their turns.
func KeepAhead(d *Dir, lasts time.Duration) { d.ahead.lasts = lasts }
