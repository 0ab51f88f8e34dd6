package repair

import (
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/net/lag"
)

func marksOf(s *catalog.Store) lag.Marks { return lag.Marks{Writes: s.SlowWrites, Reads: s.SlowReads} }

// speedVerdict returns the change to a running store's marks that the heartbeats call for, if any.
func (r *Repairer) speedVerdict(s *catalog.Store) func(kv.Txn, uint32) (*catalog.Store, error) {
	marks, heard := r.speeds.Marks(s.ID)
	if !heard || marks == marksOf(s) || !r.clusterState.Load().mayMarkSlow {
		return nil
	}
	return func(tx kv.Txn, id uint32) (*catalog.Store, error) {
		return catalog.MarkSlow(tx, id, marks.Writes, marks.Reads)
	}
}

// SlowStores says, by name, whether each running store is marked as slow.
func (r *Repairer) SlowStores() map[string]bool {
	slow := map[string]bool{}
	for _, s := range r.clusterState.Load().stores {
		if s.State == catalog.Up {
			slow[s.Name] = marksOf(s) != lag.Marks{}
		}
	}
	return slow
}
