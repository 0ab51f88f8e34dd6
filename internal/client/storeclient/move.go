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

// Move replaces those copies, from store to store where it can. u.Source may be nil. If it fails after
// replacing some, it returns that upload with the error, so that the next try need not make them again.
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
	moved, err := up.run(ctx)
	if err != nil {
		return l.partlyMoved(have, up.receipts), err
	}
	return moved, nil
}

// partlyMoved returns an upload with new copies in the place of those that are leaving their sites, or nil if there are none.
func (l *listing) partlyMoved(have *wire.Upload, receipts []*wire.Receipt) (moved *wire.Upload) {
	for _, made := range receipts {
		to := l.byID[made.GetCopy().GetStore()]
		if to == nil || slices.Contains(have.Receipts, made) {
			continue
		}
		if moved == nil {
			moved = have.CloneVT()
		}
		replaced := func(r *wire.Receipt) bool {
			s := l.byID[r.GetCopy().GetStore()]
			return s == nil || s.Site == to.Site && isLeaving(s.State)
		}
		moved.Receipts = append(slices.DeleteFunc(moved.Receipts, replaced), made)
	}
	return moved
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
