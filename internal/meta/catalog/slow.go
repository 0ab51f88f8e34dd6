package catalog

import (
	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/meta/kv"
)

// MarkSlow records what a store is far slower at than its neighbours. The marks only guide clients' choices.
// Protocol 7 would take them for damage, so until that is retired nothing is marked.
func MarkSlow(tx kv.Txn, id uint32, writes, reads bool) (*Store, error) {
	return changeStore(tx, id, func(_ *txnContext, s *Store) {
		if gate.Retired(tx) {
			s.SlowWrites, s.SlowReads = writes, reads
		}
	})
}
