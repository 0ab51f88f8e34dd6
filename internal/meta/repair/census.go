package repair

import (
	"context"
	"slices"
	"time"

	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

const (
	// censusEvery is the least time from one count to the next, while the same stores are down.
	censusEvery = 2 * time.Second
	// maxCensusFiles bounds its memory. A count that stops there stays unfinished.
	maxCensusFiles = 1 << 22
)

// A census is what the files lack because of stores that are down. It is never changed.
type census struct {
	sites    wire.Sites
	stores   []uint32
	missed   *wire.Backlog
	finished bool
}

// missedStores returns, in order, the stores of the sites in sync whose copies the totals count in vain.
func (sc *clusterState) missedStores() (stores []uint32) {
	for id, s := range sc.stores {
		if sc.sites.Has(s.Site) && s.State == catalog.Down {
			stores = append(stores, id)
		}
	}
	slices.Sort(stores)
	return stores
}

func (c *census) isOf(sc *clusterState) bool {
	return c != nil && c.sites == sc.sites && slices.Equal(c.stores, sc.missedStores())
}

// addCensus corrects the catalog's totals. While it cannot, it says that the stores are still being counted.
func (r *Repairer) addCensus(backlog *wire.Backlog) {
	sc, c := r.clusterState.Load(), r.census.Load()
	if !c.isOf(sc) {
		c = &census{stores: sc.missedStores()}
	}
	backlog.Files += c.missed.GetFiles()
	backlog.Bytes += c.missed.GetBytes()
	backlog.SingleSiteFiles += c.missed.GetSingleSiteFiles()
	backlog.UnreachableFiles += c.missed.GetUnreachableFiles()
	if !c.finished {
		backlog.StoresInSurvey += uint32(len(c.stores))
	}
}

func (r *Repairer) keepCensus(ctx context.Context) {
	for ctx.Err() == nil {
		sc, began := r.clusterState.Load(), time.Now()
		r.note(ctx, "counting the files on stores that are down", r.takeCensus(ctx, sc))
		select {
		case <-sc.outdated:
		case <-time.After(censusEvery + time.Since(began)):
		case <-ctx.Done():
		}
	}
}

// takeCensus works for a tenth of the time. The first count of some stores shows its figures as they grow.
func (r *Repairer) takeCensus(ctx context.Context, sc *clusterState) (err error) {
	stores, count := sc.missedStores(), &catalog.Census{InSync: sc.sites}
	first := !r.census.Load().isOf(sc)
	for _, id := range stores {
		for after, more := uint64(0), true; more; more = after != 0 {
			began := time.Now()
			after, err = view(ctx, r, func(rd kv.Reader) (uint64, error) { return count.Count(rd, id, after) })
			soFar := &census{sc.sites, stores, count.Missed.CloneVT(), false}
			if first {
				r.census.Store(soFar)
			}
			now := r.clusterState.Load()
			if err != nil || count.Files() > maxCensusFiles || now.news != sc.news && !soFar.isOf(now) || !wait.Sleep(ctx, 9*time.Since(began)) {
				return err
			}
		}
	}
	r.census.Store(&census{sc.sites, stores, &count.Missed, true})
	return nil
}
