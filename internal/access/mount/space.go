package mount

import "github.com/twinfs/twinfs/internal/net/wire"

func (l *live) space(c *call) (space, error) { return l.fs.spaceAt(c, c.node()) }

// spaceAt reports room for files, each of which needs two copies. That is narrowed to the limits of the
// node's project, as XFS does. The grid's figures stand if the project cannot be found out.
func (fs *fileSystem) spaceAt(c *call, n *node) (s space, err error) {
	stores, err := fs.engine.Stores(c)
	if err != nil {
		return s, err
	}
	s.capacity, s.free = room(stores, fs.router.Sites())
	s.available = s.free
	query := &wire.QuotaQuery{Question: wire.QuotaQuery_PROJECT_OF, File: n.ref()}
	reply, _ := fs.router.Do(c, &wire.Request{
		Caller: fs.ids.Caller(c.from.Uid, c.from.Gid, nil), Op: &wire.Request_QuotaQuery{QuotaQuery: query},
	})
	for _, q := range reply.GetQuotas().GetQuotas() {
		if q.MaxBytes > 0 {
			s.capacity, s.free = uint64(q.MaxBytes), uint64(max(q.MaxBytes-q.Bytes, 0))
			s.available = min(s.available, s.free)
		}
		if q.MaxFiles > 0 {
			s.files, s.freeFiles = uint64(q.MaxFiles), uint64(max(q.MaxFiles-q.Files, 0))
		}
	}
	return s, nil
}

// room is that of the smaller site or, with one site in use, half of that site's.
func room(stores []*wire.StoreInfo, sites wire.Sites) (capacity, free uint64) {
	var capacities, frees [2]uint64
	for _, store := range stores {
		if store.State == wire.StoreInfo_GONE || store.Site > 1 || !sites.Has(int(store.Site)) {
			continue
		}
		capacities[store.Site] += store.Capacity
		if store.State == wire.StoreInfo_UP && !store.Full {
			frees[store.Site] += store.Free
		}
	}
	if sites == wire.BothSites {
		return min(capacities[0], capacities[1]), min(frees[0], frees[1])
	}
	return (capacities[0] + capacities[1]) / 2, (frees[0] + frees[1]) / 2
}
