package storeclient

import (
	"context"
	"errors"
	"slices"

	"github.com/twinfs/twinfs/internal/net/wire"
)

// A failed attempt takes no receipt away: whatever fails here returns the copies that the upload had, and any
// that it has gained. Otherwise the next attempt would make them again, or have no bytes to make them from.

// keptReceipts bounds those of an upload whose attempts keep failing, well within what a primary accepts.
const keptReceipts = 6

// TopUp adds the copies that an upload lacks, after NeedsCopy. It copies from store
// to store where it can, and u.Source may be nil. If the upload seems to lack
// none, then some receipt is no longer good, and all are replaced.
func (c *Client) TopUp(ctx context.Context, u Upload, have *wire.Upload) (*wire.Upload, error) {
	up := &uploader{Upload: u, client: c, receipts: slices.Clone(have.Receipts), donors: slices.Clone(have.Receipts)}
	return up.complete(ctx, have, true)
}

// Complete is TopUp for an upload of which the given receipts count. It replaces none of those.
func (c *Client) Complete(ctx context.Context, u Upload, have *wire.Upload, sound []*wire.Receipt) (*wire.Upload, error) {
	up := &uploader{Upload: u, client: c, receipts: slices.Clone(sound), donors: slices.Clone(sound)}
	if u.Source == nil {
		up.donors = withOthers(sound, have)
	}
	return up.complete(ctx, have, false)
}

func (u *uploader) complete(ctx context.Context, have *wire.Upload, orReplace bool) (*wire.Upload, error) {
	u.size, u.final, u.refused, u.treeDigest = int64(have.Size), true, true, hasTreeDigest(have)
	l, err := u.client.listing(ctx, u.holders()...)
	if err != nil {
		return have, err
	}
	sites := u.client.opts.Sites()
	u.preferDonorAt(l, sites)
	if orReplace && sites != 0 && len(u.missing(l, sites)) == 0 {
		u.receipts = nil
		if u.Source != nil {
			u.donors = nil
		}
	}
	u.earlier = u.holders()
	if err := u.run(ctx); err != nil {
		all := withOthers(u.receipts, have)
		return uploadOf(u.ID, all[:min(len(all), keptReceipts)]), err
	}
	return uploadOf(u.ID, u.receipts), nil
}

// withOthers returns some receipts, and after them the upload's for any other stores.
func withOthers(receipts []*wire.Receipt, have *wire.Upload) []*wire.Receipt {
	return slices.Concat(receipts, slices.DeleteFunc(slices.Clone(have.Receipts), func(old *wire.Receipt) bool {
		return slices.ContainsFunc(receipts, func(r *wire.Receipt) bool { return r.GetCopy().GetStore() == old.GetCopy().GetStore() })
	}))
}

// Sound returns an upload's receipts, less those that a primary may have reason to refuse: their
// stores are at a site in sync, but are not in service, or do not answer for their copies.
func (c *Client) Sound(ctx context.Context, u Upload, have *wire.Upload) []*wire.Receipt {
	l, sites := c.recentListing(ctx), c.opts.Sites()
	return slices.DeleteFunc(slices.Clone(have.Receipts), func(r *wire.Receipt) bool {
		if l == nil {
			return false
		}
		store := l.byID[r.GetCopy().GetStore()]
		if store != nil && !sites.Has(int(store.Site)) {
			return false
		}
		if l.stateOf(r) != wire.StoreInfo_UP {
			return true
		}
		asking, cancel := context.WithTimeout(ctx, lostCopyWait)
		defer cancel()
		err := c.findCopy(asking, store, u.Grant(), r)
		return err != nil && !errors.Is(err, wire.Unauthorized)
	})
}
