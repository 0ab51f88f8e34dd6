// Package storelist gives clients the list of stores at a cost that follows what has
// changed, and not the size of the grid.
//
// A state of the list is an edition, named by its digest. So any metadata server that
// has seen the same state can say what has changed since, and one that has not sends
// the whole list. A short list is always sent whole, and is exact.
//
// A long list has every store that the caller's view has. What it says of them may be
// a moment old, and free space may be out by one part in 128. Both are only hints.
//
// The only lock is that of Editions, and it is not held across the network.
package storelist

import (
	"cmp"
	"context"
	"encoding/binary"
	"hash/fnv"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	shortList = 32
	// reusePerStore keeps the reading of the table to about a hundredth of a processor.
	reusePerStore = 100 * time.Microsecond
	keptEditions  = 64
	freeBits      = 8
)

// An edition never changes. It shares its unchanged entries with the one before.
type edition struct {
	digest uint64
	stores []*wire.StoreInfo // in order of number
}

// Editions is a server's side. The zero value is ready for use.
type Editions struct {
	mu     sync.Mutex
	kept   []edition // oldest first
	lastID uint32
	readAt time.Duration
}

// Answer fills in the reply for a client that has the given edition.
func (e *Editions) Answer(r kv.Reader, now time.Duration, have uint64, reply *wire.Reply) error {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.reusable(r, now) {
		table, err := catalog.Table(r)
		if err != nil {
			return err
		}
		var stores []*wire.StoreInfo
		for _, s := range table {
			e.lastID = s.ID
			if s.State != catalog.Removed {
				stores = append(stores, s.Info())
			}
		}
		if len(stores) <= shortList {
			e.kept, reply.Stores = nil, stores
			return nil
		}
		e.add(stores)
		e.readAt = now
	}
	latest := e.kept[len(e.kept)-1]
	reply.Stores, reply.Edition = latest.stores, latest.digest
	if i := slices.IndexFunc(e.kept, func(old edition) bool { return old.digest == have }); i >= 0 {
		reply.Stores, reply.OnlyChanges = changes(e.kept[i].stores, latest.stores)
	}
	return nil
}

func (e *Editions) reusable(r kv.Reader, now time.Duration) bool {
	if len(e.kept) == 0 || now-e.readAt >= time.Duration(e.lastID)*reusePerStore {
		return false
	}
	_, err := catalog.StoreByID(r, e.lastID+1) // a new store may have copies already
	return wire.KindOf(err) == wire.NotFound
}

func (e *Editions) add(stores []*wire.StoreInfo) {
	var before []*wire.StoreInfo
	if len(e.kept) > 0 {
		before = e.kept[len(e.kept)-1].stores
	}
	digest := fnv.New64a()
	for i, s := range stores {
		low := max(bits.Len64(s.Free)-freeBits, 0)
		s.Free = s.Free >> low << low
		encoded, _ := s.MarshalVT() // it cannot fail
		digest.Write(binary.AppendUvarint(encoded, uint64(len(encoded))))
		if j, found := find(before, s.Id); found && before[j].EqualVT(s) {
			stores[i] = before[j]
		}
	}
	next := edition{max(digest.Sum64(), 1), stores}
	e.kept = slices.DeleteFunc(e.kept, func(old edition) bool { return old.digest == next.digest })
	e.kept = append(slices.Delete(e.kept, 0, max(len(e.kept)+1-keptEditions, 0)), next)
}

func find(stores []*wire.StoreInfo, id uint32) (int, bool) {
	return slices.BinarySearchFunc(stores, id, func(s *wire.StoreInfo, id uint32) int { return cmp.Compare(s.Id, id) })
}

// changes returns the stores that are new or different. If one has been removed, it
// returns them all, and false.
func changes(was, is []*wire.StoreInfo) (changed []*wire.StoreInfo, ok bool) {
	i := 0
	for _, s := range is {
		known := i < len(was) && was[i].Id == s.Id
		if !known || !was[i].EqualVT(s) {
			changed = append(changed, s)
		}
		if known {
			i++
		}
	}
	if i < len(was) {
		return is, false
	}
	return changed, true
}

// A Grid answers requests.
type Grid interface {
	Do(context.Context, *wire.Request) (*wire.Reply, error)
}

// A Copy is a client's side. The zero value is ready, and safe for concurrent use.
type Copy struct{ latest atomic.Pointer[edition] }

// Refresh returns the list, which the caller must not change.
func (c *Copy) Refresh(ctx context.Context, grid Grid) ([]*wire.StoreInfo, error) {
	had := cmp.Or(c.latest.Load(), &edition{})
	reply, err := grid.Do(ctx, &wire.Request{Op: &wire.Request_ListStores{ListStores: &wire.ListStores{Have: had.digest}}})
	if err != nil {
		return nil, err
	}
	stores := reply.Stores
	if reply.OnlyChanges {
		stores = slices.Clone(had.stores)
		for _, s := range reply.Stores {
			if i, found := find(stores, s.Id); found {
				stores[i] = s
			} else {
				stores = slices.Insert(stores, i, s)
			}
		}
	}
	c.latest.Store(&edition{reply.Edition, stores})
	return stores, nil
}
