package storeclient

import (
	"context"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// recentListingWait bounds the wait for a listing where an old one will do for now.
const recentListingWait = time.Second

// IsDisplaced reports whether an upload has a copy on a store that is being drained, or has been given up.
func (c *Client) IsDisplaced(ctx context.Context, have *wire.Upload) bool {
	l := c.recentListing(ctx)
	return l != nil && slices.ContainsFunc(have.Receipts, func(r *wire.Receipt) bool { return isLeaving(l.stateOf(r)) })
}

// Move replaces those copies, from store to store where it can. u.Source may be nil.
func (c *Client) Move(ctx context.Context, u Upload, have *wire.Upload) (*wire.Upload, error) {
	l, err := c.listing(ctx)
	if err != nil {
		return nil, err
	}
	up := &uploader{Upload: u, client: c, size: int64(have.Size), final: true}
	var draining, gone []*wire.Receipt
	for _, r := range have.Receipts {
		switch l.stateOf(r) {
		case wire.StoreInfo_DRAINING:
			draining = append(draining, r)
		case wire.StoreInfo_GONE:
			gone = append(gone, r)
		default:
			up.receipts = append(up.receipts, r)
		}
	}
	up.donors = slices.Concat(draining, up.receipts, gone) // the first spares the link between the sites
	return up.run(ctx)
}

func isLeaving(s wire.StoreInfo_State) bool {
	return s == wire.StoreInfo_DRAINING || s == wire.StoreInfo_GONE
}

// stateOf returns that of the store with a copy.
func (l *listing) stateOf(r *wire.Receipt) wire.StoreInfo_State {
	if s := l.byID[r.GetCopy().GetStore()]; s != nil {
		return s.State
	}
	return wire.StoreInfo_GONE
}

// recentListing waits briefly for a new listing if the cached one is stale. It may return nil.
func (c *Client) recentListing(ctx context.Context) *listing {
	sl := c.storeList
	if l := sl.current.Load(); l == nil || time.Now().After(l.staleAt) {
		sl.mu.Lock()
		r := sl.next
		sl.mu.Unlock()
		sl.want()
		select {
		case <-r.done:
		case <-ctx.Done():
		case <-time.After(recentListingWait):
		}
	}
	return sl.current.Load()
}
