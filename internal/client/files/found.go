package files

import (
	"context"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// OpenFound is Open, for a private handle that only reads. It takes a server's reply, which
// must not be stale, to a look-up that has opened the file too. So it spares a round trip.
func (e *Engine) OpenFound(ctx context.Context, caller *wire.Caller, opened *wire.Reply) (*Handle, error) {
	f := Flags{Read: true, Private: true}
	h, err := e.vnodes.acquire(opened.Attr.GetIno(), true).join(ctx, caller, opened, e.clock.Now(), f)
	if err == nil {
		e.announce(ctx, opened, f)
	}
	return h, err
}
