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

// A site is short of room once less than one part in shortBelow is free.
const shortBelow = 5

// trimSafetyNets gives up the oldest things in each safety net that is over its owner's limits, or its share of a site's room.
func (m *Manager) trimSafetyNets(ctx context.Context) error {
	var owners []uint32
	var sizes []int64
	var stores []*wire.StoreInfo
	err := m.primary.View(ctx, func(r kv.Reader) error {
		err := quota.EachSafetyNet(r, func(uid uint32, used quota.Usage) bool {
			owners, sizes = append(owners, uid), append(sizes, used.Bytes)
			return true
		})
		if err == nil && len(owners) > 0 {
			stores, err = catalog.Stores(r)
		}
		return err
	})
	if err != nil {
		return err
	}
	share := fairShare(sizes, roomForSafetyNets(stores))
	for _, uid := range owners {
		err = errors.Join(err, m.trimSafetyNet(ctx, uid, share))
	}
	return err
}

func (m *Manager) trimSafetyNet(ctx context.Context, uid uint32, maxBytes int64) error {
	for {
		var surplus []namespace.Due
		err := m.primary.View(ctx, func(r kv.Reader) (err error) {
			surplus, err = namespace.Surplus(r, uid, maxBytes, perRound)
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
// A store that is down counts with the room that it last had, so that a passing fault empties no net.
func roomForSafetyNets(stores []*wire.StoreInfo) int64 {
	var free, capacity [2]uint64
	var up, open [2]bool
	for _, s := range stores {
		free[s.Site], capacity[s.Site] = free[s.Site]+s.Free, capacity[s.Site]+s.Capacity
		if s.State == wire.StoreInfo_UP {
			up[s.Site], open[s.Site] = true, open[s.Site] || !s.Full
		}
	}
	room := uint64(math.MaxInt64)
	for site := range free {
		if up[site] && !open[site] {
			return 0
		} else if free[site] < capacity[site]/shortBelow {
			room = min(room, free[site])
		}
	}
	return int64(room)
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
