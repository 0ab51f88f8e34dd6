package primary

import (
	"context"
	"fmt"

	"github.com/twinfs/twinfs/internal/auth"
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/namespace"
	"github.com/twinfs/twinfs/internal/net/wire"
)

// evict lists the live clients that are keeping others from directories, or evicts one of those.
// A client's name includes the epoch, so that an order which outlasts a failover cannot hit another client.
func (p *Primary) evict(ctx context.Context, peer auth.Identity, op *wire.Evict) (*wire.Reply, error) {
	if peer.Role != auth.RoleAdmin {
		return nil, wire.Errorf(wire.Unauthorized, "only an administrator may list or evict the holders of directories")
	}
	answer := new(wire.UpkeepReply)
	var evicted uint32
	err := p.own.View(ctx, func(r kv.Reader) error {
		for _, h := range p.leases.SlowHolders(p.clocks.Now()) {
			name := fmt.Sprintf("%d.%d", p.Epoch(), h.ID)
			if name == op.Holder {
				evicted = h.ID
			} else if op.Holder != "" {
				continue
			}
			path := []byte(namespace.PathOf(r, h.Dir, ""))
			answer.SlowHolders = append(answer.SlowHolders, &wire.SlowHolder{Name: name, Account: h.Account, Waited: int64(h.Waited), Path: path})
		}
		return nil
	})
	switch {
	case err != nil:
		return nil, wire.WrongServer
	case op.Holder != "" && evicted == 0:
		return nil, wire.Errorf(wire.Invalid, "no client named %q is keeping anybody waiting; `twinfs evict` lists those that are", op.Holder)
	}
	p.leases.Evict(evicted)
	return &wire.Reply{Upkeep: answer}, nil
}
