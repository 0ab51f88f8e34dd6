package files

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// askQuotaEvery is about how much a writer can upload beyond a quota.
	askQuotaEvery = 256 << 20
	quotaPatience = time.Second
)

// checkQuota fails a long write whose save would be refused, before the rest is
// uploaded in vain. It is advice: the save has the last word, so any other
// trouble is ignored.
func (h *writer) checkQuota(ctx context.Context, writing int) error {
	if n := h.written.Add(int64(writing)); n/askQuotaEvery == (n-int64(writing))/askQuotaEvery {
		return nil
	}
	v := h.vnode
	if err := v.commitCreation(ctx); err != nil {
		return err
	}
	v.mu.Lock()
	d, query := v.open, &wire.QuotaQuery{Question: wire.QuotaQuery_ROOM, File: h.access.ref()}
	if put, _ := v.kind.making(); put != nil {
		query.File = cmp.Or(put.replaces, put.Dir)
	}
	if d != nil && len(d.layers) > 0 {
		query.Bytes = uint64(d.layers[len(d.layers)-1].stored())
	}
	v.mu.Unlock()
	asking, cancel := context.WithTimeout(ctx, quotaPatience)
	defer cancel()
	reply, err := v.engine.router.Do(asking, &wire.Request{Caller: h.access.caller, Op: &wire.Request_QuotaQuery{QuotaQuery: query}})
	if d == nil || !errors.Is(err, wire.OverQuota) || reply.GetStale() {
		return nil
	}
	return h.uploadFailed(ctx, d, err)
}

// stored returns the least that a file holds once the layer has been applied.
func (l *layer) stored() int64 {
	n := l.appended()
	l.ranges.Scan(func(_ int64, p piece) bool {
		if p.buffer != nil {
			n += p.length
		}
		return true
	})
	return n
}
