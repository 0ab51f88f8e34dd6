package meta

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/base/gate"
	"github.com/twinfs/twinfs/internal/base/wait"
	"github.com/twinfs/twinfs/internal/cluster/membership"
	"github.com/twinfs/twinfs/internal/meta/catalog"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/metadb"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// retirement keeps a server's two forms of the gate in step: its latch, and its keys. See package gate.
type retirement struct {
	latch    *gate.Latch
	database *metadb.DB
	driver   *driver

	committed atomic.Bool // the keys say that the old protocol is retired
}

// reconcile makes the latch and a primary's keys agree, if either knows of the retirement.
func reconcile(latch *gate.Latch, tx kv.Txn) error {
	if gate.Retired(tx) {
		return latch.Retire()
	}
	if latch.Retired() {
		gate.Record(tx)
	}
	return nil
}

// load sets the latch from the keys, which know better if they have been restored from a backup.
func (r *retirement) load() error {
	view := r.database.View(metadb.Latest)
	retired := gate.Retired(view)
	if err := view.Close(); err != nil || !retired {
		return err
	}
	return r.latch.Retire()
}

// hear takes a store's word. After a restore from an older backup, only the stores may remember.
func (r *retirement) hear(from auth.Identity, oldest uint32) {
	if from.Role == auth.RoleStore {
		_ = r.latch.Learn(oldest) // the store's next heartbeat says it again
	}
}

// oldestForClients is the latch's Oldest, but waits for the keys. So a client that
// acts on it finds that the rules do too.
func (r *retirement) oldestForClients() uint32 {
	if !r.committed.Load() && r.latch.Retired() {
		view := r.database.View(metadb.Committed)
		if retired := gate.Retired(view); view.Close() == nil && retired {
			r.committed.Store(true)
		}
	}
	if r.committed.Load() {
		return wire.NewestProtocol
	}
	return wire.OldestProtocol
}

// run records the retirement, if this server is primary when its latch is set.
func (r *retirement) run(ctx context.Context) {
	for r.oldestForClients() == wire.OldestProtocol && wait.Sleep(ctx, membership.Beat) {
		if r.latch.Retired() {
			_ = r.record(ctx) // it is tried again, here or by the next primary
		}
	}
}

func (r *retirement) record(ctx context.Context) error {
	p := r.driver.primary.Load()
	if p == nil {
		return wire.WrongServer
	}
	err := p.Update(ctx, func(tx kv.Txn, _ catalog.Env) error {
		gate.Record(tx)
		return nil
	})
	if errors.Is(err, wire.Deposed) {
		return wire.WrongServer
	}
	return err
}
