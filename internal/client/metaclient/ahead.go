package metaclient

import (
	"context"

	"github.com/twinfs/twinfs/internal/base/leaseclock"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// ListAhead brings a directory's first page into the cache, and returns its entries as a hint, or none.
// It ends no hold, as nobody has asked, and asks for no page that the cache would not keep.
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
	reply, _ := r.reader.ask(ctx, req, true) // whoever lists it will meet the failure
	cache.Fill(asked, req, reply)
	return reply.GetEntries()
}
