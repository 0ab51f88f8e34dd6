package storeclient

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// A listing is refreshed when it is used after this age. The age grows with the
	// grid, which has more clients to ask.
	minListingAge      = 2 * time.Second
	maxListingAge      = 15 * time.Second
	listingAgePerStore = 60 * time.Millisecond

	// stillListed is how long after a site has left the membership its stores may yet be
	// listed as up.
	stillListed = 5 * time.Second

	listingGap     = 50 * time.Millisecond
	listingTimeout = 10 * time.Second
)

// A listing is the grid's stores at one moment. It never changes.
type listing struct {
	byID             map[uint32]*wire.StoreInfo
	bySite           [2][]*wire.StoreInfo   // those that may take new copies, in the order of alternateMachines
	rank             map[uint32]int         // of each of those, at its site
	byMachine        [2]map[string][]uint32 // their numbers
	fetched, staleAt time.Time
}

func newListing(stores []*wire.StoreInfo) *listing {
	l := &listing{
		byID:    make(map[uint32]*wire.StoreInfo, len(stores)),
		rank:    make(map[uint32]int, len(stores)),
		fetched: time.Now(),
		staleAt: time.Now().Add(min(max(minListingAge, time.Duration(len(stores))*listingAgePerStore), maxListingAge)),
	}
	for _, s := range stores {
		if int(s.Site) >= len(l.bySite) {
			continue
		}
		l.byID[s.Id] = s
		if s.State == wire.StoreInfo_UP || s.State == wire.StoreInfo_DOWN {
			l.bySite[s.Site] = append(l.bySite[s.Site], s)
		}
	}
	for site := range l.bySite {
		l.bySite[site], l.byMachine[site] = alternateMachines(l.bySite[site]), map[string][]uint32{}
		for rank, s := range l.bySite[site] {
			machine := s.Machine()
			l.rank[s.Id], l.byMachine[site][machine] = rank, append(l.byMachine[site][machine], s.Id)
		}
	}
	return l
}

// alternateMachines returns the stores with those of each machine evenly spaced. If none share a machine, they keep their order.
//
// A machine's stores start together, and so have consecutive numbers. In that order a whole window would be slow or dead at once,
// and all who passed over a machine would fall on the first stores of the next. See journal/710-what-is-slow-at-a-thousand-nodes.md.
func alternateMachines(stores []*wire.StoreInfo) []*wire.StoreInfo {
	var machines [][]*wire.StoreInfo
	numbers := map[string]int{}
	for _, s := range stores {
		name := s.Machine()
		if _, known := numbers[name]; !known {
			numbers[name], machines = len(machines), append(machines, nil)
		}
		machines[numbers[name]] = append(machines[numbers[name]], s)
	}
	type place struct {
		store     *wire.StoreInfo
		share, of int // how far along it is
	}
	places := make([]place, 0, len(stores))
	for m, its := range machines {
		for i, s := range its {
			places = append(places, place{s, 2*(i*len(machines)+m) + 1, len(its)})
		}
	}
	slices.SortStableFunc(places, func(a, b place) int { return cmp.Compare(a.share*b.of, b.share*a.of) })
	spaced := make([]*wire.StoreInfo, len(places))
	for i, p := range places {
		spaced[i] = p.store
	}
	return spaced
}

// partners returns the window of a site's stores to which a store forwards. Windows
// are evenly spaced, so that every store has as many that forward to it.
func (l *listing) partners(of *wire.StoreInfo, site int) int {
	return l.rank[of.Id] * len(l.bySite[site]) / max(len(l.bySite[of.Site]), 1)
}

// withNeighbours adds to some stores that have a copy those at a site that share their machines.
// A second copy there would be lost with the first.
func (l *listing) withNeighbours(holders []uint32, site int) []uint32 {
	all := slices.Clip(holders)
	for _, id := range holders {
		holder := l.byID[id]
		if holder == nil || int(holder.Site) != site || holder.State == wire.StoreInfo_GONE {
			continue
		}
		all = append(all, l.byMachine[site][holder.Machine()]...)
	}
	return all
}

// A storeList keeps the latest listing. An old one stays in use for as long as no
// newer can be had.
type storeList struct {
	list    func(context.Context) ([]*wire.StoreInfo, error)
	current atomic.Pointer[listing]
	wanted  wait.Notifier

	mu   sync.Mutex
	next *refresh // the one that has not begun yet
}

type refresh struct {
	done chan struct{}
	err  error
}

func newStoreList(list func(context.Context) ([]*wire.StoreInfo, error)) *storeList {
	return &storeList{list: list, wanted: wait.NewNotifier(), next: &refresh{done: make(chan struct{})}}
}

func (sl *storeList) run(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-sl.wanted:
		case <-ctx.Done():
			return
		}
		sl.mu.Lock()
		r := sl.next
		sl.next = &refresh{done: make(chan struct{})}
		sl.mu.Unlock()
		r.err = sl.fetch(ctx)
		close(r.done)
		wait.Sleep(ctx, listingGap+time.Duration(sl.size())*time.Millisecond)
	}
}

func (sl *storeList) size() int {
	if l := sl.current.Load(); l != nil {
		return len(l.byID)
	}
	return 0
}

func (sl *storeList) fetch(ctx context.Context) error {
	if sl.current.Load() != nil { // nothing can be done without the first, so that is waited for like any read
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, listingTimeout)
		defer cancel()
	}
	stores, err := sl.list(ctx)
	if err != nil {
		return wire.Errorf(wire.Unreachable, "the stores cannot be listed: %v", err)
	}
	sl.current.Store(newListing(stores))
	return nil
}

// want asks for a refresh, without waiting for it.
func (sl *storeList) want() {
	sl.wanted.Notify()
}

// listing returns the cached listing, unless there is none or it lacks all of the
// given stores. Then it waits for a new one, which may lack them too.
func (c *Client) listing(ctx context.Context, stores ...uint32) (*listing, error) {
	sl := c.storeList
	l := sl.current.Load()
	known := 0
	for _, id := range stores {
		if l != nil && l.byID[id] != nil {
			known++
		}
	}
	if l != nil && (known > 0 || len(stores) == 0) {
		if known < len(stores) || time.Now().After(l.staleAt) {
			sl.want()
		}
		return l, nil
	}
	sl.mu.Lock()
	r := sl.next
	sl.mu.Unlock()
	sl.want()
	select {
	case <-r.done:
	case <-ctx.Done():
		return nil, ended(ctx)
	case <-c.ctx.Done():
		return nil, errClosed
	}
	if l := sl.current.Load(); l != nil {
		return l, nil
	}
	return nil, r.err
}

// doubted returns a site that has left the membership too lately for a listing to show
// what became of its stores. To find out from each would take a time-out apiece.
func (c *Client) doubted(l *listing) wire.Sites {
	if c.opts.Sites == nil {
		return 0
	}
	sites, left := c.opts.Sites(), c.siteLeft.Load()
	if sites.Count() != 1 || left != nil && l.fetched.Sub(*left) > stillListed {
		return 0
	}
	if time.Since(l.fetched) > minListingAge {
		c.storeList.want()
	}
	return wire.BothSites &^ sites
}

// forwardee returns the store that a copy is to be passed on to. Only a store that
// the metadata servers list will do, and one that is known to be failing is
// refused at once, so that the uploader can choose again.
func (c *Client) forwardee(ctx context.Context, id uint32) (*wire.StoreInfo, error) {
	l, err := c.listing(ctx, id)
	if err != nil {
		return nil, err
	}
	store := l.byID[id]
	if store == nil {
		return nil, wire.Errorf(wire.Unreachable, "there is no store %d", id)
	}
	if c.health(store).failing {
		return nil, wire.Errorf(wire.Unreachable, "%s does not answer", store.Name)
	}
	return store, nil
}
