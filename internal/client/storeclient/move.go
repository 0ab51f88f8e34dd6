package storeclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// recentListingWait bounds the wait for a listing where an old one will do for now.
const recentListingWait = time.Second

// lostCopyWait bounds the wait for a store to say whether it has a copy.
const lostCopyWait = 5 * time.Second

// IsDisplaced reports whether an upload has fewer than two copies, none at a site in sync, or one on a store
// that is being drained, or has been given up. A copy at a site that has left counts, as a saved file's
// does: replacing it would double the room that the upload takes at the other, for what may be seconds.
func (c *Client) IsDisplaced(ctx context.Context, have *wire.Upload) bool {
	l := c.recentListing(ctx)
	if l == nil {
		return false
	}
	var held wire.Sites
	for _, r := range have.Receipts {
		if isLeaving(l.stateOf(r)) {
			return true
		}
		held |= wire.SiteSet(int(l.byID[r.Copy.Store].Site))
	}
	return len(have.Receipts) < 2 || c.opts.Sites()&wire.BothSites&^held != 0
}

// WithoutLost returns an upload without the copies that their stores say they no longer have, as on a new
// disk. A store that does not answer keeps its copy. The only error is a store's refusal of the grant.
func (c *Client) WithoutLost(ctx context.Context, u Upload, have *wire.Upload) (left *wire.Upload, refusal error) {
	left = have
	l := c.recentListing(ctx)
	for _, r := range have.Receipts {
		if l == nil || l.stateOf(r) != wire.StoreInfo_UP {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, lostCopyWait)
		err := c.findCopy(asking, l.byID[r.Copy.Store], u.Grant(), r)
		cancel()
		switch {
		case errors.Is(err, wire.NotFound), errors.Is(err, wire.Damaged):
			left = left.CloneVT()
			left.Receipts = slices.DeleteFunc(left.Receipts, r.EqualVT)
		case errors.Is(err, wire.Unauthorized):
			refusal = err
		}
	}
	return left, refusal
}

// findCopy asks a store whether it has the copy that it gave a receipt for.
func (c *Client) findCopy(ctx context.Context, store *wire.StoreInfo, grant *wire.Grant, r *wire.Receipt) error {
	name := &wire.CopyName{Ino: r.Ino, Blob: r.Blob, Serial: r.Copy.GetSerial()}
	reply, err := c.call(ctx, store, &wire.StoreRequest{Read: &wire.ReadCopy{Grant: grant, Copy: name, Pass: &wire.Pass{Receipt: r}}})
	return cmp.Or(err, reply.GetFailure().Err())
}

// Move makes the copies that a displaced upload needs, from store to store where it can. u.Source may be nil. If it fails after
// replacing some, it returns that upload with the error, so that the next try need not make them again.
func (c *Client) Move(ctx context.Context, u Upload, have *wire.Upload) (*wire.Upload, error) {
	l, err := c.listing(ctx)
	if err != nil {
		return nil, err
	}
	up := &uploader{Upload: u, client: c, size: int64(have.Size), final: true, moving: true, treeDigest: hasTreeDigest(have)}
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
	up.preferDonorAt(l, c.opts.Sites())
	if err := up.run(ctx); err != nil {
		return l.partlyMoved(have, up.receipts), err
	}
	return uploadOf(u.ID, up.receipts), nil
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
