package metaclient

import (
	"context"
	"errors"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// ListAhead brings a directory's first page into the cache, and returns its entries as a hint, or none.
// It asks for no page that the cache would not keep. It ends a hold, which outlasts its writer's last file by seconds, but no delegation.
func (r *Router) ListAhead(ctx context.Context, caller *wire.Caller, dir *wire.Ref) []*wire.Entry {
	cache, asked := r.reader.cache, leaseclock.Now()
	if cache == nil {
		return nil
	}
	req := &wire.Request{Caller: caller, Op: &wire.Request_ReadDir{ReadDir: &wire.ReadDir{Dir: dir}}}
	if cached := cache.Answer(asked, asked, req); cached.Reply != nil || cached.Await {
		return cached.Reply.GetEntries()
	}
	if req, _ = cache.Widen(asked, req); !req.ToCache {
		return nil
	}
	reply, err := r.reader.ask(ctx, req, true) // whoever lists it will meet any failure
	if errors.Is(err, wire.Held) && reply.GetRecall() == nil && r.MakeWay(ctx, req, reply) == nil {
		asked = leaseclock.Now()
		reply, _ = r.reader.ask(ctx, req, true)
	}
	cache.Fill(asked, req, reply)
	return reply.GetEntries()
}

// PrimaryIsSlow reports whether the primary has lately been slow to renew the cache's lease.
func (r *Router) PrimaryIsSlow() bool {
	return r.reader.cache != nil && r.reader.cache.PrimaryIsSlow(leaseclock.Now())
}
