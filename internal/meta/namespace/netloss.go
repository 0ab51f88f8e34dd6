package namespace

import (
	"github.com/twinfs/twinfs/internal/meta/kv"
	"github.com/twinfs/twinfs/internal/meta/kv/codec"
	"github.com/twinfs/twinfs/internal/meta/namespace/quota"
)

// A netLoss is what a safety net has given up before its time. Its owner is told for as long again as the net keeps things.
type netLoss struct {
	items   int64
	through int64 // when the newest of them came into the net
}

func loadNetLoss(r kv.Reader, net uint64, now int64) netLoss {
	value, _ := r.Get(kv.NetLossTable.Key(net))
	fields := codec.NewReader(value)
	if loss := (netLoss{fields.Int(), fields.Int()}); loss.through > now-2*quota.SafetyNetTime {
		return loss
	}
	return netLoss{}
}

func noteNetLoss(tx kv.Txn, net uint64, keptFrom, now int64) {
	loss := loadNetLoss(tx, net, now)
	tx.Put(kv.NetLossTable.Key(net), codec.NewWriter(20).Int(loss.items+1).Int(max(loss.through, keptFrom)))
}
