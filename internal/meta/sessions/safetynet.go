package sessions

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/twinfs/twinfs/internal/base/monitor/audit"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// A site is short of room once less than one part in shortBelow is free.
	shortBelow = 5
	// Likewise for being nearly full.
	nearlyFullBelow = 16
	// While the metadata's disks are full, all safety nets together may have one item for every liveItemsEach that users are charged for.
	liveItemsEach = 20
	// fewItems take so little room that something else must have filled the disks. They are kept, unless their extended attributes pass fewBytes.
	fewItems = 10_000
	fewBytes = 16 << 20
)

// trimSafetyNets gives up the oldest things in each safety net that is over its owner's limits, or its share of the room for bytes or metadata.
func (m *Manager) trimSafetyNets(ctx context.Context) error {
	var owners []uint32
	var sizes, items []int64
	roomForItems := int64(math.MaxInt64)
	var stores []*wire.StoreInfo
	err := m.primary.View(ctx, func(r kv.Reader) error {
		err := quota.EachSafetyNet(r, func(uid uint32, used quota.Usage) bool {
			owners, sizes, items = append(owners, uid), append(sizes, used.Bytes), append(items, used.Items())
			return true
		})
		if err == nil && len(owners) > 0 {
			stores, err = catalog.Stores(r)
		}
		if err == nil && len(owners) > 0 && m.primary.MetadataFull() {
			roomForItems, err = itemsOnFullDisks(r, owners, items)
		}
		return err
	})
	if err != nil {
		return err
	}
	maxBytes, maxItems := fairShare(sizes, roomForSafetyNets(stores)), fairShare(items, roomForItems)
	for _, uid := range owners {
		err = errors.Join(err, m.trimSafetyNet(ctx, uid, maxBytes, maxItems))
	}
	return err
}

func (m *Manager) trimSafetyNet(ctx context.Context, uid uint32, maxBytes, maxItems int64) error {
	for {
		var surplus []namespace.Due
		err := m.primary.View(ctx, func(r kv.Reader) (err error) {
			surplus, err = namespace.Surplus(r, uid, maxBytes, maxItems, perRound)
			return err
		})
		if err != nil || len(surplus) == 0 {
			return err
		}
		err = finishAll(ctx, m.primary, surplus, stepsPerTxn, namespace.Evict)
		audit.Discard("primary", fmt.Sprintf("discard the %d oldest items in the safety net of uid %d, for want of room or quota", len(surplus), uid), nil, err)
		if err != nil || len(surplus) < perRound {
			return err
		}
	}
}

// roomForSafetyNets returns how many bytes all safety nets together may have. At a site that is short of room,
// that is as much as is still free. So the nets shrink as the site fills, well before a save would be refused, and
// what they have given up is not asked of them again in the minute or so that the stores take to delete it.
//
// A store that is down counts with the room that it last had, so that a passing fault empties no net,
// even if all the others are full. So does one that is draining or given up, as either can be undone,
// until the others are so nearly full that saves need the room.
func roomForSafetyNets(stores []*wire.StoreInfo) int64 {
	leaving := func(s *wire.StoreInfo) bool { return s.State != wire.StoreInfo_UP && s.State != wire.StoreInfo_DOWN }
	return min(freeIfBelow(stores, shortBelow), freeIfBelow(slices.DeleteFunc(slices.Clone(stores), leaving), nearlyFullBelow))
}

// freeIfBelow returns the least free room of the sites that have less than one part in so many free.
func freeIfBelow(stores []*wire.StoreInfo, parts uint64) int64 {
	var free, capacity [2]uint64
	for _, s := range stores {
		capacity[s.Site] += s.Capacity
		if !s.Full {
			free[s.Site] += s.Free
		}
	}
	room := uint64(math.MaxInt64)
	for site := range free {
		if free[site] < capacity[site]/parts {
			room = min(room, free[site])
		}
	}
	return int64(room)
}

// itemsOnFullDisks returns how many items all safety nets together may have while new files are refused for want of room for metadata.
func itemsOnFullDisks(r kv.Reader, owners []uint32, items []int64) (int64, error) {
	var live, caught, bytes int64
	err := quota.Each(r, wire.Quota_USER, 0, func(_ quota.Subject, a quota.Account) bool {
		live += a.Items()
		return true
	})
	for i, uid := range owners {
		if caught += items[i]; caught <= fewItems {
			bytes += namespace.CaughtXattrBytes(r, uid)
		}
	}
	few := int64(fewItems)
	if bytes > fewBytes {
		few = min(caught, fewItems) * fewBytes / bytes
	}
	return max(live/liveItemsEach, few), err
}

// fairShare returns the most that any one of some sizes may be, if their sum is to fit in room.
// So one user's deletions push nothing out of a smaller net.
func fairShare(sizes []int64, room int64) int64 {
	sizes = slices.Sorted(slices.Values(sizes))
	for i, size := range sizes {
		if share := room / int64(len(sizes)-i); size > share {
			return share
		}
		room -= size
	}
	return math.MaxInt64
}
