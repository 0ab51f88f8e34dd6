package catalog

import (
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/wire"
)

func storelessKey(site int) []byte { return kv.StorelessTable.Key(uint64(site)) }

// MarkStoreless records that the sites' stores have all been dead for long enough to go on without them.
// A site with a store that is up and not draining is not marked, and the mark goes when it has one.
func MarkStoreless(tx kv.Txn, sites wire.Sites) error {
	k := writing(tx)
	k.eachStore(func(s *Store) {
		if s.State == Up && !s.Draining {
			sites &^= wire.SiteSet(s.Site)
		}
	})
	for site := range 2 {
		if sites.Has(site) {
			tx.Put(storelessKey(site), newValue(1))
		}
	}
	return k.close()
}

// Storeless returns the sites that are marked.
func Storeless(r kv.Reader) (sites wire.Sites) {
	for site := range 2 {
		if _, marked := r.Get(storelessKey(site)); marked {
			sites |= wire.SiteSet(site)
		}
	}
	return sites
}

func (k *txnContext) noteAlive(s *Store) {
	if s.State == Up && !s.Draining && Storeless(k.tx).Has(s.Site) {
		k.tx.Delete(storelessKey(s.Site))
	}
}
